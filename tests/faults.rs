//! Fault scenarios on real processes. Each test also shows that its fault took effect.
//!
//! The senders use H.264, which fills a slot, unless a test names AV1.

mod support;

use std::time::Duration;

use lectern_check::Report;
use lectern_trace::scenario::{ChannelSettings, Collision, Profile, Scenario};
use lectern_trace::{
    BusRecord, DeliveryOutcome, InputRecord, PacketRecord, RunnerEvent, StationEvent,
    StationLogReader,
};
use lectern_types::{CodecChoice, MediaKind};
use lectern_wire::{Header, PacketKind};
use support::run::{ScenarioRun, fit_to_host, load_scenario, select_codec};
use support::verdict::assert_simulation_passes;
use support::{get_core_count, report_skipped};

const KEYFRAME_PACKET_COUNT: usize = 60;
const KEYFRAME_BYTES: u32 = 72_000;

fn load_fault(name: &str, codec: CodecChoice) -> Scenario {
    fit_to_host(select_codec(
        load_scenario(&format!("faults/{name}")),
        codec,
    ))
}

fn play_fault(name: &str) -> ScenarioRun {
    ScenarioRun::assert_passes(&load_fault(name, CodecChoice::H264))
}

fn play_fault_in_av1(name: &str) -> ScenarioRun {
    let run = ScenarioRun::assert_passes(&load_fault(name, CodecChoice::Auto));
    let metrics = &run.read_report()["metrics"];
    let has_av1 = |name| metrics[name].as_f64() > Some(0.0);
    let is_av1_sent = has_av1("video_av1_percent") || has_av1("screen_av1_percent");
    assert!(is_av1_sent || get_core_count() < support::AV1_CORE_COUNT);
    run
}

fn play_contention(change_channel: impl FnOnce(&mut ChannelSettings)) -> ScenarioRun {
    let mut scenario = load_fault("contention", CodecChoice::H264);
    change_channel(&mut scenario.channel);
    let run = ScenarioRun::assert_passes(&scenario);
    assert!(
        run.read_metric("grant_count") > 4.0,
        "no rival won the released slot"
    );
    run
}

fn read_packets(run: &ScenarioRun) -> Vec<PacketRecord> {
    let evidence = run.open_evidence();
    let packets = evidence
        .bus_log
        .read_records()
        .unwrap()
        .filter_map(|record| match record.unwrap() {
            BusRecord::Packet(packet) => Some(packet),
            _ => None,
        });
    packets.collect()
}

fn is_large_keyframe(input: InputRecord) -> bool {
    input.kind == MediaKind::Screen
        && input.reference_distance == 0
        && input.byte_count >= KEYFRAME_BYTES
}

/// Asserts that the first 60 picture packets after one of station 0's keyframes were all lost.
fn assert_keyframe_lost(run: &ScenarioRun, is_lost: impl Fn(&PacketRecord) -> bool) {
    let mut packets = read_packets(run);
    packets.retain(|packet| {
        matches!(
            Header::parse(&packet.bytes).unwrap().kind,
            PacketKind::Video | PacketKind::Screen
        )
    });
    packets.sort_by_key(|packet| packet.send_time);
    let (_, sender_log) = run.open_evidence().station_logs.pop_first().unwrap();
    let keyframes = StationLogReader::new(sender_log.open().unwrap())
        .unwrap()
        .map(Result::unwrap)
        .filter(
            |record| matches!(record.event, StationEvent::Input(input) if is_large_keyframe(input)),
        );
    let loss_counts = keyframes.map(|keyframe| {
        let later_packets = packets
            .iter()
            .skip_while(|packet| packet.send_time < keyframe.time);
        later_packets.take_while(|packet| is_lost(packet)).count()
    });
    let loss_counts: Vec<_> = loss_counts.collect();
    assert!(
        loss_counts
            .iter()
            .any(|&count| count >= KEYFRAME_PACKET_COUNT),
        "{loss_counts:?}"
    );
}

#[test]
fn every_action_is_executed_or_listed_as_refused() {
    let run = play_fault("every-action");
    let refusals = run
        .read_runner_log()
        .into_iter()
        .filter_map(|record| match record.event {
            RunnerEvent::Refusal {
                station, action, ..
            } => Some(format!("{station} {action}")),
            _ => None,
        });
    let mut refusals: Vec<_> = refusals.collect();
    refusals.sort();
    assert_eq!(refusals, ["3 request_presenter", "4 move_pointer"]);
    assert_eq!(run.read_metric("grant_count"), 3.0);
    let report = run.read_report();
    for (name, tally) in report["promises"].as_object().unwrap() {
        // These stations do not record. `tests/lesson.rs` has samples of that promise on real processes.
        assert_eq!(tally["checked"] == 0, name == "lesson_integrity", "{name}");
    }
    assert_ne!(
        report["checks"]["observer_agreement"]["checked"]
            .as_u64()
            .unwrap(),
        0
    );
}

#[test]
fn silence_of_4900_ms_keeps_every_grant() {
    assert_eq!(play_fault("silence-4900ms").read_metric("grant_count"), 4.0);
}

#[test]
fn silence_of_5500_ms_never_gives_two_senders() {
    assert!(play_fault("silence-5500ms").read_metric("grant_count") >= 4.0);
}

#[test]
fn av1_sender_survives_every_action() {
    let run = play_fault_in_av1("every-action");
    assert_eq!(run.read_metric("grant_count"), 3.0);
}

#[test]
fn av1_senders_keep_their_grants_through_a_silence_of_4900_ms() {
    let run = play_fault_in_av1("silence-4900ms");
    assert_eq!(run.read_metric("grant_count"), 4.0);
}

#[test]
fn keyframe_survives_an_uplink_fade() {
    assert_keyframe_lost(&play_fault("keyframe-fade-uplink"), |packet| {
        packet.outcome == DeliveryOutcome::UplinkFade
    });
}

#[test]
fn keyframe_survives_a_downlink_fade() {
    assert_keyframe_lost(&play_fault("keyframe-fade-downlink"), |packet| {
        packet.lost_by.contains(&1)
    });
}

#[test]
fn slide_change_survives_an_uplink_fade() {
    assert!(play_fault("slide-fade-uplink").read_metric("screen_delay_max_ms") > 800.0);
}

#[test]
fn slide_change_survives_a_downlink_fade() {
    assert!(play_fault("slide-fade-downlink").read_metric("screen_delay_max_ms") > 800.0);
}

#[test]
fn questions_survive_a_hand_over_and_reach_a_late_joiner() {
    let run = play_fault("questions");
    let (_, joiner_log) = run.open_evidence().station_logs.pop_last().unwrap();
    let queue_lengths = StationLogReader::new(joiner_log.open().unwrap())
        .unwrap()
        .filter_map(|record| match record.unwrap().event {
            StationEvent::State(state) => Some(state.questions.len()),
            _ => None,
        });
    assert_eq!(queue_lengths.last(), Some(5));
}

#[test]
fn waiting_stations_replace_four_killed_holders() {
    assert_eq!(
        play_fault("all-holders-killed").read_metric("grant_count"),
        8.0
    );
}

#[test]
fn clones_with_equal_source_ids_hold_separate_grants() {
    // The restarted presenter resumes its own grant, and neither clone's.
    let run = play_fault("clones");
    assert_eq!(run.read_metric("grant_count"), 4.0);
    // The presenter's fade may overlap its spawn, which excuses every sample of the gap.
    let sample_counts = ["restart_gap_sample_count", "restart_gap_excused_count"];
    assert_eq!(
        sample_counts
            .map(|name| run.read_metric(name))
            .iter()
            .sum::<f64>(),
        7.0
    );
    let report: Report = serde_json::from_value(run.read_report()).unwrap();
    let mut tenures = report.tenures;
    tenures.retain(|tenure| tenure.station == 0 && tenure.slot.is_some());
    let is_resumed = matches!(&tenures[..], [first, second]
        if first.slot == second.slot && (19.0..19.5).contains(&second.start_s));
    assert!(is_resumed, "{tenures:#?}");
}

#[test]
fn station_that_cannot_resume_wins_a_new_grant_beside_its_clones() {
    let mut scenario = load_fault("clones", CodecChoice::H264);
    scenario.events.last_mut().unwrap().time += Duration::from_secs(5);
    let run = ScenarioRun::assert_passes(&fit_to_host(scenario));
    assert_eq!(run.read_metric("grant_count"), 5.0);
}

#[test]
fn large_state_arrives_within_the_control_budget() {
    assert_ne!(
        play_fault("large-state").read_report()["promises"]["state_sync"]["checked"],
        0
    );
}

#[test]
fn contention_resolves_when_collisions_are_captured() {
    play_contention(|channel| channel.collision = Collision::Capture);
}

#[test]
fn duplicated_reordered_and_corrupt_packets_are_harmless() {
    play_contention(|channel| {
        // Loss and corruption together stay within the 5% that excuses nothing.
        channel.loss_percent = [1.0, 3.0].into();
        channel.corrupt_percent = 2.0;
        channel.duplicate_percent = 10.0;
        channel.reorder_percent = 10.0;
    });
}

#[test]
fn promises_hold_in_a_storm() {
    play_contention(|channel| *channel = Profile::Storm.into());
}

#[test]
fn senders_fit_a_slot_of_3750_kbps() {
    let run = play_contention(|channel| channel.slot_rate_kbps = 3750);
    assert!(
        read_packets(&run)
            .iter()
            .all(|packet| packet.outcome != DeliveryOutcome::QueueOverflow)
    );
}

#[test]
fn promises_hold_with_a_delay_of_240_ms() {
    play_contention(|channel| channel.delay_ms = 240.0);
}

#[test]
fn promises_hold_with_a_delay_of_300_ms() {
    play_contention(|channel| channel.delay_ms = 300.0);
}

#[test]
#[ignore = "takes 32 cores for over 2 minutes, so only scripts/test runs it"]
fn promises_hold_for_1000_stations_under_faults() {
    play_1000_stations(CodecChoice::H264);
}

#[test]
#[ignore = "takes 32 cores for over 2 minutes, so only scripts/test runs it"]
fn default_codec_keeps_the_promises_for_1000_stations() {
    play_1000_stations(CodecChoice::Auto);
}

#[test]
#[ignore = "takes minutes, so only scripts/test runs it"]
fn promises_hold_for_1000_simulated_stations_under_faults() {
    simulate_1000_stations(CodecChoice::H264);
}

#[test]
#[ignore = "takes minutes, so only scripts/test runs it"]
fn default_codec_keeps_the_promises_for_1000_simulated_stations() {
    simulate_1000_stations(CodecChoice::Auto);
}

fn simulate_1000_stations(codec: CodecChoice) {
    let _cores = support::reserve_cores(3);
    assert_simulation_passes(select_codec(load_scenario("faults-1000"), codec));
}

fn play_1000_stations(codec: CodecChoice) {
    if get_core_count() < 32 {
        return report_skipped("needs 32 cores");
    }
    let scenario = select_codec(load_scenario("faults-1000"), codec);
    let run = ScenarioRun::assert_passes_in_real_time(&scenario);
    assert_eq!(run.read_metric("unplanned_drop_count"), 0.0);
    assert!(run.read_metric("station_rss_mib") <= 24.0);
}
