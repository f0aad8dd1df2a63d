//! A restarted holder continues its grant, and a former presenter goes first.

use lectern_session::Floor;

use crate::network::{Network, SeminarAction};
use crate::station::Fault;

/// Station 0 presents, and each station from `holder_count` on waits for a slot and the role.
fn build_seminar(holder_count: usize, station_count: usize, seed: u64) -> Network {
    let mut network = Network::new(station_count, seed)
        .with_holders(holder_count)
        .with_presenter();
    network.request_floors(4..station_count);
    for index in 1..station_count {
        network.run_command(index, Floor::request_presenter);
    }
    network
}

/// Restarts station 0 at once, with no client that repeats its requests.
fn restart_without_client(network: &mut Network) {
    network.start_fault(0, Fault::Restart, 0);
    network.stations[0].pending_request = None;
    network.run_command(0, Floor::handle_timeout);
}

#[test]
fn presenter_keeps_its_grant_only_through_a_restart_within_5_s() {
    for (holder_count, station_count) in [(1, 2), (4, 5)] {
        for (delay_ms, expected) in [(0, true), (3000, true), (4950, true), (5010, false)] {
            let mut network = build_seminar(holder_count, station_count, 1);
            let grant = network.stations[0].get_grant();
            network.start_fault(0, Fault::Restart, delay_ms);
            network.run_for(delay_ms + 1);
            assert_eq!(network.is_on_air(0) && network.is_presenting(0), expected);
            network.run_for(10_000);
            assert_eq!(network.stations[1].get_presenter_grant() == grant, expected);
            assert!(network.has_agreement());
        }
    }
}

#[test]
fn restarted_station_sends_nothing_until_its_user_asks() {
    let mut network = build_seminar(4, 5, 1);
    restart_without_client(&mut network);
    network.wait_until(8000, |network| network.is_on_air(4));
    assert_eq!(network.stations[0].sent_packet_count, 0);
    assert_eq!(network.stations[0].checkpoint, None);
}

#[test]
fn resumed_role_ends_unless_its_user_asks_for_it() {
    for is_requested in [false, true] {
        let mut network = build_seminar(2, 2, 1);
        restart_without_client(&mut network);
        network.run_command(0, Floor::resume_grant);
        network.run_for(1500);
        if is_requested {
            network.run_command(0, Floor::request_presenter);
        }
        // The monitor takes the end of an unrequested role for a violation.
        let has_successor = network.run_until(3000, |network| network.is_presenting(1));
        assert_eq!(has_successor, !is_requested);
        assert_eq!(network.is_presenting(0), is_requested);
        assert!(network.is_on_air(0));
    }
}

#[test]
fn release_or_offer_deletes_the_checkpoint_before_it_is_sent() {
    let commands: [fn(&mut Network); 2] = [
        |network| network.run_command(0, Floor::release_floor),
        |network| assert!(network.hand_over_presenter(0, 1)),
    ];
    for command in commands {
        let mut network = build_seminar(2, 2, 1);
        assert!(network.stations[0].checkpoint.is_some());
        command(&mut network);
        assert_eq!(network.stations[0].checkpoint, None);
    }
}

#[test]
fn rival_in_the_slot_deletes_the_checkpoint() {
    for is_restarted in [false, true] {
        let mut network = build_seminar(4, 5, 1);
        network.has_collisions = false;
        network.start_fault(1, Fault::CutUplink, 9000);
        network.start_fault(1, Fault::CutDownlink, 20_000);
        network.run_for(8500);
        if is_restarted {
            network.start_fault(4, Fault::Restart, 0);
            network.stations[4].pending_request = None;
            network.run_command(4, Floor::handle_timeout);
        }
        assert!(network.stations[4].checkpoint.is_some());
        network.wait_until(1000, |network| network.stations[4].checkpoint.is_none());
    }
}

#[test]
fn former_presenter_outranks_all_but_a_called_station_unless_its_link_fails() {
    for seed in 0..10 {
        for (has_call, is_uplink_cut) in [(false, false), (true, false), (false, true)] {
            let mut network = build_seminar(4, 12, seed);
            network.run_action(10, SeminarAction::ReturnAsPresenter);
            if has_call {
                network.run_action(11, SeminarAction::AcceptCall);
            }
            if is_uplink_cut {
                network.start_fault(10, Fault::CutUplink, 20_000);
            }
            network.run_for(2000);
            assert!((0..4).all(|index| network.is_on_air(index)));
            network.run_command(2, Floor::release_floor);
            network.wait_until(3000, |network| network.count_senders() == 4);
            assert_eq!(network.is_on_air(10), !has_call && !is_uplink_cut);
            assert!(network.is_on_air(11) || !has_call);
        }
    }
}
