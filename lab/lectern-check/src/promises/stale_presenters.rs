//! When a presenter lacks a reply, a title, a poll, a phase or a removal that another process has.

use lectern_trace::Digest;
use lectern_types::{PollId, PollPhase, QuestionId};

use super::returns::find_presenting_span;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::truth::{EntryHistory, ProcessIndex, Role, Sender, Truth};

/// Something that a process shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Value {
    Question(QuestionId),
    Reply(QuestionId),
    Title(Digest),
    /// The poll in this phase or a later one.
    Poll(PollId, PollPhase),
}

impl Value {
    fn find_shown_times(self, sender: &Sender, window: &Span) -> TimeSet {
        match self {
            Self::Question(id) => (sender.questions)
                .select_times(window, |queue| queue.iter().any(|listed| listed.0 == id)),
            Self::Reply(id) => {
                (sender.replies).select_times(window, |shown| shown.reply_ids.contains(&id))
            }
            Self::Title(title) => sender
                .replies
                .select_times(window, |shown| shown.title == title),
            Self::Poll(id, phase) => sender.seminar.select_times(window, |seminar| {
                seminar
                    .poll
                    .is_some_and(|shown| shown.0 == id && shown.1 >= phase)
            }),
        }
    }

    fn find_history(self, truth: &Truth) -> Option<&EntryHistory> {
        match self {
            Self::Question(id) | Self::Reply(id) => truth.entries.questions.get(&id),
            Self::Poll(id, _) => truth.entries.polls.get(&id),
            Self::Title(_) => None,
        }
    }
}

/// Lists what `sender` shows at any time in `window`.
fn list_values(sender: &Sender, window: &Span) -> Vec<Value> {
    let questions = (sender.questions.iter_segments(window))
        .flat_map(|(_, queue)| queue.iter().map(|listed| Value::Question(listed.0)));
    let replies = sender.replies.iter_segments(window).flat_map(|(_, shown)| {
        let title = (shown.title != Digest::default()).then_some(Value::Title(shown.title));
        shown
            .reply_ids
            .iter()
            .copied()
            .map(Value::Reply)
            .chain(title)
    });
    let polls = (sender.seminar.iter_segments(window))
        .filter_map(|(_, seminar)| seminar.poll.map(|(id, phase)| Value::Poll(id, phase)));
    let mut values = Vec::new();
    for value in questions.chain(replies).chain(polls) {
        if !values.contains(&value) {
            values.push(value);
        }
    }
    values
}

/// Returns the instants at which the process `index` shows a reply, a title or a poll that the
/// presenter has yet to show, or hides a removed entry that the presenter has inherited.
pub fn find_stale_presenter_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let mut times = Vec::new();
    for presenter in truth.iter_role_grants(Role::Presenter) {
        let holder_index = truth.grants[presenter.grant].holder;
        let (own, holder) = (&truth.senders[index], &truth.senders[holder_index]);
        let span = &find_presenting_span(truth, presenter);
        for value in list_values(own, span) {
            let shown_times = value.find_shown_times(holder, span);
            let end_time = shown_times
                .iter()
                .next()
                .map_or(span.end, |shown| shown.start);
            if !matches!(value, Value::Question(_)) {
                times.push(value.find_shown_times(own, &(span.start..end_time)));
            }
        }
        for value in list_values(holder, span) {
            let Some(history) = value.find_history(truth).filter(|history| {
                history.start_time < span.start || history.process_index != holder_index
            }) else {
                continue;
            };
            // Only the end of its seminar removes a reply.
            let removal_time = match value {
                Value::Reply(_) => (truth.entries.end_times)
                    .find_overlapping(&(history.start_time..FOREVER))
                    .next()
                    .map_or(FOREVER, |end| end.start),
                _ => history.end_time,
            };
            let differences =
                &value.find_shown_times(holder, span) - &value.find_shown_times(own, span);
            times.push(differences.clip(&(removal_time..FOREVER)));
        }
    }
    times.into_iter().collect()
}
