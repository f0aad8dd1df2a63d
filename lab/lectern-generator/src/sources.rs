//! Generated media as sources and pipelines. A `seed` selects the voice, the speaker or the screen.

use std::sync::Arc;
use std::time::Duration;

use lectern_codec::{
    AUDIO_FRAME_DURATION, AudioPipeline, AudioSamples, CodecError, MediaSource, Picture,
    PictureSize, ScreenPipeline, ScreenSource, Source, SourceFactory, SourceRequest,
    VIDEO_FRAME_RATE, VideoPipeline,
};
use lectern_types::{LocalTime, MediaKind, MediaRates, ScreenContent, ScreenSettings};

use crate::camera::CameraScene;
use crate::screen::GeneratedScreen;
use crate::slide_directory::SlideDirectory;
use crate::speech::SpeechSynthesizer;

/// Added to the seed at each change of settings, so that generated content changes too. It is
/// large so that the result differs from the seeds of other stations.
const SEED_INCREMENT: u64 = 1_000_003;

/// The sources of a station's `generated` inputs.
pub struct GeneratedSources {
    /// Selects the content.
    pub seed: u64,
    /// The size to which the camera's pictures are scaled. `None` keeps [`CameraScene::SIZE`].
    pub video_size: Option<PictureSize>,
    /// The camera's frames per second. `None` selects [`VIDEO_FRAME_RATE`].
    pub video_frame_rate: Option<u32>,
}

impl GeneratedSources {
    /// Returns the sources of `seed`, with the camera at its full size and frame rate.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            video_size: None,
            video_frame_rate: None,
        }
    }

    fn create_camera(&self, start: LocalTime, seed: u64) -> Box<Camera> {
        Box::new(Camera {
            scene: CameraScene::new(seed),
            size: self.video_size,
            frame_rate: self.video_frame_rate.unwrap_or(VIDEO_FRAME_RATE),
            start,
            capture_index: 0,
        })
    }
}

impl SourceFactory for GeneratedSources {
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError> {
        let seed = self.seed.wrapping_add(request.revision * SEED_INCREMENT);
        Ok(match request.kind {
            MediaKind::Audio => MediaSource::Audio(create_speech(request.start, seed)),
            MediaKind::Video => MediaSource::Video(self.create_camera(request.start, seed)),
            MediaKind::Screen => MediaSource::Screen(open_screen(seed, &request.screen)?),
        })
    }

    fn check_screen(&self, settings: &ScreenSettings) -> Result<(), CodecError> {
        Ok(GeneratedScreen::new(settings, self.seed).map(drop)?)
    }
}

/// Returns encoded speech whose first sample is captured at `start`.
pub fn create_audio_pipeline(start: LocalTime, seed: u64) -> Result<AudioPipeline, CodecError> {
    AudioPipeline::new(create_speech(start, seed))
}

/// Returns an encoded speaker in a room, at 1280x720, whose first capture is at `start`.
pub fn create_video_pipeline(start: LocalTime, seed: u64, rates: MediaRates) -> VideoPipeline {
    let camera = GeneratedSources::new(seed).create_camera(start, seed);
    VideoPipeline::new(camera, start, rates)
}

/// Returns the encoded screen of `settings`, whose first capture is at `start`.
pub fn create_screen_pipeline(
    start: LocalTime,
    seed: u64,
    rates: MediaRates,
    settings: ScreenSettings,
) -> Result<ScreenPipeline, CodecError> {
    Ok(ScreenPipeline::new(
        open_screen(seed, &settings)?,
        start,
        rates,
    ))
}

/// Opens the generated content or the slide directory of `settings`.
pub fn open_screen(
    seed: u64,
    settings: &ScreenSettings,
) -> Result<Box<dyn ScreenSource>, CodecError> {
    Ok(match &settings.screen {
        ScreenContent::Directory(path) => Box::new(SlideDirectory::open(path, settings)?),
        _ => Box::new(GeneratedScreen::new(settings, seed)?),
    })
}

fn create_speech(start: LocalTime, seed: u64) -> Box<Speech> {
    Box::new(Speech {
        synthesizer: SpeechSynthesizer::new(seed),
        capture_time: start,
    })
}

struct Speech {
    synthesizer: SpeechSynthesizer,
    capture_time: LocalTime,
}

impl Source<AudioSamples> for Speech {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.capture_time)
    }

    fn read_media(&mut self) -> Result<AudioSamples, CodecError> {
        Ok(std::array::from_fn(|_| self.synthesizer.generate_sample()))
    }

    fn advance(&mut self) {
        self.capture_time += AUDIO_FRAME_DURATION;
    }
}

struct Camera {
    scene: CameraScene,
    size: Option<PictureSize>,
    frame_rate: u32,
    start: LocalTime,
    capture_index: u64,
}

impl Camera {
    fn get_offset(&self) -> Duration {
        Duration::from_secs(self.capture_index) / self.frame_rate
    }
}

impl Source<Arc<Picture>> for Camera {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.start + self.get_offset())
    }

    fn read_media(&mut self) -> Result<Arc<Picture>, CodecError> {
        let picture = self.scene.render(self.get_offset());
        Ok(Arc::new(match self.size {
            Some(size) => picture.resize(size.to_encodable()),
            None => picture,
        }))
    }

    fn advance(&mut self) {
        self.capture_index += 1;
    }
}
