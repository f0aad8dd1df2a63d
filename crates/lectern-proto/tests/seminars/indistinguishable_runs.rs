//! Pairs of runs that need opposite results, although the deciding stations have the same disks and packets.

use std::time::Duration;

use lectern_types::*;

use crate::network::*;

fn assert_question_is_stored(network: &Network, index: usize) {
    let (content, _) = network.hosts[index].disk.as_ref().unwrap();
    assert!(content.windows(4).any(|bytes| bytes == b"Why?"));
}

fn has_default_seminar(network: &mut Network, index: usize) -> bool {
    let now = network.now;
    let seminars = network.get_station(index).list_unended_seminars(now);
    seminars.iter().any(|seminar| seminar.is_default)
}

fn advance_to(network: &mut Network, time: LocalTime) {
    assert!(network.now <= time);
    network.advance_ms((time - network.now).as_millis() as u32);
}

/// Starts the station `index` after a reboot, with a wall clock that reads `unix_time_s`.
fn reboot_station(network: &mut Network, index: usize, write_time_s: u32, unix_time_s: u32) {
    let disk = network.hosts[index].disk.take();
    network.start_station(index);
    let (now, station) = (network.now, network.get_station(index));
    station.set_wall_clock(now, unix_time_s);
    if let Some((content, _)) = disk {
        (station.restore_state_from_wall_time(now, &content, write_time_s)).unwrap();
    }
}

#[test]
fn seminar_that_goes_on_in_an_outage_looks_like_one_that_timed_out() {
    for (is_released, outage_s) in [(true, 60), (false, 920)] {
        let [continued, expired] = [true, false].map(|has_speaker| {
            let mut network = Network::start_with_entries();
            network.ask_question(SUCCESSOR, "How?");
            if is_released {
                network.run_command(LECTURER, Command::ReleaseFloor);
            }
            network.hosts[SUCCESSOR].is_downlink_cut = true;
            let end_time = network.now + Duration::from_secs(outage_s);
            match has_speaker {
                true => network.request_floor(LECTURER),
                false => network.stop_station(LECTURER),
            }
            advance_to(&mut network, end_time);
            assert_eq!(has_default_seminar(&mut network, WITNESS), has_speaker);
            for index in [LECTURER, CAMPUS, WITNESS] {
                network.stop_station(index);
            }
            network.packets.clear();
            network.hosts[SUCCESSOR].is_downlink_cut = false;
            network.take_role(SUCCESSOR);
            assert_question_is_stored(&network, SUCCESSOR);
            network.packets
        });
        assert!(continued == expired, "the packets differ");
    }
}

/// In one run the presenter's clock is ahead. In the other, the campus's stood still while it was off.
#[test]
fn presenter_whose_clock_is_ahead_looks_like_a_long_downtime() {
    const DOWNTIME_S: u32 = 1000;
    let [running, expired] = [0, DOWNTIME_S].map(|downtime_s| {
        let mut network = Network::start_with_entries();
        for index in [LECTURER, SUCCESSOR, CAMPUS] {
            network.stop_station(index);
        }
        let stop_time = network.now;
        network.advance_s(downtime_s);
        assert_eq!(has_default_seminar(&mut network, WITNESS), downtime_s == 0);
        network.stop_station(WITNESS);
        network.packets.clear();
        // A monotonic clock does not count the downtime.
        network.now = stop_time;
        let time_s = convert_to_unix_time(stop_time);
        reboot_station(&mut network, CAMPUS, time_s, time_s);
        reboot_station(&mut network, SUCCESSOR, time_s, time_s + DOWNTIME_S);
        network.take_role(SUCCESSOR);
        network.ask_question(CAMPUS, "New?");
        assert_question_is_stored(&network, CAMPUS);
        network.packets
    });
    assert!(running == expired, "the packets differ");
}

/// In one run the successor's poll is the newer one, and its clock is slow. In the other it is the older
/// one, and its clock stood still while it was off.
#[test]
fn poll_of_a_slow_clock_looks_like_an_older_one_after_a_reboot() {
    const TURN_S: u32 = 30;
    let [newer, older] = [2, 0].map(|successor_turn_index| {
        let mut network = Network::start();
        (0..4).for_each(|index| network.stop_station(index));
        let time_s = convert_to_unix_time(network.now);
        for turn_index in 0..3 {
            let now = network.now;
            if turn_index == successor_turn_index {
                network.start_process(SUCCESSOR, [7; 32]);
                network.get_station(SUCCESSOR).set_wall_clock(now, time_s);
                network.take_role(SUCCESSOR);
                network.open_poll(SUCCESSOR);
            } else if turn_index == 1 {
                network.start_station(LECTURER);
                network.start_station(CAMPUS);
                network.take_role(LECTURER);
                network.open_poll(LECTURER);
                network.answer_poll(CAMPUS, [1, 0]);
            }
            (0..4).for_each(|index| network.stop_station(index));
            advance_to(&mut network, now + Duration::from_secs(TURN_S.into()));
        }
        network.packets.clear();
        let contents =
            [SUCCESSOR, CAMPUS].map(|index| network.hosts[index].disk.clone().unwrap().0);
        reboot_station(&mut network, SUCCESSOR, time_s + 10, time_s + TURN_S);
        network.start_station(CAMPUS);
        network.take_role(SUCCESSOR);
        network.ask_question(CAMPUS, "Why?");
        network.advance_s(10);
        (contents, network.packets)
    });
    assert!(newer == older, "the disks or the packets differ");
}

/// In one run the lecturer's clock is ahead at its boot. In the other it is right.
#[test]
fn own_clock_that_is_ahead_looks_like_a_long_downtime() {
    const DOWNTIME_S: u32 = 1000;
    let [running, expired] = [0, DOWNTIME_S].map(|downtime_s| {
        let mut network = Network::start_with_entries();
        for index in [LECTURER, SUCCESSOR, CAMPUS] {
            network.stop_station(index);
        }
        let stop_time = network.now;
        network.advance_s(downtime_s);
        assert_eq!(has_default_seminar(&mut network, WITNESS), downtime_s == 0);
        network.stop_station(WITNESS);
        network.packets.clear();
        network.now = stop_time;
        let time_s = convert_to_unix_time(stop_time);
        reboot_station(&mut network, LECTURER, time_s, time_s + DOWNTIME_S);
        network.take_role(LECTURER);
        assert!(network.hosts[LECTURER].view.questions.is_empty());
        assert_question_is_stored(&network, LECTURER);
        network.packets
    });
    assert!(running == expired, "the packets differ");
}
