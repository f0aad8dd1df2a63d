//! The limit of `state_sync` while questions are continuously asked and dismissed.

use lectern_state::SoftState;
use lectern_types::SceneId;

use crate::announcements::{build_areas, build_pointer};
use crate::network::Network;

const QUESTION_BYTES: usize = 500;
const STEP_MS: usize = 250;
const STATION_COUNT: usize = 60;

fn ask_question(network: &mut Network, index: usize) {
    network.stations[index]
        .ask_question(network.now, "q".repeat(QUESTION_BYTES))
        .unwrap();
}

/// Returns a network whose queue has `question_count` questions of stations 1 to 3.
fn fill_queue(question_count: usize) -> Network {
    let mut network = Network::new(STATION_COUNT as u64);
    for index in 0..question_count {
        ask_question(&mut network, 1 + index % 3);
    }
    network.set_floor(&[0, 1, 2, 3], Some(0));
    network.advance_ms(10_000);
    network.set_floor(&[0], Some(0));
    assert_eq!(network.views[1].questions.len(), question_count);
    network
}

/// Replaces the newest question and restarts another station in each step, under a moving pointer.
/// Asserts that no station's queue is older than the limit.
fn assert_stream_arrives(description_bytes: usize, question_count: usize, area_count: usize) {
    let mut network = fill_queue(question_count - 1);
    let presenter = &mut network.stations[0];
    presenter
        .set_description(network.now, "d".repeat(description_bytes))
        .unwrap();
    presenter
        .set_focus(network.now, build_areas(area_count, ""), SceneId(0))
        .unwrap();
    let limit_ms = 3000 + (description_bytes + question_count * QUESTION_BYTES) / 4;
    let limit_step_count = limit_ms / STEP_MS;
    let mut start_steps = [0; STATION_COUNT];
    let mut ids = Vec::new();
    for step in 0..STATION_COUNT + 2 * limit_step_count {
        if (4..STATION_COUNT).contains(&step) {
            network.stations[step] = SoftState::new("restarted".into(), network.now, 1);
            network.views[step] = Default::default();
            network.set_floor(&[0], Some(0));
            start_steps[step] = step;
        }
        if let Some(&id) = ids.last() {
            network.stations[0]
                .dismiss_question(network.now, id)
                .unwrap();
        }
        ask_question(&mut network, 0);
        for index in 0..STEP_MS / 10 {
            network.stations[0]
                .set_pointer(build_pointer(index))
                .unwrap();
            network.advance_ms(10);
        }
        ids.push(network.views[0].questions.last().unwrap().id);

        let Some(due_step) = (step + 1).checked_sub(limit_step_count) else {
            continue;
        };
        for (index, view) in network.views.iter().enumerate() {
            if start_steps[index] <= due_step {
                let newest_id = view.questions.last().map(|question| question.id);
                assert!(
                    newest_id.is_some_and(|id| ids[due_step..].contains(&id)),
                    "station {index} lacks the change of step {due_step} after {limit_ms} ms"
                );
                let description = &view.holders[0].as_ref().unwrap().description;
                assert_eq!(description.len(), description_bytes, "station {index}");
                assert_eq!(view.focus.rectangles.len(), area_count, "station {index}");
            }
        }
    }
    network.assert_within_budget();
}

#[test]
fn stream_arrives_beside_a_large_description() {
    assert_stream_arrives(32_000, 20, 4);
}

#[test]
fn stream_arrives_beside_the_most_rectangles() {
    assert_stream_arrives(0, 31, 256);
}

#[test]
fn question_does_not_wait_for_the_transfer_of_a_dismissed_queue() {
    let mut network = fill_queue(30);
    network.set_floor(&[1], Some(1));
    network.advance_ms(1);
    for question in network.views[1].questions.clone().iter() {
        network.stations[1]
            .dismiss_question(network.now, question.id)
            .unwrap();
    }
    ask_question(&mut network, 1);
    network.advance_ms(1500);
    assert!(network.views.iter().all(|view| view.questions.len() == 1));
}

#[test]
fn holder_resubmits_to_a_new_presenter_before_its_queue_arrives() {
    let mut network = fill_queue(30);
    ask_question(&mut network, 0);
    network.set_floor(&[0, 1], Some(1));
    network.advance_ms(1000);
    assert_eq!(network.views[1].questions.len(), 31);
}

#[test]
fn withdrawal_outlives_the_list_of_own_questions() {
    let mut network = fill_queue(1);
    network.stations[0] = SoftState::new("restarted".into(), network.now, 1);
    network.set_floor(&[], None);
    for _ in 0..30 {
        let own_questions = &network.views[1].own_questions;
        let id = own_questions.last().unwrap().question.id;
        network.stations[1]
            .dismiss_question(network.now, id)
            .unwrap();
        ask_question(&mut network, 1);
        network.advance_ms(1);
    }
    let expected = network.views[1]
        .own_questions
        .last()
        .unwrap()
        .question
        .clone();
    network.set_floor(&[0, 1, 2], Some(0));
    network.advance_ms(5000);
    assert_eq!(*network.views[5].questions, [expected]);
}

#[test]
fn holder_submits_while_its_copy_of_the_queue_is_full() {
    let mut network = Network::new(4);
    network.set_floor(&[0, 1], Some(0));
    for index in 0..15 {
        network.stations[1] = SoftState::new("asker".into(), network.now, 100 * (index + 1));
        network.set_floor(&[0], Some(0));
        network.advance_ms(400);
        (0..10).for_each(|_| ask_question(&mut network, 1));
        network.set_floor(&[0, 1], Some(0));
        network.advance_ms(10_000);
    }
    ask_question(&mut network, 0);
    ask_question(&mut network, 2);
    assert_eq!(network.views[2].questions.len(), 150);
    assert!(!network.stations[2].has_submissions());

    // The new presenter's first transfer hides the vacancy for over 6 s.
    network.set_floor(&[2, 3], Some(3));
    network.advance_ms(1);
    let id = network.views[3].questions[0].id;
    network.stations[3]
        .dismiss_question(network.now, id)
        .unwrap();
    network.advance_ms(2000);
    assert_eq!(
        network.views[3].questions.last().unwrap().asker,
        "station-2"
    );
}
