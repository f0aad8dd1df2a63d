//! Questions that are asked around **End seminar**, and ends that a restarted presenter repeats.

use lectern_types::ChairCommand::SetSeminarEnded;
use lectern_types::*;

use crate::network::*;

fn get_own_status(network: &Network) -> QuestionStatus {
    let own_questions = &network.hosts[CAMPUS].view.own_questions;
    own_questions.last().unwrap().status
}

#[test]
fn question_that_waits_for_a_presenter_outlasts_a_repeated_end() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.advance_s(10);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "Next?");
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    assert!(network.hosts[CAMPUS].view.seminar.is_ended);
    assert_eq!(get_own_status(&network), QuestionStatus::Sending);
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.advance_s(5);
    network.assert_shown(&["Next?"], &[], None);
}

#[test]
fn end_closes_only_the_questions_of_an_outage_that_preceded_it() {
    let mut network = Network::start_with_entries();
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.advance_s(10);
    network.ask_question(CAMPUS, "Before?");
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.ask_question(CAMPUS, "After?");
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    let own_questions = network.hosts[CAMPUS].view.own_questions.iter();
    let unsent_questions = own_questions.filter(|own| own.status == QuestionStatus::Sending);
    let texts = Vec::from_iter(unsent_questions.map(|own| &own.question.text));
    assert_eq!(texts, ["After?"]);
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.advance_s(5);
    network.assert_shown(&["After?"], &[], None);
}

/// The successor heard the end one channel delay late, and its summary takes another.
#[test]
fn question_from_just_after_the_end_joins_the_seminar_of_a_successor() {
    for delay_ms in (0..200).step_by(50) {
        let mut network = Network::start();
        network.hosts[CAMPUS].is_downlink_cut = true;
        network.advance_ms(10_000 + delay_ms);
        (network.submit_command(LECTURER, Command::Chair(SetSeminarEnded(true)))).unwrap();
        network.advance_ms(320);
        network.ask_question(CAMPUS, "Next?");
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.take_role(SUCCESSOR);
        network.hosts[CAMPUS].is_downlink_cut = false;
        network.advance_s(10);
        network.assert_shown(&["Next?"], &[], None);
    }
}

#[test]
fn presenter_that_repeats_an_end_leaves_a_later_seminar_whole() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.reply_to_question(SUCCESSOR, CAMPUS, "Yes.");
    network.open_poll(SUCCESSOR);
    network.ask_question(CAMPUS, "Why?");
    network.stop_station(SUCCESSOR);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(20);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.take_role(WITNESS);
    network.advance_s(5);
    network.assert_shown(&["Why?"], &["Yes."], Some(PollPhase::Open));
}

#[test]
fn campus_that_restarts_twice_counts_the_whole_time_without_a_speaker() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(30);
    network.start_station(CAMPUS);
    network.advance_s(2);
    network.stop_station(CAMPUS);
    network.start_station(CAMPUS);
    network.advance_s(15);
    network.take_role(LECTURER);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn summary_from_before_a_question_does_not_make_it_expire() {
    let mut network = Network::start();
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.advance_s(2);
    (network.submit_command(LECTURER, Command::ReleaseFloor)).unwrap();
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.ask_question(CAMPUS, "Next?");
    network.advance_s(60);
    network.take_role(LECTURER);
    network.advance_s(5);
    network.assert_shown(&["Next?"], &[], None);
}

/// Returns a network whose campus has asked in an outage. If `has_heard_seminar` is false, it started in that.
fn ask_in_outage(has_heard_seminar: bool) -> Network {
    let mut network = Network::start();
    network.hosts[CAMPUS].is_downlink_cut = true;
    if !has_heard_seminar {
        network.start_station(CAMPUS);
    }
    network.advance_s(10);
    network.ask_question(CAMPUS, "Before?");
    network
}

/// Asserts that the campus closes its first question when its outage ends, and keeps one from after the end.
fn assert_only_the_earlier_question_is_closed(mut network: Network) {
    network.ask_question(CAMPUS, "After?");
    network.start_station(CAMPUS);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    let view = &network.hosts[CAMPUS].view;
    assert!(view.seminar.is_ended);
    assert_eq!(view.own_questions[1].status, QuestionStatus::Stored);
    let is_closed = view.own_questions[0].status == QuestionStatus::Dismissed;
    assert!(is_closed, "the question outlasts the end");
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.ask_question(CAMPUS, "After?");
    network.advance_s(5);
    network.assert_shown(&["After?"], &[], None);
}

#[test]
fn end_closes_the_earlier_question_of_a_restarted_campus() {
    let mut network = ask_in_outage(true);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.start_station(CAMPUS);
    assert_only_the_earlier_question_is_closed(network);
}

#[test]
fn question_of_a_campus_that_has_heard_no_seminar_waits_for_a_running_one() {
    let mut network = ask_in_outage(false);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    assert_eq!(get_own_status(&network), QuestionStatus::Sending);
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.advance_s(5);
    network.assert_shown(&["Before?"], &[], None);
}

#[test]
fn end_closes_the_question_of_a_campus_that_rebooted_before_it() {
    let mut network = ask_in_outage(true);
    network.reboot_station(CAMPUS);
    network.advance_s(3);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    assert_only_the_earlier_question_is_closed(network);
}

#[test]
fn end_closes_the_question_of_a_campus_that_rebooted_after_it() {
    let mut network = ask_in_outage(true);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.reboot_station(CAMPUS);
    assert_only_the_earlier_question_is_closed(network);
}

#[test]
fn restarted_campus_learns_of_the_end_from_a_holder_that_gave_up_the_role() {
    for start_count in [1, 2] {
        let mut network = Network::start_with_entries();
        network.stop_station(CAMPUS);
        network.run_chair_command(LECTURER, SetSeminarEnded(true));
        network.run_command(LECTURER, Command::ReleasePresenter);
        for _ in 0..start_count {
            network.start_station(CAMPUS);
            network.advance_ms(1);
        }
        network.advance_s(5);
        network.assert_shown(&[], &[], None);
        assert!(network.hosts[CAMPUS].view.seminar.is_ended);
    }
}

#[test]
fn holder_s_end_removes_nothing_of_a_later_seminar_at_a_restarted_campus() {
    for has_backup in [false, true] {
        let mut network = Network::start_with_entries();
        let (content, time) = network.hosts[CAMPUS].disk.clone().unwrap();
        network.run_chair_command(LECTURER, SetSeminarEnded(true));
        network.run_command(LECTURER, Command::ReleasePresenter);
        network.take_role(SUCCESSOR);
        network.ask_question(CAMPUS, "Next?");
        network.stop_station(SUCCESSOR);
        network.advance_s(10);
        network.start_station(CAMPUS);
        if has_backup {
            let (now, station) = (network.now, network.get_station(CAMPUS));
            station.restore_state(now, &content, now - time).unwrap();
        }
        network.advance_s(5);
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.take_role(CAMPUS);
        network.advance_s(3);
        network.assert_shown(&["Next?"], &[], None);
    }
}

/// Returns a network whose lecturer is off since its end, and whose campus has missed the successor's.
fn miss_later_end() -> Network {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.run_command(SUCCESSOR, Command::SetDescription("Optics".into()));
    network.ask_question(CAMPUS, "Why?");
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.run_chair_command(SUCCESSOR, SetSeminarEnded(true));
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.advance_s(10);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network
}

#[test]
fn station_that_heard_a_later_end_removes_its_returned_title() {
    for is_restarted in [false, true] {
        let mut network = miss_later_end();
        if is_restarted {
            network.start_station(SUCCESSOR);
            network.request_floor(SUCCESSOR);
        }
        network.start_station(LECTURER);
        network.take_role(LECTURER);
        network.advance_s(25);
        network.assert_shown(&[], &[], None);
        network.assert_title("");
    }
}

#[test]
fn title_of_an_ended_seminar_stays_if_a_presenter_enters_it_again() {
    let mut network = miss_later_end();
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(25);
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.run_command(LECTURER, Command::SetDescription("Optics".into()));
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(WITNESS);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.advance_s(25);
    network.assert_title("Optics");
}

#[test]
fn campus_that_missed_a_later_end_does_not_undo_a_repeated_one() {
    let mut network = miss_later_end();
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(15);
    let is_ended = network.hosts[LECTURER].view.seminar.is_ended;
    assert!(is_ended, "the presenter has started a seminar");
}
