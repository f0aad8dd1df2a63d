//! The four slots of a bus that spans several hosts.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{DeliveryOutcome, ImpairmentKind, Micros, StationIndex, read_observer_clock};

use super::message::{HubMessage, RelayMessage};
use super::outage::OutageTracker;
use super::server::{Server, is_overlapping};
use crate::model::{UplinkInput, Uplinks, convert_millis};
use crate::periodic::{PeriodicThread, STEP_INTERVAL};

/// The shortest channel delay that hides the steps of the hub and of two relays.
const MIN_DELAY_MS: f64 = 150.0;

/// The parameters of a [`Hub`].
#[derive(Clone, Debug)]
pub struct HubConfig {
    /// Where the relays connect. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The capacity, delay and weather.
    pub channel: ChannelSettings,
    /// Determines losses and fades.
    pub seed: u64,
    /// The number of stations on all hosts.
    pub station_count: usize,
}

/// A running hub. Dropping it stops it.
pub struct Hub {
    address: SocketAddr,
    _thread: PeriodicThread,
}

impl Hub {
    /// Binds the port and starts the thread.
    pub fn start(config: HubConfig) -> io::Result<Self> {
        let delay_ms = config.channel.delay_ms;
        if delay_ms < MIN_DELAY_MS {
            return Err(io::Error::other(format!(
                "delay_ms is {delay_ms}, and relays require at least {MIN_DELAY_MS}"
            )));
        }
        let server = Server::bind(
            config.listen,
            (config.channel, config.seed),
            0..config.station_count as StationIndex,
        )?;
        let (address, now) = (server.get_address()?, read_observer_clock());
        let mut state = HubState {
            server,
            uplinks: Uplinks::new(&config.channel, config.seed, config.station_count, now),
            channel_delay: convert_millis(delay_ms),
            model_time: now,
            pending_inputs: Vec::new(),
            outages: Vec::new(),
            unplanned_drop_count: 0,
        };
        Ok(Self {
            address,
            _thread: PeriodicThread::spawn("bus-hub", STEP_INTERVAL, move || state.run_step())?,
        })
    }

    /// Returns the address on which the hub listens.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

struct HubState {
    server: Server,
    uplinks: Uplinks,
    channel_delay: Micros,
    /// It lags the clock, so that the inputs of all relays can be applied in time order.
    model_time: Micros,
    pending_inputs: Vec<UplinkInput>,
    /// One tracker for each relay that has joined, directly or through a repeater.
    outages: Vec<OutageTracker>,
    unplanned_drop_count: u64,
}

impl HubState {
    fn run_step(&mut self) {
        let now = read_observer_clock();
        for message in self.server.receive_messages(now) {
            match message {
                RelayMessage::Inputs {
                    stations,
                    times,
                    inputs,
                } => self.handle_inputs(stations, times, inputs),
                RelayMessage::DownlinkRecord(record) => self
                    .server
                    .publish_message(HubMessage::DownlinkRecord(record)),
                RelayMessage::Application(bytes) => {
                    self.server.publish_message(HubMessage::Application(bytes))
                }
            }
        }
        self.advance_model(now);
        self.server.send_messages(now);
    }

    fn handle_inputs(
        &mut self,
        stations: Range<StationIndex>,
        times: Range<Micros>,
        mut inputs: Vec<UplinkInput>,
    ) {
        inputs.retain(|input| {
            input
                .get_sender()
                .get_station()
                .is_none_or(|station| self.server.stations.contains(&station))
        });
        let index = self.find_or_add_tracker(stations);
        let mut publish_event = |event| self.server.publish_message(HubMessage::Event(event));
        if times.start < self.model_time {
            let packets = Vec::from_iter(inputs.extract_if(.., |input| input.is_packet()));
            let end = packets
                .last()
                .map_or(times.end, |packet| times.end.max(packet.time + 1));
            self.outages[index].extend_outage(times.start..end, packets.len() as u64);
            packets
                .into_iter()
                .for_each(|packet| publish_event(packet.into_event(DeliveryOutcome::UplinkCut)));
        } else {
            self.unplanned_drop_count += self.outages[index].end_outage(publish_event);
        }
        self.pending_inputs.append(&mut inputs);
    }

    fn find_or_add_tracker(&mut self, stations: Range<StationIndex>) -> usize {
        let index = self
            .outages
            .iter()
            .position(|tracker| tracker.stations == stations);
        index.unwrap_or_else(|| {
            self.outages
                .retain(|tracker| !is_overlapping(&tracker.stations, &stations));
            self.outages
                .push(OutageTracker::new(stations, ImpairmentKind::UplinkCut));
            self.outages.len() - 1
        })
    }

    fn advance_model(&mut self, now: Micros) {
        // The rest of the delay is left for the way back to the relays and for their lookahead.
        self.model_time = self.model_time.max(now - self.channel_delay * 4 / 9);
        self.pending_inputs.sort_by_key(|input| input.time);
        let due_count = self
            .pending_inputs
            .partition_point(|input| input.time <= self.model_time);
        self.pending_inputs
            .drain(..due_count)
            .for_each(|input| self.uplinks.handle_input(input));
        while let Some(event) = self.uplinks.poll_event(self.model_time) {
            self.server.publish_message(HubMessage::Event(event));
        }
        self.server.publish_message(HubMessage::Progress {
            delivery_time: self.model_time + self.channel_delay,
            joined_station_count: self
                .outages
                .iter()
                .map(|tracker| tracker.stations.len())
                .sum(),
            unplanned_drop_count: self.unplanned_drop_count,
        });
    }
}
