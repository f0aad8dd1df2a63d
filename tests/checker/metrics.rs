//! The metrics of the idealized run, against values computed by hand.
//!
//! The source's first 3 s end at 4 s. Each of the three stations therefore has 2,560 audio frames
//! (4 to 29.6 s), 511 video frames (4 to 29.51 s) and 26 screen changes (4 to 29 s).

use lectern_trace::*;
use lectern_types::{MediaKind, MediaSet};
use lectern_wire::PacketKind;

use crate::ideal_run::{add_successor, build_ideal_run, build_packet};
use crate::records::{Records, to_micros};

#[track_caller]
pub fn assert_metrics(records: &Records, expected_values: &[(&str, f64)]) {
    let report = records.build_report();
    for &(name, expected) in expected_values {
        let actual = report.get_metric(name);
        assert!(
            actual.is_some_and(|actual| (actual - expected).abs() < 1e-4),
            "{name} is {actual:?}, expected {expected}"
        );
    }
}

#[test]
fn ideal_run_has_its_nominal_values() {
    let records = build_ideal_run();
    assert_eq!(records.assert_passes().metrics["station_cpu_percent"], None);
    assert_metrics(
        &records,
        &[
            ("screen_delay_p50_ms", 500.0),
            ("screen_delay_max_ms", 500.0),
            ("screen_psnr_db", 42.0),
            ("screen_psnr_min_db", 40.0),
            ("video_psnr_db", 42.0),
            ("audio_loss_percent", 0.0),
            ("audio_loss_floor_percent", 0.0),
            ("video_loss_percent", 0.0),
            ("video_freeze_p99_ms", 0.0),
            ("audio_kbps", 64.0),
            ("video_kbps", 1600.0),
            ("screen_kbps", 400.0),
            ("join_max_ms", 500.0),
            ("agreement_max_ms", 300.0),
            ("floor_access_cold_max_ms", 1390.0),
            ("grant_count", 1.0),
        ],
    );
}

#[test]
fn skipped_screen_change_counts_until_a_newer_frame() {
    let mut records = build_ideal_run();
    records.remove_outputs(1, MediaKind::Screen, 10.0, 11.0);
    // The change at 10 s (44 dB) is ended at 11.5 s by the next frame (40 dB).
    let psnr_db = (78.0 * 42.0 - 4.0) / 78.0;
    assert_metrics(
        &records,
        &[
            ("screen_delay_p50_ms", 500.0),
            ("screen_delay_p99_ms", 1500.0),
            ("screen_psnr_db", psnr_db),
        ],
    );
}

#[test]
fn screen_change_that_never_arrives_counts_until_the_end() {
    let mut records = build_ideal_run();
    records.remove_outputs(1, MediaKind::Screen, 20.0, 31.0);
    assert_metrics(&records, &[("screen_delay_max_ms", 10_000.0)]);
}

#[test]
fn fades_count_as_audio_loss_and_set_its_floor() {
    let mut records = build_ideal_run();
    records.add_impairment(1, ImpairmentKind::DownlinkFade, 10.005, 10.205);
    records.add_impairment(0, ImpairmentKind::UplinkFade, 20.005, 20.205);
    records.remove_outputs(1, MediaKind::Audio, 10.1, 10.3);
    // A fade of 200 ms covers the 110 ms send window of 9 frames. The uplink fade hits all 3 stations.
    assert_metrics(
        &records,
        &[
            ("audio_loss_percent", 2000.0 / 7680.0),
            ("audio_loss_floor_percent", 3600.0 / 7680.0),
        ],
    );
}

#[test]
fn scripted_faults_are_left_out() {
    let mut records = build_ideal_run();
    records.add_impairment(1, ImpairmentKind::DownlinkCut, 10.0, 15.0);
    for kind in MediaKind::ALL {
        records.remove_outputs(1, kind, 10.0, 15.0);
    }
    assert_metrics(
        &records,
        &[
            ("audio_loss_percent", 0.0),
            ("video_loss_percent", 0.0),
            ("screen_delay_max_ms", 500.0),
        ],
    );
}

#[test]
fn missing_late_and_unencoded_video_frames_are_lost() {
    let mut records = build_ideal_run();
    records.remove_outputs(1, MediaKind::Video, 10.0, 10.3);
    records.find_output(2, MediaKind::Video, 15.0).time += 40 * MILLISECOND;
    records.find_output(2, MediaKind::Video, 16.0).time += 41 * MILLISECOND;
    let capture_time = to_micros(20.025);
    records.add_station_event(
        0,
        capture_time,
        StationEvent::SkippedCapture {
            kind: MediaKind::Video,
            capture_time,
        },
    );
    // 6 missing frames, 1 frame at 491 ms, and the unencoded frame at each of 3 stations.
    assert_metrics(
        &records,
        &[
            ("video_loss_percent", 1000.0 / 1536.0),
            ("video_freeze_p99_ms", 300.0),
        ],
    );
}

#[test]
fn control_share_counts_claims_and_headers() {
    let mut records = build_ideal_run();
    records.add_command(1, 9.0, CommandSummary::RequestFloor(MediaSet::ALL));
    for (sender, kind, time_s) in [(0, PacketKind::Control, 9.6), (1, PacketKind::Claim, 10.4)] {
        records
            .bus
            .push(build_packet(sender, kind, to_micros(time_s), 1250));
    }
    // These and the run's own state packet have 10 kbit each, and the channel carries 20,000 kbit/s.
    assert_metrics(
        &records,
        &[
            ("control_percent_max", 0.1),
            ("control_percent_mean", 0.005),
        ],
    );
}

#[test]
fn resource_metrics_describe_receive_only_processes_and_the_bus() {
    let mut records = build_ideal_run();
    for time_s in [10.0, 20.0] {
        for (station, cores, rss_kib) in [(0, 0.9, 90_000), (1, 0.02, 10_240)] {
            let cpu_time = to_micros(1.0 + time_s * cores);
            records.add_runner_event(
                time_s,
                RunnerEvent::Usage {
                    station,
                    cpu_time,
                    rss_kib,
                    peak_rss_kib: 2 * rss_kib,
                },
            );
        }
        let (time, cpu_time) = (to_micros(time_s), to_micros(time_s * 1.5));
        let lateness_counts = vec![(100, 98), (3000, 1), (9000, 1)];
        records.bus.push(BusRecord::Health(BusHealth {
            time,
            cpu_time,
            unplanned_drop_count: 0,
            lateness_counts,
        }));
    }
    assert_metrics(
        &records,
        &[
            ("station_cpu_percent", 2.0),
            ("station_rss_mib", 20.0),
            ("bus_cpu_cores", 1.5),
            ("bus_lateness_p99_ms", 3.0),
            ("unplanned_drop_count", 0.0),
        ],
    );
}

#[test]
fn floor_access_counts_from_the_release_to_the_median_station() {
    let mut records = build_ideal_run();
    records.add_command(0, 20.0, CommandSummary::ReleaseFloor);
    add_successor(&mut records, MediaKind::Audio);
    assert_metrics(
        &records,
        &[
            ("floor_access_p99_ms", 1400.0),
            ("floor_access_cold_max_ms", 1390.0),
        ],
    );
}

#[test]
fn takeover_counts_from_the_last_packet_of_a_silent_holder() {
    let mut records = build_ideal_run();
    records
        .iter_packets()
        .filter(|packet| packet.send_time >= 15 * SECOND)
        .for_each(|packet| packet.outcome = DeliveryOutcome::UplinkCut);
    add_successor(&mut records, MediaKind::Audio);
    assert_metrics(&records, &[("floor_takeover_max_ms", 21_400.0 - 14_990.0)]);
}

#[test]
fn sender_on_another_host_is_not_measured_as_a_receiver() {
    let mut records = build_ideal_run();
    records.add_runner_event(0.0, RunnerEvent::RemoteStation(0));
    records.add_runner_event(0.0, RunnerEvent::ClockError(1500));
    records.remove_outputs(0, MediaKind::Screen, 0.0, 30.0);
    assert_metrics(
        &records,
        &[("screen_delay_max_ms", 500.0), ("clock_error_ms", 1.5)],
    );
}

#[test]
fn page_turn_counts_from_its_command_whatever_the_sender_logs() {
    // The sender logs a change at 10 s, and none at 20.2 s.
    for (command_s, latency_s, expected_ms) in [(9.7, 0.35, 800.0), (20.2, 0.001, 1300.0)] {
        let mut records = build_ideal_run();
        let (station, latency) = (0, to_micros(latency_s));
        records.add_runner_event(command_s, RunnerEvent::PageTurn { station, latency });
        assert_metrics(&records, &[("screen_delay_max_ms", expected_ms)]);
    }
}

#[test]
fn fades_set_the_floor_of_the_screen_delay() {
    let mut records = build_ideal_run();
    assert_metrics(&records, &[("screen_delay_floor_p99_ms", 270.0)]);
    records.add_impairment(0, ImpairmentKind::UplinkFade, 19.95, 20.15);
    assert_metrics(&records, &[("screen_delay_floor_p99_ms", 420.0)]);
}
