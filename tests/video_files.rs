//! Scenarios whose camera and screen are video files.

mod support;

use std::process::Command;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::RunnerEvent;
use lectern_trace::scenario::{CodecChoice, Scenario};
use support::run::{ScenarioRun, fit_to_host};
use tempfile::TempDir;

/// Returns a scenario in which station 0 plays a film of 20 pictures a second as its camera, and the
/// same with 5 changes a second as its screen. `suffix` continues the TOML text of its request.
fn create_scenario(suffix: &str) -> (Scenario, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    for (name, change_rate) in [("camera.mkv", 20), ("screen.mkv", 5)] {
        let arguments = format!(
            "-v error -f lavfi -i testsrc2=size=640x360:rate={change_rate}:duration=2,fps=20 -c:v ffv1 {name}"
        );
        let status = Command::new("ffmpeg")
            .args(arguments.split(' '))
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
    }
    let text = format!(
        r#"duration_s = 16
        station_count = 2
        channel = {{ profile = "clear" }}
        [[event]]
        at_s = 0
        stations = 0
        action = "request_floor"
        media = ["audio", "video", "screen"]
        camera = "camera.mkv"
        screen = "screen.mkv"
        {suffix}"#
    );
    let path = directory.path().join("scenario.toml");
    std::fs::write(&path, text).unwrap();
    (Scenario::load(&path).unwrap(), directory)
}

fn assert_files_are_measured(report: &Report) {
    assert!(report.passed, "{report}");
    assert_eq!(report.sources[0].content.camera, "camera.mkv");
    for kind in ["video", "screen"] {
        for name in ["psnr_db", "psnr_p5_db", "chroma_psnr_db"] {
            let psnr_db = report.sources[0].metrics[&format!("{kind}_{name}")];
            assert!((25.0..99.0).contains(&psnr_db.unwrap()), "{report}");
        }
    }
}

#[test]
fn simulator_loops_files_at_their_rate_and_is_deterministic() {
    let (scenario, _directory) = create_scenario("");
    let _cores = support::reserve_cores(2);
    let report = simulate_and_check(&scenario).unwrap();
    assert_files_are_measured(&report);
    assert_eq!(report.get_metric("screen_skip_percent"), Some(0.0));
    let measured_s = 16.0 - report.tenures[0].start_s - 3.3;
    let change_rate = report.distributions["screen_delay"].sample_count as f64 / 2.0 / measured_s;
    assert!((4.7..5.3).contains(&change_rate), "{change_rate}");
    assert_eq!(simulate_and_check(&scenario).unwrap(), report);
}

#[test]
fn runner_uploads_files_until_other_content_replaces_them() {
    let event =
        "[[event]]\nat_s = 12\nstations = 0\naction = 'set_screen'\nscreen = 'slides'\nslide_s = 1";
    let (scenario, _directory) = create_scenario(event);
    let run = ScenarioRun::assert_passes(&scenario);
    let report = Report::load(&run.get_output_directory()).unwrap();
    assert_files_are_measured(&report);
    assert_eq!(report.sources[0].content.screen, "screen.mkv+slides");
    let records = run.read_runner_log().into_iter();
    let change_count = records
        .filter(|record| record.event == RunnerEvent::ScreenChange(0))
        .count();
    assert!((59..=62).contains(&change_count), "{change_count}");
}

#[test]
fn outside_encoder_takes_files() {
    let (scenario, _directory) = create_scenario("input = 'mpegts'");
    let run = ScenarioRun::assert_passes(&fit_to_host(scenario));
    let report = Report::load(&run.get_output_directory()).unwrap();
    assert!(
        report.distributions["screen_delay"].sample_count > 40,
        "{report}"
    );
    assert!(run.read_metric("screen_psnr_db") > 30.0);
}

#[test]
fn file_that_is_no_video_is_refused_by_name() {
    let (scenario, directory) = create_scenario("");
    std::fs::write(directory.path().join("camera.mkv"), "text").unwrap();
    let message = simulate_and_check(&scenario).unwrap_err().to_string();
    assert!(
        message.contains("cannot decode") && message.contains("camera.mkv"),
        "{message}"
    );
}

#[test]
fn simulator_uses_the_selected_codec() {
    let (mut scenario, _directory) = create_scenario("");
    let _cores = support::reserve_cores(2);
    for (codec, expected_percent) in [(CodecChoice::Av1, 100.0), (CodecChoice::H264, 0.0)] {
        scenario.stations.codec = codec;
        let report = simulate_and_check(&scenario).unwrap();
        assert_files_are_measured(&report);
        assert_eq!(
            report.get_metric("video_av1_percent"),
            Some(expected_percent)
        );
    }
}

#[test]
fn av1_is_observed_as_received_and_as_transcoded() {
    let (mut scenario, _directory) = create_scenario("");
    scenario.stations.codec = CodecChoice::Av1;
    scenario.stations.transcoding_station = Some(1);
    let run = ScenarioRun::assert_passes(&scenario);
    assert_eq!(run.read_metric("video_av1_percent"), 100.0);
    assert!(run.read_metric("transcoding_video_psnr_db") > 35.0);
    assert!(run.read_metric("transcoding_skip_percent") < 20.0);
}
