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

/// `agreement` and `late_join` bound the time from the return until every station names and hears the presenter.
#[test]
fn presenter_keeps_its_slot_and_role_through_an_outage() {
    let text = include_str!("../scenarios/resumption/kept-slot.toml");
    for (seed, (link, outage_s)) in
        (1..).zip([("both", 6), ("both", 30), ("up", 30), ("both", 600)])
    {
        let text = text.replace(
            "duration_s = 60",
            &format!("duration_s = {}", outage_s + 35),
        );
        let outage = format!(r#""{link}", duration_s = {outage_s}"#);
        let mut scenario =
            Scenario::parse(&text.replace(r#""both", duration_s = 30"#, &outage)).unwrap();
        scenario.seed = seed;
        let tenures = simulate_to_success(&scenario).tenures;
        let stations = Vec::from_iter(tenures.iter().map(|tenure| tenure.station));
        assert!(
            stations.iter().all(|&station| station < 4),
            "{outage}: {stations:?}"
        );
    }
}

#[test]
fn crashed_presenter_finds_its_slot_free() {
    let mut scenario = load_scenario("resumption/reboot");
    let text = include_str!("../scenarios/resumption/reboot.toml");
    scenario.events = Scenario::parse(&text.replace("shut_down", "kill"))
        .unwrap()
        .events;
    let tenures = simulate_to_success(&scenario).tenures;
    let late_tenures = tenures
        .iter()
        .filter(|tenure| (20.0..35.0).contains(&tenure.start_s));
    assert_eq!(
        Vec::from_iter(late_tenures.map(|tenure| tenure.station)),
        [0, 0]
    );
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

/// Before its user's request, the new process learns of its own grant from late echoes or from the other holder.
#[test]
fn resumed_presenter_takes_new_answers_and_questions() {
    for (outage_s, request_time_s) in [(0.0, 12.0), (0.0, 12.1), (1.0, 13.1), (1.0, 15.0)] {
        let text = format!(
            r#"duration_s = 26
            station_count = 4
            channel.profile = "clear"
            event = [
              {{ at_s = 0, stations = "0-1", action = "request_floor", media = ["audio"] }},
              {{ at_s = 0, stations = 0, action = "request_presenter" }},
              {{ at_s = 11, stations = 0, action = "open_poll" }},
              {{ at_s = 12, stations = 0, action = "kill", restart_after_s = {outage_s}, keep_disk = true }},
              {{ at_s = {request_time_s}, stations = 0, action = "request_floor", media = ["audio"] }},
              {{ at_s = {request_time_s}, stations = 0, action = "request_presenter" }},
              {{ at_s = 18, stations = 2, action = "answer_poll" }},
              {{ at_s = 18, stations = 3, action = "ask_question", bytes = 100 }},
            ]"#
        );
        let metrics = simulate_to_success(&Scenario::parse(&text).unwrap()).metrics;
        assert_eq!(metrics["grant_count"], Some(2.0));
        for name in ["answer_delay_max_ms", "question_delay_max_ms"] {
            let delay_ms = metrics[name];
            assert!(
                delay_ms.is_some_and(|delay_ms| delay_ms < 5000.0),
                "{name} is {delay_ms:?} after a request at {request_time_s} s"
            );
        }
    }
}

#[test]
fn resumed_grant_keeps_the_last_echo_and_the_outages_of_earlier_processes() {
    for (name, speaker_count) in [
        ("resumption/no-echo", 1.0),
        ("resumption/unheard-role-end", 2.0),
    ] {
        let report = simulate_to_success(&load_scenario(name));
        assert_eq!(report.metrics["grant_count"], Some(speaker_count), "{name}");
    }
}
