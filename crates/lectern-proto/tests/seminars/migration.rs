//! State files that earlier releases wrote.

use lectern_types::*;

use crate::network::*;

const PRESENTER_FILE: &[u8] =
    include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/presenter");
const CAMPUS_FILE: &[u8] = include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/campus");
/// The campus's file from 48 s after the presenter's release.
const EXPIRED_CAMPUS_FILE: &[u8] =
    include_bytes!("../../../../tests/fixtures/0.4.0/seminar-files/expired-campus");
const FRAME_HEADER_BYTES: usize = 24;
const CHECKSUM_BYTES: usize = 4;

macro_rules! include_format_2_file {
    ($name:literal) => {
        include_bytes!(concat!("../../../../tests/fixtures/format-2/", $name))
    };
}

fn restart_from_files(files: &[(usize, &[u8])]) -> Network {
    let mut network = Network::start();
    (0..4).for_each(|index| network.stop_station(index));
    network.hosts[LECTURER].disk = None;
    for &(index, file) in files {
        let content = &file[FRAME_HEADER_BYTES..file.len() - CHECKSUM_BYTES];
        network.hosts[index].disk = Some((content.into(), network.now));
    }
    (0..4).for_each(|index| network.start_station(index));
    network
}

/// Like [`restart_from_files`], and the lecturer presents.
fn start_from_files(files: &[(usize, &[u8])]) -> Network {
    let mut network = restart_from_files(files);
    network.take_role(LECTURER);
    network.advance_s(2);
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
fn file_from_after_a_timer_s_end_names_that_seminar_to_a_campus_that_missed_it() {
    let mut network = start_from_files(&[(LECTURER, EXPIRED_CAMPUS_FILE), (CAMPUS, CAMPUS_FILE)]);
    network.ask_question(CAMPUS, "Unsent?");
    network.advance_s(10);
    network.assert_shown(&["Unsent?"], &[], None);
}

#[test]
fn presenter_s_file_of_format_2_opens_whole() {
    let network = start_from_files(&[(LECTURER, include_format_2_file!("presenter"))]);
    network.assert_shown(&["Why?", "Ada: Sent"], &["Yes."], Some(PollPhase::Open));
    network.assert_title("Optics");
    let view = &network.hosts[LECTURER].view;
    let tallies = (view.poll_records.iter()).map(|record| &record.tally.counts[..]);
    assert_eq!(Vec::from_iter(tallies), [[2, 1], [1, 0]]);
    assert_eq!(&*view.own_description, "Optics\nLenses");
    assert!(view.chair.floor_policy.is_slot_reserved);
}

#[test]
fn campus_s_file_of_format_2_returns_its_seminar() {
    let mut network = start_from_files(&[(CAMPUS, include_format_2_file!("campus"))]);
    network.request_floor(CAMPUS);
    network.advance_s(15);
    let view = &network.hosts[LECTURER].view;
    let texts = Vec::from_iter(view.questions.iter().map(|question| &*question.text));
    assert_eq!(
        (&texts[..2], &*view.replies[0].text),
        (&["Why?", "Ada: Sent"][..], "Yes.")
    );
    assert_eq!(network.get_tally(LECTURER), [1, 0]);
    network.assert_title("Optics");
}

#[test]
fn ended_seminar_of_format_2_stays_ended() {
    let mut network = start_from_files(&[
        (LECTURER, include_format_2_file!("ended-presenter")),
        (CAMPUS, include_format_2_file!("campus")),
    ]);
    assert!(network.hosts[CAMPUS].view.seminar.is_ended);
    network.run_chair_command(LECTURER, ChairCommand::SetSeminarEnded(false));
    network.request_floor(CAMPUS);
    network.assert_shown(&[], &[], None);
    assert_eq!(network.get_tally(LECTURER), [1, 0]);

    let mut network = start_from_files(&[
        (LECTURER, include_format_2_file!("presenter")),
        (CAMPUS, include_format_2_file!("ended-campus")),
    ]);
    network.request_floor(CAMPUS);
    network.advance_s(10);
    network.assert_shown(&[], &[], None);
}

#[test]
fn user_continues_a_seminar_that_a_timer_of_format_2_had_hidden() {
    let mut network =
        restart_from_files(&[(LECTURER, include_format_2_file!("expired-presenter"))]);
    let now = network.now;
    let seminar = network.get_station(LECTURER).list_unended_seminars(now)[0].clone();
    assert!(!seminar.is_default);
    network.run_command(
        LECTURER,
        Command::ChooseSeminar(SeminarChoice::Continue(seminar.id)),
    );
    network.take_role(LECTURER);
    network.assert_shown(&["Next?"], &["No."], Some(PollPhase::Open));
}
