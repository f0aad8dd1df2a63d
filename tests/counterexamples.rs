//! Arbitration scenarios on whole stations in the simulator, judged by the checker.
//!
//! `crates/lectern-session/tests` scripts all 18 counterexamples, including cases 4 and 8, whose
//! faults must start at the instant of a win.

mod support;

use std::ops::Range;

use lectern_check::Report;
use lectern_sim::SimulationConfig;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Scenario};
use lectern_trace::{BusRecord, DeliveryOutcome, MILLISECOND, Micros, StationIndex};
use support::run::load_scenario;

/// Simulates `scenario` and asserts that every action was accepted and every promise held.
#[track_caller]
fn simulate_scenario(scenario: &Scenario) -> Report {
    let report = simulate_and_check(scenario).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    assert!(
        report.refused_actions.is_empty(),
        "{:#?}",
        report.refused_actions
    );
    report
}

#[track_caller]
fn assert_metric_at_most(report: &Report, name: &str, limit: f64) {
    let value = report.get_metric(name).unwrap();
    assert!(value <= limit, "{name} is {value}, above {limit}");
}

/// Defines one test for each scenario file, with its expected `grant_count`.
macro_rules! define_counterexamples {
    ($($test_name:ident: $file_name:literal => $grant_count:literal,)*) => {$(
        #[test]
        fn $test_name() {
            let report = simulate_scenario(&load_scenario(concat!("counterexamples/", $file_name)));
            assert_eq!(report.get_metric("grant_count"), Some(f64::from($grant_count)));
        }
    )*};
}

define_counterexamples! {
    case_01_holder_downlink_cut: "01-holder-downlink-cut" => 4,
    case_02_pause_and_fade: "02-pause-and-fade" => 4,
    case_03_receiver_fade: "03-receiver-fade" => 1,
    case_05_queued_release: "05-queued-release" => 5,
    case_06_release_in_fade: "06-release-in-fade" => 1,
    case_07_probes_and_claim: "07-probes-and-claim" => 4,
    case_09_silent_channel: "09-silent-channel" => 2,
    case_10_holder_restart: "10-holder-restart" => 4,
    case_11_hand_over_to_crashed: "11-hand-over-to-crashed" => 2,
    case_12_two_claimants: "12-two-claimants" => 4,
    case_13_two_new_presenters: "13-two-new-presenters" => 2,
    case_14_superseded_holder: "14-superseded-holder" => 5,
    case_15_stale_table: "15-stale-table" => 5,
    case_16_cold_rush: "16-cold-rush" => 4,
    case_17_all_holders_crash: "17-all-holders-crash" => 5,
    case_18_nearly_equal_waits: "18-nearly-equal-waits" => 5,
}

#[test]
fn question_rush_meets_its_access_and_control_targets() {
    let report = simulate_scenario(&load_scenario("question-rush"));
    assert_metric_at_most(&report, "floor_access_p50_ms", 1500.0);
    assert_metric_at_most(&report, "floor_access_p99_ms", 3000.0);
    assert_metric_at_most(&report, "control_percent_mean", 1.5);
    assert!(report.get_metric("grant_count") >= Some(33.0));
}

#[test]
fn long_queue_serves_every_station() {
    let report = simulate_scenario(&load_scenario("arbitration/long-queue"));
    assert_eq!(
        report.get_metric("grant_count"),
        Some(report.station_count.into())
    );
}

#[test]
fn first_speaker_on_a_silent_channel_is_heard_within_8_s() {
    let mut scenario = load_scenario("arbitration/cold-start");
    for seed in 1..=30 {
        scenario.seed = seed;
        assert_metric_at_most(
            &simulate_scenario(&scenario),
            "floor_access_cold_max_ms",
            8000.0,
        );
    }
}

#[test]
fn takeover_takes_under_7500_ms_and_leaves_other_slots_unchanged() {
    let mut scenario = load_scenario("arbitration/takeover");
    let report = simulate_scenario(&scenario);
    assert_metric_at_most(&report, "floor_takeover_max_ms", 7500.0);
    assert_metric_at_most(&report, "control_percent_mean", 1.5);

    scenario
        .events
        .retain(|event| !matches!(event.action, Action::Kill { .. }));
    let reference = simulate_scenario(&scenario);
    let surviving_slots: Vec<_> = reference
        .tenures
        .iter()
        .filter(|tenure| tenure.station != report.faults[0].station)
        .filter_map(|tenure| tenure.slot)
        .collect();
    assert_eq!(surviving_slots.len(), 3);
    for slot in surviving_slots {
        for (name, tolerance) in [
            ("audio_loss_percent", 0.5),
            ("video_loss_percent", 2.0),
            ("screen_delay_p50_ms", 30.0),
        ] {
            let [actual, expected] = [&report, &reference]
                .map(|report| report.slot_metrics[slot.index()][name].unwrap());
            assert!(
                actual <= expected + tolerance,
                "{name} of slot {slot} rose from {expected} to {actual}"
            );
        }
    }
}

#[test]
fn requesters_with_cut_downlinks_break_no_promise() {
    simulate_scenario(&load_scenario("arbitration/cut-requesters"));
}

/// These stations have heard no holder's clock, so they cannot align their probes.
#[test]
fn requesters_that_never_received_a_packet_break_no_promise() {
    simulate_scenario(&load_scenario("arbitration/cut-requesters-from-start"));
}

fn simulate_seeds(name: &str, seeds: impl IntoIterator<Item = u64>) {
    let mut scenario = load_scenario(name);
    for seed in seeds {
        scenario.seed = seed;
        simulate_scenario(&scenario);
    }
}

#[test]
fn interrupted_reservations_fill_every_slot_within_10_s() {
    simulate_seeds("arbitration/interrupted-reservations", 1..=200);
}

#[test]
fn presenter_request_that_loses_its_echoes_does_not_block_the_role() {
    simulate_seeds("arbitration/lossy-presenter-request", 1..=50);
}

#[test]
fn presenter_request_outlives_the_slot_of_a_question() {
    simulate_seeds("arbitration/presenter-request-after-question", 1..=1);
}

#[test]
fn question_arrives_while_the_queue_changes_beside_a_description() {
    simulate_seeds("arbitration/changing-queue", 1..=20);
}

#[test]
fn changing_queue_does_not_delay_a_large_description() {
    simulate_seeds("arbitration/question-stream", 1..=6);
}

#[test]
fn holder_that_returns_after_an_observed_silence_is_not_named_over_its_successor() {
    simulate_seeds("arbitration/returned-holder", 1..=50);
}

#[test]
fn holder_with_heavy_loss_does_not_relay_an_outdated_age() {
    simulate_seeds("arbitration/lossy-relay-age", 1..=100);
}

#[test]
fn holder_that_missed_a_win_does_not_relay_the_slot_as_free() {
    simulate_seeds("arbitration/lossy-relay-winner", 1..=100);
}

#[test]
fn holder_is_named_for_5_s_after_an_outage_hid_its_last_2700_ms() {
    simulate_seeds("arbitration/hidden-last-packets", 1..=50);
}

#[test]
fn new_station_names_an_isolated_presenter_that_cannot_have_had_a_successor() {
    simulate_seeds("arbitration/isolated-presenter", 1..=50);
}

#[test]
fn holder_reports_the_age_of_a_grant_that_its_table_omits() {
    simulate_seeds("arbitration/age-from-holder", 1..=50);
}

#[test]
fn reserver_reports_the_age_of_a_silent_grant() {
    simulate_seeds("arbitration/age-from-reserver", 1..=50);
}

#[test]
fn holder_does_not_relay_a_grant_whose_release_a_fade_may_have_hidden() {
    simulate_seeds("arbitration/relay-after-hidden-release", 1..=50);
}

#[test]
fn repeated_releases_fit_into_a_holders_control_share() {
    simulate_seeds("arbitration/repeated-releases", 1..=10);
}

#[test]
fn holder_that_was_told_of_a_possible_winner_does_not_relay_the_slot_as_free() {
    simulate_scenario(&load_scenario("arbitration/relayed-winner"));
}

/// A known failure. A longer naming delay passes it, and fails more runs that have no successor.
#[test]
fn new_station_names_a_returned_predecessor_for_under_1800_ms() {
    let mut scenario = load_scenario("arbitration/returned-predecessor");
    for seed in 1..=50 {
        scenario.seed = seed;
        let report = simulate_and_check(&scenario).unwrap();
        assert_eq!(report.get_failed_checks(), ["agreement"]);
        let [violation] = &report.violations[..] else {
            panic!("seed {seed}: {:#?}", report.violations);
        };
        let (_, end_text) = violation.message.split_once(" to ").unwrap();
        let (end_s, description) = end_text.split_once(" s, ").unwrap();
        assert!(description.starts_with("station 3 (restart 1) showed slot"));
        assert!(end_s.parse::<f64>().unwrap() - violation.time_s < 1.8);
    }
}

/// Each of these seeds fails if only holders' packets measure the loss.
#[test]
fn requesters_measure_their_loss_from_reservations() {
    simulate_seeds(
        "arbitration/lossy-requesters",
        [122, 273, 278, 306, 360, 403],
    );
}

#[test]
fn requesters_with_heavy_loss_do_not_block_a_slot() {
    simulate_seeds("arbitration/lossy-requesters", 1..=50);
}

/// Simulates the scenarios `NAME-a` and `NAME-b`, and returns the failed checks of each.
///
/// Asserts that `station` receives the same bytes at the same times in both during `window_ms`,
/// which is the premise of an argument in `journal/arbitration.md`.
fn simulate_indistinguishable_pair(
    name: &str,
    station: StationIndex,
    window_ms: Range<i64>,
) -> [Vec<String>; 2] {
    let [first, second] = ["a", "b"].map(|suffix| {
        let scenario = load_scenario(&format!("arbitration/indistinguishable/{name}-{suffix}"));
        let evidence =
            lectern_sim::simulate_scenario(&scenario, SimulationConfig::default(), drop).unwrap();
        let mut packets: Vec<(Micros, Vec<u8>)> = Vec::new();
        for record in evidence.bus_log.read_records().unwrap() {
            if let BusRecord::Packet(packet) = record.unwrap()
                && packet.outcome == DeliveryOutcome::Broadcast
                && !packet.lost_by.contains(&station)
            {
                packets.push((packet.send_time + packet.delivery_delay, packet.bytes));
            }
        }
        packets.retain(|(time, _)| window_ms.contains(&(time / MILLISECOND)));
        packets.sort();
        let report = lectern_check::check_evidence(&evidence).unwrap();
        (
            packets,
            Vec::from_iter(report.get_failed_checks().into_iter().map(String::from)),
        )
    });
    assert!(!first.0.is_empty(), "station {station} received no packet");
    assert!(
        first.0 == second.0,
        "station {station} received different packets"
    );
    [first.1, second.1]
}

#[test]
fn new_station_cannot_distinguish_a_superseded_presenter_from_one_with_a_cut_downlink() {
    assert_eq!(
        simulate_indistinguishable_pair("presenter", 2, 28_300..34_000),
        [vec![], vec!["agreement"]]
    );
}

#[test]
fn new_station_cannot_distinguish_a_superseded_slot_holder_from_one_with_a_cut_downlink() {
    assert_eq!(
        simulate_indistinguishable_pair("slot", 5, 28_300..34_000),
        [vec![], vec!["agreement"]]
    );
}

#[test]
fn receiver_cannot_distinguish_a_hidden_hand_over_from_a_silent_holder() {
    assert_eq!(
        simulate_indistinguishable_pair("hidden-change", 2, 0..16_000),
        [vec![], vec!["agreement"]]
    );
}

#[test]
fn receiver_cannot_time_a_silence_that_starts_during_its_outage() {
    assert_eq!(
        simulate_indistinguishable_pair("silence-start", 1, 0..20_000),
        [vec![], vec!["agreement"]]
    );
}

/// Run b is a known failure: the protocol lets nobody pre-empt a winner that it has not heard.
#[test]
fn holder_cannot_distinguish_a_paused_presenter_request_from_an_unheard_win() {
    assert_eq!(
        simulate_indistinguishable_pair("silent-request", 0, 0..23_500),
        [vec![], vec!["floor_progress"]]
    );
}
