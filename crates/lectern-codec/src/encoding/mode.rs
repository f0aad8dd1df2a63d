//! Selects a screen's encoding mode and finds its scene changes, from its pictures and their times.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::LocalTime;

use super::difference::{is_large_change, measure_photographic_fraction};
use crate::Picture;

/// Pictures that are at most this far apart form a run.
pub(super) const MAX_RUN_GAP: Duration = Duration::from_millis(250);
/// This many large changes in a run are motion. An outside encoder can take two to show one slide.
const MOTION_CHANGE_COUNT: u32 = 3;
/// A run of small changes, such as a small animation, is motion after this time.
const MOTION_RUN_DURATION: Duration = Duration::from_millis(1500);
/// Motion ends this long after its last run.
const MOTION_TIMEOUT: Duration = Duration::from_millis(700);
/// Large changes that are closer than this stay in one scene, or no pointer could arrive in time
/// for the scene that it names.
const MIN_SCENE_GAP: Duration = Duration::from_millis(500);
/// The weight of the newest picture in the mean photographic fraction.
const FRACTION_SMOOTHING: f64 = 0.3;
/// The mean photographic fraction below which a film becomes scrolling, and above which the reverse.
const FILM_FRACTION_THRESHOLDS: [f64; 2] = [0.45, 0.65];

/// How screen content changes over time, which selects the encoder and its limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScreenMode {
    /// Pictures that each stay for a while.
    #[default]
    Still,
    /// Text or drawings that move.
    Scrolling,
    /// Photographic pictures that move.
    Film,
}

/// How a picture relates to the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Change {
    Small,
    Large,
    /// A large change that does not closely follow another.
    Scene,
}

#[derive(Default)]
pub(super) struct ModeSelector {
    /// The last large change and its time. Small changes add up against it.
    anchor: Option<(LocalTime, Arc<Picture>)>,
    /// The time of the newest picture, whether or not it was skipped.
    picture_time: Option<LocalTime>,
    run_start: LocalTime,
    /// The number of large changes in the run that followed each other directly.
    large_change_count: u32,
    /// The time of the last picture that was motion.
    motion_time: LocalTime,
    /// When motion ends unless more follows, or `None` for a still screen.
    motion_end: Option<LocalTime>,
    photographic_fraction: f64,
    is_film: bool,
}

impl ModeSelector {
    pub fn get_mode(&self, now: LocalTime) -> ScreenMode {
        match self.motion_end {
            Some(end) if now < end && self.is_film => ScreenMode::Film,
            Some(end) if now < end => ScreenMode::Scrolling,
            _ => ScreenMode::Still,
        }
    }

    /// Returns the end of the latest motion.
    pub fn get_motion_end(&self) -> Option<LocalTime> {
        self.motion_end
    }

    /// Makes the latest motion last until `duration` after its last picture.
    pub fn extend_motion(&mut self, duration: Duration) {
        self.motion_end = Some(self.motion_time + duration);
    }

    /// Records a picture that was replaced before it could be read. The run continues through it,
    /// so that an encoder that is too slow for a film in still mode leaves that mode.
    pub fn record_skipped_picture(&mut self, time: LocalTime) {
        self.picture_time = Some(time);
    }

    pub fn record_picture(&mut self, time: LocalTime, picture: &Arc<Picture>) -> Change {
        let change = match &self.anchor {
            Some((_, anchor)) if !is_large_change(anchor, picture) => Change::Small,
            Some((anchor_time, _)) if time - *anchor_time < MIN_SCENE_GAP => Change::Large,
            _ => Change::Scene,
        };
        let is_in_run = match self
            .picture_time
            .replace(time)
            .map(|previous| time - previous)
        {
            Some(gap) if gap <= MAX_RUN_GAP => true,
            // A film from a slow computer would overload the slide encoder.
            Some(gap) if gap < MOTION_TIMEOUT && change != Change::Small => {
                self.measure_change(picture) > Some(FILM_FRACTION_THRESHOLDS[1])
            }
            _ => false,
        };
        if !is_in_run {
            self.run_start = time;
            self.large_change_count = 0;
        }
        self.large_change_count = match change {
            Change::Small => 0,
            _ => self.large_change_count + 1,
        };
        let was_moving = self.get_mode(time) != ScreenMode::Still;
        if is_in_run && was_moving
            || self.large_change_count >= MOTION_CHANGE_COUNT
            || time - self.run_start >= MOTION_RUN_DURATION
        {
            self.motion_time = time;
            self.extend_motion(MOTION_TIMEOUT);
            self.classify_motion(picture, was_moving);
        }
        if change != Change::Small {
            self.anchor = Some((time, picture.clone()));
        }
        change
    }

    fn measure_change(&self, picture: &Picture) -> Option<f64> {
        measure_photographic_fraction(&self.anchor.as_ref()?.1, picture)
    }

    fn classify_motion(&mut self, picture: &Picture, was_moving: bool) {
        let fraction = self.measure_change(picture);
        if !was_moving {
            (self.photographic_fraction, self.is_film) = (fraction.unwrap_or(0.0), false);
        } else if let Some(fraction) = fraction {
            self.photographic_fraction +=
                FRACTION_SMOOTHING * (fraction - self.photographic_fraction);
        }
        self.is_film =
            self.photographic_fraction > FILM_FRACTION_THRESHOLDS[usize::from(!self.is_film)];
    }
}
