//! Delivery, hand-over and removal of questions.

use lectern_state::SoftState;
use lectern_types::{CommandError, Question, QuestionId, QuestionStatus};

use crate::network::Network;

const ASKER: usize = 3;

/// Gives the asker a slot for 2 s, by which time it must no longer need it.
fn grant_slot_to_asker(network: &mut Network, presenter_index: usize) {
    assert!(network.stations[ASKER].has_submissions());
    network.set_floor(&[presenter_index, ASKER], Some(presenter_index));
    network.advance_ms(2000);
    assert!(!network.stations[ASKER].has_submissions());
    network.set_floor(&[presenter_index], Some(presenter_index));
}

fn queue_question() -> (Network, QuestionId) {
    let mut network = Network::new(8);
    network.advance_ms(1000);
    network.stations[ASKER]
        .ask_question(network.now, "Why?".into())
        .unwrap();
    grant_slot_to_asker(&mut network, 0);
    assert_queue(&network, &["Why?"], QuestionStatus::Queued);
    let id = network.views[0].questions[0].id;
    (network, id)
}

#[track_caller]
fn assert_queue(network: &Network, expected_texts: &[&str], expected_status: QuestionStatus) {
    for view in &network.views {
        let texts: Vec<_> = view
            .questions
            .iter()
            .map(|question| &question.text)
            .collect();
        assert_eq!(texts, expected_texts);
        assert!(
            view.questions
                .iter()
                .all(|question| question.asker == "station-3")
        );
    }
    assert_eq!(
        network.views[ASKER].own_questions[0].status,
        expected_status
    );
}

#[test]
fn queue_survives_a_hand_over_without_the_asker() {
    let (mut network, _) = queue_question();
    network.set_floor(&[1], None);
    network.advance_ms(1000);
    network.stations[7] = SoftState::new("late joiner".into(), network.now, 1);
    network.set_floor(&[1], Some(1));
    network.advance_ms(2000);
    assert_queue(&network, &["Why?"], QuestionStatus::Queued);
    assert!(!network.stations[ASKER].has_submissions());
}

#[test]
fn asker_resubmits_to_a_restarted_presenter() {
    let (mut network, _) = queue_question();
    network.stations[1] = SoftState::new("restarted".into(), network.now, 1);
    network.set_floor(&[1], Some(1));
    network.advance_ms(1000);
    assert!(network.views.iter().all(|view| view.questions.is_empty()));
    grant_slot_to_asker(&mut network, 1);
    assert_queue(&network, &["Why?"], QuestionStatus::Queued);
}

/// Queues 2.5 kB of questions, then restarts their asker and the presenter. Returns the queue.
fn orphan_questions() -> (Network, Vec<Question>) {
    let mut network = Network::new(8);
    for index in 0..5 {
        network.stations[ASKER]
            .ask_question(network.now, index.to_string().repeat(500))
            .unwrap();
    }
    network.set_floor(&[0, ASKER], Some(0));
    network.advance_ms(4000);
    let questions = network.views[5].questions.to_vec();
    assert_eq!(questions.len(), 5);
    for index in [0, ASKER] {
        network.stations[index] = SoftState::new("restarted".into(), network.now, 1);
    }

    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(network.views.iter().all(|view| view.questions.is_empty()));
    assert!(
        network
            .stations
            .iter()
            .all(|station| !station.has_submissions())
    );
    (network, questions)
}

#[test]
fn next_holder_or_presenter_restores_orphaned_questions_in_order() {
    for presenter_index in [0, 1] {
        let (mut network, expected) = orphan_questions();
        network.set_floor(&[0, 1], Some(presenter_index));
        (0..10).for_each(|_| network.advance_ms(1000));
        assert!(network.views.iter().all(|view| *view.questions == expected));

        network.stations[presenter_index]
            .dismiss_question(network.now, expected[0].id)
            .unwrap();
        network.set_floor(&[0, 1, 2], Some(presenter_index));
        network.advance_ms(5000);
        assert!(
            network
                .views
                .iter()
                .all(|view| *view.questions == expected[1..])
        );
    }
}

#[test]
fn only_the_presenter_dismisses_another_stations_question() {
    let (mut network, id) = queue_question();
    assert_eq!(
        network.stations[1].dismiss_question(network.now, id),
        Err(CommandError::NotPresenter)
    );
    network.stations[0]
        .dismiss_question(network.now, id)
        .unwrap();
    network.advance_ms(2000);
    assert_queue(&network, &[], QuestionStatus::Dismissed);
    assert!(!network.stations[ASKER].has_submissions());
    assert_eq!(
        network.stations[0].dismiss_question(network.now, id),
        Err(CommandError::NoSuchQuestion)
    );
}

#[test]
fn holder_but_not_the_asker_relays_a_dismissal_to_a_stale_presenter() {
    let (mut network, id) = queue_question();
    let idle_station = SoftState::new("idle".into(), network.now, 1);
    let stale_station = std::mem::replace(&mut network.stations[1], idle_station);
    network.stations[0]
        .dismiss_question(network.now, id)
        .unwrap();
    network.advance_ms(2000);
    network.stations[1] = stale_station;
    network.set_floor(&[1], Some(1));
    network.advance_ms(2000);
    for (index, view) in network.views.iter().enumerate() {
        assert_eq!(view.questions.len(), usize::from(index == 1));
    }
    let status = network.views[ASKER].own_questions[0].status;
    assert_eq!(status, QuestionStatus::Dismissed);
    assert!(!network.stations[ASKER].has_submissions());
    network.set_floor(&[1, 2], Some(1));
    network.advance_ms(2000);
    assert_queue(&network, &[], QuestionStatus::Dismissed);
}

#[test]
fn asker_withdraws_a_queued_question() {
    let (mut network, id) = queue_question();
    network.stations[ASKER]
        .dismiss_question(network.now, id)
        .unwrap();
    grant_slot_to_asker(&mut network, 0);
    assert_queue(&network, &[], QuestionStatus::Dismissed);
}

#[test]
fn question_waits_for_a_presenter_and_then_arrives_as_a_submission_body() {
    let mut network = Network::new(4);
    network.set_floor(&[], None);
    network.stations[ASKER]
        .ask_question(network.now, String::new())
        .unwrap();
    assert!(!network.stations[ASKER].has_submissions());
    network.set_floor(&[0], Some(0));
    network.advance_ms(6000);
    for body in network.stations[ASKER].get_submission_bodies() {
        network.stations[0]
            .handle_submission_body(network.now, &body)
            .unwrap();
    }
    network.advance_ms(2000);
    assert_queue(&network, &[""], QuestionStatus::Queued);
    assert!(!network.stations[ASKER].has_submissions());
}

#[test]
fn queue_outlasts_any_silence_but_does_not_enter_the_next_seminar() {
    let (mut network, _) = queue_question();
    network.set_floor(&[], None);
    network.advance_ms(15 * 60 * 1000);
    assert_queue(&network, &["Why?"], QuestionStatus::Queued);
    network.set_floor(&[1], Some(1));
    network.advance_ms(10_000);
    for view in &network.views {
        assert!(view.questions.is_empty() && view.own_questions.is_empty());
    }
}

/// Replaces the newest question of the queue every `interval_ms`, and asserts that every station
/// shows each change, or a later one, within the limit of `state_sync`. One station starts late.
fn assert_changing_queue_arrives(
    description_bytes: usize,
    question_count: usize,
    interval_ms: usize,
) {
    let text = "q".repeat(500);
    let limit_ms = 3000 + (description_bytes + (question_count + 1) * text.len()) / 4;
    let mut network = Network::new(40);
    network.stations[0]
        .set_description(network.now, "d".repeat(description_bytes))
        .unwrap();
    for index in 0..question_count {
        network.stations[1 + index % 3]
            .ask_question(network.now, text.clone())
            .unwrap();
    }
    network.set_floor(&[0, 1, 2, 3], Some(0));
    network.advance_ms(2 * limit_ms);
    assert_eq!(network.views[0].questions.len(), question_count);
    network.stations[39] = SoftState::new("late joiner".into(), network.now, 1);
    network.set_floor(&[0], Some(0));

    let mut ids = Vec::new();
    for step in 1..=3 * limit_ms / interval_ms {
        let presenter = &mut network.stations[0];
        presenter.ask_question(network.now, text.clone()).unwrap();
        if let Some(&id) = ids.last() {
            presenter.dismiss_question(network.now, id).unwrap();
        }
        network.advance_ms(interval_ms);
        ids.push(network.views[0].questions.last().unwrap().id);
        let Some(due_index) = step.checked_sub(limit_ms.div_ceil(interval_ms)) else {
            continue;
        };
        for (index, view) in network.views.iter().enumerate() {
            let newest_id = view.questions.last().map(|question| question.id);
            assert!(
                newest_id.is_some_and(|id| ids[due_index..].contains(&id)),
                "station {index} lacks change {due_index} after {limit_ms} ms"
            );
        }
    }
    network.advance_ms(limit_ms);
    for view in &network.views {
        assert_eq!(view.questions, network.views[0].questions);
    }
}

#[test]
fn changing_queue_arrives_beside_a_description() {
    assert_changing_queue_arrives(14_000, 4, 1000);
}

#[test]
fn large_queue_arrives_while_it_changes_faster_than_one_transfer() {
    assert_changing_queue_arrives(0, 30, 2000);
    assert_changing_queue_arrives(0, 30, 500);
    assert_changing_queue_arrives(14_000, 30, 2000);
}

#[test]
fn small_queue_arrives_under_10_changes_per_second() {
    assert_changing_queue_arrives(0, 1, 100);
    assert_changing_queue_arrives(14_000, 1, 100);
}

#[test]
fn station_that_missed_the_end_of_a_seminar_does_not_bring_its_questions_back() {
    let (mut network, _) = queue_question();
    // While it is replaced, the asker sees neither the end nor the time that passes.
    let stand_in = SoftState::new("station-3".into(), network.now, 1);
    let asker = std::mem::replace(&mut network.stations[ASKER], stand_in);
    network.release_floor(0);
    network.advance_ms(60_000);
    (network.stations[ASKER], network.nonce) = (asker, 8);
    network.set_floor(&[1, ASKER], Some(1));
    network.advance_ms(10_000);
    for view in &network.views {
        assert!(view.questions.is_empty() && view.own_questions.is_empty());
    }
}
