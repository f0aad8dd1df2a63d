//! A shared screen, encoded as H.264.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates};

use super::timeline::Timeline;
use crate::encoding::{Activity, ScreenEncoder};
use crate::{
    Capture, CodecError, ContentDescriptor, Picture, ScreenContent, ScreenSettings, Source,
};

/// Added to the seed at each change of settings, so that generated content changes too. It is
/// large so that the result differs from the seeds of other stations.
const SEED_INCREMENT: u64 = 1_000_003;

/// A screen that is captured 10 times a second and emits frames only while it changes.
///
/// The last frame before a screen rests is always a keyframe.
pub struct ScreenSource {
    timeline: Timeline,
    encoder: ScreenEncoder,
    seed: u64,
    /// The origin of RTP timestamps.
    start: LocalTime,
    timeline_start: LocalTime,
    last_capture_time: Option<LocalTime>,
    reported_content: Option<ContentDescriptor>,
    rendered_content: Option<(ContentDescriptor, Arc<Picture>)>,
}

impl ScreenSource {
    /// Creates a source whose first capture is at `start`. `seed` selects the generated content.
    pub fn new(
        start: LocalTime,
        seed: u64,
        rates: MediaRates,
        settings: ScreenSettings,
    ) -> Result<Self, CodecError> {
        let timeline = Timeline::new(settings, seed)?;
        Ok(Self {
            encoder: ScreenEncoder::new(start, rates.screen_kbps, timeline.get_activity()),
            timeline,
            seed,
            start,
            timeline_start: start,
            last_capture_time: None,
            reported_content: None,
            rendered_content: None,
        })
    }

    /// Returns the current settings.
    pub fn get_settings(&self) -> &ScreenSettings {
        &self.timeline.settings
    }

    /// Starts new content with a capture at `now`. On an error the previous content continues.
    pub fn set_settings(
        &mut self,
        now: LocalTime,
        settings: ScreenSettings,
    ) -> Result<(), CodecError> {
        let seed = self.seed.wrapping_add(SEED_INCREMENT);
        self.timeline = Timeline::new(settings, seed)?;
        self.seed = seed;
        // Two frames must not share an RTP timestamp.
        let earliest_time = self
            .last_capture_time
            .map_or(self.start, |time| time + Duration::from_millis(1));
        self.timeline_start = now.max(earliest_time);
        self.encoder.reset_content(self.timeline.get_activity());
        self.reported_content = None;
        self.encoder.record_change(true);
        Ok(())
    }

    /// Returns the next capture's picture, or `None` if the screen is off.
    fn get_or_render_picture(&mut self) -> Result<Option<Arc<Picture>>, CodecError> {
        let Some(descriptor) = self.timeline.get_descriptor() else {
            return Ok(None);
        };
        let picture = match self.rendered_content.take() {
            Some((rendered, picture)) if rendered == descriptor => picture,
            _ => Arc::new(
                descriptor
                    .render()
                    .inspect_err(|_| self.timeline.replace_slide(self.reported_content.clone()))?,
            ),
        };
        self.rendered_content = Some((descriptor, picture.clone()));
        Ok(Some(picture))
    }
}

impl Source for ScreenSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        (self.timeline.settings.content != ScreenContent::Off)
            .then(|| self.timeline_start + self.timeline.get_offset())
    }

    fn render(&mut self) -> Result<(), CodecError> {
        self.encoder.prepare_reference()?;
        self.get_or_render_picture().map(drop)
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let picture = self.get_or_render_picture();
        let capture = self.skip();
        let Some(picture) = picture? else {
            return Ok(capture);
        };
        let Some(frame) = self.encoder.encode(capture.time, &picture)? else {
            return Ok(capture);
        };
        Ok(Capture {
            change: capture.change,
            ..Capture::from_picture(self.start, capture.time - self.start, frame, picture)
        })
    }

    fn skip(&mut self) -> Capture {
        let mut capture = Capture::without_frame(self.timeline_start + self.timeline.get_offset());
        let descriptor = self.timeline.get_descriptor();
        if descriptor != self.reported_content {
            let is_still = self.timeline.get_activity() == Activity::Still;
            self.encoder.record_change(is_still);
            self.reported_content.clone_from(&descriptor);
            capture.change = descriptor;
        }
        self.last_capture_time = Some(capture.time);
        self.timeline.advance();
        capture
    }

    fn request_keyframe(&mut self) {
        self.encoder.request_keyframe();
    }
}
