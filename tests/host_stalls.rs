//! A stall of the host excuses only the recorded failures, at its own time, and Lectern's own load is no stall.

mod support;

use std::ops::Range;

use lectern_check::{Report, Violation};
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::Scenario;
use lectern_trace::{MILLISECOND, Micros, SECOND, read_observer_clock};
use support::known_failure::{expect_stall, list_new_violations, print_notice};
use support::run::ScenarioRun;
use support::stalls::{
    Detector, Stall, bind_real_time_thread, list_stalls, measure_stalled_time, start_stall_monitor,
};

/// Returns the report of a run of 100 s with `violations`, each a check, a time and a message.
fn create_report(station_count: u32, violations: &[(&str, f64, &str)]) -> Report {
    let scenario = Scenario::parse("duration_s = 100\nstation_count = 1").unwrap();
    let mut report = simulate_and_check(&scenario).unwrap();
    report.station_count = station_count;
    for &(check, time_s, message) in violations {
        let mut tallies = report.promises.iter_mut().chain(&mut report.checks);
        let (_, tally) = tallies.find(|(name, _)| *name == check).unwrap();
        tally.violations += 1;
        report.violations.push(Violation {
            check: check.to_owned(),
            time_s,
            message: message.to_owned(),
        });
    }
    report
}

fn create_stall(core: usize, time_s: i64, duration_ms: i64) -> Stall {
    Stall {
        detector: Detector::Probe(core),
        span: time_s * SECOND..time_s * SECOND + duration_ms * MILLISECOND,
    }
}

const LOST_AUDIO: &str = "From 20.000 to 23.000 s, station 6 output under 95% of the audio of station 0: 280 of the 300 frames due in the first 3 s.";

#[test]
fn stall_explains_only_the_recorded_failures_of_its_own_time_and_size() {
    let late_frame = "station 1 played frame 9 of station 0 460 ms after its capture (limit: 400 ms), according to its own log.";
    let old_frame =
        "station 1 played frame 9 of station 0 after frame 9, according to its own log.";
    let no_audio = LOST_AUDIO.replace("280 of", "0 of");
    let late_view =
        "From 20.000 to 20.300 s, station 1 showed slot 2 as free, but its last 3 s were clear.";
    let wrong_view =
        "From 20.000 to 20.001 s, station 1 showed slot 2, but that station had not won it.";
    let late_output = "station 3 sent frame 9 on its RTP output 242.7 ms after it logged it.";
    let wrong_output = "station 3 sent a frame with hash 01 on its RTP port, but its log has none.";
    let late_bus = "The bus stalled and delivered packets 240 ms late.";
    let slow_bus = "The 99th percentile of the bus's lateness is 35.4 ms (limit: 20 ms).";
    let slow_encoder = "The video encoder of station 0 fell behind and skipped 90 of 325 frames.";
    for (check, message, stall_time_s, stall_ms, expected_count) in [
        ("media_continuity", LOST_AUDIO, 22, 100, 0),
        ("media_continuity", LOST_AUDIO, 22, 99, 1),
        ("media_continuity", LOST_AUDIO, 25, 300, 1),
        ("media_continuity", LOST_AUDIO, 16, 300, 0),
        ("media_continuity", LOST_AUDIO, 15, 300, 1),
        ("media_continuity", &no_audio, 22, 300, 1),
        ("audio_playout", late_frame, 20, 30, 0),
        ("audio_playout", late_frame, 20, 29, 1),
        ("audio_playout", old_frame, 20, 300, 1),
        ("agreement", late_view, 20, 150, 0),
        ("agreement", late_view, 20, 149, 1),
        ("agreement", late_view, 15, 300, 1),
        ("agreement", wrong_view, 20, 300, 1),
        ("observer_agreement", late_output, 20, 200, 0),
        ("observer_agreement", wrong_output, 20, 300, 1),
        ("host_overload", late_bus, 20, 120, 0),
        ("host_overload", late_bus, 20, 119, 1),
        ("host_overload", slow_bus, 60, 500, 0),
        ("host_overload", slow_bus, 60, 499, 1),
        ("host_overload", slow_encoder, 60, 900, 0),
        ("host_overload", slow_encoder, 60, 899, 1),
        ("late_join", "", 20, 300, 1),
        ("single_sender", "", 20, 300, 1),
        ("frame_integrity", "", 20, 300, 1),
        ("floor_stability", "", 20, 300, 1),
        ("poll_tally", "", 20, 300, 1),
    ] {
        let report = create_report(10, &[(check, 20.0, message)]);
        let count = list_new_violations(&report, &[create_stall(0, stall_time_s, stall_ms)]).len();
        assert_eq!(
            count, expected_count,
            "{check} {message} {stall_time_s} {stall_ms}"
        );
    }
}

#[test]
fn lasting_loss_needs_more_stalls_than_a_short_one() {
    let message = LOST_AUDIO
        .replace("23.000", "26.500")
        .replace("280 of", "240 of");
    let report = create_report(10, &[("media_continuity", 20.0, &message)]);
    for (stall_ms, expected_count) in [(150, 1), (200, 0)] {
        let count = list_new_violations(&report, &[create_stall(0, 22, stall_ms)]).len();
        assert_eq!(count, expected_count);
    }
}

#[test]
fn stalls_add_up_only_on_one_core() {
    let report = create_report(10, &[("media_continuity", 20.0, LOST_AUDIO)]);
    for (second_core, expected_count) in [(0, 0), (1, 1)] {
        let stalls = [create_stall(0, 20, 60), create_stall(second_core, 21, 60)];
        assert_eq!(list_new_violations(&report, &stalls).len(), expected_count);
    }
}

#[test]
fn overload_without_a_stall_is_known_only_among_1000_stations() {
    let message = LOST_AUDIO.replace("280 of", "200 of");
    for (station_count, check, overload_time_s, expected_count) in [
        (1000, "media_continuity", 22.0, 0),
        (1000, "media_continuity", 60.0, 1),
        (1000, "late_join", 20.0, 1),
        (1000, "single_sender", 20.0, 1),
        (10, "media_continuity", 22.0, 2),
    ] {
        let violations = [
            (check, 20.0, &*message),
            ("host_overload", overload_time_s, ""),
        ];
        let count = list_new_violations(&create_report(station_count, &violations), &[]).len();
        assert_eq!(count, expected_count, "{station_count} {violations:?}");
    }
}

#[test]
fn brief_loss_near_a_short_stall_is_known_only_for_a_few_of_1000_stations() {
    for (station_count, old_text, new_text, stall_time_s, loss_count, expected_count) in [
        (1000, "280 of", "256 of", 20, 300, 0),
        (1000, "280 of", "256 of", 20, 301, 301),
        (1000, "280 of", "256 of", 60, 1, 1),
        (1000, "280 of", "254 of", 20, 1, 1),
        (1000, "23.000", "26.100", 20, 1, 1),
        (999, "280 of", "284 of", 20, 1, 1),
    ] {
        let message = LOST_AUDIO.replace(old_text, new_text);
        let losses = vec![("media_continuity", 20.0, &*message); loss_count];
        let report = create_report(station_count, &losses);
        let count = list_new_violations(&report, &[create_stall(0, stall_time_s, 20)]).len();
        assert_eq!(count, expected_count, "{message} {stall_time_s}");
    }
}

#[test]
fn one_stalled_core_explains_no_flood_of_violations() {
    for (total_count, expected_count) in [(300, 0), (301, 301)] {
        let losses = vec![("media_continuity", 20.0, LOST_AUDIO); total_count];
        let stalls = [create_stall(0, 20, 300), create_stall(1, 20, 99)];
        let count = list_new_violations(&create_report(1000, &losses), &stalls).len();
        assert_eq!(count, expected_count);
    }
}

#[test]
fn late_record_of_a_silence_is_a_known_failure_and_a_wrong_silence_is_not() {
    for (end_s, reason, record_count, expected_count) in [
        (81.874, "that holder had been silent for 1870 ms", 1, 0),
        (81.874, "that holder had been silent for 1870 ms", 21, 21),
        (82.090, "that holder had been silent for 1870 ms", 1, 1),
        (81.874, "that holder had been silent for 1400 ms", 1, 1),
        (81.874, "that holder had been silent for 8 s", 1, 1),
        (81.874, "that station had not won it", 1, 1),
    ] {
        let message = format!(
            "From 81.871 to {end_s} s, station 130 showed slot 2 as \"station-3\" (grant 2-223788345692d90d, silence_ms 1003), but {reason}."
        );
        let report = create_report(1000, &vec![("agreement", 81.871, &*message); record_count]);
        let count = list_new_violations(&report, &[]).len();
        assert_eq!(count, expected_count, "{message}");
    }
}

#[test]
fn stall_explains_no_long_violation() {
    let stalls = [create_stall(0, 20, 300), create_stall(0, 60, 300)];
    let long = ("agreement", 20.0, "From 20.000 to 60.000 s, station 1");
    let report = create_report(1000, &[long]);
    assert_eq!(list_new_violations(&report, &stalls).len(), 1);
}

#[test]
fn violation_past_the_listed_ones_is_judged_by_its_own_size() {
    let stalls = [create_stall(0, 20, 100)];
    let no_audio = LOST_AUDIO.replace("280 of", "0 of");
    let violations = [LOST_AUDIO, &no_audio].map(|message| ("media_continuity", 20.0, message));
    let mut report = create_report(10, &violations);
    report.further_violations = report.violations.split_off(1);
    assert_eq!(
        list_new_violations(&report, &stalls),
        report.further_violations
    );

    // The tally still counts the violation that the report has dropped.
    report.further_violations.clear();
    assert_eq!(list_new_violations(&report, &stalls).len(), 1);
}

#[test]
#[should_panic(expected = "no stall explains [Violation { check: \"floor_progress\"")]
fn run_that_fails_in_another_way_is_no_known_failure() {
    let text = r#"
        duration_s = 12
        station_count = 1
        channel = { profile = "clear", corrupt_percent = 100 }
        event = [{ at_s = 0, stations = 0, action = "request_floor", media = [] }]"#;
    ScenarioRun::assert_passes(&Scenario::parse(text).unwrap());
}

#[test]
#[should_panic(
    expected = "a frame was lost. That takes a stall of 0 ms, and the host stalled for 0 ms"
)]
fn failure_without_a_stall_is_no_known_failure() {
    expect_stall(0..SECOND, 0, "a frame was lost");
}

/// Keeps one core busy for 100 ms at a real-time `priority`, and returns that span and the core's measured stall.
fn occupy_core(priority: i32) -> Option<(Range<Micros>, Micros)> {
    let occupy = move || {
        let core = nix::sched::sched_getcpu().unwrap();
        bind_real_time_thread(core, priority).then_some(())?;
        let start_time = read_observer_clock();
        while read_observer_clock() < start_time + 100 * MILLISECOND {}
        Some((core, start_time..read_observer_clock()))
    };
    let (core, span) = std::thread::spawn(occupy).join().unwrap()?;
    let mut stalls = list_stalls(0, &span);
    stalls.retain(|stall| stall.detector == Detector::Probe(core));
    let stalled_time = measure_stalled_time(&stalls, &span);
    Some((span, stalled_time))
}

#[test]
fn monitor_measures_a_blocked_core_and_no_load_at_the_priority_of_a_station() {
    let _cores = support::reserve_cores(support::get_core_count());
    start_stall_monitor();
    // The first call outlasts the start of the probes.
    let (Some(_), Some((span, stalled_time))) = (occupy_core(1), occupy_core(99)) else {
        return print_notice("NOT RUN on this host, which allows no real-time priority");
    };
    // The host may stall by itself during some of these.
    assert!((0..10).any(|_| occupy_core(1).unwrap().1 < 50 * MILLISECOND));
    assert!(stalled_time >= 90 * MILLISECOND, "{stalled_time} µs");
    expect_stall(span, 90 * MILLISECOND, "this test's own stall");
}
