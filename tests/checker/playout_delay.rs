//! Promises and losses are judged by the playout delay that each user had chosen.

use std::time::Duration;

use lectern_trace::{CommandSummary, MILLISECOND};
use lectern_types::MediaKind;

use crate::ideal_run::build_ideal_run;
use crate::metrics::assert_metrics;
use crate::records::{Records, is_output, to_micros};

fn choose_delay(records: &mut Records, time_s: f64, delay_ms: u64) {
    records.add_command(
        1,
        time_s,
        CommandSummary::SetPlayoutDelay(Duration::from_millis(delay_ms)),
    );
}

/// From 10 s station 1 outputs audio and video 600 ms later. At `end_s` it skips the delayed frames.
fn build_delayed_run(end_s: f64) -> Records {
    let mut records = build_ideal_run();
    let span = to_micros(10.0)..to_micros(end_s);
    records.get_log(1).retain_mut(|record| {
        let is_timed = is_output(record, MediaKind::Audio) || is_output(record, MediaKind::Video);
        if !is_timed || !span.contains(&record.time) {
            return true;
        }
        record.time += 600 * MILLISECOND;
        span.contains(&record.time)
    });
    records
}

fn build_commanded_run(end_s: f64) -> Records {
    let mut records = build_delayed_run(end_s);
    choose_delay(&mut records, 10.0, 1000);
    choose_delay(&mut records, 20.0, 400);
    records
}

#[test]
fn chosen_delay_applies_and_frames_skipped_to_shorten_it_are_not_lost() {
    let records = build_commanded_run(20.0);
    records.assert_passes();
    assert_metrics(
        &records,
        &[("audio_loss_percent", 0.0), ("video_loss_percent", 0.0)],
    );
}

#[test]
fn longer_delay_that_no_user_chose_is_a_violation() {
    let records = build_delayed_run(20.0);
    records.assert_violation("audio_playout", "limit: 400 ms");
    assert!(records.is_violated("media_continuity"));
}

#[test]
fn longer_delay_after_the_user_shortened_it_is_a_violation() {
    let records = build_commanded_run(21.0);
    records.assert_violation("audio_playout", "limit: 400 ms");
    assert!(records.is_violated("media_continuity"));
}

#[test]
fn audio_later_than_the_chosen_delay_is_a_violation() {
    let mut records = build_delayed_run(30.0);
    choose_delay(&mut records, 10.0, 989);
    records.assert_violation("audio_playout", "limit: 989 ms");
}

#[test]
fn skipping_more_frames_than_the_change_requires_is_a_violation() {
    let mut records = build_commanded_run(20.0);
    records.remove_outputs(1, MediaKind::Audio, 19.9, 20.1);
    records.assert_violation("media_continuity", "280 of the 300 frames");
}

#[test]
fn audio_loss_is_reported_for_each_delay() {
    let mut records = build_commanded_run(20.0);
    records.remove_outputs(1, MediaKind::Audio, 15.0, 15.1);
    // The frames captured from 9.6 s to 19 s are due under the longer delay.
    assert_metrics(
        &records,
        &[
            ("audio_loss_at_400_ms_percent", 0.0),
            ("audio_loss_at_1000_ms_percent", 1000.0 / 941.0),
        ],
    );
}

#[test]
fn simulated_station_changes_its_delay_without_loss() {
    let records = Records::simulate_control(
        r#"duration_s = 22
        station_count = 2
        channel = { profile = "clear" }
        event = [{ at_s = 0, stations = 0, action = "request_floor" },
            { at_s = 12, stations = 1, action = "set_playout_delay", playout_delay_ms = 1000 },
            { at_s = 17, stations = 1, action = "set_playout_delay", playout_delay_ms = 400 }]"#,
    );
    assert_metrics(&records, &[("audio_loss_at_1000_ms_percent", 0.0)]);
}
