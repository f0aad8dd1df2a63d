//! The scenarios of `scenarios/chairing` and `scenarios/restarts`, judged by the checker and by what the stations showed.

mod support;

use lectern_sim::{SimulationConfig, simulate_scenario};
use lectern_trace::{Evidence, StationEvent, StationIndex, StationLogReader};
use lectern_types::{SpeakerAction, Tally};
use support::run::{ScenarioRun, assert_seeds_pass, load_scenario};

/// Returns what `select` finds in the log of the last process of `station`.
fn select_events<T>(
    evidence: &Evidence,
    station: StationIndex,
    select: impl Fn(StationEvent) -> Option<T>,
) -> Vec<T> {
    let mut logs = evidence.station_logs.iter();
    let (_, log) = logs.rfind(|(id, _)| id.station == station).unwrap();
    let records = StationLogReader::new(log.open().unwrap()).unwrap();
    Vec::from_iter(records.filter_map(|record| select(record.unwrap().event)))
}

fn find_result(evidence: &Evidence, station: StationIndex) -> Tally {
    let mut results = select_events(evidence, station, |event| match event {
        StationEvent::Seminar(seminar) => seminar.result,
        _ => None,
    });
    results.pop().expect("the station showed a result")
}

#[test]
fn each_answer_counts_once_through_restarts_and_a_hand_over() {
    let scenario = load_scenario("chairing/poll-through-faults");
    assert_seeds_pass(scenario.clone(), 1..=3);
    let _cores = support::reserve_cores(1);
    let evidence = simulate_scenario(&scenario, SimulationConfig::default(), drop).unwrap();
    let result = find_result(&evidence, 10);
    assert_eq!((result.station_count, result.counts.iter().sum()), (8, 24));
}

/// Returns the number of answers and of questions that the last process of station 0 showed last.
fn count_presenter_entries(evidence: &Evidence) -> (usize, usize) {
    let answer_counts = select_events(evidence, 0, |event| match event {
        StationEvent::Answers(summary) => Some(summary.answers.len()),
        _ => None,
    });
    let question_counts = select_events(evidence, 0, |event| match event {
        StationEvent::State(state) => Some(state.questions.len()),
        _ => None,
    });
    (
        *answer_counts.last().unwrap(),
        *question_counts.last().unwrap(),
    )
}

#[test]
fn confirmed_entries_return_to_a_presenter_that_lacks_them() {
    assert_seeds_pass(load_scenario("restarts/hand-over"), 1..=3);
    for (name, expected) in [
        ("restarts/empty-disk", (39, 20)),
        ("restarts/old-disk", (3, 2)),
    ] {
        let scenario = load_scenario(name);
        assert_seeds_pass(scenario.clone(), 1..=3);
        let _cores = support::reserve_cores(1);
        let evidence = simulate_scenario(&scenario, SimulationConfig::default(), drop).unwrap();
        assert_eq!(count_presenter_entries(&evidence), expected, "{name}");
    }
}

#[test]
fn real_stations_keep_confirmed_entries_when_all_are_killed() {
    let run = ScenarioRun::assert_passes(&load_scenario("restarts/power-loss"));
    assert_eq!(count_presenter_entries(&run.open_evidence()), (4, 4));
}

#[test]
fn real_stations_go_through_a_chaired_seminar() {
    let run = ScenarioRun::assert_passes(&load_scenario("chairing/whole-seminar"));
    let evidence = run.open_evidence();
    assert_eq!(find_result(&evidence, 1).counts, [3]);
    let list_compliances = |station| {
        select_events(&evidence, station, |event| match event {
            StationEvent::CountdownExpired(action) => Some(action),
            _ => None,
        })
    };
    assert_eq!(list_compliances(1), [SpeakerAction::Release]);
    assert_eq!(list_compliances(2), []);
    let on_air_flags = [0, 1, 2, 3, 4].map(|station| {
        let grants = select_events(&evidence, station, |event| match event {
            StationEvent::Floor(view) => Some(view.floor_status.grant().is_some()),
            _ => None,
        });
        grants.contains(&true)
    });
    assert_eq!(on_air_flags, [true, true, true, true, false]);
    let end_flags = select_events(&evidence, 4, |event| match event {
        StationEvent::Seminar(seminar) => Some(seminar.is_ended),
        _ => None,
    });
    assert_eq!(end_flags.last(), Some(&true));
}
