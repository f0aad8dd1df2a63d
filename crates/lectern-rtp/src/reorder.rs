//! Restores the sequence order of the packets on one RTP port and follows encoder restarts.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;

/// Time for which a packet waits for its missing predecessors.
const REORDER_TIMEOUT: Duration = Duration::from_millis(40);
/// Silence after which any packet starts a new stream.
const STREAM_TIMEOUT: Duration = Duration::from_millis(500);
/// Sequence number offsets that belong to the current stream. Negative ones are late or duplicates.
const STREAM_OFFSETS: std::ops::Range<i16> = -512..1024;
/// Number of predecessors for which the first packet of a stream waits.
const INITIAL_OFFSET: u16 = 16;

pub(crate) struct Packet {
    pub ssrc: u32,
    pub sequence: u16,
    pub rtp_timestamp: u32,
    pub has_marker: bool,
    pub arrival_time: LocalTime,
    pub payload: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct ReorderBuffer {
    ssrc: Option<u32>,
    /// The SSRC that the current one replaced. It is ignored while the current one is active.
    previous_ssrc: Option<u32>,
    last_arrival_time: LocalTime,
    next_sequence: u16,
    /// Packets by offset from `next_sequence`.
    packets: VecDeque<Option<Packet>>,
}

impl ReorderBuffer {
    pub fn insert(&mut self, packet: Packet) {
        let is_active = packet.arrival_time - self.last_arrival_time < STREAM_TIMEOUT;
        let offset = packet.sequence.wrapping_sub(self.next_sequence) as i16;
        if self.ssrc != Some(packet.ssrc) {
            if is_active && self.previous_ssrc == Some(packet.ssrc) {
                return;
            }
            self.previous_ssrc = self.ssrc.replace(packet.ssrc);
            self.restart_at(packet.sequence);
        } else if !STREAM_OFFSETS.contains(&offset) || (offset < 0 && !is_active) {
            self.restart_at(packet.sequence);
        } else if offset < 0 {
            return;
        }
        self.last_arrival_time = packet.arrival_time;
        let index = usize::from(packet.sequence.wrapping_sub(self.next_sequence));
        if self.packets.len() <= index {
            self.packets.resize_with(index + 1, || None);
        }
        self.packets[index].get_or_insert(packet);
    }

    fn restart_at(&mut self, sequence: u16) {
        self.packets.clear();
        self.next_sequence = sequence.wrapping_sub(INITIAL_OFFSET);
    }

    /// Returns the next packet that is due, and whether packets are missing before it.
    pub fn poll_packet(&mut self, now: LocalTime) -> Option<(Packet, bool)> {
        let missing_count = self.packets.iter().position(Option::is_some)?;
        if missing_count > 0 && now < self.poll_timeout()? {
            return None;
        }
        let packet = self.packets.drain(..=missing_count).next_back()??;
        self.next_sequence = packet.sequence.wrapping_add(1);
        Some((packet, missing_count > 0))
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let first_packet = self.packets.iter().flatten().next()?;
        Some(first_packet.arrival_time + REORDER_TIMEOUT)
    }
}
