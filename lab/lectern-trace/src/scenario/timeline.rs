//! Expands a scenario's events into timed steps of single stations.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::content::{self, Stream};
use super::deck::{PageTarget, build_station_settings, is_deck};
use super::task::{StationState, Task, Trigger};
use super::{
    Action, Disk, LinkFault, Refusal, Scenario, ScreenSettings, StationSetup, Step, TimedStep,
};

const DESCRIPTION_LINE_BYTES: usize = 56;

/// The steps of a scenario in execution order. It has no clock: times count from time 0.
///
/// The timeline tracks which stations run, and schedules restarts, resumptions and the releases of
/// `hold_s`. A user action on a paused station is deferred until it resumes, except for pointer
/// positions and a console's confirmations, which are skipped.
pub struct Timeline {
    scenario: Scenario,
    /// Keyed by time, priority (0 first) and insertion order.
    queue: BTreeMap<(Duration, u8, u64), Task>,
    insertion_count: u64,
    stations: Vec<StationState>,
    initial_stations: Vec<(usize, StationSetup)>,
}

impl Timeline {
    /// Draws the spreads and queues every event.
    pub fn new(scenario: &Scenario) -> Self {
        let mut timeline = Self {
            scenario: scenario.clone(),
            queue: BTreeMap::new(),
            insertion_count: 0,
            stations: (0..scenario.station_count)
                .map(|original_index| StationState {
                    original_index,
                    ..StationState::default()
                })
                .collect(),
            initial_stations: Vec::new(),
        };
        (timeline.scenario.events).extend(scenario.draw_outage_events());
        for event_index in 0..timeline.scenario.events.len() {
            timeline.queue_event(event_index);
        }
        for station_index in find_initial_stations(scenario) {
            timeline.stations[station_index].start_process();
            let setup = scenario.draw_station_setup(station_index, station_index, 0);
            timeline.initial_stations.push((station_index, setup));
        }
        timeline
    }

    /// Returns the stations that the driver starts before time 0.
    pub fn initial_stations(&self) -> &[(usize, StationSetup)] {
        &self.initial_stations
    }

    /// Returns when to call [`Self::poll_step`] next, unless nothing is due before the run ends.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let (&(time, ..), _) = self.queue.first_key_value()?;
        (time < self.scenario.duration).then_some(time)
    }

    /// Returns the next step that is due at `now`.
    pub fn poll_step(&mut self, now: Duration) -> Option<TimedStep> {
        while self.poll_timeout()? <= now {
            let ((time, ..), task) = self.queue.pop_first()?;
            self.queue_next_sample(time, &task);
            if self.skip_or_defer_task(&task) {
                continue;
            }
            let refusal = self.find_refusal(&task);
            let mut step = self.build_step(&task);
            let previous_screen = build_station_settings(&self.stations[task.station_index].screen);
            if refusal.is_none() {
                self.apply_step(time, &task, &step);
            }
            if let Step::SetScreen(settings) = &mut step {
                *settings = build_station_settings(settings);
                // An open deck keeps its page.
                if is_deck(settings) && *settings == previous_screen {
                    continue;
                }
            }
            return Some(TimedStep {
                time,
                station_index: task.station_index,
                event_index: task.event_index,
                step,
                refusal,
            });
        }
        None
    }

    /// Reports that the station holds a slot at `now`. The first report after a request with
    /// `hold_s` schedules the release; any other has no effect.
    pub fn handle_grant(&mut self, station_index: usize, now: Duration) {
        if let Some((hold, release)) = self.stations[station_index].pending_release.take() {
            self.queue_task(now + hold, release);
        }
    }

    fn queue_task(&mut self, time: Duration, task: Task) {
        self.insertion_count += 1;
        self.queue.insert((time, 1, self.insertion_count), task);
    }

    /// Queues the consequence of an earlier event, which precedes the events scripted for `time`.
    fn queue_urgent_task(&mut self, time: Duration, task: Task) {
        self.insertion_count += 1;
        self.queue.insert((time, 0, self.insertion_count), task);
    }

    fn queue_event(&mut self, event_index: usize) {
        let event = self.scenario.events[event_index].clone();
        // The draws depend on the event's time and not on its index. Events with equal times and
        // spreads therefore keep their file order, and removing one event moves no other.
        let key = event.time.as_nanos() as u64;
        for &station_index in event.stations.iter() {
            let mut rng =
                content::create_rng(self.scenario.seed, Stream::Event, station_index, key);
            let time = event.time + event.spread.mul_f64(rng.random());
            let task = Task {
                station_index,
                event_index,
                content_seed: rng.random(),
                action: event.action.clone(),
                trigger: Trigger::Scripted,
            };
            if let Action::RequestFloor {
                screen, is_live, ..
            } = event.action.clone()
                && (screen.is_some() || is_live.is_some())
            {
                let action = Action::SetScreen {
                    screen,
                    size: None,
                    slide_s: None,
                    is_live,
                };
                self.queue_task(
                    time,
                    Task {
                        action,
                        trigger: Trigger::FloorRequest,
                        ..task
                    },
                );
            }
            if let Action::RequestFloor {
                camera: Some(camera),
                ..
            } = event.action.clone()
            {
                self.queue_task(
                    time,
                    Task {
                        action: Action::SetCamera { camera },
                        trigger: Trigger::FloorRequest,
                        ..task
                    },
                );
            }
            self.queue_task(time, task);
        }
    }

    /// Replaces the station's pending page turn by one `slide_s` after `time`, if it has a deck.
    fn queue_page_end(&mut self, time: Duration, task: &Task) {
        let station = &mut self.stations[task.station_index];
        station.turn_number += 1;
        if is_deck(&station.screen) {
            let turn = Task {
                action: Action::ShowPage { page: 0 },
                trigger: Trigger::PageEnd(station.turn_number),
                ..*task
            };
            let slide_duration = Duration::from_secs_f64(station.screen.slide_s);
            self.queue_task(time + slide_duration, turn);
        }
    }

    fn queue_next_sample(&mut self, time: Duration, task: &Task) {
        let Some((rate_hz, duration)) = task.action.get_repetition() else {
            return;
        };
        let interval = Duration::from_secs_f64(1.0 / rate_hz);
        let next_index = task.sample_index() + 1;
        if (next_index as f64) < duration.as_secs_f64() * rate_hz {
            let trigger = Trigger::Sample(next_index);
            self.queue_task(
                time + interval,
                Task {
                    trigger,
                    ..task.clone()
                },
            );
        }
    }

    /// Returns whether `task` yields no step now, queueing it again if it waits for a resumption.
    fn skip_or_defer_task(&mut self, task: &Task) -> bool {
        let station = &self.stations[task.station_index];
        let is_current = match task.trigger {
            Trigger::Scripted => true,
            Trigger::FloorRequest | Trigger::Sample(_) => station.is_running,
            Trigger::PauseEnd(start_count) => {
                station.is_running && station.start_count == start_count
            }
            Trigger::PageEnd(turn_number) => station.turn_number == turn_number,
            Trigger::HoldEnd(request_number) => station.request_number == request_number,
        };
        let Some(resume_time) = station
            .resume_time
            .filter(|_| is_current && task.action.is_user_action())
        else {
            return !is_current;
        };
        if task.action.get_repetition().is_none() {
            self.queue_urgent_task(resume_time, task.clone());
        }
        true
    }

    fn find_refusal(&self, task: &Task) -> Option<Refusal> {
        let station = &self.stations[task.station_index];
        match (&task.action, task.trigger) {
            (action, _) if action.is_link_fault() || action.is_host_action() => None,
            (Action::Start { .. }, _) => station.is_running.then_some(Refusal::AlreadyRunning),
            _ if !station.is_running => Some(Refusal::NotRunning),
            (action, _) if action.requires_uplink() => (self.scenario.stations)
                .is_receive_only(task.station_index)
                .then_some(Refusal::ReceiveOnly),
            (Action::Pause { .. }, Trigger::Scripted) => {
                station.resume_time.map(|_| Refusal::AlreadyPaused)
            }
            _ => None,
        }
    }

    fn build_step(&self, task: &Task) -> Step {
        let station = &self.stations[task.station_index];
        let rng = &mut ChaCha8Rng::seed_from_u64(task.content_seed);
        match task.action.clone() {
            Action::RequestFloor { media, .. } => Step::RequestFloor(media),
            Action::ReleaseFloor => Step::ReleaseFloor,
            Action::SetCamera { camera } => Step::SetCamera(camera),
            Action::RequestPresenter => Step::RequestPresenter,
            Action::ReleasePresenter { to } => {
                to.map_or(Step::ReleasePresenter, Step::HandOverPresenter)
            }
            Action::SetScreen {
                screen,
                size,
                slide_s,
                is_live,
            } => Step::SetScreen(ScreenSettings {
                screen: screen.unwrap_or_else(|| station.screen.screen.clone()),
                size: size.unwrap_or(station.screen.size),
                slide_s: slide_s.unwrap_or(station.screen.slide_s),
                is_live: is_live.unwrap_or(station.screen.is_live),
            }),
            Action::ShowPage { .. } if matches!(task.trigger, Trigger::PageEnd(_)) => {
                Step::TurnPage(PageTarget::Next)
            }
            Action::ShowPage { page } => Step::TurnPage(PageTarget::Number(page)),
            Action::MovePointer { rate_hz, .. } => {
                let elapsed = Duration::from_secs_f64(task.sample_index() as f64 / rate_hz);
                Step::SetPointer(content::generate_pointer_position(rng, elapsed))
            }
            Action::SetFocus { count, label_bytes } => Step::SetFocus(
                (0..count)
                    .map(|_| content::generate_focus_area(rng, label_bytes))
                    .collect(),
            ),
            Action::SetDescription { bytes } => {
                Step::SetDescription(content::generate_text(rng, bytes, DESCRIPTION_LINE_BYTES))
            }
            Action::AskQuestion { bytes } => {
                Step::AskQuestion(content::generate_text(rng, bytes, usize::MAX))
            }
            Action::RemoveQuestion => Step::RemoveQuestion,
            Action::SendFile { file, repeat } => Step::SendFile(file, repeat),
            Action::Seminar(action) => Step::Seminar(action, task.content_seed),
            Action::SetPlayoutDelay { playout_delay_ms } => {
                Step::SetPlayoutDelay(Duration::from_millis(playout_delay_ms.into()))
            }
            Action::Kill { .. } => Step::Kill,
            Action::ShutDown { .. } => Step::ShutDown,
            Action::Reboot => Step::Reboot,
            Action::StepClock { step_s } => Step::StepClock(step_s),
            Action::SaveDisk => Step::SaveDisk,
            Action::Start { clone_of, disk_of } => {
                let original_index =
                    self.stations[clone_of.unwrap_or(task.station_index)].original_index;
                Step::Start(StationSetup {
                    disk: disk_of.map_or(station.disk, Disk::CopyOf),
                    ..self.scenario.draw_station_setup(
                        task.station_index,
                        original_index,
                        station.start_count,
                    )
                })
            }
            Action::Pause { .. } if matches!(task.trigger, Trigger::PauseEnd(_)) => Step::Resume,
            Action::Pause { .. } => Step::Pause,
            Action::Cut { duration, link } => Step::LinkFault(LinkFault::Cut(link), duration),
            Action::Fade { duration, link } => Step::LinkFault(LinkFault::Fade(link), duration),
            Action::SetLoss {
                loss_percent,
                duration,
            } => Step::LinkFault(LinkFault::Loss(loss_percent), duration),
            Action::SetSlotRate {
                slot_rate_kbps,
                duration,
            } => Step::LinkFault(LinkFault::SlotRate(slot_rate_kbps), duration),
        }
    }

    /// Updates the station's state for an accepted step, and queues the step that follows from it.
    fn apply_step(&mut self, time: Duration, task: &Task, step: &Step) {
        if let Action::Start {
            clone_of: Some(index),
            ..
        } = task.action
        {
            self.stations[task.station_index].original_index = self.stations[index].original_index;
        }
        let station = &mut self.stations[task.station_index];
        let derive_task = |action, trigger| Task {
            action,
            trigger,
            ..*task
        };
        match (step, &task.action) {
            (Step::Start(_), _) => station.start_process(),
            (Step::Resume, _) => station.resume_time = None,
            (Step::SetScreen(settings), _) => {
                station.screen = settings.clone();
                self.queue_page_end(time, task);
            }
            (Step::TurnPage(_), _) => self.queue_page_end(time, task),
            (Step::ReleaseFloor, _) => station.end_request(),
            (_, Action::RequestFloor { hold, .. }) => {
                station.end_request();
                let release = derive_task(
                    Action::ReleaseFloor,
                    Trigger::HoldEnd(station.request_number),
                );
                station.pending_release = hold.map(|hold| (hold, release));
            }
            (_, &Action::Pause { duration }) => {
                station.resume_time = Some(time + duration);
                let trigger = Trigger::PauseEnd(station.start_count);
                self.queue_urgent_task(time + duration, derive_task(task.action.clone(), trigger));
            }
            (_, &(Action::Kill { restart_after, .. } | Action::ShutDown { restart_after })) => {
                station.disk = match task.action {
                    Action::Kill { disk, .. } => disk,
                    _ => Disk::Own,
                };
                station.end_process();
                if let Some(delay) = restart_after {
                    self.queue_urgent_task(
                        time + delay,
                        derive_task(
                            Action::Start {
                                clone_of: None,
                                disk_of: None,
                            },
                            Trigger::Scripted,
                        ),
                    );
                }
            }
            _ => {}
        }
    }
}

impl Scenario {
    /// Returns, by station index, whether the station starts before the run ends.
    pub fn find_started_stations(&self) -> Vec<bool> {
        let timeline = Timeline::new(self);
        let mut is_started: Vec<_> = timeline
            .stations
            .iter()
            .map(|station| station.is_running)
            .collect();
        for (_, task) in timeline.queue.range(..(self.duration, 0, 0)) {
            is_started[task.station_index] |= matches!(task.action, Action::Start { .. });
        }
        is_started
    }
}

/// Returns the stations whose earliest event, if any, is not `start`.
fn find_initial_stations(scenario: &Scenario) -> impl Iterator<Item = usize> {
    let mut events = Vec::from_iter(&scenario.events);
    events.sort_by_key(|event| event.time);
    let mut is_initial = vec![true; scenario.station_count];
    for event in events.into_iter().rev() {
        for &station_index in event.stations.iter() {
            is_initial[station_index] = !matches!(event.action, Action::Start { .. });
        }
    }
    (0..scenario.station_count).filter(move |&index| is_initial[index])
}
