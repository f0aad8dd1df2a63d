//! Drives the channel model in real time, between the uplink sockets and the shard threads.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lectern_trace::{MILLISECOND, Micros, StationIndex, read_observer_clock};

use super::fanout::Fanout;
use super::health::Health;
use super::ingress::Ingress;
use super::recorder::Recorder;
use super::{BusConfig, BusStats};
use crate::model::{Downlinks, Fault, Uplinks, convert_millis};

/// How long before its delivery a broadcast is decided, which hides delays of the engine's thread.
const MAX_LOOKAHEAD: Micros = 30 * MILLISECOND;
const STEPS_PER_LOOKAHEAD: Micros = 6;
const MIN_STEP_INTERVAL: Micros = 250;

pub(super) struct Engine {
    ingress: Ingress,
    uplinks: Uplinks,
    downlinks: Downlinks,
    pub fanout: Fanout,
    recorder: Recorder,
    lookahead: Micros,
}

impl Engine {
    pub fn start(config: &BusConfig, health: &Arc<Mutex<Health>>) -> io::Result<Self> {
        let BusConfig {
            channel,
            seed,
            stations,
            ..
        } = config;
        let ingress = Ingress::bind(config.uplink, stations, 0)?;
        let log_file = config.log_file.as_ref().map(|path| {
            File::create(path).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("cannot create {}: {error}", path.display()),
                )
            })
        });
        let now = read_observer_clock();
        Ok(Self {
            ingress,
            recorder: Recorder::new(log_file.transpose()?, health.clone(), now),
            uplinks: Uplinks::new(channel, *seed, stations.len(), now),
            downlinks: Downlinks::new(channel, *seed, 0..stations.len() as StationIndex, now),
            fanout: Fanout::start(stations, &config.delivery, health)?,
            lookahead: MAX_LOOKAHEAD.min(convert_millis(channel.delay_ms)),
        })
    }

    pub fn get_uplink_address(&self) -> io::Result<SocketAddr> {
        self.ingress.get_address()
    }

    /// Returns the period at which [`Self::advance_model`] must run.
    pub fn get_step_interval(&self) -> Duration {
        Duration::from_micros((self.lookahead / STEPS_PER_LOOKAHEAD).max(MIN_STEP_INTERVAL) as u64)
    }

    /// Reads the uplink and schedules the broadcasts within the lookahead. Returns the model's time.
    pub fn advance_model(&mut self) -> Micros {
        let now = read_observer_clock();
        match self.ingress.receive_packets() {
            Ok(packets) => packets.into_iter().for_each(|packet| {
                self.uplinks
                    .send_packet(packet.send_time, packet.sender, packet.slot, packet.data);
            }),
            Err(error) => self.recorder.record_error(error),
        }
        self.schedule_broadcasts(now, now + self.lookahead);
        self.recorder
            .sample_health_if_due(now, self.ingress.get_overflow_count());
        now
    }

    pub fn apply_fault(&mut self, station: StationIndex, fault: Fault, duration: Duration) {
        let now = self.advance_model();
        if let Some(kind) = fault.get_uplink_impairment() {
            self.uplinks.impair_link(now, station, kind, duration);
        }
        self.downlinks
            .apply_fault(now + self.lookahead + 1, station, fault, duration);
    }

    pub fn get_stats(&mut self) -> BusStats {
        self.recorder
            .sample_health(read_observer_clock(), self.ingress.get_overflow_count())
    }

    /// Sends what is scheduled, and logs the packets that are still in flight without sending them.
    pub fn stop(&mut self) -> io::Result<BusStats> {
        self.advance_model();
        self.fanout.stop_threads();
        while let Some(time) = self
            .downlinks
            .poll_timeout()
            .or(self.uplinks.get_earliest_delivery_time())
        {
            self.schedule_broadcasts(time, time);
        }
        let stats = self.get_stats();
        self.recorder.close_log().map(|()| stats)
    }

    fn schedule_broadcasts(&mut self, now: Micros, horizon: Micros) {
        while let Some(event) = self.uplinks.poll_event(now) {
            self.downlinks.handle_uplink_event(event);
        }
        while let Some(broadcast) = self.downlinks.poll_broadcast(horizon) {
            self.fanout.schedule_broadcast(broadcast);
        }
        self.downlinks
            .drain_records()
            .for_each(|record| self.recorder.append_record(&record));
    }
}
