//! The media metrics of a set of transmissions.

use std::ops::Range;
use std::time::Duration;

use lectern_trace::{Impairment, ImpairmentKind, MILLISECOND, Micros, SECOND};
use lectern_types::MediaKind;
use rand::Rng;

use lectern_transport_model::{ReceiverSetup, Reception, Transmission};

/// Frames this close to the start or the end of a run are not measured. It also bounds a join.
const MARGIN: Micros = 4 * SECOND;
const FRESHNESS_LIMIT: Micros = 2 * SECOND;

#[derive(Default)]
pub struct Samples {
    screen_delays: Vec<Micros>,
    /// The delays of changes with at most one recent fade, which `screen_freshness` covers.
    promised_delays: Vec<Micros>,
    join_times: Vec<Micros>,
    video_losses: Vec<bool>,
    audio_losses: Vec<bool>,
    /// The number of 10 ms audio frames whose whole useful send period lay in fades.
    audio_floor_count: f64,
}

impl Samples {
    pub fn measure(
        transmission: &Transmission,
        playout_delay: Duration,
        join_count: usize,
        random: &mut impl Rng,
    ) -> Self {
        let mut samples = Self::default();
        let period = MARGIN..transmission.setup.duration - MARGIN;
        for station in 0..transmission.setup.receiver_count {
            let setup = ReceiverSetup {
                station,
                playout_changes: vec![(0, playout_delay)],
                drift_ppm: random.random_range(-200..=200),
                ..Default::default()
            };
            let reception: Reception<'_> = transmission.receive_frames(setup.clone());
            let delays = reception.get_screen_delays(period.clone());
            samples.promised_delays.extend(select_promised_delays(
                transmission,
                station,
                &period,
                &delays,
            ));
            samples.screen_delays.extend(delays);
            samples
                .video_losses
                .extend(reception.get_losses(MediaKind::Video, period.clone()));
            samples
                .audio_losses
                .extend(reception.get_losses(MediaKind::Audio, period.clone()));
            samples.audio_floor_count +=
                count_unsavable_audio(transmission, station, playout_delay);
            for _ in 0..join_count {
                let start = random.random_range(period.clone());
                let joiner = ReceiverSetup {
                    lifetime: start..start + MARGIN,
                    ..setup.clone()
                };
                samples.join_times.push(
                    transmission
                        .receive_frames(joiner)
                        .get_join_time(start)
                        .min(MARGIN),
                );
            }
        }
        samples
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.screen_delays.extend(other.screen_delays);
        self.promised_delays.extend(other.promised_delays);
        self.join_times.extend(other.join_times);
        self.video_losses.extend(other.video_losses);
        self.audio_losses.extend(other.audio_losses);
        self.audio_floor_count += other.audio_floor_count;
        self
    }

    pub fn summarize(self) -> String {
        let count_lost = |losses: &[bool]| losses.iter().filter(|&&is_lost| is_lost).count() as f64;
        let get_percent = |losses: &[bool]| 100.0 * count_lost(losses) / losses.len() as f64;
        let freezes = self
            .video_losses
            .split(|is_lost| !is_lost)
            .filter(|run| !run.is_empty());
        format!(
            "screen {} | stale {} | video {:.2}% freeze {} | audio {:.3}% {:.3}x floor | join {}",
            format_percentiles(self.screen_delays),
            format_stale_counts(&self.promised_delays),
            get_percent(&self.video_losses),
            format_percentiles(
                freezes
                    .map(|run| run.len() as Micros * SECOND / 30)
                    .collect()
            ),
            get_percent(&self.audio_losses),
            count_lost(&self.audio_losses) / self.audio_floor_count,
            format_percentiles(self.join_times),
        )
    }
}

/// Returns the fades of the sender's uplink and of the downlink of `station`.
fn select_fades(transmission: &Transmission, station: usize) -> impl Iterator<Item = &Impairment> {
    transmission
        .fades
        .iter()
        .filter(move |fade| match fade.kind {
            ImpairmentKind::DownlinkFade => fade.station as usize == station,
            ImpairmentKind::UplinkFade => {
                fade.station as usize == transmission.setup.receiver_count
            }
            _ => false,
        })
}

/// Returns those of the `delays` of `period` whose deadline follows at most one fade in 4 s.
fn select_promised_delays(
    transmission: &Transmission,
    station: usize,
    period: &Range<Micros>,
    delays: &[Micros],
) -> Vec<Micros> {
    let fades: Vec<_> = select_fades(transmission, station).collect();
    let changes = transmission.frames.iter().filter(|frame| {
        frame.kind == MediaKind::Screen && frame.is_change && period.contains(&frame.capture_time)
    });
    changes
        .zip(delays)
        .filter(|(frame, _)| {
            let window = frame.capture_time - FRESHNESS_LIMIT..frame.capture_time + FRESHNESS_LIMIT;
            fades
                .iter()
                .filter(|fade| fade.start < window.end && fade.end > window.start)
                .count()
                <= 1
        })
        .map(|(_, &delay)| delay)
        .collect()
}

/// Formats how many `delays` exceed 80%, 90% and all of the freshness limit, and their total.
fn format_stale_counts(delays: &[Micros]) -> String {
    let counts = [80, 90, 100].map(|percent| {
        delays
            .iter()
            .filter(|&&delay| delay > FRESHNESS_LIMIT * percent / 100)
            .count()
            .to_string()
    });
    format!("{} of {}", counts.join("/"), delays.len())
}

/// Formats the median, the 99th and 99.9th percentiles and the maximum, in milliseconds.
fn format_percentiles(mut times: Vec<Micros>) -> String {
    times.sort_unstable();
    let percentiles = [500, 990, 999, 1000].map(|permille| {
        let time = times.get(times.len().saturating_sub(1) * permille / 1000);
        time.map_or(0, |time| time / MILLISECOND).to_string()
    });
    percentiles.join("/")
}

fn count_unsavable_audio(
    transmission: &Transmission,
    station: usize,
    playout_delay: Duration,
) -> f64 {
    let setup = &transmission.setup;
    let delay = setup.channel.delay_ms as Micros * MILLISECOND;
    let fades = select_fades(transmission, station).map(|fade| match fade.kind {
        ImpairmentKind::DownlinkFade => (fade.start - delay, fade.end - delay),
        _ => (fade.start, fade.end),
    });
    let mut send_periods: Vec<_> = fades
        .filter(|(start, _)| (MARGIN..setup.duration - MARGIN).contains(start))
        .collect();
    send_periods.sort_unstable();
    send_periods.dedup_by(|next, period| {
        let is_overlapping = next.0 <= period.1;
        if is_overlapping {
            period.1 = period.1.max(next.1);
        }
        is_overlapping
    });
    let useful_span = playout_delay.as_micros() as Micros - delay - 20 * MILLISECOND;
    let lost_time: Micros = send_periods
        .iter()
        .map(|(start, end)| (end - start - useful_span).max(0))
        .sum();
    lost_time as f64 / (10 * MILLISECOND) as f64
}
