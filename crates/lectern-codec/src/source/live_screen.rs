//! A screen whose pictures the caller supplies, encoded as H.264.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates};

use crate::encoding::{Activity, ScreenEncoder};
use crate::{Capture, CodecError, Picture, Source};

/// A screen that has not changed for this long is encoded as a still picture.
const IDLE_TIMEOUT: Duration = Duration::from_millis(700);
/// Below the 100 ms capture interval, so that jitter in the caller's captures adds no delay.
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(50);

/// A screen captured elsewhere, such as in a browser. Only its newest picture is encoded.
///
/// Like a [`ScreenSource`](crate::ScreenSource), it stays within the screen rate and ends each run
/// of changes with a keyframe. Its captures have no content descriptor.
pub struct LiveScreenSource {
    encoder: ScreenEncoder,
    /// The origin of RTP timestamps.
    start: LocalTime,
    picture: Option<Arc<Picture>>,
    change_time: LocalTime,
    earliest_frame_time: LocalTime,
}

impl LiveScreenSource {
    /// Creates a source with no picture. No frame has a capture time before `start`.
    pub fn new(start: LocalTime, rates: MediaRates) -> Self {
        Self {
            encoder: ScreenEncoder::new(start, rates.screen_kbps, Activity::Still),
            start,
            picture: None,
            change_time: start,
            earliest_frame_time: start,
        }
    }

    /// Replaces the picture. One that equals the current picture is ignored.
    pub fn set_picture(
        &mut self,
        capture_time: LocalTime,
        picture: Picture,
        is_scene_change: bool,
    ) {
        if self.picture.as_deref() == Some(&picture) {
            return;
        }
        let was_idle = self.picture.is_none() || capture_time - self.change_time >= IDLE_TIMEOUT;
        self.set_activity(if was_idle {
            Activity::Still
        } else {
            Activity::Scrolling
        });
        self.encoder.record_change(is_scene_change);
        self.picture = Some(Arc::new(picture));
        self.change_time = capture_time;
        self.confirm_picture(capture_time);
    }

    /// Records that the picture is still on the screen at `now`. Call it with
    /// [`Source::request_keyframe`], so that the keyframe has a current capture time.
    pub fn confirm_picture(&mut self, now: LocalTime) {
        self.earliest_frame_time = self.earliest_frame_time.max(now);
    }

    fn set_activity(&mut self, activity: Activity) {
        if activity != self.encoder.get_activity() {
            self.encoder.reset_content(activity);
        }
    }
}

impl Source for LiveScreenSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        self.picture.as_ref()?;
        let idle_time = self.change_time + IDLE_TIMEOUT;
        // Motion can end on a coarse or downscaled keyframe, so a still one always follows it.
        let keyframe_time = match self.encoder.get_activity() {
            Activity::Still => self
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
        self.encoder.prepare_reference()
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let capture = self.skip();
        let Some(picture) = self.picture.clone() else {
            return Ok(capture);
        };
        if capture.time - self.change_time >= IDLE_TIMEOUT
            && self.encoder.get_activity() != Activity::Still
        {
            self.set_activity(Activity::Still);
            self.encoder.request_keyframe();
        }
        Ok(match self.encoder.encode(capture.time, &picture)? {
            Some(frame) => {
                Capture::from_picture(self.start, capture.time - self.start, frame, picture)
            }
            None => capture,
        })
    }

    fn skip(&mut self) -> Capture {
        let time = self
            .get_next_capture_time()
            .unwrap_or(self.earliest_frame_time);
        self.earliest_frame_time = time + MIN_FRAME_INTERVAL;
        Capture::without_frame(time)
    }

    fn request_keyframe(&mut self) {
        self.encoder.request_keyframe();
    }
}
