//! `floor_progress` excuses the slot of a silent presenter, and nothing more.

use lectern_trace::CommandSummary;
use lectern_types::MediaSet;

use crate::records::Records;

/// Station 0 presents in one of four held slots, `events` follow, and station 4 asks in vain from `request_s`.
fn simulate_unserved_request(duration_s: u32, events: &str, request_s: f64) -> Records {
    let mut records = Records::simulate_control(&format!(
        r#"
        duration_s = {duration_s}
        station_count = 5
        channel.profile = "clear"
        event = [
          {{ at_s = 0, stations = "0-3", action = "request_floor", media = [] }},
          {{ at_s = 0, stations = 0, action = "request_presenter" }},
          {{ at_s = 1, stations = 4, action = "request_floor", media = [] }},
          {{ at_s = 1.001, stations = 4, action = "release_floor" }},
          {events}
        ]"#
    ));
    records.add_command(
        4,
        request_s,
        CommandSummary::RequestFloor(MediaSet::default()),
    );
    records
}

const KILL: &str = r#"{ at_s = 14, stations = 0, action = "kill" },"#;

#[test]
fn only_the_last_free_slot_of_a_presenter_that_fell_silent_is_excused() {
    for (events, is_violated) in [
        (KILL, false),
        (r#"{ at_s = 14, stations = 1, action = "kill" },"#, true),
        (
            r#"{ at_s = 14, stations = 0, action = "release_floor" },"#,
            true,
        ),
        (
            &format!(r#"{{ at_s = 13, stations = 0, action = "release_presenter" }}, {KILL}"#),
            true,
        ),
        (
            &format!(r#"{KILL} {{ at_s = 15, stations = 1, action = "release_floor" }},"#),
            true,
        ),
        (
            &format!(
                r#"{KILL} {{ at_s = 15, stations = 1, action = "request_presenter" }},
                {{ at_s = 22, stations = 1, action = "release_presenter" }},"#
            ),
            true,
        ),
    ] {
        let records = simulate_unserved_request(36, events, 23.0);
        assert_eq!(
            records.is_violated("floor_progress"),
            is_violated,
            "{events}"
        );
    }
}

#[test]
fn station_that_also_asks_for_the_role_is_not_excused() {
    let mut records = simulate_unserved_request(36, KILL, 23.0);
    records.add_command(4, 23.0, CommandSummary::RequestPresenter);
    assert!(records.is_violated("floor_progress"));
}

#[test]
fn slot_is_excused_for_10_minutes() {
    for (duration_s, is_violated) in [(623, false), (625, true)] {
        let records = simulate_unserved_request(duration_s, KILL, 23.0);
        assert_eq!(
            records.is_violated("floor_progress"),
            is_violated,
            "{duration_s} s"
        );
    }
}
