//! A presenter request that falls silent delays the others only if it can have won.

use lectern_session::Floor;

use crate::network::Network;
use crate::station::Fault::{CutDownlink, CutUplink, Pause};
use crate::station::MILLISECOND;

#[test]
fn first_request_of_a_new_holder_does_not_block_the_role() {
    let mut network = Network::new(2, 1).with_holders(1);
    network.run_command(1, Floor::request_presenter);
    network.request_floors(1..2);
    network.wait_until(2000, |network| network.is_on_air(1));
    network.run_for(250);
    network.start_fault(1, Pause, 4000);
    network.run_command(0, Floor::request_presenter);
    network.wait_until(1500, |network| network.is_presenting(0));
}

#[test]
fn gap_of_a_relay_does_not_lengthen_a_request() {
    let mut network = Network::new(3, 1).with_holders(3);
    network.run_command(2, Floor::request_presenter);
    network.run_for(250);
    network.start_fault(2, Pause, 4000);
    network.run_command(0, Floor::request_presenter);
    network.run_for(350);
    network.start_fault(1, CutDownlink, 200);
    network.wait_until(1500, |network| network.is_presenting(0));
}

#[test]
fn holder_that_waits_for_a_possible_winner_does_not_become_one() {
    let mut network = Network::new(3, 1).with_holders(3);
    network.run_command(1, Floor::request_presenter);
    network.run_for(500);
    network.start_fault(1, Pause, 20_000);
    network.run_command(0, Floor::request_presenter);
    network.run_command(2, Floor::request_presenter);
    network.run_for(4000);
    network.start_fault(2, Pause, 20_000);
    network.wait_until(2500, |network| network.is_presenting(0));
}

#[test]
fn holder_that_waits_for_uncertain_slots_does_not_become_a_possible_winner() {
    let mut network = Network::new(2, 1).with_holders(2);
    (0..2).for_each(|index| network.start_fault(index, CutDownlink, 1000));
    network.run_for(1000);
    (0..2).for_each(|index| network.run_command(index, Floor::request_presenter));
    network.run_for(4000);
    network.start_fault(1, Pause, 20_000);
    network.wait_until(2000, |network| network.is_presenting(0));
}

#[test]
fn role_is_taken_within_10_s_although_two_requests_fall_silent_before_their_wins() {
    let mut network = Network::new(3, 1).with_holders(3);
    (0..3).for_each(|index| network.run_command(index, Floor::request_presenter));
    network.run_for(500);
    network.start_fault(2, Pause, 20_000);
    let win_ms = network
        .clone()
        .wait_until(7000, |network| network.is_presenting(1));
    network.run_for(win_ms - 200);
    network.start_fault(1, Pause, 20_000);
    network.wait_until(9700 - win_ms, |network| network.is_presenting(0));
}

#[test]
fn fade_before_the_start_of_a_request_does_not_lengthen_it() {
    let mut network = Network::new(2, 1).with_holders(2);
    network.run_command(1, Floor::request_presenter);
    network.run_for(90);
    // The fade ends as the request begins to arrive.
    network.start_fault(0, CutDownlink, 200);
    network.run_for(160);
    network.start_fault(1, Pause, 4000);
    network.run_for(300);
    network.run_command(0, Floor::request_presenter);
    network.wait_until(1500, |network| network.is_presenting(0));
}

#[test]
fn request_with_the_longest_name_may_have_won_with_three_lost_announcements() {
    // The packets of four holders keep the gap of the fade under `SHORT_GAP`.
    let mut network = Network::new(4, 1);
    let now = network.stations[1].get_local_time(0);
    network.stations[1].floor = Floor::new("n".repeat(64).into(), now, [1; 32]);
    let mut idle_network = network.with_holders(4);
    // Media would show that the request lasted beyond its last announcement.
    idle_network.stations[1].next_media_time = i64::MAX;
    let wait_for_announcement = |network: &mut Network| {
        let count = network.stations[1].sent_packet_count;
        network.wait_until(50, |network| network.stations[1].sent_packet_count > count);
        network.now
    };
    for _ in 0..200 {
        wait_for_announcement(&mut idle_network);
        let mut network = idle_network.clone();
        network.run_for(32);
        network.run_command(1, Floor::request_presenter);
        let run_end_time = wait_for_announcement(&mut network) + 405 * MILLISECOND;
        while wait_for_announcement(&mut network) < run_end_time {}
        network.start_fault(1, CutUplink, 4000);
        network.run_command(0, Floor::request_presenter);
        network.run_for(199);
        for index in [0, 2, 3] {
            network.start_fault(index, CutDownlink, 72);
        }
        // This panics if both stations present.
        network.run_for(1500);
        assert!(network.is_presenting(1));
    }
}
