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

/// Asserts what recording, without and with a repairer, costs a lecture with `screen`. The figures
/// depend on which frames meet the fades of the uplink, so the run is long enough for a dozen of those.
fn assert_live_cost(screen: &str) {
    let settings = [
        "",
        "is_recording = true",
        "is_recording = true, repairer = 1",
    ];
    let [before, alone, beside_repairer] = settings.map(|settings| {
        let text = format!(
            r#"duration_s = 400
            station_count = 7
            stations = {{ {settings} }}
            event = [
              {{ at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video", "screen"], screen = "{screen}" }},
              {{ at_s = 0, stations = 0, action = "request_presenter" }},
            ]"#
        );
        simulate_passing_run(&Scenario::parse(&text).unwrap())
    });
    for (after, max_fall_db) in [(alone, 1.0), (beside_repairer, 0.5)] {
        for (name, limits) in [
            ("screen_delay_p99_ms", f64::MIN..=15.0),
            ("video_loss_percent", f64::MIN..=0.1),
            ("video_psnr_db", -max_fall_db..=f64::MAX),
            ("screen_psnr_db", -max_fall_db..=f64::MAX),
        ] {
            let rise = after.get_metric(name).unwrap() - before.get_metric(name).unwrap();
            assert!(limits.contains(&rise), "{name} rose by {rise}:\n{after}");
        }
    }
}

#[test]
fn repair_costs_a_live_deck_little() {
    assert_live_cost("generated:/ordinary");
}

#[test]
fn repair_costs_a_live_film_little() {
    assert_live_cost("film");
}

/// Asserts the p95 of the repair times. Each limit is a time plus a factor of the outage's length.
fn assert_repair_times(scenario: &Scenario, limits: [(f64, f64); 2]) {
    let report = simulate_passing_run(scenario);
    let groups = group_outages(&report.lesson_outages);
    assert_eq!(groups.len(), 3, "{report}");
    for group in groups {
        for ([_, time_s], (base_s, factor)) in
            [group.playable_s, group.stored_s].into_iter().zip(limits)
        {
            let limit_s = base_s + factor * group.length_s;
            assert!(time_s.is_some_and(|time_s| time_s <= limit_s), "{group:?}");
        }
    }
}

#[test]
fn presenter_alone_repairs_outages_within_the_targets() {
    assert_repair_times(
        &load_scenario("lesson/short-outages"),
        [(4.0, 0.35), (10.0, 1.0)],
    );
}

#[test]
fn repairer_repairs_outages_within_the_targets() {
    let mut scenario = load_scenario("lesson/short-outages");
    scenario.stations.repairer = [scenario.station_count].into_iter().collect();
    scenario.station_count += 1;
    assert_repair_times(&scenario, [(2.0, 0.1), (5.0, 0.25)]);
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
