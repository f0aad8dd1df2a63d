//! The part of `poll_tally` by which a confirmed answer or question outlasts restarts and hand-overs,
//! and older state never replaces newer state.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::{AnswersSummary, Digest, Micros, Votes};
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_types::{AnswerStatus, PollId, QuestionId};

use super::duties::{Duties, Keeper};
use super::poll_tally::{EnteredAnswers, list_entered_answers};
use super::returns::iter_announced_removals;
use crate::findings::{Check, Findings};
use crate::playback::Playback;
use crate::terms::CONVERGENCE_LIMIT;
use crate::terms::MAX_RECORD_SKEW;
use crate::time_set::{Span, TimeSet};
use crate::timeline::Timeline;
use crate::truth::{ProcessIndex, Role, RoleGrant, Truth};

/// Something that a station has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Question(QuestionId),
    /// The poll, the hash of the station's name and its votes.
    Answer(PollId, u32, Votes),
}

impl std::fmt::Display for Entry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Question(id) => write!(formatter, "the question {:016x}", id.0),
            Self::Answer(id, ..) => write!(formatter, "an answer to the poll {:016x}", id.0),
        }
    }
}

/// Lists, for each entry, the processes that showed it or started with a disk that must hold it.
fn list_keepers(truth: &Truth) -> BTreeMap<Entry, Vec<Keeper>> {
    let mut keepers = BTreeMap::<_, Vec<_>>::new();
    for (index, process) in truth.run.processes.iter().enumerate() {
        let mut entries = list_shown_entries(truth, index, &process.lifetime, true);
        for (writer_index, span) in truth.run.iter_disk_writers(index) {
            let stored_entries = list_shown_entries(truth, writer_index, &span, false);
            entries.extend(
                stored_entries
                    .into_keys()
                    .map(|entry| (entry, process.lifetime.start)),
            );
        }
        for (entry, time) in entries {
            keepers
                .entry(entry)
                .or_default()
                .push(Keeper { index, time });
        }
    }
    keepers
}

/// Returns when the process `index` first confirmed each entry in `window`. With `includes_copies`,
/// another station's question in its copy of the queue counts too.
fn list_shown_entries(
    truth: &Truth,
    index: ProcessIndex,
    window: &Span,
    includes_copies: bool,
) -> BTreeMap<Entry, Micros> {
    let (sender, mut entries) = (&truth.senders[index], BTreeMap::new());
    let mut previous_queue: &[_] = &[];
    for (span, queue) in sender.questions.iter_segments(window) {
        for question in queue
            .iter()
            .filter(|question| !previous_queue.contains(*question))
        {
            // What a new presenter lists at once, it has from its predecessor.
            if includes_copies
                || sender
                    .presenting_grant
                    .get_value(span.start - MAX_RECORD_SKEW)
                    .is_some()
                    && sender.presenting_grant.get_value(span.start).is_some()
                || sender
                    .open_own_questions
                    .get_value(span.start)
                    .contains(question)
            {
                entries
                    .entry(Entry::Question(question.0))
                    .or_insert(span.start);
            }
        }
        previous_queue = queue;
    }
    for (time, summary) in sender
        .answers
        .iter()
        .filter(|(time, _)| window.contains(time))
    {
        for &(name, votes) in &summary.answers {
            entries
                .entry(Entry::Answer(summary.poll_id, name.hash, votes))
                .or_insert(*time);
        }
    }
    let name = Digest::from_text(&truth.run.processes[index].name);
    for (span, seminar) in sender.seminar.iter_segments(window) {
        if let (Some((id, _)), Some((votes, AnswerStatus::Counted))) =
            (seminar.poll, seminar.own_answer)
        {
            entries
                .entry(Entry::Answer(id, name.hash, votes))
                .or_insert(span.start);
        }
    }
    entries
}

struct RetentionChecker<'a> {
    truth: &'a Truth,
    entered_answers: EnteredAnswers,
    duties: Duties<'a>,
}

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let checker = RetentionChecker {
        truth,
        entered_answers: list_entered_answers(truth),
        duties: Duties::new(truth),
    };
    for (entry, keepers) in list_keepers(truth) {
        for presenter in truth.iter_role_grants(Role::Presenter) {
            checker.check_entry(entry, &keepers, presenter, findings);
        }
    }
    for index in 0..truth.run.processes.len() {
        checker.check_stored_tallies(index, findings);
    }
}

impl RetentionChecker<'_> {
    /// Returns whether `summary` has `votes` under `name_hash`, or an answer that was entered after them.
    fn has_answer(&self, summary: &AnswersSummary, name_hash: u32, votes: Votes) -> bool {
        let entered = self.entered_answers.get(&(summary.poll_id, name_hash));
        let entered = entered.map_or(&[][..], Vec::as_slice);
        let processes = &self.truth.run.processes;
        let stations = BTreeSet::from_iter(
            entered
                .iter()
                .map(|answer| processes[answer.process_index].id.station),
        );
        // Of stations that share a name, one that has stopped looks like an earlier process of another.
        let successors = entered
            .iter()
            .skip_while(|answer| answer.votes != votes && stations.len() == 1);
        let mut answers = summary
            .answers
            .iter()
            .filter(|(name, _)| name.hash == name_hash);
        answers.any(|(_, listed)| {
            *listed == votes || successors.clone().any(|answer| answer.votes == *listed)
        })
    }

    /// Returns the instants of `window` at which the process `index` does not list `entry`.
    fn find_absences(&self, entry: Entry, index: ProcessIndex, window: &Span) -> TimeSet {
        let sender = &self.truth.senders[index];
        match entry {
            Entry::Question(id) => sender.questions.select_times(window, |queue| {
                queue.len() < MAX_QUESTION_COUNT && queue.iter().all(|listed| listed.0 != id)
            }),
            Entry::Answer(poll_id, name_hash, votes) => {
                let listings: Timeline<bool> = (sender.answers.iter())
                    .filter(|(_, summary)| summary.poll_id == poll_id)
                    .map(|(time, summary)| (*time, self.has_answer(summary, name_hash, votes)))
                    .collect();
                let is_other_poll =
                    |poll: Option<(PollId, _)>| poll.is_none_or(|(id, _)| id != poll_id);
                &listings.select_times(window, |is_listed| !is_listed)
                    | &sender
                        .seminar
                        .select_times(window, |seminar| is_other_poll(seminar.poll))
            }
        }
    }

    /// Checks that `presenter` does not go on lacking `entry` while one of `keepers` owes it.
    fn check_entry(
        &self,
        entry: Entry,
        keepers: &[Keeper],
        presenter: &RoleGrant,
        findings: &mut Findings,
    ) {
        let (truth, grant) = (self.truth, &self.truth.grants[presenter.grant]);
        let history = match entry {
            Entry::Question(id) => truth.entries.questions.get(&id),
            Entry::Answer(id, ..) => truth.entries.polls.get(&id),
        };
        let lifetime = history.map_or(0..0, |history| history.start_time..history.end_time);
        let seminar_id = history.and_then(|history| history.seminar_id);
        let duty_times = &truth.seminars.find_duty_times(presenter, seminar_id) & &presenter.leases;
        if !duty_times.overlaps(&lifetime) {
            return;
        }
        findings.add_checked(Check::PollTally, 1);
        let absences = self.find_absences(entry, grant.holder, &presenter.period.span);
        let absences = &absences & &duty_times.clip(&lifetime);
        let describe_defect = || format!("lacked {entry}, which");
        (self.duties).check_defect(presenter, &absences, keepers, findings, describe_defect);
    }

    /// Checks that the process `index` starts with every tally that its disk's writer showed.
    fn check_stored_tallies(&self, index: ProcessIndex, findings: &mut Findings) {
        let (truth, process) = (self.truth, &self.truth.run.processes[index]);
        let start_up = process.lifetime.start..process.lifetime.start + CONVERGENCE_LIMIT;
        let writer = truth.run.iter_disk_writers(index).next();
        let is_checked = start_up.end < process.lifetime.end && !process.pauses.overlaps(&start_up);
        let Some((writer_index, span)) = writer.filter(|_| is_checked) else {
            return;
        };
        let list_tallies = |index: ProcessIndex, end_time| -> BTreeMap<_, _> {
            let summaries = truth.senders[index].answers.iter();
            (summaries.filter(|(time, _)| *time < end_time))
                .map(|(_, summary)| (summary.poll_id, summary))
                .collect()
        };
        let tallies = list_tallies(index, start_up.end);
        for (poll_id, stored) in list_tallies(writer_index, span.end) {
            let is_kept = tallies.get(&poll_id).is_some_and(|tally| {
                (stored.answers.iter())
                    .all(|&(name, votes)| self.has_answer(tally, name.hash, votes))
            });
            findings.check_sample(Check::PollTally, start_up.end, is_kept, || {
                format!(
                    "{} started without the whole tally of the poll {:016x}, which its disk held.",
                    process.id, poll_id.0
                )
            });
        }
    }
}

/// Checks that the receiver never returns to an older poll, or to a question whose removal it has shown.
pub fn check_playback(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    let (process, window) = (playback.receiver.process, &playback.receiver.span);
    check_poll_order(truth, playback, findings);
    let (mut previous_queue, mut removed_ids): (&[_], _) = (&[], BTreeSet::new());
    for (span, state) in playback.state.iter_segments(window) {
        let queue = &state.questions;
        for &(id, _) in queue.iter().filter(|listed| removed_ids.remove(&listed.0)) {
            // An asker shows a withdrawn question again while it repeats the withdrawal.
            let is_withdrawn = truth.entries.questions[&id]
                .removals
                .iter()
                .any(|&(_, index)| truth.run.processes[index].name == process.name);
            findings.check_sample(Check::PollTally, span.start, is_withdrawn, || {
                format!(
                    "{} showed {} again after its removal.",
                    process.id,
                    Entry::Question(id)
                )
            });
        }
        let dropped_ids = previous_queue
            .iter()
            .filter(|listed| !queue.contains(listed))
            .map(|listed| listed.0);
        // The questions of another seminar are not removed, but only no longer shown.
        let [old_id, new_id] = [span.start - MAX_RECORD_SKEW, span.start + MAX_RECORD_SKEW]
            .map(|time| playback.seminar.get_value(time))
            .map(|shown| shown.id.or(shown.draft_id));
        let dropped_ids = dropped_ids.filter(|_| old_id == new_id);
        let presenter = state
            .presenter
            .map_or(0..0, |grant| truth.find_grants(grant));
        removed_ids.extend(dropped_ids.filter(|&id| {
            let history = truth.entries.questions.get(&id);
            let mut announcements = history
                .into_iter()
                .flat_map(|history| iter_announced_removals(truth, id, history));
            announcements.any(|(time, grant)| {
                // A later queue of that grant is that of a resumed process, which may have lost its disk.
                let end_time = truth.get_holder(&truth.grants[grant]).lifetime.end
                    + truth.run.info.channel_delay;
                (time..end_time).contains(&span.start) && presenter.contains(&grant)
            })
        }));
        previous_queue = queue;
    }
}

fn check_poll_order(truth: &Truth, playback: &Playback, findings: &mut Findings) {
    let (process, window) = (playback.receiver.process, &playback.receiver.span);
    let polls = playback.seminar.map_values(window, |seminar| seminar.poll);
    let polls = Vec::from_iter(polls.iter_segments(window).filter_map(|(span, poll)| {
        let (id, phase) = (*poll)?;
        Some((span.start, truth.entries.polls.get(&id)?, phase, id))
    }));
    for (&(_, previous, previous_phase, previous_id), &(time, poll, phase, id)) in
        polls.iter().zip(polls.iter().skip(1))
    {
        // Nothing orders the polls of two stations that both believed they were presenting.
        let opener_grants = &truth.senders[poll.process_index].presenting_grant;
        let are_concurrent = poll.process_index != previous.process_index
            && opener_grants.get_value(previous.start_time).is_some();
        let is_newer = are_concurrent
            || id != previous_id && poll.seminar_id != previous.seminar_id
            || (poll.start_time, phase) >= (previous.start_time, previous_phase);
        findings.check_sample(Check::PollTally, time, is_newer, || {
            format!(
                "{} returned to an older poll, or to an earlier phase of its poll.",
                process.id
            )
        });
    }
}
