//! The scenarios of `scenarios/lesson`: every station ends with the whole lesson.

mod support;

use lectern_check::{OutageCause, Report, group_outages};
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::Scenario;
use support::run::{ScenarioRun, load_scenario};

fn simulate_passing_run(scenario: &Scenario) -> Report {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{report}");
    report
}

#[track_caller]
fn assert_nothing_is_missing(report: &Report) {
    for name in [
        "lesson_audio_missing_percent",
        "lesson_page_missing_count",
        "lesson_unrepaired_outage_count",
    ] {
        assert_eq!(report.get_metric(name), Some(0.0), "{name}:\n{report}");
    }
}

#[test]
fn presenter_repairs_every_fault_of_a_listener() {
    let report = simulate_passing_run(&load_scenario("lesson/listener-faults"));
    assert_nothing_is_missing(&report);
    let causes = report
        .lesson_outages
        .iter()
        .map(|outage| (outage.station, outage.cause));
    assert_eq!(
        Vec::from_iter(causes),
        [
            (2, OutageCause::Downlink),
            (3, OutageCause::Restart),
            (4, OutageCause::NewDisk),
            (5, OutageCause::NewDisk),
            (6, OutageCause::Downlink),
            (7, OutageCause::NewDisk),
            (8, OutageCause::Downlink),
        ]
    );
}

#[test]
fn resumed_presenter_repairs_its_turn_from_before_the_crash() {
    let report = simulate_passing_run(&load_scenario("lesson/speaker-crash"));
    assert_eq!(report.get_metric("lesson_outage_count"), Some(2.0));
    assert_nothing_is_missing(&report);
}

#[test]
fn guest_that_missed_a_request_to_mute_delivers_nothing_of_its_outage() {
    let mut scenario = load_scenario("lesson/guest-outage");
    let request = r#"duration_s = 1
        station_count = 1
        event = [{ at_s = 22, stations = 0, action = "ask_to_mute" }]"#;
    (scenario.events).extend(Scenario::parse(request).unwrap().events);
    let report = simulate_passing_run(&scenario);
    assert_eq!(report.refused_actions, []);
    assert_eq!(
        report.get_metric("lesson_unrepaired_outage_count"),
        Some(4.0)
    );
}

/// Returns the reports of a lecture with `screen`, without and with recording.
fn simulate_live_cost(screen: &str) -> [Report; 2] {
    [false, true].map(|is_recording| {
        let text = format!(
            r#"duration_s = 100
            station_count = 21
            stations.is_recording = {is_recording}
            event = [
              {{ at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video", "screen"], screen = "{screen}" }},
              {{ at_s = 0, stations = 0, action = "request_presenter" }},
            ]"#
        );
        simulate_passing_run(&Scenario::parse(&text).unwrap())
    })
}

#[test]
fn repair_costs_the_live_stream_little() {
    for screen in ["generated:/ordinary", "film"] {
        let reports = simulate_live_cost(screen);
        let find_rise = |name| {
            let [before, after] = reports
                .each_ref()
                .map(|report| report.get_metric(name).unwrap());
            after - before
        };
        for (name, limit) in [("screen_delay_p99_ms", 15.0), ("video_loss_percent", 0.1)] {
            assert!(
                find_rise(name) <= limit,
                "{screen}: {name} rose by {}",
                find_rise(name)
            );
        }
        for name in ["video_psnr_db", "screen_psnr_db"] {
            assert!(
                find_rise(name) >= -1.0,
                "{screen}: {name} rose by {}",
                find_rise(name)
            );
        }
    }
}

#[test]
fn presenter_alone_repairs_outages_within_the_targets() {
    let report = simulate_passing_run(&load_scenario("lesson/short-outages"));
    let groups = group_outages(&report.lesson_outages);
    assert_eq!(groups.len(), 3, "{report}");
    for group in groups {
        let ([_, playable_s], [_, stored_s]) = (group.playable_s, group.stored_s);
        assert!(
            playable_s.is_some_and(|time_s| time_s <= 4.0 + 0.35 * group.length_s)
                && stored_s.is_some_and(|time_s| time_s <= 10.0 + group.length_s),
            "{group:?}"
        );
    }
}

#[test]
fn real_stations_repair_a_cut_a_power_cut_an_empty_disk_and_a_late_start() {
    let scenario = Scenario::parse(
        r#"duration_s = 36
        station_count = 5
        stations = { is_recording = true, receive_only = 1 }
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio", "screen"], screen = "generated:/ordinary" },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 10, stations = 1, action = "cut", link = "down", duration_s = 10 },
          { at_s = 10, stations = 2, action = "kill", restart_after_s = 10, keep_disk = true },
          { at_s = 19, stations = 3, action = "kill", restart_after_s = 1 },
          { at_s = 20, stations = 4, action = "start" },
        ]"#,
    );
    let run = ScenarioRun::assert_passes(&scenario.unwrap());
    let report = Report::load(&run.get_output_directory()).unwrap();
    assert!(report.promises["lesson_integrity"].checked > 10_000);
    assert_eq!(report.get_metric("lesson_outage_count"), Some(4.0));
    assert_eq!(
        report.get_metric("lesson_unrepaired_outage_count"),
        Some(0.0)
    );
    assert_eq!(report.get_metric("lesson_page_missing_count"), Some(0.0));
    // A fade in the last seconds may not be repaired yet.
    assert!(report.get_metric("lesson_audio_missing_percent") < Some(0.5));
}
