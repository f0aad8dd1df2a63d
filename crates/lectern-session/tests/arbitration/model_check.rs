//! A bounded model check of the real `Floor`.
//!
//! A state is a whole network at a decision point: the start, a change of any station's view other than its silences, or
//! the end of a fault. At each one, the checker either starts any fault of the alphabet on a
//! target station or continues to the next. The monitor checks every event in between.
//! `docs/protocol-arbitration.md` lists the bounds.

use lectern_session::Floor;
use stateright::{Checker, Model, Property};

use crate::kept_slot::{RIVAL, build_full_seminar};
use crate::monitor::Violation;
use crate::network::{Network, SeminarAction};
use crate::random_faults::has_converged;
use crate::station::{Fault, MILLISECOND, Micros, SECOND};

const DEFAULT_FAULT_COUNT: usize = 2;
/// The time after the last fault within which the network must converge.
const CONVERGENCE_TIMEOUT: Micros = 10 * SECOND;

/// Faults and their milliseconds: each class of reception gap, and both sides of the 5 s limit.
const FAULTS: &[(Fault, i64)] = &[
    (Fault::CutDownlink, 200),
    (Fault::CutDownlink, 600),
    (Fault::CutDownlink, 7000),
    (Fault::CutUplink, 600),
    (Fault::CutUplink, 5400),
    (Fault::CutBoth, 7000),
    (Fault::Pause, 4900),
    (Fault::Pause, 5400),
    (Fault::Crash, 100),
    (Fault::Restart, 100),
    (Fault::Restart, 4900),
];

/// What the checker can start on a station.
#[derive(Clone, Copy)]
enum Event {
    /// A fault and its milliseconds.
    Fault(Fault, i64),
    Seminar(SeminarAction),
}

struct Arbitration {
    initial_network: Network,
    /// Every event that the checker may start, with its station's index. Each counts as a fault.
    alphabet: Vec<(usize, Event)>,
    max_fault_count: usize,
    /// The longest time between two decision points.
    max_step_ms: i64,
    /// A station that must never take the slot of a silent presenter.
    excluded_index: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    network: Network,
    fault_count: usize,
    last_event_time: Micros,
    /// Faults at one instant commute, so they start in alphabet order only.
    first_fault_index: usize,
    /// Whether the network converged. `None` until the run has ended.
    outcome: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    StartFault { alphabet_index: usize },
    Continue,
}

impl Arbitration {
    fn new(initial_network: Network, target_indices: [usize; 2], faults: &[(Fault, i64)]) -> Self {
        let alphabet = target_indices
            .iter()
            .flat_map(|&index| {
                faults
                    .iter()
                    .map(move |&(fault, duration_ms)| (index, Event::Fault(fault, duration_ms)))
            })
            .collect();
        let max_fault_count = std::env::var("LECTERN_MODEL_FAULTS")
            .map_or(DEFAULT_FAULT_COUNT, |count| count.parse().unwrap());
        Self {
            initial_network,
            alphabet,
            max_fault_count,
            max_step_ms: i64::MAX,
            excluded_index: None,
        }
    }

    fn with_actions(mut self, actions: &[(usize, SeminarAction)]) -> Self {
        let events = actions
            .iter()
            .map(|&(index, action)| (index, Event::Seminar(action)));
        self.alphabet.extend(events);
        self
    }

    fn run_checker(self) -> impl Checker<Self> {
        let thread_count = std::thread::available_parallelism().unwrap().get().min(4);
        self.checker().threads(thread_count).spawn_dfs().join()
    }

    fn assert_properties(self) {
        let checker = self.run_checker();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    /// Runs to the next decision point, or ends the run.
    fn advance_state(&self, state: &mut State) {
        let network = &mut state.network;
        let fault_ends: Vec<_> = network
            .stations
            .iter()
            .map(|station| station.get_fault_end())
            .collect();
        let next_fault_end = fault_ends
            .iter()
            .copied()
            .filter(|&time| time > network.now)
            .min();
        let deadline = fault_ends
            .into_iter()
            .fold(state.last_event_time, Micros::max)
            + CONVERGENCE_TIMEOUT;
        if next_fault_end.is_none() && (has_converged(network) || network.now >= deadline) {
            // Packets in flight could still undo the result.
            network.run_until(2 * network.delay_ms, |_| false);
            if has_converged(network) || network.now >= deadline {
                state.outcome = Some(has_converged(network));
            }
            return;
        }
        let views = Vec::from_iter(network.stations.iter().map(|station| station.view.clone()));
        let timeout_ms = (next_fault_end.unwrap_or(deadline) - network.now) / MILLISECOND + 1;
        network.run_until(timeout_ms.min(self.max_step_ms), |network| {
            let mut pairs = network.stations.iter().zip(&views);
            pairs.any(|(station, view)| {
                station.view.slots != view.slots
                    || station.view.presenter != view.presenter
                    || station.view.floor_status != view.floor_status
                    || station.view.presenter_status != view.presenter_status
            })
        });
    }
}

impl Model for Arbitration {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            network: self.initial_network.clone(),
            fault_count: 0,
            last_event_time: self.initial_network.now,
            first_fault_index: 0,
            outcome: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.outcome.is_some() || state.network.monitor.violation.is_some() {
            return;
        }
        actions.push(Action::Continue);
        if state.fault_count < self.max_fault_count {
            let indices = state.first_fault_index..self.alphabet.len();
            actions.extend(indices.map(|alphabet_index| Action::StartFault { alphabet_index }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::StartFault { alphabet_index } => {
                let network = &mut state.network;
                match self.alphabet[alphabet_index] {
                    (index, Event::Fault(fault, duration_ms)) => {
                        network.start_fault(index, fault, duration_ms)
                    }
                    (index, _) if network.now < network.stations[index].pause_end => return None,
                    (index, Event::Seminar(action)) => network.run_action(index, action),
                }
                state.last_event_time = network.now;
                state.fault_count += 1;
                state.first_fault_index = alphabet_index + 1;
            }
            Action::Continue => {
                state.first_fault_index = 0;
                self.advance_state(&mut state);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one sender per slot", |_, state| {
                !has_violation(state, Violation::TwoSenders)
            }),
            Property::always("one full-rate sender per slot", |_, state: &State| {
                !state.network.has_full_rate_overlap()
            }),
            Property::always("no full rate without echoes", |_, state| {
                !has_violation(state, Violation::FullRateWithoutEcho)
            }),
            Property::always("one followed sender per slot", |_, state| {
                !has_violation(state, Violation::TwoFollowed)
            }),
            Property::always("no short grant in a held slot", |_, state| {
                !has_violation(state, Violation::ShortGrantInHeldSlot)
            }),
            Property::always("one sender per time slot", |_, state| {
                !has_violation(state, Violation::TwoTimeSlots)
            }),
            Property::always("one presenter", |_, state| {
                !has_violation(state, Violation::TwoPresenters)
            }),
            Property::always("stable at the holder", |_, state| {
                !has_violation(state, Violation::EndedAtHolder)
            }),
            Property::always("stable at receivers", |_, state| {
                !has_violation(state, Violation::EndedAtReceiver)
            }),
            Property::always(
                "a silent presenter keeps its slot",
                |model: &Self, state: &State| {
                    model.excluded_index.is_none()
                        || state.network.presenter_slot_winner != model.excluded_index
                },
            ),
            Property::always("converges in time", |_, state: &State| {
                state.outcome != Some(false)
            }),
            Property::sometimes(
                "recovers from the most faults",
                |model: &Self, state: &State| {
                    state.outcome == Some(true) && state.fault_count == model.max_fault_count
                },
            ),
        ]
    }
}

fn has_violation(state: &State, expected: Violation) -> bool {
    state
        .network
        .monitor
        .violation
        .is_some_and(|(violation, _)| violation == expected)
}

/// Stations 3 and 4 ask for the only free slot.
fn build_slot_contention() -> Network {
    let mut network = Network::new(5, 1).with_holders(3);
    network.request_floors(3..5);
    network
}

/// Holders 0 and 1 ask for the presenter role.
fn build_presenter_contention() -> Network {
    let mut network = Network::new(3, 1).with_holders(2);
    network.run_command(0, Floor::request_presenter);
    network.run_command(1, Floor::request_presenter);
    network
}

#[test]
fn two_claimants_contend_for_the_last_slot() {
    Arbitration::new(build_slot_contention(), [3, 4], FAULTS).assert_properties();
}

#[test]
fn rival_waits_for_the_slot_and_role_of_a_presenter() {
    let mut network = Network::new(5, 1).with_holders(4);
    network.run_command(3, Floor::request_presenter);
    network.run_for(2000);
    network.run_command(4, Floor::request_floor);
    network.run_command(4, Floor::request_presenter);
    // No view changes while the rival waits and reserves, so this model needs periodic decision points.
    Arbitration {
        max_step_ms: 650,
        ..Arbitration::new(network, [3, 4], FAULTS)
    }
    .assert_properties();
}

#[test]
fn rival_that_asks_only_for_a_slot_leaves_a_silent_presenter_its_own() {
    for other_index in [RIVAL, 1] {
        Arbitration {
            max_step_ms: 1300,
            excluded_index: Some(RIVAL),
            ..Arbitration::new(build_full_seminar(5, 1), [0, other_index], FAULTS)
        }
        .assert_properties();
    }
}

#[test]
fn two_stations_ask_for_slot_and_role_on_a_silent_channel() {
    let mut network = Network::new(2, 1);
    for index in 0..2 {
        network.run_command(index, Floor::request_floor);
        network.run_command(index, Floor::request_presenter);
    }
    Arbitration::new(network, [0, 1], FAULTS).assert_properties();
}

#[test]
fn two_holders_contend_for_the_presenter_role() {
    Arbitration::new(build_presenter_contention(), [0, 1], FAULTS).assert_properties();
}

#[test]
fn presenter_hands_over_while_a_third_holder_waits() {
    let mut network = Network::new(3, 1).with_holders(3);
    network.run_command(0, Floor::request_presenter);
    network.run_for(2000);
    network.run_command(2, Floor::request_presenter);
    assert!(network.hand_over_presenter(0, 1));
    Arbitration::new(network, [0, 1], FAULTS).assert_properties();
}

/// Station 0 presents, and one slot is free.
fn build_seminar() -> Network {
    Network::new(5, 1).with_holders(3).with_presenter()
}

#[test]
fn short_grants_share_the_last_slot_with_a_speaker() {
    let mut network = build_seminar();
    network.run_action(3, SeminarAction::AskQuestion);
    let actions = [
        (4, SeminarAction::AskQuestion),
        (4, SeminarAction::RequestFloor),
        (4, SeminarAction::AcceptCall),
    ];
    // No view changes during a short grant, so there is a decision point in each of its three hops.
    Arbitration {
        max_step_ms: 280,
        ..Arbitration::new(network, [0, 3], FAULTS).with_actions(&actions)
    }
    .assert_properties();
}

#[test]
fn called_station_and_a_rival_contend_for_the_last_slot() {
    let mut network = build_seminar();
    network.run_action(3, SeminarAction::RequestFloor);
    network.run_action(4, SeminarAction::AcceptCall);
    let actions = [
        (3, SeminarAction::AskQuestion),
        (3, SeminarAction::ReturnAsPresenter),
        (0, SeminarAction::ToggleReservedSlot),
    ];
    Arbitration::new(network, [3, 4], FAULTS)
        .with_actions(&actions)
        .assert_properties();
}

/// The protocol assumes that a station which hears its echo hears its rivals too.
#[test]
fn checker_finds_violations_on_a_partitioned_channel() {
    let faults = [(Fault::Partition, 9000)];
    let checker = Arbitration::new(build_slot_contention(), [3, 4], &faults).run_checker();
    checker.assert_any_discovery("one sender per slot");
    let checker = Arbitration::new(build_presenter_contention(), [0, 1], &faults).run_checker();
    checker.assert_any_discovery("one presenter");
}
