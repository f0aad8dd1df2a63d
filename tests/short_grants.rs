//! The scenarios of `scenarios/short-grants`, judged by the checker and by their targets.

mod support;

use lectern_sim::explore::simulate_and_check;
use support::run::{ScenarioRun, iter_codec_variants, load_scenario};

/// Simulates each seed, and asserts that the promises hold and each metric is within its limit.
fn assert_targets(name: &str, seed_count: u64, limits: &[(&str, f64)]) {
    let _cores = support::reserve_cores(1);
    let mut scenario = load_scenario(&format!("short-grants/{name}"));
    for seed in 1..=seed_count {
        scenario.seed = seed;
        let report = simulate_and_check(&scenario).unwrap();
        assert!(report.passed, "seed {seed}: {:#?}", report.violations);
        assert!(
            report.refused_actions.is_empty(),
            "seed {seed}: {:#?}",
            report.refused_actions
        );
        for &(metric, limit) in limits.iter().chain(&[("control_percent_max", 5.0)]) {
            let value = report.get_metric(metric).unwrap();
            assert!(value < limit, "seed {seed}: {metric} is {value}");
        }
    }
}

#[test]
fn flood_of_questions_is_shown_within_10_s_and_its_speaker_heard_within_3_s() {
    let limits = [
        ("question_delay_max_ms", 10_000.0),
        ("floor_access_p99_ms", 3000.0),
    ];
    assert_targets("flood", 3, &limits);
}

#[test]
fn lone_question_is_shown_within_1200_ms() {
    assert_targets("lone-questions", 3, &[("question_delay_p50_ms", 1200.0)]);
}

#[test]
fn answers_of_150_stations_are_counted_within_10_s() {
    assert_targets("poll-150", 2, &[("answer_delay_max_ms", 10_000.0)]);
}

#[test]
fn answers_of_1000_stations_are_counted_within_45_s() {
    assert_targets("poll-1000", 1, &[("answer_delay_max_ms", 45_000.0)]);
}

#[test]
fn answers_beside_a_full_queue_are_acknowledged_within_25_s_in_the_smallest_slot() {
    let limits = [("answer_acknowledgement_max_ms", 25_000.0)];
    assert_targets("poll-beside-full-queue", 2, &limits);
}

#[test]
fn called_station_is_heard_within_1_s() {
    assert_targets("calls", 3, &[("floor_access_p50_ms", 1000.0)]);
}

#[test]
fn real_stations_use_their_time_slots() {
    let run = ScenarioRun::assert_passes(&load_scenario("short-grants/small-flood"));
    assert!(run.read_metric("question_delay_max_ms") < 5000.0);
}

#[test]
fn question_after_a_release_waits_until_a_hidden_predecessor_would_be_heard() {
    for scenario in iter_codec_variants(load_scenario("short-grants/hidden-predecessor")) {
        let report = simulate_and_check(&scenario).unwrap();
        // The predecessor's first audio is lost in any protocol: see `limits/release-in-flight`.
        for violation in &report.violations {
            let is_first_audio = violation.check == "media_continuity"
                && violation.message.contains("the audio of station 0 ")
                && (21.0..21.5).contains(&violation.time_s);
            assert!(is_first_audio, "{violation:#?}");
        }
        assert!(report.get_metric("join_max_ms") < Some(1000.0));
    }
}
