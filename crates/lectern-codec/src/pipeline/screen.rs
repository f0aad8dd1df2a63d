//! A sampled screen and its encoder.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates, PictureCodec};

use crate::encoding::ScreenEncoder;
use crate::{Capture, CodecError, MediaSource, Picture, Pipeline, ScreenSource};

/// A screen that is sampled at a fixed rate and emits frames only while it changes.
///
/// The last frame before a screen rests is always a keyframe.
pub struct ScreenPipeline {
    source: Box<dyn ScreenSource>,
    encoder: ScreenEncoder,
    /// The time of the first capture of `source`.
    source_start: LocalTime,
    capture_index: u64,
    last_capture_time: Option<LocalTime>,
    reported_id: Option<String>,
    /// The time of the last reported change, until the encoder has its picture.
    unsubmitted_time: Option<LocalTime>,
    /// The newest picture that could be read, and its content ID.
    rendered_content: Option<(String, Arc<Picture>)>,
    /// The ID of the next capture's content if it cannot be read, and the error message.
    failure: Option<(String, String)>,
}

impl ScreenPipeline {
    /// Creates a pipeline whose first capture is at `start`.
    pub fn new(source: Box<dyn ScreenSource>, start: LocalTime, rates: MediaRates) -> Self {
        Self {
            encoder: ScreenEncoder::new(start, rates.screen_kbps),
            source,
            source_start: start,
            capture_index: 0,
            last_capture_time: None,
            reported_id: None,
            unsubmitted_time: None,
            rendered_content: None,
            failure: None,
        }
    }

    fn get_offset(&self) -> Duration {
        Duration::from_secs(self.capture_index) / self.source.get_frame_rate()
    }

    /// Makes `rendered_content` what the next capture shows. Each failure is returned once.
    fn read_content(&mut self) -> Result<(), CodecError> {
        let id = self.source.get_content_id();
        let is_rendered = self
            .rendered_content
            .as_ref()
            .is_some_and(|(rendered_id, _)| *rendered_id == id);
        if !is_rendered && self.failure.is_none() {
            let picture = self
                .source
                .read_picture()
                .inspect_err(|error| self.failure = Some((id.clone(), error.to_string())))?;
            self.rendered_content = Some((id, Arc::new(picture)));
        }
        Ok(())
    }
}

impl Pipeline for ScreenPipeline {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.source_start + self.get_offset())
    }

    fn render(&mut self) -> Result<(), CodecError> {
        self.encoder.prepare_reference()?;
        self.read_content()
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let result = self.read_content();
        let capture = self.skip();
        result?;
        let Some((_, picture)) = self.rendered_content.clone() else {
            return Ok(capture);
        };
        if self.unsubmitted_time.take().is_some() {
            self.encoder.submit_picture(capture.time, picture, false);
        }
        let Some((frame, picture)) = self.encoder.encode(capture.time)? else {
            return Ok(capture);
        };
        Ok(Capture {
            change: capture.change,
            ..Capture::from_picture(capture.time, frame, picture)
        })
    }

    fn skip(&mut self) -> Capture {
        let mut capture = Capture::without_frame(self.source_start + self.get_offset());
        let shown_id = match self.failure {
            Some(_) => self.rendered_content.as_ref().map(|(id, _)| id.clone()),
            None => Some(self.source.get_content_id()),
        };
        if shown_id != self.reported_id {
            if let Some(time) = self.unsubmitted_time.replace(capture.time) {
                self.encoder.record_skipped_picture(time);
            }
            self.reported_id.clone_from(&shown_id);
            capture.change = shown_id;
        }
        self.last_capture_time = Some(capture.time);
        self.capture_index += 1;
        self.source.advance(self.get_offset());
        self.failure
            .take_if(|(id, _)| *id != self.source.get_content_id());
        capture
    }

    fn set_rates(&mut self, rates: MediaRates) {
        self.encoder.set_rate(rates.screen_kbps);
    }

    fn set_codec(&mut self, codec: PictureCodec) {
        self.encoder.set_codec(codec);
    }

    fn request_keyframe(&mut self, _now: LocalTime) {
        self.encoder.request_keyframe();
    }

    fn replace_source(&mut self, now: LocalTime, source: MediaSource) -> Option<MediaSource> {
        let MediaSource::Screen(source) = source else {
            return Some(source);
        };
        // Two frames must not share an RTP timestamp.
        let earliest_time = self
            .last_capture_time
            .map_or(self.source_start, |time| time + Duration::from_millis(1));
        self.encoder.reset_content();
        self.source = source;
        self.source_start = now.max(earliest_time);
        self.capture_index = 0;
        self.reported_id = None;
        self.unsubmitted_time = None;
        self.rendered_content = None;
        self.failure = None;
        None
    }

    fn get_problem(&self) -> Option<String> {
        let failure = self.failure.as_ref().map(|(_, message)| message.clone());
        failure.or_else(|| self.source.get_problem())
    }
}
