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

/// Asserts that every station gets the file, and that one lacks it if the sender is silent from `silence_time_s` on.
fn assert_silence_loses_the_file(events: &str, profile: &str, silence_time_s: f64) {
    let kill = format!(r#"{{ at_s = {silence_time_s}, stations = 0, action = "kill" }}"#);
    let [scenario, silent_scenario] = ["", &kill].map(|last_event| {
        let text = format!(
            "duration_s = 70\nstation_count = 3\nchannel.profile = '{profile}'\nevent = [{events}{last_event}]"
        );
        Scenario::parse(&text).unwrap()
    });
    simulate_transfer(&scenario);
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(&silent_scenario).unwrap();
    assert!(report.get_metric("file_missing_count") > Some(0.0));
}

/// The sender cannot know that its user will release, and must repeat beside a camera that stays on.
#[test]
fn repeat_time_that_counts_in_full_beside_a_camera_loses_a_file_with_a_shorter_outage() {
    let events = r#"
        { at_s = 0, stations = 0, action = "send_file", bytes = 7_000_000, repeat_s = 20 },
        { at_s = 7, stations = 1, action = "cut", link = "down", duration_s = 13 },
        { at_s = 22, stations = 0, action = "request_floor", media = ["audio", "video"] },
        { at_s = 25, stations = 2, action = "request_floor", media = ["audio"] },
        { at_s = 46, stations = 0, action = "release_floor" },"#;
    assert_silence_loses_the_file(events, "lossy", 51.0);
}

/// Until that cut ends, the sender receives what it would if its downlink were cut for good.
#[test]
fn silence_5_s_after_the_last_packet_of_an_overtime_loses_a_file_in_a_cut_of_6_s() {
    let events = r#"
        { at_s = 0, stations = 0, action = "send_file", bytes = 1_000_000, repeat_s = 2 },
        { at_s = 5.9, stations = 0, action = "cut", link = "up", duration_s = 0.9 },
        { at_s = 7, stations = 0, action = "cut", link = "up", duration_s = 0.9 },
        { at_s = 8.2, stations = 0, action = "cut", link = "up", duration_s = 0.5 },
        { at_s = 8.8, stations = 0, action = "cut", link = "up", duration_s = 6 },"#;
    assert_silence_loses_the_file(events, "clear", 15.2);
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
