//! An open bug: a station that its host does not run for a while misses its deadlines.
//!
//! This module tells the failures that a measured stall causes from all others. See `journal/bug-host-stalls-fail-tests.md`.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use lectern_check::{Report, Violation};
use lectern_trace::{Evidence, MILLISECOND, Micros, RunnerEvent, RunnerRecord, SECOND};

use super::stalls::{Detector, Stall, list_stalls, measure_stalled_time};

/// The shortest stall that fails a check other than `audio_playout`, since the others allow a station at least this long.
const MIN_STALL: Micros = 100 * MILLISECOND;
/// The distance from a stall at which a violation can begin or end: a promise's window of 3 s, and a heartbeat with its lateness.
const STALL_DISTANCE: Micros = 4 * SECOND;
/// A sender announces a stall of the bus as its maximum delay for some seconds, in which a new stream also loses frames.
const STALL_AFTEREFFECT: Micros = 3 * SECOND;
/// The time of an audio frame twice, and less than that of a picture.
const FRAME_INTERVAL: Micros = 20 * MILLISECOND;
/// The station count from which the stations of one core also delay each other.
const CROWDED_STATION_COUNT: u32 = 1000;
/// Without `host_overload`, stalls have caused up to 249 violations. A fault of the protocol would affect most stations.
const MAX_COUNT_PER_STALLED_CORE: u64 = 300;
/// Listeners have waited for their core for up to 380 ms.
const MAX_QUEUE_DELAY: Micros = 450 * MILLISECOND;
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
    // The bus reports its lateness once more after the end.
    let stalls = list_stalls(start.time, &(0..whole_run.end + SECOND));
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
    0..to_micros(report.duration_s)
}

/// Lists the violations of `report` that `stalls` do not explain. Their times are those of the scenario.
pub fn list_new_violations(report: &Report, stalls: &[Stall]) -> Vec<Violation> {
    let mut violations = Vec::from_iter(iter_violations(report).cloned());
    let tallies = report.promises.values().chain(report.checks.values());
    if tallies.map(|tally| tally.violations).sum::<u64>() > violations.len() as u64 {
        // The report has no evidence of the remaining violations.
        return violations;
    }
    if report.station_count < CROWDED_STATION_COUNT {
        violations.retain(|violation| !is_explained(report, stalls, violation));
        return violations;
    }
    let overloads = iter_violations(report).filter(|violation| violation.check == "host_overload");
    let overload_times = Vec::from_iter(overloads.map(|violation| to_micros(violation.time_s)));
    let is_flood = is_flood(report, stalls);
    if is_flood && overload_times.is_empty() {
        return violations;
    }
    violations
        .retain(|violation| !is_explained_in_crowd(report, stalls, &overload_times, violation));
    if !is_flood && violations.len() as u64 <= MAX_COUNT_PER_STALLED_CORE {
        violations.retain(|violation| !is_brief_loss(stalls, violation));
    }
    if violations.len() <= MAX_LATE_RECORD_COUNT {
        violations.retain(|violation| !is_late_silence_record(violation));
    }
    violations
}

fn iter_violations(report: &Report) -> impl Iterator<Item = &Violation> {
    report.violations.iter().chain(&report.further_violations)
}

/// A stall must take half of what a check missed by, because a frame passes several threads, each of which can stall on its own core.
fn is_explained(report: &Report, stalls: &[Stall], violation: &Violation) -> bool {
    let whole_run = get_whole_run(report);
    if let Some(error) = parse_error_of_run(violation, whole_run.end) {
        return measure_stalled_time(stalls, &whole_run) >= error / 2;
    }
    let min_stall = match violation.check.as_str() {
        "audio_playout" => 1,
        "late_join" | "screen_freshness" => return false,
        _ => MIN_STALL,
    };
    let Some(error) = parse_error(violation) else {
        return false;
    };
    // A lasting loss needs a stall of its own for each 6 s, which is the longest violation that one stall causes.
    let spans = Vec::from_iter(iter_surroundings(violation));
    let whole_span = spans[0].start..spans[spans.len() - 1].end;
    let stall_count = 1 + to_micros(parse_end_time(violation) - violation.time_s) / (6 * SECOND);
    measure_stalled_time(stalls, &whole_span) >= stall_count * error / 2
        && (spans.iter()).all(|span| measure_stalled_time(stalls, span) >= min_stall.max(error / 2))
}

/// The stations of a crowded core queue behind each other, so their delay can exceed a stall, or need none.
fn is_explained_in_crowd(
    report: &Report,
    stalls: &[Stall],
    overload_times: &[Micros],
    violation: &Violation,
) -> bool {
    let is_near_stall = |span: Range<Micros>| {
        let is_stalled = measure_stalled_time(stalls, &span) >= MIN_STALL;
        let is_overloaded = overload_times.iter().any(|time| span.contains(time));
        match violation.check.as_str() {
            "agreement" | "media_continuity" => is_stalled || is_overloaded,
            "late_join" | "screen_freshness" => is_stalled && !overload_times.is_empty(),
            "audio_playout" => is_stalled,
            _ => false,
        }
    };
    violation.check == "host_overload"
        || is_explained(report, stalls, violation)
        || parse_error(violation).is_some() && iter_surroundings(violation).all(is_near_stall)
}

/// Returns whether a listener lost only as much as one wait for a crowded core costs, near a stall of any length.
///
/// A probe of a high priority does not share that wait.
fn is_brief_loss(stalls: &[Stall], violation: &Violation) -> bool {
    violation.check == "media_continuity"
        && iter_surroundings(violation).any(|span| measure_stalled_time(stalls, &span) > 0)
        && parse_end_time(violation) - violation.time_s <= 6.0
        && parse_error(violation).is_some_and(|error| error <= MAX_QUEUE_DELAY / 3)
}

fn is_flood(report: &Report, stalls: &[Stall]) -> bool {
    let get_core = |stall: &Stall| match stall.detector {
        Detector::Probe(core) | Detector::Steal(core) => core,
    };
    let mut cores = BTreeSet::from_iter(stalls.iter().map(get_core));
    cores.retain(|&core| {
        let own_stalls = stalls.iter().filter(|stall| get_core(stall) == core);
        measure_stalled_time(&Vec::from_iter(own_stalls.cloned()), &get_whole_run(report))
            >= MIN_STALL
    });
    let count: u64 = report.promises.values().map(|tally| tally.violations).sum();
    count > MAX_COUNT_PER_STALLED_CORE * cores.len().max(1) as u64
}

/// Lists the spans around each second of `violation` and around its end, each of which needs a stall.
fn iter_surroundings(violation: &Violation) -> impl Iterator<Item = Range<Micros>> {
    let [start, end] = [violation.time_s, parse_end_time(violation)].map(to_micros);
    let times = (start..end).step_by(SECOND as usize).chain([end]);
    let aftereffect = STALL_AFTEREFFECT * Micros::from(violation.check == "media_continuity");
    times.map(move |time| time - STALL_DISTANCE - aftereffect..time + STALL_DISTANCE)
}

/// Returns the time by which `violation` missed its limit, or `None` if it is no matter of time.
fn parse_error(violation: &Violation) -> Option<Micros> {
    let message = &violation.message;
    let parse = |suffix: &str| parse_number(violation, suffix);
    let is_wrong_sender = ["not won it", "no process of that name", "another sender"]
        .iter()
        .any(|text| message.contains(text));
    let error_ms = match violation.check.as_str() {
        _ if is_wrong_sender => return None,
        "audio_playout" => parse(" ms after its capture")? - parse(" ms), according")?,
        "observer_agreement" => parse(" ms after it logged it")?,
        "host_overload" if parse(" datagrams").is_some_and(|count| count > 0.0) => return None,
        "host_overload" => parse(" ms late").unwrap_or(0.0),
        "media_continuity" => {
            let due_count = parse(" frames due")?;
            let output_count = parse(&format!(" of the {due_count} frames due"))?;
            // A stall costs frames up to three times: at the sender, at the receiver, and through the uncertainty of a new receiver's clock.
            3000.0 * (1.0 - output_count / due_count) / 3.0
        }
        "agreement" | "late_join" | "screen_freshness" => {
            1000.0 * (parse_end_time(violation) - violation.time_s)
        }
        _ => return None,
    };
    Some(to_micros(error_ms / 1000.0))
}

/// Returns the time that an overload lost, if it is counted over a whole run of `duration`.
fn parse_error_of_run(violation: &Violation, duration: Micros) -> Option<Micros> {
    if let Some(lateness_ms) = parse_number(violation, " ms (limit: 20 ms).") {
        return Some(to_micros(lateness_ms / 1000.0).max(duration / 100));
    }
    let skipped_text = violation.message.split_once("fell behind and skipped ")?.1;
    let skipped_count: Micros = skipped_text.split(' ').next()?.parse().ok()?;
    Some(skipped_count * FRAME_INTERVAL)
}

fn to_micros(time_s: f64) -> Micros {
    (time_s * SECOND as f64).round() as Micros
}

/// Returns whether a station logged a step of `silence_ms` 100 to 300 ms late, which `host_overload` reports only if a heartbeat is late too.
///
/// Such a violation begins 370 ms after the step: the channel delay and the allowance of 100 ms. A wrong value begins at its record.
fn is_late_silence_record(violation: &Violation) -> bool {
    let text = violation
        .message
        .split_once("but that holder had been silent for ");
    let silence_ms = text.and_then(|(_, text)| text.split_once(" ms")?.0.parse::<u32>().ok());
    violation.check == "agreement"
        && parse_end_time(violation) - violation.time_s <= 0.2
        && silence_ms.is_some_and(|silence_ms| silence_ms % 500 == 370)
}

/// Returns the end of the span that starts the message, or the time of a violation that has no span.
fn parse_end_time(violation: &Violation) -> f64 {
    let has_span = violation.message.starts_with("From ");
    (parse_number(violation, " s, ").filter(|_| has_span)).unwrap_or(violation.time_s)
}

/// Parses the word before the first `suffix` of the message.
fn parse_number(violation: &Violation, suffix: &str) -> Option<f64> {
    let text = violation.message.split_once(suffix)?.0;
    text.rsplit(' ').next()?.parse().ok()
}
