//! The current poll and the earlier ones, and what users do with them.

mod current;
mod opening;
mod records;
mod replication;

use std::sync::Arc;

use lectern_types::{
    CommandError, LocalTime, OwnAnswer, Poll, PollId, PollKind, PollPhase, PollRecord,
    ROLL_CALL_OPTION,
};
use lectern_wire::state::{Answer, AnswerList, StoredPoll, StoredPolls};

use self::current::{CurrentPoll, build_stored_poll, merge_polls};
use self::opening::Opening;
use self::records::{RecordCache, build_record, get_counts};
pub(crate) use self::replication::AnnouncedPoll;
use crate::validation::{check_poll, check_votes};

/// The earlier polls with a record that are kept, and also those without one, so that none counts as new.
const MAX_EARLIER_COUNT: usize = 100;
/// The earlier polls without a record whose answers are kept, in case one of them returns.
const MAX_UNRECORDED_COUNT: usize = 4;

/// The replicated poll, and the records of the polls during which this station presented.
#[derive(Debug)]
pub(crate) struct Polls {
    station_name: Arc<str>,
    process_id: u32,
    next_id: PollId,
    /// The wall clock in seconds since the Unix epoch, which is the least rank of a new poll.
    pub unix_time_s: u32,
    has_heard_presenter: bool,
    /// The poll that the presenter announces.
    announced_id: Option<PollId>,
    current: Option<CurrentPoll>,
    earlier_polls: Arc<Vec<StoredPoll>>,
    /// The poll that was current when a timer last ended a seminar.
    pub expired_id: Option<PollId>,
    pub opening: Opening,
    record_cache: RecordCache,
}

impl Polls {
    pub(crate) fn new(station_name: Arc<str>, seed: u64) -> Self {
        Self {
            station_name,
            process_id: (seed >> 32) as u32 ^ seed as u32,
            next_id: PollId(seed),
            unix_time_s: 0,
            has_heard_presenter: false,
            announced_id: None,
            current: None,
            earlier_polls: Arc::default(),
            expired_id: None,
            opening: Opening::default(),
            record_cache: RecordCache::default(),
        }
    }

    pub(crate) fn build_stored_polls(&self) -> StoredPolls {
        StoredPolls {
            current_poll: self.current.as_ref().map(|current| current.stored.clone()),
            earlier_polls: self.earlier_polls.clone(),
            expired_id: self.expired_id,
        }
    }

    /// Merges the polls from before a restart.
    pub(crate) fn restore_polls(&mut self, stored: StoredPolls) {
        let live_poll = self.current.take();
        let live_earlier_polls = std::mem::replace(&mut self.earlier_polls, stored.earlier_polls);
        self.expired_id = self.expired_id.or(stored.expired_id);
        self.current = (stored.current_poll).map(|poll| CurrentPoll::new(poll, true));
        // A disk that was stalled at the start delivers its polls after those on air.
        for poll in Arc::unwrap_or_clone(live_earlier_polls) {
            let restored = self.current.take_if(|current| current.id() == poll.poll.id);
            for poll in restored.map(|poll| poll.stored).into_iter().chain([poll]) {
                self.add_earlier_poll(poll);
            }
        }
        let Some(live_poll) = live_poll else {
            return;
        };
        // That one may be from an older disk.
        let is_replaced = (self.current.as_ref()).is_some_and(|current| {
            live_poll.is_older_than(current.id(), current.stored.rank)
                && (self.earlier_polls.iter()).any(|earlier| earlier.poll.id == live_poll.id())
        });
        match is_replaced {
            true => self.add_earlier_poll(live_poll.stored),
            false => _ = self.set_current_poll(live_poll),
        }
    }

    /// Records that the current poll had been opened by `time`.
    pub(crate) fn record_current_poll(&mut self, time: LocalTime) {
        if let Some(current) = &self.current {
            self.opening.record_poll(current.id(), time);
        }
    }

    /// Records that the current poll was opened at or after `time`.
    pub(crate) fn record_opening(&mut self, time: LocalTime) {
        if let Some(current) = &self.current {
            self.opening.set_lower_bound(current.id(), time);
        }
    }

    pub(crate) fn get_current_id(&self) -> Option<PollId> {
        self.current.as_ref().map(CurrentPoll::id)
    }

    /// Returns whether this station has seen a later poll follow the one with `id`.
    fn is_superseded(&self, id: PollId) -> bool {
        let mut polls = (self.earlier_polls.iter()).skip_while(|stored| stored.poll.id != id);
        (polls.next()).is_some_and(|stored| polls.any(|later| later.rank > stored.rank))
            || (self.earlier_polls.iter()).any(|later| later.poll.previous_id == Some(id))
    }

    /// Returns the polls during which this station presented, oldest first.
    pub(crate) fn update_records(&mut self) -> Vec<Arc<PollRecord>> {
        let current_poll = self.current.as_ref().map(|current| &current.stored);
        self.record_cache
            .update_records(self.earlier_polls.iter().chain(current_poll))
    }

    /// Returns the current poll unless it was removed.
    pub(crate) fn get_shown_poll(&self) -> Option<Arc<Poll>> {
        let stored = &self.current.as_ref()?.stored;
        (!stored.is_removed).then(|| stored.poll.clone())
    }

    pub(crate) fn get_own_answer(&self) -> Option<OwnAnswer> {
        let (current, poll) = (self.current.as_ref()?, self.get_shown_poll()?);
        let stored = &current.stored;
        let answer = stored.own_answer.as_ref().or_else(|| {
            let earlier_answer = stored.answers.find_answer((&self.station_name, None));
            earlier_answer.filter(|_| current.is_joined_late)
        })?;
        Some(OwnAnswer {
            counts: get_counts(&poll, answer),
            status: current.get_status(answer),
        })
    }

    pub(crate) fn open_poll(
        &mut self,
        kind: PollKind,
        question: String,
        mut options: Vec<String>,
    ) -> Result<(), CommandError> {
        check_poll(kind, &question, &options)?;
        if kind == PollKind::RollCall {
            options.push(ROLL_CALL_OPTION.into());
        }
        let poll = Poll {
            id: self.next_id,
            previous_id: (self.get_current_id())
                .or(self.earlier_polls.last().map(|stored| stored.poll.id)),
            kind,
            question,
            options,
            phase: PollPhase::Open,
            result: None,
        };
        self.next_id.0 = self.next_id.0.wrapping_add(1);
        let current = self.adopt_poll(Arc::new(poll), self.get_next_rank(), false);
        (current.is_opened_here, current.has_heard_opening) = (true, true);
        Ok(())
    }

    pub(crate) fn set_phase(&mut self, id: PollId, phase: PollPhase) -> Result<(), CommandError> {
        let stored = &mut self.find_poll(id)?.stored;
        if phase < stored.poll.phase {
            return Err(CommandError::PollClosed);
        }
        if phase == PollPhase::Removed {
            self.remove_poll();
        } else if phase > stored.poll.phase {
            let result = (phase == PollPhase::Published).then(|| build_record(stored).tally);
            let poll = Arc::make_mut(&mut stored.poll);
            (poll.phase, poll.result) = (phase, result);
        }
        Ok(())
    }

    /// Removes the current poll, if there is one.
    pub(crate) fn remove_poll(&mut self) {
        if let Some(current) = &mut self.current {
            current.merge_poll(StoredPoll {
                is_removed: true,
                ..build_stored_poll(current.stored.poll.clone(), 0)
            });
        }
    }

    /// Makes the current poll an earlier one, and returns its ID.
    pub(crate) fn retire_poll(&mut self) -> Option<PollId> {
        let current = self.current.take()?;
        let id = current.id();
        self.add_earlier_poll(current.stored);
        Some(id)
    }

    /// Returns whether the expired poll is shown again, so that its seminar has continued.
    pub(crate) fn shows_expired_poll(&self) -> bool {
        (self.get_shown_poll()).is_some_and(|poll| Some(poll.id) == self.expired_id)
    }

    /// Makes the expired poll the current one, unless there is one.
    pub(crate) fn reopen_expired_poll(&mut self) {
        let id = self.expired_id.take().filter(|_| self.current.is_none());
        let is_superseded = id.is_some_and(|id| self.is_superseded(id));
        if let Some(mut poll) = id.and_then(|id| self.take_earlier_poll(id)) {
            poll.is_removed |= is_superseded;
            self.set_current_poll(CurrentPoll::new(poll, true));
        }
    }

    pub(crate) fn answer_poll(&mut self, id: PollId, counts: &[u32]) -> Result<(), CommandError> {
        let (name, process_id) = (self.station_name.clone(), self.process_id);
        let current = self.find_poll(id)?;
        if !current.is_open() {
            return Err(CommandError::PollClosed);
        }
        check_votes(counts, current.stored.poll.options.len())?;
        current.enter_answer(Answer {
            name,
            is_name_shared: false,
            process_id,
            revision: 0,
            replaced_process_id: None,
            counts: std::array::from_fn(|index| counts.get(index).map_or(0, |&n| n as u16)),
        });
        Ok(())
    }

    fn find_poll(&mut self, id: PollId) -> Result<&mut CurrentPoll, CommandError> {
        let current = self.current.as_mut();
        current
            .filter(|current| current.id() == id && !current.stored.is_removed)
            .ok_or(CommandError::NoSuchPoll)
    }

    /// Returns the least rank of a poll that follows the current one.
    fn get_successor_rank(&self) -> u32 {
        (self.current.as_ref()).map_or(0, |current| current.stored.rank.saturating_add(1))
    }

    /// Returns the rank of a poll that is opened now.
    fn get_next_rank(&self) -> u32 {
        (self.get_rank_after_others(self.next_id))
            .max(self.get_successor_rank())
            .max(self.unix_time_s)
    }

    /// Returns the least rank above that of every earlier poll other than `id`.
    fn get_rank_after_others(&self, id: PollId) -> u32 {
        let others = (self.earlier_polls.iter()).filter(|stored| stored.poll.id != id);
        others
            .map(|stored| stored.rank.saturating_add(1))
            .fold(0, u32::max)
    }

    fn adopt_poll(&mut self, poll: Arc<Poll>, rank: u32, is_joined_late: bool) -> &mut CurrentPoll {
        self.set_current_poll(CurrentPoll::new(
            build_stored_poll(poll, rank),
            is_joined_late,
        ))
    }

    /// Adopts another station's `poll`. One that missed the end of a seminar can have a poll that a user
    /// has replaced since, which is adopted as removed.
    fn adopt_received_poll(&mut self, poll: Arc<Poll>, rank: u32, is_joined_late: bool) {
        let is_replaced = self.get_shown_poll().is_none() && self.is_superseded(poll.id);
        self.adopt_poll(poll, rank, is_joined_late);
        if is_replaced {
            self.remove_poll();
        }
    }

    /// Makes `poll` the current one, together with everything that was known of it before.
    fn set_current_poll(&mut self, mut poll: CurrentPoll) -> &mut CurrentPoll {
        let previous = self.current.take().map(|previous| previous.stored);
        for other in previous
            .into_iter()
            .chain(self.take_earlier_poll(poll.id()))
        {
            match other.poll.id == poll.id() {
                true => poll.merge_poll(other),
                false => self.add_earlier_poll(other),
            }
        }
        let own_answer = poll.stored.own_answer.as_ref();
        poll.is_answer_restored &= own_answer.is_some_and(|own| own.process_id != self.process_id);
        self.current.insert(poll)
    }

    fn take_earlier_poll(&mut self, id: PollId) -> Option<StoredPoll> {
        let index = (self.earlier_polls.iter()).position(|stored| stored.poll.id == id)?;
        Some(Arc::make_mut(&mut self.earlier_polls).remove(index))
    }

    fn add_earlier_poll(&mut self, mut poll: StoredPoll) {
        if let Some(other) = self.take_earlier_poll(poll.poll.id) {
            merge_polls(&mut poll, other);
        }
        let has_record = poll.has_presented;
        let polls = Arc::make_mut(&mut self.earlier_polls);
        polls.push(poll);
        let is_alike = |poll: &StoredPoll| poll.has_presented == has_record;
        if polls.iter().filter(|poll| is_alike(poll)).count() > MAX_EARLIER_COUNT {
            polls.extract_if(.., |poll| is_alike(poll)).next();
        }
        let unrecorded_polls = polls.iter_mut().filter(|poll| !poll.has_presented);
        for poll in unrecorded_polls.rev().skip(MAX_UNRECORDED_COUNT) {
            (poll.answers, poll.own_answer) = (AnswerList::new(poll.poll.id), None);
        }
    }
}
