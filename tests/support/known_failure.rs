//! An open bug: a station that its host does not run for a while misses its deadlines.
//!
//! This module tells the failures that a measured stall causes from all others. See `journal/bug-host-stalls-fail-tests.md`.

use std::io::Write;
use std::ops::Range;
use std::path::Path;

use lectern_check::{Report, Violation};
use lectern_trace::{Evidence, MILLISECOND, Micros, RunnerEvent, RunnerRecord, SECOND};

use super::stalls::{Stall, list_stalls, measure_stalled_time};

/// The promises and checks that allow a station 100 ms or more, and that a stall has failed.
const TIMED_CHECKS: [&str; 5] = [
    "agreement",
    "host_overload",
    "late_join",
    "media_continuity",
    "screen_freshness",
];
const MIN_TIMED_STALL: Micros = 100 * MILLISECOND;
/// A station checks a frame's deadline just before it sends the frame, so a shorter stall makes it late.
const MIN_AUDIO_STALL: Micros = 20 * MILLISECOND;
/// The distance from a stall at which a violation can begin or end: a promise's window of 3 s, and a heartbeat with its lateness.
const STALL_DISTANCE: Micros = 4 * SECOND;
/// The station count from which the stations of one core also delay each other.
const CROWDED_STATION_COUNT: u32 = 1000;
/// One stall has delayed up to 12 stations. A wrong timer would delay all of them.
const MAX_LATE_RECORD_COUNT: usize = 20;

/// Prints a line even in a test that passes, where the test harness hides what `eprintln!` prints.
pub fn print_notice(notice: &str) {
    let test_name = std::thread::current().name().unwrap_or("a test").to_owned();
    let line = format!("{test_name}: {notice}\n");
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

/// Fails with `failure`, unless the host stalled a core for `min_duration` within `span`, on the observer's clock.
#[track_caller]
pub fn expect_stall(span: Range<Micros>, min_duration: Micros, failure: &str) {
    let duration = measure_stalled_time(&list_stalls(0, &span), &span);
    let [duration_ms, min_ms] = [duration, min_duration].map(|time| time / MILLISECOND);
    assert!(
        duration > 0 && duration >= min_duration,
        "{failure}. That takes a stall of {min_ms} ms, and the host stalled for {duration_ms} ms"
    );
    print_notice(&format!(
        "KNOWN FAILURE in a stall of {duration_ms} ms: {failure}"
    ));
}

/// Asserts that measured stalls explain all violations of the failed run in `directory`, whose runner printed `text`.
#[track_caller]
pub fn expect_failure_in_stalls(directory: &Path, text: &str) {
    let report = Report::load(directory).unwrap_or_else(|error| panic!("{error}:\n{text}"));
    assert!(!report.passed && !report.is_interrupted, "{text}");
    let evidence = Evidence::open(directory).unwrap();
    let records = evidence.runner_log.read_records::<RunnerRecord>().unwrap();
    let start = (records.map(Result::unwrap))
        .find(|record| matches!(record.event, RunnerEvent::Start(_)))
        .unwrap();
    let whole_run = get_whole_run(&report);
    let stalls = list_stalls(start.time, &whole_run);
    let stalled_ms = measure_stalled_time(&stalls, &whole_run) / MILLISECOND;
    let new_violations = list_new_violations(&report, &stalls);
    assert!(
        new_violations.is_empty(),
        "no stall explains {:?}. The host stalled a core for {stalled_ms} ms in all:\n{text}",
        &new_violations[..new_violations.len().min(10)]
    );
    print_notice(&format!(
        "KNOWN FAILURE of {:?} in stalls of {stalled_ms} ms in all. The evidence is in {}",
        report.get_failed_checks(),
        directory.display()
    ));
}

fn get_whole_run(report: &Report) -> Range<Micros> {
    0..(report.duration_s * SECOND as f64) as Micros
}

/// Lists the violations of `report` that `stalls` do not explain. Their times are those of the scenario.
pub fn list_new_violations(report: &Report, stalls: &[Stall]) -> Vec<Violation> {
    let is_crowded = report.station_count >= CROWDED_STATION_COUNT;
    let overload_seconds = report.violation_seconds.get("host_overload");
    let is_explained = |violation: &Violation, time_s: f64| {
        let time = (time_s * SECOND as f64) as Micros;
        let span = time - STALL_DISTANCE..time + STALL_DISTANCE;
        let stalled_time = measure_stalled_time(stalls, &span);
        let is_near_overload = (overload_seconds.into_iter().flatten())
            .any(|second| span.contains(&(second * SECOND)));
        let check = violation.check.as_str();
        match check {
            "observer_agreement" => {
                violation.message.ends_with(" ms after it logged it.")
                    && stalled_time >= MIN_TIMED_STALL
            }
            "audio_playout" => stalled_time >= MIN_AUDIO_STALL,
            "agreement" | "host_overload" | "media_continuity"
                if is_crowded && is_near_overload =>
            {
                true
            }
            _ => TIMED_CHECKS.contains(&check) && stalled_time >= MIN_TIMED_STALL,
        }
    };
    let whole_run = get_whole_run(report);
    let mut violations = report.violations.clone();
    violations.extend(list_unquoted_violations(report));
    violations.retain(|violation| match compute_overload_share(violation) {
        Some(share) if !is_crowded => {
            (measure_stalled_time(stalls, &whole_run) as f64) < share * whole_run.end as f64
        }
        _ => [violation.time_s, parse_end_time(violation)]
            .iter()
            .any(|&time_s| !is_explained(violation, time_s)),
    });
    if is_crowded && violations.len() <= MAX_LATE_RECORD_COUNT {
        violations.retain(|violation| !is_late_silence_record(violation));
    }
    violations
}

/// Lists one violation for each second in which some began after the last one that `report` quotes.
fn list_unquoted_violations(report: &Report) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (check, seconds) in &report.violation_seconds {
        let mut quoted = report.violations.iter();
        let last = quoted.rfind(|violation| violation.check == *check).unwrap();
        let times_s = seconds.iter().map(|&second| second as f64);
        let later_times_s = times_s.filter(|&time_s| time_s > last.time_s);
        violations.extend(later_times_s.map(|time_s| Violation {
            check: check.clone(),
            time_s,
            message: String::new(),
        }));
    }
    violations
}

/// Returns the share of the run that stalls must take to explain an overload that is counted over the whole run.
///
/// It is half of the check's limit, because a run has no media in its first seconds.
fn compute_overload_share(violation: &Violation) -> Option<f64> {
    let limits = [("99th percentile", 0.01), ("fell behind and skipped", 0.02)];
    let (_, limit) = (limits.iter()).find(|(text, _)| violation.message.contains(text))?;
    (violation.check == "host_overload").then_some(limit / 2.0)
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
