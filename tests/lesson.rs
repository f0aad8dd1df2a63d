//! The scenarios of `scenarios/lesson`: every station ends with the whole lesson.

mod support;

use lectern_check::{Report, group_outages};
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::Scenario;
use support::run::load_scenario;

fn simulate_passing_run(scenario: &Scenario) -> Report {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{report}");
    report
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
