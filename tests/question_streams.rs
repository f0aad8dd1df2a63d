//! The scenarios of `scenarios/questions`, judged by the checker.

mod support;

use lectern_trace::scenario::Action;
use lectern_trace::{RunnerEvent, StationEvent, StationLogReader};
use lectern_types::limits::MIN_SLOT_RATE_KBPS;
use support::run::{ScenarioRun, assert_seeds_pass, load_scenario};

#[test]
fn questions_arrive_among_removals_beside_a_description() {
    assert_seeds_pass(load_scenario("questions/removals"), 1..=6);
}

#[test]
fn long_changing_queue_arrives_beside_rectangles_and_a_pointer() {
    assert_seeds_pass(load_scenario("questions/long-queue"), 1..=2);
}

#[test]
fn long_changing_queue_arrives_in_the_smallest_slot() {
    let mut scenario = load_scenario("questions/long-queue-fades");
    scenario.channel.slot_rate_kbps = MIN_SLOT_RATE_KBPS;
    assert_seeds_pass(scenario, 1..=2);
}

#[test]
fn compaction_does_not_make_a_new_station_late() {
    let mut scenario = load_scenario("arbitration/question-stream");
    for event in &mut scenario.events {
        if let Action::SetDescription { bytes } = &mut event.action {
            *bytes = 32_768;
        }
    }
    assert_seeds_pass(scenario, 1..=11);
}

#[test]
fn real_stations_dismiss_and_withdraw_the_oldest_question() {
    let run = ScenarioRun::assert_passes(&load_scenario("questions/one-of-each-removal"));
    let (_, listener_log) = run.open_evidence().station_logs.pop_last().unwrap();
    let last_queue = StationLogReader::new(listener_log.open().unwrap())
        .unwrap()
        .filter_map(|record| match record.unwrap().event {
            StationEvent::State(state) => Some(state.questions),
            _ => None,
        })
        .last();
    let lengths = last_queue
        .unwrap()
        .into_iter()
        .map(|(_, text)| text.byte_count);
    assert_eq!(Vec::from_iter(lengths), [20]);
    let refused_stations =
        run.read_runner_log()
            .into_iter()
            .filter_map(|record| match record.event {
                RunnerEvent::Refusal { station, .. } => Some(station),
                _ => None,
            });
    assert_eq!(Vec::from_iter(refused_stations), [3]);
}
