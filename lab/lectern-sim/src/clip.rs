//! Media that the real encoders produce once per process, for every simulated sender to replay.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lectern_codec::Pipeline;
use lectern_generator::{
    ClipEntry, create_audio_pipeline, create_screen_pipeline, create_video_pipeline,
};
use lectern_media::get_media_rates;
use lectern_trace::scenario::{
    GeneratedContent, Scenario, ScreenContent, ScreenSettings, Step, TimedStep, Timeline,
};
use lectern_types::{LocalTime, MediaKind, MediaRates, MediaSet};
use rayon::prelude::*;

use crate::cache::EncodingCache;

/// Length of a clip of moving content: a whole scroll cycle and the keyframe after it.
const CLIP_DURATION: Duration = Duration::from_secs(7);
/// The encoder starts endless motion as a still picture, which a loop must not repeat.
const MOTION_START_DURATION: Duration = Duration::from_secs(2);
const SLIDES_PER_CLIP: f64 = 20.0;
/// Slides differ widely in size, so senders with the default screen are spread over this many decks.
const DECK_COUNT: u64 = 4;

/// Everything that determines a clip.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ClipKey {
    Audio,
    Video(MediaRates),
    Screen(MediaRates, ScreenSettings, u64),
}

impl ClipKey {
    /// Returns the key of the `kind` source of the station with `station_index`.
    pub fn new(
        kind: MediaKind,
        rates: MediaRates,
        screen: &ScreenSettings,
        station_index: usize,
    ) -> Self {
        let mut screen = screen.clone();
        if screen.screen != GeneratedContent::Slides.into() {
            screen.slide_s = ScreenSettings::default().slide_s;
        }
        let seed = if screen == ScreenSettings::default() {
            station_index as u64 % DECK_COUNT
        } else {
            0
        };
        match kind {
            MediaKind::Audio => Self::Audio,
            MediaKind::Video => Self::Video(MediaRates {
                screen_kbps: 0,
                ..rates
            }),
            MediaKind::Screen => Self::Screen(rates, screen, seed),
        }
    }

    /// Returns the pipeline and the time for which to record it.
    fn create_pipeline(&self) -> Result<(Box<dyn Pipeline>, Duration)> {
        let start = LocalTime::default();
        let (rates, screen, seed) = match self {
            Self::Audio => return Ok((Box::new(create_audio_pipeline(start, 0)?), CLIP_DURATION)),
            Self::Video(rates) => {
                return Ok((
                    Box::new(create_video_pipeline(start, 0, *rates)),
                    CLIP_DURATION,
                ));
            }
            Self::Screen(rates, screen, seed) => (*rates, screen, *seed),
        };
        let slide_interval = screen.validate()?;
        let duration = match GeneratedContent::try_from(&screen.screen) {
            Ok(GeneratedContent::Slides) => slide_interval.mul_f64(SLIDES_PER_CLIP),
            _ => CLIP_DURATION,
        };
        Ok((
            Box::new(create_screen_pipeline(start, seed, rates, screen.clone())?),
            duration,
        ))
    }
}

/// Returns the media that a simulated station with `screen` can send.
pub(crate) fn get_available_media(screen: &ScreenSettings) -> MediaSet {
    let is_on =
        |&kind: &MediaKind| kind != MediaKind::Screen || screen.screen != ScreenContent::Off;
    MediaKind::ALL.into_iter().filter(is_on).collect()
}

/// Recorded captures that start with a keyframe.
pub(crate) struct Clip {
    /// In a screen clip, `change` is the content at that entry, whether or not it is new.
    pub entries: Vec<ClipEntry>,
    /// The time after which the entries repeat, or `None` for a still picture.
    pub period: Option<Duration>,
}

pub(crate) fn is_keyframe(entry: &ClipEntry) -> bool {
    entry
        .frame
        .as_ref()
        .is_some_and(|frame| frame.reference_distance == 0)
}

/// Returns the clip of `key`, recording it if this process has not done so yet.
pub(crate) fn load_clip(key: &ClipKey) -> Result<Arc<Clip>> {
    static CACHE: EncodingCache<ClipKey, Clip> = EncodingCache::new();
    CACHE.get_or_encode(key, || record_clip(key))
}

fn record_clip(key: &ClipKey) -> Result<Clip> {
    let (mut pipeline, duration) = key.create_pipeline()?;
    if let ClipKey::Screen(_, screen, _) = key
        && GeneratedContent::try_from(&screen.screen)
            .is_ok_and(|content| content.is_moving() && content != GeneratedContent::Scroll)
    {
        lectern_generator::record_clip(pipeline.as_mut(), MOTION_START_DURATION)?;
    }
    let mut entries = lectern_generator::record_clip(pipeline.as_mut(), duration)?;
    for index in 1..entries.len() {
        if entries[index].change.is_none() {
            entries[index].change = entries[index - 1].change.clone();
        }
    }
    let is_still = matches!(key, ClipKey::Screen(..))
        && entries
            .iter()
            .all(|entry| entry.change == entries[0].change);
    // The first keyframe takes the place of the last, which keeps the rate and the keyframe interval.
    let loop_index = entries
        .iter()
        .rposition(is_keyframe)
        .filter(|&index| index > 0 && !is_still);
    let period = loop_index.map(|index| entries[index].offset);
    entries.truncate(loop_index.unwrap_or(entries.len()));
    Ok(Clip { entries, period })
}

/// Records the clips that `scenario` may need, in parallel on the current Rayon pool.
pub(crate) fn preload_clips(scenario: &Scenario) -> Result<()> {
    let rates = get_media_rates(scenario.channel.slot_rate_kbps);
    let mut sources =
        vec![(MediaSet::default(), ScreenSettings::default()); scenario.station_count];
    let mut timeline = Timeline::new(scenario);
    let mut keys = Vec::new();
    while let Some(TimedStep {
        station_index,
        step,
        ..
    }) = timeline.poll_step(scenario.duration)
    {
        let (media, screen) = &mut sources[station_index];
        match step {
            Step::RequestFloor(requested_media) => *media = requested_media,
            Step::SetScreen(settings) => *screen = settings,
            _ => continue,
        }
        for key in media
            .iter()
            .filter(|&kind| get_available_media(screen).contains(kind))
            .filter(|&kind| {
                kind != MediaKind::Screen || !matches!(screen.screen, ScreenContent::Directory(_))
            })
            .map(|kind| ClipKey::new(kind, rates, screen, station_index))
        {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
    keys.par_iter().try_for_each(|key| load_clip(key).map(drop))
}
