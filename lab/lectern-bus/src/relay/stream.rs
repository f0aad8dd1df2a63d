//! A reliable, ordered stream of messages over datagrams, with no I/O.
//!
//! It has a fixed window and no exponential backoff, so it resumes as soon as a partition ends.

use std::collections::{BTreeMap, VecDeque};

use lectern_trace::Micros;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const SEGMENT_BYTES: usize = 1400;
/// Carries a full channel over a round trip of 100 ms.
const WINDOW_SEGMENT_COUNT: u64 = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Segment {
    sequence: u64,
    #[serde(with = "serde_bytes")]
    data: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Acknowledgement {
    /// The first missing segment.
    next_sequence: u64,
    /// The later segments that have arrived, as offsets from `next_sequence`.
    received_offsets: Vec<u8>,
}

#[derive(Default)]
pub(super) struct StreamSender {
    unsent_bytes: VecDeque<u8>,
    next_sequence: u64,
    /// The unacknowledged segments and when each was last sent.
    in_flight: BTreeMap<u64, (Segment, Micros)>,
}

impl StreamSender {
    pub fn write_message(&mut self, message: &impl Serialize) {
        postcard::to_io(message, &mut self.unsent_bytes).expect("a message serializes into memory");
    }

    /// Returns whether the window has room for more than what has been written.
    pub fn has_capacity(&self) -> bool {
        self.next_sequence + ((self.unsent_bytes.len() / SEGMENT_BYTES) as u64)
            < self.get_window_end()
    }

    pub fn is_idle(&self) -> bool {
        self.unsent_bytes.is_empty() && self.in_flight.is_empty()
    }

    pub fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        self.in_flight = self.in_flight.split_off(&acknowledgement.next_sequence);
        for &offset in &acknowledgement.received_offsets {
            self.in_flight
                .remove(&acknowledgement.next_sequence.wrapping_add(offset.into()));
        }
    }

    /// Calls `send` with the segments unacknowledged for `timeout`, and with new ones that fit the window.
    pub fn send_segments(&mut self, now: Micros, timeout: Micros, mut send: impl FnMut(Segment)) {
        for (segment, send_time) in self.in_flight.values_mut() {
            if now - *send_time >= timeout {
                *send_time = now;
                send(segment.clone());
            }
        }
        while !self.unsent_bytes.is_empty() && self.next_sequence < self.get_window_end() {
            let length = SEGMENT_BYTES.min(self.unsent_bytes.len());
            let data = self.unsent_bytes.make_contiguous()[..length].to_vec();
            self.unsent_bytes.drain(..length);
            let segment = Segment {
                sequence: self.next_sequence,
                data,
            };
            self.in_flight
                .insert(segment.sequence, (segment.clone(), now));
            self.next_sequence += 1;
            send(segment);
        }
    }

    fn get_window_end(&self) -> u64 {
        self.in_flight.keys().next().unwrap_or(&self.next_sequence) + WINDOW_SEGMENT_COUNT
    }
}

#[derive(Default)]
pub(super) struct StreamReceiver {
    unread_bytes: VecDeque<u8>,
    next_sequence: u64,
    out_of_order: BTreeMap<u64, Vec<u8>>,
}

impl StreamReceiver {
    pub fn handle_segment(&mut self, segment: Segment) {
        if segment.sequence.wrapping_sub(self.next_sequence) < WINDOW_SEGMENT_COUNT {
            self.out_of_order.insert(segment.sequence, segment.data);
        }
        while let Some(data) = self.out_of_order.remove(&self.next_sequence) {
            self.unread_bytes.extend(&data);
            self.next_sequence += 1;
        }
    }

    pub fn build_acknowledgement(&self) -> Acknowledgement {
        let offsets = self
            .out_of_order
            .keys()
            .map(|sequence| (sequence - self.next_sequence) as u8);
        Acknowledgement {
            next_sequence: self.next_sequence,
            received_offsets: offsets.collect(),
        }
    }

    /// Returns the next message once it has arrived whole.
    pub fn read_message<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (message, rest) =
            postcard::take_from_bytes(self.unread_bytes.make_contiguous()).ok()?;
        let rest_length = rest.len();
        self.unread_bytes
            .drain(..self.unread_bytes.len() - rest_length);
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn messages_arrive_in_order_despite_loss_duplication_and_reordering() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let expected =
            Vec::from_iter((0..=255).map(|index| vec![index; rng.random_range(0..20_000)]));
        let (mut sender, mut receiver) = (StreamSender::default(), StreamReceiver::default());
        expected
            .iter()
            .for_each(|message| sender.write_message(message));
        assert!(!sender.has_capacity());
        let mut received = Vec::<Vec<u8>>::new();
        for now in 0..500 {
            let mut segments = Vec::new();
            sender.send_segments(now, 2, |segment| {
                segments.extend(vec![segment; rng.random_range(0..3)])
            });
            segments.shuffle(&mut rng);
            segments
                .into_iter()
                .for_each(|segment| receiver.handle_segment(segment));
            received.extend(std::iter::from_fn(|| receiver.read_message::<Vec<u8>>()));
            if rng.random() {
                sender.handle_acknowledgement(&receiver.build_acknowledgement());
            }
        }
        assert!(sender.is_idle());
        assert_eq!(received, expected);
    }
}
