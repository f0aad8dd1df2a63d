//! The tallies of the polls during which this station presented, which outlast their seminars.

use std::sync::Arc;

use lectern_types::{Poll, PollId, PollRecord, StationAnswer, Tally};
use lectern_wire::state::{Answer, PollState};

use crate::own_answers::derive_station_id;
use crate::seminar::join_polls;

/// The current poll and 100 earlier ones.
const MAX_RECORD_COUNT: usize = 101;

/// The records, oldest first, each with the state from which it was built.
#[derive(Debug, Default)]
pub(crate) struct PollRecords(Vec<(PollState, Arc<PollRecord>)>);

impl PollRecords {
    pub(crate) fn has_record(&self, id: PollId) -> bool {
        self.0.iter().any(|(_, record)| record.poll.id == id)
    }

    /// Merges `poll` into the record of `id`. A new record is the newest.
    pub(crate) fn merge_poll(&mut self, id: PollId, poll: &PollState) {
        match self.0.iter_mut().find(|(_, record)| record.poll.id == id) {
            Some((state, record)) => {
                let joined = join_polls(poll, state);
                if joined != *state {
                    (*record, *state) = (build_record(id, &joined).into(), joined);
                }
            }
            None => self.0.push((poll.clone(), build_record(id, poll).into())),
        }
        self.0
            .drain(..self.0.len().saturating_sub(MAX_RECORD_COUNT));
    }

    /// Merges records from a disk, which precede those that only this process knows.
    pub(crate) fn restore_polls(&mut self, stored_polls: &[(PollId, PollState)]) {
        let own_polls = std::mem::take(self).list_polls();
        for (id, poll) in stored_polls.iter().chain(&own_polls) {
            self.merge_poll(*id, poll);
        }
    }

    pub(crate) fn list_polls(&self) -> Vec<(PollId, PollState)> {
        Vec::from_iter((self.0.iter()).map(|(state, record)| (record.poll.id, state.clone())))
    }

    pub(crate) fn list_records(&self) -> Vec<Arc<PollRecord>> {
        self.0.iter().map(|(_, record)| record.clone()).collect()
    }
}

/// Returns the poll as users see it.
pub(crate) fn build_poll(id: PollId, poll: &PollState) -> Poll {
    let content = poll.content.as_deref();
    let options = content.map_or(Vec::new(), |content| content.options.clone());
    let result = poll.result.as_ref();
    Poll {
        id,
        kind: content.map(|content| content.kind).unwrap_or_default(),
        question: content.map_or(String::new(), |content| content.question.clone()),
        phase: poll.phase,
        result: (result.filter(|result| result.counts.len() == options.len())).map(|result| {
            Tally {
                counts: result.counts.clone(),
                station_count: result.station_count,
            }
        }),
        options,
    }
}

/// Returns the votes of `answer` for each of `option_count` options.
pub(crate) fn list_counts(answer: &Answer, option_count: usize) -> Vec<u32> {
    let counts = answer.counts.into_iter().map(u32::from);
    counts.take(option_count).collect()
}

pub(crate) fn build_record(id: PollId, state: &PollState) -> PollRecord {
    let poll = build_poll(id, state);
    // A process that moved to an ID of its own may have left an answer under the ID of its name.
    let answers = state.answers.iter().filter(|&(&station_id, answer)| {
        let own_id = derive_station_id(&answer.name, Some(answer.version.process_id));
        own_id == station_id || !state.answers.contains_key(&own_id)
    });
    let mut answers = Vec::from_iter(answers.map(|(_, answer)| StationAnswer {
        name: answer.name.clone(),
        counts: list_counts(answer, poll.options.len()),
    }));
    answers.sort_by(|first, second| first.name.cmp(&second.name));
    let sum_votes = |index: usize| answers.iter().map(|answer| answer.counts[index]).sum();
    PollRecord {
        tally: Tally {
            counts: (0..poll.options.len()).map(sum_votes).collect(),
            station_count: answers.len() as u32,
        },
        poll,
        answers,
    }
}
