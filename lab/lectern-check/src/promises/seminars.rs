//! The part of `poll_tally` by which a question that was accepted, a reply, a title and a poll's phase last
//! for their seminar.

use std::collections::BTreeMap;

use lectern_trace::{CommandSummary, MILLISECOND, Micros};
use lectern_types::SeminarId;
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_wire::state::MAX_REPLY_COUNT;

use super::duties::{Duties, Keeper};
use super::poll_tally::PROGRESS_LIMIT;
use super::questions::list_asked_questions;
use crate::findings::{Check, Findings};
use crate::playback::Playback;
use crate::terms::find_transfer_exemptions;
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};
use crate::truth::{ProcessIndex, Role, RoleGrant, ShownState, Truth, Value, ValueHistory};

/// The time within which a presenter has stored and shown a change.
pub const SHOWING_LIMIT: Micros = 250 * MILLISECOND;
/// The age of an end, including the channel delay, that an asker need not have noticed.
pub const UNHEARD_END_AGE: Micros = 900 * MILLISECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let duties = Duties::new(truth);
    for history in &truth.values {
        check_retention(
            truth,
            &duties,
            history,
            &list_keepers(truth, history),
            findings,
        );
    }
    for (history, keepers) in list_accepted_questions(truth) {
        check_retention(truth, &duties, &history, &keepers, findings);
    }
}

/// Returns the instants of `window` at which `shown` lacks `value` and has room for it.
fn find_absences(shown: ShownState, value: Value, window: &Span) -> TimeSet {
    let full_times = match value {
        Value::Question(_) => {
            (shown.questions).select_times(window, |queue| queue.len() >= MAX_QUESTION_COUNT)
        }
        Value::Reply(_) => {
            (shown.replies).select_times(window, |shown| shown.reply_ids.len() >= MAX_REPLY_COUNT)
        }
        Value::Title(_) | Value::Poll(..) => TimeSet::default(),
    };
    (&shown.find_shown_times(value, window) | &full_times).complement_within(window)
}

/// Lists the processes that showed the value, and those that started with the disk of a presenter that did.
fn list_keepers(truth: &Truth, history: &ValueHistory) -> Vec<Keeper> {
    let find_times = |index: usize, span: &Span| {
        let window = intersect_spans(span, &history.lifetime);
        let sender = &truth.senders[index];
        // Two seminars can have equal titles.
        let seminar_times = sender.seminar.select_times(&window, |shown| {
            !matches!(history.value, Value::Title(_))
                || shown.id.or(shown.draft_id) == history.seminar_id
        });
        &sender
            .get_shown_state()
            .find_shown_times(history.value, &window)
            & &seminar_times
    };
    let keepers = (truth.run.processes.iter().enumerate()).filter_map(|(index, process)| {
        let is_stored = (truth.run.iter_disk_writers(index)).any(|(writer_index, span)| {
            let grants = &truth.senders[writer_index].presenting_grant;
            let stored_times =
                &find_times(writer_index, &span) & &grants.select_times(&span, Option::is_some);
            (&stored_times - &truth.run.processes[writer_index].pauses).get_duration()
                > SHOWING_LIMIT
        });
        let first_time = find_times(index, &process.lifetime)
            .iter()
            .next()
            .map(|span| span.start);
        let time = is_stored.then_some(process.lifetime.start).or(first_time)?;
        Some(Keeper { index, time })
    });
    keepers.collect()
}

/// Returns the seminar that owes the question which the process `index` accepted at `ask_time`: the one whose
/// presenter it named, or else the next that has a presenter. There is none if an end may have closed it.
fn find_owing_seminar(truth: &Truth, index: ProcessIndex, ask_time: Micros) -> Option<SeminarId> {
    let (sender, seminars) = (&truth.senders[index], &truth.seminars);
    let shown = sender.seminar.get_value(ask_time);
    let has_presenter = sender.floor.get_value(ask_time).presenter.is_some();
    let turns = seminars
        .turns
        .iter()
        .filter(|turn| turn.span.end > ask_time - UNHEARD_END_AGE);
    // An asker that hears no presenter until it starts a seminar takes its question along.
    let own_turn = turns.clone().find(|turn| {
        let floor_times = (sender.floor).select_times(&(ask_time..turn.span.start), |view| {
            view.presenter.is_some()
        });
        turn.holder == index
            && ask_time < turn.span.start
            && floor_times.get_duration() < SHOWING_LIMIT
            && seminars.get_end_time(shown.id.or(shown.draft_id)) >= turn.span.start
    });
    if let Some(turn) = own_turn.filter(|_| !has_presenter) {
        return turn.id;
    }
    // An outage may have hidden a presenter of the shown seminar, and then its end.
    let is_presented = turns
        .clone()
        .any(|turn| turn.id == shown.id && turn.span.start < seminars.get_end_time(turn.id));
    if shown.id.is_some() && !shown.is_ended && (has_presenter || is_presented) {
        return shown.id;
    }
    let mut turns = turns.filter(|turn| !shown.is_ended || turn.id != shown.id);
    turns.next()?.id
}

/// Lists each question that a station accepted, until its first delivery, with the processes that hold it.
fn list_accepted_questions(truth: &Truth) -> Vec<(ValueHistory, Vec<Keeper>)> {
    let mut readers = BTreeMap::<_, Vec<_>>::new();
    for index in 0..truth.senders.len() {
        for (writer_index, span) in truth.run.iter_disk_writers(index) {
            readers
                .entry(writer_index)
                .or_default()
                .push((index, span.end));
        }
    }
    let mut questions = Vec::new();
    for (index, process) in truth.run.processes.iter().enumerate() {
        for question in list_asked_questions(truth, index) {
            let Some(id) = question.id else { continue };
            let ask_time = question.ask_time;
            let seminar_id = find_owing_seminar(truth, index, ask_time);
            let withdrawals = (truth.run.processes.iter().flat_map(|process| &process.commands))
                .filter(|entry| matches!(entry.command, CommandSummary::DismissQuestion(other) if other.is_same_question(id)));
            let end_time = (withdrawals.map(|entry| entry.submit_time))
                .chain((truth.entries.questions.get(&id)).map(|history| history.start_time))
                .fold(truth.seminars.get_end_time(seminar_id), Micros::min);
            let store_time = process.find_running_deadline(ask_time + SHOWING_LIMIT);
            let readers = readers.get(&index).into_iter().flatten();
            let keepers = (readers.filter(|&&(_, copy_time)| store_time <= copy_time))
                .filter_map(|&(index, _)| {
                    Some((index, truth.run.processes[index].find_first_use_time()?))
                })
                .chain([(index, ask_time)])
                .map(|(index, time)| Keeper { index, time });
            let history = ValueHistory {
                value: Value::Question(id),
                seminar_id,
                lifetime: ask_time..end_time,
            };
            questions.push((history, keepers.collect()));
        }
    }
    questions
}

/// Checks that no presenter of its seminar goes on lacking the value while one of `keepers` owes it.
fn check_retention(
    truth: &Truth,
    duties: &Duties,
    history: &ValueHistory,
    keepers: &[Keeper],
    findings: &mut Findings,
) {
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let duty_times = &truth
            .seminars
            .find_duty_times(presenter, history.seminar_id)
            & &presenter.leases;
        if !duty_times.overlaps(&history.lifetime) {
            continue;
        }
        findings.add_checked(Check::PollTally, 1);
        let window = intersect_spans(&truth.find_presenting_span(presenter), &history.lifetime);
        let absences = find_absences(get_shown_state(truth, presenter), history.value, &window);
        duties.check_defect(
            presenter,
            &(&absences & &duty_times),
            keepers,
            findings,
            || format!("lacked {}, which", history.value),
        );
    }
}

fn get_shown_state<'a>(truth: &'a Truth, presenter: &RoleGrant) -> ShownState<'a> {
    truth.senders[truth.grants[presenter.grant].holder].get_shown_state()
}

/// Checks that the receiver follows the presenter's seminar with its end, replies, title and poll.
pub fn check_playback(
    truth: &Truth,
    playback: &Playback,
    shown: ShownState,
    findings: &mut Findings,
) {
    let receiver = &playback.receiver;
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let grant = &truth.grants[presenter.grant];
        let span = &intersect_spans(&truth.find_presenting_span(presenter), &receiver.span);
        let exempt =
            find_transfer_exemptions(&(&receiver.outages | &grant.outages), PROGRESS_LIMIT);
        let checked = &presenter.leases.clip(span) - &exempt;
        let mut check_times = |times: &TimeSet, describe_defect: &dyn Fn() -> String| {
            findings.add_checked(Check::PollTally, checked.get_duration().min(1) as u64);
            let late_times = (times & &presenter.leases).offset_bounds(PROGRESS_LIMIT, 0);
            findings.add_violations(Check::PollTally, &(&late_times & &checked), |_| {
                let (id, grant) = (receiver.process.id, truth.describe_grant(grant));
                format!("{id} {}, unlike the presenter {grant}.", describe_defect())
            });
        };
        let announced = get_shown_state(truth, presenter);
        for history in &truth.values {
            let (value, window) = (history.value, &intersect_spans(span, &history.lifetime));
            let announced_times = &announced.find_shown_times(value, window)
                & &truth
                    .seminars
                    .find_duty_times(presenter, history.seminar_id);
            if announced_times.get_duration() > PROGRESS_LIMIT {
                let times = &announced_times & &find_absences(shown, value, window);
                check_times(&times, &|| format!("lacked {value}"));
            }
        }
        let statuses = announced
            .seminar
            .map_values(span, |seminar| (seminar.id, seminar.is_ended));
        for (span, &(id, is_ended)) in statuses
            .iter_segments(span)
            .filter(|(_, status)| status.0.is_some())
        {
            // A station that knows of an end shows no seminar under a presenter that has missed it.
            let end_time = if is_ended {
                FOREVER
            } else {
                truth.seminars.get_end_time(id)
            };
            let window = span.start..span.end.min(end_time);
            if window.end - window.start > PROGRESS_LIMIT {
                let times = (shown.seminar)
                    .select_times(&window, |own| (own.id, own.is_ended) != (id, is_ended));
                check_times(&times, &|| "showed another seminar, or no end of it".into());
            }
        }
    }
}
