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
fn question_that_a_timer_closed_waits_again_if_its_seminar_continued() {
    let mut view = create_view(1);
    let inbox = ask_question(&view);
    (view.seminar.is_over, view.seminar.end_count) = (true, 1);
    assert!(!is_waiting(&inbox, &view));
    view.seminar.is_over = false;
    assert!(is_waiting(&inbox, &view));
    inbox.decline_questions(None);
    assert!(!is_waiting(&inbox, &view));
}

#[test]
fn question_outlasts_a_restart_but_does_not_enter_the_next_seminar() {
    let stored = serde_json::to_vec(&ask_question(&create_view(1)).clone_entries()).unwrap();
    let inbox = QuestionInbox::default();
    inbox.restore_entries(serde_json::from_slice(&stored).unwrap());
    assert!(is_waiting(&inbox, &StateView::default()));
    assert!(is_waiting(&inbox, &create_view(1)));
    assert!(!is_waiting(&inbox, &create_view(2)));
}

#[test]
fn question_that_was_asked_without_a_presenter_waits_for_the_next_one() {
    let mut view = create_view(1);
    view.presenter = None;
    let inbox = ask_question(&view);
    (
        view.seminar.is_over,
        view.seminar.is_closed,
        view.seminar.end_count,
    ) = (true, true, 1);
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
