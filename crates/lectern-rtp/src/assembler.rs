//! Joins ordered H.264 packets into access units.
//!
//! A frame ends where the next one begins. It is released earlier if the marker bit, or else the
//! position of its last slice, has shown the end of every earlier frame of the stream: RFC 6184,
//! section 5.1, permits the marker only as such an early indication. Frames of one slice show
//! nothing about either, so they wait briefly for a second slice.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use lectern_picture::h264::{self, START_CODE, nal_type};
use lectern_types::LocalTime;

use crate::packet::Packet;
use crate::payload::{Fragment, parse_payload};
use crate::reorder::REORDER_TIMEOUT;
use crate::{MAX_FRAME_BYTES, RtpFrame};

/// Silence that ends a frame with no indication of its end, such as a static screen's last frame.
const FRAME_TIMEOUT: Duration = Duration::from_millis(200);
/// Silence that ends a frame of one slice. An encoder sends the slices of a frame in one burst.
const BURST_TIMEOUT: Duration = Duration::from_millis(3);
/// An encoder with no larger slice may be fitting each slice in a packet, and pacing the packets.
const MAX_PACKET_BYTES: usize = 1500;

/// How well an early indication has predicted the ends of frames.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reliability {
    #[default]
    Unknown,
    Reliable,
    Unreliable,
}

/// Where a packet can stand in an access unit (H.264, section 7.4.1.2.3).
#[derive(Clone, Copy, PartialEq, Eq)]
enum PacketRole {
    FrameStart,
    SliceContinuation,
    Other,
}

impl PacketRole {
    fn from_fragment(fragment: &Fragment) -> Self {
        // The Exp-Golomb code of a `first_mb_in_slice` of 0 is one set bit.
        let is_first_slice = fragment.is_start && fragment.body.first() >= Some(&0x80);
        match fragment.get_nal_type() {
            nal_type::SLICE | nal_type::IDR_SLICE if is_first_slice => Self::FrameStart,
            nal_type::SLICE | nal_type::IDR_SLICE => Self::SliceContinuation,
            nal_type::SEI..=nal_type::DELIMITER if fragment.is_start => Self::FrameStart,
            _ => Self::Other,
        }
    }
}

#[derive(Default)]
pub(crate) struct Assembler {
    partial_frame: Option<PartialFrame>,
    frames: VecDeque<RtpFrame>,
    previous_rtp_timestamp: Option<u32>,
    /// The timestamp of the newest frame that a silence ended before any marker.
    timed_out_rtp_timestamp: Option<u32>,
    is_packet_missing: bool,
    is_frame_missing: bool,
    marker_reliability: Reliability,
    /// Whether a slice without the marker has been followed by another slice of its frame.
    has_unmarked_inner_slice: bool,
    /// Whether a slice has exceeded [`MAX_PACKET_BYTES`].
    has_large_slice: bool,
    /// The first macroblock of the previous frame's last slice.
    last_slice_offset: Option<u32>,
    slice_offset_reliability: Reliability,
}

impl Assembler {
    pub fn push_packet(&mut self, packet: &Packet, follows_gap: bool) {
        self.is_packet_missing |= follows_gap;
        let Ok(fragments) = parse_payload(&packet.payload) else {
            self.is_packet_missing = true;
            return;
        };
        let role = match fragments.first() {
            Some(fragment) => PacketRole::from_fragment(fragment),
            None if packet.has_marker => PacketRole::Other,
            None => return,
        };
        let follows_gap = mem::take(&mut self.is_packet_missing);
        self.find_frame_boundary(packet.rtp_timestamp, role, follows_gap);
        self.is_frame_missing |= follows_gap;
        // The marker would have shown that the silence was not the end of the frame.
        if packet.has_marker
            && self.marker_reliability == Reliability::Unknown
            && self.timed_out_rtp_timestamp == Some(packet.rtp_timestamp)
        {
            self.marker_reliability = Reliability::Reliable;
            self.timed_out_rtp_timestamp = None;
        }
        let partial = self
            .partial_frame
            .get_or_insert_with(|| PartialFrame::new(packet));
        partial.append_packet(packet, &fragments);
        self.has_large_slice |= partial.has_large_slice;
        let has_one_slice = partial.last_slice_offset == Some(0);
        if self.is_end_indicated() && (!has_one_slice || self.is_marker_proven()) {
            self.finish_frame();
        }
    }

    /// Queues a whole `frame` of another codec, which ends the current one.
    pub fn push_frame(&mut self, frame: RtpFrame) {
        self.find_frame_boundary(
            frame.rtp_timestamp,
            PacketRole::FrameStart,
            frame.follows_gap,
        );
        self.frames.push_back(frame);
    }

    pub fn poll_frame(&mut self) -> Option<RtpFrame> {
        self.frames.pop_front()
    }

    /// Returns when [`Self::handle_timeout`] is due if no other packet arrives.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let partial = self.partial_frame.as_ref()?;
        let timeout = match self.marker_reliability {
            _ if !partial.can_end() || self.is_packet_missing => return None,
            _ if self.is_end_indicated() && self.has_large_slice => BURST_TIMEOUT,
            _ if self.is_end_indicated() => REORDER_TIMEOUT,
            // Only the next packet shows whether the slices that every earlier frame had are lost.
            _ if self.slice_offset_reliability == Reliability::Reliable
                && !partial.is_keyframe
                && partial.last_slice_offset < self.last_slice_offset =>
            {
                return None;
            }
            // The packet with the marker is lost.
            Reliability::Reliable => return None,
            Reliability::Unknown if partial.has_marker => REORDER_TIMEOUT,
            _ => FRAME_TIMEOUT,
        };
        Some(partial.frame.last_arrival_time + timeout)
    }

    /// Ends the current frame after a silence.
    pub fn handle_timeout(&mut self) {
        if let Some(partial) = &mut self.partial_frame {
            partial.frame.is_end_assumed =
                !partial.has_marker || self.marker_reliability == Reliability::Unreliable;
            self.timed_out_rtp_timestamp =
                (!partial.has_marker).then_some(partial.frame.rtp_timestamp);
        }
        self.finish_frame();
    }

    fn is_marker_proven(&self) -> bool {
        self.marker_reliability == Reliability::Reliable && self.has_unmarked_inner_slice
    }

    /// Finishes the current frame if the next packet begins another, and otherwise withdraws the
    /// trust in any indication that it had ended.
    fn find_frame_boundary(&mut self, rtp_timestamp: u32, role: PacketRole, follows_gap: bool) {
        let has_same_timestamp =
            self.previous_rtp_timestamp.replace(rtp_timestamp) == Some(rtp_timestamp);
        let is_continuation = has_same_timestamp && !follows_gap && role != PacketRole::FrameStart;
        let partial = self.partial_frame.as_mut();
        if is_continuation && partial.is_none() {
            self.slice_offset_reliability = Reliability::Unreliable;
        }
        if is_continuation
            && role == PacketRole::SliceContinuation
            && partial.as_ref().map_or(
                self.timed_out_rtp_timestamp != Some(rtp_timestamp),
                |partial| partial.has_marker,
            )
        {
            self.marker_reliability = Reliability::Unreliable;
        }
        let Some(partial) = partial else { return };
        self.has_unmarked_inner_slice |= is_continuation
            && role == PacketRole::SliceContinuation
            && partial.can_end()
            && !partial.has_marker;
        let is_marked = partial.has_marker && partial.can_end();
        // Some encoders give consecutive frames one timestamp.
        let is_boundary = !has_same_timestamp || (is_marked && role == PacketRole::FrameStart);
        let is_whole =
            is_boundary && is_marked && self.marker_reliability != Reliability::Unreliable;
        partial.is_corrupt |= follows_gap && !is_whole;
        partial.frame.is_end_assumed = follows_gap && !self.has_unmarked_inner_slice;
        if is_boundary {
            self.finish_frame();
        }
    }

    fn is_end_indicated(&self) -> bool {
        let Some(partial) = self.partial_frame.as_ref().filter(|frame| frame.can_end()) else {
            return false;
        };
        if self.marker_reliability == Reliability::Reliable {
            return partial.has_marker;
        }
        // A keyframe may change the picture size, and thereby the slices.
        self.slice_offset_reliability == Reliability::Reliable
            && !partial.is_keyframe
            && partial.last_slice_offset == self.last_slice_offset
    }

    /// Ends the current frame, and queues it if it is whole.
    fn finish_frame(&mut self) {
        let Some(mut partial) = self.partial_frame.take() else {
            return;
        };
        if partial.is_corrupt || partial.is_inside_fragment {
            self.is_frame_missing = true;
            // These are the late slices of the previous frame, whose last slice is therefore unknown.
            if self.timed_out_rtp_timestamp == Some(partial.frame.rtp_timestamp) {
                self.last_slice_offset = None;
            }
            return;
        }
        partial.frame.is_end_assumed &= partial.last_slice_offset != self.last_slice_offset;
        if partial.can_end() {
            self.update_reliabilities(&partial);
        }
        if !partial.data.is_empty() {
            self.frames.push_back(RtpFrame {
                follows_gap: mem::take(&mut self.is_frame_missing),
                data: partial.data.into(),
                ..partial.frame
            });
        }
    }

    fn update_reliabilities(&mut self, frame: &PartialFrame) {
        if frame.has_marker && self.marker_reliability == Reliability::Unknown {
            self.marker_reliability = Reliability::Reliable;
        }
        let previous_offset = mem::replace(&mut self.last_slice_offset, frame.last_slice_offset);
        self.slice_offset_reliability = match self.slice_offset_reliability {
            Reliability::Unreliable => Reliability::Unreliable,
            _ if previous_offset == frame.last_slice_offset => Reliability::Reliable,
            _ if previous_offset.is_none() || frame.is_keyframe => Reliability::Unknown,
            _ => Reliability::Unreliable,
        };
    }
}

#[derive(Default)]
struct PartialFrame {
    frame: RtpFrame,
    data: Vec<u8>,
    /// The offset in `data` of the newest start code.
    nal_unit_offset: usize,
    /// The first macroblock of the newest whole slice.
    last_slice_offset: Option<u32>,
    /// Whether the newest packet has the marker bit.
    has_marker: bool,
    has_large_slice: bool,
    is_keyframe: bool,
    is_inside_fragment: bool,
    is_corrupt: bool,
}

impl PartialFrame {
    fn new(packet: &Packet) -> Self {
        Self {
            frame: RtpFrame::from_header(packet),
            ..Self::default()
        }
    }

    /// Returns whether the data so far could be a whole picture.
    fn can_end(&self) -> bool {
        self.last_slice_offset.is_some() && !self.is_inside_fragment && !self.is_corrupt
    }

    fn append_packet(&mut self, packet: &Packet, fragments: &[Fragment]) {
        self.frame.last_arrival_time = self.frame.last_arrival_time.max(packet.arrival_time);
        self.has_marker = packet.has_marker;
        for fragment in fragments {
            let byte_count = self.data.len() + START_CODE.len() + 1 + fragment.body.len();
            self.is_corrupt |=
                fragment.is_start == self.is_inside_fragment || byte_count > MAX_FRAME_BYTES;
            if self.is_corrupt {
                return;
            }
            self.append_fragment(fragment);
        }
    }

    fn append_fragment(&mut self, fragment: &Fragment) {
        if fragment.is_start {
            self.nal_unit_offset = self.data.len();
            self.data.extend_from_slice(&START_CODE);
            self.data.push(fragment.header);
        }
        self.data.extend_from_slice(fragment.body);
        self.is_inside_fragment = !fragment.is_end;
        if self.is_inside_fragment {
            return;
        }
        // Some cameras send several NAL units, with start codes between them, as one.
        for slice in
            h264::split_nal_units(&self.data[self.nal_unit_offset..]).filter(h264::is_slice)
        {
            let offset = h264::read_fields(slice, 0).next();
            self.is_corrupt |= self.last_slice_offset.is_none() && offset != Some(0);
            self.is_keyframe |= h264::get_nal_type(slice) == nal_type::IDR_SLICE;
            self.has_large_slice |= slice.len() > MAX_PACKET_BYTES;
            self.last_slice_offset = offset;
        }
    }
}
