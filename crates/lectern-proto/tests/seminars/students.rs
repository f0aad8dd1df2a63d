//! What a station does for the students of its classroom.

use lectern_types::*;

use crate::network::{CAMPUS, LECTURER, Network};

fn ask_for_student(network: &mut Network, index: usize, text: &str) -> QuestionId {
    let now = network.now;
    let result = network
        .get_station(index)
        .ask_student_question(now, text.into());
    network.advance_s(3);
    result.unwrap()
}

fn withdraw_for_student(network: &mut Network, index: usize, id: QuestionId) {
    let now = network.now;
    network
        .get_station(index)
        .withdraw_student_question(now, id);
    network.advance_s(5);
}

/// Lets `submit` enter questions that the campus cannot send, and restarts it.
fn store_unsent_questions<T>(network: &mut Network, submit: impl FnOnce(&mut Network) -> T) -> T {
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.advance_s(10);
    let result = submit(network);
    network.stop_station(CAMPUS);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.start_station(CAMPUS);
    network.advance_s(3);
    result
}

#[test]
fn undo_restores_what_the_presenter_removed_and_nothing_that_a_student_withdrew() {
    let mut network = Network::start();
    let ids =
        ["Removed", "Done", "Withdrawn"].map(|text| ask_for_student(&mut network, LECTURER, text));
    for &id in &ids[..2] {
        network.run_command(LECTURER, Command::DismissQuestion(id));
    }
    for &id in &ids[1..] {
        withdraw_for_student(&mut network, LECTURER, id);
    }
    network.run_chair_command(LECTURER, ChairCommand::UndoDismissal);
    network.assert_shown(&["Removed"], &[], None);
}

#[test]
fn withdrawal_after_a_restart_sends_nothing_of_the_operator() {
    let mut network = Network::start();
    let queued_id = ask_for_student(&mut network, CAMPUS, "Queued");
    let unsent_id = store_unsent_questions(&mut network, |network| {
        network.ask_question(CAMPUS, "Stored");
        ask_for_student(network, CAMPUS, "Unsent")
    });
    withdraw_for_student(&mut network, CAMPUS, unsent_id);
    network.assert_shown(&["Queued"], &[], None);
    withdraw_for_student(&mut network, CAMPUS, queued_id);
    network.assert_shown(&[], &[], None);
}

#[test]
fn hands_of_two_students_stay_apart_across_a_restart() {
    let mut network = Network::start();
    let first_id =
        store_unsent_questions(&mut network, |network| ask_for_student(network, CAMPUS, ""));
    let second_id = ask_for_student(&mut network, CAMPUS, "");
    network.assert_shown(&["", ""], &[], None);
    withdraw_for_student(&mut network, CAMPUS, first_id);
    let questions = network.hosts[LECTURER].view.questions.iter();
    assert_eq!(
        Vec::from_iter(questions.map(|question| question.id)),
        [second_id]
    );
}
