//! Cuts Opus packets, H.264 access units and AV1 temporal units into RTP packets.

use lectern_picture::h264::{NAL_TYPE_MASK, nal_type, split_nal_units};
use lectern_picture::identify_codec;
use lectern_types::{MediaKind, PictureCodec};
use rtp_types::RtpPacketBuilder;

use crate::av1::split_temporal_unit;
use crate::payload::{FRAGMENT_END, FRAGMENT_START};
use crate::{AV1_PAYLOAD_TYPE, get_payload_type, read_opus_duration};

/// Largest payload of a picture: with the RTP, UDP and IP headers it fits a 1,500-byte MTU.
const MAX_PAYLOAD_BYTES: usize = 1400;
const FRAGMENT_HEADER_BYTES: usize = 2;

/// The sending side of one RTP stream.
pub struct Packetizer {
    kind: MediaKind,
    pub(crate) ssrc: u32,
    next_sequence: u16,
    /// The payload type of the current frame.
    payload_type: u8,
    /// The timestamp at which the previous Opus packet ends, unless frames were lost after it.
    audio_end_timestamp: Option<u32>,
    /// Wrapping count of packets, for sender reports.
    pub(crate) packet_count: u32,
    /// Wrapping count of payload bytes, for sender reports.
    pub(crate) octet_count: u32,
}

impl Packetizer {
    /// Creates a stream of Opus if `kind` is audio, and of pictures otherwise.
    pub fn new(kind: MediaKind, ssrc: u32, first_sequence: u16) -> Self {
        Self {
            kind,
            ssrc,
            next_sequence: first_sequence,
            payload_type: get_payload_type(kind),
            audio_end_timestamp: None,
            packet_count: 0,
            octet_count: 0,
        }
    }

    /// Leaves a gap in the sequence numbers, by which a player tells lost audio from DTX and
    /// conceals it (RFC 7587, section 3.1.3).
    pub fn skip_packets(&mut self, packet_count: u16) {
        self.next_sequence = self.next_sequence.wrapping_add(packet_count);
        self.audio_end_timestamp.take_if(|_| packet_count > 0);
    }

    /// Returns the packets of `data`, which is one Opus packet or one picture of either codec.
    pub fn packetize_frame(&mut self, rtp_timestamp: u32, data: &[u8]) -> Vec<Vec<u8>> {
        if self.kind == MediaKind::Audio {
            // The marker shows the first packet after a silence (RFC 3551, section 4.1).
            let has_marker = self
                .audio_end_timestamp
                .is_some_and(|end| end != rtp_timestamp);
            self.audio_end_timestamp =
                read_opus_duration(data).map(|ticks| rtp_timestamp.wrapping_add(ticks));
            return vec![self.build_packet(rtp_timestamp, has_marker, &[], data)];
        }
        match identify_codec(data) {
            PictureCodec::H264 => self.packetize_h264(rtp_timestamp, data),
            PictureCodec::Av1 => self.packetize_av1(rtp_timestamp, data),
        }
    }

    fn packetize_av1(&mut self, rtp_timestamp: u32, data: &[u8]) -> Vec<Vec<u8>> {
        self.payload_type = AV1_PAYLOAD_TYPE;
        let payloads = split_temporal_unit(data, MAX_PAYLOAD_BYTES);
        (payloads.iter().enumerate())
            .map(|(index, payload)| {
                self.build_packet(rtp_timestamp, index + 1 == payloads.len(), &[], payload)
            })
            .collect()
    }

    fn packetize_h264(&mut self, rtp_timestamp: u32, data: &[u8]) -> Vec<Vec<u8>> {
        self.payload_type = get_payload_type(self.kind);
        let mut packets = Vec::new();
        let mut nal_units = split_nal_units(data).peekable();
        while let Some(nal_unit) = nal_units.next() {
            let is_last_unit = nal_units.peek().is_none();
            if nal_unit.len() <= MAX_PAYLOAD_BYTES {
                packets.push(self.build_packet(rtp_timestamp, is_last_unit, &[], nal_unit));
                continue;
            }
            packets.extend(split_fragments(nal_unit).map(|(header, fragment)| {
                let has_marker = is_last_unit && header[1] & FRAGMENT_END != 0;
                self.build_packet(rtp_timestamp, has_marker, &header, fragment)
            }));
        }
        packets
    }

    fn build_packet(
        &mut self,
        rtp_timestamp: u32,
        has_marker: bool,
        prefix: &[u8],
        body: &[u8],
    ) -> Vec<u8> {
        let packet = RtpPacketBuilder::<&[u8], &[u8]>::new()
            .payload_type(self.payload_type)
            .ssrc(self.ssrc)
            .sequence_number(self.next_sequence)
            .timestamp(rtp_timestamp)
            .marker_bit(has_marker)
            .payload(prefix)
            .payload(body)
            .write_vec_unchecked();
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.packet_count = self.packet_count.wrapping_add(1);
        self.octet_count = self
            .octet_count
            .wrapping_add((prefix.len() + body.len()) as u32);
        packet
    }
}

/// Iterates over the FU-A headers and fragments of `nal_unit`.
fn split_fragments(nal_unit: &[u8]) -> impl Iterator<Item = ([u8; FRAGMENT_HEADER_BYTES], &[u8])> {
    let indicator = nal_unit[0] & !NAL_TYPE_MASK | nal_type::FU_A;
    let fragments = nal_unit[1..].chunks(MAX_PAYLOAD_BYTES - FRAGMENT_HEADER_BYTES);
    let last_index = fragments.len() - 1;
    fragments.enumerate().map(move |(index, fragment)| {
        let start_flag = if index == 0 { FRAGMENT_START } else { 0 };
        let end_flag = if index == last_index { FRAGMENT_END } else { 0 };
        (
            [
                indicator,
                start_flag | end_flag | nal_unit[0] & NAL_TYPE_MASK,
            ],
            fragment,
        )
    })
}
