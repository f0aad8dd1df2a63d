//! The current poll, its answers, and the delivery of this station's answer to the presenter.
//!
//! The answers are a map from a station's name to its newest answer, so copies can be merged in
//! any order and an answer that arrives twice counts once. Every station keeps a copy. The
//! presenter's copy is the acknowledgement, and a holder submits what that copy lacks.

use std::sync::Arc;

use lectern_types::limits::MAX_POLL_OPTION_COUNT;
use lectern_types::{
    AnswerStatus, CommandError, OwnAnswer, Poll, PollId, PollKind, PollPhase, PollRecord,
    ROLL_CALL_OPTION, StationAnswer, Tally,
};
use lectern_wire::state::{Answer, AnswerList, Item, ItemKind, PollSubmission};

use crate::collector::Announcement;
use crate::validation::{check_poll, check_votes};

/// The bytes of other stations' answers that one submission restores.
const MAX_RELAYED_BYTES: usize = 500;
const MAX_RECORD_COUNT: usize = 100;

#[derive(Debug)]
struct CurrentPoll {
    poll: Arc<Poll>,
    /// Whether the presenter announces `poll` in this phase.
    is_announced: bool,
    /// Every answer that any presenter has counted.
    answers: AnswerList,
    /// The answers that the presenter announces.
    listed_answers: AnswerList,
    /// The part of `answers` that `listed_answers` lacks.
    orphaned_answers: AnswerList,
    own_answer: Option<Answer>,
    /// Whether the poll may be older than this process.
    is_joined_late: bool,
    is_record_stale: bool,
}

impl CurrentPoll {
    fn new(poll: Arc<Poll>, is_joined_late: bool) -> Self {
        let answers = AnswerList::new(poll.id);
        Self {
            poll,
            is_announced: false,
            listed_answers: answers.clone(),
            orphaned_answers: answers.clone(),
            answers,
            own_answer: None,
            is_joined_late,
            is_record_stale: true,
        }
    }

    /// Adopts `poll`, which has the same ID, if its phase is later.
    fn advance_phase(&mut self, poll: Arc<Poll>) {
        match poll.phase {
            phase if phase <= self.poll.phase => {}
            PollPhase::Removed => *self = Self::new(poll, false),
            _ => (self.poll, self.is_record_stale) = (poll, true),
        }
    }

    fn set_listed_answers(&mut self, listed_answers: AnswerList) {
        if listed_answers != self.listed_answers && self.poll.phase != PollPhase::Removed {
            self.answers.merge_answers(listed_answers.answers());
            self.orphaned_answers = self.answers.subtract_list(&listed_answers);
            self.is_record_stale = true;
        }
        self.listed_answers = listed_answers;
        self.resolve_name_conflict();
    }

    /// Handles another process's answer under this station's name, which is from before a restart
    /// unless it replaces this process's answer on purpose.
    fn resolve_name_conflict(&mut self) {
        if let Some(own) = &mut self.own_answer
            && let Some(other) = self.answers.find_answer(own.get_key())
            && other.process_id != own.process_id
            && other.is_newer_than(own)
        {
            own.is_name_shared = other.replaced_process_id == Some(own.process_id);
            own.replaced_process_id = Some(other.process_id).filter(|_| !own.is_name_shared);
            own.revision = other.revision.saturating_add(1);
        }
    }

    fn get_own_status(&self) -> Option<AnswerStatus> {
        let own = self.own_answer.as_ref()?;
        let is_listed = |list: &AnswerList| list.find_answer(own.get_key()) == Some(own);
        let can_arrive =
            self.poll.phase == PollPhase::Open && self.listed_answers.accepts_answer(own);
        Some(if is_listed(&self.listed_answers) {
            AnswerStatus::Counted
        } else if can_arrive || is_listed(&self.orphaned_answers) {
            AnswerStatus::Sending
        } else {
            AnswerStatus::Missed
        })
    }

    fn get_counts(&self, answer: &Answer) -> Vec<u32> {
        let counts = answer.counts.into_iter().map(u32::from);
        counts.take(self.poll.options.len()).collect()
    }

    fn build_record(&self) -> PollRecord {
        // A process that found its name shared may have left an answer under the name alone.
        let has_moved = |answer: &Answer| {
            let key = (&*answer.name, Some(answer.process_id));
            !answer.is_name_shared && self.answers.find_answer(key).is_some()
        };
        let answers = self.answers.answers().iter();
        let answers: Vec<_> = answers
            .filter(|answer| !has_moved(answer))
            .map(|answer| StationAnswer {
                name: answer.name.clone(),
                counts: self.get_counts(answer),
            })
            .collect();
        let sum_votes = |index: usize| answers.iter().map(|answer| answer.counts[index]).sum();
        PollRecord {
            poll: Poll::clone(&self.poll),
            tally: Tally {
                counts: (0..self.poll.options.len()).map(sum_votes).collect(),
                station_count: answers.len() as u32,
            },
            answers,
        }
    }
}

/// The replicated poll, and the records of the polls during which this station presented.
#[derive(Debug)]
pub(crate) struct Polls {
    station_name: Arc<str>,
    process_id: u32,
    next_id: PollId,
    has_heard_presenter: bool,
    current: Option<CurrentPoll>,
    records: Vec<Arc<PollRecord>>,
}

impl Polls {
    pub(crate) fn new(station_name: Arc<str>, seed: u64) -> Self {
        Self {
            station_name,
            process_id: (seed >> 32) as u32 ^ seed as u32,
            next_id: PollId(seed),
            has_heard_presenter: false,
            current: None,
            records: Vec::new(),
        }
    }

    pub(crate) fn records(&self) -> &[Arc<PollRecord>] {
        &self.records
    }

    /// Returns the current poll unless it was removed.
    pub(crate) fn get_shown_poll(&self) -> Option<Arc<Poll>> {
        let poll = &self.current.as_ref()?.poll;
        (poll.phase != PollPhase::Removed).then(|| poll.clone())
    }

    pub(crate) fn get_own_answer(&self) -> Option<OwnAnswer> {
        let current = self.current.as_ref()?;
        let answer = current.own_answer.as_ref().or_else(|| {
            let earlier_answer = current.answers.find_answer((&self.station_name, None));
            earlier_answer.filter(|_| current.is_joined_late)
        })?;
        Some(OwnAnswer {
            counts: current.get_counts(answer),
            status: current.get_own_status().unwrap_or(AnswerStatus::Counted),
        })
    }

    pub(crate) fn has_pending_answer(&self) -> bool {
        self.current.as_ref().and_then(CurrentPoll::get_own_status) == Some(AnswerStatus::Sending)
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
            previous_id: self.current.as_ref().map(|current| current.poll.id),
            kind,
            question,
            options,
            phase: PollPhase::Open,
            result: None,
        };
        self.next_id.0 = self.next_id.0.wrapping_add(1);
        self.current = Some(CurrentPoll::new(Arc::new(poll), false));
        Ok(())
    }

    pub(crate) fn set_phase(&mut self, id: PollId, phase: PollPhase) -> Result<(), CommandError> {
        let current = self.find_poll(id)?;
        if phase < current.poll.phase {
            return Err(CommandError::PollClosed);
        }
        let mut poll = Poll::clone(&current.poll);
        poll.phase = phase;
        poll.result = (phase == PollPhase::Published).then(|| current.build_record().tally);
        if phase == PollPhase::Removed {
            (poll.question, poll.options) = Default::default();
        }
        current.advance_phase(Arc::new(poll));
        Ok(())
    }

    /// Removes the current poll, if there is one.
    pub(crate) fn remove_poll(&mut self) {
        if let Some(poll) = self.get_shown_poll() {
            self.set_phase(poll.id, PollPhase::Removed)
                .expect("a shown poll can be removed");
        }
    }

    /// Forgets a poll that no presenter has announced for long.
    pub(crate) fn discard_poll(&mut self) {
        self.current = None;
    }

    pub(crate) fn answer_poll(&mut self, id: PollId, counts: &[u32]) -> Result<(), CommandError> {
        let (name, process_id) = (self.station_name.clone(), self.process_id);
        let current = self.find_poll(id)?;
        if current.poll.phase != PollPhase::Open {
            return Err(CommandError::PollClosed);
        }
        check_votes(counts, current.poll.options.len())?;
        let answer = current.own_answer.get_or_insert(Answer {
            name,
            is_name_shared: false,
            process_id,
            revision: 0,
            replaced_process_id: None,
            counts: [0; MAX_POLL_OPTION_COUNT],
        });
        let counts = std::array::from_fn(|index| counts.get(index).map_or(0, |&n| n as u16));
        if answer.counts != counts {
            answer.counts = counts;
            answer.revision = answer.revision.saturating_add(1);
        }
        current.resolve_name_conflict();
        Ok(())
    }

    fn find_poll(&mut self, id: PollId) -> Result<&mut CurrentPoll, CommandError> {
        let current = self.current.as_mut();
        current
            .filter(|current| current.poll.id == id && current.poll.phase != PollPhase::Removed)
            .ok_or(CommandError::NoSuchPoll)
    }

    /// Adopts the poll and the answers of another station that presents, as far as they have arrived.
    pub(crate) fn follow_presenter(&mut self, announcement: &Announcement) {
        let announced_poll = match announcement.get_item(ItemKind::Poll) {
            Some(Item::Poll(poll)) => poll.as_ref(),
            _ if announcement.is_item_pending(ItemKind::Poll) => return,
            _ => None,
        };
        let is_joined_late = !std::mem::replace(&mut self.has_heard_presenter, true);
        match (&mut self.current, announced_poll) {
            (Some(current), Some(poll)) if current.poll.id == poll.id => {
                current.advance_phase(poll.clone())
            }
            // The presenter missed the newest poll, and gets it with the next submission.
            (Some(current), Some(poll)) if current.poll.previous_id == Some(poll.id) => {}
            (_, Some(poll)) => self.current = Some(CurrentPoll::new(poll.clone(), is_joined_late)),
            (_, None) => {}
        }
        let Some(current) = &mut self.current else {
            return;
        };
        let (id, phase) = (current.poll.id, current.poll.phase);
        current.is_announced =
            announced_poll.is_some_and(|poll| (poll.id, poll.phase) == (id, phase));
        match announcement.get_item(ItemKind::Answers) {
            Some(Item::Answers(Some(list))) if list.poll_id == id => {
                current.set_listed_answers(list.clone())
            }
            _ if announcement.is_item_pending(ItemKind::Answers) => {}
            _ => current.set_listed_answers(AnswerList::new(id)),
        }
        self.update_record(false);
    }

    /// Returns what the presenter lacks: the poll, the own answer, and some counted answers.
    pub(crate) fn get_submission(&self) -> Option<PollSubmission> {
        let current = self.current.as_ref()?;
        // Each station starts at its own answer, so that many together restore many answers.
        let orphans = &current.orphaned_answers;
        let own_key = current.own_answer.as_ref().map(Answer::get_key);
        let start = orphans.find_index(own_key.unwrap_or((&self.station_name, None)));
        let (head, tail) = orphans
            .answers()
            .split_at(start.unwrap_or_else(|index| index));
        let mut byte_count = 0;
        let mut counted_answers = AnswerList::new(current.poll.id);
        counted_answers.merge_answers(tail.iter().chain(head).take_while(|answer| {
            byte_count += answer.get_max_bytes();
            byte_count <= MAX_RELAYED_BYTES
        }));
        let poll = (!current.is_announced).then(|| current.poll.clone());
        let answer = current.own_answer.clone();
        let answer = answer.filter(|_| self.has_pending_answer());
        (poll.is_some() || answer.is_some() || !counted_answers.answers().is_empty()).then_some(
            PollSubmission {
                poll,
                answer,
                counted_answers,
            },
        )
    }

    /// Merges a station's submission. Only the presenter calls this.
    pub(crate) fn apply_submission(&mut self, submission: &PollSubmission) {
        match (&mut self.current, submission.poll.clone()) {
            (Some(current), Some(poll)) if current.poll.id == poll.id => {
                current.advance_phase(poll)
            }
            (Some(current), Some(poll)) if poll.previous_id != Some(current.poll.id) => {}
            (_, Some(poll)) => self.current = Some(CurrentPoll::new(poll, true)),
            (_, None) => {}
        }
        if let Ok(current) = self.find_poll(submission.counted_answers.poll_id) {
            let is_open = current.poll.phase == PollPhase::Open;
            let answer = submission.answer.iter().filter(|_| is_open);
            let counted_answers = submission.counted_answers.answers().iter();
            current.answers.merge_answers(counted_answers.chain(answer));
        }
    }

    /// Counts the own answer, and returns the items to announce. Only the presenter calls this.
    pub(crate) fn announce_poll(&mut self) -> [Item; 2] {
        self.has_heard_presenter = true;
        let Some(current) = &mut self.current else {
            return [Item::Poll(None), Item::Answers(None)];
        };
        current.resolve_name_conflict();
        if current.poll.phase == PollPhase::Open {
            current.answers.merge_answers(&current.own_answer);
        }
        current.is_announced = true;
        current.set_listed_answers(current.answers.clone());
        let answers = Some(current.answers.clone()).filter(|list| !list.answers().is_empty());
        let items = [
            Item::Poll(Some(current.poll.clone())),
            Item::Answers(answers),
        ];
        self.update_record(true);
        items
    }

    /// A record outlasts its poll, and stays current after a hand-over.
    fn update_record(&mut self, is_presenter: bool) {
        let Some(current) = &mut self.current else {
            return;
        };
        if current.poll.phase == PollPhase::Removed {
            return;
        }
        let mut records = self.records.iter_mut();
        match records.find(|record| record.poll.id == current.poll.id) {
            Some(record) if current.is_record_stale => {
                // A poll that returns after another one starts without its answers.
                let new_record = current.build_record();
                if new_record.answers.len() >= record.answers.len() {
                    *record = Arc::new(new_record);
                }
            }
            None if is_presenter => {
                self.records.push(Arc::new(current.build_record()));
                let excess_count = self.records.len().saturating_sub(MAX_RECORD_COUNT);
                self.records.drain(..excess_count);
            }
            _ => {}
        }
        current.is_record_stale = false;
    }
}
