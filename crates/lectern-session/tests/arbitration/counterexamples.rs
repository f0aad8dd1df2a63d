//! Situations that break simpler arbitration rules. Each test names the rule that it rejects.
//!
//! The monitor also checks mutual exclusion and stability throughout each test.

use lectern_session::Floor;
use lectern_types::{FloorStatus, SlotState};

use crate::network::Network;
use crate::station::Fault::{Crash, CutBoth, CutDownlink, CutUplink, Pause};

/// Returns networks with different seeds and 5% loss, whose first stations hold slots.
pub fn build_networks(station_count: usize, holder_count: usize) -> impl Iterator<Item = Network> {
    let seed_count = if station_count > 100 { 1 } else { 32 };
    (0..seed_count).map(move |seed| {
        let mut network = Network::new(station_count, seed).with_holders(holder_count);
        network
            .stations
            .iter_mut()
            .for_each(|station| station.loss_percent = 5);
        network
    })
}

/// Runs for `duration_ms`, then checks that station `index` sends under the same grant.
#[track_caller]
fn assert_grant_survives(network: &mut Network, index: usize, duration_ms: i64) {
    let grant = network.stations[index].get_grant().unwrap();
    network.run_for(duration_ms);
    assert_eq!(
        network.stations[index].view.floor_status,
        FloorStatus::OnAir(grant)
    );
    assert!(network.has_agreement());
}

/// Rejects: a grant ends 5.5 s after the holder's last echo.
#[test]
fn case_01_holder_with_a_cut_downlink_keeps_its_grant() {
    for mut network in build_networks(5, 4) {
        network.request_floors(4..5);
        network.start_fault(0, CutDownlink, 8000);
        assert_grant_survives(&mut network, 0, 10_000);
    }
}

/// Rejects: the same rule, where the channel delay and a fade add to a pause.
#[test]
fn case_02_pause_of_4900_ms_and_a_fade_keep_the_grant() {
    for mut network in build_networks(5, 4) {
        network.request_floors(4..5);
        network.start_fault(0, Pause, 4900);
        network.run_for(5100);
        network.start_fault(0, CutDownlink, 600);
        assert_grant_survives(&mut network, 0, 2600);
    }
}

/// Rejects: receivers stop naming a holder 5.5 s after its last packet.
#[test]
fn case_03_receiver_in_a_fade_keeps_naming_a_paused_holder() {
    for mut network in build_networks(2, 1) {
        network.start_fault(0, Pause, 4900);
        network.run_for(5150);
        network.start_fault(1, CutDownlink, 1000);
        assert!(!network.run_until(3000, |network| !network.has_agreement()));
    }
}

/// Rejects: a winner starts with a full lease.
#[test]
fn case_04_winner_that_is_cut_off_loses_its_lease_before_the_next_winner_starts() {
    // The next claimant waits for the first winner, which keeps the slot if its uplink returns in time.
    let cases = [(2500, 3), (5900, 4)]
        .into_iter()
        .flat_map(|case| build_networks(5, 3).map(move |network| (network, case)));
    for (mut network, (uplink_cut_ms, expected_holder)) in cases {
        network.request_floors(3..4);
        network.wait_until(3000, |network| network.is_on_air(3));
        network.start_fault(3, CutUplink, uplink_cut_ms);
        network.start_fault(3, CutDownlink, 6000);
        network.request_floors(4..5);
        network.wait_until(100, |network| !network.stations[3].has_lease(network.now));
        // Station 3 cannot tell this from a cut downlink, in which it must send all media for 5 s.
        network.wait_until(5200, |network| !network.is_on_air(3));
        network.run_for(3800);
        assert!(network.is_on_air(expected_holder));
        assert_eq!(network.count_senders(), 4);
        assert!(network.has_agreement());
    }
}

/// Rejects: packets that were queued during a pause count as new.
#[test]
fn case_05_queued_release_does_not_free_the_slot_of_a_successor() {
    for mut network in build_networks(6, 4) {
        network.request_floors(4..6);
        network.run_command(0, Floor::release_floor);
        network.run_for(200);
        network.start_fault(5, Pause, 5000);
        network.run_for(4000);
        network.start_fault(4, Pause, 4900);
        assert_grant_survives(&mut network, 4, 7000);
    }
}

/// Rejects: a release is sent three times.
#[test]
fn case_06_release_outlasts_an_uplink_fade() {
    for mut network in build_networks(3, 1) {
        network.start_fault(0, CutUplink, 600);
        network.run_command(0, Floor::release_floor);
        network.wait_until(1400, Network::has_agreement);
    }
}

/// Rejects: the probes of stations that receive nothing rank as claims.
#[test]
fn case_07_requesters_with_cut_downlinks_do_not_block_a_slot() {
    for mut network in build_networks(304, 3) {
        (4..304).for_each(|index| network.start_fault(index, CutDownlink, 60_000));
        network.run_for(1000);
        network.request_floors(4..304);
        network.run_for(1000);
        network.request_floors(3..4);
        network.wait_until(3000, |network| network.is_on_air(3));
    }
}

/// Rejects: only reception gaps over 1 s make a slot unknown.
#[test]
fn case_08_fade_that_hides_a_new_grant_leaves_its_slot_unknown() {
    for mut network in build_networks(6, 3) {
        // No holder learns of the new grant, so no table relays it.
        (0..3).for_each(|index| network.start_fault(index, CutDownlink, 8000));
        network.request_floors(3..4);
        network.wait_until(3000, |network| network.is_on_air(3));
        network.start_fault(4, CutDownlink, 600);
        network.run_for(300);
        network.start_fault(3, Pause, 4900);
        network.request_floors(4..5);
        network.run_for(4000);
        assert_eq!(network.stations[4].view.slots[3], SlotState::Unknown);
        assert_grant_survives(&mut network, 3, 6000);
    }
}

/// Rejects: a silent channel counts as free.
#[test]
fn case_09_reconnected_claimant_waits_for_a_paused_only_holder() {
    for mut network in build_networks(3, 1) {
        network.start_fault(0, Pause, 4900);
        network.start_fault(1, Crash, 300);
        network.run_for(301);
        network.request_floors(1..2);
        assert!(!network.run_until(4800, |network| network.is_on_air(1)));
        assert_grant_survives(&mut network, 0, 4000);
        assert!(network.is_on_air(1));
    }
}

/// Rejects: holders relay no slot table.
#[test]
fn case_10_restarted_station_learns_of_silent_holders_from_a_table() {
    for mut network in build_networks(5, 4) {
        network.start_fault(0, Crash, 1000);
        network.start_fault(1, Pause, 4900);
        network.run_for(2000);
        assert_eq!(
            network.stations[0].view.slots,
            network.stations[4].view.slots
        );
        assert!(network.stations[0].names_holder(network.stations[1].get_grant().unwrap()));
    }
}

/// Rejects: a presenter gives up the role before the target answers.
#[test]
fn case_11_hand_over_to_a_crashed_holder_keeps_the_presenter() {
    for mut network in build_networks(3, 2) {
        network.run_command(0, Floor::request_presenter);
        network.run_for(2000);
        assert!(network.hand_over_presenter(0, 1));
        network.start_fault(1, Crash, 1000);
        assert!(!network.run_until(9000, |network| !network.is_presenting(0)));
        assert!(network.has_agreement());
    }
}

/// Rejects: a few claims followed by a silent wait, which is slower and can elect two winners.
#[test]
fn case_12_two_claimants_elect_one_winner_quickly() {
    let mut delays_ms = Vec::new();
    for mut network in build_networks(5, 3) {
        network.request_floors(3..5);
        delays_ms.push(network.wait_until(3000, |network| network.count_senders() == 4));
        network.run_for(2000);
        assert_ne!(network.is_on_air(3), network.is_on_air(4));
    }
    delays_ms.sort();
    assert!(delays_ms[delays_ms.len() / 2] < 850, "{delays_ms:?}");
}

/// Rejects: a new holder presents as soon as its request has echoed.
#[test]
fn case_13_two_new_holders_elect_one_presenter() {
    for mut network in build_networks(3, 0) {
        network.request_floors(0..2);
        (0..2).for_each(|index| network.run_command(index, Floor::request_presenter));
        network.wait_until(8000, |network| network.count_senders() == 2);
        network.run_for(250);
        network.start_fault(0, CutDownlink, 60);
        network.run_for(3000);
        assert_ne!(network.is_presenting(0), network.is_presenting(1));
        assert!(network.has_agreement());
    }
}

/// Rejects: a superseded holder yields without sending a release.
#[test]
fn case_14_superseded_holder_is_not_named_after_its_successor_releases() {
    for mut network in build_networks(6, 4) {
        network.request_floors(4..5);
        network.start_fault(0, CutUplink, 8000);
        network.start_fault(0, CutDownlink, 9000);
        network.run_for(8900);
        assert!(network.is_on_air(4));
        network.run_command(4, Floor::release_floor);
        network.wait_until(500, |network| network.stations[0].get_grant().is_none());
        network.run_command(0, Floor::release_floor);
        network.run_for(1500);
        assert!(network.has_agreement());
    }
}

/// Rejects: a table entry makes a slot known even if its sender missed the newest grant.
#[test]
fn case_15_stale_table_does_not_free_the_slot_of_a_silent_holder() {
    for mut network in build_networks(7, 4) {
        (1..4).for_each(|index| network.start_fault(index, CutDownlink, 4500));
        network.request_floors(4..5);
        network.run_command(0, Floor::release_floor);
        network.run_for(400);
        network.start_fault(5, CutBoth, 4100);
        network.run_for(3600);
        network.start_fault(4, Pause, 4900);
        network.request_floors(5..6);
        assert_grant_survives(&mut network, 4, 7000);
    }
}

/// Rejects: probes are retried without backoff.
#[test]
fn case_16_cold_rush_of_1000_stations_stays_in_the_control_budget() {
    const BUDGET_BYTES_PER_WINDOW: usize = 625_000;
    for downlink_cut_ms in [0, 10_000] {
        let mut network = build_networks(1000, 0).next().unwrap();
        (0..1000).for_each(|index| network.start_fault(index, CutDownlink, downlink_cut_ms));
        network.request_floors(0..1000);
        let mut totals = vec![0];
        for _ in 0..20 {
            network.run_for(1000);
            totals.push(
                network
                    .stations
                    .iter()
                    .map(|station| station.sent_control_bytes)
                    .sum(),
            );
        }
        let max_bytes = totals.windows(6).map(|window| window[5] - window[0]).max();
        assert!(max_bytes < Some(BUDGET_BYTES_PER_WINDOW), "{max_bytes:?}");
        assert_eq!(network.count_senders(), 4);
    }
}

/// Rejects: grants are ordered by an epoch, which a fresh station doesn't know.
#[test]
fn case_17_fresh_station_is_followed_after_all_holders_crash() {
    for mut network in build_networks(5, 4) {
        (0..4).for_each(|index| network.start_fault(index, Crash, 300));
        network.run_for(301);
        network.request_floors(0..1);
        network.wait_until(7600, |network| network.is_on_air(0));
        network.wait_until(1500, Network::has_agreement);
    }
}

/// Rejects: a claim's priority is its running wait time, which each rival sees late.
#[test]
fn case_18_claimants_with_nearly_equal_waits_agree_on_their_order() {
    for mut network in build_networks(6, 4) {
        network.request_floors(4..5);
        network.run_for(100);
        network.request_floors(5..6);
        network.run_for(3000);
        network.run_command(0, Floor::release_floor);
        network.run_for(3000);
        assert_ne!(network.is_on_air(4), network.is_on_air(5));
        assert!(network.has_agreement());
    }
}
