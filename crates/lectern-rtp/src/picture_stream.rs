//! Checks that one encoder's H.264 frames can be decoded by a station that joins at any time.

use std::time::Duration;

use lectern_picture::h264::has_recovery_point;
use lectern_picture::h264::{H264Analyzer, H264Error};
use lectern_types::{InputFrame, MediaKind};

use crate::completeness::check_keyframe;
use crate::picture_clock::PictureClock;
use crate::{InputFault, RtpFrame, measure_interval};

/// A reference chain is refused once it exceeds both limits. A sparse stream may have a long one.
const MAX_CHAIN_DURATION: Duration = Duration::from_millis(2200);
const SPARSE_CHAIN_FRAME_COUNT: u32 = 10;
/// Bounds a reference chain whose timestamps do not advance.
const MAX_CHAIN_FRAME_COUNT: u32 = 300;

/// The frames since the last keyframe or loss.
#[derive(Default)]
struct Chain {
    first_timestamp: Option<u32>,
    frame_count: u32,
    has_recovery_point: bool,
    is_too_long: bool,
}

#[derive(Default)]
pub(crate) struct PictureStream {
    pub analyzer: H264Analyzer,
    clock: PictureClock,
    chain: Chain,
    /// Lasts until a keyframe ends a chain that was within the limits.
    chain_fault: Option<InputFault>,
    lacks_parameter_sets: bool,
}

impl PictureStream {
    pub fn get_fault(&self) -> Option<InputFault> {
        let fault = InputFault::MissingParameterSets;
        self.lacks_parameter_sets
            .then_some(fault)
            .or(self.chain_fault)
    }

    /// Returns `None` if the frame's last slice, reference chain or parameter sets have not arrived.
    /// Clears its `is_end_assumed` if it proves to be whole.
    pub fn handle_frame(&mut self, frame: &mut RtpFrame) -> Option<InputFrame> {
        if frame.follows_gap {
            self.analyzer.handle_gap();
            // The loss may have taken a keyframe, for which the encoder is not at fault.
            (self.chain.first_timestamp, self.chain.frame_count) = (None, 0);
        }
        let result = self.analyzer.analyze_frame(&frame.data);
        match &result {
            Err(H264Error::NoSlice) => return None,
            Err(H264Error::MissingParameterSets) => self.start_chain(true),
            Ok(unit) if unit.reference_distance == 0 => {
                self.start_chain(false);
                if frame.is_end_assumed
                    && let Some(is_whole) = check_keyframe(&unit.data)
                {
                    if !is_whole {
                        self.analyzer.handle_gap();
                        return None;
                    }
                    frame.is_end_assumed = false;
                }
            }
            _ => self.chain.has_recovery_point |= has_recovery_point(&frame.data),
        }
        self.extend_chain(frame.rtp_timestamp);
        frame.rtp_timestamp = self
            .clock
            .convert_timestamp(frame.rtp_timestamp, frame.first_arrival_time);
        Some(
            result
                .ok()?
                .into_frame(frame.first_arrival_time, frame.rtp_timestamp),
        )
    }

    fn start_chain(&mut self, lacks_parameter_sets: bool) {
        self.lacks_parameter_sets = lacks_parameter_sets;
        self.chain_fault = self.chain_fault.filter(|_| self.chain.is_too_long);
        self.chain = Chain::default();
    }

    fn extend_chain(&mut self, rtp_timestamp: u32) {
        let chain = &mut self.chain;
        let first_timestamp = *chain.first_timestamp.get_or_insert(rtp_timestamp);
        chain.frame_count = chain.frame_count.saturating_add(1);
        let duration = measure_interval(MediaKind::Video, first_timestamp, rtp_timestamp);
        let max_frame_count = if duration > MAX_CHAIN_DURATION {
            SPARSE_CHAIN_FRAME_COUNT
        } else {
            MAX_CHAIN_FRAME_COUNT
        };
        if chain.frame_count > max_frame_count {
            chain.is_too_long = true;
            self.chain_fault = Some(if chain.has_recovery_point {
                InputFault::RecoveryPoints
            } else {
                InputFault::LongKeyframeInterval
            });
        }
    }
}
