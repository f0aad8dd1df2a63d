//! The RTP output of a transcoding station.

use lectern_trace::*;
use lectern_types::MediaKind;

use crate::ideal_run::{GRANT, build_ideal_run};
use crate::metrics::assert_metrics;
use crate::records::Records;

/// The camera is AV1. Station 1 outputs each of its frames 20 ms later, with the sender's own PSNR.
fn build_transcoded_run() -> Records {
    let mut records = build_ideal_run();
    records.add_runner_event(0.0, RunnerEvent::TranscodingOutput(1));
    records.add_station_event(
        0,
        0,
        StationEvent::Codec {
            kind: MediaKind::Video,
            is_av1: true,
        },
    );
    let mut observations = Vec::new();
    for &mut StationRecord { time, ref event } in records.get_log(1) {
        let &StationEvent::Output(OutputRecord { kind, hash, .. }) = event else {
            continue;
        };
        let slot = GRANT.slot;
        let mut add_event = |time, event| observations.push(ObserverRecord { time, event });
        if kind == MediaKind::Video {
            let source = Some((hash, if hash % 2 == 0 { 40.0 } else { 44.0 }));
            let frame = TranscodedFrame {
                slot,
                kind,
                byte_count: 14_500,
                source,
            };
            add_event(
                time + 20 * MILLISECOND,
                ObserverEvent::TranscodedFrame(frame),
            );
        } else {
            add_event(time, ObserverEvent::Frame { slot, kind, hash });
        }
        if kind == MediaKind::Screen {
            add_event(
                time,
                ObserverEvent::Picture {
                    slot,
                    hash,
                    pixel_hash: Some(hash),
                    psnr_db: None,
                },
            );
        }
    }
    records.observers.insert(1, observations);
    records
}

#[test]
fn transcoded_output_is_measured_separately() {
    let records = build_transcoded_run();
    records.assert_passes();
    // 571 frames are output in the source's 29 s.
    assert_metrics(
        &records,
        &[
            ("video_av1_percent", 100.0),
            ("transcoding_delay_p50_ms", 20.0),
            ("transcoding_skip_percent", 0.0),
            ("transcoding_video_kbps", 571.0 * 4.0),
            (
                "transcoding_video_psnr_loss_db",
                10.0 * std::f64::consts::LOG10_2,
            ),
        ],
    );
}

#[test]
fn undecodable_torn_old_or_unknown_picture_is_a_violation() {
    for (source, message) in [
        (None, "did not decode"),
        (Some((100, 20.0)), "20.0 dB"),
        (Some((98, 40.0)), "out of order"),
        (Some((9999, 40.0)), "did not output"),
    ] {
        let mut records = build_transcoded_run();
        let mut frames = records
            .observers
            .values_mut()
            .flatten()
            .filter_map(|record| match &mut record.event {
                ObserverEvent::TranscodedFrame(frame) => Some(frame),
                _ => None,
            });
        frames.nth(100).unwrap().source = source;
        records.assert_violation("frame_integrity", message);
    }
}

#[test]
fn av1_stream_without_a_transcoding_is_a_violation() {
    let mut records = build_transcoded_run();
    let observations = records.observers.get_mut(&1).unwrap();
    observations.retain(|record| !matches!(record.event, ObserverEvent::TranscodedFrame(_)));
    records.assert_violation("observer_agreement", "transcoded none");
}

#[test]
fn only_av1_at_a_transcoding_station_may_differ_from_the_sent_frames() {
    let mut unconfigured = build_transcoded_run();
    unconfigured
        .runner
        .retain(|record| record.event != RunnerEvent::TranscodingOutput(1));
    let mut h264 = build_transcoded_run();
    h264.get_log(0)
        .retain(|record| !matches!(record.event, StationEvent::Codec { .. }));
    for records in [unconfigured, h264] {
        records.assert_violation("observer_agreement", "did not carry it");
    }
}
