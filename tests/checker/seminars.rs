//! Replies, titles, poll phases and accepted questions, and the absence of an ended seminar's entries.

use std::sync::LazyLock;

use lectern_trace::*;
use lectern_types::SeminarId;
use lectern_wire::PacketKind;

use crate::ideal_run::build_packet;
use crate::records::Records;

const SUCCESSOR: StationIndex = 2;
const LISTENER: StationIndex = 3;

/// Station 0 presents with a title, a reply to station 1, another question and a published poll.
fn build_scenario(duration_s: u32, later_events: &str) -> String {
    format!(
        r#"
        duration_s = {duration_s}
        station_count = 4
        channel.profile = "clear"
        event = [
          {{ at_s = 0, stations = 0, action = "request_floor", media = [] }},
          {{ at_s = 0, stations = 0, action = "request_presenter" }},
          {{ at_s = 8, stations = 0, action = "set_description", bytes = 20 }},
          {{ at_s = 8, stations = 0, action = "open_poll" }},
          {{ at_s = 8, stations = 1, action = "ask_question", bytes = 10 }},
          {{ at_s = 11, stations = 0, action = "reply_to_question" }},
          {{ at_s = 11, stations = 1, action = "ask_question", bytes = 20 }},
          {{ at_s = 12, stations = 0, action = "set_poll_phase", phase = "published" }},
          {later_events}
        ]"#
    )
}

fn build_role_events(time_s: u32) -> String {
    format!(
        r#"{{ at_s = {time_s}, stations = 2, action = "request_floor", media = [] }},
           {{ at_s = {time_s}, stations = 2, action = "request_presenter" }},"#
    )
}

static CRASH_RUN: LazyLock<Records> = LazyLock::new(|| {
    let kill = r#"{ at_s = 20, stations = 0, action = "kill" },"#;
    Records::simulate_control(&build_scenario(70, &(build_role_events(21) + kill)))
});

/// Makes `station` show its first reply again from `time_s` on.
fn repeat_reply(records: &mut Records, station: StationIndex, time_s: Micros) {
    let mut events = records.get_log(station).iter().map(|record| &record.event);
    let event = events
        .find(|event| matches!(event, StationEvent::Replies(shown) if !shown.reply_ids.is_empty()));
    let event = event.unwrap().clone();
    records.add_station_event(station, time_s * SECOND, event);
}

/// Applies `change` to what `station` shows of its seminar from `time_s` on.
fn change_seminar(
    records: &mut Records,
    station: StationIndex,
    time_s: Micros,
    change: impl Fn(&mut SeminarSummary),
) {
    let logs = records.stations.iter_mut();
    let logs = logs.filter(|(id, _)| **id == station);
    let mut last_event = None;
    for record in logs.flat_map(|(_, log)| log) {
        if let StationEvent::Seminar(shown) = &mut record.event {
            match record.time < time_s * SECOND {
                true => last_event = Some(shown.clone()),
                false => change(shown),
            }
        }
    }
    let mut shown = last_event.unwrap();
    change(&mut shown);
    records.add_station_event(station, time_s * SECOND, StationEvent::Seminar(shown));
}

/// Makes the successor present the first seminar from `time_s` on.
fn continue_first_seminar(records: &mut Records, time_s: Micros) {
    let first_id = records
        .get_log(0)
        .iter()
        .find_map(|record| match &record.event {
            StationEvent::Seminar(shown) => shown.id,
            _ => None,
        });
    change_seminar(records, SUCCESSOR, time_s, |shown| {
        (shown.id, shown.draft_id, shown.ended_id) = (first_id, None, None)
    });
}

#[test]
fn successor_and_listener_must_keep_the_reply_the_title_and_the_poll() {
    for (station, subject) in [(SUCCESSOR, ") lacked"), (LISTENER, "station 3 lacked")] {
        let mut records = CRASH_RUN.clone();
        records.add_station_event(station, 35 * SECOND, StationEvent::Replies(Box::default()));
        change_seminar(&mut records, station, 35, |shown| shown.poll = None);
        for object in ["the reply", "the title", "the poll"] {
            records.assert_violation("poll_tally", &format!("{subject} {object}"));
        }
    }
}

#[test]
fn reply_must_not_enter_the_next_seminar() {
    let release = r#"{ at_s = 22, stations = 0, action = "release_floor" },"#;
    for (end, role_time_s) in [
        (
            r#"{ at_s = 20, stations = 0, action = "end_seminar" },"#,
            24,
        ),
        ("", 75),
    ] {
        let events = build_role_events(role_time_s) + end + release;
        let control = Records::simulate_control(&build_scenario(120, &events));
        for (station, subject) in [(SUCCESSOR, ") showed"), (LISTENER, "station 3 showed")] {
            let mut records = control.clone();
            repeat_reply(&mut records, station, 90);
            records.assert_violation("poll_tally", &format!("{subject} the reply"));
            records.assert_violation("poll_tally", "of another");
        }
    }
}

#[test]
fn witness_owes_the_end_to_a_presenter_that_missed_the_end() {
    let events = r#"
        { at_s = 18, stations = 2, action = "cut", duration_s = 8 },
        { at_s = 20, stations = 0, action = "end_seminar" },
        { at_s = 22, stations = 0, action = "release_floor" },"#;
    let mut records =
        Records::simulate_control(&build_scenario(90, &(build_role_events(27) + events)));
    continue_first_seminar(&mut records, 27);
    records.assert_violation("poll_tally", "a seminar whose end station 0 had had");
}

#[test]
fn presenter_must_not_continue_a_seminar_that_it_heard_time_out() {
    let events =
        build_role_events(75) + r#"{ at_s = 22, stations = 0, action = "release_floor" },"#;
    let mut records = Records::simulate_control(&build_scenario(120, &events));
    continue_first_seminar(&mut records, 75);
    records.assert_violation("poll_tally", "continued a seminar that had timed out");
}

#[test]
fn successor_must_continue_a_seminar_that_it_heard_running() {
    let mut records = CRASH_RUN.clone();
    change_seminar(&mut records, SUCCESSOR, 21, |shown| {
        shown.id = Some(SeminarId(1))
    });
    records.assert_violation("poll_tally", "did not continue the running seminar");
}

#[test]
fn question_from_after_a_timeout_must_reach_the_next_presenter() {
    let events = r#"
        { at_s = 20, stations = 0, action = "kill" },
        { at_s = 990, stations = 1, action = "ask_question", bytes = 30 },"#;
    let mut records =
        Records::simulate_control(&build_scenario(1050, &(build_role_events(1000) + events)));
    remove_questions(&mut records, 1000);
    records.assert_violation("poll_tally", "lacked the question");
}

/// Makes no station show a question after `time_s`.
fn remove_questions(records: &mut Records, time_s: Micros) {
    for record in records.stations.values_mut().flatten() {
        if let StationEvent::State(state) = &mut record.event
            && record.time > time_s * SECOND
        {
            (state.questions, state.own_questions) = Default::default();
        }
    }
}

#[test]
fn undelivered_question_is_owed_after_an_outage_of_any_length() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 1020
        station_count = 2
        channel.profile = "clear"
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = [] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 15, stations = 1, action = "cut", link = "up", duration_s = 955 },
          { at_s = 16, stations = 1, action = "ask_question", bytes = 10 },
          { at_s = 20, stations = 1, action = "cut", link = "down", duration_s = 950 },
        ]"#,
    );
    remove_questions(&mut records, 970);
    records.assert_violation("poll_tally", "lacked the question");
}

#[test]
fn timeout_does_not_excuse_a_question_that_waits_for_a_presenter() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 1020
        station_count = 2
        channel.profile = "clear"
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = [] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 20, stations = 1, action = "cut", duration_s = 970 },
          { at_s = 40, stations = 1, action = "ask_question", bytes = 30 },
          { at_s = 988, stations = 0, action = "kill" },
          { at_s = 995, stations = 1, action = "request_floor", media = [] },
          { at_s = 995, stations = 1, action = "request_presenter" },
        ]"#,
    );
    remove_questions(&mut records, 990);
    records.assert_violation("poll_tally", "lacked the question");
}

/// Only the successor survives, and it is cut off for `cut_s` while the seminar goes on.
fn simulate_cut(cut_s: u32) -> Records {
    let events = format!(
        r#"{{ at_s = 20, stations = 1, action = "kill" }},
           {{ at_s = 20, stations = 2, action = "cut", duration_s = {cut_s} }},
           {{ at_s = {}, stations = 0, action = "kill" }},"#,
        18 + cut_s
    );
    Records::simulate_unchecked(&build_scenario(
        cut_s + 50,
        &(build_role_events(21 + cut_s) + &events),
    ))
}

#[test]
fn presenter_may_start_a_seminar_after_an_outage_as_long_as_the_timeout() {
    simulate_cut(950).assert_passes();
}

#[test]
fn outage_just_under_the_timeout_excuses_nothing() {
    let mut records = simulate_cut(870);
    records.assert_passes();
    records.add_station_event(
        SUCCESSOR,
        905 * SECOND,
        StationEvent::Replies(Box::default()),
    );
    records.assert_violation("poll_tally", "lacked the reply");
}

/// The presenter releases at 22 s and a guest speaks on. Only the successor survives its cut.
fn simulate_cut_after_release(cut_time_s: u32, end_time_s: u32) -> Records {
    let events = format!(
        r#"{{ at_s = 15, stations = 3, action = "request_floor", media = [] }},
           {{ at_s = 22, stations = 0, action = "release_floor" }},
           {{ at_s = {cut_time_s}, stations = 2, action = "cut", duration_s = {} }},
           {{ at_s = {}, stations = "0-1,3", action = "kill" }},"#,
        end_time_s - cut_time_s,
        end_time_s - 1
    );
    let events = build_role_events(end_time_s + 1) + &events;
    Records::simulate_unchecked(&build_scenario(end_time_s + 30, &events))
}

#[test]
fn outage_of_45_s_starts_a_seminar_only_after_a_release_that_the_station_heard() {
    simulate_cut_after_release(24, 80).assert_passes();
    for (cut_time_s, end_time_s) in [(24, 60), (20, 80)] {
        let mut records = simulate_cut_after_release(cut_time_s, end_time_s);
        records.assert_passes();
        let time = Micros::from(end_time_s + 15) * SECOND;
        records.add_station_event(SUCCESSOR, time, StationEvent::Replies(Box::default()));
        records.assert_violation("poll_tally", "lacked the reply");
    }
}

#[test]
fn station_that_adopts_a_successor_s_title_has_nothing_to_return() {
    let events = r#"
        { at_s = 20, stations = 0, action = "kill" },
        { at_s = 20, stations = 2, action = "set_description", bytes = 30 },"#;
    let mut records =
        Records::simulate_control(&build_scenario(60, &(build_role_events(21) + events)));
    (records.bus).push(build_packet(1, PacketKind::Claim, 42 * SECOND, 80));
    records.assert_violation("silent_receivers", "station 1 transmitted");
}

/// Both runs leave only stations whose users have nothing pending with the reply. It reaches the
/// successor in the one in which such a station transmits, and in the other it never does.
#[test]
fn reply_that_a_successor_missed_is_lost_unless_a_station_without_a_request_transmits() {
    for (killed_stations, is_returned) in [("0", true), ("0-1", false)] {
        let events = format!(
            r#"{{ at_s = 16, stations = 2, action = "cut", duration_s = 14 }},
               {{ at_s = 18, stations = 0, action = "reply_to_question" }},
               {{ at_s = 25, stations = "{killed_stations}", action = "kill" }},"#
        );
        let mut records =
            Records::simulate_control(&build_scenario(70, &(build_role_events(31) + &events)));
        let has_transmitted = (records.iter_packets())
            .any(|packet| packet.send_time > 30 * SECOND && packet.sender != Some(SUCCESSOR));
        let has_both_replies = records.get_log(SUCCESSOR).iter().any(|record| {
            matches!(&record.event, StationEvent::Replies(shown) if shown.reply_ids.len() == 2)
        });
        assert_eq!([has_transmitted, has_both_replies], [is_returned; 2]);
    }
}
