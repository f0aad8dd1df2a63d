//! When each question and poll was first confirmed, and when a user or the end of a seminar removed it.

use std::collections::BTreeMap;

use lectern_trace::{CommandSummary, MILLISECOND, Micros};
use lectern_types::{PollId, QuestionId, SeminarId};

use super::{ProcessIndex, Truth};
use crate::time_set::{ALL_TIME, FOREVER};

/// The time from a command until its station has stored and shown the result.
const MAX_WRITE_DELAY: Micros = 100 * MILLISECOND;

/// The history of one question or poll.
#[derive(Debug)]
pub struct EntryHistory {
    /// When a presenter first showed it.
    pub start_time: Micros,
    /// That presenter.
    pub process_index: ProcessIndex,
    /// The seminar in which it did, unless that presenter never settled on one.
    pub seminar_id: Option<SeminarId>,
    /// Each command that removed it, and whose it was.
    pub removals: Vec<(Micros, ProcessIndex)>,
    /// Its first removal or the end of its seminar, or [`FOREVER`].
    pub end_time: Micros,
}

/// Every question that a queue listed, and every poll.
#[derive(Debug, Default)]
pub struct Entries {
    pub questions: BTreeMap<QuestionId, EntryHistory>,
    pub polls: BTreeMap<PollId, EntryHistory>,
}

impl Entries {
    pub fn new(truth: &Truth) -> Self {
        let mut entries = Self::default();
        for (index, sender) in truth.senders.iter().enumerate() {
            if sender
                .presenting_grant
                .select_times(&ALL_TIME, Option::is_some)
                .get_duration()
                == 0
            {
                continue;
            }
            for (span, queue) in sender.questions.iter_segments(&ALL_TIME) {
                for &(id, _) in queue {
                    record_showing(&mut entries.questions, id, span.start, index);
                }
            }
            for (time, summary) in &sender.answers {
                record_showing(&mut entries.polls, summary.poll_id, *time, index);
            }
        }
        entries.add_removals(truth);
        for history in (entries.questions.values_mut()).chain(entries.polls.values_mut()) {
            let turn = truth
                .seminars
                .find_turn(history.process_index, history.start_time);
            history.seminar_id = turn.and_then(|turn| turn.id);
            let removal_times = history.removals.iter().map(|&(time, _)| time);
            history.end_time =
                removal_times.fold(truth.seminars.get_end_time(history.seminar_id), Micros::min);
        }
        entries
    }

    /// Returns when the process `index` first showed the poll of its command at `submit_time`, or else that time.
    ///
    /// A station shows a poll once it is stored, so it can first show the poll of its previous command in between.
    fn find_opening_time(&self, truth: &Truth, index: ProcessIndex, submit_time: Micros) -> Micros {
        let submit_times = (truth.run.processes[index].commands.iter())
            .filter(|entry| entry.command == CommandSummary::OpenPoll)
            .map(|entry| entry.submit_time);
        let write_span = submit_time - MAX_WRITE_DELAY..submit_time;
        if !submit_times.clone().any(|time| write_span.contains(&time)) {
            return submit_time;
        }
        let end_time = (submit_times.filter(|&time| time > submit_time))
            .fold(submit_time + MAX_WRITE_DELAY, Micros::min);
        (self.polls.values())
            .filter(|history| history.process_index == index)
            .map(|history| history.start_time)
            .filter(|&time| time < end_time)
            .fold(submit_time, Micros::max)
    }

    fn add_removals(&mut self, truth: &Truth) {
        for (index, process) in truth.run.processes.iter().enumerate() {
            for entry in &process.commands {
                let histories = match entry.command {
                    // A withdrawal also holds after an undo.
                    CommandSummary::DismissQuestion(id)
                        if truth.senders[index]
                            .presenting_grant
                            .get_value(entry.submit_time)
                            .is_none() =>
                    {
                        (self.questions.iter_mut())
                            .filter_map(|(other_id, history)| {
                                other_id.is_same_question(id).then_some(history)
                            })
                            .collect()
                    }
                    CommandSummary::DismissQuestion(id) => {
                        Vec::from_iter(self.questions.get_mut(&id))
                    }
                    CommandSummary::RemovePoll(id) => Vec::from_iter(self.polls.get_mut(&id)),
                    // A poll replaces every earlier one.
                    CommandSummary::OpenPoll => {
                        let opening_time = self.find_opening_time(truth, index, entry.submit_time);
                        (self.polls.values_mut())
                            .filter(|history| match history.process_index == index {
                                true => history.start_time < opening_time,
                                false => history.start_time < entry.submit_time,
                            })
                            .collect()
                    }
                    _ => continue,
                };
                for history in histories {
                    history.removals.push((entry.submit_time, index));
                }
            }
        }
    }
}

fn record_showing<Id: Ord>(
    histories: &mut BTreeMap<Id, EntryHistory>,
    id: Id,
    start_time: Micros,
    process_index: ProcessIndex,
) {
    if histories
        .get(&id)
        .is_none_or(|history| start_time < history.start_time)
    {
        let history = EntryHistory {
            start_time,
            process_index,
            seminar_id: None,
            removals: Vec::new(),
            end_time: FOREVER,
        };
        histories.insert(id, history);
    }
}
