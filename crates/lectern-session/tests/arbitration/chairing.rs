//! Short grants, a called station and the reserved slot.

use std::ops::Range;

use lectern_session::Floor;

use crate::counterexamples::build_networks;
use crate::network::Network;
use crate::network::SeminarAction::{AcceptCall, AskQuestion, RequestFloor, ToggleReservedSlot};
use crate::station::Fault::CutDownlink;

fn build_seminars(station_count: usize, holder_count: usize) -> impl Iterator<Item = Network> {
    build_networks(station_count, holder_count).map(Network::with_presenter)
}

fn ask_questions(network: &mut Network, indices: Range<usize>) {
    indices.for_each(|index| network.run_action(index, AskQuestion));
}

fn count_questions(network: &Network) -> usize {
    network
        .stations
        .iter()
        .filter(|station| station.has_question)
        .count()
}

#[test]
fn time_slots_stay_apart_on_modems_that_deliver_in_bursts_or_with_jitter() {
    for (burst_ms, jitter_ms) in [(0, 0), (100, 0), (125, 0), (0, 100)] {
        let mut network = Network::new(24, 1);
        (network.burst_ms, network.jitter_ms) = (burst_ms, jitter_ms);
        let mut network = network.with_holders(3).with_presenter();
        ask_questions(&mut network, 3..24);
        network.wait_until(5000, |network| count_questions(network) == 0);
    }
}

#[test]
fn request_to_speak_takes_the_last_slot_from_a_schedule_which_resumes_after_the_release() {
    let mut network = Network::new(64, 1).with_holders(3).with_presenter();
    ask_questions(&mut network, 4..64);
    network.wait_until(1200, |network| count_questions(network) < 55);
    network.run_action(3, RequestFloor);
    network.wait_until(850, |network| network.is_on_air(3));
    network.run_for(300);
    let waiting_count = count_questions(&network);
    assert!(waiting_count > 0);
    network.run_for(3000);
    assert_eq!(count_questions(&network), waiting_count);
    network.run_command(3, Floor::release_floor);
    network.wait_until(4000, |network| count_questions(network) == 0);
}

#[test]
fn slot_is_idle_after_a_release_although_a_fade_hid_the_win() {
    let mut network = Network::new(5, 1).with_holders(3).with_presenter();
    network.run_action(3, RequestFloor);
    network.wait_until(850, |network| network.is_on_air(3));
    network.start_fault(4, CutDownlink, 300);
    network.run_for(1000);
    network.run_command(3, Floor::release_floor);
    network.run_action(4, AskQuestion);
    network.wait_until(1600, |network| count_questions(network) == 0);
}

#[test]
fn bids_of_1000_stations_are_served_within_45_s_and_5_percent_of_the_channel() {
    const MAX_BYTES_PER_SECOND: usize = 20_000_000 / 8 * 5 / 100;
    let count_bytes = |network: &Network| -> usize {
        network
            .stations
            .iter()
            .map(|station| station.sent_control_bytes)
            .sum()
    };
    let mut network = Network::new(1001, 1).with_holders(1).with_presenter();
    for station in &mut network.stations {
        (station.loss_percent, station.has_question) = (5, true);
        station.read_outputs(network.now);
    }
    network.stations[0].has_question = false;
    for _ in 0..45 {
        let previous_byte_count = count_bytes(&network);
        network.run_for(1000);
        assert!(count_bytes(&network) - previous_byte_count < MAX_BYTES_PER_SECOND);
    }
    assert_eq!(count_questions(&network), 0);
}

#[test]
fn asker_that_receives_nothing_sends_nothing() {
    let mut network = Network::new(2, 1).with_holders(1).with_presenter();
    network.start_fault(1, CutDownlink, 20_000);
    network.run_for(120);
    network.run_action(1, AskQuestion);
    network.run_for(19_800);
    assert_eq!(network.stations[1].sent_packet_count, 0);
    network.wait_until(2500, |network| count_questions(network) == 0);
}

#[test]
fn bids_back_off_while_the_presenter_receives_nothing() {
    let mut network = Network::new(41, 1).with_holders(1).with_presenter();
    network.start_fault(0, CutDownlink, 30_000);
    ask_questions(&mut network, 1..41);
    network.run_for(30_000);
    let bid_count: usize = network.stations[1..]
        .iter()
        .map(|station| station.sent_packet_count)
        .sum();
    assert!(bid_count < 40 * 14, "{bid_count}");
    network.wait_until(9000, |network| count_questions(network) == 0);
}

#[test]
fn called_station_wins_a_free_slot_within_one_channel_delay_and_a_short_run() {
    for mut network in build_seminars(2, 1) {
        network.stations[1].loss_percent = 0;
        network.run_action(1, AcceptCall);
        network.wait_until(400, |network| network.is_on_air(1));
    }
}

#[test]
fn called_station_gets_the_next_free_slot_ahead_of_earlier_requests() {
    for mut network in build_seminars(10, 4) {
        network.request_floors(4..9);
        network.run_for(1000);
        network.run_action(9, AcceptCall);
        network.run_for(1000);
        network.run_command(3, Floor::release_floor);
        network.wait_until(1500, |network| network.is_on_air(9));
        // A call that stays open only delays the others.
        network.run_command(9, Floor::release_floor);
        network.wait_until(5000, |network| network.count_senders() == 4);
    }
}

#[test]
fn reserved_slot_carries_questions_and_goes_only_to_a_called_station() {
    for mut network in build_seminars(8, 2) {
        network.run_action(0, ToggleReservedSlot);
        network.request_floors(2..6);
        assert!(!network.run_until(6000, |network| network.count_senders() == 4));
        assert_eq!(network.count_senders(), 3);
        network.run_action(6, AskQuestion);
        network.wait_until(4000, |network| count_questions(network) == 0);
        network.run_action(7, AcceptCall);
        network.wait_until(1000, |network| network.is_on_air(7));
        // The reservation ends no grant, and takes the next slot that is released.
        network.run_for(2000);
        network.run_command(1, Floor::release_floor);
        assert!(!network.run_until(6000, |network| network.count_senders() == 4));
        network.run_action(0, ToggleReservedSlot);
        network.wait_until(5000, |network| network.count_senders() == 4);
    }
}
