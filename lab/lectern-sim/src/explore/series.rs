//! Random series of seminars without media, whose gaps and outages end near the timeouts of 45 s and 15 minutes.

use std::ops::Range;
use std::time::Duration;

use lectern_trace::scenario::{Action, Disk, Link, Profile, Scenario, SeminarAction};
use lectern_types::{MediaSet, PollPhase};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::{Generator, build_floor_request};

/// The time in which a station takes the presenter role on a silent channel.
const ROLE_DELAY_S: f64 = 8.0;
/// Over the 25 s in which an entry must return, or disappear.
const SETTLING_S: f64 = 36.0;
/// The lengths of the gaps between presenters and of timed outages, with their relative frequencies.
const GAPS_S: [(Range<f64>, u32); 6] = [
    (0.1..3.0, 4),
    (3.0..30.0, 2),
    (30.0..55.0, 5),
    (55.0..120.0, 4),
    (870.0..950.0, 2),
    (950.0..1100.0, 2),
];

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Cut(Link),
    Pause,
    Kill(Disk),
    ShutDown,
}

struct Series {
    generator: Generator,
    time: Duration,
    presenter: usize,
    /// Each station's current fault, and when it began.
    faults: Vec<Option<(Fault, Duration)>>,
    /// A station that has no fault, so that one station has heard everything.
    witness: Option<usize>,
    has_clock_steps: bool,
}

/// Returns the series of seminars of `seed`.
pub fn generate_series_scenario(seed: u64) -> Scenario {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let station_count = rng.random_range(3..=5);
    let mut series = Series {
        time: Duration::ZERO,
        presenter: 0,
        faults: vec![None; station_count],
        witness: rng.random_bool(0.5).then_some(station_count - 1),
        has_clock_steps: rng.random_bool(0.4),
        generator: Generator {
            scenario: Scenario::new(seed, Duration::ZERO, station_count),
            speaker_count: station_count,
            rng,
        },
    };
    let generator = &mut series.generator;
    let profiles = [Profile::Clear, Profile::Lossy, Profile::Rain];
    generator.scenario.channel = generator.choose_uniform(&profiles).into();
    generator.scenario.stations.clock_offset_s =
        generator.choose_uniform(&[0.0, 1.0, 30.0, 3600.0]);
    series.take_role();
    (0..station_count).for_each(|station| series.use_channel(station));
    for _ in 0..series.generator.rng.random_range(2..=4) {
        series.add_activity();
        series.leave_role();
        series.take_role();
    }
    series.add_activity();
    (0..station_count).for_each(|station| series.end_fault(station));
    series.advance_time(3.0..4.0);
    (0..station_count).for_each(|station| series.use_channel(station));
    let mut scenario = series.generator.scenario;
    scenario.duration = series.time + Duration::from_secs_f64(SETTLING_S);
    scenario.events.sort_by_key(|event| event.time);
    scenario
}

impl Series {
    fn draw_bool(&mut self, probability: f64) -> bool {
        self.generator.rng.random_bool(probability)
    }

    fn advance_time(&mut self, seconds: Range<f64>) {
        self.time += self.generator.draw_duration(seconds);
    }

    fn add_action(&mut self, station: usize, action: Action) {
        self.generator.add_event(self.time, [station], action);
    }

    fn add_chair_action(&mut self, action: SeminarAction) {
        self.add_action(self.presenter, Action::Seminar(action));
    }

    fn draw_campus(&mut self) -> usize {
        let count = self.faults.len();
        (self.presenter + self.generator.rng.random_range(1..count)) % count
    }

    fn use_channel(&mut self, station: usize) {
        self.advance_time(0.01..0.5);
        self.add_action(station, Action::AskQuestion { bytes: 20 });
    }

    fn take_role(&mut self) {
        if self.draw_bool(0.65) {
            self.presenter = self.draw_campus();
        }
        self.end_fault(self.presenter);
        self.advance_time(0.01..1.0);
        self.add_action(
            self.presenter,
            build_floor_request(MediaSet::default(), None),
        );
        self.add_action(self.presenter, Action::RequestPresenter);
        self.advance_time(ROLE_DELAY_S..ROLE_DELAY_S + 1.0);
        // A presenter that was interrupted after an end goes on announcing that.
        self.add_chair_action(SeminarAction::StartSeminar);
    }

    fn add_activity(&mut self) {
        let is_settled = self.draw_bool(0.3);
        for _ in 0..self.generator.rng.random_range(4..=16) {
            self.advance_time(0.05..2.0);
            let campus = self.draw_campus();
            let phases = [
                PollPhase::Closed,
                PollPhase::Published,
                PollPhase::Published,
                PollPhase::Removed,
            ];
            let phase = self.generator.choose_uniform(&phases);
            match self.generator.rng.random_range(0..32) {
                0..5 => self.use_channel(campus),
                5..9 => self.add_chair_action(SeminarAction::ReplyToQuestion { bytes: 20 }),
                9..11 => self.add_action(self.presenter, Action::SetDescription { bytes: 20 }),
                11..14 => self.add_chair_action(SeminarAction::OpenPoll { option_count: 4 }),
                14..19 => self.add_action(
                    campus,
                    Action::Seminar(SeminarAction::AnswerPoll { vote_count: 3 }),
                ),
                19..21 => self.add_chair_action(SeminarAction::SetPollPhase { phase }),
                21 => self.add_action(self.presenter, Action::RemoveQuestion),
                22 => self.add_action(campus, Action::RemoveQuestion),
                23 => self.add_chair_action(SeminarAction::UndoDismissal),
                24 if self.has_clock_steps => {
                    let station = self.generator.draw_station();
                    self.step_clock(station);
                }
                _ => self.toggle_fault(campus),
            }
        }
        if is_settled {
            // A campus's outage can outlast a timeout while the seminar goes on.
            let gap_s = self
                .generator
                .choose_weighted(&[(SETTLING_S..60.0, 30), (880.0..960.0, 1)]);
            self.advance_time(gap_s);
        }
    }

    /// Ends the presenter's role or its seminar, and passes the time until the next presenter.
    fn leave_role(&mut self) {
        self.advance_time(0.05..3.0);
        let is_ended = self.draw_bool(0.35);
        if is_ended {
            self.add_chair_action(SeminarAction::EndSeminar);
            self.advance_time(0.05..5.0);
            if self.draw_bool(0.25) {
                self.add_chair_action(SeminarAction::StartSeminar);
                self.add_activity();
            }
        }
        let (presenter, guest) = (self.presenter, self.draw_campus());
        let has_guest = self.faults[guest].is_none() && self.draw_bool(0.2);
        if has_guest {
            self.add_action(guest, build_floor_request(MediaSet::default(), None));
            self.advance_time(2.0..3.0);
        }
        let is_released = Some(presenter) == self.witness || self.draw_bool(0.5);
        if is_released {
            self.add_action(presenter, Action::ReleaseFloor);
        }
        let gap_s = self.generator.choose_weighted(&GAPS_S);
        let gap = self.generator.draw_duration(gap_s);
        if !is_released {
            self.toggle_fault(presenter);
            // A presenter that returns from a cut or a pause goes on by itself.
            if matches!(
                self.faults[presenter],
                Some((Fault::Cut(_) | Fault::Pause, _))
            ) {
                self.time += gap;
                self.end_fault(presenter);
                self.advance_time(ROLE_DELAY_S..2.0 * ROLE_DELAY_S);
                if has_guest {
                    self.add_action(guest, Action::ReleaseFloor);
                }
                return self.leave_role();
            }
        }
        let (start_time, end_time) = (self.time, self.time + gap);
        if has_guest {
            let talk = self.generator.draw_duration(0.0..120.0).min(gap);
            (self.generator).add_event(start_time + talk, [guest], Action::ReleaseFloor);
        }
        for _ in 0..self.generator.rng.random_range(0..=4) {
            let remaining_s = (end_time - self.time).as_secs_f64().max(0.002);
            let max_step_s = self
                .generator
                .choose_uniform(&[remaining_s, remaining_s.min(5.0)]);
            self.advance_time(0.001..max_step_s);
            let station = self.generator.draw_station();
            match self.draw_bool(0.25) {
                true => self.use_channel(station),
                false => self.toggle_fault(station),
            }
            if self.time >= end_time {
                return;
            }
        }
        self.time = end_time;
    }

    fn step_clock(&mut self, station: usize) -> f64 {
        let step_s = self
            .generator
            .choose_uniform(&[-7200.0, -900.0, -60.0, 60.0, 900.0, 7200.0]);
        self.add_action(station, Action::StepClock { step_s });
        step_s
    }

    fn toggle_fault(&mut self, station: usize) {
        if self.faults[station].is_some() {
            self.end_fault(station);
            if self.draw_bool(0.5) {
                self.use_channel(station);
            }
        } else if Some(station) != self.witness {
            let fault = self.generator.choose_weighted(&[
                (Fault::Cut(Link::Down), 2),
                (Fault::Cut(Link::Up), 1),
                (Fault::Cut(Link::Both), 3),
                (Fault::Pause, 2),
                (Fault::Kill(Disk::Own), 4),
                (Fault::Kill(Disk::Empty), 1),
                (Fault::ShutDown, 5),
            ]);
            self.faults[station] = Some((fault, self.time));
        }
    }

    /// Adds the event of the station's current fault, whose length is now known.
    fn end_fault(&mut self, station: usize) {
        let Some((fault, start_time)) = self.faults[station].take() else {
            return;
        };
        self.advance_time(0.01..0.5);
        let is_stopped = matches!(fault, Fault::Kill(_) | Fault::ShutDown);
        if is_stopped && self.draw_bool(0.5) {
            self.add_action(station, Action::Reboot);
            if self.has_clock_steps && self.draw_bool(0.6) {
                // The host boots with a wrong clock, and may correct it later.
                let step_s = -self.step_clock(station);
                let delay = self
                    .generator
                    .draw_optional(0.7, |generator| generator.draw_duration(0.5..40.0));
                if let Some(delay) = delay {
                    (self.generator).add_event(
                        self.time + delay,
                        [station],
                        Action::StepClock { step_s },
                    );
                }
            }
            self.advance_time(0.01..0.1);
        }
        let duration = self.time - start_time;
        let restart_after = Some(duration);
        let action = match fault {
            Fault::Cut(link) => Action::Cut { duration, link },
            Fault::Pause => Action::Pause { duration },
            Fault::Kill(disk) => Action::Kill {
                restart_after,
                disk,
            },
            Fault::ShutDown => Action::ShutDown { restart_after },
        };
        self.generator.add_event(start_time, [station], action);
    }
}
