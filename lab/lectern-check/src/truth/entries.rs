//! When each question and poll was first confirmed, and when a user or the end of a seminar removed it.

use std::collections::BTreeMap;

use lectern_trace::{CommandSummary, MILLISECOND, Micros, SECOND};
use lectern_types::{PollId, QuestionId};

use super::{Process, ProcessIndex, Role, Truth};
use crate::time_set::{ALL_TIME, FOREVER, TimeSet};

/// The time without a speaker that ends a seminar after a user's release, less a channel delay.
pub(super) const END_TIMEOUT: Micros = 44 * SECOND;
/// The time without a presenter that ends a seminar, less a presenter's lease.
pub(super) const PRESENTER_TIMEOUT: Micros = (15 * 60 - 10) * SECOND;

/// The age of an end, including the channel delay, that an asker need not have noticed.
const UNHEARD_END_AGE: Micros = 900 * MILLISECOND;

/// The time from a command until its station has stored and shown the result.
const MAX_WRITE_DELAY: Micros = 100 * MILLISECOND;

/// The history of one question or poll.
#[derive(Debug)]
pub struct EntryHistory {
    /// When a presenter first showed it.
    pub start_time: Micros,
    /// That presenter.
    pub process_index: ProcessIndex,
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
    /// The instants at which a seminar has ended and the next one has not begun.
    pub end_times: TimeSet,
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
        entries.end_times = find_end_times(truth);
        for history in (entries.questions.values_mut()).chain(entries.polls.values_mut()) {
            let end_time = find_first_time(&entries.end_times, history.start_time);
            let removal_times = history.removals.iter().map(|&(time, _)| time);
            history.end_time = removal_times.fold(end_time, Micros::min);
        }
        entries
    }

    /// Returns the earliest time at which the seminar of an entry from `time` may have ended.
    pub fn find_end_time(&self, time: Micros) -> Micros {
        find_first_time(&self.end_times, time)
    }

    /// Returns the first end of a seminar that its asker cannot have known when it asked at `ask_time`.
    pub fn find_next_end_time(&self, ask_time: Micros) -> Micros {
        let mut start_times = self.end_times.iter().map(|span| span.start);
        start_times
            .find(|&time| time > ask_time - UNHEARD_END_AGE)
            .unwrap_or(FOREVER)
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

/// Returns the start of the first span of `times` that ends after `time`.
fn find_first_time(times: &TimeSet, time: Micros) -> Micros {
    let mut spans = times.find_overlapping(&(time..FOREVER));
    spans.next().map_or(FOREVER, |span| span.start)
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
            removals: Vec::new(),
            end_time: FOREVER,
        };
        histories.insert(id, history);
    }
}

/// Returns the instants at which a seminar has ended and the next one has not begun.
fn find_end_times(truth: &Truth) -> TimeSet {
    let vacancies =
        (truth.find_occupied_times(Role::Presenter)).complement_within(&(0..truth.run.end));
    let timeouts = vacancies.offset_bounds(PRESENTER_TIMEOUT, 0);
    let speaking_times: TimeSet = (truth.role_grants.iter())
        .map(|role_grant| {
            let holder = truth.get_holder(&truth.grants[role_grant.grant]);
            &role_grant.leases & &holder.find_floor_request_times()
        })
        .collect();
    let ends = truth.iter_role_grants(Role::Presenter).map(|presenter| {
        let seminar = &truth.senders[truth.grants[presenter.grant].holder].seminar;
        // A hand-over that completes during the write of an end is shown together with it.
        let window = presenter.period.span.start..presenter.period.span.end + 1;
        let declared = seminar.select_times(&window, |seminar| seminar.is_ended);
        let vacancy = truth.find_user_release_time(presenter).and_then(|time| {
            vacancies
                .find_span(time + END_TIMEOUT)
                .filter(|span| span.start < time + SECOND)
        });
        let idle_times = speaking_times.complement_within(&vacancy.unwrap_or_default());
        &declared | &idle_times.offset_bounds(END_TIMEOUT, 0)
    });
    let intermissions = truth.run.processes.iter().map(find_intermissions);
    ends.chain(intermissions).chain([timeouts]).collect()
}

/// Returns the instants from each accepted end of a seminar at `process` until its start of the next.
/// A station never shows an end that it stores in one write with that start.
fn find_intermissions(process: &Process) -> TimeSet {
    let mut end_time = None;
    let spans = (process.commands.iter()).filter_map(|entry| match entry.command {
        CommandSummary::SetSeminarEnded(true) => {
            end_time = Some(entry.submit_time);
            None
        }
        CommandSummary::SetSeminarEnded(false) => Some(end_time.take()?..entry.submit_time),
        _ => None,
    });
    spans.collect()
}
