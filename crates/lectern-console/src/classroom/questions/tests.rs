use lectern_types::{GrantId, SeminarStatus, Slot};

use super::*;

const STUDENT: Student = Student {
    id: StudentId::Cookie(1),
    address: std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST),
};

/// Returns the view of a running seminar with a presenter.
fn create_view(id: u64) -> StateView {
    StateView {
        presenter: Some(GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        }),
        seminar: SeminarStatus {
            id: Some(SeminarId(id)),
            ..Default::default()
        },
        ..Default::default()
    }
}

fn ask_question(view: &StateView) -> QuestionInbox {
    let inbox = QuestionInbox::default();
    inbox.follow_view(view);
    inbox.add_question(STUDENT, Default::default()).unwrap();
    inbox
}

fn is_waiting(inbox: &QuestionInbox, view: &StateView) -> bool {
    inbox.follow_view(view);
    !inbox.list_waiting_questions().is_empty()
}

#[test]
fn question_waits_while_its_seminar_is_off_air_and_is_closed_by_its_end() {
    let mut view = create_view(1);
    let inbox = ask_question(&view);
    view.presenter = None;
    assert!(is_waiting(&inbox, &view));
    (view.seminar.is_ended, view.seminar.ended_id) = (true, view.seminar.id);
    assert!(!is_waiting(&inbox, &view));
    assert!(!is_waiting(&inbox, &create_view(1)));
}

#[test]
fn student_sees_no_question_or_reply_of_another_seminar() {
    let inbox = ask_question(&create_view(1));
    inbox.decline_questions(None);
    assert_eq!(inbox.list_own_questions(STUDENT.id).len(), 1);
    inbox.follow_view(&create_view(2));
    assert!(inbox.list_own_questions(STUDENT.id).is_empty());
}

#[test]
fn classroom_file_of_format_2_opens_in_its_seminar() {
    let file = include_bytes!("../../../../../tests/fixtures/format-2/classroom");
    let mut content: serde_json::Value = serde_json::from_slice(&file[24..file.len() - 4]).unwrap();
    let entries: Vec<InboxEntry> = serde_json::from_value(content["questions"].take()).unwrap();
    let (inbox, seminar_id) = (QuestionInbox::default(), entries[0].seminar_id.unwrap());
    inbox.restore_entries(entries);
    inbox.follow_view(&create_view(seminar_id.0));
    let texts = inbox
        .list_questions(|_| true)
        .into_iter()
        .map(|question| question.text);
    assert_eq!(Vec::from_iter(texts), ["Waits", "Sent"]);
    assert!(!is_waiting(&inbox, &create_view(seminar_id.0 + 1)));
}

#[test]
fn question_outlasts_a_restart_but_does_not_enter_the_next_seminar() {
    let stored = serde_json::to_vec(&ask_question(&create_view(1)).clone_entries()).unwrap();
    let inbox = QuestionInbox::default();
    inbox.restore_entries(serde_json::from_slice(&stored).unwrap());
    assert!(!is_waiting(&inbox, &StateView::default()));
    assert!(is_waiting(&inbox, &create_view(1)));
    assert!(!is_waiting(&inbox, &create_view(2)));
}

#[test]
fn question_that_was_asked_without_a_presenter_waits_for_the_next_one() {
    let mut view = create_view(1);
    view.presenter = None;
    let inbox = ask_question(&view);
    (view.seminar.is_ended, view.seminar.is_closed) = (true, true);
    assert!(is_waiting(&inbox, &view));
    assert!(inbox.add_question(STUDENT, Default::default()).is_err());
    assert!(is_waiting(&inbox, &create_view(2)));
    assert!(!is_waiting(&inbox, &create_view(3)));
}

#[test]
fn older_file_neither_doubles_a_question_nor_brings_back_a_withdrawn_one() {
    let inbox = ask_question(&create_view(1));
    let entries = inbox.clone_entries();
    inbox.restore_entries(entries.clone());
    assert_eq!(inbox.list_waiting_questions().len(), 1);
    inbox.remove_question(entries[0].question.id);
    inbox.restore_entries(entries);
    assert!(inbox.list_waiting_questions().is_empty());
}
