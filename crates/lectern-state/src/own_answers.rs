//! This station's answers to polls, and the ID under which it is counted.
//!
//! The ID follows from the station's name, so it outlasts a lost disk. If another running station answers
//! under the same ID, as a namesake or a clone does, one of the two moves to an ID of its own.

use std::sync::Arc;

use lectern_types::{PollId, StationId};
use lectern_wire::state::{Answer, AnswerVersion, Ballot};

/// The polls whose answers are kept, in case an earlier poll becomes current again.
const MAX_BALLOT_COUNT: usize = 4;

/// Returns the ID of the station `name`, or with `process_id` of one among several stations of that name.
pub(crate) fn derive_station_id(name: &str, process_id: Option<u32>) -> StationId {
    // FNV-1a, followed by a multiplication that spreads the last byte to the high bits.
    let bytes = (name.bytes()).chain(process_id.into_iter().flat_map(u32::to_be_bytes));
    let hash = bytes.fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    });
    StationId::from_random_bits((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

#[derive(Debug)]
pub(crate) struct OwnAnswers {
    name: Arc<str>,
    pub station_id: StationId,
    process_id: u32,
    /// The newest answer to each poll, oldest first.
    pub ballots: Vec<Ballot>,
    /// The polls that this process has answered. An answer to any other is from a disk.
    answered_ids: Vec<PollId>,
    /// The newest poll that is known to be younger than this process, which no earlier one can have answered.
    pub witnessed_poll_id: Option<PollId>,
}

impl OwnAnswers {
    pub(crate) fn new(name: Arc<str>, seed: u64) -> Self {
        Self {
            station_id: derive_station_id(&name, None),
            name,
            process_id: (seed >> 32) as u32 ^ seed as u32,
            ballots: Vec::new(),
            answered_ids: Vec::new(),
            witnessed_poll_id: None,
        }
    }

    pub(crate) fn find_ballot(&self, poll_id: PollId) -> Option<&Ballot> {
        self.ballots.iter().find(|ballot| ballot.poll_id == poll_id)
    }

    pub(crate) fn is_restored(&self, poll_id: PollId) -> bool {
        !self.answered_ids.contains(&poll_id)
    }

    /// Replaces the answer to the poll `poll_id` with `counts`.
    pub(crate) fn enter_answer(&mut self, poll_id: PollId, counts: &[u32]) {
        let counts = std::array::from_fn(|index| counts.get(index).map_or(0, |&n| n as u16));
        let is_restored = self.is_restored(poll_id);
        let mut ballot = self.take_ballot(poll_id).unwrap_or_else(|| Ballot {
            poll_id,
            station_id: self.station_id,
            answer: Answer {
                version: AnswerVersion {
                    process_id: self.process_id,
                    ..Default::default()
                },
                name: self.name.clone(),
                counts: Default::default(),
            },
        });
        let version = &mut ballot.answer.version;
        if is_restored || ballot.answer.counts != counts {
            version.revision = version.revision.saturating_add(1);
        }
        // The ID of one among several stations follows from its process ID, which therefore stays.
        if version.process_id != self.process_id && ballot.station_id == self.station_id {
            version.replaced_process_id = Some(version.process_id);
            version.process_id = self.process_id;
        }
        ballot.answer.counts = counts;
        self.answered_ids.extend(is_restored.then_some(poll_id));
        self.add_ballot(ballot);
    }

    /// Compares the answer to `poll_id` with the `counted` one under the same station ID.
    ///
    /// Another process's answer is from before a restart, and is replaced. It is a namesake's instead if
    /// it replaces this process's answer, or if the poll is younger than this process.
    pub(crate) fn resolve_conflict(&mut self, poll_id: PollId, counted: AnswerVersion) {
        let is_restored = self.is_restored(poll_id);
        let Some(index) = (self.ballots.iter()).position(|ballot| ballot.poll_id == poll_id) else {
            return;
        };
        let ballot = &mut self.ballots[index];
        let own = &mut ballot.answer.version;
        let known_ids = [Some(own.process_id), own.replaced_process_id];
        if counted <= *own && known_ids.contains(&Some(counted.process_id)) {
            return;
        }
        if is_restored {
            // The disk may be an old one, and revisions order only answers of which one knew the other.
            self.ballots.remove(index);
            return;
        }
        own.revision = own.revision.max(counted.revision.saturating_add(1));
        if self.witnessed_poll_id == Some(poll_id)
            || counted.replaced_process_id == Some(own.process_id)
        {
            own.replaced_process_id = None;
            ballot.station_id = derive_station_id(&self.name, Some(own.process_id));
        } else if counted.process_id != own.process_id {
            own.replaced_process_id = Some(counted.process_id);
        }
    }

    /// Merges answers from a disk. One that this process has entered is newer than any of them.
    pub(crate) fn restore_ballots(&mut self, stored_ballots: Vec<Ballot>) {
        for stored in stored_ballots {
            let own = self.find_ballot(stored.poll_id);
            if self.is_restored(stored.poll_id) && own.is_none_or(|own| own.answer < stored.answer)
            {
                self.take_ballot(stored.poll_id);
                self.ballots.push(stored);
            }
        }
    }

    fn take_ballot(&mut self, poll_id: PollId) -> Option<Ballot> {
        let is_selected = |ballot: &mut Ballot| ballot.poll_id == poll_id;
        self.ballots.extract_if(.., is_selected).next()
    }

    fn add_ballot(&mut self, ballot: Ballot) {
        let excess_count = (self.ballots.len() + 1).saturating_sub(MAX_BALLOT_COUNT);
        self.ballots.drain(..excess_count);
        self.ballots.push(ballot);
    }
}
