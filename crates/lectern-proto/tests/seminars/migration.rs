//! State files that release 0.4.0 wrote.

use lectern_types::*;
use lectern_wire::state::{StoredState, Vacancy};

use crate::network::*;

const PRESENTER_FILE: &[u8] =
    include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/presenter");
const CAMPUS_FILE: &[u8] = include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/campus");
/// The campus's file from 48 s after the presenter's release.
const EXPIRED_CAMPUS_FILE: &[u8] =
    include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/expired-campus");
const FRAME_HEADER_BYTES: usize = 24;
const CHECKSUM_BYTES: usize = 4;

fn start_from_files(files: &[(usize, &[u8])]) -> Network {
    let mut network = Network::start();
    (0..4).for_each(|index| network.stop_station(index));
    network.hosts[LECTURER].disk = None;
    for &(index, file) in files {
        let content = &file[FRAME_HEADER_BYTES..file.len() - CHECKSUM_BYTES];
        network.hosts[index].disk = Some((content.into(), network.now));
    }
    (0..4).for_each(|index| network.start_station(index));
    network.take_role(LECTURER);
    network
}

#[test]
fn presenter_s_file_opens_whole() {
    let network = start_from_files(&[(LECTURER, PRESENTER_FILE)]);
    network.assert_shown(&["Queued?"], &["Yes."], Some(PollPhase::Open));
    network.assert_title("Optics");
    let view = &network.hosts[LECTURER].view;
    let tallies = view
        .poll_records
        .iter()
        .map(|record| &record.tally.counts[..]);
    assert_eq!(Vec::from_iter(tallies), [[1, 0, 0], [0, 1, 0]]);
    assert_eq!(&*view.own_description, "Optics\nLecture 3");
    assert!(view.chair.floor_policy.is_slot_reserved);
}

#[test]
fn campus_s_file_opens_whole() {
    let mut network = start_from_files(&[(CAMPUS, CAMPUS_FILE)]);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    network.assert_shown(&["Queued?", "Unsent?"], &["Yes."], Some(PollPhase::Open));
    assert_eq!(network.get_tally(LECTURER), [0, 1, 0]);
}

#[test]
fn expired_entries_return_only_if_their_seminar_continued() {
    let mut network = start_from_files(&[(CAMPUS, EXPIRED_CAMPUS_FILE)]);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);

    let network = start_from_files(&[(LECTURER, PRESENTER_FILE), (CAMPUS, EXPIRED_CAMPUS_FILE)]);
    let view = &network.hosts[CAMPUS].view;
    assert_eq!(
        view.own_questions.last().unwrap().status,
        QuestionStatus::Queued
    );
    assert_eq!(
        view.own_answer.as_ref().unwrap().status,
        AnswerStatus::Counted
    );
}

#[test]
fn file_from_before_a_timer_s_end_brings_no_delivered_entry_to_the_next_seminar() {
    let mut network = Network::start();
    network.stop_station(CAMPUS);
    let content = &CAMPUS_FILE[FRAME_HEADER_BYTES..CAMPUS_FILE.len() - CHECKSUM_BYTES];
    network.hosts[CAMPUS].disk = Some((content.into(), network.now));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(50);
    network.take_role(LECTURER);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    network.assert_shown(&["Unsent?"], &[], None);
}

#[test]
fn file_from_after_a_timer_s_end_names_that_seminar_to_a_campus_that_missed_it() {
    let mut network = start_from_files(&[(LECTURER, EXPIRED_CAMPUS_FILE), (CAMPUS, CAMPUS_FILE)]);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    network.assert_shown(&["Unsent?"], &[], None);
}

#[test]
fn title_of_a_file_outranks_one_from_before_its_write() {
    let mut network = Network::start();
    network.run_command(LECTURER, Command::SetDescription("Wrong".into()));
    network.ask_question(WITNESS, "How?");
    (0..4).for_each(|index| network.stop_station(index));
    let content = &CAMPUS_FILE[FRAME_HEADER_BYTES..CAMPUS_FILE.len() - CHECKSUM_BYTES];
    network.hosts[CAMPUS].disk = Some((content.into(), network.now));
    network.start_station(CAMPUS);
    network.start_station(WITNESS);
    network.take_role(CAMPUS);
    network.ask_question(WITNESS, "When?");
    network.advance_s(10);
    network.assert_title("Optics");
}

/// Stops the campus, and gives it a file of 0.4.0 with the title "Optics" and `vacancy`.
fn stop_old_campus(network: &mut Network, vacancy: Option<Vacancy>) {
    let content = &CAMPUS_FILE[FRAME_HEADER_BYTES..CAMPUS_FILE.len() - CHECKSUM_BYTES];
    let state = StoredState {
        vacancy,
        ..StoredState::parse(content).unwrap()
    };
    network.hosts[CAMPUS].disk = Some((state.to_bytes(), network.now));
    network.stop_station(CAMPUS);
}

/// Asserts that every station shows `expected`, both before and after the campus uses the channel.
#[track_caller]
fn assert_title_after_upgrade(network: &mut Network, expected: &str) {
    network.start_station(CAMPUS);
    network.advance_s(10);
    network.assert_title(expected);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    network.assert_title(expected);
}

#[test]
fn title_of_a_file_yields_to_a_later_release() {
    for is_restarted in [false, true] {
        let mut network = Network::start();
        network.run_command(LECTURER, Command::SetDescription("Optics".into()));
        stop_old_campus(&mut network, None);
        network.run_command(LECTURER, Command::ReleaseFloor);
        if is_restarted {
            network.start_station(CAMPUS);
            network.advance_s(1);
            network.stop_station(CAMPUS);
        }
        network.take_role(SUCCESSOR);
        assert_title_after_upgrade(&mut network, "");
    }
}

#[test]
fn title_of_a_file_yields_to_a_correction_from_before_its_outage_was_detected() {
    let mut network = Network::start();
    network.run_command(LECTURER, Command::SetDescription("Optics".into()));
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.run_command(LECTURER, Command::SetDescription("Acoustics".into()));
    while network.hosts[CAMPUS].floor.presenter.is_some() {
        network.advance_ms(100);
    }
    stop_old_campus(&mut network, Some(Vacancy::default()));
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    assert_title_after_upgrade(&mut network, "Acoustics");
}

/// The successor heard a release and missed the next turn. It announces the same as if the release had followed that turn.
#[test]
#[should_panic(expected = "the later title is lost")]
fn known_issue_title_of_a_file_of_0_4_0_yields_to_an_earlier_release() {
    let mut network = Network::start();
    network.run_command(LECTURER, Command::SetDescription("Acoustics".into()));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    network.take_role(WITNESS);
    network.run_command(WITNESS, Command::SetDescription("Optics".into()));
    stop_old_campus(&mut network, None);
    network.stop_station(WITNESS);
    network.stop_station(LECTURER);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.take_role(SUCCESSOR);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    let title = &network.hosts[SUCCESSOR].view.title;
    assert!(&**title == "Optics", "the later title is lost");
}
