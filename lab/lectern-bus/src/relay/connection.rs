//! One end of the connection between a relay and the hub.

use std::net::{SocketAddr, UdpSocket};

use lectern_trace::{MILLISECOND, Micros, read_observer_clock};

use super::clock::ClockEstimator;
use super::message::Datagram;
use super::stream::{StreamReceiver, StreamSender};

/// Added to the round trip for the retransmission timeout. It covers a step at each end.
const RETRANSMISSION_MARGIN: Micros = 15 * MILLISECOND;
/// A peer that is silent for this long gets no segments.
const MAX_SILENCE: Micros = 100 * MILLISECOND;

pub(super) struct Connection {
    pub address: SocketAddr,
    pub sender: StreamSender,
    pub receiver: StreamReceiver,
    pub clock: ClockEstimator,
    pub last_arrival_time: Micros,
}

impl Connection {
    pub fn new(address: SocketAddr, now: Micros) -> Self {
        Self {
            address,
            sender: StreamSender::default(),
            receiver: StreamReceiver::default(),
            clock: ClockEstimator::default(),
            last_arrival_time: now,
        }
    }

    pub fn handle_datagram(&mut self, arrival_time: Micros, datagram: Datagram) {
        self.last_arrival_time = arrival_time;
        match datagram {
            Datagram::Status(timestamps, acknowledgement) => {
                self.clock.handle_timestamps(arrival_time, timestamps);
                self.sender.handle_acknowledgement(&acknowledgement);
            }
            Datagram::Segment(segment) => self.receiver.handle_segment(segment),
            _ => {}
        }
    }

    /// Sends the status, and the due segments if the peer is responding.
    pub fn send_datagrams(&mut self, socket: &UdpSocket) {
        let now = read_observer_clock();
        Datagram::Status(
            self.clock.build_timestamps(now),
            self.receiver.build_acknowledgement(),
        )
        .send_to(socket, self.address);
        if let Some(sample) = self.clock.get_best_sample()
            && now - self.last_arrival_time < MAX_SILENCE
        {
            let timeout = sample.round_trip + RETRANSMISSION_MARGIN;
            self.sender.send_segments(now, timeout, |segment| {
                Datagram::Segment(segment).send_to(socket, self.address)
            });
        }
    }
}
