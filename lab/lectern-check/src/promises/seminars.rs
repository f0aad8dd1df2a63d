//! The part of `poll_tally` by which a question that was accepted, a reply, a title and a poll's phase last
//! for their seminar, and no entry lasts beyond it.

use std::collections::BTreeMap;

use lectern_trace::{CommandSummary, Digest, MILLISECOND, Micros};
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_wire::state::MAX_REPLY_COUNT;

use super::duties::{Duties, Hiding, Keeper};
use super::poll_tally::PROGRESS_LIMIT;
use super::questions::list_asked_questions;
use crate::findings::{Check, Findings, format_time};
use crate::playback::Playback;
use crate::terms::find_transfer_exemptions;
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};
use crate::truth::{Role, RoleGrant, SeminarEnd, ShownState, Truth, Value, ValueHistory};

/// The time within which a presenter has stored and shown a change.
const SHOWING_LIMIT: Micros = 250 * MILLISECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let duties = Duties::new(truth, Hiding::Excused);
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
    for end in &truth.ends {
        check_removal(truth, &duties, end, findings);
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
        (truth.senders[index].get_shown_state()).find_shown_times(history.value, &window)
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

/// Lists each question that a station accepted, until its first delivery, with the processes that hold it.
fn list_accepted_questions(truth: &Truth) -> Vec<(ValueHistory, Vec<Keeper>)> {
    let presenter_times = truth.find_occupied_times(Role::Presenter);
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
            // A question that is asked while nobody presents waits for the next presenter.
            let is_waiting = truth.senders[index]
                .floor
                .get_value(ask_time)
                .presenter
                .is_none();
            let next_lease = presenter_times
                .find_overlapping(&(ask_time..FOREVER))
                .next();
            let start_time = (next_lease.filter(|_| is_waiting))
                .map_or(ask_time, |lease| lease.start.max(ask_time));
            // A station that hears the presenter's end closes its questions.
            if truth.entries.end_times.contains(start_time) {
                continue;
            }
            let withdrawals = (truth.run.processes.iter().flat_map(|process| &process.commands))
                .filter(|entry| matches!(entry.command, CommandSummary::DismissQuestion(other) if other.is_same_question(id)));
            let end_time = (withdrawals.map(|entry| entry.submit_time))
                .chain(
                    truth
                        .entries
                        .questions
                        .get(&id)
                        .map(|history| history.start_time),
                )
                .fold(truth.entries.find_next_end_time(start_time), Micros::min);
            let store_time = process.find_running_deadline(ask_time + SHOWING_LIMIT);
            let readers = readers.get(&index).into_iter().flatten();
            let keepers = (readers.filter(|&&(_, copy_time)| store_time <= copy_time))
                .filter_map(|&(index, _)| {
                    Some((index, truth.run.processes[index].find_first_use_time()?))
                })
                .chain([(index, ask_time)])
                .map(|(index, time)| Keeper { index, time });
            let (value, lifetime) = (Value::Question(id), start_time..end_time);
            questions.push((ValueHistory { value, lifetime }, keepers.collect()));
        }
    }
    questions
}

/// Checks that no presenter goes on lacking the value while one of `keepers` owes it.
fn check_retention(
    truth: &Truth,
    duties: &Duties,
    history: &ValueHistory,
    keepers: &[Keeper],
    findings: &mut Findings,
) {
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let window = intersect_spans(&truth.find_presenting_span(presenter), &history.lifetime);
        if !presenter.leases.overlaps(&window) {
            continue;
        }
        findings.add_checked(Check::PollTally, 1);
        let absences = find_absences(get_shown_state(truth, presenter), history.value, &window);
        duties.check_defect(
            presenter,
            (history.value, history.lifetime.start),
            &(&absences & &presenter.leases),
            keepers,
            findings,
            || format!("lacked {}, which", history.value),
        );
    }
}

fn get_shown_state<'a>(truth: &'a Truth, presenter: &RoleGrant) -> ShownState<'a> {
    truth.senders[truth.grants[presenter.grant].holder].get_shown_state()
}

/// Lists each value of the seminar with the instants of `window` at which `shown` has it, although every
/// presenter has known of `end`. The title stays while the seminar is shown as ended.
fn list_leftovers(shown: ShownState, end: &SeminarEnd, window: &Span) -> Vec<(Value, TimeSet)> {
    let (window, (title, entry_time)) = (&intersect_spans(window, &end.span), end.title);
    let title_window = &(window.start..window.end.min(entry_time));
    let title_times = &shown.find_shown_times(title, title_window)
        - &(shown.seminar).select_times(title_window, |seminar| seminar.is_ended);
    (end.values.iter())
        .map(|&value| (value, shown.find_shown_times(value, window)))
        .chain((title != Value::Title(Digest::default())).then_some((title, title_times)))
        .collect()
}

/// Checks that a presenter that knows of `end` shows nothing of that seminar, and that a witness corrects any other.
fn check_removal(truth: &Truth, duties: &Duties, end: &SeminarEnd, findings: &mut Findings) {
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let (grant, span) = (
            &truth.grants[presenter.grant],
            truth.find_presenting_span(presenter),
        );
        if span.end <= end.span.start {
            continue;
        }
        let shown = get_shown_state(truth, presenter);
        for (value, times) in list_leftovers(shown, end, &span) {
            findings.add_checked(Check::PollTally, 1);
            let times =
                (&times - &truth.get_holder(grant).pauses).select_longer_than(SHOWING_LIMIT);
            findings.add_violations(Check::PollTally, &times, |_| {
                format!(
                    "the presenter {} showed {value} of the seminar that had ended by {}.",
                    truth.describe_grant(grant),
                    format_time(end.span.start)
                )
            });
        }
        for &value in &end.values {
            let keepers = (end.witnesses.iter())
                .filter(|&&(index, time)| {
                    let shown = truth.senders[index].get_shown_state();
                    shown
                        .find_shown_times(value, &(time - 1..time))
                        .get_duration()
                        > 0
                })
                .map(|&(index, time)| Keeper { index, time });
            let times = shown.find_shown_times(value, &(span.start.max(end.span.start)..span.end));
            duties.check_defect(
                presenter,
                (value, FOREVER),
                &(&times & &presenter.leases),
                &Vec::from_iter(keepers),
                findings,
                || format!("showed {value}, whose removal"),
            );
        }
    }
}

/// Checks that the receiver follows the presenter's replies, title and poll, and the end of each seminar.
pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    if truth.values.is_empty() && truth.ends.is_empty() {
        return;
    }
    let receiver = &playback.receiver;
    let shown = ShownState {
        questions: &(playback.state).map_values(&receiver.span, |state| state.questions.clone()),
        seminar: &playback.seminar,
        replies: &playback.replies,
    };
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
        for &ValueHistory {
            value,
            ref lifetime,
        } in &truth.values
        {
            let window = &intersect_spans(span, lifetime);
            let announced_times = get_shown_state(truth, presenter).find_shown_times(value, window);
            if announced_times.get_duration() > PROGRESS_LIMIT {
                let times = &announced_times & &find_absences(shown, value, window);
                check_times(&times, &|| format!("lacked {value}"));
            }
        }
        for end in &truth.ends {
            for (value, times) in list_leftovers(shown, end, span) {
                check_times(&times, &|| {
                    let end_time = format_time(end.span.start);
                    format!("showed {value} of the seminar that had ended by {end_time}")
                });
            }
        }
    }
}
