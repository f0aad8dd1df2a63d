//! `lectern simulate` and `lectern explore`.

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use lectern_sim::explore::{generate_scenario, simulate_and_check};
use lectern_sim::{SimulationConfig, simulate_scenario};
use lectern_trace::scenario::{Action, Scenario, Timeline};
use lectern_trace::{StationEvent, StationLogReader};
use support::run::load_scenario;
use support::{create_command, get_core_count, reserve_cores};

/// Nobody can win a slot if every packet is corrupt, and corruption is not an outage.
const FAILING_SCENARIO: &str = r#"
duration_s = 30
station_count = 6
channel = { corrupt_percent = 100, duplicate_percent = 5 }
event = [
  { at_s = 0, stations = "0-2", action = "request_floor", media = ["audio"] },
  { at_s = 1, stations = 1, action = "set_description", bytes = 100 },
  { at_s = 9, stations = 4, action = "kill", restart_after_s = 1 },
]
"#;

fn get_thread_count() -> usize {
    get_core_count().min(8)
}

/// Returns the exit status and the standard output.
fn run_lectern(
    subcommand: &str,
    arguments: &[&str],
    output_directory: &Path,
    thread_count: usize,
) -> (i32, String) {
    let mut command = create_command(subcommand);
    command
        .args(arguments)
        .arg("--output")
        .arg(output_directory);
    let output = command
        .env("RAYON_NUM_THREADS", thread_count.to_string())
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (
        output.status.code().unwrap(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

fn assert_scenario_passes(text: &str) {
    let report = simulate_and_check(&Scenario::parse(text).unwrap()).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
}

/// Runs `lectern explore` with `options` on the first `count` seeds.
fn assert_exploration_passes(count: &str, options: &[&str]) {
    let (_cores, directory) = (
        reserve_cores(get_thread_count()),
        tempfile::tempdir().unwrap(),
    );
    let arguments = [
        "--count",
        count,
        "--shrink-count",
        "0",
        "--threads",
        &get_thread_count().to_string(),
    ];
    let (status, text) = run_lectern(
        "explore",
        &[&arguments, options].concat(),
        directory.path(),
        1,
    );
    assert_eq!(status, 0, "{text}");
    assert!(
        text.contains(&format!("{count} of {count} scenarios passed")),
        "{text}"
    );
}

#[test]
fn fixed_random_fault_scenarios_pass() {
    assert_exploration_passes("300", &[]);
}

#[test]
fn fixed_series_of_seminars_pass() {
    let (_cores, directory) = (
        reserve_cores(get_thread_count()),
        tempfile::tempdir().unwrap(),
    );
    let thread_count = get_thread_count().to_string();
    let arguments = [
        "--series",
        "--count",
        "300",
        "--shrink-count",
        "0",
        "--threads",
        &thread_count,
    ];
    let (_, text) = run_lectern("explore", &arguments, directory.path(), 0);
    assert!(text.contains("300 of 300 scenarios passed"), "{text}");
}

/// Each file is a failure of `--series`, reduced to the events that it needs.
#[test]
fn series_that_have_failed_pass() {
    let _cores = reserve_cores(1);
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios/series");
    let paths = Vec::from_iter(
        directory
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path()),
    );
    assert!(!paths.is_empty());
    for path in paths {
        let report = simulate_and_check(&Scenario::load(&path).unwrap()).unwrap();
        assert!(report.passed, "{path:?}: {:#?}", report.violations);
    }
}

#[test]
fn sweep_passes_where_the_faults_end_near_a_takeover() {
    assert_exploration_passes("20", &["--sweep", "--seed", "3700"]);
}

#[test]
fn questions_survive_restarts_and_releases() {
    let _cores = reserve_cores(1);
    let text = r#"
        duration_s = 60
        station_count = 16
        event = [
          { at_s = 0, stations = "0-1", action = "request_floor", media = ["audio"] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 8, stations = "2-15", action = "ask_question", bytes = 0 },
          { at_s = 22, stations = "0,2-9", action = "kill", restart_after_s = 1 },
          { at_s = 24, stations = 0, action = "request_floor", media = ["audio"] },
          { at_s = 24, stations = 0, action = "request_presenter" },
          { at_s = 45, stations = 0, action = "pause", duration_s = 4.8 },
          { at_s = 45.1, stations = 1, action = "ask_question", bytes = 500 },
          { at_s = 45.2, stations = 1, action = "release_floor" },
        ]"#;
    assert_scenario_passes(text);
}

#[test]
fn asker_whose_downlink_is_cut_after_its_win_breaks_no_promise() {
    let text = r#"
        duration_s = 22
        station_count = 2
        channel = { profile = "clear" }
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = [] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 10, stations = 1, action = "ask_question", bytes = 90 },
          { at_s = 11, stations = 1, action = "cut", link = "down", duration_s = 4 },
          { at_s = 11.4, stations = 1, action = "ask_question", bytes = 0 },
        ]"#;
    assert_scenario_passes(text);
}

#[test]
fn grant_during_a_backoff_is_a_checked_sample_of_floor_progress() {
    let text = r#"
        duration_s = 26
        station_count = 1
        event = [
          { at_s = 1, stations = 0, action = "cut", duration_s = 9 },
          { at_s = 9, stations = 0, action = "request_floor", media = [] },
        ]"#;
    assert_scenario_passes(text);
}

#[test]
fn seed_determines_the_evidence_whatever_the_thread_count() {
    let (_cores, directory) = (reserve_cores(4), tempfile::tempdir().unwrap());
    let path = directory.path().join("input.toml");
    let text = r#"
        duration_s = 20
        station_count = 50
        event = [
          { at_s = 0, stations = "0-9", action = "request_floor", media = ["audio"], hold_s = 3 },
          { at_s = 8, stations = "5-30", spread_s = 3, action = "pause", duration_s = 2 },
        ]"#;
    fs::write(&path, text).unwrap();
    let [first, repeated, other] = [("5", 1), ("5", 4), ("6", 4)].map(|(seed, thread_count)| {
        let output_directory = directory.path().join("output");
        let (status, text) = run_lectern(
            "simulate",
            &[path.to_str().unwrap(), "--seed", seed],
            &output_directory,
            thread_count,
        );
        assert_eq!(status, 0, "{text}");
        ["report.json", "bus.trace", "stations/station-7-0.trace"]
            .map(|name| fs::read(output_directory.join(name)).unwrap())
    });
    assert!(first == repeated);
    assert!(
        first
            .iter()
            .zip(&other)
            .all(|(first, other)| first != other)
    );
}

#[test]
fn every_action_passes_and_saved_evidence_equals_evidence_in_memory() {
    let (_cores, directory) = (
        reserve_cores(get_thread_count()),
        tempfile::tempdir().unwrap(),
    );
    let mut scenario = load_scenario("faults/every-action");
    scenario.stations.is_recording = true;
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, scenario.to_toml()).unwrap();
    let (status, text) = run_lectern(
        "simulate",
        &[file.path().to_str().unwrap()],
        directory.path(),
        get_thread_count(),
    );
    assert_eq!(status, 0, "{text}");
    let saved = lectern_check::check_directory(directory.path()).unwrap();
    let in_memory = simulate_and_check(&scenario).unwrap();
    assert!(saved.promises.values().all(|tally| tally.checked > 0));
    assert_eq!(
        (saved.promises, saved.metrics),
        (in_memory.promises, in_memory.metrics)
    );
}

#[test]
fn explore_shrinks_a_failure_to_a_scenario_that_replays() {
    let (_cores, directory) = (reserve_cores(1), tempfile::tempdir().unwrap());
    let path = directory.path().join("input.toml");
    fs::write(&path, FAILING_SCENARIO).unwrap();
    let (status, text) = run_lectern(
        "explore",
        &["--scenario", path.to_str().unwrap(), "--count", "1"],
        directory.path(),
        1,
    );
    assert_eq!(status, 1, "{text}");

    let shrunk_path = directory.path().join("floor_progress-1-shrunk.toml");
    let shrunk = Scenario::load(&shrunk_path).unwrap();
    assert_eq!(
        (shrunk.events.len(), shrunk.events[0].stations.len()),
        (1, 1)
    );
    assert!(matches!(
        shrunk.events[0].action,
        Action::RequestFloor { .. }
    ));
    assert_eq!(
        (
            shrunk.channel.corrupt_percent,
            shrunk.channel.duplicate_percent
        ),
        (100.0, 0.0)
    );
    assert!(shrunk.duration <= Duration::from_secs(12));
    let (status, text) = run_lectern(
        "simulate",
        &[shrunk_path.to_str().unwrap()],
        &directory.path().join("replay"),
        1,
    );
    assert_eq!(status, 1, "{text}");
}

#[test]
fn generated_scenarios_are_valid_files_and_use_every_action() {
    let mut action_names = BTreeSet::new();
    for scenario in (0..300).map(generate_scenario) {
        assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
        let mut timeline = Timeline::new(&scenario);
        let steps = std::iter::from_fn(|| timeline.poll_step(scenario.duration));
        action_names.extend(
            steps
                .filter(|step| step.refusal.is_none())
                .map(|step| step.step.action_name()),
        );
    }
    assert_eq!(action_names.len(), 37, "{action_names:?}");
}

#[test]
fn socket_buffer_overflows_only_in_a_long_pause() {
    let _cores = reserve_cores(1);
    let text = r#"
        duration_s = 20
        station_count = 3
        event = [
          { at_s = 0, stations = 0, action = "request_floor" },
          { at_s = 8, stations = 1, action = "pause", duration_s = 1 },
          { at_s = 8, stations = 2, action = "pause", duration_s = 10 },
        ]"#;
    let evidence = simulate_scenario(
        &Scenario::parse(text).unwrap(),
        SimulationConfig::default(),
        drop,
    )
    .unwrap();
    let has_drops = evidence.station_logs.values().map(|log| {
        let mut records = StationLogReader::new(log.open().unwrap()).unwrap();
        records.any(|record| {
            matches!(
                record.unwrap().event,
                StationEvent::Heartbeat {
                    local_drop_count: 1..,
                    ..
                }
            )
        })
    });
    assert_eq!(Vec::from_iter(has_drops), [false, false, true]);
}
