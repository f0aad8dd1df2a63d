//! Chooses the codec in which a screen is recorded.
//!
//! A Matroska track cannot change its codec, and a screen does so whenever it starts or stops to
//! move. Brief motion is therefore recorded as H.264, in the slides' file. See `journal/recording.md`.

use std::time::Duration;

use lectern_codec::Transcoder;
use lectern_types::{LocalTime, OutputFrame, PictureCodec};

/// Longer motion, such as a film, continues in a new file as it was received.
const MAX_TRANSCODING_DURATION: Duration = Duration::from_secs(15);
/// A screen that moves this soon after its first frame has shown no slides, and is not transcoded.
const MIN_FIRST_SLIDE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
enum Mode {
    #[default]
    Empty,
    /// Every frame so far was H.264.
    Initial {
        start_time: LocalTime,
    },
    H264,
    Av1,
    Transcoded {
        start_time: LocalTime,
        transcoder: Box<Transcoder>,
    },
}

/// Converts the decodable frames of one screen.
#[derive(Default)]
pub(crate) struct ScreenConverter {
    mode: Mode,
}

impl ScreenConverter {
    /// Returns the frame to record for `frame`, if there is one.
    pub(crate) fn convert_frame(&mut self, frame: OutputFrame) -> Option<OutputFrame> {
        self.update_mode(&frame);
        let Mode::Transcoded { transcoder, .. } = &mut self.mode else {
            return Some(frame);
        };
        // A frame that fails is left out, and the stream continues at its next keyframe.
        if transcoder.get_rate_delay(&frame).is_zero() {
            transcoder.transcode_frame(&frame).ok()
        } else {
            _ = transcoder.decode_frame(&frame);
            None
        }
    }

    fn update_mode(&mut self, frame: &OutputFrame) {
        let (time, is_h264) = (frame.capture_time, frame.codec == PictureCodec::H264);
        self.mode = match std::mem::take(&mut self.mode) {
            Mode::Empty if is_h264 => Mode::Initial { start_time: time },
            Mode::Empty => Mode::Av1,
            mode @ Mode::Initial { .. } if is_h264 => mode,
            _ if is_h264 => Mode::H264,
            Mode::Initial { start_time } if time - start_time < MIN_FIRST_SLIDE_DURATION => {
                Mode::Av1
            }
            Mode::Initial { .. } | Mode::H264 => {
                Transcoder::new().map_or(Mode::Av1, |transcoder| Mode::Transcoded {
                    start_time: time,
                    transcoder: transcoder.into(),
                })
            }
            Mode::Transcoded { start_time, .. }
                if frame.reference_distance == 0
                    && time - start_time >= MAX_TRANSCODING_DURATION =>
            {
                Mode::Av1
            }
            mode => mode,
        };
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{GrantId, MediaKind, Slot};

    use super::*;

    #[test]
    fn only_the_start_of_motion_after_a_slide_is_transcoded() {
        use PictureCodec::{Av1, H264};
        let mut converters: [ScreenConverter; 3] = Default::default();
        for (turn_index, time_s, codec, reference_distance, is_unchanged) in [
            (0, 0, Av1, 0, true),
            (0, 1, H264, 0, true),
            (0, 2, Av1, 0, false),
            (0, 16, Av1, 0, false),
            (0, 18, Av1, 1, false),
            (0, 19, Av1, 0, true),
            (0, 20, Av1, 1, true),
            (0, 21, H264, 0, true),
            (1, 22, H264, 0, true),
            (1, 23, Av1, 0, true),
            (1, 24, H264, 0, true),
            (1, 25, Av1, 0, false),
            (2, 26, H264, 0, true),
            (2, 29, Av1, 0, false),
        ] {
            let converter = &mut converters[turn_index];
            converter.update_mode(&OutputFrame {
                grant: GrantId {
                    slot: Slot::ALL[0],
                    nonce: 1,
                },
                kind: MediaKind::Screen,
                capture_time: LocalTime::default() + Duration::from_secs(time_s),
                codec,
                reference_distance,
                index: Default::default(),
                rtp_timestamp: 0,
                scene: Default::default(),
                data: Default::default(),
            });
            let is_transcoded = matches!(converter.mode, Mode::Transcoded { .. });
            assert_eq!(is_transcoded, !is_unchanged, "at {time_s} s");
        }
    }
}
