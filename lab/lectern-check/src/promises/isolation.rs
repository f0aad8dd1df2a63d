//! The part of `poll_tally` by which no entry enters another seminar, and none returns after its seminar's end.

use lectern_trace::{CommandSummary, Micros};
use lectern_types::SeminarId;

use super::duties::{Duties, Keeper};
use super::questions::list_asked_questions;
use super::seminars::{SHOWING_LIMIT, UNHEARD_END_AGE};
use crate::findings::{Check, Findings, format_time};
use crate::playback::Playback;
use crate::terms::MAX_RECORD_SKEW;
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{Role, Showing, ShownState, Truth, Value};

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    for showing in &truth.showings {
        let turn = &truth.seminars.turns[showing.turn_index];
        findings.check_sample(
            Check::PollTally,
            showing.time,
            is_in_own_seminar(truth, showing),
            || {
                let presenter = truth.describe_grant(&truth.grants[turn.grant]);
                format!(
                    "the presenter {presenter} showed {} of another seminar.",
                    showing.value
                )
            },
        );
    }
    check_unsent_questions(truth, findings);
    check_missed_ends(truth, findings);
}

/// Returns whether a presenter may show the value of `showing` in its seminar.
fn is_in_own_seminar(truth: &Truth, showing: &Showing) -> bool {
    let (turns, value) = (&truth.seminars.turns, showing.value);
    let turn = &turns[showing.turn_index];
    let mut earlier_showings = (truth.showings.iter())
        .filter(|other| other.time < showing.time && other.value.is_same_entry(value));
    let Some(first) = earlier_showings.clone().next() else {
        return true;
    };
    // An entry from after the end of its seminar, or from before its presenter had one, moves to the next.
    let first_id = turns[first.turn_index].id;
    if turn.id.is_none()
        || turns[first.turn_index].is_unsettled()
        || first.time > truth.seminars.get_end_time(first_id)
    {
        return true;
    }
    // A description is the title of a seminar that its station starts, or in which its user enters it.
    let is_entered = matches!(value, Value::Title(_)) && {
        let is_started = turns
            .iter()
            .find(|other| other.id == turn.id)
            .is_some_and(|first| first.holder == turn.holder);
        let mut commands = truth.run.processes[turn.holder].commands.iter();
        commands.any(|entry| {
            matches!(entry.command, CommandSummary::SetDescription(_))
                && entry.submit_time <= showing.time
                && (is_started
                    || turn.draft.contains(&showing.time)
                    || entry.submit_time > first.time)
        })
    };
    is_entered
        || earlier_showings.any(|other| [turn.id, None].contains(&turns[other.turn_index].id))
}

/// Checks that a question from before **End seminar** is not first admitted by the seminar that follows it.
fn check_unsent_questions(truth: &Truth, findings: &mut Findings) {
    let seminars = &truth.seminars;
    for (index, sender) in truth.senders.iter().enumerate() {
        for question in list_asked_questions(truth, index) {
            let shown_id = sender.seminar.get_value(question.ask_time).id;
            let end_time = seminars.get_end_time(shown_id);
            let history = question.id.and_then(|id| truth.entries.questions.get(&id));
            let Some(history) = history.filter(|_| question.ask_time + UNHEARD_END_AGE < end_time)
            else {
                continue;
            };
            // The asker's clock is that of the presenters that it has heard.
            let is_commanded = seminars.turns.iter().any(|turn| {
                let shown = &truth.senders[turn.holder].seminar;
                turn.id == shown_id
                    && turn.span.contains(&end_time)
                    && turn.span.start < question.ask_time
                    && shown.get_value(end_time + SHOWING_LIMIT).is_ended
                    && (sender
                        .floor
                        .select_times(&(turn.span.start..question.ask_time), |view| {
                            view.presenter
                                .as_ref()
                                .is_some_and(|holder| holder.grant == truth.grants[turn.grant].id)
                        }))
                    .get_duration()
                        > UNHEARD_END_AGE
            });
            let admitted = truth.senders[history.process_index]
                .seminar
                .get_value(history.start_time);
            if is_commanded && admitted.id != shown_id && admitted.ended_id == shown_id {
                findings.add_violation(Check::PollTally, history.start_time, || {
                    format!(
                        "The question that {} asked at {} entered the seminar after its own.",
                        truth.run.processes[index].id,
                        format_time(question.ask_time)
                    )
                });
            }
        }
    }
}

/// Lists the processes that have shown the end of the seminar `id`.
pub fn list_end_keepers(truth: &Truth, id: SeminarId) -> Vec<Keeper> {
    let keepers = truth
        .senders
        .iter()
        .enumerate()
        .filter_map(|(index, sender)| {
            let times = sender
                .seminar
                .select_times(&(0..FOREVER), |shown| shown.ended_id == Some(id));
            let time = times.iter().next()?.start;
            Some(Keeper { index, time })
        });
    keepers.collect()
}

/// Checks that no presenter goes on with a seminar whose end it or another station knows.
fn check_missed_ends(truth: &Truth, findings: &mut Findings) {
    let duties = Duties::new(truth);
    for presenter in truth.iter_role_grants(Role::Presenter) {
        for turn in (truth.seminars.turns.iter()).filter(|turn| turn.grant == presenter.grant) {
            let Some(id) = turn
                .id
                .filter(|_| truth.seminars.get_end_time(turn.id) < turn.span.end)
            else {
                continue;
            };
            findings.add_checked(Check::PollTally, 1);
            let shown = &truth.senders[turn.holder].seminar;
            let times =
                &shown.select_times(&turn.span, |shown| !shown.is_ended) & &presenter.leases;
            duties.check_defect(
                presenter,
                &times,
                &list_end_keepers(truth, id),
                findings,
                || "went on with a seminar whose end".into(),
            );
        }
    }
}

/// Checks that the receiver shows in each seminar only what a presenter has shown in it, and nothing again
/// whose seminar it has shown as ended.
pub fn check_playback(
    truth: &Truth,
    playback: &Playback,
    shown: ShownState,
    findings: &mut Findings,
) {
    let (process, window) = (playback.receiver.process, &playback.receiver.span);
    let statuses = shown
        .seminar
        .map_values(window, |seminar| (seminar.id, seminar.is_ended));
    let mut ended_values = Vec::<(Value, Micros)>::new();
    let mut running_values = Vec::<(SeminarId, Value)>::new();
    for (span, &(id, is_ended)) in statuses.iter_segments(window) {
        // A real station logs the parts of one view separately.
        let span = &(span.start + MAX_RECORD_SKEW..span.end - MAX_RECORD_SKEW);
        if is_ended {
            let values = running_values.extract_if(.., |(other_id, _)| Some(*other_id) == id);
            ended_values.extend(values.map(|(_, value)| (value, span.start)));
        }
        for value in shown
            .list_values(span)
            .into_iter()
            .filter(|_| !span.is_empty())
        {
            let times: TimeSet = shown.find_shown_times(value, span);
            let time = times.iter().next().map_or(span.start, |span| span.start);
            let is_title = matches!(value, Value::Title(_));
            let end = ended_values
                .iter()
                .find(|(other, _)| other.is_same_entry(value));
            let showings = truth
                .showings
                .iter()
                .filter(|showing| showing.value.is_same_entry(value))
                .filter(|showing| !is_title || showing.time < time + SHOWING_LIMIT);
            let mut is_own_seminar = showings
                .map(|showing| {
                    let turn = &truth.seminars.turns[showing.turn_index];
                    turn.id == id || turn.is_unsettled()
                })
                .peekable();
            // A presenter that leaves during a write shows what it has never announced.
            let is_foreign = id.is_some()
                && is_own_seminar.peek().is_some()
                && !is_own_seminar.any(|is_own| is_own);
            let is_valid = !is_foreign && (is_title || !is_ended && end.is_none());
            findings.check_sample(Check::PollTally, time, is_valid, || {
                format!(
                    "{} showed {value} of a seminar that had ended, or of another one.",
                    process.id
                )
            });
            running_values.extend(id.filter(|_| !is_title).zip(Some(value)));
        }
    }
}
