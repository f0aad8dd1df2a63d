//! Sends each event's bytes in several packets that are further apart than a fade.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::lesson::LogPosition;
use lectern_wire::lesson::literal::{LITERAL_BODY_TYPE, Literal, MAX_LITERAL_HEADER_BYTES};
use lectern_wire::{PACKET_OVERHEAD_BYTES, SMALL_BODY_BYTES};

const COPY_COUNT: u8 = 3;
const MIN_PACKET_INTERVAL: Duration = Duration::from_millis(250);
/// Literals take at most one in this many of the slot's bits.
const SLOT_DIVISOR: u64 = 40;
/// A record is cut into parts of this length, which fit a packet beside the events of a moving pointer.
const MAX_PART_BYTES: usize = 512;
/// The oldest parts beyond this many are left to the lesson's repair.
const MAX_PART_COUNT: usize = 256;

#[derive(Debug)]
struct QueuedPart {
    position: LogPosition,
    bytes: Vec<u8>,
    sent_count: u8,
}

#[derive(Debug, Default)]
pub(super) struct LiteralQueue {
    parts: VecDeque<QueuedPart>,
    next_packet_time: Option<LocalTime>,
}

impl LiteralQueue {
    pub fn push_record(&mut self, mut position: LogPosition, record: &[u8]) {
        for bytes in record.chunks(MAX_PART_BYTES) {
            self.parts.push_back(QueuedPart {
                position,
                bytes: bytes.to_vec(),
                sent_count: 0,
            });
            position.offset += bytes.len() as u64;
        }
        (self.parts).drain(..self.parts.len().saturating_sub(MAX_PART_COUNT));
    }

    /// Returns a body if one is due in a slot of `rate_kbps`.
    pub fn poll_body(&mut self, now: LocalTime, rate_kbps: u32) -> Option<Vec<u8>> {
        if self.parts.is_empty() || Some(now) < self.next_packet_time {
            return None;
        }
        let mut body = vec![LITERAL_BODY_TYPE];
        self.write_parts(&mut body, SMALL_BODY_BYTES);
        let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body.len()) as u64;
        let interval =
            Duration::from_millis(bit_count * SLOT_DIVISOR / u64::from(rate_kbps.max(1)));
        self.next_packet_time = Some(now + interval.max(MIN_PACKET_INTERVAL));
        Some(body)
    }

    /// Appends a copy of each part that fits `max_body_bytes`. The newest go first, so a large record
    /// delays no later event.
    pub fn write_parts(&mut self, body: &mut Vec<u8>, max_body_bytes: usize) {
        for part in self.parts.iter_mut().rev() {
            if body.len() + MAX_LITERAL_HEADER_BYTES + part.bytes.len() <= max_body_bytes {
                let (position, bytes) = (part.position, &part.bytes[..]);
                Literal { position, bytes }.write(body);
                part.sent_count += 1;
            }
        }
        self.parts.retain(|part| part.sent_count < COPY_COUNT);
    }
}
