//! Stored files, and the slots that are held for files.

use std::sync::LazyLock;
use std::time::Duration;

use lectern_trace::{CommandSummary, RunnerEvent};

use crate::records::Records;

pub static FILE_RUN: LazyLock<Records> = LazyLock::new(|| {
    Records::simulate_control(
        r#"
        duration_s = 30
        station_count = 2
        channel.profile = "clear"
        event = [{ at_s = 1, stations = 0, action = "send_file", bytes = 100000, repeat_s = 12 }]"#,
    )
});

fn alter_events(mut records: Records, mut alter_event: impl FnMut(&mut RunnerEvent)) -> Records {
    records
        .runner
        .iter_mut()
        .for_each(|record| alter_event(&mut record.event));
    records
}

#[test]
fn file_is_no_control_traffic_and_its_grant_may_release_itself() {
    let report = FILE_RUN.assert_passes();
    assert!(report.get_metric("control_percent_max") < Some(1.0));
    assert_eq!(report.get_metric("file_missing_count"), Some(0.0));
}

#[test]
fn damaged_file_violates_file_transfer_and_counts_as_missing() {
    let records = alter_events(FILE_RUN.clone(), |event| {
        if let RunnerEvent::FileStored {
            station: 1, file, ..
        } = event
        {
            *file = None;
        }
    });
    records.assert_violation("file_transfer", "damaged");
    let report = records.build_report();
    assert_eq!(report.get_metric("file_missing_count"), Some(1.0));
    assert_eq!(report.get_metric("file_rate_min_kbps"), Some(0.0));
}

/// Returns the run as if its user had asked for a repeat time of only 2 s.
fn shorten_repeat(records: Records) -> Records {
    alter_events(records, |event| {
        if let RunnerEvent::Command {
            command: CommandSummary::SendFile(_, repeat),
            ..
        } = event
        {
            *repeat = Some(Duration::from_secs(2));
        }
    })
}

fn assert_repeat_is_too_long(records: Records) {
    shorten_repeat(records).assert_violation("silent_receivers", "over 5 s after");
}

#[test]
fn sending_past_the_repeat_time_violates_silent_receivers() {
    assert_repeat_is_too_long(FILE_RUN.clone());
}

#[test]
fn neither_a_camera_nor_a_long_first_pass_excuses_sending_past_the_repeat_time() {
    for (duration_s, bytes, release_s) in [(55, 5_000_000, 25), (90, 20_000_000, 22)] {
        assert_repeat_is_too_long(Records::simulate_control(&format!(
            r#"
            duration_s = {duration_s}
            station_count = 2
            channel.profile = "clear"
            event = [
              {{ at_s = 0, stations = 0, action = "send_file", bytes = {bytes}, repeat_s = 22 }},
              {{ at_s = 18, stations = 0, action = "request_floor", media = ["video"] }},
              {{ at_s = 20, stations = 1, action = "request_floor", media = ["audio"] }},
              {{ at_s = {release_s}, stations = 0, action = "release_floor" }},
            ]"#
        )));
    }
}

#[test]
fn outages_do_not_excuse_sending_past_the_repeat_time() {
    for (first_cut_s, cut_duration_s) in [(0, 1.2), (23, 0.6), (55, 1.2)] {
        let cuts = String::from_iter((0..6).map(|index| {
            let at_s = first_cut_s + 2 * index;
            format!(
                r#"{{ at_s = {at_s}, stations = 0, action = "cut", link = "up", duration_s = {cut_duration_s} }},"#
            )
        }));
        let records = Records::simulate_control(&format!(
            r#"
            duration_s = 70
            station_count = 2
            channel.profile = "clear"
            event = [{cuts} {{ at_s = 14, stations = 0, action = "send_file", bytes = 100000, repeat_s = 14 }}]"#
        ));
        records.assert_passes();
        assert_repeat_is_too_long(records);
    }
}

#[test]
fn keeping_the_last_slot_for_a_file_violates_file_transfer() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 20
        station_count = 4
        channel.profile = "clear"
        event = [
          { at_s = 0, stations = "0-3", action = "request_floor", media = ["audio"] },
          { at_s = 1, stations = 0, action = "send_file", bytes = 100000 },
        ]"#,
    );
    records.assert_passes();
    records.runner.retain(|record| {
        !matches!(
            record.event,
            RunnerEvent::Command {
                station: 0,
                command: CommandSummary::RequestFloor(_),
                ..
            }
        )
    });
    records.assert_violation("file_transfer", "kept its slot");
}

#[test]
fn only_missing_echoes_excuse_a_repeat_of_a_tenth_of_the_first_pass() {
    // The first pass takes about 170 s.
    let mut records = Records::simulate_control(
        r#"
        duration_s = 210
        station_count = 2
        channel = { profile = "clear", slot_rate_kbps = 2500 }
        event = [{ at_s = 0, stations = 0, action = "send_file", bytes = 38_000_000, repeat_s = 14 }]"#,
    );
    assert_repeat_is_too_long(records.clone());
    records.lose_packets(0, 20.0..50.0);
    assert!(!shorten_repeat(records).is_violated("silent_receivers"));
}
