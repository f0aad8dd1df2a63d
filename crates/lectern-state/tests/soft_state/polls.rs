//! Polls through loss, restarts, hand-overs and equal names.

use lectern_state::SoftState;
use lectern_types::{
    AnswerStatus, ChairCommand, CommandError, Point, Pointer, PollId, PollKind, PollPhase,
    PollRecord, SceneId,
};

use crate::network::Network;

fn build_opening(options: &[&str]) -> ChairCommand {
    ChairCommand::OpenPoll {
        kind: PollKind::Poll,
        question: "Which?".into(),
        options: options.iter().map(|&option| option.into()).collect(),
    }
}

fn open_poll(station_count: u64) -> (Network, PollId) {
    let mut network = Network::new(station_count);
    network.run_chair_command(0, build_opening(&["A", "B"]));
    let id = network.views[1].poll.as_ref().unwrap().id;
    (network, id)
}

fn restart_station(network: &mut Network, index: usize, name: &str) {
    let seed = network.now.as_micros() as u64;
    network.stations[index] = SoftState::new(name.into(), network.now, seed);
    network.views[index] = Default::default();
}

fn enter_answer(network: &mut Network, index: usize, id: PollId, counts: [u32; 2]) {
    network.stations[index]
        .answer_poll(network.now, id, &counts)
        .unwrap();
}

/// Gives slots to `holder_indices` for 3 s, and then leaves the first of them presenting alone.
fn grant_slots(network: &mut Network, holder_indices: &[usize]) {
    network.set_floor(holder_indices, Some(holder_indices[0]));
    network.advance_ms(3000);
    network.set_floor(&holder_indices[..1], Some(holder_indices[0]));
}

fn get_record(network: &Network, index: usize) -> &PollRecord {
    network.views[index].poll_records.last().unwrap()
}

fn get_status(network: &Network, index: usize) -> Option<AnswerStatus> {
    Some(network.views[index].own_answer.as_ref()?.status)
}

#[test]
fn answers_are_counted_replaced_and_published() {
    let (mut network, id) = open_poll(8);
    assert!(
        network
            .stations
            .iter()
            .all(|station| !station.has_submissions())
    );
    enter_answer(&mut network, 1, id, [1, 0]);
    enter_answer(&mut network, 2, id, [12, 30]);
    grant_slots(&mut network, &[0, 1, 2]);
    enter_answer(&mut network, 1, id, [0, 1]);
    grant_slots(&mut network, &[0, 1]);
    let tally = get_record(&network, 0).tally.clone();
    assert_eq!((&tally.counts[..], tally.station_count), (&[12, 31][..], 2));
    assert_eq!(get_status(&network, 1), Some(AnswerStatus::Counted));
    assert!(network.views[5].poll_records.is_empty());
    assert_eq!(network.views[5].poll.as_ref().unwrap().result, None);

    enter_answer(&mut network, 3, id, [1, 0]);
    network.run_chair_command(0, ChairCommand::SetPollPhase(id, PollPhase::Published));
    grant_slots(&mut network, &[0, 3]);
    assert_eq!(get_status(&network, 3), Some(AnswerStatus::Missed));
    assert!(!network.stations[3].has_submissions());
    for view in &network.views {
        assert_eq!(view.poll.as_ref().unwrap().result.as_ref(), Some(&tally));
    }

    network.run_chair_command(0, ChairCommand::SetPollPhase(id, PollPhase::Removed));
    assert!(network.views.iter().all(|view| view.poll.is_none()));
    assert_eq!(get_record(&network, 0).tally, tally);
}

#[test]
fn restarted_station_replaces_its_earlier_answer() {
    let (mut network, id) = open_poll(4);
    for counts in [[1, 0], [2, 0]] {
        enter_answer(&mut network, 1, id, counts);
        grant_slots(&mut network, &[0, 1]);
    }
    // The new process holds another slot, as the test's grants are fixed for each slot.
    restart_station(&mut network, 1, "unused");
    restart_station(&mut network, 2, "station-1");
    grant_slots(&mut network, &[0]);
    assert!(!network.stations[2].has_submissions());
    enter_answer(&mut network, 2, id, [0, 1]);
    grant_slots(&mut network, &[0, 2]);
    assert_eq!(get_record(&network, 0).tally.counts, [0, 1]);
}

#[test]
fn running_stations_with_one_name_both_count() {
    let (mut network, id) = open_poll(4);
    restart_station(&mut network, 2, "station-1");
    grant_slots(&mut network, &[0]);
    enter_answer(&mut network, 1, id, [1, 0]);
    enter_answer(&mut network, 2, id, [0, 1]);
    for _ in 0..2 {
        grant_slots(&mut network, &[0, 1, 2]);
    }
    assert_eq!(get_record(&network, 0).tally.counts, [1, 1]);
    assert!(
        network
            .stations
            .iter()
            .all(|station| !station.has_submissions())
    );
}

#[test]
fn hand_over_keeps_the_answers_without_a_transmission() {
    let (mut network, id) = open_poll(4);
    enter_answer(&mut network, 1, id, [1, 0]);
    grant_slots(&mut network, &[0, 1]);
    grant_slots(&mut network, &[2]);
    assert_eq!(get_record(&network, 2).tally.counts, [1, 0]);
    assert!(!network.stations[1].has_submissions());
}

#[test]
fn presenter_without_a_copy_gets_the_closed_poll_and_a_departed_station_s_answer() {
    let (mut network, id) = open_poll(4);
    enter_answer(&mut network, 1, id, [1, 0]);
    enter_answer(&mut network, 2, id, [0, 5]);
    grant_slots(&mut network, &[0, 1, 2]);
    network.run_chair_command(0, ChairCommand::SetPollPhase(id, PollPhase::Closed));
    restart_station(&mut network, 2, "unused");
    restart_station(&mut network, 3, "station-0");
    grant_slots(&mut network, &[3]);
    assert!(network.stations[1].has_submissions());
    assert!(!network.stations[0].has_submissions());
    grant_slots(&mut network, &[3, 1]);
    let record = get_record(&network, 3);
    assert_eq!(record.tally.counts, [1, 5]);
    assert_eq!(record.poll.phase, PollPhase::Closed);
    assert_eq!(get_status(&network, 1), Some(AnswerStatus::Counted));
}

#[test]
fn thousand_answers_in_submission_bodies_are_acknowledged_within_the_budget() {
    let (mut network, id) = open_poll(1001);
    for index in 1..=1000 {
        enter_answer(&mut network, index, id, [1, 0]);
        for body in network.stations[index].get_submission_bodies() {
            for _ in 0..2 {
                network.stations[0]
                    .handle_submission_body(network.now, &body)
                    .unwrap();
            }
        }
        if index % 10 == 0 {
            network.advance_ms(50);
        }
    }
    assert_eq!(get_record(&network, 0).tally.counts, [1000, 0]);
    network.advance_ms(6000);
    assert!(
        network
            .stations
            .iter()
            .all(|station| !station.has_submissions())
    );
    network.assert_within_budget();
}

#[test]
fn invalid_polls_and_answers_are_refused() {
    let (mut network, id) = open_poll(2);
    let (now, long_option) = (network.now, "o".repeat(81));
    let nine_options = ["1", "2", "3", "4", "5", "6", "7", "8", "9"];
    for options in [
        &["A"][..],
        &["A", " "],
        &["A", "A"],
        &["A", &long_option],
        &nine_options,
    ] {
        let result = network.stations[0].handle_chair_command(now, build_opening(options));
        assert!(result.is_err(), "{options:?}");
    }
    let station = &mut network.stations[1];
    assert_eq!(
        station.handle_chair_command(now, build_opening(&["A", "B"])),
        Err(CommandError::NotPresenter)
    );
    for counts in [&[1][..], &[0, 0], &[1, 0, 0], &[10_000, 0]] {
        assert!(station.answer_poll(now, id, counts).is_err(), "{counts:?}");
    }
    assert_eq!(
        station.answer_poll(now, PollId(id.0 + 1), &[1, 0]),
        Err(CommandError::NoSuchPoll)
    );
    assert!(!station.has_submissions());
}

/// Passes the first six bodies of the station at `index` to station 0, as one round of short grants does.
fn deliver_bodies(network: &mut Network, index: usize) {
    for body in network.stations[index]
        .get_submission_bodies()
        .iter()
        .take(6)
    {
        network.stations[0]
            .handle_submission_body(network.now, body)
            .unwrap();
    }
}

/// Fills the queue with one hand of each of the stations 1 to 150, whose names have 64 bytes.
fn open_poll_with_full_queue(slot_rate_kbps: u32) -> (Network, PollId) {
    let (mut network, id) = open_poll(151);
    network.stations[0].set_slot_rate(slot_rate_kbps);
    for index in 1..=150 {
        let seed = (index as u64) << 32;
        network.stations[index] = SoftState::new(format!("{index:064}").into(), network.now, seed);
    }
    grant_slots(&mut network, &[0]);
    for index in 1..=150 {
        network.stations[index]
            .ask_question(network.now, String::new())
            .unwrap();
        deliver_bodies(&mut network, index);
    }
    network.advance_ms(20_000);
    assert_eq!(network.views[1].questions.len(), 150);
    (network, id)
}

#[test]
fn full_queue_and_moving_pointer_starve_neither_answers_nor_replies() {
    for slot_rate_kbps in [5000, 2500] {
        let (mut network, id) = open_poll_with_full_queue(slot_rate_kbps);
        let reply = ChairCommand::ReplyToQuestion(network.views[0].questions[0].id, "Yes.".into());
        network.run_chair_command(0, reply);
        for step in 1..=650 {
            if step <= 150 {
                enter_answer(&mut network, step, id, [1, 0]);
                deliver_bodies(&mut network, step);
            }
            let pointer = Pointer {
                position: Point {
                    x: step as u16,
                    y: 0,
                },
                scene: SceneId(0),
            };
            network.stations[0].set_pointer(Some(pointer)).unwrap();
            network.advance_ms(50);
        }
        for index in 1..=150 {
            assert_eq!(
                (
                    get_status(&network, index),
                    network.views[index].replies.len()
                ),
                (Some(AnswerStatus::Counted), 1),
                "station {index} at {slot_rate_kbps} kbit/s"
            );
        }
        network.assert_within_budget();
    }
}

#[test]
fn questions_that_wait_for_a_full_queue_do_not_delay_an_answer() {
    let (mut network, id) = open_poll_with_full_queue(5000);
    for index in 0..9 {
        network.stations[1]
            .ask_question(network.now, index.to_string().repeat(500))
            .unwrap();
    }
    enter_answer(&mut network, 1, id, [1, 0]);
    deliver_bodies(&mut network, 1);
    network.advance_ms(1);
    assert_eq!(get_record(&network, 0).tally.counts, [1, 0]);
}

#[test]
fn counted_answer_is_never_shown_as_missed() {
    let (mut network, id) = open_poll_with_full_queue(2500);
    for index in 1..=150 {
        enter_answer(&mut network, index, id, [1, 0]);
        deliver_bodies(&mut network, index);
    }
    let close = ChairCommand::SetPollPhase(id, PollPhase::Closed);
    network.run_chair_command(0, close);
    for _ in 0..250 {
        network.advance_ms(100);
        assert!((1..=150).all(|index| get_status(&network, index) != Some(AnswerStatus::Missed)));
    }
    assert!((1..=150).all(|index| get_status(&network, index) == Some(AnswerStatus::Counted)));
}

#[test]
fn new_station_s_answer_is_acknowledged_beside_the_largest_tally_in_the_smallest_slot() {
    let mut network = Network::new(1021);
    network.stations[0].set_slot_rate(2500);
    for index in 1..=1020 {
        let seed = (index as u64) << 32;
        network.stations[index] = SoftState::new(format!("{index:064}").into(), network.now, seed);
    }
    grant_slots(&mut network, &[0]);
    network.run_chair_command(0, build_opening(&["1", "2", "3", "4", "5", "6", "7", "8"]));
    let id = network.views[0].poll.as_ref().unwrap().id;
    for index in 1..=1020 {
        if network.stations[index]
            .answer_poll(network.now, id, &[1; 8])
            .is_ok()
        {
            deliver_bodies(&mut network, index);
        }
    }
    network.stations.truncate(2);
    network.advance_ms(120_000);
    restart_station(&mut network, 1, "new station");
    grant_slots(&mut network, &[0]);
    network.stations[1]
        .answer_poll(network.now, id, &[1; 8])
        .unwrap();
    deliver_bodies(&mut network, 1);
    network.advance_ms(25_000);
    let status = get_status(&network, 1);
    assert_eq!(
        status,
        Some(AnswerStatus::Counted),
        "the answer is not acknowledged within 25 s"
    );
}
