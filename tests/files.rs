//! The scenarios of `scenarios/files`, judged by the checker and by their targets.

mod support;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::Scenario;
use support::run::{ScenarioRun, iter_codec_variants, load_scenario};

/// Asserts that the promises hold and that every station stores every file.
fn simulate_transfer(scenario: &Scenario) -> Report {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    assert_eq!(report.get_metric("file_missing_count"), Some(0.0));
    report
}

#[test]
fn file_reaches_the_slowest_station_at_3900_kbps() {
    let mut scenario = load_scenario("files/rain-150");
    scenario.station_count = 12;
    let rate_kbps = simulate_transfer(&scenario).get_metric("file_rate_min_kbps");
    assert!(rate_kbps >= Some(3900.0), "{rate_kbps:?}");
}

#[test]
fn late_cut_and_restarted_stations_finish() {
    let report = simulate_transfer(&load_scenario("files/ten-minute-cut"));
    // The cut ends at 630 s, and the whole file takes over 70 s.
    assert!(report.get_metric("file_delay_max_ms") < Some(690_000.0));
}

#[test]
fn files_give_way_to_speakers_and_questions() {
    let report = simulate_transfer(&load_scenario("files/giving-way"));
    assert!(report.get_metric("question_delay_max_ms") < Some(5000.0));
    let count_grants = |station| {
        let tenures = report.tenures.iter();
        tenures
            .filter(|tenure| tenure.station == station && tenure.end_s < 100.0)
            .count()
    };
    assert_eq!([3, 4, 5].map(count_grants), [1, 1, 1]);
    assert!(
        count_grants(1) >= 2 && count_grants(2) >= 2,
        "{:#?}",
        report.tenures
    );
}

#[test]
fn files_arrive_through_faults_in_a_storm() {
    simulate_transfer(&load_scenario("files/faults"));
}

#[test]
fn time_without_echoes_does_not_count_as_time_on_air() {
    simulate_transfer(&load_scenario("files/uplink-cuts"));
}

#[test]
fn cut_under_1_s_does_not_count_as_time_on_air() {
    simulate_transfer(&load_scenario("files/short-uplink-cuts"));
}

#[test]
fn overtime_continues_after_a_cut() {
    simulate_transfer(&load_scenario("files/second-cut"));
}

#[test]
fn repeat_beside_a_camera_covers_a_cut_of_the_fast_first_pass() {
    simulate_transfer(&load_scenario("files/repeat-beside-camera"));
}

#[test]
fn file_crosses_a_small_mtu() {
    simulate_transfer(&load_scenario("files/small-mtu"));
}

#[test]
fn speaker_sends_a_file_in_its_own_slot() {
    for scenario in iter_codec_variants(load_scenario("files/handout")) {
        assert_eq!(
            simulate_transfer(&scenario).get_metric("grant_count"),
            Some(1.0)
        );
    }
}

#[test]
fn file_does_not_wait_for_distant_pages_of_a_deck() {
    for name in ["files/handout-beside-deck", "files/handout-in-small-slot"] {
        for scenario in iter_codec_variants(load_scenario(name)) {
            simulate_transfer(&scenario);
        }
    }
}

#[test]
fn real_station_that_is_killed_keeps_its_symbols() {
    let run = ScenarioRun::assert_passes(&load_scenario("files/restart"));
    assert_eq!(run.read_metric("file_missing_count"), 0.0);
}
