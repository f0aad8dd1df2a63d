//! The scenarios of `scenarios/media` in the simulator, judged by the checker.

mod support;

use lectern_sim::explore::simulate_and_check;
use support::reserve_cores;
use support::run::load_scenario;

/// Asserts that every promise holds in the scenario `name` with seeds 1 to `seed_count`.
fn assert_seeds_pass(name: &str, seed_count: u64) {
    let _cores = reserve_cores(1);
    let mut scenario = load_scenario(name);
    for seed in 1..=seed_count {
        scenario.seed = seed;
        let report = simulate_and_check(&scenario).unwrap();
        assert!(report.passed, "seed {seed}: {:#?}", report.violations);
    }
}

#[test]
fn high_jitter_causes_no_late_audio_at_the_start_of_a_grant() {
    assert_seeds_pass("media/high-jitter", 10);
}

#[test]
fn moving_screens_stay_fresh_under_loss_corruption_and_fades() {
    assert_seeds_pass("media/corrupt-moving-screens", 5);
}
