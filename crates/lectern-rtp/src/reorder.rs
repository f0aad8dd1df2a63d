//! Restores the sequence order of the packets of one synchronization source.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use crate::measure_interval;
use crate::packet::Packet;

/// Time for which a packet waits for its missing predecessors.
pub(crate) const REORDER_TIMEOUT: Duration = Duration::from_millis(40);
/// Silence after which the encoder may have restarted with the same SSRC.
const RESTART_TIMEOUT: Duration = Duration::from_millis(500);
/// Sequence number offsets that belong to an active stream. Negative ones are late or duplicates.
const STREAM_OFFSETS: Range<i16> = -512..1024;
/// Number of predecessors for which the first packet of a stream waits.
const INITIAL_OFFSET: u16 = 16;
/// The most by which the timestamps and the arrival times of one stream disagree about a silence.
const MAX_SILENCE_ERROR: Duration = Duration::from_secs(2);

pub(crate) struct ReorderBuffer {
    kind: MediaKind,
    ssrc: u32,
    last_arrival_time: LocalTime,
    last_rtp_timestamp: u32,
    next_sequence: u16,
    /// Packets by offset from `next_sequence`.
    packets: VecDeque<Option<Packet>>,
}

impl ReorderBuffer {
    /// Creates an empty buffer for the stream that `packet` begins.
    pub fn new(kind: MediaKind, packet: &Packet) -> Self {
        Self {
            kind,
            ssrc: packet.ssrc,
            last_arrival_time: packet.arrival_time,
            last_rtp_timestamp: packet.rtp_timestamp,
            next_sequence: packet.sequence.wrapping_sub(INITIAL_OFFSET),
            packets: VecDeque::new(),
        }
    }

    /// Returns whether `packet` comes from the same run of the same encoder.
    pub fn is_continued_by(&self, packet: &Packet) -> bool {
        let offset = self.get_offset(packet);
        let silence = packet.arrival_time - self.last_arrival_time;
        let is_continuous = if silence < RESTART_TIMEOUT {
            STREAM_OFFSETS.contains(&offset)
        } else {
            let interval =
                measure_interval(self.kind, self.last_rtp_timestamp, packet.rtp_timestamp);
            (0..=INITIAL_OFFSET as i16).contains(&offset)
                || (!interval.is_zero() && interval.abs_diff(silence) < MAX_SILENCE_ERROR)
        };
        packet.ssrc == self.ssrc && is_continuous
    }

    /// Stores a packet for which [`Self::is_continued_by`] holds.
    pub fn insert(&mut self, packet: Packet) {
        let offset = self.get_offset(&packet);
        if !(0..STREAM_OFFSETS.end).contains(&offset) {
            if packet.arrival_time - self.last_arrival_time < RESTART_TIMEOUT {
                return;
            }
            *self = Self::new(self.kind, &packet);
        }
        self.last_arrival_time = packet.arrival_time;
        self.last_rtp_timestamp = packet.rtp_timestamp;
        let index = self.get_offset(&packet) as usize;
        if self.packets.len() <= index {
            self.packets.resize_with(index + 1, || None);
        }
        self.packets[index].get_or_insert(packet);
    }

    fn get_offset(&self, packet: &Packet) -> i16 {
        packet.sequence.wrapping_sub(self.next_sequence) as i16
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
