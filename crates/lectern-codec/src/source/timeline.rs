//! Decides what a screen shows at each capture.

use std::path::PathBuf;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::content::{Generator, Origin, create_rng};
use crate::encoding::{Activity, SCREEN_FRAME_RATE};
use crate::{CodecError, ContentDescriptor, ScreenContent, ScreenSettings};

/// A document scrolls for this many captures of each cycle, and rests for the remainder.
const SCROLL_CAPTURE_COUNT: u64 = 45;
const SCROLL_CYCLE_CAPTURE_COUNT: u64 = 60;

/// The sequence of pictures for one [`ScreenSettings`].
pub(super) struct Timeline {
    pub settings: ScreenSettings,
    seed: u64,
    rng: ChaCha8Rng,
    image_paths: Vec<PathBuf>,
    capture_index: u64,
    /// The slide index, scroll offset or frame index of the next capture.
    position: u64,
    next_slide_offset: Duration,
    /// Design pixels per capture.
    scroll_speed: u64,
    /// A position whose image is unreadable, and the content shown in its place.
    replacement: Option<(u64, Option<ContentDescriptor>)>,
}

impl Timeline {
    pub fn new(settings: ScreenSettings, seed: u64) -> Result<Self, CodecError> {
        let mut timeline = Self {
            image_paths: settings.list_validated_images()?,
            settings,
            seed,
            rng: create_rng(seed, "timeline", 0),
            capture_index: 0,
            position: 0,
            next_slide_offset: Duration::ZERO,
            scroll_speed: 0,
            replacement: None,
        };
        timeline.schedule_next_slide();
        Ok(timeline)
    }

    /// Returns the time of the next capture, relative to the first.
    pub fn get_offset(&self) -> Duration {
        Duration::from_secs(self.capture_index) / SCREEN_FRAME_RATE
    }

    pub fn get_activity(&self) -> Activity {
        match self.settings.content {
            ScreenContent::Scroll => Activity::Scrolling,
            ScreenContent::Motion | ScreenContent::Noise => Activity::Film,
            _ => Activity::Still,
        }
    }

    /// Returns the content of the next capture, or `None` if the screen is off.
    pub fn get_descriptor(&self) -> Option<ContentDescriptor> {
        if let Some((position, content)) = &self.replacement
            && *position == self.position
        {
            return content.clone();
        }
        let generate = |generator| Origin::Generated {
            generator,
            seed: self.seed,
            position: self.position,
        };
        let origin = match self.settings.content {
            ScreenContent::Slides | ScreenContent::Static => generate(Generator::Slide),
            ScreenContent::Scroll => generate(Generator::Document),
            ScreenContent::Motion => generate(Generator::Film),
            ScreenContent::Noise => generate(Generator::Noise),
            ScreenContent::Directory(_) => Origin::File(
                self.image_paths[self.position as usize % self.image_paths.len()].clone(),
            ),
            ScreenContent::Off => return None,
        };
        Some(ContentDescriptor {
            size: self.settings.size,
            origin,
        })
    }

    /// Shows `content` until the next slide is due.
    pub fn replace_slide(&mut self, content: Option<ContentDescriptor>) {
        self.replacement = Some((self.position, content));
    }

    /// Moves to the following capture.
    pub fn advance(&mut self) {
        let cycle_position = self.capture_index % SCROLL_CYCLE_CAPTURE_COUNT;
        self.capture_index += 1;
        match self.settings.content {
            ScreenContent::Slides | ScreenContent::Directory(_)
                if self.get_offset() >= self.next_slide_offset =>
            {
                self.position += 1;
                self.schedule_next_slide();
            }
            ScreenContent::Scroll if cycle_position < SCROLL_CAPTURE_COUNT => {
                if cycle_position == 0 {
                    self.scroll_speed = 2 * self.rng.random_range(15..=60);
                }
                self.position += self.scroll_speed;
            }
            ScreenContent::Motion | ScreenContent::Noise => self.position += 1,
            _ => {}
        }
    }

    fn schedule_next_slide(&mut self) {
        let is_generated = self.settings.content == ScreenContent::Slides;
        let factor = if is_generated {
            self.rng.random_range(0.8..1.2)
        } else {
            1.0
        };
        self.next_slide_offset += self.settings.slide_interval.mul_f64(factor);
    }
}
