//! Decides what a generated screen shows at each capture.

use std::time::Duration;

use lectern_codec::{CodecError, Picture, PictureSize, ScreenSource};
use lectern_trace::scenario::GeneratedContent;
use lectern_types::{InvalidValue, ScreenSettings};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::create_rng;
use crate::descriptor::{ContentDescriptor, Generator, Origin};

/// A document scrolls for this many captures of each cycle, and rests for the remainder.
const SCROLL_CAPTURE_COUNT: u64 = 45;
const SCROLL_CYCLE_CAPTURE_COUNT: u64 = 60;

/// Returns what the generated screen of `settings` shows, `frame_rate` times a second.
pub fn iter_screen_contents(
    settings: &ScreenSettings,
    seed: u64,
    frame_rate: u32,
) -> Result<impl Iterator<Item = ContentDescriptor> + use<>, InvalidValue> {
    let mut screen = GeneratedScreen::new(settings, seed)?;
    Ok((0..).map(move |index| {
        let offset = Duration::from_secs(index) / frame_rate;
        while Duration::from_secs(screen.capture_index + 1) / screen.get_frame_rate() <= offset {
            screen.advance(offset);
        }
        screen.get_descriptor()
    }))
}

/// The sequence of generated pictures for one [`ScreenSettings`].
pub(crate) struct GeneratedScreen {
    generator: Generator,
    size: PictureSize,
    /// The mean time between slides, or `None` unless slides change.
    slide_interval: Option<Duration>,
    seed: u64,
    rng: ChaCha8Rng,
    capture_index: u64,
    /// The slide index, scroll offset or frame index of the next capture.
    position: u64,
    next_slide_offset: Duration,
    /// Design pixels per capture.
    scroll_speed: u64,
}

impl GeneratedScreen {
    pub fn new(settings: &ScreenSettings, seed: u64) -> Result<Self, InvalidValue> {
        let slide_interval = settings.validate()?;
        let content = GeneratedContent::try_from(&settings.screen)?;
        let generator = match content {
            GeneratedContent::Slides | GeneratedContent::Static => Generator::Slide,
            GeneratedContent::Scroll => Generator::Document,
            GeneratedContent::Motion => Generator::Film,
            GeneratedContent::Film => Generator::SmoothFilm,
            GeneratedContent::Noise => Generator::Noise,
        };
        let mut screen = Self {
            generator,
            size: settings.size,
            slide_interval: (content == GeneratedContent::Slides).then_some(slide_interval),
            seed,
            rng: create_rng(seed, "timeline", 0),
            capture_index: 0,
            position: 0,
            next_slide_offset: Duration::ZERO,
            scroll_speed: 0,
        };
        screen.schedule_next_slide();
        Ok(screen)
    }

    fn get_descriptor(&self) -> ContentDescriptor {
        let origin = Origin::Generated {
            generator: self.generator,
            seed: self.seed,
            position: self.position,
        };
        ContentDescriptor {
            size: self.size,
            origin,
        }
    }

    fn schedule_next_slide(&mut self) {
        self.next_slide_offset = match self.slide_interval {
            Some(interval) => {
                self.next_slide_offset + interval.mul_f64(self.rng.random_range(0.8..1.2))
            }
            None => Duration::MAX,
        };
    }
}

impl ScreenSource for GeneratedScreen {
    fn get_frame_rate(&self) -> u32 {
        match self.generator {
            Generator::SmoothFilm => 25,
            _ => 10,
        }
    }

    fn get_content_id(&self) -> String {
        self.get_descriptor().to_string()
    }

    fn read_picture(&mut self) -> Result<Picture, CodecError> {
        self.get_descriptor().render()
    }

    fn advance(&mut self, offset: Duration) {
        let cycle_position = self.capture_index % SCROLL_CYCLE_CAPTURE_COUNT;
        self.capture_index += 1;
        match self.generator {
            Generator::Slide if offset >= self.next_slide_offset => {
                self.position += 1;
                self.schedule_next_slide();
            }
            Generator::Document if cycle_position < SCROLL_CAPTURE_COUNT => {
                if cycle_position == 0 {
                    self.scroll_speed = 2 * self.rng.random_range(15..=60);
                }
                self.position += self.scroll_speed;
            }
            Generator::Film | Generator::SmoothFilm | Generator::Noise => self.position += 1,
            _ => {}
        }
    }
}
