//! Decides whether a scenario's run with violations has failed or is invalid.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use lectern_check::{Delay, Report, Stage, Violation};
use lectern_sim::explore::simulate_and_check;
use lectern_stalls::{Process, Stall};
use lectern_test_runner::report_invalid;
use lectern_trace::scenario::{Action, Scenario};
use lectern_trace::{
    Evidence, MILLISECOND, Micros, ProcessId, RunnerEvent, RunnerRecord, get_station_log_path,
};
use lectern_types::MediaKind;

use super::stalls::{describe_stall, is_ffmpeg, start_stall_monitor};

/// The thread name that stands for every thread of a process.
const ANY_THREAD: &str = "";
const MAX_QUOTED_COUNT: usize = 10;

/// Fails unless the run in `directory`, whose runner printed `text`, is invalid.
///
/// It is invalid if stalls explain each of its violations, and its scenario passes in the simulator.
#[track_caller]
pub fn judge_failed_run(directory: &Path, peer_directories: &[PathBuf], text: &str) {
    judge_violations(directory, peer_directories, text);
    assert_simulation_passes(Scenario::load(&directory.join("scenario.toml")).unwrap());
}

/// Does what [`judge_failed_run`] does, without the simulation.
#[track_caller]
pub fn judge_violations(directory: &Path, peer_directories: &[PathBuf], text: &str) {
    let report = Report::load(directory).unwrap_or_else(|error| panic!("{error}:\n{text}"));
    assert!(!report.passed && !report.is_interrupted, "{text}");
    let failures = list_failures(&report, directory, peer_directories);
    assert!(
        failures.is_empty(),
        "no stall explains {} violations:\n{}\n\n{text}",
        failures.len(),
        failures[..failures.len().min(MAX_QUOTED_COUNT)].join("\n")
    );
    report_invalid(&format!(
        "stalls of the host explain all {} violations of {:?}. The evidence is in {}",
        iter_violations(&report).count(),
        report.get_failed_checks(),
        directory.display()
    ));
}

/// Asserts that `scenario` keeps every promise in virtual time, where generated media replace outside encoders.
#[track_caller]
pub fn assert_simulation_passes(mut scenario: Scenario) {
    for event in &mut scenario.events {
        if let Action::RequestFloor { input, .. } = &mut event.action {
            *input = None;
        }
    }
    let report = simulate_and_check(&scenario).unwrap();
    assert!(report.passed, "in the simulator: {:#?}", report.violations);
}

fn iter_violations(report: &Report) -> impl Iterator<Item = &Violation> {
    report.violations.iter().chain(&report.further_violations)
}

/// Describes each violation of `report` that no stall explains.
pub fn list_failures(
    report: &Report,
    directory: &Path,
    peer_directories: &[PathBuf],
) -> Vec<String> {
    let run = RunProcesses::find(directory, peer_directories);
    let violations = iter_violations(report);
    let mut failures = Vec::from_iter(violations.filter_map(|v| run.find_failure(v)));
    let tallies = report.promises.values().chain(report.checks.values());
    let total_count: u64 = tallies.map(|tally| tally.violations).sum();
    let omitted_count = total_count - iter_violations(report).count() as u64;
    if omitted_count > 0 {
        failures.push(format!("The report omits {omitted_count} violations."));
    }
    failures
}

/// The processes of the runners of one scenario.
struct RunProcesses {
    /// Time 0 of the scenario on the observer clock.
    origin: Micros,
    directories: Vec<PathBuf>,
    /// The process IDs of each station and of its runner, by the path of its trace.
    stations: BTreeMap<PathBuf, [u32; 2]>,
    /// The process IDs of each ffmpeg and of its parent.
    ffmpeg_ids: Vec<[u32; 2]>,
}

impl RunProcesses {
    fn find(directory: &Path, peer_directories: &[PathBuf]) -> Self {
        let evidence = Evidence::open(directory).unwrap();
        let records = evidence.runner_log.read_records::<RunnerRecord>().unwrap();
        let start = (records.map(Result::unwrap))
            .find(|record| matches!(record.event, RunnerEvent::Start(_)))
            .unwrap();
        let directories = [&[directory.to_owned()], peer_directories].concat();
        let get_ids = |process: &Process| [process.id, process.parent_id];
        let find_trace = |process: &Process| {
            let arguments = process.arguments.iter();
            let path = PathBuf::from(
                arguments
                    .skip_while(|&word| word != "--trace-file")
                    .nth(1)?,
            );
            let is_in_run = directories
                .iter()
                .any(|directory| path.starts_with(directory));
            is_in_run.then(|| (path, get_ids(process)))
        };
        let (stations, ffmpeg_ids) = start_stall_monitor().inspect_processes(|processes| {
            let ffmpeg_processes = processes.iter().filter(|process| is_ffmpeg(process));
            (
                processes.iter().filter_map(find_trace).collect(),
                ffmpeg_processes.map(get_ids).collect(),
            )
        });
        Self {
            origin: start.time,
            directories,
            stations,
            ffmpeg_ids,
        }
    }

    /// Describes `violation`, unless stalls explain it.
    fn find_failure(&self, violation: &Violation) -> Option<String> {
        let mut text = format!("{}: {}", violation.check, violation.message);
        let Some(timing) = &violation.timing else {
            return Some(text);
        };
        let threads = Vec::from_iter(
            timing
                .path
                .iter()
                .flat_map(|&stage| self.list_threads(stage)),
        );
        let mut remarks = Vec::new();
        let is_explained = timing.is_explained(|delay| {
            let stall = self.find_stall(&threads, delay);
            if stall.duration < delay.duration {
                remarks.push((delay.duration, delay.span.clone(), describe_stall(&stall)));
            }
            stall.duration >= delay.duration
        });
        if let Some((duration, span, stall)) = remarks.into_iter().max_by_key(|remark| remark.0) {
            let [duration, start, end] = [duration, span.start, span.end].map(|t| t / MILLISECOND);
            text += &format!(
                " That takes a stall of {duration} ms from {start} to {end} ms, and {stall}."
            );
        }
        (!is_explained).then_some(text)
    }

    fn find_stall(&self, threads: &[(u32, &str)], delay: &Delay) -> Stall {
        start_stall_monitor().find_longest_stall(
            self.origin + delay.span.start..self.origin + delay.span.end,
            |process| {
                // A station's decoders and workers are its own load.
                (threads.iter()).any(|&(id, prefix)| {
                    id == process.id || (prefix == "protocol" && id == process.parent_id)
                })
            },
            |process, name| {
                (threads.iter()).any(|&(id, prefix)| id == process.id && name.starts_with(prefix))
            },
        )
    }

    /// Lists the threads of `stage`, each as a process ID and a prefix of the thread's name.
    fn list_threads(&self, stage: Stage) -> Vec<(u32, &'static str)> {
        let select_in_runners = |prefix| {
            let mut threads = Vec::from_iter(self.stations.values().map(|ids| (ids[1], prefix)));
            threads.dedup();
            threads
        };
        match stage {
            Stage::Bus => select_in_runners("bus-"),
            Stage::Observer => select_in_runners("observe-rtp"),
            Stage::Runner => select_in_runners("lectern"),
            Stage::Protocol(process) => {
                Vec::from_iter(self.find_station(process).map(|[id, _]| (id, "protocol")))
            }
            Stage::Encoder(process, kind) => self.list_encoder_threads(process, kind),
        }
    }

    fn list_encoder_threads(
        &self,
        process: ProcessId,
        kind: MediaKind,
    ) -> Vec<(u32, &'static str)> {
        let Some(ids) = self.find_station(process) else {
            return Vec::new();
        };
        // The runner starts a station's outside encoders, and the station its decoders.
        let ffmpeg_ids = (self.ffmpeg_ids.iter()).filter(|[_, parent_id]| ids.contains(parent_id));
        let ffmpeg_threads = ffmpeg_ids.map(|&[id, _]| (id, ANY_THREAD));
        let threads = [kind.as_str(), "ingest-"].map(|prefix| (ids[0], prefix));
        Vec::from_iter(ffmpeg_threads.chain(threads))
    }

    fn find_station(&self, process: ProcessId) -> Option<[u32; 2]> {
        let mut paths = (self.directories.iter()).map(|path| get_station_log_path(path, process));
        paths.find_map(|path| self.stations.get(&path).copied())
    }
}
