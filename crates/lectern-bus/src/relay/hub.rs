//! The four slots of a bus that spans several hosts.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{
    BusRecord, Fate, ImpairmentKind, Micros, SECOND, StationIndex, read_observer_clock,
};

use super::connection::Connection;
use super::history::History;
use super::message::{Datagram, HubMessage, RelayMessage};
use super::outage::OutageTracker;
use crate::model::{UplinkInput, Uplinks, convert_millis};
use crate::periodic::{PeriodicThread, STEP_INTERVAL};
use crate::socket::TimestampedSocket;

/// The shortest channel delay that hides the steps of the hub and of two relays.
const MIN_DELAY_MS: f64 = 150.0;
/// A relay that is silent for this long gives way to a new relay of the same stations.
const REPLACEMENT_TIMEOUT: Micros = SECOND;
/// A relay that is silent for this long is disconnected, which bounds the history kept for it.
const CONNECTION_TIMEOUT: Micros = 300 * SECOND;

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
        let socket = TimestampedSocket::bind(config.listen)?;
        socket.socket.set_nonblocking(true)?;
        let (address, now) = (socket.socket.local_addr()?, read_observer_clock());
        let mut state = HubState {
            uplinks: Uplinks::new(&config.channel, config.seed, config.station_count, now),
            config,
            socket,
            relays: BTreeMap::new(),
            model_time: now,
            pending_inputs: Vec::new(),
            history: History::default(),
            loss_rates: BTreeMap::new(),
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

struct Relay {
    connection: Connection,
    outages: OutageTracker,
    /// The index in the history of the next message to send.
    next_index: usize,
}

struct HubState {
    config: HubConfig,
    socket: TimestampedSocket,
    relays: BTreeMap<SocketAddr, Relay>,
    uplinks: Uplinks,
    /// It lags the clock, so that the inputs of all relays can be applied in time order.
    model_time: Micros,
    pending_inputs: Vec<UplinkInput>,
    history: History,
    /// The latest loss rate record of each station, for relays that join later.
    loss_rates: BTreeMap<StationIndex, BusRecord>,
    unplanned_drop_count: u64,
}

impl HubState {
    fn run_step(&mut self) {
        let now = read_observer_clock();
        for received in self.socket.receive_datagrams() {
            if let Some(datagram) = Datagram::parse(&received.data)
                && let Some(reply) =
                    self.handle_datagram(received.arrival_time, received.source, datagram)
            {
                reply.send_to(&self.socket.socket, received.source);
            }
        }
        self.relays
            .retain(|_, relay| now - relay.connection.last_arrival_time < CONNECTION_TIMEOUT);
        self.read_messages();
        self.advance_model(now);
        self.send_messages(now);
    }

    /// Returns the reply, if any.
    fn handle_datagram(
        &mut self,
        time: Micros,
        source: SocketAddr,
        datagram: Datagram,
    ) -> Option<Datagram> {
        match (datagram, self.relays.get_mut(&source)) {
            (Datagram::Query, _) => {
                Some(Datagram::Parameters(self.config.channel, self.config.seed))
            }
            (Datagram::Join(stations), None) => self
                .add_relay(time, source, stations)
                .err()
                .map(Datagram::Refusal),
            (Datagram::Status(..), None) => Some(Datagram::Refusal(
                "it restarted or timed out the connection".into(),
            )),
            (datagram, relay) => {
                relay?.connection.handle_datagram(time, datagram);
                None
            }
        }
    }

    fn add_relay(
        &mut self,
        now: Micros,
        address: SocketAddr,
        stations: Range<StationIndex>,
    ) -> Result<(), String> {
        let station_count = self.config.station_count;
        if stations.is_empty() || stations.end as usize > station_count {
            return Err(format!(
                "stations {stations:?} are not among its {station_count} stations"
            ));
        }
        let overlaps = |relay: &Relay| {
            relay.outages.stations.start < stations.end
                && stations.start < relay.outages.stations.end
        };
        self.relays.retain(|_, relay| {
            !overlaps(relay) || now - relay.connection.last_arrival_time < REPLACEMENT_TIMEOUT
        });
        if let Some(other) = self.relays.values().find(|relay| overlaps(relay)) {
            return Err(format!(
                "relay {} already serves stations {:?}",
                other.connection.address, other.outages.stations
            ));
        }
        tracing::info!("relay {address} joined with stations {stations:?}");
        let mut connection = Connection::new(address, now);
        for record in self.loss_rates.values() {
            connection
                .sender
                .write_message(&HubMessage::DownlinkRecord(record.clone()));
        }
        let relay = Relay {
            connection,
            outages: OutageTracker::new(stations, ImpairmentKind::UplinkCut),
            next_index: self.history.get_end_index(),
        };
        self.relays.insert(address, relay);
        Ok(())
    }

    fn read_messages(&mut self) {
        for Relay {
            connection,
            outages,
            ..
        } in self.relays.values_mut()
        {
            while let Some(message) = connection.receiver.read_message() {
                let (times, mut inputs) = match message {
                    RelayMessage::Inputs(times, inputs) => (times, inputs),
                    RelayMessage::DownlinkRecord(record) => {
                        if let BusRecord::LossRate { station, .. } = record {
                            self.loss_rates.insert(station, record.clone());
                        }
                        self.history
                            .push_message(HubMessage::DownlinkRecord(record));
                        continue;
                    }
                    RelayMessage::Application(bytes) => {
                        self.history.push_message(HubMessage::Application(bytes));
                        continue;
                    }
                };
                inputs.retain(|input| {
                    input
                        .get_sender()
                        .get_station()
                        .is_none_or(|station| outages.stations.contains(&station))
                });
                if times.start < self.model_time {
                    let packets = Vec::from_iter(inputs.extract_if(.., |input| input.is_packet()));
                    let end = packets
                        .last()
                        .map_or(times.end, |packet| times.end.max(packet.time + 1));
                    outages.extend_outage(times.start..end, packets.len() as u64);
                    packets.into_iter().for_each(|packet| {
                        self.history.push_event(packet.into_event(Fate::UplinkCut))
                    });
                } else {
                    self.unplanned_drop_count +=
                        outages.end_outage(|event| self.history.push_event(event));
                }
                self.pending_inputs.append(&mut inputs);
            }
        }
    }

    fn advance_model(&mut self, now: Micros) {
        // The rest of the delay is left for the way back to the relays and for their lookahead.
        let delay = convert_millis(self.config.channel.delay_ms);
        self.model_time = self.model_time.max(now - delay * 4 / 9);
        self.pending_inputs.sort_by_key(|input| input.time);
        let due_count = self
            .pending_inputs
            .partition_point(|input| input.time <= self.model_time);
        self.pending_inputs
            .drain(..due_count)
            .for_each(|input| self.uplinks.handle_input(input));
        while let Some(event) = self.uplinks.poll_event(self.model_time) {
            self.history.push_event(event);
        }
        self.history.push_message(HubMessage::Progress {
            delivery_time: self.model_time + delay,
            joined_station_count: self
                .relays
                .values()
                .map(|relay| relay.outages.stations.len())
                .sum(),
            unplanned_drop_count: self.unplanned_drop_count,
        });
    }

    fn send_messages(&mut self, now: Micros) {
        for relay in self.relays.values_mut() {
            while relay.connection.sender.has_capacity()
                && let Some(message) = self.history.get_message(relay.next_index)
            {
                relay.connection.sender.write_message(message);
                relay.next_index += 1;
            }
            relay.connection.send_datagrams(&self.socket.socket);
        }
        let start_index = self.relays.values().map(|relay| relay.next_index).min();
        self.history
            .discard_obsolete(start_index.unwrap_or(self.history.get_end_index()), now);
    }
}
