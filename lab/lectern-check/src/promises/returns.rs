//! When a process may transmit to return a question or an answer to a presenter that lacks it.

use std::collections::BTreeSet;

use lectern_trace::{CommandSummary, Micros};
use lectern_types::{AnswerStatus, PollId, QuestionId};

use super::poll_tally::PROGRESS_LIMIT;
use super::questions::find_dismissal_deadline;
use super::stale_presenters::find_stale_presenter_times;
use crate::terms::find_transfer_exemptions;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::timeline::Timeline;
use crate::truth::{EntryHistory, GrantIndex, ProcessIndex, Role, RoleGrant, Truth};

/// Returns the instants at which a presenter lacks an answer that another tally had before, by poll.
pub fn find_incomplete_tally_times(truth: &Truth) -> Vec<(PollId, TimeSet)> {
    let polls = truth.entries.polls.keys().map(|&poll_id| {
        let find_times = |presenter: &RoleGrant| {
            let (index, span) = (
                truth.grants[presenter.grant].holder,
                &truth.find_presenting_span(presenter),
            );
            let mut times = TimeSet::default();
            for (_, other) in
                (truth.senders.iter().enumerate()).filter(|&(other_index, _)| other_index != index)
            {
                let mut summaries = other.answers.iter();
                let Some((_, earlier)) = summaries
                    .rfind(|(time, summary)| summary.poll_id == poll_id && *time < span.end)
                else {
                    continue;
                };
                let completions: Timeline<bool> = (truth.senders[index].answers.iter())
                    .filter(|(_, summary)| summary.poll_id == poll_id)
                    .map(|(time, summary)| {
                        (
                            *time,
                            earlier
                                .answers
                                .iter()
                                .all(|answer| summary.answers.contains(answer)),
                        )
                    })
                    .collect();
                let other_polls = truth.senders[index].seminar.select_times(span, |seminar| {
                    seminar.poll.is_none_or(|(id, _)| id != poll_id)
                });
                // The log does not show a revision that repeats the votes of an earlier one.
                let hand_over = TimeSet::from(
                    span.start..span.start + Micros::from(has_repeated_answer(truth, poll_id)),
                );
                if !earlier.answers.is_empty() {
                    times = TimeSet::from_iter([
                        times,
                        completions.select_times(span, |is_complete| !is_complete),
                        other_polls,
                        hand_over,
                    ]);
                }
            }
            times
        };
        (
            poll_id,
            truth
                .iter_role_grants(Role::Presenter)
                .map(find_times)
                .collect(),
        )
    });
    polls.collect()
}

fn has_repeated_answer(truth: &Truth, poll_id: PollId) -> bool {
    let mut answers = BTreeSet::new();
    truth.run.processes.iter().any(|process| {
        process.commands.iter().any(|entry| {
            matches!(entry.command, CommandSummary::AnswerPoll(id, votes) if id == poll_id && !answers.insert((&process.name, votes)))
        })
    })
}

/// Returns the instants, from its user's first use of the channel, at which the process `index` has
/// something to return. `incomplete_tallies` is the result of [`find_incomplete_tally_times`].
pub fn find_return_times(
    truth: &Truth,
    index: ProcessIndex,
    incomplete_tallies: &[(PollId, TimeSet)],
) -> TimeSet {
    let (process, sender) = (&truth.run.processes[index], &truth.senders[index]);
    let window = process.find_first_use_time().unwrap_or(FOREVER)..FOREVER;
    let answers = incomplete_tallies.iter().map(|(poll_id, times)| {
        let shown_times = sender.seminar.select_times(&window, |seminar| {
            seminar.poll.is_some_and(|(id, _)| id == *poll_id)
        });
        &extend_until_known(truth, index, times) & &shown_times
    });
    let questions = (truth.entries.questions.iter())
        .map(|(&id, history)| find_orphan_times(truth, index, id, history));
    let times: TimeSet = answers
        .chain(questions)
        .chain([find_restored_times(truth, index, &window)])
        .chain([find_stale_presenter_times(truth, index)])
        .collect();
    times.clip(&window)
}

/// Extends each of `times` until the process `index` must have received the presenter's answers.
pub fn extend_until_known(truth: &Truth, index: ProcessIndex, times: &TimeSet) -> TimeSet {
    let process = &truth.run.processes[index];
    let presenter_outages = (truth.iter_role_grants(Role::Presenter)).map(|presenter| {
        truth.grants[presenter.grant]
            .outages
            .clip(&truth.find_presenting_span(presenter))
    });
    let own_outages = &truth.get_link(process.id.station).downlink_outages | &process.pauses;
    let outages: TimeSet = presenter_outages.chain([own_outages]).collect();
    let timers = &times.offset_bounds(0, PROGRESS_LIMIT)
        | &find_transfer_exemptions(&outages, PROGRESS_LIMIT);
    (times.iter())
        .filter_map(|span| Some(span.start..timers.find_span(span.start)?.end))
        .collect()
}

/// Lists each presenter that listed the question `id` from the first and then removed it, and when it did.
pub fn iter_announced_removals(
    truth: &Truth,
    id: QuestionId,
    history: &EntryHistory,
) -> impl Iterator<Item = (Micros, GrantIndex)> {
    truth
        .iter_role_grants(Role::Presenter)
        .filter_map(move |presenter| {
            let span = &truth.find_presenting_span(presenter);
            let window = span.start.max(history.start_time)..span.end;
            let listings = find_listings(truth, truth.grants[presenter.grant].holder, id, &window);
            let end_time = listings.find_span(window.start)?.end;
            (end_time < window.end).then_some((end_time, presenter.grant))
        })
}

fn find_listings(truth: &Truth, index: ProcessIndex, id: QuestionId, window: &Span) -> TimeSet {
    truth.senders[index]
        .questions
        .select_times(window, |queue| queue.iter().any(|listed| listed.0 == id))
}

/// Returns the instants at which the queue of the process `index` has lost the question `id`, and it
/// need not know of a removal.
fn find_orphan_times(
    truth: &Truth,
    index: ProcessIndex,
    id: QuestionId,
    history: &EntryHistory,
) -> TimeSet {
    let process = &truth.run.processes[index];
    let listings = find_listings(truth, index, id, &process.lifetime);
    let is_stored = process
        .disk
        .is_some_and(|disk| history.start_time < disk.time);
    let first_time = listings.iter().next().map(|span| span.start);
    let Some(start_time) = is_stored.then_some(process.lifetime.start).or(first_time) else {
        return TimeSet::default();
    };
    let presenters = truth
        .iter_role_grants(Role::Presenter)
        .filter_map(|presenter| {
            let (span, holder) = (
                &truth.find_presenting_span(presenter),
                truth.grants[presenter.grant].holder,
            );
            let window = span.start.max(history.start_time)..span.end;
            // A presenter that has listed the question drops it only with a removal, which it announces.
            let listings = find_listings(truth, holder, id, &window);
            let end_time = listings.iter().next().map_or(window.end, |span| span.start);
            (window.start < end_time)
                .then(|| window.start..find_dismissal_deadline(truth, process, end_time - 1))
        });
    let removals = iter_announced_removals(truth, id, history)
        .filter(|&(time, _)| process.lifetime.start < time);
    let end_time = removals
        .map(|(time, _)| find_dismissal_deadline(truth, process, time))
        .fold(FOREVER, Micros::min);
    &listings.complement_within(&(start_time..end_time)) & &presenters.collect()
}

/// Returns the instants at which a question, a withdrawal or an answer from before a restart is pending.
fn find_restored_times(truth: &Truth, index: ProcessIndex, window: &Span) -> TimeSet {
    let sender = &truth.senders[index];
    let writers = truth
        .run
        .iter_disk_writers(index)
        .flat_map(|(writer_index, _)| {
            truth.run.processes[writer_index]
                .commands
                .iter()
                .map(|entry| match entry.command {
                    CommandSummary::AnswerPoll(poll_id, votes) => {
                        sender.seminar.select_times(window, |seminar| {
                            seminar.poll.is_some_and(|(id, _)| id == poll_id)
                                && seminar.own_answer == Some((votes, AnswerStatus::Sending))
                        })
                    }
                    CommandSummary::DismissQuestion(id) => {
                        sender.questions.select_times(window, |queue| {
                            queue.iter().any(|listed| listed.0.is_same_question(id))
                        })
                    }
                    CommandSummary::AskQuestion(text) => (sender.stored_questions.iter())
                        .filter(|own| own.1 == text)
                        .map(|own| {
                            &sender
                                .open_own_questions
                                .select_times(window, |list| list.contains(own))
                                - &sender
                                    .questions
                                    .select_times(window, |queue| queue.contains(own))
                        })
                        .collect(),
                    _ => TimeSet::default(),
                })
        });
    writers.collect()
}
