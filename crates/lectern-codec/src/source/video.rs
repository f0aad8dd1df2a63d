//! A generated camera, encoded as H.264.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, MediaRates};

use crate::content::CameraScene;
use crate::encoding::{VIDEO_FRAME_RATE, VideoEncoder};
use crate::{Capture, CodecError, Picture, Source, VideoReferences};

/// A speaker in a room, at 1280x720 and 30 frames per second.
pub struct VideoSource {
    scene: CameraScene,
    encoder: VideoEncoder,
    start: LocalTime,
    capture_index: u64,
    rendered_picture: Option<Arc<Picture>>,
}

impl VideoSource {
    /// Creates a source whose first capture is at `start`. `seed` selects the speaker and the room.
    pub fn new(start: LocalTime, seed: u64, rates: MediaRates) -> Result<Self, CodecError> {
        Self::with_references(start, seed, rates, VideoReferences::default())
    }

    /// Like [`Self::new`], with a choice of reference structure.
    pub fn with_references(
        start: LocalTime,
        seed: u64,
        rates: MediaRates,
        references: VideoReferences,
    ) -> Result<Self, CodecError> {
        Ok(Self {
            scene: CameraScene::new(seed),
            encoder: VideoEncoder::new(CameraScene::SIZE, rates.video_kbps, references)?,
            start,
            capture_index: 0,
            rendered_picture: None,
        })
    }

    fn get_next_offset(&self) -> Duration {
        Duration::from_secs(self.capture_index) / VIDEO_FRAME_RATE
    }

    fn get_or_render_picture(&mut self) -> Arc<Picture> {
        let offset = self.get_next_offset();
        self.rendered_picture
            .get_or_insert_with(|| Arc::new(self.scene.render(offset)))
            .clone()
    }
}

impl Source for VideoSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.start + self.get_next_offset())
    }

    fn render(&mut self) -> Result<(), CodecError> {
        self.get_or_render_picture();
        Ok(())
    }

    fn encode(&mut self) -> Result<Capture, CodecError> {
        let offset = self.get_next_offset();
        let picture = self.get_or_render_picture();
        self.skip();
        let frame = self.encoder.encode(&picture)?;
        Ok(Capture::from_picture(self.start, offset, frame, picture))
    }

    fn skip(&mut self) -> Capture {
        let capture = Capture::without_frame(self.start + self.get_next_offset());
        self.capture_index += 1;
        self.rendered_picture = None;
        capture
    }

    fn request_keyframe(&mut self) {
        self.encoder.request_keyframe();
    }
}
