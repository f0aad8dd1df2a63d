//! Withholds the pictures of a transport stream that refer to one that is missing.

use lectern_picture::h264::{self, nal_type};

use super::intra_refresh::RefreshDetector;
use super::packet::Packet;

const MPEG1: u8 = 0x01;
const MPEG2: u8 = 0x02;
const MPEG4: u8 = 0x10;
const H264: u8 = 0x1b;
const H265: u8 = 0x24;
/// A stream with parameter sets in every picture may use intra refresh without marking it. It is taken
/// to do so after this many pictures without a keyframe, which is twice x265's default interval.
const MAX_UNMARKED_PICTURE_COUNT: u32 = 500;

/// Returns whether ffmpeg reports a picture of `stream_type` whose end is missing.
pub(super) fn is_truncation_detected(stream_type: u8) -> bool {
    matches!(stream_type, MPEG1 | MPEG2 | MPEG4 | H264)
}

#[derive(Clone, Default)]
pub(super) struct ReferenceChain {
    /// Whether every picture since a keyframe has arrived.
    is_whole: bool,
    /// Whether data was lost since the last picture that passed.
    is_broken: bool,
    /// The starts of a refresh that are still awaited, if decoding started without a keyframe.
    hidden_refresh_count: u8,
    /// The hidden pictures since then that had parameter sets.
    unmarked_picture_count: u32,
    refresh_detector: RefreshDetector,
    /// Whether the multiplexer has marked a keyframe.
    has_random_access_flags: bool,
    /// The length of H.264's `frame_num`, unless the stream may skip values.
    frame_number_bits: Option<u32>,
    frame_number: Option<u32>,
    was_keyframe: bool,
}

impl ReferenceChain {
    pub fn record_loss(&mut self) {
        (self.is_whole, self.is_broken) = (false, true);
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Returns `packet` if it can be decoded, with its keyframe flag taken from its content too.
    pub fn admit_packet(&mut self, stream_type: u8, mut packet: Packet) -> Option<Packet> {
        self.has_random_access_flags |= packet.is_keyframe;
        let has_header = |is_header: fn(u8) -> bool| {
            h264::split_nal_units(&packet.payload).any(|unit| is_header(unit[0]))
        };
        let is_idr = stream_type == H264
            && has_header(|header| header & h264::NAL_TYPE_MASK == nal_type::IDR_SLICE);
        packet.is_keyframe |= match stream_type {
            // A sequence header, and a visual object sequence or a group of pictures.
            MPEG1 | MPEG2 => has_header(|code| code == 0xb3),
            MPEG4 => has_header(|code| matches!(code, 0xb0 | 0xb3)),
            H264 => is_idr || h264::has_recovery_point(&packet.payload),
            // The types of intra random access points.
            H265 => has_header(|header| (16..=23).contains(&(header >> 1))),
            _ => false,
        };
        if stream_type == H264 && self.has_frame_number_gap(&packet) && !is_idr && self.is_whole {
            self.record_loss();
        }
        // Without a known keyframe, a new decoder finds the start itself.
        let may_start = match stream_type {
            MPEG1 | MPEG2 | MPEG4 => false,
            // A video parameter set, which may have a PES packet of its own.
            H265 => has_header(|header| header >> 1 == 32),
            H264 => has_header(|header| header & h264::NAL_TYPE_MASK == nal_type::SPS),
            _ => !self.has_random_access_flags,
        };
        packet.starts_refresh = stream_type == H265
            && self.refresh_detector.detect_refresh(&packet.payload)
            && !packet.is_keyframe;
        // ffmpeg awaits the end of an intra refresh in H.264, but not in H.265.
        if packet.is_keyframe {
            self.hidden_refresh_count = 0;
        } else if stream_type == H265 && !self.is_whole {
            (self.hidden_refresh_count, self.unmarked_picture_count) = (2, 0);
        }
        if packet.starts_refresh {
            self.hidden_refresh_count = self.hidden_refresh_count.saturating_sub(1);
        }
        if self.hidden_refresh_count > 0 && self.refresh_detector.had_parameter_set() {
            self.unmarked_picture_count += 1;
            if self.unmarked_picture_count > MAX_UNMARKED_PICTURE_COUNT {
                self.hidden_refresh_count = 0;
            }
        }
        packet.is_hidden = self.hidden_refresh_count > 0;
        self.is_whole |= packet.is_keyframe || may_start;
        if !self.is_whole {
            return None;
        }
        packet.needs_new_decoder = std::mem::take(&mut self.is_broken) && !is_idr;
        Some(packet)
    }

    /// The continuity counter has 4 bits, so it misses one in 16 of the longer losses.
    fn has_frame_number_gap(&mut self, packet: &Packet) -> bool {
        if packet.is_keyframe
            && let Some(sps) = h264::read_sps(&packet.payload)
        {
            let is_consecutive = !sps.gaps_in_frame_num_value_allowed_flag
                && !sps.chroma_info.separate_colour_plane_flag;
            self.frame_number_bits = is_consecutive.then(|| sps.log2_max_frame_num().into());
        }
        let Some(bit_count) = self.frame_number_bits else {
            return false;
        };
        let was_keyframe = std::mem::replace(&mut self.was_keyframe, packet.is_keyframe);
        let slices = h264::split_nal_units(&packet.payload).filter(h264::is_slice);
        let mut has_gap = false;
        for number in slices.filter_map(|slice| h264::read_frame_number(slice, bit_count)) {
            let previous_number = self.frame_number.replace(number).unwrap_or(number);
            // A keyframe that is no IDR picture may restart the count with a memory operation.
            has_gap |= number.wrapping_sub(previous_number) % (1 << bit_count) > 1
                && !(was_keyframe && number == 1);
        }
        has_gap
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::packet::{Container, TrackFormat};
    use super::*;
    use crate::track::Track;

    /// Returns the index of the first delivered picture of H.265 with parameter sets in every picture,
    /// whose first keyframe is at `keyframe_index`.
    fn find_first_delivered_index(keyframe_index: u32) -> Option<u32> {
        let mut chain = ReferenceChain::default();
        (0..1000).find(|&index| {
            let packet = Packet {
                track: Track::Picture,
                format: Arc::new(TrackFormat {
                    container: Container::TransportStream,
                    header: Vec::new(),
                    is_framed: true,
                    failure_hint: None,
                }),
                first_arrival_time: Default::default(),
                arrival_time: Default::default(),
                decoding_micros: None,
                composition_micros: 0,
                is_keyframe: index == keyframe_index,
                starts_refresh: false,
                follows_step: false,
                needs_new_decoder: false,
                is_hidden: false,
                is_provisional: false,
                payload: Arc::from(*b"\0\0\x01\x40\x01\x0c\0\0\x01\x02\x01\xd0"),
            };
            (chain.admit_packet(H265, packet)).is_some_and(|packet| !packet.is_hidden)
        })
    }

    #[test]
    fn h265_with_parameter_sets_in_every_picture_starts_even_without_a_keyframe() {
        assert_eq!(find_first_delivered_index(400), Some(400));
        assert_eq!(find_first_delivered_index(u32::MAX), Some(500));
    }

    #[test]
    #[should_panic(expected = "a picture without its reference was delivered")]
    fn known_issue_h265_with_parameter_sets_in_every_picture_awaits_a_keyframe_for_only_500() {
        assert!(
            find_first_delivered_index(600) == Some(600),
            "a picture without its reference was delivered"
        );
    }
}
