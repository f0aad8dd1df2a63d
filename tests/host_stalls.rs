//! A station's own delay fails a run, and only a stall that the host causes makes it invalid.

mod support;

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use lectern_check::Report;
use lectern_stalls::Process;
use lectern_test_runner::list_allowed_cores;
use lectern_trace::scenario::Scenario;
use lectern_trace::{RunnerEvent, SECOND};
use lectern_types::MediaKind;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;
use support::run::ScenarioRun;
use support::stalls::{judge_timing_violation, start_stall_monitor};
use support::verdict::{assert_simulation_passes, list_failures};
use support::{get_core_count, report_skipped, reserve_cores, spawn_process, wait_until};

const SCENARIO: &str = r#"
    duration_s = 16
    station_count = 2
    channel = { profile = "clear" }
    event = [{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }]"#;
const SPEAKER_TRACE: &str = "station-0-0.trace";
const LISTENER_TRACE: &str = "station-1-0.trace";

/// Returns the violations of a finished run that no stall explains, after asserting that it lost audio.
fn list_run_failures(run: &ScenarioRun) -> Vec<String> {
    let directory = run.get_output_directory();
    let report = Report::load(&directory).unwrap();
    assert_ne!(report.promises["media_continuity"].violations, 0);
    list_failures(&report, &directory, &[])
}

/// Asserts that the run fails if the station of `trace_name` performs `action`, with all processes on `core_count` cores.
fn assert_own_delay_fails(trace_name: &str, action: &str, core_count: usize) {
    let _cores = reserve_cores(core_count);
    let run = ScenarioRun::prepare(SCENARIO);
    let shim_path = run.get_output_directory().with_file_name("shim.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "tests/stall_shim.c", "-o"]);
    assert!(compiler.arg(&shim_path).status().unwrap().success());
    let mut command = run.create_command();
    command.env("LD_PRELOAD", shim_path);
    command.envs([("STALL_TRACE", trace_name), ("STALL_ACTION", action)]);
    assert!(!command.output().unwrap().status.success());
    let failures = list_run_failures(&run);
    let is_lost_audio = |failure: &String| failure.starts_with("media_continuity");
    assert!(failures.iter().any(is_lost_audio), "{failures:#?}");
    // The longest sleep covers a heartbeat. A thread that spins can also wait for its core for that long.
    let is_overload = |failure: &String| failure.starts_with("host_overload");
    assert!(
        action != "sleep" || failures.iter().any(is_overload),
        "{failures:#?}"
    );
}

#[test]
fn sleep_in_a_listener_fails() {
    assert_own_delay_fails(LISTENER_TRACE, "sleep", 2);
}

#[test]
fn sleep_in_a_speaker_fails() {
    assert_own_delay_fails(SPEAKER_TRACE, "sleep", 2);
}

#[test]
fn busy_loop_in_a_speaker_fails() {
    assert_own_delay_fails(SPEAKER_TRACE, "spin", 2);
}

/// The loop has real-time priority, so the speaker and the bus wait for the one core.
#[test]
fn busy_loop_in_a_listener_fails_although_others_wait_behind_it() {
    assert_own_delay_fails(LISTENER_TRACE, "spin", 1);
}

fn pin_thread(thread_id: u32, core: usize) {
    let mut mask = CpuSet::new();
    mask.set(core).unwrap();
    sched_setaffinity(Pid::from_raw(thread_id as i32), &mask).unwrap();
}

/// Gives the calling thread the highest priority, and returns whether the host allows that.
fn request_highest_priority() -> bool {
    let parameters = libc::sched_param { sched_priority: 99 };
    // SAFETY: `parameters` is a valid `sched_param`, and the ID 0 selects the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) == 0 }
}

/// Asserts that stalls explain the run in which a foreign thread takes the core of one process for 300 ms.
fn assert_occupied_core_is_invalid(is_victim: impl Fn(&Process) -> bool) {
    let _cores = reserve_cores(2);
    if get_core_count() < 2 || !thread::spawn(request_highest_priority).join().unwrap() {
        return report_skipped("needs two cores and real-time priority");
    }
    let run = ScenarioRun::prepare(SCENARIO);
    let mut runner = spawn_process(run.create_command().stdout(Stdio::null()));
    let directory = run.get_output_directory().to_str().unwrap().to_owned();
    wait_until("the scenario starts", Duration::from_secs(30), || {
        let has_log = lectern_trace::Evidence::open(directory.as_ref()).is_ok();
        let mut records = has_log.then(|| run.read_runner_log())?.into_iter();
        records.find(|record| matches!(record.event, RunnerEvent::Start(_)))
    });
    thread::sleep(Duration::from_secs(10));
    let roles = start_stall_monitor().inspect_processes(|processes| {
        let is_in_run = |process: &&Process| process.arguments.concat().contains(&directory);
        let candidates = processes.iter().filter(is_in_run);
        Vec::from_iter(candidates.map(|process| (process.id, is_victim(process))))
    });
    assert_eq!(roles.iter().filter(|role| role.1).count(), 1, "{roles:?}");
    // The run time of a process that may have shared the victim's core is deducted from the stall.
    let cores = list_allowed_cores();
    let (other_core, core) = (cores[0], cores[cores.len() - 1]);
    for (process_id, is_victim) in roles {
        for entry in std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap() {
            let thread_id = entry
                .unwrap()
                .file_name()
                .to_str()
                .unwrap()
                .parse()
                .unwrap();
            pin_thread(thread_id, if is_victim { core } else { other_core });
        }
    }
    thread::sleep(Duration::from_secs(1));
    let occupy_core = move || {
        pin_thread(0, core);
        assert!(request_highest_priority());
        let start_time = Instant::now();
        while start_time.elapsed() < Duration::from_millis(300) {}
    };
    thread::spawn(occupy_core).join().unwrap();
    assert!(!runner.wait().unwrap().success());
    assert_eq!(list_run_failures(&run), [""; 0]);
}

fn has_argument(process: &Process, suffix: &str) -> bool {
    (process.arguments.iter()).any(|argument| argument.ends_with(suffix))
}

#[test]
fn occupied_core_of_a_listener_makes_the_run_invalid() {
    assert_occupied_core_is_invalid(|process| has_argument(process, LISTENER_TRACE));
}

#[test]
fn occupied_core_of_a_speaker_makes_the_run_invalid() {
    assert_occupied_core_is_invalid(|process| has_argument(process, SPEAKER_TRACE));
}

#[test]
fn occupied_core_of_the_bus_makes_the_run_invalid() {
    assert_occupied_core_is_invalid(|process| has_argument(process, "input.toml"));
}

const UNWINNABLE_SCENARIO: &str = r#"
    duration_s = 12
    station_count = 1
    channel = { profile = "clear", corrupt_percent = 100 }
    event = [{ at_s = 0, stations = 0, action = "request_floor", media = [] }]"#;

#[test]
#[should_panic(expected = "no stall explains 4 violations:\nfloor_progress")]
fn violation_that_is_no_matter_of_timing_fails() {
    ScenarioRun::assert_passes(&Scenario::parse(UNWINNABLE_SCENARIO).unwrap());
}

#[test]
#[should_panic(expected = "in the simulator")]
fn scenario_that_fails_in_the_simulator_cannot_be_invalid() {
    assert_simulation_passes(Scenario::parse(UNWINNABLE_SCENARIO).unwrap());
}

#[test]
#[should_panic(expected = "a frame was lost. That takes a stall of 0 ms, and the host stalled no")]
fn violation_without_a_stall_fails() {
    start_stall_monitor();
    judge_timing_violation("a frame was lost", &[MediaKind::Audio], 0..SECOND, 0);
}
