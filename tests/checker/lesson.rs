//! The promise `lesson_integrity` and the lesson's metrics.

use std::sync::LazyLock;

use lectern_check::{OutageCause, Report};
use lectern_trace::*;
use lectern_types::{FrameIndex, Layer, MediaKind, MediaSet};

use crate::records::{Records, to_micros};

/// Station 0 is on air from about 5.5 s. Station 2 misses 10 s.
pub static LESSON_RUN: LazyLock<Records> = LazyLock::new(|| {
    Records::simulate_control(
        r#"
        duration_s = 42
        station_count = 3
        channel.profile = "clear"
        stations.is_recording = true
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio", "video", "screen"], screen = "generated:/ordinary" },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 12, stations = 2, action = "fade", link = "down", duration_s = 10 },
        ]"#,
    )
});

const MISSING_METRICS: [&str; 4] = [
    "lesson_audio_missing_percent",
    "lesson_video_missing_percent",
    "lesson_screen_missing_percent",
    "lesson_page_missing_count",
];

fn list_missing_metrics(report: &Report) -> [f64; 4] {
    MISSING_METRICS.map(|name| report.get_metric(name).unwrap())
}

fn get_stored_ranges(records: &mut Records, station: StationIndex) -> &mut Vec<StoredRange> {
    let mut events = records.runner.iter_mut().map(|record| &mut record.event);
    let ranges = events.find_map(|event| match event {
        RunnerEvent::StoredLesson(process, ranges) if process.station == station => Some(ranges),
        _ => None,
    });
    ranges.unwrap()
}

fn iter_appended_records(
    records: &mut Records,
) -> impl Iterator<Item = (Micros, &mut AppendedRecord)> {
    (records.get_log(0).iter_mut()).filter_map(|record| match &mut record.event {
        StationEvent::LessonRecord(appended) => Some((record.time, &mut **appended)),
        _ => None,
    })
}

/// Returns the run with `alter` applied to the first record of a `kind` frame after 20 s.
fn alter_frame_record(kind: MediaKind, alter: impl FnOnce(&mut AppendedRecord)) -> Records {
    let mut records = LESSON_RUN.clone();
    let entry = iter_appended_records(&mut records).find(|(time, record)| {
        *time > 20 * SECOND
            && matches!(record.content, AppendedContent::Frame(other, ..) if other == kind)
    });
    alter(entry.unwrap().1);
    records
}

#[test]
fn repaired_outage_leaves_nothing_missing_and_has_its_times() {
    let report = LESSON_RUN.assert_passes();
    assert!(report.promises["lesson_integrity"].checked > 4 * 3400);
    assert_eq!(list_missing_metrics(&report), [0.0; 4]);
    let [outage] = &report.lesson_outages[..] else {
        panic!("{:?}", report.lesson_outages)
    };
    assert_eq!(
        (
            outage.station,
            outage.cause,
            outage.start_s,
            outage.length_s
        ),
        (2, OutageCause::Downlink, 12.0, 10.0)
    );
    // One slot cannot repeat the missed bytes in less time.
    let min_s = 8.0 * outage.missed_bytes as f64 / 5e6;
    assert!(min_s > 1.0 && outage.stored_s > Some(min_s), "{outage:?}");
    assert!(outage.playable_s > Some(0.0) && outage.playable_s < outage.stored_s);
}

#[test]
fn live_metrics_count_a_long_fade_only_without_their_prefix() {
    let report = LESSON_RUN.assert_passes();
    assert!(report.get_metric("audio_loss_percent") > Some(10.0));
    assert_eq!(
        report.get_metric("outside_outage_audio_loss_percent"),
        Some(0.0)
    );
    assert!(report.get_metric("screen_delay_p99_ms") > Some(2000.0));
    assert!(report.get_metric("outside_outage_screen_delay_p99_ms") < Some(1000.0));
}

#[test]
fn repair_times_follow_from_when_each_record_was_held() {
    let mut records = LESSON_RUN.clone();
    let appended = Vec::from_iter(iter_appended_records(&mut records).map(|(_, record)| *record));
    (records.get_log(2)).retain(|record| !matches!(record.event, StationEvent::LessonRanges(..)));
    for record in appended {
        let time_s = if record.log.layer == Layer::Base {
            25.5
        } else {
            30.5
        };
        let range = record.offset..record.offset + u64::from(record.byte_count);
        let held = HeldRange {
            range,
            age: 500 * MILLISECOND,
        };
        let event = StationEvent::LessonRanges(record.log, vec![held]);
        records.add_station_event(2, to_micros(time_s), event);
    }
    let outage = &records.build_report().lesson_outages[0];
    assert_eq!((outage.playable_s, outage.stored_s), (Some(3.0), Some(8.0)));
}

#[test]
fn what_a_station_reports_but_its_disk_lacks_is_missing() {
    let mut records = LESSON_RUN.clone();
    get_stored_ranges(&mut records, 2).retain(|stored| stored.log.layer != Layer::Camera);
    let report = records.assert_passes();
    assert_eq!(list_missing_metrics(&report), [0.0, 33.3333, 0.0, 0.0]);
    assert_eq!(
        report.get_metric("lesson_unrepaired_outage_count"),
        Some(1.0)
    );
    assert_eq!(report.lesson_outages[0].stored_s, None);

    get_stored_ranges(&mut records, 2).clear();
    // The first page, and the turns at 10, 15, 20, 25, 30 and 35 s.
    assert_eq!(
        list_missing_metrics(&records.build_report()),
        [33.3333, 33.3333, 33.3333, 7.0]
    );
}

#[test]
fn captures_that_the_speaker_left_out_of_its_log_are_missing() {
    let mut records = LESSON_RUN.clone();
    let event = StationEvent::SkippedCapture {
        kind: MediaKind::Video,
        capture_time: 30 * SECOND,
    };
    records.add_station_event(0, 30 * SECOND, event);
    assert!(
        records
            .build_report()
            .get_metric("lesson_video_missing_percent")
            > Some(0.0)
    );
}

#[test]
fn changed_or_unreadable_stored_bytes_violate_the_promise_and_count_as_missing() {
    for alter_hash in [|hash: Option<u32>| hash.map(|hash| hash ^ 1), |_| None] {
        let mut records = LESSON_RUN.clone();
        let stored = &mut get_stored_ranges(&mut records, 1)[0];
        stored.hash = alter_hash(stored.hash);
        records.assert_violation("lesson_integrity", "station 1 stored the bytes 0..");
        assert!(list_missing_metrics(&records.build_report())[0] > 33.0);
    }
}

#[test]
fn stored_bytes_that_no_speaker_appended_violate_the_promise() {
    let alterations: [fn(&mut StoredRange); 3] = [
        |stored| stored.range.end += 1,
        |stored| stored.range = stored.range.end..stored.range.end + 100,
        |stored| stored.log.turn.epoch += 1,
    ];
    for alter in alterations {
        let mut records = LESSON_RUN.clone();
        alter(get_stored_ranges(&mut records, 1).last_mut().unwrap());
        records.assert_violation("lesson_integrity", "not records that a speaker appended");
    }
}

#[test]
fn record_that_differs_from_the_input_violates_the_promise() {
    for kind in MediaKind::ALL {
        let records = alter_frame_record(kind, |record| {
            if let AppendedContent::Frame(_, _, hash) = &mut record.content {
                *hash ^= 1;
            }
        });
        records.assert_violation("lesson_integrity", "its input delivered other content");
    }
}

#[test]
fn page_that_was_never_shown_violates_the_promise() {
    let records = alter_frame_record(MediaKind::Screen, |record| {
        record.content = AppendedContent::Frame(MediaKind::Screen, FrameIndex(1 << 20), 0)
    });
    records.assert_violation("lesson_integrity", "no page turn showed it");
}

#[test]
fn reused_offset_violates_the_promise() {
    let records = alter_frame_record(MediaKind::Audio, |record| record.offset -= 1);
    records.assert_violation("lesson_integrity", "that offset had been used");
}

#[test]
fn record_after_a_mute_or_a_release_violates_the_promise() {
    let without_audio = MediaSet::from_iter([MediaKind::Video, MediaKind::Screen]);
    for command in [
        CommandSummary::RequestFloor(without_audio),
        CommandSummary::ReleaseFloor,
    ] {
        let mut records = LESSON_RUN.clone();
        records.add_command(0, 39.98, command);
        records.assert_violation("lesson_integrity", "muted that source or released the slot");
    }
}

#[test]
fn audio_from_before_its_user_unmuted_violates_the_promise() {
    let mut records = LESSON_RUN.clone();
    let mut events = records
        .get_log(0)
        .iter_mut()
        .map(|record| &mut record.event);
    let first_input = events.find_map(|event| match event {
        StationEvent::Input(input) if input.kind == MediaKind::Audio => Some(input),
        _ => None,
    });
    first_input.unwrap().capture_time = -SECOND;
    records.assert_violation(
        "lesson_integrity",
        "captured before its user asked to be heard",
    );
}

#[test]
fn only_a_repairer_or_a_recording_speaker_may_transmit_without_a_request() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 30
        station_count = 3
        channel.profile = "clear"
        stations.is_recording = true
        stations.repairer = 1
        event = [{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }]"#,
    );
    records.get_run_info().repairers = vec![2];
    records.assert_violation("silent_receivers", "had not asked for the floor");
}

#[test]
fn delivery_of_what_followed_a_missed_request_violates_the_promise() {
    let mut records =
        Records::simulate_control(include_str!("../../scenarios/lesson/guest-outage.toml"));
    let report = records.build_report();
    let guest_tenure = report.tenures.iter().find(|tenure| tenure.station == 1);
    let slot = guest_tenure.unwrap().slot.unwrap();
    records.add_command(0, 22.0, CommandSummary::AskSpeaker(slot));
    records.assert_violation("lesson_integrity", "missed the presenter's request");
}

#[test]
fn time_for_which_an_uplink_outage_took_a_speaker_off_the_air_is_missing() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 62
        station_count = 2
        channel.profile = "clear"
        stations.is_recording = true
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
          { at_s = 20, stations = 0, action = "cut", link = "up", duration_s = 17 },
          { at_s = 21, stations = 0, action = "release_floor" },
        ]"#,
    );
    let read_missing_percent = |records: &Records| {
        let report = records.build_report();
        report.get_metric("lesson_audio_missing_percent").unwrap()
    };
    assert_eq!(read_missing_percent(&records), 0.0);
    records.runner.retain(|record| {
        !matches!(
            record.event,
            RunnerEvent::Command {
                command: CommandSummary::ReleaseFloor,
                ..
            }
        )
    });
    // 16 s beside the 15.4 s from the win.
    let percent = read_missing_percent(&records);
    assert!((50.0..52.0).contains(&percent), "{percent}%");
}
