//! Drives the channel model in real time, between the uplink sockets and the shard threads.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lectern_trace::{MILLISECOND, Micros, StationIndex, read_observer_clock};

use super::fanout::Fanout;
use super::health::Health;
use super::ingress::Ingress;
use super::recorder::Recorder;
use super::{BusConfig, BusStats};
use crate::model::{Downlinks, Fault, UplinkInput, Uplinks, convert_millis};
use crate::periodic::STEP_INTERVAL;
use crate::relay::{HubClient, RelayConfig, query_hub};

/// How long before its delivery a broadcast is decided, which hides delays of the engine's thread.
const MAX_LOOKAHEAD: Micros = 30 * MILLISECOND;
const MIN_STEP_INTERVAL: Duration = Duration::from_micros(250);

/// Where the fate of an uplink packet is decided.
enum Satellite {
    Local(Box<Uplinks>),
    Remote(Box<HubClient>),
}

impl Satellite {
    fn new(
        config: &BusConfig,
        relay: Option<&RelayConfig>,
        stations: Range<StationIndex>,
    ) -> io::Result<Self> {
        let Some(relay) = relay else {
            let uplinks = Uplinks::new(
                &config.channel,
                config.seed,
                stations.len(),
                read_observer_clock(),
            );
            return Ok(Self::Local(Box::new(uplinks)));
        };
        let (channel, seed) = query_hub(relay)?;
        if (channel, seed) != (config.channel, config.seed) {
            return Err(io::Error::other(format!(
                "hub {} has a different seed or channel: seed {seed}, {channel:?}",
                relay.hub
            )));
        }
        Ok(Self::Remote(Box::new(HubClient::join_hub(
            relay, stations,
        )?)))
    }
}

pub(super) struct Engine {
    ingress: Ingress,
    satellite: Satellite,
    downlinks: Downlinks,
    fanout: Fanout,
    recorder: Recorder,
    first_station: usize,
    lookahead: Micros,
    /// The time until which deliveries have been decided.
    horizon: Micros,
}

impl Engine {
    pub fn start(
        config: &BusConfig,
        relay: Option<&RelayConfig>,
        health: &Arc<Mutex<Health>>,
    ) -> io::Result<Self> {
        let first_station = relay.map_or(0, |relay| relay.first_station);
        let stations =
            first_station as StationIndex..(first_station + config.stations.len()) as StationIndex;
        let ingress = Ingress::bind(config.uplink, &config.stations, stations.start)?;
        let fanout = Fanout::start(&config.stations, &config.delivery, health)?;
        let satellite = Satellite::new(config, relay, stations.clone())?;
        let log_file = config.log_file.as_ref().map(|path| {
            File::create_new(path).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("cannot create {}: {error}", path.display()),
                )
            })
        });
        let now = read_observer_clock();
        Ok(Self {
            ingress,
            satellite,
            downlinks: Downlinks::new(&config.channel, config.seed, stations, now),
            fanout,
            recorder: Recorder::new(log_file.transpose()?, health.clone(), now),
            first_station,
            lookahead: MAX_LOOKAHEAD.min(convert_millis(config.channel.delay_ms)),
            horizon: now,
        })
    }

    pub fn get_uplink_address(&self) -> io::Result<SocketAddr> {
        self.ingress.get_address()
    }

    /// Returns the period at which [`Self::run_step`] must be called.
    pub fn get_step_interval(&self) -> Duration {
        STEP_INTERVAL
            .mul_f64(self.lookahead as f64 / MAX_LOOKAHEAD as f64)
            .max(MIN_STEP_INTERVAL)
    }

    pub fn get_hub_client(&mut self) -> Option<&mut HubClient> {
        match &mut self.satellite {
            Satellite::Local(_) => None,
            Satellite::Remote(client) => Some(client),
        }
    }

    /// Reads the uplink and schedules the broadcasts within the lookahead.
    pub fn run_step(&mut self) {
        let now = read_observer_clock();
        let inputs = self.ingress.receive_packets();
        self.advance_model(now, inputs);
        let drop_count = self.get_input_drop_count();
        self.recorder.sample_health_if_due(now, drop_count);
    }

    pub fn apply_fault(&mut self, station: StationIndex, fault: Fault, duration: Duration) {
        let now = read_observer_clock();
        let mut inputs = self.ingress.receive_packets();
        inputs.extend(UplinkInput::from_fault(now, station, fault, duration));
        inputs.sort_by_key(|input| input.time);
        self.advance_model(now, inputs);
        self.downlinks
            .apply_fault(self.horizon + 1, station, fault, duration);
    }

    pub fn set_running(&self, station: usize, is_running: bool) {
        self.fanout
            .set_running(station - self.first_station, is_running);
    }

    pub fn get_stats(&mut self) -> BusStats {
        let drop_count = self.get_input_drop_count();
        self.recorder
            .sample_health(read_observer_clock(), drop_count)
    }

    /// Sends what is scheduled, and logs the packets that are still in flight without sending them.
    pub fn stop(&mut self) -> io::Result<BusStats> {
        self.run_step();
        if let Satellite::Remote(client) = &mut self.satellite {
            client.close_connection(self.horizon, &mut self.downlinks);
        }
        self.fanout.stop_threads();
        while let Satellite::Local(uplinks) = &self.satellite
            && let Some(time) = uplinks.get_earliest_delivery_time()
        {
            self.advance_model(time, Vec::new());
        }
        self.schedule_broadcasts(self.horizon);
        while let Some(time) = self.downlinks.poll_timeout() {
            self.schedule_broadcasts(time);
        }
        let stats = self.get_stats();
        self.recorder.close_log().map(|()| stats)
    }

    fn get_input_drop_count(&mut self) -> u64 {
        let relay_drop_count = self
            .get_hub_client()
            .map_or(0, |client| client.get_unplanned_drop_count());
        relay_drop_count + self.ingress.get_overflow_count()
    }

    fn advance_model(&mut self, now: Micros, inputs: Vec<UplinkInput>) {
        match &mut self.satellite {
            Satellite::Local(uplinks) => {
                inputs
                    .into_iter()
                    .for_each(|input| uplinks.handle_input(input));
                while let Some(event) = uplinks.poll_event(now) {
                    self.downlinks.handle_uplink_event(event);
                }
            }
            Satellite::Remote(client) => {
                if let Err(error) =
                    client.exchange_messages(now, inputs, self.horizon, &mut self.downlinks)
                {
                    self.recorder.record_error(error);
                }
            }
        }
        self.schedule_broadcasts(now + self.lookahead);
    }

    fn schedule_broadcasts(&mut self, horizon: Micros) {
        self.horizon = horizon;
        while let Some(broadcast) = self.downlinks.poll_broadcast(horizon) {
            self.fanout.schedule_broadcast(broadcast);
        }
        for record in self.downlinks.drain_records() {
            if let Satellite::Remote(client) = &mut self.satellite {
                client.share_record(&record);
            }
            self.recorder.append_record(&record);
        }
    }
}
