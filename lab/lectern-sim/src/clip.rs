//! Media that the real encoders produce once per process, for every simulated sender to replay.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lectern_codec::Pipeline;
use lectern_generator::{
    ClipEntry, create_audio_pipeline, create_screen_pipeline, create_video_pipeline, record_clip,
};
use lectern_media::get_media_rates;
use lectern_trace::scenario::{
    GeneratedContent, Scenario, ScreenContent, ScreenSettings, Step, TimedStep, Timeline,
    find_video_file,
};
use lectern_types::{LocalTime, MediaKind, MediaRates, MediaSet, PictureCodec};
use rayon::prelude::*;

use crate::cache::EncodingCache;
use crate::video_file::FileEncoder;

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
    /// Its rate in kbit/s.
    Audio(u32),
    Video(MediaRates),
    Screen(MediaRates, ScreenSettings, u64),
    File(MediaRates, MediaKind, PathBuf),
}

impl ClipKey {
    /// Returns the key of the `kind` source of the station with `station_index`.
    pub fn new(
        kind: MediaKind,
        rates: MediaRates,
        screen: &ScreenSettings,
        camera: Option<&Path>,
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
            MediaKind::Audio => Self::Audio(rates.audio_kbps),
            MediaKind::Video => {
                let rates = MediaRates {
                    audio_kbps: 0,
                    screen_kbps: 0,
                    ..rates
                };
                camera.map_or(Self::Video(rates), |path| {
                    Self::File(rates, kind, path.into())
                })
            }
            MediaKind::Screen if let Some(path) = find_video_file(&screen.screen) => {
                Self::File(rates, kind, path.into())
            }
            MediaKind::Screen => Self::Screen(rates, screen, seed),
        }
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
pub(crate) fn load_clip(key: &ClipKey, codec: PictureCodec) -> Result<Arc<Clip>> {
    static CACHE: EncodingCache<(ClipKey, PictureCodec), Clip> = EncodingCache::new();
    CACHE.get_or_encode(&(key.clone(), codec), || encode_clip(key, codec))
}

fn record_generated_screen(
    rates: MediaRates,
    screen: &ScreenSettings,
    seed: u64,
    codec: PictureCodec,
) -> Result<Vec<ClipEntry>> {
    let mut pipeline = create_screen_pipeline(LocalTime::default(), seed, rates, screen.clone())?;
    pipeline.set_codec(codec);
    let content = GeneratedContent::try_from(&screen.screen)?;
    if content.is_moving() && content != GeneratedContent::Scroll {
        record_clip(&mut pipeline, MOTION_START_DURATION)?;
    }
    let duration = match content {
        GeneratedContent::Slides => screen.validate()?.mul_f64(SLIDES_PER_CLIP),
        _ => CLIP_DURATION,
    };
    Ok(record_clip(&mut pipeline, duration)?)
}

fn encode_clip(key: &ClipKey, codec: PictureCodec) -> Result<Clip> {
    let (start, mut file_period) = (LocalTime::default(), None);
    let mut entries = match key {
        &ClipKey::Audio(audio_kbps) => {
            let mut pipeline = create_audio_pipeline(start, 0)?;
            pipeline.set_rates(MediaRates {
                audio_kbps,
                ..MediaRates::default()
            });
            record_clip(&mut pipeline, CLIP_DURATION)?
        }
        ClipKey::Video(rates) => {
            let mut pipeline = create_video_pipeline(start, 0, *rates);
            pipeline.set_codec(codec);
            record_clip(&mut pipeline, CLIP_DURATION)?
        }
        ClipKey::Screen(rates, screen, seed) => {
            record_generated_screen(*rates, screen, *seed, codec)?
        }
        ClipKey::File(rates, kind, path) => {
            let mut encoder = FileEncoder::open(path, *kind, *rates, codec)?;
            encoder.record_entries(MOTION_START_DURATION)?;
            // Whole passes give every picture the same weight, whatever the keyframe interval.
            let period = file_period.insert(encoder.round_up_to_passes(CLIP_DURATION));
            encoder.record_entries(*period)?
        }
    };
    for index in 1..entries.len() {
        if entries[index].change.is_none() {
            entries[index].change = entries[index - 1].change.clone();
        }
    }
    if file_period.is_some() {
        return Ok(Clip {
            entries,
            period: file_period,
        });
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
        vec![(MediaSet::default(), ScreenSettings::default(), None); scenario.station_count];
    let mut timeline = Timeline::new(scenario);
    let mut keys = Vec::new();
    while let Some(TimedStep {
        station_index,
        step,
        ..
    }) = timeline.poll_step(scenario.duration)
    {
        let (media, screen, camera) = &mut sources[station_index];
        match step {
            Step::RequestFloor(requested_media) => *media = requested_media,
            Step::SetScreen(settings) => *screen = settings,
            Step::SetCamera(path) => *camera = Some(path),
            _ => continue,
        }
        for key in media
            .iter()
            .filter(|&kind| get_available_media(screen).contains(kind))
            .filter(|&kind| {
                kind != MediaKind::Screen
                    || !matches!(screen.screen, ScreenContent::Directory(_))
                    || find_video_file(&screen.screen).is_some()
            })
            .map(|kind| ClipKey::new(kind, rates, screen, camera.as_deref(), station_index))
        {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
    let codec = scenario.stations.codec.get_preferred_codec();
    keys.par_iter()
        .try_for_each(|key| load_clip(key, codec).map(drop))
}
