//! The tallies of the polls during which this station presented.

use std::sync::Arc;

use lectern_types::{Poll, PollRecord, StationAnswer, Tally};
use lectern_wire::state::{Answer, StoredPoll};

/// The records, each with the poll from which it was built.
#[derive(Debug, Default)]
pub(super) struct RecordCache(Vec<(StoredPoll, Arc<PollRecord>)>);

impl RecordCache {
    /// Returns the record of each of `polls` that has one, and builds only those that changed.
    pub fn update_records<'a>(
        &mut self,
        polls: impl Iterator<Item = &'a StoredPoll>,
    ) -> Vec<Arc<PollRecord>> {
        let mut old_entries = std::mem::take(&mut self.0);
        for poll in polls.filter(|poll| poll.has_presented) {
            let entry = old_entries.extract_if(.., |(old, _)| old == poll).next();
            self.0
                .push(entry.unwrap_or_else(|| (poll.clone(), Arc::new(build_record(poll)))));
        }
        self.0.iter().map(|(_, record)| record.clone()).collect()
    }
}

/// Returns the votes of `answer` for each option of `poll`.
pub(super) fn get_counts(poll: &Poll, answer: &Answer) -> Vec<u32> {
    let counts = answer.counts.into_iter().map(u32::from);
    counts.take(poll.options.len()).collect()
}

pub(super) fn build_record(stored: &StoredPoll) -> PollRecord {
    // A process that found its name shared may have left an answer under the name alone.
    let has_moved = |answer: &Answer| {
        let key = (&*answer.name, Some(answer.process_id));
        !answer.is_name_shared && stored.answers.find_answer(key).is_some()
    };
    let answers = stored.answers.answers().iter();
    let answers: Vec<_> = answers
        .filter(|answer| !has_moved(answer))
        .map(|answer| StationAnswer {
            name: answer.name.clone(),
            counts: get_counts(&stored.poll, answer),
        })
        .collect();
    let sum_votes = |index: usize| answers.iter().map(|answer| answer.counts[index]).sum();
    PollRecord {
        poll: Poll::clone(&stored.poll),
        tally: Tally {
            counts: (0..stored.poll.options.len()).map(sum_votes).collect(),
            station_count: answers.len() as u32,
        },
        answers,
    }
}
