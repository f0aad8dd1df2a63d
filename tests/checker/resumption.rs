//! Two processes count as one sender only after a valid resumption, and no packet nonce repeats.

use lectern_check::check_evidence;
use lectern_trace::scenario::Scenario;
use lectern_trace::*;
use lectern_wire::{HEADER_BYTES, Header, PacketKind};

use crate::records::{read_log, to_micros, write_log};

const SCENARIO: &str = r#"
    duration_s = 20
    station_count = 3
    channel.profile = "clear"
    event = [
      { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
      { at_s = 12, stations = 0, action = "kill", restart_after_s = 3 },
      { at_s = 15.2, stations = 0, action = "request_floor", media = ["audio"] },
    ]"#;

fn simulate_restart() -> Evidence {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    lectern_sim::simulate_scenario(&scenario, Default::default(), drop).unwrap()
}

fn edit_log<T: LogRecord>(log: &mut LogSource, edit: impl FnOnce(&mut Vec<T>)) {
    let mut records = read_log(log);
    edit(&mut records);
    *log = write_log(&records);
}

fn edit_packets(edit: impl Fn(&mut PacketRecord)) -> Evidence {
    let mut evidence = simulate_restart();
    edit_log(&mut evidence.bus_log, |records| {
        for record in records {
            if let BusRecord::Packet(packet) = record {
                edit(packet);
            }
        }
    });
    evidence
}

#[track_caller]
fn assert_violation(evidence: &Evidence, message_part: &str) {
    let report = check_evidence(evidence).unwrap();
    let mut violations = report.violations.iter();
    let is_listed = violations
        .any(|entry| entry.check == "single_sender" && entry.message.contains(message_part));
    assert!(is_listed, "{report}");
}

#[test]
fn restart_gap_runs_from_the_spawn_and_leaves_out_an_outage() {
    let mut evidence = simulate_restart();
    edit_log(&mut evidence.bus_log, |records| {
        records.push(BusRecord::Impairment(Impairment {
            station: 2,
            kind: ImpairmentKind::DownlinkFade,
            start: to_micros(15.1),
            end: to_micros(15.2),
        }))
    });
    let report = check_evidence(&evidence).unwrap();
    assert!(report.passed, "{report}");
    // The request comes after 200 ms, and audio plays 365 to 400 ms after its capture.
    let gap_ms = report.metrics["restart_gap_max_ms"].unwrap();
    assert!((555.0..610.0).contains(&gap_ms), "{gap_ms}");
    for name in [
        "restart_gap_sample_count",
        "restart_gap_excused_count",
        "grant_count",
    ] {
        assert_eq!(report.metrics[name], Some(1.0), "{name}");
    }
}

#[test]
fn processes_that_ran_at_once_are_two_senders() {
    let mut evidence = simulate_restart();
    edit_log(
        &mut evidence.runner_log,
        |records: &mut Vec<RunnerRecord>| {
            let kill = records
                .iter_mut()
                .find(|record| matches!(record.event, RunnerEvent::Kill(_)));
            kill.unwrap().event = RunnerEvent::SaveDisk(0);
        },
    );
    assert_violation(&evidence, "ran at the same time");
}

#[test]
fn one_repeated_sequence_number_is_found() {
    let evidence = edit_packets(|packet| {
        let mut header = Header::parse(&packet.bytes).unwrap();
        if header.kind == PacketKind::Audio && packet.send_time > to_micros(15.0) {
            header.sequence -= 1;
            packet.bytes[..HEADER_BYTES].copy_from_slice(&header.to_bytes());
        }
    });
    assert_violation(&evidence, "repeats an encryption nonce");
}

#[test]
fn resumption_over_5_s_after_the_last_echo_is_found() {
    let evidence = edit_packets(|packet| {
        if (to_micros(9.8)..to_micros(12.0)).contains(&packet.send_time) {
            packet.lost_by.push(0);
        }
    });
    assert_violation(&evidence, "over 5 s after the last echo");
}
