//! An open bug: a host of 32 cores does not always run each of 1,000 stations in time.
//!
//! This module tells the violations that such a stall causes from all others. See `journal/bug-stalls-at-1000-stations.md`.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lectern_check::Violation;
use lectern_trace::{Micros, read_observer_clock};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The steal of one core in one sample that counts as a stall, in ticks of 10 ms.
const MIN_STALL_TICKS: u64 = 10;
/// The distance from a stall at which a violation can begin: a promise's window of 3 s, and a heartbeat with its lateness.
const STALL_DISTANCE_S: f64 = 4.0;
/// The promises that have failed around a `host_overload` without steal.
const OVERLOAD_CHECKS: [&str; 2] = ["agreement", "media_continuity"];
/// The promises that have also failed around a stall of the hypervisor.
const STEAL_CHECKS: [&str; 3] = ["audio_playout", "late_join", "screen_freshness"];

/// Lists the `violations` that no stall explains. `steal_times_s` are the scenario times of the hypervisor's stalls.
pub fn list_new_violations<'a>(
    violations: &'a [Violation],
    steal_times_s: &[f64],
) -> Vec<&'a Violation> {
    let (overloads, mut others): (Vec<_>, Vec<_>) = violations
        .iter()
        .partition(|violation| violation.check == "host_overload");
    others.retain(|violation| {
        let is_near = |time_s: f64| (time_s - violation.time_s).abs() <= STALL_DISTANCE_S;
        let is_near_steal = steal_times_s.iter().copied().any(is_near);
        let is_near_overload = overloads.iter().any(|overload| is_near(overload.time_s));
        let check = violation.check.as_str();
        !(OVERLOAD_CHECKS.contains(&check) && (is_near_steal || is_near_overload)
            || STEAL_CHECKS.contains(&check) && is_near_steal
            || is_late_silence_record(violation) == Some(true))
    });
    others
}

/// Returns whether a station logged a step of `silence_ms` 100 to 200 ms late, which `host_overload` does not report.
///
/// Such a violation begins 370 ms after the step: the channel delay and the allowance of 100 ms. A wrong value begins at its record.
fn is_late_silence_record(violation: &Violation) -> Option<bool> {
    let parse_number = |prefix: &str, suffix: &str| {
        let text = violation.message.split_once(prefix)?.1;
        text.split_once(suffix)?.0.parse::<f64>().ok()
    };
    let duration_s = parse_number(" to ", " s, station")? - violation.time_s;
    let silence_ms = parse_number("but that holder had been silent for ", " ms")?;
    Some(violation.check == "agreement" && duration_s <= 0.1 && silence_ms % 500.0 == 370.0)
}

/// Returns the result of `function`, and the times at which the hypervisor stalled a core meanwhile.
pub fn record_steal_times<T>(function: impl FnOnce() -> T) -> (T, Vec<Micros>) {
    std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let sampler = scope.spawn(move || {
            let (mut previous_ticks, mut times) = (read_steal_ticks(), Vec::new());
            while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let ticks = read_steal_ticks();
                let mut pairs = ticks.iter().zip(&previous_ticks);
                if pairs.any(|(&current, previous)| current >= previous + MIN_STALL_TICKS) {
                    times.push(read_observer_clock());
                }
                previous_ticks = ticks;
            }
            times
        });
        let result = function();
        drop(stop_sender);
        (result, sampler.join().unwrap())
    })
}

/// Returns the stolen ticks of each core, which are the eighth number of its line in `/proc/stat`.
fn read_steal_ticks() -> Vec<u64> {
    let text = std::fs::read_to_string("/proc/stat").unwrap();
    let lines = text.lines().skip(1);
    lines
        .take_while(|line| line.starts_with("cpu"))
        .map(|line| line.split_whitespace().nth(8).unwrap().parse().unwrap())
        .collect()
}
