//! Reassembles whole Opus packets and H.264 access units from RTP packets.

use std::mem;

use bytes::Bytes;
use lectern_types::{LocalTime, MediaKind};
use rtp_types::RtpPacket;

use crate::h264::{self, FRAGMENT_END, FRAGMENT_START, NAL_TYPE_MASK, START_CODE, nal_type};
use crate::reorder::{Packet, ReorderBuffer};

/// Size of the largest access unit that is reassembled.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// Values of the second byte that mark RTCP on a shared port (RFC 5761).
const RTCP_PACKET_TYPES: std::ops::RangeInclusive<u8> = 192..=223;
/// Highest payload type that RFC 3551 assigns to a codec. Opus and H.264 have none.
const LAST_STATIC_PAYLOAD_TYPE: u8 = 34;

/// The reason for dropping a datagram.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RtpError {
    /// The datagram has no valid RTP header.
    #[error("the datagram is not RTP (ffmpeg: -f rtp)")]
    NotRtp,
    /// The payload type belongs to another codec.
    #[error("payload type {0} is neither Opus nor H.264 (ffmpeg: -c:a libopus or -c:v libx264)")]
    StaticPayloadType(u8),
    /// The payload is not a NAL unit, STAP-A or FU-A.
    #[error("the payload is not H.264 in packetization mode 0 or 1 (ffmpeg: -c:v libx264)")]
    NotH264,
}

/// A whole frame.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RtpFrame {
    /// The synchronization source. It changes when the encoder restarts.
    pub ssrc: u32,
    /// The RTP timestamp.
    pub rtp_timestamp: u32,
    /// Arrival time of the frame's first packet.
    pub first_arrival_time: LocalTime,
    /// Arrival time of the packet that completed the frame.
    pub last_arrival_time: LocalTime,
    /// Whether frames may be missing between the previous frame and this one.
    pub follows_gap: bool,
    /// One Opus packet, or one H.264 access unit in Annex B format with four-byte start codes.
    pub data: Bytes,
}

/// Turns the datagrams of one RTP port into whole frames. Frames with a missing packet are dropped.
pub struct Depacketizer {
    kind: MediaKind,
    buffer: ReorderBuffer,
    /// The packet that ended the previous frame with a new timestamp, and its gap flag.
    deferred_packet: Option<(Packet, bool)>,
    partial_frame: Option<PartialFrame>,
    has_gap: bool,
}

impl Depacketizer {
    /// Creates a depacketizer for Opus if `kind` is audio, and for H.264 otherwise.
    pub fn new(kind: MediaKind) -> Self {
        Self {
            kind,
            buffer: ReorderBuffer::default(),
            deferred_packet: None,
            partial_frame: None,
            has_gap: false,
        }
    }

    /// Accepts one datagram. RTCP is ignored.
    pub fn handle_packet(
        &mut self,
        arrival_time: LocalTime,
        datagram: &[u8],
    ) -> Result<(), RtpError> {
        if datagram
            .get(1)
            .is_some_and(|byte| RTCP_PACKET_TYPES.contains(byte))
        {
            return Ok(());
        }
        let packet = RtpPacket::parse(datagram).map_err(|_| RtpError::NotRtp)?;
        if packet.payload_type() <= LAST_STATIC_PAYLOAD_TYPE {
            return Err(RtpError::StaticPayloadType(packet.payload_type()));
        }
        if self.kind != MediaKind::Audio && !packet.payload().first().is_none_or(is_h264_header) {
            return Err(RtpError::NotH264);
        }
        self.buffer.insert(Packet {
            ssrc: packet.ssrc(),
            sequence: packet.sequence_number(),
            rtp_timestamp: packet.timestamp(),
            has_marker: packet.marker_bit(),
            arrival_time,
            payload: packet.payload().to_vec(),
        });
        Ok(())
    }

    /// Returns the next whole frame, in sequence number order.
    pub fn poll_frame(&mut self, now: LocalTime) -> Option<RtpFrame> {
        loop {
            let deferred_packet = self.deferred_packet.take();
            let (packet, follows_gap) = deferred_packet.or_else(|| self.buffer.poll_packet(now))?;
            if let Some(frame) = self.append_packet(packet, follows_gap) {
                return Some(frame);
            }
        }
    }

    /// Returns when [`Self::poll_frame`] stops waiting for a missing packet.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.buffer.poll_timeout()
    }

    fn append_packet(&mut self, packet: Packet, follows_gap: bool) -> Option<RtpFrame> {
        if let Some(partial) = &mut self.partial_frame {
            partial.is_corrupt |= follows_gap;
            let frame = &partial.frame;
            if (frame.ssrc, frame.rtp_timestamp) != (packet.ssrc, packet.rtp_timestamp) {
                self.deferred_packet = Some((packet, follows_gap));
                return self.finish_frame();
            }
        }
        self.has_gap |= follows_gap;
        let partial = self
            .partial_frame
            .get_or_insert_with(|| PartialFrame::new(&packet));
        partial.frame.last_arrival_time = partial.frame.last_arrival_time.max(packet.arrival_time);
        if self.kind == MediaKind::Audio {
            partial.data = packet.payload;
            return self.finish_frame();
        }
        partial.is_corrupt = partial.is_corrupt || partial.append_h264(&packet.payload).is_none();
        packet.has_marker.then(|| self.finish_frame())?
    }

    fn finish_frame(&mut self) -> Option<RtpFrame> {
        let partial = self.partial_frame.take()?;
        let lacks_start = self.kind != MediaKind::Audio && h264::lacks_first_slice(&partial.data);
        if partial.is_corrupt || partial.is_inside_fragment || lacks_start {
            self.has_gap = true;
            return None;
        }
        (!partial.data.is_empty()).then(|| RtpFrame {
            follows_gap: mem::take(&mut self.has_gap),
            data: partial.data.into(),
            ..partial.frame
        })
    }
}

fn is_h264_header(header: &u8) -> bool {
    matches!(
        header & (0x80 | NAL_TYPE_MASK),
        1..=nal_type::STAP_A | nal_type::FU_A
    )
}

#[derive(Default)]
struct PartialFrame {
    frame: RtpFrame,
    data: Vec<u8>,
    is_inside_fragment: bool,
    is_corrupt: bool,
}

impl PartialFrame {
    fn new(packet: &Packet) -> Self {
        let frame = RtpFrame {
            ssrc: packet.ssrc,
            rtp_timestamp: packet.rtp_timestamp,
            first_arrival_time: packet.arrival_time,
            last_arrival_time: packet.arrival_time,
            ..RtpFrame::default()
        };
        Self {
            frame,
            ..Self::default()
        }
    }

    /// Returns `None` if `payload` is malformed or the frame exceeds [`MAX_FRAME_BYTES`].
    fn append_h264(&mut self, payload: &[u8]) -> Option<()> {
        match payload.first().map(|header| header & NAL_TYPE_MASK) {
            None => {}
            Some(nal_type::STAP_A) => self.append_aggregate(&payload[1..])?,
            Some(nal_type::FU_A) => self.append_fragment(payload)?,
            Some(_) => self.start_nal_unit(payload)?,
        }
        (self.data.len() <= MAX_FRAME_BYTES).then_some(())
    }

    fn start_nal_unit(&mut self, bytes: &[u8]) -> Option<()> {
        self.data.extend_from_slice(&START_CODE);
        self.data.extend_from_slice(bytes);
        (!self.is_inside_fragment).then_some(())
    }

    fn append_aggregate(&mut self, mut remainder: &[u8]) -> Option<()> {
        while !remainder.is_empty() {
            let (length, tail) = remainder.split_first_chunk()?;
            let (nal_unit, tail) = tail.split_at_checked(u16::from_be_bytes(*length).into())?;
            self.start_nal_unit(nal_unit)?;
            remainder = tail;
        }
        Some(())
    }

    fn append_fragment(&mut self, payload: &[u8]) -> Option<()> {
        let ([indicator, header], fragment) = payload.split_first_chunk()?;
        if header & FRAGMENT_START != 0 {
            self.start_nal_unit(&[indicator & !NAL_TYPE_MASK | header & NAL_TYPE_MASK])?;
        } else if !self.is_inside_fragment {
            return None;
        }
        self.data.extend_from_slice(fragment);
        self.is_inside_fragment = header & FRAGMENT_END == 0;
        Some(())
    }
}
