//! Skipped screen changes, the worst frames, and the metrics of each content.

use lectern_check::Pool;
use lectern_trace::{MILLISECOND, RunnerEvent, StationEvent};
use lectern_types::{MediaKind, ScreenContent};

use crate::ideal_run::build_ideal_run;
use crate::metrics::assert_metrics;
use crate::records::{is_output, to_micros};

#[test]
fn screen_change_that_only_the_runner_logged_is_skipped_and_delayed() {
    let mut records = build_ideal_run();
    assert_metrics(&records, &[("screen_skip_percent", 0.0)]);
    records.add_runner_event(10.25, RunnerEvent::ScreenChange(0));
    // The last of the 27 changes has no successor that could have replaced it.
    assert_metrics(
        &records,
        &[
            ("screen_skip_percent", 100.0 / 26.0),
            ("screen_delay_p999_ms", 1250.0),
        ],
    );
}

#[test]
fn fifth_percentile_shows_blur_in_over_one_frame_of_twenty() {
    for (period, expected_db) in [(13, 25.0), (29, 40.0)] {
        let mut records = build_ideal_run();
        for record in records.get_log(0) {
            if let StationEvent::Psnr {
                rtp_timestamp,
                psnr_db,
                ..
            } = &mut record.event
                && *rtp_timestamp % period == 0
            {
                *psnr_db = 25.0;
            }
        }
        assert_metrics(
            &records,
            &[
                ("video_psnr_p5_db", expected_db),
                ("screen_psnr_p5_db", expected_db),
            ],
        );
    }
}

#[test]
fn chroma_psnr_is_the_mean_of_the_measured_frames() {
    let mut records = build_ideal_run();
    for (kind, rtp_timestamp, psnr_db) in [
        (MediaKind::Video, 100, 30.0),
        (MediaKind::Video, 101, 32.0),
        (MediaKind::Screen, 5, 35.0),
    ] {
        records.add_station_event(
            0,
            to_micros(10.0),
            StationEvent::ChromaPsnr {
                kind,
                rtp_timestamp,
                psnr_db,
            },
        );
    }
    assert_metrics(
        &records,
        &[
            ("video_chroma_psnr_db", 31.0),
            ("screen_chroma_psnr_db", 35.0),
        ],
    );
}

#[test]
fn pool_separates_contents_and_joins_a_group() {
    let reports = [
        ("a/film_1.mp4", 0),
        ("a/film_2.mp4", 100),
        ("a/map.mp4", 200),
    ]
    .map(|(path, added_ms)| {
        let mut records = build_ideal_run();
        let settings = ScreenContent::Directory(path.into()).into();
        records.add_runner_event(0.0, RunnerEvent::from_screen_settings(0, &settings));
        for record in records
            .get_log(1)
            .iter_mut()
            .filter(|record| is_output(record, MediaKind::Screen))
        {
            record.time += added_ms * MILLISECOND;
        }
        records.build_report()
    });
    let mut pool = Pool::new(&reports);
    assert!(pool.add_group(&reports, "film_"));
    for (label, expected_ms) in [
        ("screen film_1.mp4, camera generated", 500.0),
        ("screen map.mp4, camera generated", 700.0),
        ("group film_", 600.0),
    ] {
        assert_eq!(
            pool.sources[label]["screen_delay_p99_ms"],
            Some(expected_ms)
        );
    }
    assert!(!pool.add_group(&reports, "absent"));
}
