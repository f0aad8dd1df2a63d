//! A live screen, encoded as H.264.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates};

use crate::encoding::ScreenEncoder;
use crate::{Capture, CodecError, LivePicture, LiveScreenSource, Picture, Pipeline, ScreenMode};

/// A screen that has not changed for this long is encoded as a still picture.
const IDLE_TIMEOUT: Duration = Duration::from_millis(700);
/// Below the 100 ms capture interval, so that jitter in the caller's captures adds no delay.
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(50);

/// A screen captured elsewhere, such as in a browser. Only its newest picture is encoded.
///
/// Like a [`ScreenPipeline`](crate::ScreenPipeline), it stays within the screen rate and ends each run
/// of changes with a keyframe.
pub struct LiveScreenPipeline {
    source: Box<dyn LiveScreenSource>,
    encoder: ScreenEncoder,
    /// The origin of RTP timestamps.
    start: LocalTime,
    picture: Option<Arc<Picture>>,
    /// The content ID of `picture`, until a capture has reported it.
    unreported_id: Option<String>,
    change_time: LocalTime,
    earliest_frame_time: LocalTime,
}

impl LiveScreenPipeline {
    /// Creates a pipeline with no picture. No frame has a capture time before `start`.
    pub fn new(source: Box<dyn LiveScreenSource>, start: LocalTime, rates: MediaRates) -> Self {
        Self {
            source,
            encoder: ScreenEncoder::new(start, rates.screen_kbps, ScreenMode::Still),
            start,
            picture: None,
            unreported_id: None,
            change_time: start,
            earliest_frame_time: start,
        }
    }

    /// Takes the source's newest picture. One that equals the current picture is ignored.
    fn poll_source(&mut self) {
        let update = self.source.poll_picture();
        let Some(LivePicture {
            capture_time,
            picture,
            is_scene_change,
            content_id,
        }) = update.filter(|update| self.picture.as_ref() != Some(&update.picture))
        else {
            return;
        };
        let was_idle = self.picture.is_none() || capture_time - self.change_time >= IDLE_TIMEOUT;
        self.set_mode(if was_idle {
            ScreenMode::Still
        } else {
            ScreenMode::Scrolling
        });
        self.encoder.record_change(is_scene_change);
        self.picture = Some(picture);
        self.unreported_id = content_id;
        self.change_time = capture_time;
        self.confirm_picture(capture_time);
    }

    /// Records that the picture is still on the screen at `now`.
    fn confirm_picture(&mut self, now: LocalTime) {
        self.earliest_frame_time = self.earliest_frame_time.max(now);
    }

    fn set_mode(&mut self, mode: ScreenMode) {
        if mode != self.encoder.get_mode() {
            self.encoder.reset_content(mode);
        }
    }
}

impl Pipeline for LiveScreenPipeline {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        self.picture.as_ref()?;
        let idle_time = self.change_time + IDLE_TIMEOUT;
        // Motion can end on a coarse or downscaled keyframe, so a still one always follows it.
        let keyframe_time = match self.encoder.get_mode() {
            ScreenMode::Still => self
                .encoder
                .get_keyframe_time()
                .map(|time| time.max(idle_time)),
            _ => Some(idle_time),
        };
        Some(
            self.encoder
                .get_pending_time()
                .or(keyframe_time)?
                .max(self.earliest_frame_time),
        )
    }

    fn render(&mut self) -> Result<(), CodecError> {
        self.poll_source();
        self.encoder.prepare_reference()
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let capture = self.skip();
        let Some(picture) = self.picture.clone() else {
            return Ok(capture);
        };
        if capture.time - self.change_time >= IDLE_TIMEOUT
            && self.encoder.get_mode() != ScreenMode::Still
        {
            self.set_mode(ScreenMode::Still);
            self.encoder.request_keyframe();
        }
        Ok(match self.encoder.encode(capture.time, &picture)? {
            Some(frame) => Capture {
                change: capture.change,
                ..Capture::from_picture(self.start, capture.time - self.start, frame, picture)
            },
            None => capture,
        })
    }

    fn skip(&mut self) -> Capture {
        let time = self
            .get_next_capture_time()
            .unwrap_or(self.earliest_frame_time);
        self.earliest_frame_time = time + MIN_FRAME_INTERVAL;
        Capture {
            change: self.unreported_id.take(),
            ..Capture::without_frame(time)
        }
    }

    fn set_rates(&mut self, rates: MediaRates) {
        self.encoder.set_rate(rates.screen_kbps);
    }

    fn request_keyframe(&mut self, now: LocalTime) {
        self.confirm_picture(now);
        self.encoder.request_keyframe();
    }
}
