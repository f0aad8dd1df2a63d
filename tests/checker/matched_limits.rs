//! A violation is marked as a case of a limit only if no chain of packets could have prevented it.

use lectern_trace::{BusRecord, StationEvent};
use lectern_types::FloorView;

use crate::records::{Records, to_micros};

/// A cut from 12 to 16 s hides the last packets of station 0 from station 2.
fn simulate_hidden_end(events: &str) -> Records {
    Records::simulate_unchecked(&format!(
        r#"
        duration_s = 22
        station_count = 3
        channel = {{ profile = "clear" }}
        event = [
            {{ at_s = 0, stations = 0, action = "request_floor", media = ["audio"] }},
            {{ at_s = 12, stations = 2, action = "cut", duration_s = 4, link = "down" }},
            {events}
        ]
        "#
    ))
}

#[track_caller]
fn assert_limits(records: &Records, expected: &[Option<u8>]) {
    let report = records.build_report();
    let limits = Vec::from_iter(report.violations.iter().map(|violation| violation.limit));
    assert_eq!(limits, expected, "{report}");
    assert_eq!(report.get_failed_checks(), ["agreement"]);
}

const KILL: &str = r#"{ at_s = 15.5, stations = 0, action = "kill" },"#;
const SECOND_HOLDER: &str =
    r#"{ at_s = 8, stations = 1, action = "request_floor", media = ["audio"] },"#;

#[test]
fn omission_is_limit_1_if_no_station_that_knew_more_was_heard() {
    assert_limits(&simulate_hidden_end(KILL), &[Some(1)]);
}

#[test]
fn omission_is_no_limit_if_another_holder_could_have_told() {
    let mut records = simulate_hidden_end(&[SECOND_HOLDER, KILL].concat());
    records.assert_passes();
    let log = records.get_log(2);
    let view = log.iter().rev().find_map(|record| match &record.event {
        StationEvent::Floor(view) if record.time < to_micros(19.5) => Some((**view).clone()),
        _ => None,
    });
    let mut view = view.unwrap();
    view.slots[0] = FloorView::default().slots[0].clone();
    records.add_view(2, 19.6, view);
    assert_limits(&records, &[None]);

    // The same view is forced if that holder missed the same packets.
    for record in &mut records.bus {
        if let BusRecord::Packet(packet) = record
            && packet.sender == Some(0)
            && packet.send_time > to_micros(11.7)
        {
            packet.lost_by.push(1);
        }
    }
    assert_limits(&records, &[Some(1)]);
}

#[test]
fn former_holder_is_limit_2_unless_its_release_could_have_been_passed_on() {
    let release = r#"
        { at_s = 14, stations = 0, action = "release_floor" },
        { at_s = 14.5, stations = 0, action = "kill" },"#;
    let mut records = simulate_hidden_end(release);
    assert_limits(&records, &[Some(2)]);

    // Station 1 received the release, and its probes arrive before the violation.
    let request = r#"{ at_s = 16.5, stations = 1, action = "request_floor", media = [] },"#;
    records = simulate_hidden_end(&[release, request].concat());
    assert_limits(&records, &[None]);
}

#[test]
fn former_holder_is_no_limit_after_an_earlier_silence() {
    let events = r#"
        { at_s = 9, stations = 0, action = "cut", duration_s = 2.5, link = "up" },
        { at_s = 14, stations = 0, action = "release_floor" },
        { at_s = 14.5, stations = 0, action = "kill" },"#;
    assert_limits(&simulate_hidden_end(events), &[None]);
}

#[test]
fn expired_holder_is_no_limit_during_an_outage() {
    let events = r#"
        { at_s = 12, stations = 0, action = "release_floor" },
        { at_s = 12.1, stations = 0, action = "kill" },
        { at_s = 15, stations = 2, action = "cut", duration_s = 7, link = "down" },"#;
    let mut records = simulate_hidden_end(events);
    records.assert_passes();
    records.get_log(2).retain(|record| {
        record.time < to_micros(12.0) || !matches!(record.event, StationEvent::Floor(_))
    });
    assert_limits(&records, &[None]);
}
