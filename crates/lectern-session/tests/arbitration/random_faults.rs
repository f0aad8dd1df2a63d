//! Dense random mixes of commands and faults, followed by a recovery period.

use lectern_session::Floor;
use lectern_types::{FloorStatus, PresenterStatus};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::network::{Network, SeminarAction};
use crate::station::{Fault, Station};

const STATION_COUNT: usize = 7;
const ACTION_COUNT: usize = 150;
const DEFAULT_SEED_COUNT: u64 = 200;

/// What a test does after each random action.
type ExtraAction = fn(&mut Network, &mut ChaCha8Rng);

fn apply_random_action(network: &mut Network, generator: &mut ChaCha8Rng) {
    const FAULTS: [Fault; 5] = [
        Fault::CutDownlink,
        Fault::CutUplink,
        Fault::CutBoth,
        Fault::Pause,
        Fault::Crash,
    ];
    let index = generator.random_range(0..STATION_COUNT);
    if network.now < network.stations[index].pause_end {
        return;
    }
    match generator.random_range(0..20) {
        0..4 => network.run_command(index, Floor::request_floor),
        4 => network.run_command(index, Floor::release_floor),
        5..7 => network.run_command(index, Floor::request_presenter),
        7 => network.run_command(index, Floor::release_presenter),
        8 => _ = network.hand_over_presenter(index, generator.random_range(0..STATION_COUNT)),
        9..12 => network.start_fault(
            index,
            *FAULTS.choose(generator).unwrap(),
            generator.random_range(500..10_000),
        ),
        _ => network.start_fault(
            index,
            *FAULTS[..2].choose(generator).unwrap(),
            generator.random_range(100..600),
        ),
    }
}

fn apply_seminar_action(network: &mut Network, generator: &mut ChaCha8Rng) {
    let index = generator.random_range(0..STATION_COUNT);
    if network.now < network.stations[index].pause_end {
        return;
    }
    match generator.random_range(0..20) {
        0..10 => network.run_action(index, SeminarAction::AskQuestion),
        10 => network.run_action(index, SeminarAction::AcceptCall),
        11 => network.run_action(index, SeminarAction::ToggleReservedSlot),
        12..16 if !network.is_presenting(index) => network.run_command(index, Floor::release_floor),
        _ => {}
    }
}

/// Most restarts are quick enough to resume, and some hit a process that has not yet been asked to.
fn apply_restart(network: &mut Network, generator: &mut ChaCha8Rng) {
    let index = generator.random_range(0..STATION_COUNT);
    let max_delay_ms = *[300, 5500].choose(generator).unwrap();
    if generator.random_ratio(1, 3) {
        network.start_fault(
            index,
            Fault::Restart,
            generator.random_range(0..max_delay_ms),
        );
    }
}

/// Returns whether the stations agree, and every request and question that can be served has been.
pub fn has_converged(network: &Network) -> bool {
    let views = || network.stations.iter().map(|station| &station.view);
    let sender_count = network.count_senders();
    let is_slot_kept = network.last_presenter.is_some_and(|presenter| {
        let mut grants = network.stations.iter().filter_map(Station::get_grant);
        grants.all(|grant| grant.slot != presenter.slot)
    });
    let is_served = |(index, station): (usize, &Station)| {
        let is_restricted = network.is_slot_reserved && network.called_index != Some(index);
        let is_excluded = is_slot_kept && station.view.presenter_status == PresenterStatus::Idle;
        let is_request_served = station.view.floor_status == FloorStatus::Idle
            || network.is_on_air(index)
            || sender_count >= 4 - usize::from(is_restricted || is_excluded);
        let is_question_served = !station.has_question
            || station.view.presenter.is_none()
            || network.is_on_air(index)
            || sender_count == 4;
        is_request_served && is_question_served
    };
    let is_role_unassigned = views().any(|view| {
        view.floor_status.grant().is_some()
            && view.presenter_status == PresenterStatus::Waiting
            && view.presenter.is_none()
    });
    sender_count <= 4
        && network.stations.iter().enumerate().all(is_served)
        && !is_role_unassigned
        && network.has_agreement()
}

fn run_seed(seed: u64, apply_extra_action: ExtraAction) -> Result<(), String> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Network::new(STATION_COUNT, seed);
    network.delay_ms = *[0, 240, 270, 300, 350].choose(&mut generator).unwrap();
    network.has_collisions = generator.random_ratio(3, 4);
    (network.burst_ms, network.jitter_ms) = *[(0, 0), (0, 0), (0, 0), (100, 0), (125, 0), (0, 100)]
        .choose(&mut generator)
        .unwrap();
    for station in &mut network.stations {
        station.loss_percent = 5;
    }
    for _ in 0..ACTION_COUNT {
        apply_random_action(&mut network, &mut generator);
        apply_extra_action(&mut network, &mut generator);
        network.run_until(generator.random_range(1..800), |_| false);
    }
    network.run_until(10_000, |network| {
        network
            .stations
            .iter()
            .all(|station| station.get_fault_end() < network.now)
    });
    match (
        network.run_until(10_000, has_converged),
        network.monitor.violation,
    ) {
        (_, Some(violation)) => Err(format!("seed {seed}: {violation:?}")),
        _ if network.has_full_rate_overlap() => Err(format!(
            "seed {seed}: two full-rate senders during {:?}",
            network.monitor.full_rate_overlap
        )),
        (false, None) => Err(format!("seed {seed}: no convergence within 10 s")),
        (true, None) => Ok(()),
    }
}

/// `LECTERN_ARBITRATION_SEEDS` sets the number of seeds.
fn assert_seeds_pass(apply_extra_action: ExtraAction) {
    let seed_count = std::env::var("LECTERN_ARBITRATION_SEEDS")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let failures: Vec<_> = (0..seed_count)
        .into_par_iter()
        .filter_map(|seed| run_seed(seed, apply_extra_action).err())
        .collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn random_faults_break_no_property() {
    assert_seeds_pass(|_, _| {});
}

#[test]
fn random_faults_among_questions_calls_and_a_reserved_slot_break_no_property() {
    assert_seeds_pass(apply_seminar_action);
}

#[test]
fn random_faults_among_resumptions_break_no_property() {
    assert_seeds_pass(apply_restart);
}
