//! Draws the channel, the users' actions and the faults of a random scenario.
//!
//! Each scenario enables a random subset of the actions, because rare combinations appear more
//! often that way than when every scenario mixes all of them.

use std::ops::Range;
use std::time::Duration;

use lectern_generator::{DeckKind, GENERATED_PAGE_COUNT, get_deck_content};
use lectern_trace::scenario::{
    Action, ChannelSettings, Collision, Disk, GeneratedContent, Link, PictureSize, Profile,
    Scenario, ScenarioEvent, ScreenContent, StationSet, StationSettings,
};
use lectern_types::limits::{
    MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_QUESTION_BYTES,
};
use lectern_types::{CodecChoice, MediaKind, MediaSet};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// The first grants on a silent channel begin at about this time.
const FIRST_GRANT_S: f64 = 5.0;
/// Time after the last event in which its consequences are checked.
const SETTLING_S: f64 = 6.0;

/// Just over the 3 s in which a new process must output every source.
const RESTART_INTERVAL: Duration = Duration::from_millis(3200);
const RESTARTING_RECEIVER_COUNT: u32 = 2;

/// The share of the scenarios that have decks.
const DECK_PROBABILITY: f64 = 0.3;

type DrawAction = fn(&mut Generator) -> Action;

/// Every scenario action but `set_slot_rate`, `show_page` and those of storage, questions and chairing, with its relative frequency.
const ACTIONS: [(DrawAction, u32); 15] = [
    (Generator::draw_floor_request, 5),
    (|_| Action::ReleaseFloor, 2),
    (|_| Action::RequestPresenter, 3),
    (
        |generator| Action::ReleasePresenter {
            to: generator.draw_optional(0.6, Generator::draw_station),
        },
        3,
    ),
    (Generator::draw_screen_change, 2),
    (
        |generator| Action::SetPlayoutDelay {
            playout_delay_ms: generator.choose_uniform(&[400, 670, 1000, 1000]),
        },
        1,
    ),
    (
        |generator| Action::MovePointer {
            rate_hz: generator.choose_uniform(&[1.0, 30.0, 60.0, 250.0, 1000.0]),
            duration: generator.draw_duration(0.1..15.0),
        },
        1,
    ),
    (
        |generator| Action::SetFocus {
            count: generator.draw_size(MAX_FOCUS_AREA_COUNT),
            label_bytes: generator.draw_size(MAX_LABEL_BYTES),
        },
        2,
    ),
    (
        |generator| Action::SetDescription {
            bytes: generator.draw_size(MAX_DESCRIPTION_BYTES),
        },
        2,
    ),
    (
        |generator| Action::Kill {
            restart_after: generator.draw_optional(0.8, Generator::draw_fault_duration),
            disk: Disk::Empty,
        },
        3,
    ),
    (
        |generator| Action::Start {
            clone_of: generator.draw_optional(0.5, Generator::draw_station),
            disk_of: None,
        },
        1,
    ),
    (
        |generator| Action::Pause {
            duration: generator.draw_fault_duration(),
        },
        4,
    ),
    (
        |generator| Action::Cut {
            duration: generator.draw_fault_duration(),
            link: generator.draw_link(),
        },
        6,
    ),
    (
        |generator| Action::Fade {
            duration: generator.draw_duration(0.05..0.7),
            link: generator.draw_link(),
        },
        2,
    ),
    (
        |generator| Action::SetLoss {
            loss_percent: generator.choose_uniform(&[0.0, 5.0, 10.0, 40.0, 80.0, 99.0, 100.0]),
            duration: generator.draw_fault_duration(),
        },
        2,
    ),
];

pub(super) fn build_floor_request(media: MediaSet, screen: Option<ScreenContent>) -> Action {
    Action::RequestFloor {
        media,
        camera: None,
        screen,
        is_live: None,
        input: None,
        hold: None,
    }
}

pub(super) struct Generator {
    pub rng: ChaCha8Rng,
    pub scenario: Scenario,
    /// The stations below this index request the floor at the start, and get most events.
    pub speaker_count: usize,
}

impl Generator {
    pub fn draw_channel(&mut self) -> ChannelSettings {
        let profile = self.choose_weighted(&[
            (Profile::Clear, 1),
            (Profile::Lossy, 1),
            (Profile::Rain, 4),
            (Profile::Storm, 2),
        ]);
        let rare_percents = [(0.0, 8), (1.0, 1), (5.0, 1)];
        let mut channel = ChannelSettings {
            slot_rate_kbps: self.choose_weighted(&[(5000, 3), (3750, 1)]),
            delay_ms: self.choose_weighted(&[(270.0, 2), (240.0, 1), (300.0, 1)]),
            jitter_ms: self.choose_weighted(&[(2.0, 6), (0.0, 1), (10.0, 1)]),
            duplicate_percent: self.choose_weighted(&rare_percents),
            reorder_percent: self.choose_weighted(&rare_percents),
            corrupt_percent: self.choose_weighted(&rare_percents),
            collision: self.choose_weighted(&[(Collision::Destroy, 2), (Collision::Capture, 1)]),
            ..profile.into()
        };
        if self.rng.random_bool(0.1) {
            channel.fade_ms = [self.choose_uniform(&[100.0, 400.0]); 2].into();
        }
        channel
    }

    pub fn draw_station_settings(&mut self) -> StationSettings {
        StationSettings {
            clock_drift_ppm: self.choose_weighted(&[(100.0, 4), (0.0, 1), (200.0, 1)]),
            clock_offset_s: self.choose_uniform(&[3600.0, 30.0, 1e6]),
            source_id_bits: self.choose_uniform(&[32, 2, 0]),
            playout_delay_ms: self.choose_weighted(&[(400, 6), (670, 1)]),
            codec: self.choose_uniform(&[CodecChoice::Av1, CodecChoice::H264]),
            ..StationSettings::default()
        }
    }

    pub fn add_initial_events(&mut self) {
        let spread_s = self.choose_uniform(&[0.001, 0.001, 3.0, 15.0]);
        let is_full_load = self.rng.random_bool(0.3);
        for station in 0..self.speaker_count {
            let time = self.draw_duration(0.0..spread_s);
            let mut request = self.draw_floor_request();
            if let (true, Action::RequestFloor { media, screen, .. }) = (is_full_load, &mut request)
            {
                (*media, *screen) = (MediaSet::ALL, Some(GeneratedContent::Motion.into()));
            }
            self.add_event(time, [station], request);
            if self.rng.random_bool(0.4) {
                self.add_event(time, [station], Action::RequestPresenter);
            }
        }
        for station in self.speaker_count..self.scenario.station_count {
            if self.rng.random_bool(0.4) {
                let (time, clone_of) = (
                    self.draw_event_time(),
                    self.draw_optional(0.4, Self::draw_station),
                );
                self.add_event(
                    time,
                    [station],
                    Action::Start {
                        clone_of,
                        disk_of: None,
                    },
                );
                self.add_optional_request(time, &[station]);
            }
        }
    }

    pub fn add_random_events(&mut self) {
        let mut actions = ACTIONS.to_vec();
        actions.retain(|_| self.rng.random_bool(0.6));
        actions.push(self.choose_uniform(&ACTIONS));
        let mut time = self.draw_event_time();
        for _ in 0..self.rng.random_range(1..=20) {
            // Many failures need a second event during the recovery from the first.
            time = if self.rng.random_bool(0.4) {
                time + self.draw_fault_duration()
            } else {
                self.draw_event_time()
            };
            let action = self.choose_weighted(&actions)(self);
            // The presenter is unknown in advance, so all speakers try, and all but one are refused.
            let stations = match action {
                Action::MovePointer { .. } | Action::SetFocus { .. } => {
                    (0..self.speaker_count).collect()
                }
                _ => self.draw_stations(),
            };
            let spread = self
                .draw_optional(0.2, Self::draw_fault_duration)
                .unwrap_or_default();
            if let Action::Kill {
                restart_after: Some(delay),
                ..
            } = action
            {
                self.add_optional_request(time + spread + delay, &stations);
            }
            self.scenario.events.push(ScenarioEvent {
                time,
                stations,
                spread,
                action,
            });
        }
    }

    pub fn add_questions(&mut self) {
        let mut askers = Vec::new();
        for _ in 0..self.choose_weighted(&[(0, 7), (1, 1), (4, 2)]) {
            let (time, stations) = (self.draw_event_time(), self.draw_stations());
            let action = Action::AskQuestion {
                bytes: self.draw_size(MAX_QUESTION_BYTES),
            };
            self.add_event(time, stations.iter().copied(), action);
            askers.push((time, stations));
        }
        for (ask_time, stations) in askers {
            // The askers withdraw, or the presenter, which is one of the speakers, dismisses.
            let speakers = (0..self.speaker_count).collect();
            let removers = self.choose_uniform(&[None, Some(stations), Some(speakers)]);
            let time = ask_time + self.draw_fault_duration();
            if let Some(stations) = removers {
                self.add_event(time, stations.iter().copied(), Action::RemoveQuestion);
            }
        }
    }

    /// Adds receivers that restart in turn, so that `late_join` is checked throughout the scenario.
    pub fn add_restarting_receivers(&mut self) {
        let first_station = self.scenario.station_count;
        self.scenario.station_count += RESTARTING_RECEIVER_COUNT as usize;
        let duration = self.scenario.duration;
        let times = (1..).map(|index| RESTART_INTERVAL * index / RESTARTING_RECEIVER_COUNT);
        let stations = (first_station..self.scenario.station_count).cycle();
        for (time, station) in times
            .take_while(|&time| time + RESTART_INTERVAL < duration)
            .zip(stations)
        {
            self.add_event(
                time,
                [station],
                Action::Kill {
                    restart_after: Some(Duration::ZERO),
                    disk: Disk::Empty,
                },
            );
        }
    }

    /// Adds a station that starts at `time` and requests the floor for audio.
    pub fn add_speaker(&mut self, time: Duration) {
        let station = self.scenario.station_count;
        self.scenario.station_count += 1;
        let media = MediaSet::from_iter([MediaKind::Audio]);
        self.add_event(
            time,
            [station],
            Action::Start {
                clone_of: None,
                disk_of: None,
            },
        );
        self.add_event(time, [station], build_floor_request(media, None));
    }

    fn add_optional_request(&mut self, time: Duration, stations: &[usize]) {
        if let Some(request) = self.draw_optional(0.5, Self::draw_floor_request) {
            self.add_event(time, stations.iter().copied(), request);
        }
    }

    pub fn add_event(
        &mut self,
        time: Duration,
        stations: impl IntoIterator<Item = usize>,
        action: Action,
    ) {
        let stations = stations.into_iter().collect();
        self.scenario.events.push(ScenarioEvent {
            time,
            stations,
            spread: Duration::ZERO,
            action,
        });
    }

    /// Replaces the generated slides of some scenarios by decks, and adds jumps and quick presses.
    pub fn add_decks(&mut self) {
        if !self.rng.random_bool(DECK_PROBABILITY) {
            return;
        }
        for index in 0..self.scenario.events.len() {
            let kind = self.choose_uniform(&[DeckKind::Ordinary, DeckKind::Dense]);
            let is_live_deck = self.rng.random_bool(0.05);
            let event = &mut self.scenario.events[index];
            let (Action::RequestFloor {
                screen, is_live, ..
            }
            | Action::SetScreen {
                screen, is_live, ..
            }) = &mut event.action
            else {
                continue;
            };
            if !screen.as_ref().is_none_or(|screen| {
                GeneratedContent::try_from(screen).is_ok_and(|content| !content.is_moving())
            }) {
                continue;
            }
            (*screen, *is_live) = (Some(get_deck_content(kind)), Some(is_live_deck));
            let (start_time, stations) = (event.time, event.stations.clone());
            for _ in 0..self.rng.random_range(0..3) {
                let mut time = self.draw_event_time().max(start_time);
                for _ in 0..self.choose_uniform(&[1, 10]) {
                    let page = self.rng.random_range(1..=GENERATED_PAGE_COUNT);
                    self.add_event(time, stations.iter().copied(), Action::ShowPage { page });
                    time += self.draw_duration(0.01..0.4);
                }
            }
        }
    }

    pub fn draw_floor_request(&mut self) -> Action {
        let random_media = MediaSet::from_bits(self.rng.random());
        Action::RequestFloor {
            media: self.choose_uniform(&[MediaSet::ALL, random_media]),
            camera: None,
            screen: self.draw_optional(0.7, Self::draw_screen_content),
            is_live: None,
            input: None,
            hold: self.draw_optional(0.3, |generator| generator.draw_duration(0.1..15.0)),
        }
    }

    fn draw_screen_change(&mut self) -> Action {
        let sizes =
            [(1920, 1080), (801, 1003)].map(|(width, height)| PictureSize { width, height });
        Action::SetScreen {
            screen: self.draw_optional(0.8, Self::draw_screen_content),
            size: self.draw_optional(0.2, |generator| generator.choose_uniform(&sizes)),
            slide_s: self
                .draw_optional(0.3, |generator| generator.choose_uniform(&[0.3, 1.0, 5.0])),
            is_live: None,
        }
    }

    fn draw_screen_content(&mut self) -> ScreenContent {
        let names = ["slides", "static", "scroll", "motion", "noise", "off"];
        self.choose_uniform(&names).to_owned().into()
    }

    pub fn draw_link(&mut self) -> Link {
        self.choose_uniform(&[Link::Down, Link::Up, Link::Both])
    }

    pub fn draw_station(&mut self) -> usize {
        let count =
            self.choose_weighted(&[(self.speaker_count, 1), (self.scenario.station_count, 1)]);
        self.rng.random_range(0..count)
    }

    pub fn draw_stations(&mut self) -> StationSet {
        match self.rng.random_range(0..20) {
            0 => (0..self.scenario.station_count).collect(),
            1 => (0..self.speaker_count).collect(),
            2..6 => (0..3).map(|_| self.draw_station()).collect(),
            _ => StationSet::from_iter([self.draw_station()]),
        }
    }

    pub fn draw_event_time(&mut self) -> Duration {
        let start_s = self.choose_weighted(&[(FIRST_GRANT_S, 3), (0.0, 1)]);
        self.draw_duration(start_s..self.get_event_deadline().as_secs_f64())
    }

    /// Returns the time from which a scenario only settles.
    pub fn get_event_deadline(&self) -> Duration {
        self.scenario.duration - Duration::from_secs_f64(SETTLING_S)
    }

    /// Favours lengths near the round trip and near the 5 s after which a silent holder loses its grant.
    pub fn draw_fault_duration(&mut self) -> Duration {
        let seconds = self.choose_weighted(&[
            (0.001..0.6, 3),
            (0.6..4.4, 3),
            (4.4..6.5, 3),
            (6.5..15.0, 2),
        ]);
        self.draw_duration(seconds)
    }

    /// Returns whole milliseconds, which keep the scenario file readable.
    pub fn draw_duration(&mut self, seconds: Range<f64>) -> Duration {
        Duration::from_millis((self.rng.random_range(seconds) * 1000.0) as u64)
    }

    /// Returns 0, `limit` or a log-uniform value between them.
    pub fn draw_size(&mut self, limit: usize) -> usize {
        let size = (limit as f64).powf(self.rng.random()) as usize;
        self.choose_weighted(&[(0, 1), (size, 6), (limit, 2)])
    }

    pub fn draw_optional<T>(
        &mut self,
        probability: f64,
        draw: impl FnOnce(&mut Self) -> T,
    ) -> Option<T> {
        self.rng.random_bool(probability).then(|| draw(self))
    }

    pub fn choose_uniform<T: Clone>(&mut self, values: &[T]) -> T {
        values
            .choose(&mut self.rng)
            .expect("`values` is not empty")
            .clone()
    }

    pub fn choose_weighted<T: Clone>(&mut self, choices: &[(T, u32)]) -> T {
        let choice = choices.choose_weighted(&mut self.rng, |choice| choice.1);
        choice.expect("`choices` has a positive weight").0.clone()
    }
}
