//! What a report tells its reader, from scenarios that `lectern simulate` and `lectern run` play.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Signal, create_command, reserve_cores, spawn_process, wait_until};

const EMPTY_SEMINAR: &str = "duration_s = 5\nstation_count = 2\n";

/// An output directory beside its scenario file.
struct Run(TempDir);

impl Run {
    fn new(scenario_text: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("seminar.toml"), scenario_text).unwrap();
        Self(directory)
    }

    fn get_output_directory(&self) -> PathBuf {
        self.0.path().join("output")
    }

    fn create_command(&self, name: &str) -> Command {
        let mut command = create_command(name);
        command.arg(self.0.path().join("seminar.toml"));
        command.arg("--output").arg(self.get_output_directory());
        command
    }

    /// Returns the terminal summary.
    fn simulate(&self) -> String {
        String::from_utf8(self.create_command("simulate").output().unwrap().stdout).unwrap()
    }

    fn read_json(&self) -> Value {
        self.read_file("report.json").parse().unwrap()
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_output_directory().join(name)).unwrap()
    }
}

pub fn run_lectern(name: &str, paths: &[&Path], options: &[&str]) -> (i32, String) {
    let output = create_command(name)
        .args(paths)
        .args(options)
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), text)
}

#[test]
fn run_with_nobody_on_air_names_the_promises_that_it_did_not_exercise() {
    let run = Run::new(EMPTY_SEMINAR);
    let summary = run.simulate();
    assert!(!summary.contains("every promise held"), "{summary}");
    let verdict = summary.lines().last().unwrap();
    assert!(
        verdict.starts_with("PASSED: 2 of 15 promises held"),
        "{summary}"
    );
    assert!(verdict.contains("media_continuity") && !verdict.contains("agreement"));
    assert_eq!(
        run.read_json()["unexercised_promises"]
            .as_array()
            .unwrap()
            .len(),
        13
    );
    assert_eq!(
        run.read_file("report.html")
            .matches(">Not exercised<")
            .count(),
        13
    );
}

#[test]
fn every_promise_is_explained_in_a_sentence() {
    let run = Run::new(EMPTY_SEMINAR);
    run.simulate();
    let (report, page) = (run.read_json(), run.read_file("report.html"));
    for name in report["promises"].as_object().unwrap().keys() {
        let sentence = report["explanations"][name].as_str().expect(name);
        assert!(sentence.ends_with('.') && page.contains(sentence), "{name}");
    }
}

#[test]
fn every_scripted_fault_is_listed_with_its_station_direction_and_times() {
    let run = Run::new(
        r#"
        duration_s = 12
        station_count = 4
        channel = { profile = "storm" }
        event = [
            { at_s = 1, stations = 1, action = "fade", link = "down", duration_s = 2 },
            { at_s = 4, stations = 1, action = "cut", link = "up", duration_s = 3 },
            { at_s = 5, stations = 2, action = "cut", duration_s = 3 },
            { at_s = 6, stations = 1, action = "cut", link = "down", duration_s = 30 },
            { at_s = 7, stations = 3, action = "set_loss", loss_percent = 5, duration_s = 1 },
            { at_s = 8, stations = 0, action = "pause", duration_s = 1 },
            { at_s = 9, stations = 3, action = "kill", restart_after_s = 1 },
            { at_s = 10, stations = 0, action = "set_slot_rate", slot_rate_kbps = 2500, duration_s = 1 },
        ]
        "#,
    );
    run.simulate();
    let (report, page) = (run.read_json(), run.read_file("report.html"));
    let faults = report["faults"].as_array().unwrap().iter();
    let keys = ["kind", "station", "link", "start_s", "end_s"];
    assert_eq!(
        Value::from_iter(faults.map(|fault| Value::from_iter(keys.map(|key| fault[key].clone())))),
        json!([
            ["fade", 1, "down", 1.0, 3.0],
            ["cut", 1, "up", 4.0, 7.0],
            ["cut", 2, "both", 5.0, 8.0],
            ["cut", 1, "down", 6.0, 12.0],
            ["set_loss", 3, "down", 7.0, 8.0],
            ["pause", 0, null, 8.0, 9.0],
            ["kill", 3, null, 9.0, 10.0],
            ["set_slot_rate", 0, "up", 10.0, 11.0],
        ])
    );
    for title in [
        "station 1, downlink fade: 1.00 to 3.00 s",
        "station 1, uplink cut: 4.00 to 7.00 s",
        "station 2, two-way cut: 5.00 to 8.00 s",
        "station 1, downlink cut: 6.00 to 12.00 s",
    ] {
        assert!(page.contains(title), "{title}");
    }
}

#[test]
fn interrupted_run_fails_and_says_so() {
    let _cores = reserve_cores(1);
    let run = Run::new("duration_s = 600\nstation_count = 2\n");
    let mut command = run.create_command("run");
    let mut runner = spawn_process(command.stderr(Stdio::null()));
    let directory = run.get_output_directory();
    wait_until("the run starts", Duration::from_secs(30), || {
        let (_, log) = run_lectern("check", &[&directory], &["--dump", "runner.trace"]);
        log.contains("\"Start\"").then_some(())
    });
    runner.send_signal(Signal::SIGINT);
    assert_eq!(runner.wait().unwrap().code(), Some(2));
    let (status, summary) = run_lectern("check", &[&directory], &[]);
    assert!(
        summary.lines().last().unwrap().contains("interrupted"),
        "{summary}"
    );
    assert_eq!(status, 1);
    assert_eq!(run.read_json()["is_interrupted"], true);
    assert!(
        run.read_file("report.html")
            .contains("The run was interrupted")
    );
}
