//! Accepts relays and sends all of them the same messages. The hub and each repeater have one.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{BusRecord, Micros, SECOND, StationIndex};

use super::clock::HubClock;
use super::connection::Connection;
use super::history::History;
use super::message::{Datagram, HubMessage, RelayMessage};
use crate::socket::TimestampedSocket;

/// A relay that is silent for this long gives way to a new relay of the same stations.
const REPLACEMENT_TIMEOUT: Micros = SECOND;
/// A relay that is silent for this long is disconnected, which bounds the history kept for it.
const CONNECTION_TIMEOUT: Micros = 300 * SECOND;

struct Relay {
    connection: Connection,
    stations: Range<StationIndex>,
    /// The index in the history of the next message to send.
    next_index: usize,
}

pub(super) struct Server {
    /// The stations whose relays may join.
    pub stations: Range<StationIndex>,
    pub hub_clock: HubClock,
    parameters: (ChannelSettings, u64),
    socket: TimestampedSocket,
    relays: BTreeMap<SocketAddr, Relay>,
    history: History,
    /// The latest loss rate record of each station, for relays that join later.
    loss_rates: BTreeMap<StationIndex, BusRecord>,
}

impl Server {
    /// `parameters` are the channel and the seed.
    pub fn bind(
        address: SocketAddr,
        parameters: (ChannelSettings, u64),
        stations: Range<StationIndex>,
    ) -> io::Result<Self> {
        let socket = TimestampedSocket::bind(address)?;
        socket.socket.set_nonblocking(true)?;
        Ok(Self {
            stations,
            hub_clock: HubClock::default(),
            parameters,
            socket,
            relays: BTreeMap::new(),
            history: History::default(),
            loss_rates: BTreeMap::new(),
        })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.socket.local_addr()
    }

    /// Reads the socket and returns the messages of all relays.
    pub fn receive_messages(&mut self, now: Micros) -> Vec<RelayMessage> {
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
        let receivers = self
            .relays
            .values_mut()
            .map(|relay| &mut relay.connection.receiver);
        receivers
            .flat_map(|receiver| std::iter::from_fn(|| receiver.read_message()))
            .collect()
    }

    /// Queues `message` for every relay that has joined.
    pub fn publish_message(&mut self, message: HubMessage) {
        if let HubMessage::DownlinkRecord(record @ BusRecord::LossRate { station, .. }) = &message {
            self.loss_rates.insert(*station, record.clone());
        }
        self.history.push_message(message);
    }

    pub fn send_messages(&mut self, now: Micros) {
        for Relay {
            connection,
            next_index,
            ..
        } in self.relays.values_mut()
        {
            while connection.sender.has_capacity()
                && let Some(message) = self.history.get_message(*next_index)
            {
                connection.sender.write_message(message);
                *next_index += 1;
            }
            connection.clock.reference = self.hub_clock;
            connection.send_datagrams(&self.socket.socket);
        }
        let start_index = self.relays.values().map(|relay| relay.next_index).min();
        self.history.discard_obsolete(
            start_index.unwrap_or(self.history.get_end_index()),
            now + self.hub_clock.offset,
        );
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
                Some(Datagram::Parameters(self.parameters.0, self.parameters.1))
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
        if stations.is_empty()
            || stations.start < self.stations.start
            || stations.end > self.stations.end
        {
            return Err(format!(
                "stations {stations:?} are not within its stations {:?}",
                self.stations
            ));
        }
        let is_conflicting = |relay: &Relay| is_overlapping(&relay.stations, &stations);
        self.relays.retain(|_, relay| {
            !is_conflicting(relay) || now - relay.connection.last_arrival_time < REPLACEMENT_TIMEOUT
        });
        if let Some(other) = self.relays.values().find(|relay| is_conflicting(relay)) {
            return Err(format!(
                "relay {} already serves stations {:?}",
                other.connection.address, other.stations
            ));
        }
        tracing::info!("relay {address} joined with stations {stations:?}");
        let mut connection = Connection::new(address, now);
        for record in self.loss_rates.values() {
            connection
                .sender
                .write_message(&HubMessage::DownlinkRecord(record.clone()));
        }
        self.relays.insert(
            address,
            Relay {
                connection,
                stations,
                next_index: self.history.get_end_index(),
            },
        );
        Ok(())
    }
}

pub(super) fn is_overlapping(left: &Range<StationIndex>, right: &Range<StationIndex>) -> bool {
    left.start < right.end && right.start < left.end
}
