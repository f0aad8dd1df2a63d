//! Faults that begin or end near the expiry of an arbitration timer, with 150 listeners.
//!
//! Random scenarios rarely hit a race of a few milliseconds, and have too few listeners for one
//! of them to lose the deciding packet. Even seeds step through the lengths of a presenter's single
//! fault. Odd seeds sample one fault during a change of speakers, or a pair of faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use lectern_session::{DECISION_TIMERS, LONG_WAIT};
use lectern_trace::scenario::{Action, Disk, GeneratedContent, Link, Profile, Scenario};
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{CodecChoice, MediaKind, MediaSet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::{Generator, build_floor_request};

/// Any run of this many seeds has every step of every single fault, with and without a rival.
const SWEEP_LENGTH: u64 = 5000;

const LISTENER_COUNT: usize = 150;
const PRESENTER: usize = 0;
/// The stations that hold the other slots, and relay the presenter's.
const RELAYS: Range<usize> = 1..SLOT_COUNT;
/// The station that asks for the presenter's slot and role.
const RIVAL: usize = SLOT_COUNT;

/// The largest distance of a fault's start or end from a timer's expiry.
const EDGE_MARGIN_MS: u64 = 200;
/// How much denser the faults are around the takeover of a slot, where two stations race.
const TAKEOVER_WEIGHT: usize = 12;
/// The first grants and the presenter role are established by this time.
const STEADY_TIME: Duration = Duration::from_secs(10);
/// Time after the last fault in which its consequences are checked.
const SETTLING_DURATION: Duration = Duration::from_secs(11);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Cut(Link),
    Pause,
    Restart,
}

const FAULTS: [Fault; 5] = [
    Fault::Cut(Link::Down),
    Fault::Cut(Link::Up),
    Fault::Cut(Link::Both),
    Fault::Pause,
    Fault::Restart,
];

/// What starts the timers at which a sampled fault aims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trigger {
    ColdStart,
    Release,
    HandOver,
    PresenterFault,
}

struct Sweep {
    generator: Generator,
    /// Every whole millisecond near a timer's expiry, in order, and repeated by its weight.
    edge_offsets: Vec<Duration>,
    /// The floor request of the presenter and of its rivals.
    request: Action,
}

/// Returns the scenario of the sweep for `seed`.
pub fn generate_sweep_scenario(seed: u64) -> Scenario {
    let mut sweep = Sweep::new(seed);
    if seed.is_multiple_of(2) {
        sweep.add_stepped_fault((seed % SWEEP_LENGTH / 2) as usize, seed / SWEEP_LENGTH);
    } else {
        sweep.add_sampled_faults();
    }
    let mut scenario = sweep.generator.scenario;
    scenario.events.sort_by_key(|event| event.time);
    scenario
}

impl Sweep {
    fn new(seed: u64) -> Self {
        let mut generator = Generator {
            rng: ChaCha8Rng::seed_from_u64(seed),
            scenario: Scenario::new(seed, STEADY_TIME, RIVAL + 2 + LISTENER_COUNT),
            speaker_count: RIVAL + 2,
        };
        let profiles = [(Profile::Lossy, 2), (Profile::Rain, 1)];
        generator.scenario.channel = generator.choose_weighted(&profiles).into();
        generator.scenario.stations.codec =
            generator.choose_uniform(&[CodecChoice::Av1, CodecChoice::H264]);
        let request = generator.choose_weighted(&[
            (build_audio_request(), 1),
            (build_floor_request(MediaSet::ALL, None), 2),
            (
                build_floor_request(MediaSet::ALL, Some(GeneratedContent::Motion.into())),
                1,
            ),
        ]);
        Self {
            edge_offsets: list_edge_offsets(generator.scenario.channel.delay_ms as u64),
            generator,
            request,
        }
    }

    /// Adds the single fault with `index`, which is below half of [`SWEEP_LENGTH`].
    fn add_stepped_fault(&mut self, index: usize, pass_index: u64) {
        let variant_count = 2 * FAULTS.len();
        let (step, variant) = (index / variant_count, index % variant_count);
        let step_count = SWEEP_LENGTH as usize / 2 / variant_count;
        let [start, end] = [step, step + 1].map(|step| step * self.edge_offsets.len() / step_count);
        // One phase for all steps of a pass keeps them evenly spaced.
        let phase: f64 =
            ChaCha8Rng::seed_from_u64(pass_index * variant_count as u64 + variant as u64).random();
        let duration = self.edge_offsets[start + (phase * (end - start) as f64) as usize];
        let has_rival = variant >= FAULTS.len();
        self.add_request(Duration::ZERO, PRESENTER);
        // A rival needs the presenter's slot only if all others are held.
        if has_rival || self.generator.rng.random() {
            RELAYS.for_each(|station| self.add_request(Duration::ZERO, station));
        }
        if has_rival {
            self.add_request(STEADY_TIME, RIVAL);
        }
        let fault = FAULTS[variant % FAULTS.len()];
        self.add_fault(STEADY_TIME, duration, PRESENTER..PRESENTER + 1, fault);
    }

    fn add_sampled_faults(&mut self) {
        let trigger = self.generator.choose_weighted(&[
            (Trigger::ColdStart, 1),
            (Trigger::Release, 1),
            (Trigger::HandOver, 1),
            (Trigger::PresenterFault, 5),
        ]);
        let rivals = RIVAL..RIVAL + self.generator.choose_weighted(&[(0, 1), (1, 2), (2, 1)]);
        let trigger_time = match trigger {
            Trigger::ColdStart => Duration::ZERO,
            _ => STEADY_TIME,
        };
        (PRESENTER..RIVAL).for_each(|station| self.add_request(Duration::ZERO, station));
        rivals
            .clone()
            .for_each(|station| self.add_request(trigger_time, station));
        let reference_time = self.add_trigger(trigger_time, trigger);

        let speaker = self.generator.choose_weighted(&[
            (PRESENTER, 2),
            (RELAYS.start, 1),
            (rivals.end - 1, 3),
        ]);
        let listeners = rivals.end..rivals.end + LISTENER_COUNT / 2;
        let stations = self.generator.choose_weighted(&[
            (speaker..speaker + 1, 6),
            (RELAYS, 1),
            (listeners, 1),
        ]);
        let (edge_time, duration) = (reference_time + self.draw_offset(), self.draw_offset());
        let start_times = [edge_time, edge_time.saturating_sub(duration)];
        let start_time = self.generator.choose_uniform(&start_times);
        let fault = self.generator.choose_uniform(&FAULTS);
        self.add_fault(start_time, duration, stations, fault);
    }

    /// Returns a time at which `trigger` starts timers.
    fn add_trigger(&mut self, time: Duration, trigger: Trigger) -> Duration {
        match trigger {
            Trigger::ColdStart => {}
            Trigger::Release => self
                .generator
                .add_event(time, [PRESENTER], Action::ReleaseFloor),
            Trigger::HandOver => {
                let to = Some(RELAYS.start);
                self.generator
                    .add_event(time, [PRESENTER], Action::ReleasePresenter { to });
            }
            Trigger::PresenterFault => {
                let (duration, fault) =
                    (self.draw_offset(), self.generator.choose_uniform(&FAULTS));
                self.add_fault(time, duration, PRESENTER..PRESENTER + 1, fault);
                return self.generator.choose_uniform(&[time, time + duration]);
            }
        }
        time
    }

    fn add_request(&mut self, time: Duration, station: usize) {
        if RELAYS.contains(&station) {
            return self
                .generator
                .add_event(time, [station], build_audio_request());
        }
        self.generator
            .add_event(time, [station], self.request.clone());
        self.generator
            .add_event(time, [station], Action::RequestPresenter);
    }

    /// The user of a restarted speaker asks for the floor again at once.
    fn add_fault(
        &mut self,
        time: Duration,
        duration: Duration,
        stations: Range<usize>,
        fault: Fault,
    ) {
        let action = match fault {
            Fault::Cut(link) => Action::Cut { duration, link },
            Fault::Pause => Action::Pause { duration },
            Fault::Restart => Action::Kill {
                restart_after: Some(duration),
                disk: Disk::Own,
            },
        };
        self.generator.add_event(time, stations.clone(), action);
        let scenario = &mut self.generator.scenario;
        scenario.duration = scenario.duration.max(time + duration + SETTLING_DURATION);
        if fault == Fault::Restart {
            let speakers = scenario.find_speakers();
            for station in stations.filter(|station| speakers.contains(station)) {
                self.add_request(time + duration, station);
            }
        }
    }

    fn draw_offset(&mut self) -> Duration {
        self.generator.choose_uniform(&self.edge_offsets)
    }
}

fn build_audio_request() -> Action {
    build_floor_request(MediaSet::from_iter([MediaKind::Audio]), None)
}

/// A timer starts at an event, or when the event's packet arrives `delay_ms` later.
fn list_edge_offsets(delay_ms: u64) -> Vec<Duration> {
    let timers_ms = DECISION_TIMERS.iter().map(|timer| timer.as_millis() as u64);
    let offsets_ms: BTreeSet<u64> = timers_ms
        .flat_map(|timer_ms| [timer_ms, timer_ms + delay_ms])
        .flat_map(|edge_ms| {
            edge_ms.saturating_sub(EDGE_MARGIN_MS).max(1)..=edge_ms + EDGE_MARGIN_MS
        })
        .collect();
    let wait_ms = LONG_WAIT.as_millis() as u64;
    let takeover_ms = wait_ms - EDGE_MARGIN_MS..=wait_ms + delay_ms + EDGE_MARGIN_MS;
    let repeat_offset = |offset_ms| {
        let count = if takeover_ms.contains(&offset_ms) {
            TAKEOVER_WEIGHT
        } else {
            1
        };
        std::iter::repeat_n(Duration::from_millis(offset_ms), count)
    };
    offsets_ms.into_iter().flat_map(repeat_offset).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_step_through_every_timer_edge_with_and_without_a_rival() {
        let mut durations_ms = [Vec::new(), Vec::new()];
        for scenario in (778..778 + SWEEP_LENGTH)
            .step_by(2)
            .map(generate_sweep_scenario)
        {
            let has_rival = scenario.find_speakers().contains(&RIVAL);
            for event in &scenario.events {
                if let Action::Pause { duration } = event.action {
                    durations_ms[usize::from(has_rival)].push(duration.as_millis());
                }
            }
        }
        for timer_ms in DECISION_TIMERS.iter().map(Duration::as_millis) {
            let limit_ms = if timer_ms == LONG_WAIT.as_millis() {
                5
            } else {
                50
            };
            for expected_ms in timer_ms.saturating_sub(200)..=timer_ms + 200 {
                for durations_ms in &durations_ms {
                    let distances_ms = durations_ms.iter().map(|ms| ms.abs_diff(expected_ms));
                    assert!(
                        distances_ms.min().unwrap() <= limit_ms,
                        "no pause near {expected_ms} ms"
                    );
                }
            }
        }
    }
}
