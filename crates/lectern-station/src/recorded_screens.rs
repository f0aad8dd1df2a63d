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
