//! Reassembles the PES packets of one track of a transport stream.
//!
//! A picture's PES packet usually has no length, so only the next one marks its end for certain. A
//! multiplexer pads the last transport packet of a picture, which reveals the end a picture sooner.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::LocalTime;
use mpeg2ts_reader::packet::{ContinuityCounter, Packet as TsPacket};
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts, Timestamp};

use super::packet::{Container, MAX_PAYLOAD_BYTES, Packet, TrackFormat};
use super::program_tables::StreamEntry;
use super::ts_writer::write_header;
use crate::track::Track;

/// The start code, the stream ID and the length.
const PES_PREFIX_BYTES: usize = 6;
/// One picture in 184 needs no padding. It counts as complete when no more of it arrives for this long.
pub(super) const COMPLETION_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct PesAssembler {
    pub entry: StreamEntry,
    format: Arc<TrackFormat>,
    /// The incomplete PES packet, or nothing between two.
    bytes: Vec<u8>,
    is_keyframe: bool,
    arrival_time: LocalTime,
    continuity_counter: Option<ContinuityCounter>,
    /// Whether padding ended the previous PES packet.
    was_padded: bool,
    /// Whether the multiplexer also pads within PES packets.
    has_inner_padding: bool,
    previous_micros: Option<i64>,
}

impl PesAssembler {
    pub fn new(entry: StreamEntry) -> Self {
        Self {
            format: Arc::new(TrackFormat {
                container: Container::TransportStream,
                header: write_header(&entry),
                is_framed: entry.track == Track::Picture,
                failure_hint: None,
            }),
            entry,
            bytes: Vec::new(),
            is_keyframe: false,
            arrival_time: LocalTime::default(),
            continuity_counter: None,
            was_padded: false,
            has_inner_padding: false,
            previous_micros: None,
        }
    }

    /// Appends the PES packets that `packet` completes to `output`.
    pub fn read_packet(&mut self, now: LocalTime, packet: &TsPacket, output: &mut Vec<Packet>) {
        let Some(payload) = packet.payload() else {
            return;
        };
        let counter = packet.continuity_counter();
        let previous_counter = self.continuity_counter.replace(counter);
        let was_padded = std::mem::take(&mut self.was_padded);
        if packet.payload_unit_start_indicator() {
            output.extend(self.take_packet());
            let field = packet.adaptation_field();
            self.is_keyframe = field.is_some_and(|field| field.random_access_indicator());
        } else if self.bytes.is_empty() {
            let is_continuous = previous_counter.is_some_and(|previous| counter.follows(previous));
            self.has_inner_padding |= was_padded && is_continuous;
            return;
        }
        self.bytes.extend(payload);
        self.arrival_time = now;
        let length = PesHeader::from_bytes(&self.bytes).map(|header| header.pes_packet_length());
        let is_complete = match length {
            Some(PesLength::Bounded(length)) => {
                self.bytes.len() >= PES_PREFIX_BYTES + usize::from(length.get())
            }
            _ => {
                self.was_padded = !self.has_inner_padding && has_padding(packet, payload);
                self.was_padded || self.bytes.len() + TsPacket::SIZE > MAX_PAYLOAD_BYTES
            }
        };
        if is_complete {
            output.extend(self.take_packet());
        }
    }

    /// Returns the PES packet whose [`COMPLETION_TIMEOUT`] has passed at `now`.
    pub fn poll_packet(&mut self, now: LocalTime) -> Option<Packet> {
        let is_due = !self.bytes.is_empty() && now - self.arrival_time >= COMPLETION_TIMEOUT;
        (is_due && self.entry.track == Track::Picture).then(|| self.take_packet())?
    }

    fn take_packet(&mut self) -> Option<Packet> {
        let bytes = std::mem::take(&mut self.bytes);
        let PesContents::Parsed(Some(contents)) = PesHeader::from_bytes(&bytes)?.contents() else {
            return None;
        };
        let timestamps = match contents.pts_dts() {
            Ok(PtsDts::PtsOnly(Ok(pts))) => Some((pts.value(), pts.value())),
            Ok(PtsDts::Both {
                pts: Ok(pts),
                dts: Ok(dts),
            }) => Some((pts.value(), dts.value())),
            _ => None,
        };
        let decoding_micros = timestamps.map(|(_, dts)| convert_ticks(dts));
        let composition_ticks = timestamps.map_or(0, |(pts, dts)| pts.wrapping_sub(dts));
        self.check_framing(decoding_micros, contents.payload());
        Some(Packet {
            track: self.entry.track,
            format: self.format.clone(),
            arrival_time: self.arrival_time,
            decoding_micros,
            composition_micros: convert_ticks(composition_ticks),
            is_keyframe: self.is_keyframe || self.entry.track == Track::Sound,
            follows_step: false,
            payload: contents.payload().into(),
        })
    }

    /// A PES packet without a start code and a timestamp of its own continues a picture.
    fn check_framing(&mut self, decoding_micros: Option<i64>, payload: &[u8]) {
        let previous_micros = std::mem::replace(&mut self.previous_micros, decoding_micros);
        let has_own_timestamp = decoding_micros.is_some() && decoding_micros != previous_micros;
        if self.format.is_framed && !(has_own_timestamp && payload.starts_with(&[0, 0])) {
            self.format = Arc::new(TrackFormat {
                is_framed: false,
                ..TrackFormat::clone(&self.format)
            });
        }
    }
}

fn convert_ticks(ticks: u64) -> i64 {
    ((ticks & Timestamp::MAX.value()) * 1_000_000 / Timestamp::TIMEBASE) as i64
}

/// Returns whether the adaptation field is longer than its flags and its clock reference require.
fn has_padding(packet: &TsPacket, payload: &[u8]) -> bool {
    match &packet.buffer()[4..TsPacket::SIZE - payload.len()] {
        [] => false,
        [_] | [_, 0, ..] => true,
        [_, flags, ..] if flags & 0x0f != 0 => false,
        [_, flags, rest @ ..] => rest.len() > 6 * usize::from(flags & 0x10 != 0),
    }
}

#[cfg(test)]
mod tests {
    use mpeg2ts_reader::packet::Pid;

    use super::*;

    const TIMED_START: &[u8] = b"\0\0\x01\xe0\0\0\x80\x80\x05\x21\0\x01\0\x01\0\0\x01\x09";
    const UNTIMED_START: &[u8] = b"\0\0\x01\xe0\0\0\x80\0\0";

    fn create_assembler() -> PesAssembler {
        PesAssembler::new(StreamEntry {
            track: Track::Picture,
            pid: Pid::new(0x100),
            stream_type: 0x1b,
            descriptors: Vec::new(),
            program_descriptors: Vec::new(),
        })
    }

    /// Sends one transport packet, which starts a PES packet unless `start` is empty.
    fn send_packet(assembler: &mut PesAssembler, start: &[u8], is_padded: bool) -> Vec<Packet> {
        let counter = assembler
            .continuity_counter
            .map_or(0, |counter| counter.count() + 1);
        let mut bytes = vec![0x47, u8::from(!start.is_empty()) << 6 | 1, 0];
        bytes.push(u8::from(is_padded) << 5 | 0x10 | counter);
        bytes.extend(is_padded.then_some(0));
        bytes.extend(start);
        bytes.resize(TsPacket::SIZE, 7);
        let mut output = Vec::new();
        assembler.read_packet(LocalTime::default(), &TsPacket::new(&bytes), &mut output);
        output
    }

    #[test]
    fn a_picture_without_padding_is_released_by_the_timeout() {
        let mut assembler = create_assembler();
        assert!(send_packet(&mut assembler, TIMED_START, false).is_empty());
        assert!(assembler.poll_packet(LocalTime::default()).is_none());
        assert!(
            assembler
                .poll_packet(LocalTime::default() + COMPLETION_TIMEOUT)
                .is_some()
        );
    }

    #[test]
    fn padding_ends_a_picture_until_it_is_seen_within_one() {
        let mut assembler = create_assembler();
        let counts = [TIMED_START, &[], TIMED_START, &[], TIMED_START]
            .map(|start| send_packet(&mut assembler, start, true).len());
        assert_eq!(counts, [1, 0, 0, 0, 1]);
    }

    #[test]
    fn a_picture_in_several_pes_packets_is_left_to_the_parser() {
        let mut assembler = create_assembler();
        let are_framed = [TIMED_START, UNTIMED_START]
            .map(|start| send_packet(&mut assembler, start, true)[0].format.is_framed);
        assert_eq!(are_framed, [true, false]);
    }
}
