//! The long outages of the profiles `monsoon` and `grid`, as scenario events.
//!
//! They depend only on the seed, the `[channel]` table and the station count.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, LogNormal};

use super::content::{Stream, create_rng};
use super::{Action, ChannelSettings, Disk, Link, Scenario, ScenarioEvent};

const STORM_DURATION: Duration = Duration::from_secs(1800);
/// The share of the stations that one storm covers.
const STORM_COVERAGE: f64 = 0.2;
/// Both an outage and the clear time after it, at a covered station.
const STORM_INTERVALS: DurationDistribution = DurationDistribution {
    median_s: 12.0,
    sigma: 1.8,
    min_s: 1.0,
    max_s: 1800.0,
};

/// The number of consecutive stations that share a power supply.
const POWER_GROUP_SIZE: usize = 10;
const NO_BATTERY_PROBABILITY: f64 = 0.4;
const POWER_CUTS: DurationDistribution = DurationDistribution {
    median_s: 1200.0,
    sigma: 1.2,
    min_s: 0.0,
    max_s: 8.0 * 3600.0,
};
/// The time from a restart until the modem has its link again.
const LINK_ACQUISITION_DURATION: Duration = Duration::from_secs(20);
/// The mean uptime of a group with `is_back_to_back`.
const BACK_TO_BACK_UPTIME_S: f64 = 120.0;

/// A clamped lognormal distribution.
struct DurationDistribution {
    median_s: f64,
    sigma: f64,
    min_s: f64,
    max_s: f64,
}

impl DurationDistribution {
    fn draw_duration(&self, rng: &mut impl Rng) -> Duration {
        let distribution =
            LogNormal::new(self.median_s.ln(), self.sigma).expect("`sigma` is positive");
        round_to_millis(rng.sample(distribution).clamp(self.min_s, self.max_s))
    }
}

fn draw_exponential(rng: &mut impl Rng, mean_s: f64) -> Duration {
    round_to_millis(mean_s * rng.sample::<f64, _>(Exp1))
}

fn round_to_millis(seconds: f64) -> Duration {
    Duration::from_millis((seconds * 1000.0).round() as u64)
}

/// A time in which rain takes both links of a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RainOutage {
    /// The time since time 0.
    pub start: Duration,
    /// The station.
    pub station_index: usize,
    /// The length.
    pub duration: Duration,
}

/// The outages of `monsoon_gap_s` in order of their start. It ends only at `outage_end_s`.
pub struct RainOutages {
    settings: ChannelSettings,
    station_count: usize,
    rng: ChaCha8Rng,
    next_storm_start: Duration,
    pending: BinaryHeap<Reverse<RainOutage>>,
}

impl RainOutages {
    /// Starts at time 0.
    pub fn new(settings: &ChannelSettings, seed: u64, station_count: usize) -> Self {
        let mut rng = create_rng(seed, Stream::Storm, 0, 0);
        Self {
            next_storm_start: match settings.monsoon_gap_s {
                0.0 => Duration::MAX,
                _ if settings.is_back_to_back => Duration::ZERO,
                mean_s => draw_exponential(&mut rng, mean_s),
            },
            settings: *settings,
            station_count,
            rng,
            pending: BinaryHeap::new(),
        }
    }

    fn draw_storm(&mut self) {
        let storm = self.next_storm_start..self.next_storm_start + STORM_DURATION;
        let first_index = self.rng.random_range(0..self.station_count);
        let covered_count = (self.station_count as f64 * STORM_COVERAGE).round() as usize;
        for offset in 0..covered_count.max(1) {
            self.draw_station_outages((first_index + offset) % self.station_count, &storm);
        }
        self.next_storm_start = match self.settings.is_back_to_back {
            true => storm.end,
            false => storm.start + draw_exponential(&mut self.rng, self.settings.monsoon_gap_s),
        };
    }

    fn draw_station_outages(&mut self, station_index: usize, storm: &Range<Duration>) {
        let end = self.settings.get_outage_end();
        let (mut start, mut is_out) = (storm.start, self.rng.random());
        while start < storm.end {
            let duration = STORM_INTERVALS.draw_duration(&mut self.rng);
            if is_out && start < end {
                self.pending.push(Reverse(RainOutage {
                    start,
                    station_index,
                    duration: duration.min(end - start),
                }));
            }
            (start, is_out) = (start + duration, !is_out);
        }
    }
}

impl Iterator for RainOutages {
    type Item = RainOutage;

    fn next(&mut self) -> Option<RainOutage> {
        while self.next_storm_start < self.settings.get_outage_end()
            && (self.pending.peek()).is_none_or(|next| self.next_storm_start <= next.0.start)
        {
            self.draw_storm();
        }
        self.pending.pop().map(|next| next.0)
    }
}

impl Scenario {
    /// Returns the events that `monsoon_gap_s` and `power_uptime_s` add to the run.
    pub fn draw_outage_events(&self) -> Vec<ScenarioEvent> {
        let fades = RainOutages::new(&self.channel, self.seed, self.station_count)
            .take_while(|outage| outage.start < self.duration)
            .map(|outage| {
                let fade = Action::Fade {
                    duration: outage.duration,
                    link: Link::Both,
                };
                let index = outage.station_index;
                build_event(outage.start, index..index + 1, fade)
            });
        let groups = (0..self.station_count)
            .step_by(POWER_GROUP_SIZE)
            .filter(|_| self.channel.power_uptime_s > 0.0)
            .map(|first| first..self.station_count.min(first + POWER_GROUP_SIZE));
        fades
            .chain(groups.flat_map(|group| self.draw_power_cuts(group)))
            .collect()
    }

    fn draw_power_cuts(&self, group: Range<usize>) -> Vec<ScenarioEvent> {
        let mut rng = create_rng(self.seed, Stream::Power, group.start, 0);
        let (mut events, mut restart_time) = (Vec::new(), Duration::ZERO);
        if !rng.random_bool(NO_BATTERY_PROBABILITY) {
            return events;
        }
        let mean_uptime_s = match self.channel.is_back_to_back {
            true => BACK_TO_BACK_UPTIME_S,
            false => self.channel.power_uptime_s,
        };
        let end = self.channel.get_outage_end();
        loop {
            let time = restart_time + draw_exponential(&mut rng, mean_uptime_s);
            if time >= end.min(self.duration) {
                return events;
            }
            restart_time = end.min(time + POWER_CUTS.draw_duration(&mut rng));
            let kill = Action::Kill {
                restart_after: Some(restart_time - time),
                disk: Disk::Own,
            };
            // The cut begins with the kill, so that a new process never precedes it.
            let cut = Action::Cut {
                duration: restart_time - time + LINK_ACQUISITION_DURATION,
                link: Link::Both,
            };
            events.extend([kill, cut].map(|action| build_event(time, group.clone(), action)));
        }
    }
}

fn build_event(time: Duration, stations: Range<usize>, action: Action) -> ScenarioEvent {
    ScenarioEvent {
        time,
        stations: stations.collect(),
        spread: Duration::ZERO,
        action,
    }
}
