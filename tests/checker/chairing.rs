//! Polls, countdowns and the reserved slot.

use std::sync::LazyLock;

use lectern_trace::*;
use lectern_types::{
    AnswerStatus, CountdownId, GrantId, MediaSet, PollId, PollPhase, PresenterStatus, Slot,
    SpeakerAction,
};
use lectern_wire::PacketKind;

use crate::ideal_run::{add_holder, build_packet};
use crate::limits::assert_limit;
use crate::records::{Records, to_micros};

const POLL_ID: PollId = PollId(1);

/// A part of the expected violation message, and the change that causes it.
type Alteration<T> = (&'static str, fn(&mut T));

static POLL_RUN: LazyLock<Records> = LazyLock::new(|| {
    Records::simulate_control(
        r#"
        duration_s = 24
        station_count = 4
        channel.profile = "clear"
        event = [
          { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
          { at_s = 0, stations = 0, action = "request_presenter" },
          { at_s = 8, stations = 0, action = "open_poll" },
          { at_s = 10, stations = 1, action = "answer_poll" },
          { at_s = 15, stations = 2, action = "answer_poll" },
          { at_s = 21, stations = 0, action = "set_poll_phase", phase = "published" },
        ]"#,
    )
});

fn get_last_answers(records: &mut Records) -> &mut AnswersSummary {
    let mut events = records.get_log(0).iter_mut().rev();
    let answers = events.find_map(|record| match &mut record.event {
        StationEvent::Answers(answers) => Some(answers),
        _ => None,
    });
    answers.unwrap()
}

#[test]
fn wrong_tally_violates_poll_tally() {
    let alterations: [Alteration<AnswersSummary>; 5] = [
        ("counts a station twice", |summary| {
            summary.answers.push(summary.answers[0])
        }),
        ("no user of that station had entered", |summary| {
            summary.answers[0].1[0] += 1
        }),
        ("no user of that station had entered", |summary| {
            summary.answers[0].0 = Digest::from_text("station-3")
        }),
        ("lost an answer", |summary| summary.answers.truncate(1)),
        ("not the sum", |summary| summary.tally.counts[0] += 1),
    ];
    for (message, alter) in alterations {
        let mut records = POLL_RUN.clone();
        alter(get_last_answers(&mut records));
        records.assert_violation("poll_tally", message);
    }
}

#[test]
fn invented_result_or_acknowledgement_violates_poll_tally() {
    let alterations: [Alteration<SeminarSummary>; 2] = [
        ("showed a result", |seminar| {
            seminar
                .result
                .iter_mut()
                .for_each(|tally| tally.station_count += 1)
        }),
        ("showed its answer as counted", |seminar| {
            seminar.own_answer = Some((pad_votes(&[1]), AnswerStatus::Counted))
        }),
    ];
    for (message, alter) in alterations {
        let mut records = POLL_RUN.clone();
        for record in records.get_log(3) {
            if let StationEvent::Seminar(seminar) = &mut record.event {
                alter(seminar);
            }
        }
        records.assert_violation("poll_tally", message);
    }
}

#[test]
fn answer_that_no_user_entered_violates_silent_receivers() {
    let mut records = POLL_RUN.clone();
    records
        .runner
        .retain(|record| !matches!(record.event, RunnerEvent::Command { station: 2, .. }));
    records.assert_violation("silent_receivers", "station 2 transmitted");
}

fn make_presenter(records: &mut Records) {
    for record in records.get_log(0) {
        if let StationEvent::Floor(view) = &mut record.event {
            view.presenter_status = PresenterStatus::Presenting;
        }
    }
}

fn show_poll(
    records: &mut Records,
    station: StationIndex,
    time_s: f64,
    status: Option<AnswerStatus>,
) {
    let seminar = SeminarSummary {
        id: Some(lectern_types::SeminarId(1)),
        poll: Some((POLL_ID, PollPhase::Open)),
        own_answer: status.map(|status| (pad_votes(&[1]), status)),
        ..Default::default()
    };
    records.add_station_event(
        station,
        to_micros(time_s),
        StationEvent::Seminar(Box::new(seminar)),
    );
}

/// Station 0 presents an open poll, which station 1 answers at `time_s`.
fn answer_poll(records: &mut Records, time_s: f64) {
    make_presenter(records);
    for station in Vec::from_iter(records.stations.keys().copied()) {
        show_poll(records, station, 2.0, None);
    }
    records.add_command(
        1,
        time_s,
        CommandSummary::AnswerPoll(POLL_ID, pad_votes(&[1])),
    );
    show_poll(records, 1, time_s, Some(AnswerStatus::Sending));
}

#[test]
fn answer_may_wait_25_s_beside_a_free_slot() {
    assert_limit("poll_tally", [5.0, 4.999], answer_poll);
}

#[test]
fn station_is_silent_5_s_after_its_answer_is_settled() {
    assert_limit("silent_receivers", [16.999, 17.001], |records, time_s| {
        answer_poll(records, 10.0);
        show_poll(records, 1, 12.0, Some(AnswerStatus::Counted));
        let claim = build_packet(1, PacketKind::Claim, to_micros(time_s), 80);
        records.bus.push(claim);
    });
}

/// A console of station 0 confirms a countdown at each of `times_s`, which expires at 25 s.
fn expire_countdown(records: &mut Records, times_s: impl IntoIterator<Item = f64>) {
    for time_s in times_s {
        records.add_command(0, time_s, CommandSummary::ConfirmCountdown(CountdownId(1)));
    }
    records.add_station_event(
        0,
        25 * SECOND,
        StationEvent::CountdownExpired(SpeakerAction::Release),
    );
}

#[test]
fn countdown_is_a_release_only_if_a_console_showed_it_for_15_s() {
    let list_times = |first_s: u32| (first_s..25).map(f64::from);
    assert_limit("floor_stability", [10.0, 10.1], |records, start_s| {
        expire_countdown(records, std::iter::once(start_s).chain(list_times(11)));
    });
    assert_limit("floor_stability", [12, 13], |records, resume_s| {
        expire_countdown(records, std::iter::once(10.0).chain(list_times(resume_s)));
    });
    assert_limit("floor_stability", [false, true], |records, is_declined| {
        expire_countdown(records, list_times(10));
        if is_declined {
            records.add_command(0, 24.5, CommandSummary::DeclineCountdown(CountdownId(1)));
        }
    });
}

#[test]
fn only_the_last_free_slot_is_reserved() {
    // Station 3 asks for a slot in vain while the given stations hold slots beside the presenter.
    let request_in_vain = |records: &mut Records, (holder_count, is_reserved): (u32, bool)| {
        make_presenter(records);
        records.add_command(0, 2.0, CommandSummary::ReserveSlot(is_reserved));
        for station in 1..=holder_count {
            let grant = GrantId {
                slot: Slot::ALL[station as usize],
                nonce: 2,
            };
            add_holder(records, station, grant, 2.0, PacketKind::State);
        }
        let process = ProcessId {
            station: 3,
            generation: 0,
        };
        let name = "station-3".to_owned();
        records.add_runner_event(0.0, RunnerEvent::Spawn { process, name });
        records.add_command(3, 5.0, CommandSummary::RequestFloor(MediaSet::ALL));
    };
    assert_limit("floor_progress", [(2, true), (2, false)], request_in_vain);
    assert_limit("floor_progress", [(2, true), (1, true)], request_in_vain);
}
