//! `lectern pool`.

use lectern_trace::MILLISECOND;
use lectern_types::MediaKind;
use serde_json::Value;

use crate::ideal_run::build_ideal_run;
use crate::records::is_output;
use crate::report::run_lectern;

#[test]
fn pool_weighs_every_sample_equally_and_fails_if_a_run_failed() {
    // The first run has three receivers and no loss. The second has one, which lacks 1 s of audio
    // and shows every screen 100 ms later.
    let mut slow = build_ideal_run();
    for station in [0, 2] {
        slow.add_runner_event(0.0, lectern_trace::RunnerEvent::RemoteStation(station));
    }
    slow.remove_outputs(1, MediaKind::Audio, 10.0, 11.0);
    for record in slow.get_log(1) {
        if is_output(record, MediaKind::Screen) {
            record.time += 100 * MILLISECOND;
        }
    }
    let reports = [build_ideal_run().build_report(), slow.build_report()];
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (report, directory) in reports.iter().zip(&directories) {
        report.save(directory.path()).unwrap();
    }
    let paths = [
        directories[0].path(),
        &directories[1].path().join("report.json"),
    ];

    let (status, text) = run_lectern("pool", &paths, &["--json"]);
    let metrics = &text.parse::<Value>().unwrap()["metrics"];
    assert_eq!(status, 1);
    assert_eq!(metrics["screen_delay_p50_ms"], 500.0);
    assert_eq!(metrics["screen_delay_p99_ms"], 600.0);
    let expected_loss = reports[1].get_metric("audio_loss_percent").unwrap() / 4.0;
    assert!((metrics["audio_loss_percent"].as_f64().unwrap() - expected_loss).abs() < 1e-3);
    let (_, text) = run_lectern("pool", &paths, &[]);
    assert!(
        text.contains("ideal, seed 1: FAILED: media_continuity"),
        "{text}"
    );
    assert_eq!(run_lectern("pool", &paths[..1], &[]).0, 0);
}

#[test]
fn directory_without_a_report_exits_with_2_and_names_the_remedy() {
    let directory = tempfile::tempdir().unwrap();
    let (status, text) = run_lectern("pool", &[directory.path()], &[]);
    assert!(
        status == 2 && text.contains("`lectern check` writes one"),
        "{text}"
    );
}
