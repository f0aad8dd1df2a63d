//! The slot that is kept for a presenter that has fallen silent.

use lectern_session::Floor;

use crate::network::Network;
use crate::station::Fault::{Crash, CutBoth, CutDownlink, CutUplink, Pause, Restart};

pub const RIVAL: usize = 4;
const OTHER_RIVAL: usize = 5;

/// Station 0 presents, stations 1 to 3 hold the other slots, and station [`RIVAL`] waits.
pub fn build_full_seminar(station_count: usize, seed: u64) -> Network {
    let mut network = Network::new(station_count, seed)
        .with_holders(4)
        .with_presenter();
    network.run_command(RIVAL, Floor::request_floor);
    network
}

/// Returns whether station 0 sends all media, and every station names it as the presenter.
pub fn has_presenter_returned(network: &Network) -> bool {
    network.is_on_air(0) && network.is_presenting(0) && network.has_agreement()
}

#[test]
fn presenter_is_back_within_3_s_of_any_outage_of_up_to_10_minutes() {
    for (seed, fault) in (1..).zip([CutBoth, CutUplink, Pause, Restart]) {
        // A station that needs a new grant must win it within the 10 minutes.
        let max_duration_ms = 600_000 - 1000 * i64::from(matches!(fault, Pause | Restart));
        for duration_ms in [
            5300,
            6000,
            6700,
            7000,
            9000,
            12_000,
            30_000,
            max_duration_ms,
        ] {
            let mut network = build_full_seminar(6, seed + duration_ms as u64);
            network.run_command(OTHER_RIVAL, Floor::request_floor);
            (network.stations.iter_mut()).for_each(|station| station.loss_percent = 3);
            let grants = [1, 2, 3].map(|index| network.stations[index].get_grant());
            network.start_fault(0, fault, duration_ms);
            network.run_for(duration_ms);
            let has_returned = network.run_until(3000, has_presenter_returned);
            assert!(has_returned, "{fault:?} for {duration_ms} ms");
            network.run_for(8000);
            assert!(has_presenter_returned(&network));
            assert_eq!(
                [1, 2, 3].map(|index| network.stations[index].get_grant()),
                grants
            );
        }
    }
}

#[test]
fn stations_that_missed_the_presenter_learn_of_its_slot_from_the_holders() {
    let mut network = build_full_seminar(6, 1);
    network.start_fault(0, CutBoth, 70_000);
    for (index, fault) in [
        (OTHER_RIVAL, Crash),
        (RIVAL, CutDownlink),
        (1, CutDownlink),
        (2, Crash),
        (3, Pause),
    ] {
        network.run_for(9000);
        network.start_fault(index, fault, 3000);
        network.run_for(3000);
        network.run_command(index, Floor::request_floor);
    }
    network.run_for(10_000);
    network.wait_until(3000, has_presenter_returned);
}

#[test]
fn slot_goes_to_a_rival_after_10_minutes() {
    let mut network = build_full_seminar(5, 1);
    network.start_fault(0, Crash, 700_000);
    let wait_ms = network.wait_until(603_000, |network| network.is_on_air(RIVAL));
    assert!(wait_ms > 600_000, "{wait_ms} ms");
}

#[test]
fn slot_goes_to_a_rival_once_another_station_has_presented() {
    for misses_the_term in [false, true] {
        let mut network = build_full_seminar(5, 1);
        network.start_fault(0, Crash, 700_000);
        network.run_for(20_000);
        network.start_fault(RIVAL, CutDownlink, 5000 * i64::from(misses_the_term));
        network.run_command(1, Floor::request_presenter);
        network.wait_until(2000, |network| network.is_presenting(1));
        network.run_for(500);
        network.run_command(1, Floor::release_presenter);
        network.wait_until(7000, |network| network.is_on_air(RIVAL));
    }
}

#[test]
fn station_that_asks_for_the_role_may_claim_the_slot() {
    let mut network = build_full_seminar(6, 1);
    network.start_fault(0, Crash, 700_000);
    network.run_for(20_000);
    network.run_command(OTHER_RIVAL, Floor::request_floor);
    network.run_command(OTHER_RIVAL, Floor::request_presenter);
    network.wait_until(3000, |network| network.is_presenting(OTHER_RIVAL));
}

#[test]
fn release_that_a_rival_missed_keeps_no_slot() {
    for release in [Floor::release_floor, Floor::release_presenter] {
        let mut network = build_full_seminar(5, 1);
        network.start_fault(RIVAL, CutDownlink, 20_000);
        network.run_command(0, release);
        network.run_for(1000);
        network.start_fault(0, Crash, 700_000);
        network.run_for(19_000);
        network.wait_until(3000, |network| network.is_on_air(RIVAL));
    }
}

#[test]
fn another_free_slot_goes_to_a_rival() {
    let mut network = build_full_seminar(5, 1);
    network.start_fault(0, CutBoth, 30_000);
    network.run_for(20_000);
    network.run_command(2, Floor::release_floor);
    network.wait_until(2000, |network| network.is_on_air(RIVAL));
    network.run_for(10_000);
    network.wait_until(3000, has_presenter_returned);
}
