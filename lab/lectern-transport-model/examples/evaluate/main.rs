//! Measures screen delay, media loss and join time at packet level, with the real sender and
//! receivers, the channel model, and frame sizes from the `measure_source` example.

mod metrics;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use lectern_trace::scenario::{ChannelSettings, Profile};
use lectern_trace::{Micros, SECOND};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::metrics::Samples;
use lectern_transport_model::{Setup, SourceFrame, create_audio};

#[derive(Parser)]
struct Arguments {
    /// Pairs of CSV files from `measure_source`: a camera, then a screen. The senders take the pairs in turn.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[arg(long, default_value = "rain")]
    profile: Profile,
    /// Overrides the profile's fade length with one value, or with a range such as 50,500.
    #[arg(long, value_delimiter = ',')]
    fade_ms: Vec<f64>,
    /// Overrides the profile's mean time between downlink fades.
    #[arg(long)]
    fade_gap_s: Option<f64>,
    /// Overrides the profile's random loss.
    #[arg(long)]
    loss_percent: Option<f64>,
    #[arg(long, default_value_t = 0.0)]
    corrupt_percent: f64,
    #[arg(long, default_value_t = 270.0)]
    delay_ms: f64,
    #[arg(long, default_value_t = 5000)]
    slot_rate_kbps: u32,
    /// The playout delay of the receivers. The sender keeps the default.
    #[arg(long, default_value_t = 400)]
    playout_delay_ms: u64,
    #[arg(long, default_value_t = 32)]
    sender_count: u64,
    /// Receivers of each sender.
    #[arg(long, default_value_t = 10)]
    receiver_count: usize,
    /// Late joins of each receiver.
    #[arg(long, default_value_t = 10)]
    join_count: usize,
    #[arg(long, default_value_t = 180)]
    duration_s: i64,
    /// The first sender's seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Arguments {
    fn create_setup(&self, seed: u64) -> Setup {
        let profile = ChannelSettings::from(self.profile);
        let mut setup = Setup {
            channel: ChannelSettings {
                slot_rate_kbps: self.slot_rate_kbps,
                delay_ms: self.delay_ms,
                fade_ms: (self.fade_ms.first().zip(self.fade_ms.last()))
                    .map_or(profile.fade_ms, |(&shortest, &longest)| {
                        [shortest, longest].into()
                    }),
                fade_gap_s: self.fade_gap_s.unwrap_or(profile.fade_gap_s),
                loss_percent: self
                    .loss_percent
                    .map_or(profile.loss_percent, |percent| [percent; 2].into()),
                corrupt_percent: self.corrupt_percent,
                ..profile
            },
            seed,
            receiver_count: self.receiver_count,
            duration: self.duration_s * SECOND,
            answers_keyframe_requests: true,
            ..Setup::default()
        };
        setup.config.slot_rate_kbps = self.slot_rate_kbps;
        setup
    }
}

fn read_clip(path: &PathBuf) -> anyhow::Result<Vec<SourceFrame>> {
    let clip: Vec<_> = csv::Reader::from_path(path)
        .and_then(|reader| reader.into_deserialize().collect())
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        clip.len() > 1,
        "{} has fewer than two frames",
        path.display()
    );
    Ok(clip)
}

/// Loops `clip` from `start` until `end`.
fn repeat_clip(
    clip: &[SourceFrame],
    start: Micros,
    end: Micros,
) -> impl Iterator<Item = SourceFrame> {
    let last_time = clip[clip.len() - 1].capture_time;
    let period = last_time as usize * clip.len() / (clip.len() - 1);
    (start..end).step_by(period).flat_map(move |offset| {
        clip.iter().map(move |&frame| SourceFrame {
            capture_time: frame.capture_time + offset,
            ..frame
        })
    })
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    ensure!(
        arguments.files.len().is_multiple_of(2),
        "the last camera file has no screen file"
    );
    let clips = arguments
        .files
        .iter()
        .map(read_clip)
        .collect::<Result<Vec<_>, _>>()?;
    let (pairs, _) = clips.as_chunks::<2>();
    let seeds = arguments.seed..arguments.seed + arguments.sender_count;
    let samples = seeds.into_par_iter().map(|seed| {
        let setup = arguments.create_setup(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut frames = create_audio(setup.duration);
        for clip in &pairs[seed as usize % pairs.len()] {
            frames.extend(repeat_clip(
                clip,
                random.random_range(0..SECOND),
                setup.duration,
            ));
        }
        Samples::measure(
            &setup.transmit_frames(frames),
            Duration::from_millis(arguments.playout_delay_ms),
            arguments.join_count,
            &mut random,
        )
    });
    println!(
        "{}",
        samples.reduce(Samples::default, Samples::merge).summarize()
    );
    Ok(())
}
