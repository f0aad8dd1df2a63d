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
/// The distance from a stall at which a violation can begin or end: a promise's window of 3 s, and a heartbeat with its lateness.
const STALL_DISTANCE_S: f64 = 4.0;
/// Without `host_overload`, stalls have caused up to 65 violations. A fault of the protocol would affect most stations.
const MAX_COUNT_WITHOUT_OVERLOAD: usize = 300;
/// One stall has delayed up to 12 stations. A wrong timer would delay all of them.
const MAX_LATE_RECORD_COUNT: usize = 20;

/// Lists the `violations` that no stall explains. `steal_times_s` are scenario times, and `total_count` includes unlisted violations.
pub fn list_new_violations<'a>(
    violations: &'a [Violation],
    total_count: usize,
    steal_times_s: &[f64],
) -> Vec<&'a Violation> {
    let (overloads, mut others): (Vec<_>, Vec<_>) = violations
        .iter()
        .partition(|violation| violation.check == "host_overload");
    if overloads.is_empty() && total_count > MAX_COUNT_WITHOUT_OVERLOAD {
        return others;
    }
    others.retain(|violation| {
        let is_in_stall = |time_s: f64| {
            let is_near = |stall_time_s: f64| (stall_time_s - time_s).abs() <= STALL_DISTANCE_S;
            let is_near_steal = steal_times_s.iter().copied().any(is_near);
            let is_near_overload = overloads.iter().any(|overload| is_near(overload.time_s));
            match violation.check.as_str() {
                "agreement" | "media_continuity" => is_near_steal || is_near_overload,
                "audio_playout" => is_near_steal,
                "late_join" | "screen_freshness" => is_near_steal && !overloads.is_empty(),
                _ => false,
            }
        };
        !(is_in_stall(violation.time_s) && is_in_stall(parse_end_time(violation)))
    });
    if others.len() <= MAX_LATE_RECORD_COUNT {
        others.retain(|violation| !is_late_silence_record(violation));
    }
    others
}

/// Returns whether a station logged a step of `silence_ms` 100 to 200 ms late, which `host_overload` does not report.
///
/// Such a violation begins 370 ms after the step: the channel delay and the allowance of 100 ms. A wrong value begins at its record.
fn is_late_silence_record(violation: &Violation) -> bool {
    violation.check == "agreement"
        && parse_end_time(violation) - violation.time_s <= 0.1
        && parse_number(violation, "but that holder had been silent for ", " ms")
            .is_some_and(|silence_ms| silence_ms % 500.0 == 370.0)
}

/// Returns the end of the span that starts the message, or the time of a violation that has no span.
fn parse_end_time(violation: &Violation) -> f64 {
    parse_number(violation, " to ", " s, ").unwrap_or(violation.time_s)
}

fn parse_number(violation: &Violation, prefix: &str, suffix: &str) -> Option<f64> {
    let text = violation.message.split_once(prefix)?.1;
    text.split_once(suffix)?.0.parse().ok()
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
