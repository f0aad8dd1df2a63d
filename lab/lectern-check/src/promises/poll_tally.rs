//! A poll counts each station's answer once, counts nothing else, and loses no answer.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{AnswersSummary, CommandSummary, Digest, Micros, SECOND, Votes, pad_votes};
use lectern_types::{AnswerStatus, PollId, PollPhase, Slot};

use super::floor_progress::find_exempt_times;
use crate::findings::{Check, Findings, format_span, format_time};
use crate::playback::Playback;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::timeline::Timeline;
use crate::truth::{ProcessIndex, Role, RoleGrant, Truth};

/// The time for which an answer may wait although a slot is free and nothing else reaches the presenter.
pub const PROGRESS_LIMIT: Micros = 25 * SECOND;

/// An answer that a user entered.
pub struct EnteredAnswer {
    pub process_index: ProcessIndex,
    time: Micros,
    pub votes: Votes,
}

/// The entered answers in time order, by poll and by the hash of the station's name.
pub type EnteredAnswers = BTreeMap<(PollId, u32), Vec<EnteredAnswer>>;

pub fn list_entered_answers(truth: &Truth) -> EnteredAnswers {
    let mut answers = EnteredAnswers::new();
    for (process_index, process) in truth.run.processes.iter().enumerate() {
        for entry in &process.commands {
            if let CommandSummary::AnswerPoll(id, votes) = entry.command {
                let key = (id, Digest::from_text(&process.name).hash);
                answers.entry(key).or_default().push(EnteredAnswer {
                    process_index,
                    time: entry.submit_time,
                    votes,
                });
            }
        }
    }
    for entries in answers.values_mut() {
        entries.sort_by_key(|entry| entry.time);
    }
    answers
}

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let entered_answers = list_entered_answers(truth);
    for (process, sender) in truth.run.processes.iter().zip(&truth.senders) {
        let mut previous_summaries = BTreeMap::new();
        for (time, summary) in &sender.answers {
            let previous = previous_summaries.insert(summary.poll_id, summary);
            let defect = find_defect(truth, &entered_answers, *time, summary, previous);
            findings.check_sample(Check::PollTally, *time, defect.is_none(), || {
                format!(
                    "The tally of {} {}.",
                    process.id,
                    defect.unwrap_or_default()
                )
            });
        }
    }
    let free_times = find_free_slot_times(truth);
    for (&(poll_id, _), entries) in &entered_answers {
        let end_times = entries.iter().skip(1).map(|next| next.time);
        for (entry, end) in entries.iter().zip(end_times.chain([FOREVER])) {
            let lifetime = &truth.run.processes[entry.process_index].lifetime;
            let opportunities = (&free_times | &truth.find_holding_times(entry.process_index))
                .clip(&(entry.time..end.min(lifetime.end)));
            for presenter in truth.iter_role_grants(Role::Presenter) {
                check_progress(truth, poll_id, entry, &opportunities, presenter, findings);
            }
        }
    }
}

/// Returns the instants at which any slot has no holder.
pub fn find_free_slot_times(truth: &Truth) -> TimeSet {
    Slot::ALL
        .into_iter()
        .map(|slot| truth.find_occupied_times(Role::Slot(slot)))
        .map(|occupied| occupied.complement_within(&(0..truth.run.end)))
        .collect()
}

/// Returns the instants at which the queue or the tally of `presenter` changes.
pub fn find_change_times(truth: &Truth, presenter: &RoleGrant) -> TimeSet {
    let chair = &truth.senders[truth.grants[presenter.grant].holder];
    let queues = chair.questions.iter_segments(&presenter.period.span);
    let times = queues
        .map(|(span, _)| span.start)
        .chain(chair.answers.iter().map(|&(time, _)| time));
    times.map(|time| time..time + 1).collect()
}

/// Returns what is wrong with `summary`, which a station showed at `time` after `previous`.
fn find_defect(
    truth: &Truth,
    entered_answers: &EnteredAnswers,
    time: Micros,
    summary: &AnswersSummary,
    previous: Option<&AnswersSummary>,
) -> Option<&'static str> {
    let (mut name_counts, mut sums) = (BTreeMap::<_, usize>::new(), Votes::default());
    for (name, votes) in &summary.answers {
        let entries = entered_answers.get(&(summary.poll_id, name.hash));
        let entries = || {
            entries
                .into_iter()
                .flatten()
                .filter(|entry| entry.time <= time)
        };
        if !entries().any(|entry| entry.votes == *votes) {
            return Some("has an answer that no user of that station had entered");
        }
        let count = name_counts.entry(name.hash).or_default();
        *count += 1;
        if *count > 1 {
            // The restarts of stations that share a name cannot be told apart.
            let ids = entries().map(|entry| truth.run.processes[entry.process_index].id);
            let ids = BTreeSet::from_iter(ids);
            let stations = BTreeSet::from_iter(ids.iter().map(|id| id.station));
            if stations.len() == 1 || *count > ids.len() {
                return Some("counts a station twice");
            }
        }
        sums = std::array::from_fn(|index| sums[index] + votes[index]);
    }
    let mut previous_answers = previous.iter().flat_map(|previous| &previous.answers);
    if previous_answers.any(|(name, _)| !name_counts.contains_key(&name.hash)) {
        return Some("lost an answer that it had counted");
    }
    let tally = &summary.tally;
    let is_sum =
        pad_votes(&tally.counts) == sums && tally.station_count as usize == summary.answers.len();
    (!is_sum).then_some("is not the sum of its answers")
}

/// Checks that `presenter` counts and acknowledges `answer`, or is busy with other submissions.
fn check_progress(
    truth: &Truth,
    poll_id: PollId,
    answer: &EnteredAnswer,
    opportunities: &TimeSet,
    presenter: &RoleGrant,
    findings: &mut Findings,
) {
    let (process, grant) = (
        &truth.run.processes[answer.process_index],
        &truth.grants[presenter.grant],
    );
    let (station, chair) = (
        &truth.senders[answer.process_index],
        &truth.senders[grant.holder],
    );
    let window = &presenter.period.span;
    let open_poll = Some((poll_id, PollPhase::Open));
    // A presenter that has restarted shows no poll, and must get it back with the answer.
    let open_times = &station
        .seminar
        .select_times(window, |seminar| seminar.poll == open_poll)
        & &chair.seminar.select_times(window, |seminar| {
            seminar.poll == open_poll
                || seminar.poll.is_none() && !seminar.is_ended && chair.answers.is_empty()
        });
    let entry = (Digest::from_text(&process.name), answer.votes);
    let summaries = chair.answers.iter();
    let summaries = summaries.filter(|(_, summary)| summary.poll_id == poll_id);
    let listings: Timeline<bool> = summaries
        .map(|(time, summary)| (*time, summary.answers.contains(&entry)))
        .collect();
    let pending_times = &listings.select_times(window, |is_listed| !is_listed)
        | &find_sending_times(truth, answer.process_index, poll_id, window);
    let waits = &(&(opportunities & &presenter.leases) & &open_times) & &pending_times;
    let exempt =
        &find_exempt_times(truth, process) | &find_exempt_times(truth, truth.get_holder(grant));
    let changes = find_change_times(truth, presenter);
    findings.add_excused(Check::PollTally, (&waits & &exempt).iter().count() as u64);
    for wait in (&(&waits - &exempt) - &changes).iter() {
        let deadline = wait.start + PROGRESS_LIMIT;
        findings.check_sample(Check::PollTally, deadline, wait.end <= deadline, || {
            format!(
                "From {}, {} neither counted nor acknowledged the answer that {} entered at {}.",
                format_span(&wait),
                truth.describe_grant(grant),
                process.id,
                format_time(answer.time)
            )
        });
    }
}

/// Returns the instants of `window` at which the process shows its answer to `poll_id` as pending.
pub fn find_sending_times(
    truth: &Truth,
    index: ProcessIndex,
    poll_id: PollId,
    window: &Span,
) -> TimeSet {
    truth.senders[index]
        .seminar
        .select_times(window, |seminar| {
            matches!(
                (seminar.poll, seminar.own_answer),
                (Some((id, _)), Some((_, AnswerStatus::Sending))) if id == poll_id
            )
        })
}

/// Checks that a shown result, and an answer that is shown as counted, are in an earlier tally.
pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    let process = playback.receiver.process;
    for (span, seminar) in playback.seminar.iter_segments(&playback.receiver.span) {
        let Some((poll_id, _)) = seminar.poll else {
            continue;
        };
        let iter_summaries = || {
            let summaries = truth
                .senders
                .iter()
                .flat_map(|sender| &sender.answers)
                .rev();
            summaries
                .filter(|(time, summary)| *time <= span.start && summary.poll_id == poll_id)
                .map(|(_, summary)| summary)
        };
        if let Some(result) = &seminar.result {
            let is_tallied = iter_summaries().any(|summary| summary.tally == *result);
            findings.check_sample(Check::PollTally, span.start, is_tallied, || {
                format!(
                    "{} showed a result that no presenter had counted.",
                    process.id
                )
            });
        }
        if let Some((votes, AnswerStatus::Counted)) = seminar.own_answer {
            let entry = (Digest::from_text(&process.name), votes);
            let is_counted = iter_summaries().any(|summary| summary.answers.contains(&entry));
            findings.check_sample(Check::PollTally, span.start, is_counted, || {
                format!(
                    "{} showed its answer as counted, but no presenter had counted it.",
                    process.id
                )
            });
        }
    }
}
