//! Arbitration scenarios on whole stations in the simulator, judged by the checker.
//!
//! `crates/lectern-session/tests` scripts all 18 counterexamples, including cases 4 and 8, whose
//! faults must start at the instant of a win.

mod support;

use std::ops::Range;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Scenario};
use lectern_trace::{BusRecord, DeliveryOutcome, Micros, SECOND, StationIndex};
use support::run::{iter_codec_variants, load_scenario, select_codec};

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

/// Applies [`simulate_scenario`] in each codec, because their rates cause different collisions.
fn simulate_codecs(scenario: Scenario) -> Vec<Report> {
    iter_codec_variants(scenario)
        .map(|variant| simulate_scenario(&variant))
        .collect()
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
            for report in simulate_codecs(load_scenario(concat!("counterexamples/", $file_name))) {
                assert_eq!(report.get_metric("grant_count"), Some(f64::from($grant_count)));
            }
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
    for report in simulate_codecs(load_scenario("question-rush")) {
        assert_metric_at_most(&report, "floor_access_p50_ms", 1500.0);
        assert_metric_at_most(&report, "floor_access_p99_ms", 3000.0);
        assert_metric_at_most(&report, "control_percent_mean", 1.5);
        assert!(report.get_metric("grant_count") >= Some(33.0));
    }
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
    iter_codec_variants(load_scenario("arbitration/takeover")).for_each(assert_takeover_targets);
}

fn assert_takeover_targets(mut scenario: Scenario) {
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
    simulate_codecs(load_scenario("arbitration/cut-requesters"));
}

/// These stations have heard no holder's clock, so they cannot align their probes.
#[test]
fn requesters_that_never_received_a_packet_break_no_promise() {
    simulate_codecs(load_scenario("arbitration/cut-requesters-from-start"));
}

fn simulate_seeds(name: &str, seeds: impl IntoIterator<Item = u64>) {
    let mut scenario = load_scenario(name);
    for seed in seeds {
        scenario.seed = seed;
        simulate_codecs(scenario.clone());
    }
}

/// Defines one test for each file of `scenarios/arbitration`, with its number of seeds.
macro_rules! define_seeded_tests {
    ($($test_name:ident: $file_name:literal => $seed_count:literal,)*) => {$(
        #[test]
        fn $test_name() {
            simulate_seeds(concat!("arbitration/", $file_name), 1..=$seed_count);
        }
    )*};
}

define_seeded_tests! {
    bid_against_confirmed_reserver_passes: "bid-against-confirmed-reserver" => 10,
    camera_after_return_passes: "camera-after-return" => 2,
    changing_queue_passes: "changing-queue" => 20,
    contested_cold_start_passes: "contested-cold-start" => 50,
    cut_listener_and_relay_passes: "cut-listener-and-relay" => 50,
    cut_listener_and_reserver_passes: "cut-listener-and-reserver" => 50,
    early_claimants_passes: "early-claimants" => 20,
    hidden_hand_over_passes: "hidden-hand-over" => 20,
    hidden_last_packets_passes: "hidden-last-packets" => 50,
    interrupted_reservations_passes: "interrupted-reservations" => 200,
    isolated_presenter_passes: "isolated-presenter" => 50,
    late_first_echo_passes: "late-first-echo" => 5,
    lossy_last_packets_passes: "lossy-last-packets" => 25,
    lossy_presenter_request_passes: "lossy-presenter-request" => 50,
    lossy_relay_age_passes: "lossy-relay-age" => 100,
    lossy_relay_winner_passes: "lossy-relay-winner" => 100,
    lossy_requesters_passes: "lossy-requesters" => 200,
    paused_successor_passes: "paused-successor" => 10,
    predecessor_before_win_passes: "predecessor-before-win" => 5,
    predecessor_in_collisions_passes: "predecessor-in-collisions" => 3,
    predecessor_keyframe_passes: "predecessor-keyframe" => 5,
    presenter_request_after_question_passes: "presenter-request-after-question" => 1,
    question_stream_passes: "question-stream" => 6,
    relay_after_hidden_release_passes: "relay-after-hidden-release" => 50,
    relayed_winner_passes: "relayed-winner" => 1,
    release_after_win_passes: "release-after-win" => 15,
    repeated_releases_passes: "repeated-releases" => 10,
    restored_reservation_passes: "restored-reservation" => 2,
    return_during_cut_passes: "return-during-cut" => 20,
    returned_holder_passes: "returned-holder" => 50,
    returned_predecessor_passes: "returned-predecessor" => 50,
    silence_starts_in_cut_passes: "silence-starts-in-cut" => 20,
    simultaneous_releases_passes: "simultaneous-releases" => 5,
    sparse_last_packets_passes: "sparse-last-packets" => 25,
    sparse_last_seconds_passes: "sparse-last-seconds" => 25,
    unheard_winner_new_station_passes: "unheard-winner-new-station" => 20,
    unheard_winner_passes: "unheard-winner" => 30,
    successor_in_collisions_passes: "successor-in-collisions" => 3,
    successor_in_fade_passes: "successor-in-fade" => 3,
    silent_presenter_requests_passes: "silent-presenter-requests" => 1,
    superseded_blind_holder_passes: "superseded-blind-holder" => 20,
    superseded_blind_presenter_passes: "superseded-blind-presenter" => 20,
    superseded_presenter_cut_passes: "superseded-presenter-cut" => 50,
    yielded_successor_fade_passes: "yielded-successor-fade" => 20,
    yielded_successor_pause_passes: "yielded-successor-pause" => 5,
    yielded_successor_table_passes: "yielded-successor-table" => 20,
}

#[test]
fn winner_that_is_first_heard_among_a_rivals_reservations_is_held_down() {
    simulate_scenario(&load_scenario("arbitration/winner-behind-reservations"));
}

/// Returns the packets that `station` received in `scenario`, with their arrival times.
fn list_received_packets(scenario: &Scenario, station: StationIndex) -> Vec<(Micros, Vec<u8>)> {
    let evidence = lectern_sim::simulate_scenario(scenario, Default::default(), drop).unwrap();
    let records = evidence.bus_log.read_records().unwrap();
    let packets = records.filter_map(|record| match record.unwrap() {
        BusRecord::Packet(packet)
            if packet.outcome == DeliveryOutcome::Broadcast
                && !packet.lost_by.contains(&station) =>
        {
            Some((packet.send_time + packet.delivery_delay, packet.bytes))
        }
        _ => None,
    });
    packets.collect()
}

/// Asserts that `station` receives the same bytes at the same times in both `runs` before `end_s`.
#[track_caller]
fn assert_indistinguishable(runs: [&Scenario; 2], station: StationIndex, end_s: f64) {
    let [first, second] = runs.map(|run| {
        let mut packets = list_received_packets(run, station);
        packets.retain(|&(time, _)| (time as f64) < end_s * SECOND as f64);
        packets.sort();
        packets
    });
    assert!(
        !first.is_empty() && first == second,
        "station {station} can tell the runs apart"
    );
}

/// Asserts that `station` cannot tell runs a and b of a limit apart before `end_s`, and that a
/// passes. Run b may violate only `checks`, and each violation must begin within `window_s`.
#[track_caller]
fn assert_limit(
    name: &str,
    (station, end_s): (StationIndex, f64),
    checks: &[&str],
    window_s: Range<f64>,
) {
    let [first, second] =
        ["a", "b"].map(|run| load_scenario(&format!("arbitration/limits/{name}-{run}")));
    for second in iter_codec_variants(second) {
        let runs = [select_codec(first.clone(), second.stations.codec), second];
        assert_indistinguishable(runs.each_ref(), station, end_s);
        simulate_scenario(&runs[0]);
        for violation in simulate_and_check(&runs[1]).unwrap().violations {
            let is_forced =
                checks.contains(&violation.check.as_str()) && window_s.contains(&violation.time_s);
            assert!(is_forced, "{violation:#?}");
        }
    }
}

#[test]
fn listener_cannot_tell_an_unheard_release_from_silence() {
    assert_limit(
        "unheard-release",
        (5, 19.0),
        &["agreement", "late_join", "state_sync"],
        17.9..18.2,
    );
}

#[test]
fn listener_cannot_tell_whether_a_release_is_in_flight() {
    assert_limit(
        "release-in-flight",
        (5, 20.0),
        &["media_continuity"],
        19.6..19.9,
    );
}

#[test]
fn listener_cannot_tell_whether_a_silent_successors_return_is_in_flight() {
    assert_limit(
        "return-in-flight",
        (5, 21.2),
        &["media_continuity"],
        20.9..21.2,
    );
}

#[test]
fn returning_holder_cannot_tell_whether_it_has_a_silent_successor() {
    assert_limit(
        "silent-successor",
        (3, 19.0),
        &["late_join", "media_continuity"],
        17.1..20.5,
    );
}

#[test]
fn requester_cannot_tell_whether_a_holder_transmitted_during_its_fade() {
    assert_limit("hidden-return", (4, 24.0), &["floor_stability"], 13.6..13.9);
}

#[test]
fn requester_cannot_tell_whether_reservers_died_before_or_after_their_wins() {
    assert_limit("dead-reservers", (2, 14.0), &["floor_progress"], 9.9..10.1);
}

#[test]
fn holder_cannot_tell_whether_a_rival_won_the_role_during_its_fade() {
    assert_limit("silent-request", (0, 22.0), &["floor_progress"], 20.3..20.5);
}

#[test]
fn returning_holder_breaks_no_promise_whether_or_not_anyone_heard_its_successor() {
    for name in ["successor-a", "successor-b", "presenter-a", "presenter-b"] {
        simulate_seeds(&format!("arbitration/unheard-{name}"), 1..=10);
    }
}

#[test]
fn rival_waits_for_a_reserver_that_may_have_won() {
    let runs = ["a", "b"].map(|run| load_scenario(&format!("arbitration/unheard-winner-{run}")));
    assert_indistinguishable(runs.each_ref(), 0, 14.0);
    for scenario in runs {
        simulate_codecs(scenario);
    }
}

#[test]
fn winner_cannot_tell_which_link_is_cut_and_its_rival_cannot_wait_beyond_10_s() {
    let runs = ["unheard-winner-a", "limits/late-winner-b"]
        .map(|name| load_scenario(&format!("arbitration/{name}")));
    assert_indistinguishable(runs.each_ref(), 0, 14.0);
    assert_limit(
        "late-winner",
        (2, 10.0),
        &["agreement", "media_continuity"],
        9.7..11.5,
    );
}

#[test]
fn listeners_of_a_lecturer_that_receives_nothing_lose_under_half_a_percent_of_audio() {
    const FADE_S: f64 = 30.0;
    let mut scenario = load_scenario("arbitration/lone-blind-lecturer");
    for seed in 1..=3 {
        scenario.seed = seed;
        let report = simulate_scenario(&scenario);
        // The floor is the lecturer's own reception. All other loss is charged to the fade.
        let [loss, floor] = ["audio_loss_percent", "audio_loss_floor_percent"]
            .map(|name| report.get_metric(name).unwrap());
        // The lecturer and the late joiner are not counted as listeners.
        let listener_share = 1.0 - 2.0 / scenario.station_count as f64;
        let fade_loss = (loss - floor) * scenario.duration.as_secs_f64() / FADE_S / listener_share;
        assert!(fade_loss < 0.5, "seed {seed}: {fade_loss}%");
    }
}
