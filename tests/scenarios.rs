//! The scenario files, and how `lectern run` starts, fails and ends.

mod support;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use lectern_trace::RunnerEvent;
use lectern_trace::scenario::Scenario;
use support::run::{ScenarioRun, load_scenario, reduce_media};
use support::stalls::start_stall_monitor;
use support::verdict::judge_failed_run;
use support::{
    PortAllocator, Signal, count_processes, create_command, reserve_cores, spawn_process,
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_SCENARIO: &str = "duration_s = 1\nstation_count = 2\n";

fn assert_refused(command: &mut Command, expected_message: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(message.contains(expected_message), "{message}");
}

#[test]
fn every_scenario_file_loads() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let scenarios: Vec<_> = paths
        .filter(|path| path.extension() == Some("toml".as_ref()))
        .map(|path| Scenario::load(&path).unwrap())
        .collect();
    assert!(scenarios.len() >= 4);
}

#[test]
fn invalid_scenario_is_refused_before_anything_is_written() {
    for (line, expected_message) in [
        ("sead = 1", "line 3: `sead`: unknown key"),
        (
            r#"event = [{ at_s = 0, stations = 0, action = "set_screen", screen = "./" }]"#,
            "invalid `screen`",
        ),
        (
            r#"event = [{ at_s = 0, stations = 0, action = "set_screen", screen = "./absent" }]"#,
            "line 3: `screen`: cannot read the deck",
        ),
    ] {
        let run = ScenarioRun::prepare(&format!("{IDLE_SCENARIO}{line}"));
        assert_refused(&mut run.create_command(), expected_message);
        assert!(!run.get_output_directory().exists());
    }
}

#[test]
fn small_host_is_refused_at_the_start() {
    let run = ScenarioRun::prepare(&load_scenario("faults-1000").to_toml());
    let command = run.create_command();
    // SAFETY: The call has no arguments and no preconditions.
    let cpu_index = unsafe { libc::sched_getcpu() }.to_string();
    assert_refused(
        Command::new("taskset")
            .args(["-c", &cpu_index])
            .arg(command.get_program())
            .args(command.get_args()),
        "this host is too small",
    );
}

#[test]
fn second_run_keeps_the_first_and_records_its_own_seed() {
    let _cores = reserve_cores(1);
    let mut run = ScenarioRun::prepare(IDLE_SCENARIO);
    for seed in ["7", "8"] {
        let output = run
            .create_command()
            .args(["--seed", seed])
            .output()
            .unwrap();
        run.check_outcome(output.status, &format!("{output:?}"), &[]);
    }
    for (subdirectory, expected_seed) in [("previous-1", 7), (".", 8)] {
        let directory = run.get_output_directory().join(subdirectory);
        assert_eq!(
            Scenario::load(&directory.join("scenario.toml"))
                .unwrap()
                .seed,
            expected_seed
        );
        assert!(directory.join("report.html").exists());
    }
}

#[test]
fn explore_plays_on_real_processes_and_removes_the_evidence_of_a_pass() {
    let (_cores, directory) = (reserve_cores(2), tempfile::tempdir().unwrap());
    let scenario_text = r#"
        duration_s = 12
        station_count = 2
        event = [{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }]"#;
    std::fs::write(directory.path().join("input.toml"), scenario_text).unwrap();
    start_stall_monitor();
    let output = create_command("explore")
        .args("--real --scenario input.toml --count 1 --output".split(' '))
        .arg(directory.path().join("output"))
        .current_dir(&directory)
        .output()
        .unwrap();
    let mut entries = directory.path().join("output").read_dir().unwrap();
    if !output.status.success() {
        let evidence = entries.find(|entry| entry.as_ref().unwrap().path().is_dir());
        let text = format!("{output:?}");
        return judge_failed_run(&evidence.expect(&text).unwrap().path(), &[], &text);
    }
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("1 of 1 scenarios passed"), "{text}");
    assert_eq!(entries.count(), 0);
}

#[test]
fn no_station_outlives_the_runner_even_if_paused() {
    let _cores = reserve_cores(1);
    for signal in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL] {
        let run = ScenarioRun::prepare(
            r#"duration_s = 600
            station_count = 3
            event = [{ at_s = 0, stations = 0, action = "pause", duration_s = 500 }]"#,
        );
        let station_directory = run.get_output_directory().join("stations");
        let count_stations = || count_processes(station_directory.to_str().unwrap());
        let mut runner = spawn_process(run.create_command().stderr(Stdio::null()));
        wait_until("three stations run and one is paused", TIMEOUT, || {
            let log = (count_stations() == 3).then(|| run.read_runner_log())?;
            log.into_iter()
                .find(|record| record.event == RunnerEvent::Pause(0))
        });
        runner.send_signal(signal);
        assert!(!runner.wait_for_exit(TIMEOUT).unwrap().success());
        let timeout = if signal == Signal::SIGKILL {
            TIMEOUT
        } else {
            Duration::ZERO
        };
        wait_until("every station has ended", timeout, || {
            (count_stations() == 0).then_some(())
        });
    }
}

/// Plays a scenario of six stations with two runners, and asserts that both pass.
fn play_on_two_hosts(text: &str) -> [ScenarioRun; 2] {
    let _cores = reserve_cores(support::AV1_CORE_COUNT);
    let hub_address = PortAllocator::default()
        .allocate_ports(1)
        .unwrap()
        .to_string();
    let hosts = [("2-5", "--hub"), ("0-1", "--listen")].map(|(stations, role)| {
        let run = ScenarioRun::prepare(text);
        let process = spawn_process(
            run.create_command()
                .args(["--stations", stations, role, &hub_address])
                .arg("--log-level=warn")
                .stdout(Stdio::piped()),
        );
        (process, run)
    });
    let directories = hosts.each_ref().map(|(_, run)| run.get_output_directory());
    hosts.map(|(mut process, mut run)| {
        let summary = std::io::read_to_string(process.stdout.take().unwrap()).unwrap();
        run.check_outcome(process.wait().unwrap(), &summary, &directories);
        run
    })
}

#[test]
fn each_of_two_hosts_checks_its_share_against_remote_speakers() {
    for run in play_on_two_hosts(&reduce_media(load_scenario("faults/every-action")).to_toml()) {
        assert_eq!(run.read_metric("grant_count"), 3.0);
        assert!(run.read_metric("screen_delay_p50_ms") > 270.0);
        assert!(run.read_metric("clock_error_ms") < 50.0);
    }
}

#[test]
fn both_hosts_judge_the_questions_and_answers_of_the_other() {
    let runs = play_on_two_hosts(
        r#"duration_s = 26
        station_count = 6
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 9, stations = 0, action = "open_poll" },
          { at_s = 11, stations = "1-4", action = "answer_poll" },
          { at_s = 12, stations = 5, action = "ask_question", bytes = 40 },
          { at_s = 17, stations = "2,5", action = "kill", restart_after_s = 0, keep_disk = true },
          { at_s = 21, stations = 0, action = "set_poll_phase", phase = "published" },
        ]"#,
    );
    for run in runs {
        assert!(run.read_metric("answer_delay_max_ms") > 270.0);
        assert!(run.read_metric("question_delay_max_ms") > 270.0);
    }
}

#[test]
fn both_hosts_accept_that_a_holder_without_echoes_stops_its_video() {
    let runs = play_on_two_hosts(
        r#"duration_s = 24
        station_count = 6
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video"] },
          { at_s = 12, stations = 0, action = "fade", duration_s = 12, link = "down" },
        ]"#,
    );
    for run in runs {
        assert!(run.read_metric("video_loss_percent") > 30.0);
    }
}
