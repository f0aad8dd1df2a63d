//! A second fault or command during the recovery from a first one.

use lectern_session::Floor;
use lectern_types::SlotState;

use crate::counterexamples::build_networks;
use crate::network::Network;
use crate::station::Fault::{Crash, CutBoth, CutDownlink, CutUplink, Pause};

/// Returns networks in which station 0 presents, station 1 waits for the role and station 2 receives.
fn build_presenter_networks() -> impl Iterator<Item = Network> {
    build_networks(3, 2).map(|mut network| {
        for index in 0..2 {
            network.run_command(index, Floor::request_presenter);
            network.run_for(2000);
        }
        network
    })
}

#[test]
fn new_station_names_a_holder_without_echoes_after_a_single_announcement() {
    let mut network = Network::new(2, 1).with_holders(1);
    network.start_fault(0, CutDownlink, 3000);
    network.run_for(2000);
    network.start_fault(0, Pause, 4000);
    network.start_fault(1, Crash, 245);
    network.wait_until(500, Network::has_agreement);
}

#[test]
fn presenter_that_paused_for_6_s_does_not_resume_the_role_of_a_silent_successor() {
    for mut network in build_presenter_networks() {
        network.start_fault(0, Pause, 6600);
        network.run_for(6500);
        assert!(network.is_presenting(1));
        network.start_fault(0, CutDownlink, 300);
        network.start_fault(1, Pause, 4900);
        network.start_fault(2, Crash, 300);
        assert!(!network.run_until(4900, |network| network.stations[2].view.presenter.is_some()));
    }
}

#[test]
fn new_station_names_a_presenter_with_a_cut_downlink_within_2700_ms() {
    for mut network in build_presenter_networks() {
        network.run_command(1, Floor::release_floor);
        network.start_fault(0, CutDownlink, 20_000);
        network.run_for(8000);
        network.start_fault(2, Crash, 1000);
        network.wait_until(2700, |network| network.stations[2].view.presenter.is_some());
    }
}

#[test]
fn returning_presenter_replaces_a_silent_successor_within_3_s_of_its_first_media() {
    for mut network in build_presenter_networks() {
        network.start_fault(0, CutBoth, 9000);
        network.run_for(8600);
        network.start_fault(1, CutUplink, 15_000);
        network.wait_until(4000, |network| network.is_on_air(0));
        let grant = network.stations[0].get_grant();
        network.wait_until(3000, |network| {
            network
                .stations
                .iter()
                .all(|station| station.get_presenter_grant() == grant)
        });
    }
}

#[test]
fn request_during_a_hand_over_outlives_it() {
    for mut network in build_presenter_networks() {
        assert!(network.hand_over_presenter(0, 1));
        network.run_for(100);
        network.run_command(0, Floor::request_presenter);
        network.wait_until(2000, |network| network.is_presenting(1));
        network.run_command(1, Floor::release_presenter);
        network.wait_until(2000, |network| network.is_presenting(0));
    }
}

#[test]
fn winner_yields_to_a_predecessor_whose_win_was_hidden_by_an_uplink_fade() {
    let mut second_winner_count = 0;
    for mut network in build_networks(5, 3) {
        // A first fade hides the reservation for long enough that station 4 bids.
        network.request_floors(3..4);
        network.wait_until(1000, |network| network.stations[3].sent_packet_count == 1);
        network.start_fault(3, CutUplink, 600);
        network.run_for(750);
        network.request_floors(4..5);
        network.wait_until(3000, |network| network.count_senders() == 4);
        let Some(grant) = network.stations[3].get_grant() else {
            continue;
        };
        network.start_fault(3, CutUplink, 200);
        if network.run_until(500, |network| network.is_on_air(4)) {
            second_winner_count += 1;
            network.start_fault(3, CutDownlink, 600);
            network.run_for(5000);
            assert_eq!(network.stations[3].get_grant(), Some(grant));
            assert!(network.has_agreement());
        }
    }
    assert!(second_winner_count > 0);
}

#[test]
fn reservation_after_a_second_gap_does_not_exclude_a_win_during_the_first() {
    let mut network = Network::new(3, 1);
    network.request_floors(0..1);
    network.wait_until(6000, |network| network.is_on_air(0));
    network.run_for(240);
    network.start_fault(1, CutDownlink, 450);
    network.run_for(160);
    network.start_fault(0, Pause, 4900);
    network.start_fault(2, Crash, 0);
    network.start_fault(2, CutDownlink, 290);
    network.run_for(100);
    network.request_floors(2..3);
    network.run_for(1500);
    network.start_fault(1, CutDownlink, 120);
    assert!(
        !network.run_until(3000, |network| network.stations[1].view.slots[0]
            == SlotState::Free)
    );
}

#[test]
fn grant_that_would_time_out_early_in_a_gap_is_dropped_at_its_start() {
    let mut network = Network::new(3, 1).with_holders(2);
    network.start_fault(0, CutUplink, 6000);
    network.run_for(6150);
    network.start_fault(2, CutDownlink, 3000);
    network.wait_until(400, |network| {
        network.stations[2].view.slots[0] == SlotState::Unknown
    });
}

#[test]
fn four_requesters_fill_a_silent_channel_with_800_ms_of_delay_within_10_s() {
    for seed in 0..32 {
        let mut network = Network::new(4, seed);
        network.delay_ms = 800;
        network.request_floors(0..4);
        network.wait_until(10_000, |network| network.count_senders() == 4);
    }
}

#[test]
fn presenter_request_at_80_percent_loss_does_not_block_a_lower_one() {
    for mut network in build_networks(2, 2) {
        network.stations[1].loss_percent = 80;
        (0..2).for_each(|index| network.run_command(index, Floor::request_presenter));
        network.wait_until(6000, |network| {
            (0..2).any(|index| network.is_presenting(index))
        });
    }
}

#[test]
fn unheard_successor_yields_to_a_predecessor_that_stays_on_air() {
    let cases = [true, false].into_iter().flat_map(|has_collisions| {
        build_networks(2, 1).map(move |network| (network, has_collisions))
    });
    for (mut network, has_collisions) in cases {
        network.has_collisions = has_collisions;
        network.start_fault(0, CutBoth, 10_000);
        network.start_fault(1, Crash, 500);
        network.run_for(1000);
        network.request_floors(1..2);
        network.run_for(8500);
        network.start_fault(1, CutUplink, 4500);
        network.run_for(4500);
        assert!(network.is_on_air(0) && !network.has_agreement());
        network.wait_until(2000, Network::has_agreement);
    }
}

#[test]
fn reservation_outlasts_an_uplink_fade_just_before_its_win() {
    for mut network in build_networks(8, 0) {
        network.request_floors(0..1);
        network.run_for(100);
        network.request_floors(1..8);
        network.run_for(5100);
        let reserving_indices =
            Vec::from_iter((0..8).filter(|&index| network.stations[index].sent_packet_count > 200));
        network.start_fault(reserving_indices[0], CutUplink, 550);
        network.wait_until(1500, |network| network.count_senders() == 4);
    }
}

#[test]
fn holder_without_echoes_stops_naming_itself_within_8_s_and_keeps_its_grant() {
    for fault in [CutUplink, CutDownlink] {
        let mut network = Network::new(2, 1).with_holders(1);
        network.run_command(0, Floor::request_presenter);
        network.run_for(2000);
        let grant = network.stations[0].get_grant();
        network.start_fault(0, fault, 12_000);
        network.run_for(6700);
        assert!(network.stations[0].names_holder(grant.unwrap()));
        assert_eq!(network.stations[0].get_presenter_grant(), grant);
        network.run_for(1101);
        assert_eq!(network.stations[0].view.slots[0], SlotState::Unknown);
        assert_eq!(network.stations[0].view.presenter, None);
        network.run_for(8000);
        assert_eq!(network.stations[0].get_presenter_grant(), grant);
        assert!(network.has_agreement());
    }
}

#[test]
fn slot_is_not_free_after_the_loss_of_a_silent_winners_only_packets() {
    let mut network = Network::new(3, 1).with_holders(1);
    network.request_floors(1..2);
    network.wait_until(2000, |network| network.is_on_air(1));
    network.run_for(10);
    network.start_fault(1, Pause, 4900);
    network.run_for(255);
    [0, 2]
        .into_iter()
        .for_each(|index| network.start_fault(index, CutDownlink, 20));
    assert!(
        !network.run_until(4500, |network| network.stations[2].view.slots[1]
            == SlotState::Free)
    );
}

#[test]
fn holder_without_echoes_names_itself_while_a_table_relays_its_grant() {
    let mut network = Network::new(2, 1).with_holders(2);
    network.start_fault(0, CutDownlink, 5000);
    network.run_for(4500);
    network.start_fault(0, CutUplink, 9000);
    network.run_for(1000);
    assert!(!network.run_until(4000, |network| !network.has_agreement()));
}

#[test]
fn new_station_does_not_name_a_released_grant_from_an_uncertain_table() {
    let mut network = Network::new(3, 1).with_holders(2);
    network.start_fault(0, CutDownlink, 500);
    network.run_command(1, Floor::release_floor);
    network.run_for(100);
    network.start_fault(1, Crash, 0);
    network.start_fault(2, Crash, 800);
    assert!(
        !network.run_until(2000, |network| network.stations[2].view.slots[1]
            != SlotState::Unknown)
    );
}

#[test]
fn new_station_drops_a_relayed_grant_within_8_s_of_its_last_packet() {
    let mut network = Network::new(3, 1).with_holders(2);
    let grant = network.stations[1].get_grant().unwrap();
    network.start_fault(1, Crash, 0);
    network.run_for(5600);
    network.start_fault(2, Crash, 0);
    network.wait_until(300, |network| network.stations[2].names_holder(grant));
    assert!(network.stations[2].view.silence_ms[1] >= 5600 - 270);
    network.wait_until(2100, |network| !network.stations[2].names_holder(grant));
    assert!(!network.run_until(8000, |network| network.stations[2].names_holder(grant)));
}

#[test]
fn table_that_missed_a_silent_winner_does_not_remove_its_relayed_grant() {
    let mut network = Network::new(4, 1).with_holders(2);
    network.request_floors(2..3);
    network.wait_until(2000, |network| network.is_on_air(2));
    let grant = network.stations[2].get_grant().unwrap();
    network.run_for(10);
    network.start_fault(2, Pause, 4900);
    network.run_for(255);
    network.start_fault(0, CutDownlink, 20);
    network.start_fault(1, CutUplink, 1000);
    network.start_fault(3, CutDownlink, 800);
    network.run_for(800);
    // Station 1 relays the grant without certainty, just before a certain table of station 0 arrives.
    network.start_fault(1, CutDownlink, 690);
    for cut_ms in (0..600).step_by(20) {
        let mut network = network.clone();
        network.start_fault(3, CutDownlink, cut_ms);
        network.wait_until(2000, |network| network.stations[3].names_holder(grant));
        assert!(!network.run_until(1000, |network| !network.stations[3].names_holder(grant)));
    }
}

#[test]
fn cancelled_reservations_do_not_restart_the_wait_of_the_next_requester() {
    for mut network in build_networks(5, 0) {
        network.request_floors(0..4);
        network.run_for(4000);
        network.request_floors(4..5);
        network.run_for(1200);
        (0..4).for_each(|index| network.run_command(index, Floor::release_floor));
        network.wait_until(3000, |network| network.is_on_air(4));
    }
}

#[test]
fn winner_in_an_uplink_fade_yields_to_a_returning_predecessor() {
    let mut network = Network::new(5, 1).with_holders(4);
    network.request_floors(4..5);
    network.start_fault(0, CutBoth, 5450);
    network.wait_until(6000, |network| network.is_on_air(4));
    network.start_fault(4, CutUplink, 300);
    network.wait_until(400, |network| network.stations[4].get_grant().is_none());
    network.wait_until(3000, |network| {
        network.is_on_air(0) && network.has_agreement()
    });
}

#[test]
fn claimant_waits_for_a_rival_that_missed_its_bid_and_won_during_an_uplink_fade() {
    for seed in 0..32 {
        let mut network = Network::new(5, seed).with_holders(3);
        network.request_floors(3..4);
        network.wait_until(200, |network| network.stations[3].sent_packet_count > 0);
        // Each claimant misses the other's bid, and station 4 bids 120 to 270 ms later.
        network.run_for(120);
        network.request_floors(4..5);
        let bid_delay_ms =
            network.wait_until(200, |network| network.stations[4].sent_packet_count > 0);
        network.run_for((148 - bid_delay_ms).max(0));
        network.start_fault(4, CutDownlink, 4);
        network.run_for(120 + bid_delay_ms);
        network.start_fault(3, CutDownlink, 5);
        network.wait_until(500, |network| network.is_on_air(3));
        network.start_fault(3, CutUplink, 500);
        assert!(
            !network.run_until(2000, |network| network.is_on_air(4)),
            "seed {seed}"
        );
    }
}

/// Station 0 cannot tell a winner that it has not heard from one that a listener names, so it waits for each.
#[test]
fn third_holder_presents_within_13500_ms_after_two_winners_in_turn_pause_at_their_win() {
    let mut network = Network::new(4, 1).with_holders(3);
    let start_time = network.now;
    (0..3).for_each(|index| network.run_command(index, Floor::request_presenter));
    for index in [2, 1] {
        network.wait_until(7000, |network| network.is_presenting(index));
        let grant = network.stations[index].get_grant();
        // If the pause begins one announcement later and station 0 loses that, station 3 names the winner.
        let mut variant = network.clone();
        variant.run_for(25);
        variant.start_fault(index, Pause, 4900);
        variant.run_for(244);
        variant.start_fault(0, CutDownlink, 27);
        variant.wait_until(30, |network| {
            network.stations[3].get_presenter_grant() == grant
        });
        assert!(!variant.run_until(5000, |network| network.is_presenting(0)));
        network.start_fault(index, Pause, 20_000);
    }
    network.wait_until(7000, |network| network.is_presenting(0));
    let wait_ms = (network.now - start_time) / 1000;
    assert!(wait_ms < 13_500, "{wait_ms}");
}

#[test]
fn slot_is_held_again_within_3_s_after_a_winner_and_its_predecessor_both_yield() {
    let mut network = Network::new(5, 1).with_holders(4);
    network.request_floors(4..5);
    network.start_fault(0, CutUplink, 5450);
    network.wait_until(6000, |network| network.is_on_air(4));
    let has_no_holder = |network: &Network| {
        [0, 4]
            .iter()
            .all(|&index| network.stations[index].get_grant().is_none())
    };
    network.wait_until(500, has_no_holder);
    network.wait_until(3000, |network| !has_no_holder(network));
}

#[test]
fn table_does_not_let_a_claimant_win_over_a_silent_reserver_that_it_missed() {
    for mut network in build_networks(5, 3) {
        network.start_fault(4, CutDownlink, 2500);
        network.request_floors(3..4);
        network.wait_until(2200, |network| network.is_on_air(3));
        network.start_fault(3, CutBoth, 20_000);
        network.request_floors(4..5);
        let wait_ms = network.wait_until(9000, |network| network.is_on_air(4));
        assert!(wait_ms > 5200, "{wait_ms} ms");
    }
}

#[test]
fn reserver_that_falls_silent_before_it_could_win_delays_no_rival() {
    for mut network in build_networks(5, 0) {
        network.request_floors(0..4);
        network.run_for(3500);
        network.request_floors(4..5);
        network.start_fault(0, CutBoth, 20_000);
        // The wait for a silent reserver would last 5 s.
        network.wait_until(3500, |network| network.is_on_air(4));
    }
}

#[test]
fn reserver_whose_fade_hid_its_winning_echo_wins_with_the_next_certain_table() {
    for mut network in build_networks(4, 3) {
        network.request_floors(3..4);
        let win_ms = (network.clone()).wait_until(2200, |network| network.is_on_air(3));
        network.run_for(win_ms - 50);
        network.start_fault(3, CutDownlink, 400);
        network.run_for(400);
        // A table that is sent `SHORT_GAP` after the fade arrives within 575 ms of its end.
        network.wait_until(600, |network| network.is_on_air(3));
    }
}

#[test]
fn gap_of_under_a_channel_delay_after_ineligible_reservations_hides_no_win() {
    // There is no random loss, which would lengthen the gap.
    for mut network in (0..32).map(|seed| Network::new(5, seed)) {
        // The echo of a probe gives station 4 the channel delay.
        network.request_floors(4..5);
        network.run_for(320);
        network.run_command(4, Floor::release_floor);
        network.run_for(6000);
        network.request_floors(0..4);
        network.run_for(3500);
        network.request_floors(4..5);
        network.start_fault(0, CutBoth, 20_000);
        network.run_for(260);
        (1..5).for_each(|index| network.start_fault(index, CutDownlink, 110));
        // The wait for a hidden win would last until 5.25 s after the gap.
        network.wait_until(5100, |network| network.is_on_air(4));
    }
}

#[test]
fn holder_whose_cut_hid_the_start_of_a_silence_does_not_block_the_presenter_role() {
    for mut network in build_networks(4, 4) {
        network.start_fault(3, CutDownlink, 1700);
        network.run_for(1200);
        network.start_fault(2, CutUplink, 20_000);
        network.run_for(1300);
        for index in [0, 3] {
            network.run_command(index, Floor::request_presenter);
        }
        network.wait_until(2000, |network| network.is_presenting(0));
    }
}

#[test]
fn slot_is_free_after_the_release_of_a_station_that_had_lost_it_once() {
    for (fault, duration_ms) in [(Crash, 9000), (CutUplink, 12_000)] {
        let mut network = Network::new(5, 1).with_holders(4);
        let slot = network.stations[1].get_grant().unwrap().slot;
        network.start_fault(1, fault, duration_ms);
        network.run_for(duration_ms);
        network.run_command(1, Floor::request_floor);
        network.run_for(60_000);
        assert_eq!(network.stations[1].get_grant().unwrap().slot, slot);
        network.run_command(1, Floor::release_floor);
        network.run_for(300);
        for station in &network.stations {
            assert_eq!(
                station.view.slots[slot.index()],
                SlotState::Free,
                "{fault:?}"
            );
            assert!(station.floor.was_slot_released(slot));
        }
    }
}
