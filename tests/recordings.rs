//! The checker's measurement of recordings, on real processes.

mod support;

use lectern_trace::scenario::Scenario;
use support::run::ScenarioRun;

/// Plays a speaker's sound to a recording listener that has one fade of `fade_s` from `start_s` on, and is then killed.
fn record_through_fade(start_s: f64, fade_s: f64) -> ScenarioRun {
    let text = format!(
        r#"
        duration_s = 20
        station_count = 2
        channel.profile = "clear"
        stations.is_recording = true
        event = [
          {{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }},
          {{ at_s = {start_s}, stations = 1, action = "fade", link = "down", duration_s = {fade_s} }},
          {{ at_s = 18, stations = 1, action = "kill" }},
        ]"#
    );
    ScenarioRun::assert_passes(&Scenario::parse(&text).unwrap())
}

#[test]
fn recording_has_the_audio_that_was_repaired_too_late_to_play() {
    let run = record_through_fade(12.0, 0.4);
    assert!(run.read_metric("audio_loss_percent") > 1.0);
    assert_eq!(run.read_metric("recording_audio_loss_percent"), 0.0);
    let kill_loss_ms = run.read_metric("recording_kill_loss_max_ms");
    assert!(
        (270.0..=2000.0).contains(&kill_loss_ms),
        "{kill_loss_ms} ms"
    );
}

#[test]
fn fade_that_outlasts_every_copy_is_repaired_in_the_recording() {
    let run = record_through_fade(12.0, 2.0);
    assert!(run.read_metric("audio_loss_percent") > 6.0);
    assert_eq!(run.read_metric("recording_audio_loss_percent"), 0.0);
}

#[test]
fn fade_that_lasts_until_the_kill_is_missing_from_the_recording() {
    let loss_percent = record_through_fade(14.0, 4.0).read_metric("recording_audio_loss_percent");
    // About 2.3 s of the 16 s that are measured at the two stations.
    assert!((10.0..19.0).contains(&loss_percent), "{loss_percent}%");
}
