//! What a process shows of a seminar, and for how long each reply, title and phase of a poll is valid.

use std::fmt;

use lectern_trace::{CommandSummary, Digest, Micros, RepliesSummary, SeminarSummary};
use lectern_types::{PollId, PollPhase, QuestionId};

use super::{Role, RoleGrant, Sender, Truth};
use crate::time_set::{Span, TimeSet};
use crate::timeline::Timeline;

/// Something that a process shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Question(QuestionId),
    Reply(QuestionId),
    Title(Digest),
    /// The poll in this phase or a later one.
    Poll(PollId, PollPhase),
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Question(id) => write!(formatter, "the question {:016x}", id.0),
            Self::Reply(id) => write!(formatter, "the reply to {:016x}", id.0),
            Self::Title(title) => write!(formatter, "the title with hash {:08x}", title.hash),
            Self::Poll(id, phase) => write!(formatter, "the poll {:016x} ({phase:?})", id.0),
        }
    }
}

/// The records of one process from which its values follow.
#[derive(Clone, Copy)]
pub struct ShownState<'a> {
    pub questions: &'a Timeline<Vec<(QuestionId, Digest)>>,
    pub seminar: &'a Timeline<SeminarSummary>,
    pub replies: &'a Timeline<RepliesSummary>,
}

impl Sender {
    pub fn get_shown_state(&self) -> ShownState<'_> {
        ShownState {
            questions: &self.questions,
            seminar: &self.seminar,
            replies: &self.replies,
        }
    }
}

impl ShownState<'_> {
    pub fn find_shown_times(self, value: Value, window: &Span) -> TimeSet {
        match value {
            Value::Question(id) => (self.questions)
                .select_times(window, |queue| queue.iter().any(|listed| listed.0 == id)),
            Value::Reply(id) => {
                (self.replies).select_times(window, |shown| shown.reply_ids.contains(&id))
            }
            Value::Title(title) => {
                (self.replies).select_times(window, |shown| shown.title == title)
            }
            Value::Poll(id, phase) => self.seminar.select_times(window, |seminar| {
                (seminar.poll).is_some_and(|shown| shown.0 == id && shown.1 >= phase)
            }),
        }
    }

    /// Lists what is shown at any time in `window`.
    pub fn list_values(self, window: &Span) -> Vec<Value> {
        let questions = (self.questions.iter_segments(window))
            .flat_map(|(_, queue)| queue.iter().map(|listed| Value::Question(listed.0)));
        let replies = self.replies.iter_segments(window).flat_map(|(_, shown)| {
            let title = (shown.title != Digest::default()).then_some(Value::Title(shown.title));
            (shown.reply_ids.iter().copied().map(Value::Reply)).chain(title)
        });
        let polls = (self.seminar.iter_segments(window))
            .filter_map(|(_, seminar)| seminar.poll.map(|(id, phase)| Value::Poll(id, phase)));
        let mut values = Vec::new();
        for value in questions.chain(replies).chain(polls) {
            if !values.contains(&value) {
                values.push(value);
            }
        }
        values
    }
}

/// The history of a reply, a title or a phase of a poll.
#[derive(Debug)]
pub struct ValueHistory {
    pub value: Value,
    /// From its first showing by a presenter until a user or the end of its seminar may have removed it.
    pub lifetime: Span,
}

pub fn list_histories(truth: &Truth) -> Vec<ValueHistory> {
    let mut histories = Vec::<ValueHistory>::new();
    let find_end_time = |time| truth.entries.find_end_time(time);
    let mut showings = Vec::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let shown = truth.senders[truth.grants[presenter.grant].holder].get_shown_state();
        let span = &truth.find_presenting_span(presenter);
        for value in shown.list_values(span) {
            let times = shown.find_shown_times(value, span);
            showings.extend(times.iter().next().map(|times| (times.start, value)));
        }
    }
    showings.sort_by_key(|&(time, _)| time);
    for &(time, value) in &showings {
        let end_time = match value {
            _ if histories.iter().any(|history| history.value == value) => continue,
            // A reply after an undo replaces the earlier one.
            Value::Reply(id) => (showings.iter())
                .filter(|(_, other)| {
                    matches!(other, Value::Reply(other_id) if *other_id != id && other_id.is_same_question(id))
                })
                .fold(find_end_time(time), |end_time, other| end_time.min(other.0)),
            Value::Poll(id, _) => (truth.entries.polls.get(&id)).map_or(time, |poll| poll.end_time),
            Value::Question(_) | Value::Title(_) => continue,
        };
        let lifetime = time..end_time;
        histories.push(ValueHistory { value, lifetime });
    }
    let title_entries = list_title_entries(truth);
    // A release that leaves no speaker clears the title.
    let release_times = (truth.iter_role_grants(Role::Presenter))
        .filter_map(|presenter| truth.find_user_release_time(presenter));
    let change_times =
        Vec::from_iter(release_times.chain(title_entries.iter().map(|entry| entry.0)));
    for &(time, response_time, presenter) in &title_entries {
        let sender = &truth.senders[truth.grants[presenter.grant].holder];
        let title = sender.replies.get_value(response_time).title;
        let later_times = change_times.iter().copied().filter(|&other| other > time);
        // A presenter that takes the role with a title from before may have missed a newer one.
        let is_repeated = time == presenter.period.span.start
            && (showings.iter())
                .any(|&(other_time, value)| value == Value::Title(title) && other_time < time);
        if title != Digest::default() && !is_repeated && presenter.leases.contains(response_time) {
            histories.push(ValueHistory {
                value: Value::Title(title),
                lifetime: response_time..later_times.fold(find_end_time(time), Micros::min),
            });
        }
    }
    histories
}

/// Lists when a presenter makes its description the title, and by when it shows that: as it takes the
/// role, starts a seminar or edits the description.
pub fn list_title_entries(truth: &Truth) -> Vec<(Micros, Micros, &RoleGrant)> {
    let mut entries = Vec::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let holder = truth.get_holder(&truth.grants[presenter.grant]);
        let (span, mut has_description) = (truth.find_presenting_span(presenter), false);
        let (seminar, mut is_ended) = (
            &truth.senders[truth.grants[presenter.grant].holder].seminar,
            false,
        );
        for entry in (holder.commands.iter()).filter(|entry| entry.submit_time < span.end) {
            let is_description = matches!(entry.command, CommandSummary::SetDescription(_));
            is_ended |= seminar.get_value(entry.submit_time - 1).is_ended;
            let is_start = entry.command == CommandSummary::SetSeminarEnded(false) && is_ended;
            is_ended = entry.command == CommandSummary::SetSeminarEnded(true);
            has_description |= is_description;
            if is_description || is_start && has_description && span.contains(&entry.submit_time) {
                let time = entry.submit_time.max(span.start);
                let deadline = holder.find_running_deadline(entry.response_time.max(time));
                entries.push((time, deadline, presenter));
            }
        }
    }
    entries.dedup_by_key(|entry| (entry.0, entry.2.grant));
    entries
}
