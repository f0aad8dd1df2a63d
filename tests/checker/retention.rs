//! Confirmed answers and questions through restarts, and the transmissions that return them.

use std::sync::LazyLock;

use lectern_trace::scenario::Disk;
use lectern_trace::*;
use lectern_types::QuestionId;
use lectern_wire::PacketKind;

use crate::ideal_run::build_packet;
use crate::records::{Records, to_micros};

const SUCCESSOR: StationIndex = 2;
const WITNESS: StationIndex = 3;

/// Station 1 asks twice and answers the second poll, and its first question is dismissed. It then
/// dies with the presenter, whose successor has its name and an empty disk.
fn simulate_loss(witness_event: &str) -> Records {
    Records::simulate_control(&format!(
        r#"
        duration_s = 80
        station_count = 4
        channel.profile = "clear"
        event = [
          {{ at_s = 0, stations = 0, action = "request_floor", media = [] }},
          {{ at_s = 0, stations = 0, action = "request_presenter" }},
          {{ at_s = 8, stations = 0, action = "open_poll" }},
          {{ at_s = 8, stations = 1, action = "ask_question", bytes = 10 }},
          {{ at_s = 10, stations = 1, action = "ask_question", bytes = 20 }},
          {{ at_s = 10, stations = 0, action = "open_poll" }},
          {{ at_s = 12, stations = 1, action = "answer_poll" }},
          {{ at_s = 12, stations = 0, action = "remove_question" }},
          {{ at_s = 16, stations = "0-1", action = "kill" }},
          {{ at_s = 18, stations = 2, action = "start", clone_of = 0 }},
          {{ at_s = 19, stations = 2, action = "request_floor", media = [] }},
          {{ at_s = 19, stations = 2, action = "request_presenter" }},
          {witness_event}
        ]"#
    ))
}

/// Nobody may return the entries.
static PASSIVE_RUN: LazyLock<Records> = LazyLock::new(|| simulate_loss(""));
/// The witness has spoken, and returns them.
static ACTIVE_RUN: LazyLock<Records> = LazyLock::new(|| {
    simulate_loss(r#"{ at_s = 8, stations = 3, action = "request_floor", media = [], hold_s = 1 }"#)
});

#[test]
fn entries_that_a_disk_held_must_return_with_it() {
    let mut records = PASSIVE_RUN.clone();
    records.add_runner_event(18.001, RunnerEvent::MountDisk(SUCCESSOR, Disk::CopyOf(0)));
    for message in ["started without the whole tally", "did not continue"] {
        records.assert_violation("poll_tally", message);
    }
}

#[test]
fn witness_owes_its_seminar_once_its_user_has_used_the_channel() {
    let mut records = PASSIVE_RUN.clone();
    records.add_command(
        WITNESS,
        17.0,
        CommandSummary::DismissQuestion(QuestionId(0)),
    );
    records.assert_violation("poll_tally", "did not continue");
}

#[test]
fn witness_owes_the_entries_of_a_seminar_that_continues() {
    let mut records = ACTIVE_RUN.clone();
    let logs = records.stations.iter_mut();
    for record in logs
        .filter(|(id, _)| **id == SUCCESSOR)
        .flat_map(|(_, log)| log)
    {
        if let StationEvent::State(state) = &mut record.event {
            state.questions = Default::default();
        }
    }
    records.assert_violation("poll_tally", "which station 3 had had since");
}

#[test]
fn witness_transmits_only_after_that_use_and_only_while_the_presenter_lacks_an_entry() {
    for (run, time_s) in [(&PASSIVE_RUN, 30.0), (&ACTIVE_RUN, 75.0)] {
        let mut records = Records::clone(run);
        records.bus.push(build_packet(
            WITNESS,
            PacketKind::Claim,
            to_micros(time_s),
            80,
        ));
        records.assert_violation("silent_receivers", "station 3 transmitted");
    }
}

#[test]
fn witness_that_only_lacks_an_inherited_poll_may_not_transmit() {
    let mut records = ACTIVE_RUN.clone();
    records.add_station_event(WITNESS, 70 * SECOND, StationEvent::Seminar(Box::default()));
    let packet = build_packet(WITNESS, PacketKind::Claim, to_micros(75.0), 80);
    records.bus.push(packet);
    records.assert_violation("silent_receivers", "station 3 transmitted");
}

#[test]
fn witness_may_transmit_a_reply_only_if_the_presenter_lacks_it() {
    for (indices, is_violated) in [(&[WITNESS][..], false), (&[SUCCESSOR, WITNESS], true)] {
        let mut records = ACTIVE_RUN.clone();
        for &index in indices {
            let replies = RepliesSummary {
                reply_ids: vec![QuestionId(1)],
                ..Default::default()
            };
            records.add_station_event(index, 70 * SECOND, StationEvent::Replies(Box::new(replies)));
        }
        let packet = build_packet(WITNESS, PacketKind::Claim, to_micros(75.0), 80);
        records.bus.push(packet);
        assert_eq!(records.is_violated("silent_receivers"), is_violated);
    }
}

/// Makes the witness show again, at 70 s, the first of its events that `is_selected`.
fn repeat_event(is_selected: impl Fn(&StationEvent) -> bool) -> Records {
    let mut records = ACTIVE_RUN.clone();
    let mut events = records.get_log(WITNESS).iter().map(|record| &record.event);
    let event = events.find(|event| is_selected(event)).unwrap().clone();
    records.add_station_event(WITNESS, 70 * SECOND, event);
    records
}

#[test]
fn older_poll_or_dismissed_question_must_not_return() {
    repeat_event(|event| matches!(event, StationEvent::Seminar(shown) if shown.poll.is_some()))
        .assert_violation("poll_tally", "returned to an older poll");
    repeat_event(
        |event| matches!(event, StationEvent::State(state) if !state.questions.is_empty()),
    )
    .assert_violation("poll_tally", "again after its removal");
}

#[test]
fn end_that_is_never_shown_removes_a_poll_only_if_the_user_commanded_it() {
    // The pause delivers both commands at once, while the answer is being stored.
    let mut records = Records::simulate_control(
        r#"
        duration_s = 20
        station_count = 2
        channel.profile = "clear"
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = [] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 8, stations = 0, action = "open_poll" },
          { at_s = 9, stations = 1, action = "answer_poll" },
          { at_s = 12, stations = 0, action = "pause", duration_s = 1 },
          { at_s = 12.1, stations = 0, action = "answer_poll" },
          { at_s = 12.2, stations = 0, action = "end_seminar" },
          { at_s = 12.3, stations = 0, action = "start_seminar" },
        ]"#,
    );
    records.runner.retain(|record| {
        !matches!(
            record.event,
            RunnerEvent::Command {
                command: CommandSummary::SetSeminarEnded(true),
                ..
            }
        )
    });
    records.assert_violation("poll_tally", "without a user's command");
}
