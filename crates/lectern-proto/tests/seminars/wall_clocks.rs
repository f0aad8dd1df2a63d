//! Wall clocks that are wrong after a reboot.

use lectern_types::*;

use crate::network::*;

const HOUR_S: i32 = 3600;

/// Sets the wall clock of the station `index`, which then judges the age of `disk` by it.
fn set_clock_error(network: &mut Network, index: usize, disk: &Disk, error_s: i32) {
    let (now, station) = (network.now, network.get_station(index));
    station.set_wall_clock(now, convert_to_unix_time(now).wrapping_add_signed(error_s));
    if let Some((content, time)) = disk {
        let write_time_s = convert_to_unix_time(*time);
        station
            .restore_state_from_wall_time(now, content, write_time_s)
            .unwrap();
    }
    network.advance_s(1);
}

/// Returns the content of the disk.
fn reboot_station(network: &mut Network, index: usize, error_s: i32) -> Disk {
    let disk = network.hosts[index].disk.take();
    network.start_station(index);
    set_clock_error(network, index, &disk, error_s);
    disk
}

fn stop_seminar(downtime_s: u32) -> Network {
    let mut network = Network::start_with_entries();
    (0..4).for_each(|index| network.stop_station(index));
    network.advance_s(downtime_s);
    network
}

#[test]
fn correction_of_a_clock_that_was_ahead_reopens_the_seminar() {
    for is_corrected_first in [true, false] {
        let mut network = stop_seminar(0);
        let disk = reboot_station(&mut network, LECTURER, HOUR_S);
        if !is_corrected_first {
            network.take_role(LECTURER);
        }
        set_clock_error(&mut network, LECTURER, &disk, 0);
        network.take_role(LECTURER);
        network.assert_entries();
    }
}

#[test]
fn correction_of_a_clock_that_was_behind_ends_the_seminar() {
    let mut network = stop_seminar(1000);
    let disk = reboot_station(&mut network, LECTURER, -HOUR_S);
    set_clock_error(&mut network, LECTURER, &disk, 0);
    network.take_role(LECTURER);
    network.assert_shown(&[], &[], None);
}

#[test]
fn campus_whose_clock_is_behind_returns_a_running_seminar() {
    let mut network = stop_seminar(0);
    reboot_station(&mut network, CAMPUS, -HOUR_S);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    assert_eq!(network.hosts[SUCCESSOR].view.questions.len(), 2);
}

#[test]
fn presenter_that_knows_the_downtime_declines_the_offer_of_a_slow_clock() {
    let mut network = stop_seminar(1000);
    reboot_station(&mut network, CAMPUS, -HOUR_S);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

/// A successor with an empty disk and a slow clock opens a poll while the only campus is cut off.
fn assert_newer_poll_stays(restart_successor: impl FnOnce(&mut Network)) {
    let mut network = Network::start_with_entries();
    network.hosts[CAMPUS].is_downlink_cut = true;
    for index in [LECTURER, WITNESS] {
        network.stop_station(index);
    }
    reboot_station(&mut network, SUCCESSOR, -HOUR_S);
    network.take_role(SUCCESSOR);
    let id = network.open_poll(SUCCESSOR);
    restart_successor(&mut network);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(15);
    for index in [SUCCESSOR, CAMPUS] {
        let poll = network.hosts[index].view.poll.as_ref();
        assert_eq!(
            poll.map(|poll| poll.id),
            Some(id),
            "the older poll is shown"
        );
    }
}

#[test]
fn poll_of_a_slow_clock_stays_the_newest_when_its_presenter_resumes() {
    assert_newer_poll_stays(|network| network.resume_role(SUCCESSOR));
}

#[test]
fn poll_of_a_slow_clock_stays_the_newest_after_its_role_has_ended() {
    assert_newer_poll_stays(|network| {
        network.run_command(SUCCESSOR, Command::ReleasePresenter);
        network.take_role(SUCCESSOR);
    });
}

#[test]
fn seminar_of_a_slow_clock_continues_under_a_presenter_that_missed_it() {
    let mut network = Network::start();
    network.stop_station(SUCCESSOR);
    network.run_chair_command(LECTURER, ChairCommand::SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.stop_station(LECTURER);
    reboot_station(&mut network, SUCCESSOR, -HOUR_S);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "Why?");
    network.stop_station(SUCCESSOR);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(10);
    network.assert_shown(&["Why?"], &[], None);
}

#[test]
fn poll_of_a_slow_clock_stays_the_newest_after_a_restart() {
    assert_newer_poll_stays(|network| {
        network.stop_station(SUCCESSOR);
        network.start_station(SUCCESSOR);
        network.take_role(SUCCESSOR);
    });
}

#[test]
fn poll_of_a_slow_clock_stays_the_newest_after_a_reboot() {
    assert_newer_poll_stays(|network| {
        network.stop_station(SUCCESSOR);
        reboot_station(network, SUCCESSOR, -HOUR_S);
        network.take_role(SUCCESSOR);
    });
}

#[test]
fn rebooted_campus_brings_nothing_of_an_expired_seminar_at_any_clock_step() {
    for errors_s in [&[-HOUR_S][..], &[HOUR_S, 0], &[0, -120]] {
        let mut network = Network::start_with_entries();
        network.stop_station(CAMPUS);
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.advance_s(50);
        network.take_role(LECTURER);
        let disk = reboot_station(&mut network, CAMPUS, errors_s[0]);
        network.ask_question(CAMPUS, "New?");
        for &error_s in &errors_s[1..] {
            set_clock_error(&mut network, CAMPUS, &disk, error_s);
        }
        network.advance_s(15);
        network.assert_shown(&["New?"], &[], None);
    }
}

#[test]
fn correction_of_a_clock_reopens_a_seminar_that_timed_out_just_after_the_boot() {
    let mut network = stop_seminar(0);
    let disk = reboot_station(&mut network, LECTURER, 895);
    network.advance_s(40);
    network.take_role(LECTURER);
    network.assert_shown(&[], &[], None);
    set_clock_error(&mut network, LECTURER, &disk, 0);
    network.assert_shown(&["Why?"], &["Yes."], Some(PollPhase::Open));
}

#[test]
fn end_under_a_slow_clock_reaches_a_campus_that_missed_its_presenter() {
    let mut network = Network::start_with_entries();
    network.ask_question(WITNESS, "How?");
    for index in [CAMPUS, SUCCESSOR, LECTURER] {
        network.stop_station(index);
    }
    reboot_station(&mut network, SUCCESSOR, -HOUR_S);
    network.take_role(SUCCESSOR);
    network.advance_s(15);
    network.run_chair_command(SUCCESSOR, ChairCommand::SetSeminarEnded(true));
    network.start_station(CAMPUS);
    network.advance_s(5);
    network.assert_shown(&[], &[], None);
}

#[test]
fn rebooted_campus_offers_its_seminar_to_a_presenter_whose_clock_is_ahead() {
    let mut network = stop_seminar(0);
    reboot_station(&mut network, CAMPUS, 0);
    reboot_station(&mut network, SUCCESSOR, HOUR_S);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    let question_count = network.hosts[SUCCESSOR].view.questions.len();
    assert_eq!(question_count, 2, "the campus hides its entries");
}

#[test]
fn poll_of_an_earlier_seminar_with_a_fast_clock_hides_no_later_one() {
    let mut network = Network::start();
    network.stop_station(SUCCESSOR);
    set_clock_error(&mut network, LECTURER, &None, 300);
    network.open_poll(LECTURER);
    network.answer_poll(CAMPUS, [1, 0]);
    network.run_chair_command(LECTURER, ChairCommand::SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    for index in [CAMPUS, LECTURER, WITNESS] {
        network.stop_station(index);
    }
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.open_poll(SUCCESSOR);
    network.run_command(SUCCESSOR, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    reboot_station(&mut network, CAMPUS, 0);
    network.advance_s(5);
    network.assert_shown(&[], &[], Some(PollPhase::Open));
}

#[test]
fn rebooted_campus_keeps_its_seminar_if_both_presenters_clocks_are_ahead() {
    let mut network = Network::start();
    set_clock_error(&mut network, SUCCESSOR, &None, HOUR_S);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "Why?");
    (0..4).for_each(|index| network.stop_station(index));
    network.hosts[SUCCESSOR].disk = None;
    reboot_station(&mut network, CAMPUS, 0);
    reboot_station(&mut network, SUCCESSOR, HOUR_S);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    assert_eq!(network.hosts[SUCCESSOR].view.questions.len(), 2);
}

#[test]
fn older_disk_does_not_replace_the_description_under_a_clock_that_is_behind() {
    let mut network = Network::start_with_entries();
    let older_disk = network.hosts[LECTURER].disk.clone();
    network.run_command(LECTURER, Command::SetDescription("Acoustics".into()));
    network.stop_station(LECTURER);
    reboot_station(&mut network, LECTURER, -HOUR_S);
    set_clock_error(&mut network, LECTURER, &older_disk, -HOUR_S);
    assert_eq!(&*network.hosts[LECTURER].view.own_description, "Acoustics");
}

/// The successor's seminar clock lacks its downtime, and so its poll has the lower version.
#[test]
#[should_panic(expected = "the older poll is shown")]
fn known_issue_poll_of_a_rebooted_presenter_yields_to_an_older_one_after_its_turn() {
    let mut network = Network::start_with_entries();
    network.ask_question(SUCCESSOR, "How?");
    network.stop_station(SUCCESSOR);
    network.advance_s(60);
    network.open_poll(LECTURER);
    for index in [LECTURER, CAMPUS, WITNESS] {
        network.stop_station(index);
    }
    reboot_station(&mut network, SUCCESSOR, 0);
    network.take_role(SUCCESSOR);
    let id = network.open_poll(SUCCESSOR);
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(15);
    let poll = network.hosts[CAMPUS].view.poll.as_ref().unwrap();
    assert_eq!(poll.id, id, "the older poll is shown");
}

#[test]
fn clock_step_does_not_revive_an_end_that_a_later_seminar_has_replaced() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, ChairCommand::SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.ask_question(CAMPUS, "Why?");
    network.advance_s(5);
    let disk = reboot_station(&mut network, LECTURER, -60);
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    set_clock_error(&mut network, LECTURER, &disk, 0);
    network.take_role(LECTURER);
    network.assert_shown(&["Why?"], &[], None);
}
