//! A holder that hears no echo stays on air, and leaves a successor its grant.

use lectern_session::Floor;
use lectern_types::{FloorStatus, SlotState};

use crate::counterexamples::build_networks;
use crate::network::Network;
use crate::station::Fault::{Crash, CutBoth, CutDownlink, CutUplink, Pause};

/// Returns the media packets that station `index` outputs in the next second.
fn count_outputs(network: &mut Network, index: usize) -> usize {
    let initial_count = network.stations[index].output_count;
    network.run_for(1000);
    network.stations[index].output_count - initial_count
}

#[test]
fn holder_with_a_cut_downlink_sends_all_media_for_5_s_and_then_the_reduced_rate_stream() {
    // The first delay puts the cut directly after the win.
    for cut_delay_ms in [1, 500, 3000] {
        for mut network in build_networks(2, 0) {
            network.request_floors(0..1);
            network.wait_until(9000, |network| network.is_on_air(0));
            let grant = network.stations[0].get_grant().unwrap();
            network.run_for(cut_delay_ms);
            network.start_fault(0, CutDownlink, 20_000);
            let full_rate_ms = network.wait_until(5201, |network| !network.is_on_air(0));
            assert!(full_rate_ms >= 5000, "{full_rate_ms}");
            for _ in 0..14 {
                assert!(count_outputs(&mut network, 1) >= 25);
                assert_eq!(
                    network.stations[0].view.floor_status,
                    FloorStatus::NoEcho(grant)
                );
                assert!(network.stations[1].names_holder(grant));
            }
            network.wait_until(1000 + 2600, |network| network.is_on_air(0));
            assert_eq!(network.stations[0].get_grant(), Some(grant));
        }
    }
}

#[test]
fn holder_at_90_percent_loss_goes_on_sending_all_media() {
    for mut network in build_networks(2, 1) {
        network.stations[0].loss_percent = 90;
        assert!(!network.run_until(30_000, |network| !network.is_on_air(0)));
    }
}

#[test]
fn new_station_follows_a_holder_without_echo_within_1_s() {
    for mut network in build_networks(2, 1) {
        network.start_fault(0, CutDownlink, 20_000);
        network.run_for(8000);
        network.start_fault(1, Crash, 0);
        network.wait_until(1000, |network| network.stations[1].output_count > 0);
    }
}

/// The monitor checks throughout that no two stations output different senders of the slot.
#[test]
fn successor_keeps_grant_and_role_over_a_predecessor_without_echo_through_its_own_silences() {
    for (index, mut network) in build_networks(7, 4).enumerate() {
        network.has_collisions = index % 2 == 0;
        network.run_command(0, Floor::request_presenter);
        network.run_for(2000);
        network.request_floors(4..5);
        network.run_command(4, Floor::request_presenter);
        network.start_fault(0, CutBoth, 10_000);
        network.start_fault(0, CutDownlink, 40_000);
        network.run_for(11_000);
        let grant = network.stations[4].get_grant().unwrap();
        for silence_ms in [200, 450, 700, 2000, 4500] {
            // Station 5 starts during the silence, so it hears the predecessor first.
            network.start_fault(4, CutUplink, silence_ms);
            network.start_fault(5, Crash, 280);
            assert!(!network.run_until(silence_ms + 2000, |network| {
                !network.stations[6].names_holder(grant)
                    || network.stations[6].get_presenter_grant() != Some(grant)
            }));
            assert!(network.stations[5].names_holder(grant));
        }
        network.wait_until(15_000, |network| network.stations[0].get_grant().is_none());
        network.wait_until(1000, Network::has_agreement);
        assert!(network.is_presenting(4) && network.stations[4].get_grant() == Some(grant));
    }
}

#[test]
fn predecessor_without_echo_is_followed_again_after_its_successor_releases() {
    for mut network in build_networks(3, 1) {
        let grant = network.stations[0].get_grant().unwrap();
        network.start_fault(0, CutBoth, 17_000);
        network.start_fault(0, CutDownlink, 40_000);
        network.start_fault(1, Crash, 7000);
        network.run_for(7001);
        network.request_floors(1..2);
        network.run_for(12_000);
        assert!(!network.stations[2].names_holder(grant));
        network.run_command(1, Floor::release_floor);
        network.run_for(1500);
        assert!(network.stations[2].names_holder(grant));
        assert!(count_outputs(&mut network, 2) >= 25);
    }
}

#[test]
fn slot_is_not_free_after_a_release_while_a_silent_predecessor_holds_it() {
    let mut network = Network::new(6, 1).with_holders(4);
    network.has_collisions = false;
    network.request_floors(4..5);
    network.start_fault(0, CutBoth, 8000);
    network.start_fault(0, CutDownlink, 20_000);
    network.run_for(9000);
    network.start_fault(0, Pause, 4900);
    network.run_for(500);
    network.run_command(4, Floor::release_floor);
    assert!(
        !network.run_until(4500, |network| network.stations[5].view.slots[0]
            == SlotState::Free)
    );
}

#[test]
fn holder_keeps_its_grant_if_its_downlink_fails_as_its_uplink_returns() {
    for mut network in build_networks(2, 2) {
        let grant = network.stations[0].get_grant();
        network.start_fault(0, CutUplink, 6000);
        network.run_for(6030);
        network.start_fault(0, CutDownlink, 5000);
        network.run_for(8000);
        assert_eq!(network.stations[0].get_grant(), grant);
    }
}
