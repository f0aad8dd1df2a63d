//! A camera and its encoder.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates, PictureCodec};

use crate::encoding::VideoEncoder;
use crate::{Capture, CodecError, Picture, Pipeline, Source};

/// Pictures are skipped while the output is this far ahead of the video rate, as with heavy noise.
const MAX_BACKLOG: Duration = Duration::from_millis(700);

/// Camera video within the video rate.
pub struct VideoPipeline {
    source: Box<dyn Source<Arc<Picture>>>,
    encoder: VideoEncoder,
    start: LocalTime,
    rates: MediaRates,
    /// When a channel at the video rate has sent all frames so far.
    drain_time: LocalTime,
    rendered_picture: Option<Result<Arc<Picture>, CodecError>>,
}

impl VideoPipeline {
    /// Creates a pipeline with no capture before `start`.
    pub fn new(source: Box<dyn Source<Arc<Picture>>>, start: LocalTime, rates: MediaRates) -> Self {
        Self {
            source,
            encoder: VideoEncoder::new(PictureCodec::default(), rates.video_kbps),
            start,
            rates,
            drain_time: start,
            rendered_picture: None,
        }
    }
}

impl Pipeline for VideoPipeline {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        self.source.get_next_capture_time()
    }

    fn render(&mut self) -> Result<(), CodecError> {
        if self.rendered_picture.is_none() && self.get_next_capture_time().is_some() {
            self.rendered_picture = Some(self.source.read_media());
        }
        Ok(())
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        self.render()?;
        let picture = self.rendered_picture.take();
        let capture = self.skip();
        let is_within_rate = self.drain_time - capture.time <= MAX_BACKLOG;
        let Some(picture) = picture.transpose()?.filter(|_| is_within_rate) else {
            return Ok(capture);
        };
        let frame = self.encoder.encode(capture.time, &picture)?;
        self.drain_time = self.drain_time.max(capture.time)
            + Duration::from_millis(8 * frame.data.len() as u64) / self.rates.video_kbps.max(1);
        Ok(Capture::from_picture(capture.time, frame, picture))
    }

    fn skip(&mut self) -> Capture {
        let capture = Capture::without_frame(self.get_next_capture_time().unwrap_or(self.start));
        self.source.advance();
        self.rendered_picture = None;
        capture
    }

    fn set_rates(&mut self, rates: MediaRates) {
        self.rates = rates;
        self.encoder.set_rate(rates.video_kbps);
    }

    fn avoid_keyframe(&mut self, time: LocalTime) {
        self.encoder.avoid_keyframe(time);
    }

    fn set_codec(&mut self, codec: PictureCodec) {
        self.encoder.set_codec(codec);
    }

    fn request_keyframe(&mut self, _now: LocalTime) {
        self.encoder.request_keyframe();
    }
}
