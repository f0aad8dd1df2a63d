//! Decks that are sent ahead, in the simulator and on real processes.

mod support;

use std::time::Duration;

use lectern_generator::{DeckKind, get_deck_content};
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Scenario};
use support::reserve_cores;
use support::run::{
    ScenarioRun, assert_seeds_pass, fit_to_host, iter_codec_variants, load_scenario,
};

/// Loads a scenario in which every speaker shows the generated deck of `kind`.
fn load_deck_scenario(name: &str, kind: DeckKind, is_live_deck: bool) -> Scenario {
    let mut scenario = load_scenario(name);
    for event in &mut scenario.events {
        if let Action::RequestFloor {
            screen, is_live, ..
        } = &mut event.action
        {
            (*screen, *is_live) = (Some(get_deck_content(kind)), Some(is_live_deck));
        }
    }
    scenario
}

fn simulate_metrics<const N: usize>(scenario: &Scenario, names: [&str; N]) -> [f64; N] {
    let _cores = reserve_cores(1);
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    names.map(|name| report.metrics[name].unwrap())
}

#[test]
fn every_kind_of_turn_is_within_10_ms_of_the_limit() {
    let mut scenario = load_scenario("decks/navigation");
    for seed in 1..=3 {
        scenario.seed = seed;
        let names = [
            "screen_delay_p50_ms",
            "screen_delay_p99_ms",
            "screen_delay_floor_p99_ms",
            "screen_psnr_db",
        ];
        for variant in iter_codec_variants(scenario.clone()) {
            let [p50_ms, p99_ms, floor_ms, psnr_db] = simulate_metrics(&variant, names);
            assert!(p50_ms < 275.0, "seed {seed}: {p50_ms}");
            assert!(p99_ms < floor_ms + 10.0, "seed {seed}: {p99_ms} {floor_ms}");
            assert!(psnr_db >= 46.0, "seed {seed}: {psnr_db}");
        }
    }
}

#[test]
fn live_deck_is_not_sent_ahead() {
    let scenario = load_deck_scenario("decks/navigation", DeckKind::Ordinary, true);
    let [p50_ms] = simulate_metrics(&scenario, ["screen_delay_p50_ms"]);
    assert!((295.0..700.0).contains(&p50_ms), "{p50_ms}");
}

#[test]
fn dense_deck_keeps_the_promises_on_bad_links() {
    for name in [
        "blind-holder",
        "blind-predecessor",
        "capacity-fall",
        "small-mtu",
    ] {
        let scenario = load_deck_scenario(&format!("links/{name}"), DeckKind::Dense, false);
        assert_seeds_pass(scenario, 1..=2);
    }
}

#[test]
fn real_stations_turn_a_page_in_the_channel_delay() {
    let mut scenario = Scenario::new(1, Duration::from_secs(16), 3);
    scenario.events = load_scenario("decks/navigation").events;
    scenario.events.truncate(2);
    scenario.events[1].action = Action::SetScreen {
        screen: None,
        size: None,
        slide_s: Some(0.7),
        is_live: None,
    };
    let run = ScenarioRun::assert_passes(&fit_to_host(scenario));
    let p50_ms = run.read_metric("screen_delay_p50_ms");
    assert!((270.0..295.0).contains(&p50_ms), "{p50_ms}");
    assert!(run.read_metric("screen_psnr_min_db") > 35.0);
    assert_eq!(run.read_metric("screen_psnr_coverage_percent"), 100.0);
}

#[test]
fn joiner_gets_a_page_while_dense_pages_turn_constantly() {
    assert_seeds_pass(load_scenario("decks/constant-turning"), 1..=2);
}
