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

enum Mode {
    H264,
    Transcoded {
        start_time: LocalTime,
        _request: H264Request,
    },
}

/// The screens whose track is H.264, by slot.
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
        let mode = match previous.map(|(_, mode)| mode) {
            _ if frame.codec == PictureCodec::H264 => Some(Mode::H264),
            Some(Mode::H264) => Some(Mode::Transcoded {
                start_time: frame.capture_time,
                _request: requests.add_request(frame.grant.slot, frame.kind),
            }),
            Some(Mode::Transcoded { start_time, .. })
                if frame.reference_distance == 0
                    && frame.capture_time - start_time >= MAX_TRANSCODING_DURATION =>
            {
                None
            }
            mode => mode,
        };
        *entry = mode.map(|mode| (frame.grant, mode));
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
            (2, 22, Av1, 0, true),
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
