//! Questions, on the idealized run with station 0 as the presenter.

use std::ops::Range;

use lectern_trace::*;
use lectern_types::{MediaSet, PresenterStatus, QuestionId, Slot};
use lectern_wire::{Header, PacketKind};

use crate::ideal_run::{GRANT, build_ideal_run, build_packet};
use crate::limits::assert_limit;
use crate::metrics::assert_metrics;
use crate::records::{Records, to_micros};

const ID: QuestionId = QuestionId(7);
/// A text of 400 bytes, which add 0.1 s to a deadline.
const TEXT: Digest = Digest {
    byte_count: 400,
    hash: 1,
};

/// Makes station 0 the presenter, and `station` ask at 10 s.
fn ask_question(records: &mut Records, station: StationIndex) {
    for record in records.get_log(0) {
        if let StationEvent::Floor(view) = &mut record.event {
            view.presenter_status = PresenterStatus::Presenting;
        }
    }
    records.add_command(station, 10.0, CommandSummary::AskQuestion(TEXT));
    show_queue(records, &[station], 10.0, None);
}

fn show_queue(records: &mut Records, stations: &[StationIndex], time_s: f64, text: Option<Digest>) {
    show_questions(
        records,
        stations,
        time_s,
        Vec::from_iter(text.map(|text| (ID, text))),
    );
}

fn show_questions(
    records: &mut Records,
    stations: &[StationIndex],
    time_s: f64,
    questions: Vec<(QuestionId, Digest)>,
) {
    let mut state = StateSummary {
        questions,
        own_questions: vec![(ID, TEXT)],
        ..Default::default()
    };
    state.holders[0] = Some(HolderSummary {
        grant: GRANT,
        sources: MediaSet::ALL,
        description: Digest::default(),
    });
    for &station in stations {
        records.add_station_event(
            station,
            to_micros(time_s),
            StationEvent::State(Box::new(state.clone())),
        );
    }
}

fn add_claim(records: &mut Records, time_s: f64) {
    records
        .bus
        .push(build_packet(1, PacketKind::Claim, to_micros(time_s), 80));
}

#[test]
fn question_of_a_holder_reaches_the_presenter_in_time() {
    assert_limit("state_sync", [13.1, 13.101], |records, time_s| {
        ask_question(records, 0);
        show_queue(records, &[0, 1, 2], time_s, Some(TEXT));
    });
}

#[test]
fn one_timer_covers_both_hops_of_a_holders_question() {
    assert_limit("state_sync", [13.1, 13.101], |records, time_s| {
        ask_question(records, 0);
        show_queue(records, &[0, 1], 12.0, Some(TEXT));
        show_queue(records, &[2], time_s, Some(TEXT));
    });
}

#[test]
fn equal_text_of_another_question_does_not_count() {
    assert_limit("state_sync", [ID, QuestionId(8)], |records, listed_id| {
        ask_question(records, 0);
        show_queue(records, &[0, 1, 2], 12.0, Some(TEXT));
        for station in 0..3 {
            for record in records.get_log(station) {
                if let StationEvent::State(state) = &mut record.event {
                    state.questions.fill((listed_id, TEXT));
                }
            }
        }
    });
}

#[test]
fn queue_of_the_presenter_reaches_each_station_in_time() {
    assert_limit("state_sync", [15.1, 15.101], |records, time_s| {
        ask_question(records, 1);
        show_queue(records, &[0, 1], 12.0, Some(TEXT));
        show_queue(records, &[2], time_s, Some(TEXT));
    });
}

#[test]
fn queue_holds_only_whole_questions() {
    assert_limit("state_sync", [400, 399], |records, byte_count| {
        ask_question(records, 1);
        show_queue(
            records,
            &[0, 1, 2],
            12.0,
            Some(Digest { byte_count, ..TEXT }),
        );
    });
}

#[test]
fn asker_is_silent_5_s_after_the_queue_lists_its_question() {
    assert_limit("silent_receivers", [16.999, 17.001], |records, time_s| {
        ask_question(records, 1);
        show_queue(records, &[1], 12.0, Some(TEXT));
        add_claim(records, time_s);
    });
}

#[test]
fn asker_is_silent_5_s_after_withdrawing_an_unlisted_question() {
    assert_limit("silent_receivers", [15.999, 16.001], |records, time_s| {
        ask_question(records, 1);
        records.add_command(1, 11.0, CommandSummary::DismissQuestion(ID));
        add_claim(records, time_s);
    });
}

#[test]
fn asker_is_silent_5_s_after_it_shows_an_unlisted_question_as_dismissed() {
    assert_limit("silent_receivers", [16.999, 17.001], |records, time_s| {
        ask_question(records, 1);
        records.add_command(0, 11.0, CommandSummary::DismissQuestion(ID));
        let state = Box::new(StateSummary::default());
        records.add_station_event(1, to_micros(12.0), StationEvent::State(state));
        add_claim(records, time_s);
    });
}

#[test]
fn asker_that_never_shows_a_dismissal_is_silent_5_s_after_its_deadline() {
    assert_limit("silent_receivers", [18.999, 19.001], |records, time_s| {
        ask_question(records, 1);
        records.add_command(0, 11.0, CommandSummary::DismissQuestion(ID));
        add_claim(records, time_s);
    });
}

#[test]
fn asker_may_transmit_a_withdrawal_until_the_queue_drops_the_question() {
    assert_limit("silent_receivers", [26.999, 27.001], |records, time_s| {
        ask_question(records, 1);
        show_queue(records, &[1], 12.0, Some(TEXT));
        records.add_command(1, 20.0, CommandSummary::DismissQuestion(ID));
        show_queue(records, &[1], 22.0, None);
        add_claim(records, time_s);
    });
}

#[test]
fn asker_may_resubmit_a_lost_question_but_not_a_dismissed_one() {
    assert_limit(
        "silent_receivers",
        [QuestionId(8), ID],
        |records, dismissed_id| {
            ask_question(records, 1);
            show_queue(records, &[1], 12.0, Some(TEXT));
            records.add_command(0, 20.0, CommandSummary::DismissQuestion(dismissed_id));
            show_queue(records, &[1], 21.0, None);
            add_claim(records, 22.0);
        },
    );
}

/// Station 1 asks in a short grant. Returns the run, and the send time of its submission.
fn simulate_short_grant() -> (Records, Micros) {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 24
        station_count = 3
        channel = { profile = "clear" }
        event = [
            { at_s = 0, stations = 0, action = "request_floor", media = ["audio"] },
            { at_s = 0, stations = 0, action = "request_presenter" },
            { at_s = 12, stations = 1, action = "ask_question", bytes = 200 },
        ]
        "#,
    );
    let submission = records.iter_packets().find(|packet| {
        Header::parse(&packet.bytes).is_ok_and(|header| header.kind == PacketKind::Submission)
    });
    let send_time = submission.unwrap().send_time;
    (records, send_time)
}

#[test]
fn timer_of_a_short_grant_starts_at_its_time_slot_and_covers_both_hops() {
    for (stations, message) in [
        (0..3, "the queue of the presenter"),
        (2..3, "could be submitted"),
    ] {
        let (mut records, send_time) = simulate_short_grant();
        for station in stations {
            let log = records.get_log(station);
            for record in log.iter_mut() {
                if matches!(&record.event, StationEvent::State(state) if !state.questions.is_empty())
                {
                    record.time = send_time + 3060 * MILLISECOND;
                }
            }
            log.sort_by_key(|record| record.time);
        }
        records.assert_violation("state_sync", message);
    }
}

#[test]
fn speaker_in_the_last_slot_does_not_stop_the_timer_of_a_received_submission() {
    let mut records = Records::simulate_control(
        r#"
        duration_s = 24
        station_count = 5
        channel = { profile = "clear" }
        event = [
            { at_s = 0, stations = "0,2-3", action = "request_floor", media = [] },
            { at_s = 0, stations = 0, action = "request_presenter" },
            { at_s = 14, stations = 1, action = "ask_question", bytes = 200 },
            { at_s = 15, stations = 4, action = "request_floor", media = [] },
        ]
        "#,
    );
    for record in records.get_log(0) {
        if let StationEvent::State(state) = &mut record.event {
            state.questions.clear();
        }
    }
    records.assert_violation("state_sync", "the queue of the presenter");
}

#[test]
fn short_bid_or_submission_in_a_speakers_slot_is_a_violation() {
    for kind in [PacketKind::Claim, PacketKind::Submission] {
        let (mut records, _) = simulate_short_grant();
        for packet in records.iter_packets() {
            if packet.sender == Some(1) && Header::parse(&packet.bytes).unwrap().kind == kind {
                packet.slot = Slot::ALL[0];
            }
        }
        records.assert_violation("single_sender", "which a speaker held");
    }
}

/// Makes station 0 the presenter. Its queue lists `ID` during `listed_s`, and the queue of station 2
/// during `shown_s`. Another question is replaced every second, so the whole queue never settles.
fn show_changing_queue(records: &mut Records, listed_s: Range<f64>, shown_s: Range<f64>) {
    ask_question(records, 1);
    let hand = Digest::default();
    records.add_command(1, 10.0, CommandSummary::AskQuestion(hand));
    for (station, span) in [(0, &listed_s), (1, &listed_s), (2, &shown_s)] {
        let mut times_s = Vec::from_iter((11..40).map(f64::from).chain([span.start, span.end]));
        times_s.sort_by(f64::total_cmp);
        for time_s in times_s {
            let mut questions = vec![(QuestionId(100 + time_s as u64), hand)];
            questions.extend(span.contains(&time_s).then_some((ID, TEXT)));
            show_questions(records, &[station], time_s, questions);
        }
    }
}

#[test]
fn other_changes_do_not_restart_the_timer_of_a_queued_question() {
    assert_limit("state_sync", [19.1, 19.101], |records, time_s| {
        show_changing_queue(records, 16.0..22.0, time_s..22.0);
    });
}

#[test]
fn other_changes_do_not_restart_the_timer_of_a_removed_question() {
    assert_limit("state_sync", [23.0, 23.101], |records, time_s| {
        show_changing_queue(records, 16.0..20.0, 16.0..time_s);
    });
}

/// Makes the holder ask at 10 s and withdraw the question at 15 s.
fn withdraw_question(records: &mut Records) {
    ask_question(records, 0);
    show_queue(records, &[0, 1, 2], 11.0, Some(TEXT));
    records.add_command(0, 15.0, CommandSummary::DismissQuestion(ID));
}

#[test]
fn withdrawal_of_a_holder_reaches_the_presenter_in_time() {
    assert_limit("state_sync", [18.1, 18.101], |records, time_s| {
        withdraw_question(records);
        show_queue(records, &[0, 1, 2], time_s, None);
    });
}

#[test]
fn one_timer_covers_both_hops_of_a_withdrawal() {
    assert_limit("state_sync", [18.1, 18.101], |records, time_s| {
        withdraw_question(records);
        show_queue(records, &[0, 1], 17.0, None);
        show_queue(records, &[2], time_s, None);
    });
}

#[test]
fn question_delay_runs_until_the_presenter_shows_the_question() {
    let mut records = build_ideal_run();
    ask_question(&mut records, 1);
    show_queue(&mut records, &[2], 11.0, Some(TEXT));
    assert_metrics(&records, &[("question_delay_max_ms", 20_000.0)]);
    show_queue(&mut records, &[0], 12.5, Some(TEXT));
    assert_metrics(&records, &[("question_delay_max_ms", 2500.0)]);
    records.add_command(2, 23.0, CommandSummary::AskQuestion(Digest::default()));
    assert_metrics(
        &records,
        &[
            ("question_delay_p50_ms", 2500.0),
            ("question_delay_max_ms", 7000.0),
        ],
    );
}
