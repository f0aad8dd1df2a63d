//! A live screen and its encoder.

use std::time::Duration;

use lectern_types::{LocalTime, MediaRates, PictureCodec};

use crate::encoding::ScreenEncoder;
use crate::{Capture, CodecError, LivePicture, LiveScreenSource, Pipeline, ScreenMode};

/// A capture that the caller skips is due again after this time.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A screen captured elsewhere, such as in a browser. Unless it moves, only its newest picture is encoded.
///
/// Like a [`ScreenPipeline`](crate::ScreenPipeline), it stays within the screen rate and ends each run
/// of changes with a keyframe.
pub struct LiveScreenPipeline {
    source: Box<dyn LiveScreenSource>,
    encoder: ScreenEncoder,
    /// The content ID of the newest picture, until a capture has reported it.
    unreported_id: Option<String>,
    earliest_frame_time: LocalTime,
    /// Whether a moving picture is due and must be encoded before the next is taken.
    has_due_picture: bool,
}

impl LiveScreenPipeline {
    /// Creates a pipeline with no picture. No frame has a capture time before `start`.
    pub fn new(source: Box<dyn LiveScreenSource>, start: LocalTime, rates: MediaRates) -> Self {
        Self {
            source,
            encoder: ScreenEncoder::new(start, rates.screen_kbps),
            unreported_id: None,
            earliest_frame_time: start,
            has_due_picture: false,
        }
    }

    /// Returns the mode that the pictures so far have selected.
    pub fn get_mode(&self) -> ScreenMode {
        self.encoder.get_mode()
    }

    /// Takes the source's pictures up to the first that is due in motion, or else its newest.
    fn poll_source(&mut self) {
        while !self.has_due_picture
            && self.get_mode() != ScreenMode::Still
            && let Some(update) = self.source.poll_replaced_picture()
        {
            self.submit_picture(update, None);
        }
        if !self.has_due_picture
            && let Some(update) = self.source.poll_picture()
        {
            let skipped_time = self.source.take_skipped_time();
            self.submit_picture(update, skipped_time);
        }
    }

    /// An `update` that equals the current picture is ignored.
    fn submit_picture(&mut self, update: LivePicture, skipped_time: Option<LocalTime>) {
        if self.encoder.get_picture() == Some(&update.picture) {
            return;
        }
        if let Some(time) = skipped_time {
            self.encoder.record_skipped_picture(time);
        }
        if self
            .encoder
            .submit_picture(update.capture_time, update.picture, update.is_scene_change)
        {
            self.source.record_motion();
        }
        self.unreported_id = update.content_id;
        self.confirm_picture(update.capture_time);
        self.has_due_picture = self.get_mode() != ScreenMode::Still
            && self.encoder.get_frame_time() <= Some(update.capture_time);
    }

    /// Records that the picture is still on the screen at `now`.
    fn confirm_picture(&mut self, now: LocalTime) {
        self.earliest_frame_time = self.earliest_frame_time.max(now);
    }
}

impl Pipeline for LiveScreenPipeline {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.encoder.get_frame_time()?.max(self.earliest_frame_time))
    }

    fn render(&mut self) -> Result<(), CodecError> {
        self.poll_source();
        self.encoder.prepare_reference()
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let capture = self.skip();
        Ok(match self.encoder.encode(capture.time)? {
            Some((frame, picture)) => Capture {
                change: capture.change,
                ..Capture::from_picture(capture.time, frame, picture)
            },
            None => capture,
        })
    }

    fn skip(&mut self) -> Capture {
        let time = self
            .get_next_capture_time()
            .unwrap_or(self.earliest_frame_time);
        self.earliest_frame_time = time + RETRY_INTERVAL;
        self.has_due_picture = false;
        Capture {
            change: self.unreported_id.take(),
            ..Capture::without_frame(time)
        }
    }

    fn set_rates(&mut self, rates: MediaRates) {
        self.encoder.set_rate(rates.screen_kbps);
    }

    fn set_codec(&mut self, codec: PictureCodec) {
        self.encoder.set_codec(codec);
    }

    fn request_keyframe(&mut self, now: LocalTime) {
        self.confirm_picture(now);
        self.encoder.request_keyframe();
    }
}
