//! Reassembles the PES packets of one track of a transport stream.
//!
//! A picture's PES packet usually has no length, so only the next one marks its end for certain. A
//! multiplexer pads the last transport packet of a picture, which reveals the end a picture sooner.
//! Silence reveals nothing: the rest may be lost, or wait in the multiplexer for a full datagram.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::LocalTime;
use mpeg2ts_reader::packet::Packet as TsPacket;
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts, Timestamp};

use super::continuity::{Continuity, ContinuityChecker};
use super::packet::{Container, MAX_PAYLOAD_BYTES, Packet, TrackFormat};
use super::program_tables::StreamEntry;
use super::reference_chain::{ReferenceChain, is_truncation_detected};
use super::ts_writer::write_header;
use crate::track::Track;

/// The start code, the stream ID and the length.
const PES_PREFIX_BYTES: usize = 6;
/// One picture in 184 needs no padding. After this silence it is returned as provisional.
const UNPADDED_TIMEOUT: Duration = Duration::from_millis(250);
/// The same for a padded picture, while it is not known what padding means.
const PADDED_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) struct PesAssembler {
    pub entry: StreamEntry,
    /// Whether a loss has made it discard a picture.
    pub has_picture_loss: bool,
    format: Arc<TrackFormat>,
    is_file: bool,
    /// The incomplete PES packet, or nothing between two.
    bytes: Vec<u8>,
    is_keyframe: bool,
    /// Whether only the start of the next PES packet can confirm that `bytes` is whole.
    may_have_duplicates: bool,
    first_arrival_time: LocalTime,
    arrival_time: LocalTime,
    /// When `bytes` is returned as provisional unless more arrives.
    provisional_time: Option<LocalTime>,
    continuity: ContinuityChecker,
    chain: ReferenceChain,
    /// Whether the previous transport packet was padded.
    was_padded: bool,
    /// Whether the multiplexer pads only at the end of a PES packet, once it has shown that.
    is_padding_final: Option<bool>,
    previous_micros: Option<i64>,
}

impl PesAssembler {
    pub fn new(entry: StreamEntry, is_file: bool) -> Self {
        Self {
            format: Arc::new(TrackFormat {
                container: Container::TransportStream,
                header: write_header(&entry),
                is_framed: entry.track == Track::Picture,
                failure_hint: None,
            }),
            entry,
            has_picture_loss: false,
            is_file,
            bytes: Vec::new(),
            is_keyframe: false,
            may_have_duplicates: false,
            first_arrival_time: LocalTime::default(),
            arrival_time: LocalTime::default(),
            provisional_time: None,
            continuity: ContinuityChecker::default(),
            chain: ReferenceChain::default(),
            was_padded: false,
            is_padding_final: None,
            previous_micros: None,
        }
    }

    /// Appends the PES packets that `packet` completes to `output`.
    pub fn read_packet(&mut self, now: LocalTime, packet: &TsPacket, output: &mut Vec<Packet>) {
        let Some(payload) = packet.payload() else {
            return;
        };
        match self.continuity.check_packet(now, packet, self.is_file) {
            Continuity::Duplicate => return,
            Continuity::Gap => self.record_loss(),
            Continuity::Ambiguous => self.may_have_duplicates = self.entry.track == Track::Picture,
            Continuity::Continuous => {}
        }
        let is_start = packet.payload_unit_start_indicator();
        if std::mem::take(&mut self.was_padded) && !self.may_have_duplicates {
            self.is_padding_final = Some(is_start && self.is_padding_final != Some(false));
            if !is_start && self.bytes.is_empty() {
                self.record_loss();
            }
        }
        if is_start {
            output.extend(self.take_packet());
            let field = packet.adaptation_field();
            self.is_keyframe = field.is_some_and(|field| field.random_access_indicator());
            (self.first_arrival_time, self.may_have_duplicates) = (now, false);
        } else if self.bytes.is_empty() {
            self.has_picture_loss |= self.chain.is_broken();
            return;
        }
        self.bytes.extend(payload);
        (self.arrival_time, self.provisional_time) = (now, None);
        let length = PesHeader::from_bytes(&self.bytes).map(|header| header.pes_packet_length());
        let is_complete = match length {
            Some(PesLength::Bounded(length)) => {
                self.bytes.len() >= PES_PREFIX_BYTES + usize::from(length.get())
            }
            _ => {
                self.was_padded = has_padding(packet, payload);
                self.provisional_time = match self.is_padding_final {
                    None if self.was_padded => Some(now + PADDED_TIMEOUT),
                    _ => is_truncation_detected(self.entry.stream_type)
                        .then_some(now + UNPADDED_TIMEOUT),
                };
                self.was_padded && self.is_padding_final == Some(true)
            }
        };
        if is_complete && self.may_have_duplicates {
            self.provisional_time = Some(now + UNPADDED_TIMEOUT);
        } else if is_complete {
            output.extend(self.take_packet());
        }
        if self.bytes.len() + TsPacket::SIZE > MAX_PAYLOAD_BYTES {
            self.record_loss();
            self.bytes.clear();
        }
    }

    /// Returns a provisional copy of a picture of which nothing more has arrived for a while.
    pub fn poll_packet(&mut self, now: LocalTime) -> Option<Packet> {
        self.provisional_time
            .take_if(|time| *time <= now && self.entry.track == Track::Picture)?;
        let packet = Packet {
            is_provisional: true,
            ..self.parse_packet()?
        };
        (self.chain.clone()).admit_packet(self.entry.stream_type, packet)
    }

    /// A sound decoder finds the next frame itself, so only a picture is discarded.
    pub fn record_loss(&mut self) {
        self.was_padded = false;
        if self.entry.track == Track::Picture {
            self.has_picture_loss |= !self.bytes.is_empty();
            self.bytes.clear();
            self.chain.record_loss();
        }
    }

    /// Ends the current PES packet.
    pub fn take_packet(&mut self) -> Option<Packet> {
        let packet = self.parse_packet();
        if packet.is_none() && !self.bytes.is_empty() {
            self.record_loss();
        }
        self.bytes.clear();
        let mut packet = packet?;
        self.check_framing(packet.decoding_micros, &packet.payload);
        packet.format = self.format.clone();
        if packet.track == Track::Sound {
            return Some(packet);
        }
        let packet = self.chain.admit_packet(self.entry.stream_type, packet);
        self.has_picture_loss |= self.chain.is_broken();
        packet
    }

    /// Returns `None` if the PES packet is malformed, or is a picture that is shorter than it declares.
    fn parse_packet(&self) -> Option<Packet> {
        let header = PesHeader::from_bytes(&self.bytes)?;
        if let PesLength::Bounded(length) = header.pes_packet_length()
            && self.bytes.len() < PES_PREFIX_BYTES + usize::from(length.get())
            && self.entry.track == Track::Picture
        {
            return None;
        }
        let PesContents::Parsed(Some(contents)) = header.contents() else {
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
        Some(Packet {
            track: self.entry.track,
            format: self.format.clone(),
            first_arrival_time: self.first_arrival_time,
            arrival_time: self.arrival_time,
            decoding_micros,
            composition_micros: convert_ticks(composition_ticks),
            is_keyframe: self.is_keyframe || self.entry.track == Track::Sound,
            starts_refresh: false,
            follows_step: false,
            needs_new_decoder: false,
            is_hidden: false,
            is_provisional: false,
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

    const TIMED_START: &[u8] = b"\0\0\x01\xe0\0\0\x80\x80\x05\x21\0\x01\0\x01\0\0\x01\x65";
    const UNTIMED_START: &[u8] = b"\0\0\x01\xe0\0\0\x80\0\0";

    struct Stream {
        assembler: PesAssembler,
        counter: u8,
    }

    impl Stream {
        fn new() -> Self {
            let entry = StreamEntry {
                track: Track::Picture,
                pid: Pid::new(0x100),
                stream_type: 0x1b,
                descriptors: Vec::new(),
                program_descriptors: Vec::new(),
            };
            Self {
                assembler: PesAssembler::new(entry, false),
                counter: 0,
            }
        }

        /// Sends one transport packet, which starts a PES packet unless `start` is empty.
        fn send_packet(&mut self, start: &[u8], is_padded: bool) -> Vec<Packet> {
            self.counter += 1;
            let mut bytes = vec![0x47, u8::from(!start.is_empty()) << 6 | 1, 0];
            bytes.push(u8::from(is_padded) << 5 | 0x10 | self.counter);
            bytes.extend(is_padded.then_some(0));
            bytes.extend(start);
            bytes.resize(TsPacket::SIZE, 7);
            let (mut output, now) = (Vec::new(), LocalTime::default());
            (self.assembler).read_packet(now, &TsPacket::new(&bytes), &mut output);
            output
        }
    }

    #[test]
    fn a_picture_without_padding_is_provisional_after_the_timeout_and_keeps_its_late_end() {
        let (mut stream, now) = (Stream::new(), LocalTime::default());
        assert!(stream.send_packet(TIMED_START, false).is_empty());
        assert!(stream.assembler.poll_packet(now).is_none());
        let packet = stream.assembler.poll_packet(now + UNPADDED_TIMEOUT);
        assert!(packet.as_ref().unwrap().is_provisional);
        assert!(stream.send_packet(&[], false).is_empty());
        let packets = stream.send_packet(TIMED_START, false);
        assert!(!packets[0].is_provisional);
        assert_eq!(
            packets[0].payload.len(),
            packet.unwrap().payload.len() + 184
        );
    }

    #[test]
    fn padding_ends_a_picture_once_it_has_and_until_it_is_seen_within_one() {
        let (start, rest) = (TIMED_START, &[][..]);
        for (starts, expected) in [
            ([start, rest, start, rest, start, rest], [0, 0, 1, 0, 1, 0]),
            (
                [start, start, start, rest, start, start],
                [0, 2, 1, 0, 0, 1],
            ),
        ] {
            let mut stream = Stream::new();
            let counts = starts.map(|start| stream.send_packet(start, true).len());
            assert_eq!(counts, expected);
        }
    }

    #[test]
    fn a_picture_in_several_pes_packets_is_left_to_the_parser() {
        let mut stream = Stream::new();
        let packets = [TIMED_START, UNTIMED_START].map(|start| stream.send_packet(start, true));
        let packets = packets.concat();
        let are_framed = packets.iter().map(|packet| packet.format.is_framed);
        assert_eq!(Vec::from_iter(are_framed), [true, false]);
    }
}
