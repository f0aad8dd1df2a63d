//! Reassembles whole Opus packets and pictures from the packets of one encoder.

use std::mem;

use lectern_types::{LocalTime, MediaKind};

use crate::assembler::Assembler;
use crate::av1::TemporalUnitBuilder;
use crate::packet::Packet;
use crate::reorder::ReorderBuffer;
use crate::{AV1_PAYLOAD_TYPE, InputFault, MAX_FRAME_BYTES, RtpFrame};

/// Turns the datagrams of one RTP stream into whole frames. Frames with a missing packet are dropped.
///
/// It suits a port with a single trusted sender, such as a station's RTP output. An input port
/// needs [`SourceSelector`](crate::SourceSelector).
pub struct Depacketizer {
    kind: MediaKind,
    buffer: Option<ReorderBuffer>,
    assembler: Assembler,
    /// Whether [`AV1_PAYLOAD_TYPE`] marks AV1, as it does in a station's RTP output.
    accepts_av1: bool,
    /// The AV1 frame whose last packet has not arrived. A corrupt one has no builder.
    av1_frame: Option<(RtpFrame, Option<TemporalUnitBuilder>)>,
    is_frame_missing: bool,
}

impl Depacketizer {
    /// Creates a depacketizer for Opus if `kind` is audio, and for H.264 and AV1 otherwise.
    pub fn new(kind: MediaKind) -> Self {
        Self {
            kind,
            buffer: None,
            assembler: Assembler::default(),
            accepts_av1: true,
            av1_frame: None,
            is_frame_missing: false,
        }
    }

    /// Like [`Self::new`], for an outside encoder, which may send H.264 with any payload type.
    pub(crate) fn for_input(kind: MediaKind) -> Self {
        Self {
            accepts_av1: false,
            ..Self::new(kind)
        }
    }

    /// Accepts one datagram. RTCP is ignored, and a packet of another stream replaces the current one.
    pub fn handle_packet(
        &mut self,
        arrival_time: LocalTime,
        datagram: &[u8],
    ) -> Result<(), InputFault> {
        if let Some(packet) = Packet::parse(arrival_time, datagram)? {
            if !self.is_continued_by(&packet) {
                *self = Self::new(self.kind);
            }
            self.insert_packet(packet);
        }
        Ok(())
    }

    pub(crate) fn is_continued_by(&self, packet: &Packet) -> bool {
        self.buffer
            .as_ref()
            .is_some_and(|buffer| buffer.is_continued_by(packet))
    }

    pub(crate) fn insert_packet(&mut self, packet: Packet) {
        self.buffer
            .get_or_insert_with(|| ReorderBuffer::new(self.kind, &packet))
            .insert(packet);
    }

    /// Returns the next whole frame, in sequence number order.
    pub fn poll_frame(&mut self, now: LocalTime) -> Option<RtpFrame> {
        while let Some((packet, follows_gap)) = self.buffer.as_mut()?.poll_packet(now) {
            if self.kind != MediaKind::Audio {
                if self.accepts_av1 && packet.payload_type == AV1_PAYLOAD_TYPE {
                    self.push_av1_packet(&packet, follows_gap);
                    continue;
                }
                self.assembler.push_packet(&packet, follows_gap);
                continue;
            }
            self.is_frame_missing |= follows_gap;
            if !packet.payload.is_empty() {
                let frame = RtpFrame::from_header(&packet);
                return Some(RtpFrame {
                    follows_gap: mem::take(&mut self.is_frame_missing),
                    data: packet.payload.into(),
                    ..frame
                });
            }
        }
        if self.poll_timeout().is_some_and(|time| time <= now) {
            self.assembler.handle_timeout();
        }
        self.assembler.poll_frame()
    }

    /// A station marks the last packet of every temporal unit.
    fn push_av1_packet(&mut self, packet: &Packet, follows_gap: bool) {
        self.is_frame_missing |= follows_gap;
        let (frame, builder) = match self.av1_frame.take() {
            Some((frame, builder)) if frame.rtp_timestamp == packet.rtp_timestamp => {
                (frame, builder.filter(|_| !follows_gap))
            }
            _ => (RtpFrame::from_header(packet), Some(Default::default())),
        };
        let builder = builder
            .and_then(|builder| builder.append_payload(&packet.payload))
            .filter(|builder| builder.get_byte_count() <= MAX_FRAME_BYTES);
        if !packet.has_marker {
            self.av1_frame = Some((frame, builder));
        } else if let Some(data) = builder.and_then(TemporalUnitBuilder::finish) {
            self.assembler.push_frame(RtpFrame {
                last_arrival_time: packet.arrival_time,
                follows_gap: mem::take(&mut self.is_frame_missing),
                data: data.into(),
                ..frame
            });
        } else {
            self.is_frame_missing = true;
        }
    }

    /// Returns when [`Self::poll_frame`] stops waiting for a missing packet or for the end of a frame.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let reorder_timeout = self.buffer.as_ref()?.poll_timeout();
        reorder_timeout.or_else(|| self.assembler.poll_timeout())
    }
}
