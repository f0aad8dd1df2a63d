//! The scenarios of `scenarios/media` in the simulator, judged by the checker.

mod support;

use lectern_sim::explore::simulate_and_check;
use support::run::{assert_seeds_pass, load_scenario};

#[test]
fn high_jitter_causes_no_late_audio_at_the_start_of_a_grant() {
    assert_seeds_pass(load_scenario("media/high-jitter"), 1..=10);
}

#[test]
fn moving_screens_stay_fresh_under_loss_corruption_and_fades() {
    assert_seeds_pass(load_scenario("media/corrupt-moving-screens"), 1..=5);
}

#[test]
fn sparse_clock_samples_cause_no_late_audio() {
    assert_seeds_pass(load_scenario("media/sparse-clock-samples"), 1..=10);
}

/// `tests/faults.rs` plays these on real processes, mostly in H.264 alone.
#[test]
fn pictures_survive_scripted_fades_and_takeovers() {
    for name in [
        "all-holders-killed",
        "contention",
        "keyframe-fade-downlink",
        "keyframe-fade-uplink",
        "silence-5500ms",
        "slide-fade-downlink",
        "slide-fade-uplink",
    ] {
        assert_seeds_pass(load_scenario(&format!("faults/{name}")), 1..=1);
    }
}

#[test]
fn listeners_at_1000_ms_lose_little_audio_in_a_storm() {
    let _cores = support::reserve_cores(1);
    for name in ["media/storm-deck", "media/storm-film"] {
        let report = simulate_and_check(&load_scenario(name)).unwrap();
        assert!(report.passed, "{name}: {:#?}", report.violations);
        let loss_percent = report.get_metric("audio_loss_at_1000_ms_percent").unwrap();
        assert!(loss_percent <= 0.7, "{name}: {loss_percent}%");
    }
}

#[test]
fn holder_that_dies_at_peak_load_is_replaced() {
    assert_seeds_pass(load_scenario("holder-death"), 1..=1);
}

/// The simulator writes no recordings, which `tests/recordings.rs` measures.
#[test]
fn scenarios_of_the_recording_figures_keep_the_promises() {
    for name in ["media/recording-deck", "media/recording-film"] {
        assert_seeds_pass(load_scenario(name), 1..=1);
    }
}
