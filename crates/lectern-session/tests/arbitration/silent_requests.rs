//! A presenter request that falls silent delays the others only if it can have won.

use lectern_session::Floor;

use crate::network::Network;
use crate::station::Fault::{CutDownlink, Pause};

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
