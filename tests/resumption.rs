//! The scenarios of `scenarios/resumption`: a crashed lecturer returns under its own grant.

mod support;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Disk, Scenario};
use support::run::{ScenarioRun, fit_to_host, load_scenario};

fn simulate_to_success(scenario: &Scenario) -> Report {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{report}");
    report
}

#[test]
fn restarted_presenter_is_back_within_its_limit() {
    for (name, grant_count, limit_ms) in [
        ("deck-1000", 4.0, 1000.0),
        ("film-1000", 4.0, 1500.0),
        ("lone-deck", 1.0, 1000.0),
        ("lone-film", 1.0, 1500.0),
    ] {
        let mut scenario = load_scenario(&format!("resumption/{name}"));
        scenario.station_count = 8;
        let metrics = simulate_to_success(&scenario).metrics;
        assert_eq!(metrics["grant_count"], Some(grant_count), "{name}");
        let gap_ms = metrics["restart_gap_max_ms"].unwrap();
        assert!((270.0..limit_ms).contains(&gap_ms), "{name}: {gap_ms} ms");
    }
}

#[test]
fn crash_loop_keeps_one_grant_with_any_disk() {
    for new_disk in [Disk::Own, Disk::Empty, Disk::Saved, Disk::CopyOf(1)] {
        let mut scenario = load_scenario("resumption/crash-loop");
        for event in &mut scenario.events {
            if let Action::Kill { disk, .. } = &mut event.action {
                *disk = new_disk;
            }
        }
        // The clone has the second grant.
        assert_eq!(
            simulate_to_success(&scenario).metrics["grant_count"],
            Some(2.0)
        );
    }
}

#[test]
fn real_station_resumes_through_a_crash_loop_beside_its_clone() {
    let run = ScenarioRun::assert_passes(&fit_to_host(load_scenario("resumption/crash-loop")));
    assert_eq!(run.read_metric("grant_count"), 2.0);
}

#[test]
fn rebooted_presenter_gets_the_next_free_slot() {
    let mut scenario = load_scenario("resumption/reboot");
    for seed in 1..=5 {
        scenario.seed = seed;
        let tenures = simulate_to_success(&scenario).tenures;
        let late_tenures = tenures.iter().filter(|tenure| tenure.start_s > 35.0);
        assert_eq!(
            Vec::from_iter(late_tenures.map(|tenure| tenure.station)),
            [0, 0],
            "seed {seed}"
        );
    }
}
