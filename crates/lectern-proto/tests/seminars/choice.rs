//! Which seminar a new presenter takes, and that nothing of one seminar appears in another.

use lectern_types::ChairCommand::SetSeminarEnded;
use lectern_types::*;

use crate::network::*;

fn get_seminar_id(network: &Network, index: usize) -> SeminarId {
    network.hosts[index].view.seminar.id.unwrap()
}

fn take_role_in(network: &mut Network, index: usize, choice: SeminarChoice) {
    (network.submit_command(index, Command::ChooseSeminar(choice))).unwrap();
    network.take_role(index);
}

/// Ends the seminar of [`Network::start_with_entries`], and returns its ID.
fn end_seminar(network: &mut Network) -> SeminarId {
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    get_seminar_id(network, LECTURER)
}

/// Advances by `duration_s`, and asserts that the station `index` shows no entry at any time.
#[track_caller]
fn assert_stays_empty(network: &mut Network, index: usize, duration_s: u32) {
    for _ in 0..100 * duration_s {
        network.advance_ms(10);
        let view = &network.hosts[index].view;
        assert!(view.questions.is_empty() && view.own_questions.is_empty());
        assert!(view.replies.is_empty() && view.poll.is_none());
    }
}

#[test]
fn user_continues_a_seminar_after_any_break() {
    let mut network = Network::start_with_entries();
    let id = get_seminar_id(&network, LECTURER);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(20 * 60);
    for host in &network.hosts {
        assert!(!host.view.seminar.is_on_air && !host.view.seminar.is_ended);
    }
    network.reboot_station(LECTURER);
    take_role_in(&mut network, LECTURER, SeminarChoice::Continue(id));
    network.assert_entries();
    assert_eq!(network.get_tally(LECTURER), [1, 0]);
}

#[test]
fn user_starts_a_seminar_at_once_and_so_ends_the_last() {
    let mut network = Network::start_with_entries();
    let id = get_seminar_id(&network, LECTURER);
    network.run_command(LECTURER, Command::ReleaseFloor);
    take_role_in(&mut network, SUCCESSOR, SeminarChoice::New);
    network.assert_shown(&[], &[], None);
    assert_ne!(get_seminar_id(&network, CAMPUS), id);
    for (id, expected) in [
        (id, CommandError::SeminarEnded),
        (SeminarId(1), CommandError::NoSuchSeminar),
    ] {
        let command = Command::ChooseSeminar(SeminarChoice::Continue(id));
        assert_eq!(network.submit_command(CAMPUS, command), Err(expected));
    }
}

#[test]
fn choice_yields_to_a_seminar_that_is_on_air() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::ReleasePresenter);
    take_role_in(&mut network, SUCCESSOR, SeminarChoice::New);
    network.assert_entries();
}

#[test]
fn entries_of_a_draft_join_the_seminar_that_a_campus_offers_late() {
    let mut network = Network::start_with_entries();
    let id = get_seminar_id(&network, LECTURER);
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.hosts[CAMPUS].is_uplink_cut = true;
    network.take_role(SUCCESSOR);
    (network.submit_command(SUCCESSOR, Command::AskQuestion("How?".into()))).unwrap();
    assert!(network.hosts[SUCCESSOR].view.seminar.draft_id.is_some());
    network.hosts[CAMPUS].is_uplink_cut = false;
    network.advance_s(15);
    network.assert_shown(&["Why?", "How?"], &["Yes."], Some(PollPhase::Open));
    assert_eq!(get_seminar_id(&network, SUCCESSOR), id);
}

#[test]
fn station_that_was_off_during_the_end_presents_a_new_seminar() {
    let mut network = Network::start_with_entries();
    network.ask_question(SUCCESSOR, "How?");
    network.stop_station(SUCCESSOR);
    let id = end_seminar(&mut network);
    network.advance_s(100);
    network.start_station(SUCCESSOR);
    for command in [
        Command::RequestFloor(MediaSet::default()),
        Command::RequestPresenter,
    ] {
        network.submit_command(SUCCESSOR, command).unwrap();
    }
    assert_stays_empty(&mut network, SUCCESSOR, 20);
    for index in 0..4 {
        assert_ne!(get_seminar_id(&network, index), id);
    }
}

#[test]
fn hand_over_to_the_presenter_of_an_earlier_seminar_keeps_the_title() {
    let mut network = Network::start_with_entries();
    end_seminar(&mut network);
    network.run_command(SUCCESSOR, Command::SetDescription("Acoustics".into()));
    network.take_role(SUCCESSOR);
    network.advance_s(10);
    network.run_command(SUCCESSOR, Command::ReleasePresenter);
    network.take_role(LECTURER);
    network.advance_s(10);
    network.assert_title("Acoustics");
}

#[test]
fn campus_that_starts_in_the_next_seminar_shows_nothing_of_the_last() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    end_seminar(&mut network);
    network.take_role(SUCCESSOR);
    network.start_station(CAMPUS);
    assert_stays_empty(&mut network, CAMPUS, 15);
    assert_stays_empty(&mut network, LECTURER, 1);
}

/// The successor receives the same as if the lecturer had crashed before it continued the first seminar.
#[test]
#[should_panic(expected = "the question has entered the first seminar")]
fn known_issue_presenter_that_heard_only_a_draft_moves_its_entries_to_another_seminar() {
    let mut network = Network::start_with_entries();
    network.ask_question(SUCCESSOR, "How?");
    let first_id = get_seminar_id(&network, SUCCESSOR);
    [SUCCESSOR, CAMPUS, WITNESS]
        .into_iter()
        .for_each(|index| network.stop_station(index));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(50);
    network.take_role(LECTURER);
    network.start_station(SUCCESSOR);
    network.ask_question(LECTURER, "Next?");
    network.stop_station(SUCCESSOR);
    network.advance_s(5);
    end_seminar(&mut network);
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.advance_s(10);
    let view = &network.hosts[SUCCESSOR].view;
    let is_shown = view
        .questions
        .iter()
        .any(|question| question.text == "Next?");
    assert!(
        !is_shown || view.seminar.id != Some(first_id),
        "the question has entered the first seminar"
    );
}

#[test]
#[should_panic(expected = "a question of the ended seminar is queued")]
fn known_issue_question_from_an_outage_enters_the_seminar_of_a_presenter_that_missed_the_end() {
    let mut network = Network::start();
    network.advance_s(10);
    for index in [SUCCESSOR, CAMPUS] {
        network.hosts[index].is_downlink_cut = true;
    }
    network.advance_s(10);
    network.ask_question(CAMPUS, "Too late?");
    end_seminar(&mut network);
    network.stop_station(LECTURER);
    network.advance_s(10);
    for index in [SUCCESSOR, CAMPUS] {
        network.hosts[index].is_downlink_cut = false;
    }
    take_role_in(&mut network, SUCCESSOR, SeminarChoice::New);
    network.advance_s(5);
    let is_empty = network.hosts[SUCCESSOR].view.questions.is_empty();
    assert!(is_empty, "a question of the ended seminar is queued");
}

#[test]
fn lost_disk_among_silent_campuses_leaves_the_seminar_for_them_to_continue() {
    let mut network = Network::start_with_entries();
    let id = get_seminar_id(&network, CAMPUS);
    (0..4).for_each(|index| network.stop_station(index));
    network.hosts[LECTURER].disk = None;
    (0..4).for_each(|index| network.start_station(index));
    network.take_role(LECTURER);
    network.advance_s(10);
    network.assert_shown(&[], &[], None);
    network.run_command(LECTURER, Command::ReleaseFloor);
    take_role_in(&mut network, CAMPUS, SeminarChoice::Continue(id));
    network.assert_entries();
    assert_eq!(network.get_tally(CAMPUS), [1, 0]);
}
