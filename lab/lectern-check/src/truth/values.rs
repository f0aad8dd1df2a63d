//! What a process shows of a seminar, and for how long each reply, title and phase of a poll is valid.

use std::fmt;

use lectern_trace::{CommandSummary, Digest, Micros, RepliesSummary, SeminarSummary};
use lectern_types::{PollId, PollPhase, QuestionId, SeminarId};

use super::{Sender, Truth};
use crate::terms::MAX_RECORD_SKEW;
use crate::time_set::{FOREVER, Span, TimeSet};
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

impl Value {
    /// Returns whether both are equal, or phases of one poll.
    pub fn is_same_entry(self, other: Self) -> bool {
        match (self, other) {
            (Self::Poll(id, _), Self::Poll(other_id, _)) => id == other_id,
            _ => self == other,
        }
    }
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

/// The first time at which the presenter of one turn showed a value.
#[derive(Debug)]
pub struct Showing {
    pub value: Value,
    pub time: Micros,
    /// An index into the turns of [`Truth::seminars`].
    pub turn_index: usize,
}

/// The history of a reply, a title or a phase of a poll.
#[derive(Debug)]
pub struct ValueHistory {
    pub value: Value,
    pub seminar_id: Option<SeminarId>,
    /// From its first showing by a presenter until a user or the end of its seminar may have removed it.
    pub lifetime: Span,
}

pub fn list_showings(truth: &Truth) -> Vec<Showing> {
    let mut showings = Vec::new();
    for (turn_index, turn) in truth.seminars.turns.iter().enumerate() {
        let shown = truth.senders[turn.holder].get_shown_state();
        for value in shown.list_values(&turn.span) {
            // A real station logs the parts of one view separately, so the previous turn's last a moment longer.
            let times = shown.find_shown_times(value, &turn.span);
            let is_whole = |span: &Span| {
                let is_at_edge = span.start == turn.span.start || span.end == turn.span.end;
                !is_at_edge || span.end - span.start > MAX_RECORD_SKEW
            };
            showings.extend(times.iter().find(is_whole).map(|span| Showing {
                value,
                time: span.start,
                turn_index,
            }));
        }
    }
    showings.sort_by_key(|showing| showing.time);
    showings
}

pub fn list_histories(truth: &Truth) -> Vec<ValueHistory> {
    let mut histories = Vec::<ValueHistory>::new();
    for &Showing {
        value,
        time,
        turn_index,
    } in &truth.showings
    {
        let turn = &truth.seminars.turns[turn_index];
        let seminar_id = turn.id;
        if (histories.iter())
            .any(|history| (history.value, history.seminar_id) == (value, seminar_id))
        {
            continue;
        }
        let end_time = match value {
            Value::Question(_) => continue,
            // Another reply to the same question replaces it, if that is later.
            Value::Reply(id) => (truth.showings.iter())
                .filter(|other| {
                    matches!(other.value, Value::Reply(other_id) if other_id != id && other_id.is_same_question(id))
                        && other.time > time
                })
                .fold(FOREVER, |end_time, other| end_time.min(other.time)),
            Value::Poll(id, _) => (truth.entries.polls.get(&id)).map_or(time, |poll| poll.end_time),
            Value::Title(_) => {
                // A presenter may show a title that its predecessor wrote as it left, and so never announced.
                let process = &truth.run.processes[turn.holder];
                let has_description = process.commands.iter().any(|entry| {
                    matches!(entry.command, CommandSummary::SetDescription(_))
                        && (process.lifetime.start + 1..=time).contains(&entry.submit_time)
                });
                // The title of a draft stays only if the draft does, or if its user has just entered it.
                let shown = truth.senders[turn.holder].get_shown_state();
                let window = turn.draft.end.max(time)..turn.span.end;
                let is_inherited = (truth.showings.iter()).any(|other| {
                    other.value == value && other.time < time && other.turn_index != turn_index
                        && truth.seminars.turns[other.turn_index].id == seminar_id
                });
                if is_inherited || !has_description || shown.find_shown_times(value, &window).get_duration() == 0 {
                    continue;
                }
                find_title_change_time(truth, seminar_id, time)
            }
        };
        let lifetime = time..end_time.min(truth.seminars.get_end_time(seminar_id));
        histories.push(ValueHistory {
            value,
            seminar_id,
            lifetime,
        });
    }
    histories
}

/// Returns when, after `time`, a presenter of the seminar `id` edits its description or takes the role with one.
fn find_title_change_time(truth: &Truth, id: Option<SeminarId>, time: Micros) -> Micros {
    let turns = (truth.seminars.turns.iter()).filter(|turn| turn.id == id || turn.id.is_none());
    let times = turns.flat_map(|turn| {
        let process = &truth.run.processes[turn.holder];
        let entries = process.commands.iter().filter(|entry| {
            matches!(entry.command, CommandSummary::SetDescription(_))
                && entry.submit_time < turn.span.end
        });
        // An edit during the write of the previous one is shown after that.
        entries.map(move |entry| {
            let change_time = entry.submit_time.max(turn.span.start);
            let mut showings = truth.showings.iter().filter(|showing| showing.time == time);
            let is_pending = change_time <= time
                && time < process.find_running_deadline(change_time)
                && process.commands.iter().any(|other| {
                    matches!(other.command, CommandSummary::SetDescription(_))
                        && other.submit_time < entry.submit_time
                        && time < process.find_store_deadline(other)
                })
                && showings
                    .any(|showing| truth.seminars.turns[showing.turn_index].holder == turn.holder);
            if is_pending { time + 1 } else { change_time }
        })
    });
    times
        .filter(|&other| other > time)
        .fold(FOREVER, Micros::min)
}
