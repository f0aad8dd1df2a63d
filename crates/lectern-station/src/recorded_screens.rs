//! Chooses the codec in which each screen is recorded.
//!
//! A Matroska track cannot change its codec, and a screen does so whenever it starts or stops to
//! move. Brief motion is therefore recorded as H.264, in the slides' file. See `journal/recording.md`.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec};

use crate::transcoding::{H264Request, H264Requests};

/// Longer motion, such as a film, continues in a new file as it was received.
const MAX_TRANSCODING_DURATION: Duration = Duration::from_secs(15);
/// A screen that moves this soon after its first frame has shown no slides, and is not transcoded.
const MIN_FIRST_SLIDE_DURATION: Duration = Duration::from_secs(3);

enum Mode {
    /// Every frame so far was H.264.
    Initial {
        start_time: LocalTime,
    },
    H264,
    Av1,
    Transcoded {
        start_time: LocalTime,
        _request: H264Request,
    },
}

/// The newest screen of each slot.
#[derive(Default)]
pub(crate) struct RecordedScreens([Option<(GrantId, Mode)>; SLOT_COUNT]);

impl RecordedScreens {
    /// Returns whether the received `frame` is recorded itself, and not its transcoded version.
    pub fn select_received_frame(&mut self, frame: &OutputFrame, requests: &H264Requests) -> bool {
        if frame.kind != MediaKind::Screen {
            return true;
        }
        let entry = &mut self.0[frame.grant.slot.index()];
        let previous = entry.take().filter(|(grant, _)| *grant == frame.grant);
        let (time, is_h264) = (frame.capture_time, frame.codec == PictureCodec::H264);
        let mode = match previous.map(|(_, mode)| mode) {
            None if is_h264 => Mode::Initial { start_time: time },
            None => Mode::Av1,
            Some(mode @ Mode::Initial { .. }) if is_h264 => mode,
            Some(_) if is_h264 => Mode::H264,
            Some(Mode::Initial { start_time }) if time - start_time < MIN_FIRST_SLIDE_DURATION => {
                Mode::Av1
            }
            Some(Mode::Initial { .. } | Mode::H264) => Mode::Transcoded {
                start_time: time,
                _request: requests.add_request(frame.grant.slot, frame.kind),
            },
            Some(Mode::Transcoded { start_time, .. })
                if frame.reference_distance == 0
                    && time - start_time >= MAX_TRANSCODING_DURATION =>
            {
                Mode::Av1
            }
            Some(mode) => mode,
        };
        *entry = Some((frame.grant, mode));
        !self.is_transcoded(frame)
    }

    /// Returns whether the stream of `frame` is being recorded from its transcoded frames.
    pub fn is_transcoded(&self, frame: &OutputFrame) -> bool {
        frame.kind == MediaKind::Screen
            && matches!(self.0[frame.grant.slot.index()], Some((grant, Mode::Transcoded { .. })) if grant == frame.grant)
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::*;
    use crate::transcoding::Transcoders;

    #[test]
    fn only_the_start_of_motion_after_a_slide_is_transcoded() {
        use PictureCodec::{Av1, H264};
        let (mut screens, transcoders) =
            (RecordedScreens::default(), Transcoders::new(false).unwrap());
        for (nonce, time_s, codec, reference_distance, is_selected) in [
            (1, 0, Av1, 0, true),
            (1, 1, H264, 0, true),
            (1, 2, Av1, 0, false),
            (1, 16, Av1, 0, false),
            (1, 18, Av1, 1, false),
            (1, 19, Av1, 0, true),
            (1, 20, Av1, 1, true),
            (1, 21, H264, 0, true),
            (2, 22, H264, 0, true),
            (2, 23, Av1, 0, true),
            (2, 24, H264, 0, true),
            (2, 25, Av1, 0, false),
            (3, 26, H264, 0, true),
            (3, 29, Av1, 0, false),
        ] {
            let frame = OutputFrame {
                grant: GrantId {
                    slot: Slot::ALL[0],
                    nonce,
                },
                kind: MediaKind::Screen,
                capture_time: LocalTime::default() + Duration::from_secs(time_s),
                codec,
                reference_distance,
                index: Default::default(),
                rtp_timestamp: 0,
                scene: Default::default(),
                data: Default::default(),
            };
            assert_eq!(
                screens.select_received_frame(&frame, &transcoders.requests),
                is_selected,
                "at {time_s} s"
            );
        }
    }
}
