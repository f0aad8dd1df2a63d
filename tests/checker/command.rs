//! `lectern check` and the files that it writes.

use std::fs;
use std::path::Path;

use lectern_trace::{BUS_LOG_FILE_NAME, RunnerEvent};
use lectern_types::MediaKind;
use serde_json::Value;
use tempfile::TempDir;

use crate::ideal_run::build_ideal_run;
use crate::records::Records;
use crate::support::create_command;

const REQUIRED_METRICS: &str = "screen_delay_p50_ms screen_delay_p99_ms screen_delay_max_ms screen_psnr_db \
    screen_psnr_min_db audio_loss_percent audio_loss_floor_percent video_loss_percent video_freeze_p99_ms \
    video_psnr_db audio_kbps video_kbps screen_kbps join_p99_ms join_max_ms agreement_max_ms \
    floor_access_p50_ms floor_access_p99_ms floor_access_cold_max_ms grant_count control_percent_mean \
    control_percent_max station_cpu_percent station_rss_mib bus_cpu_cores bus_lateness_p99_ms \
    unplanned_drop_count question_delay_p50_ms question_delay_max_ms";

fn save_records(records: &Records) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    records.to_evidence().save(directory.path()).unwrap();
    directory
}

#[track_caller]
fn assert_check_result(directory: &Path, expected_status: i32, expected_text: &str) {
    let output = create_command("check").arg(directory).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{text}");
    assert!(text.contains(expected_text), "{text}");
}

#[test]
fn passing_run_exits_with_0_and_lists_every_metric() {
    let directory = save_records(&build_ideal_run());
    assert_check_result(directory.path(), 0, "PASSED");
    let report: Value =
        serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["passed"], true);
    assert_eq!(report["station_count"], 3);
    assert_eq!(
        report["promises"]["late_join"],
        serde_json::json!({"checked": 9, "excused": 0, "violations": 0})
    );
    for name in REQUIRED_METRICS.split_whitespace() {
        assert!(report["metrics"].get(name).is_some(), "{name} is missing");
    }
}

#[test]
fn violation_exits_with_1_and_the_page_escapes_user_text() {
    let mut records = build_ideal_run();
    let markup = "<script>alert(1)</script>".to_owned();
    records.get_run_info().title = markup.clone();
    records.add_runner_event(
        5.0,
        RunnerEvent::Refusal {
            station: 1,
            action: "set_focus".to_owned(),
            reason: markup,
        },
    );
    records.remove_outputs(1, MediaKind::Screen, 10.0, 20.0);
    let directory = save_records(&records);
    assert_check_result(directory.path(), 1, "FAILED: screen_freshness");
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("was stale at station 1") && page.contains("set_focus"));
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
}

#[test]
fn dump_prints_each_record_as_a_line_of_json() {
    let records = build_ideal_run();
    let directory = save_records(&records);
    let logs = [
        (
            "bus.trace",
            records.bus.len(),
            "/Packet/send_time",
            1_000_000,
        ),
        (
            "runner.trace",
            records.runner.len(),
            "/event/Start/station_count",
            3,
        ),
        (
            "stations/station-1-0.trace",
            records.stations[&1].len(),
            "/event/Heartbeat/local_drop_count",
            0,
        ),
    ];
    for (name, record_count, pointer, expected) in logs {
        let output = create_command("check")
            .arg(directory.path())
            .args(["--dump", name])
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        let values: Vec<Value> = text.lines().map(|line| line.parse().unwrap()).collect();
        assert_eq!(values.len(), record_count);
        assert_eq!(values[0].pointer(pointer), Some(&expected.into()));
    }
}

#[test]
fn unreadable_evidence_exits_with_2_and_names_the_cause() {
    let mut records = build_ideal_run();
    let directory = save_records(&records);
    assert_check_result(
        &directory.path().join("absent"),
        2,
        "cannot read the evidence in",
    );
    fs::write(directory.path().join(BUS_LOG_FILE_NAME), "not a log").unwrap();
    assert_check_result(directory.path(), 2, "cannot read the log of the bus");
    records.runner.clear();
    assert_check_result(
        save_records(&records).path(),
        2,
        "the run ended before time 0",
    );
}
