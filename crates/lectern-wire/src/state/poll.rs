//! The encoding of polls and their answers.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_ANSWER_COUNT, MAX_NAME_BYTES, MAX_POLL_OPTION_BYTES, MAX_POLL_OPTION_COUNT,
    MAX_POLL_QUESTION_BYTES,
};
use lectern_types::{Poll, PollId, PollKind, PollPhase, Tally};

use super::list::{
    read_flag, read_list, read_option, read_string, read_variant, write_list, write_option,
    write_string,
};
use crate::{ParseError, Reader};

/// Length of the largest [`AnswerList`].
pub(super) const MAX_ANSWER_LIST_BYTES: usize =
    10 + MAX_ANSWER_COUNT * (15 + MAX_NAME_BYTES + 2 * MAX_POLL_OPTION_COUNT);

/// One station's answer to a poll.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The station's name, which identifies it across restarts.
    pub name: Arc<str>,
    /// Whether another running station has the same name, so that `process_id` is part of the key.
    pub is_name_shared: bool,
    /// Random bits that the station draws at each start.
    pub process_id: u32,
    /// Of two answers with one key, the one with the higher revision counts.
    pub revision: u16,
    /// The process whose answer this one replaces on purpose.
    pub replaced_process_id: Option<u32>,
    /// The votes for each option.
    pub counts: [u16; MAX_POLL_OPTION_COUNT],
}

impl Answer {
    /// Returns what identifies the answer in a list.
    pub fn get_key(&self) -> (&str, Option<u32>) {
        (&self.name, self.is_name_shared.then_some(self.process_id))
    }

    /// Returns whether this answer replaces `other`, which has the same key.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.revision, self.process_id) > (other.revision, other.process_id)
    }

    /// Returns an upper bound of the encoded length.
    pub fn get_max_bytes(&self) -> usize {
        15 + self.name.len() + 2 * self.counts.iter().filter(|&&count| count > 0).count()
    }
}

/// Answers to one poll, ordered by key. Clones share them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnswerList {
    /// The poll.
    pub poll_id: PollId,
    answers: Arc<Vec<Answer>>,
}

impl AnswerList {
    /// Returns a list without answers.
    pub fn new(poll_id: PollId) -> Self {
        Self {
            poll_id,
            answers: Arc::default(),
        }
    }

    /// Returns the answers, ordered by key.
    pub fn answers(&self) -> &[Answer] {
        &self.answers
    }

    /// Returns the wrapping sum of all revisions and process IDs, which changes with each merged answer.
    pub fn compute_checksum(&self) -> u32 {
        self.answers.iter().fold(0, |sum: u32, answer| {
            (sum.wrapping_add(answer.revision.into())).wrapping_add(answer.process_id)
        })
    }

    /// Returns the index of the answer with `key`, or else the index at which it would be inserted.
    pub fn find_index(&self, key: (&str, Option<u32>)) -> Result<usize, usize> {
        self.answers
            .binary_search_by(|answer| answer.get_key().cmp(&key))
    }

    /// Returns the answer with `key`.
    pub fn find_answer(&self, key: (&str, Option<u32>)) -> Option<&Answer> {
        Some(&self.answers[self.find_index(key).ok()?])
    }

    /// Returns whether [`Self::merge_answers`] would add `answer` or replace another with it.
    pub fn accepts_answer(&self, answer: &Answer) -> bool {
        self.find_answer(answer.get_key())
            .map_or(self.answers.len() < MAX_ANSWER_COUNT, |listed| {
                answer.is_newer_than(listed)
            })
    }

    /// Keeps the newest answer of each key, and at most [`MAX_ANSWER_COUNT`] keys.
    pub fn merge_answers<'a>(&mut self, answers: impl IntoIterator<Item = &'a Answer>) {
        for answer in answers {
            if self.accepts_answer(answer) {
                let index = self.find_index(answer.get_key());
                let answers = Arc::make_mut(&mut self.answers);
                match index {
                    Ok(index) => answers[index] = answer.clone(),
                    Err(index) => answers.insert(index, answer.clone()),
                }
            }
        }
    }

    /// Returns the answers of this list that `other` would accept.
    pub fn subtract_list(&self, other: &Self) -> Self {
        let answers = self.answers.iter();
        let missing = answers.filter(|answer| other.accepts_answer(answer));
        Self {
            poll_id: self.poll_id,
            answers: Arc::new(missing.cloned().collect()),
        }
    }

    /// Returns the update that turns this list into `newer`, if there is one.
    pub(super) fn find_update(&self, newer: &Self) -> Option<Self> {
        let (update, mut merged) = (newer.subtract_list(self), self.clone());
        merged.merge_answers(update.answers());
        (merged == *newer).then_some(update)
    }
}

/// What a station asks the presenter to count or to restore.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PollSubmission {
    /// The station's own answer, which only an open poll counts.
    pub answer: Option<Answer>,
    /// Answers that an earlier presenter counted. It also names the poll of `answer`.
    pub counted_answers: AnswerList,
}

/// A poll that is newer than the presenter's, or has a later phase or a higher rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PollOffer {
    /// The poll.
    pub poll: Arc<Poll>,
    /// Of two polls, the one with the higher rank was opened later.
    pub rank: u32,
    /// The poll that the sender heard the presenter announce.
    pub replaced_id: Option<PollId>,
}

pub(super) fn write_poll_offer(bytes: &mut Vec<u8>, offer: &PollOffer) {
    write_poll(bytes, &offer.poll);
    bytes.put_u32(offer.rank);
    write_option(bytes, offer.replaced_id, |bytes, id| bytes.put_u64(id.0));
}

pub(super) fn read_poll_offer(reader: &mut Reader<'_>) -> Result<PollOffer, ParseError> {
    Ok(PollOffer {
        poll: read_poll(reader)?,
        rank: reader.read_u32()?,
        replaced_id: read_option(reader, |reader| reader.read_u64().map(PollId))?,
    })
}

pub(super) fn write_poll(bytes: &mut Vec<u8>, poll: &Poll) {
    bytes.put_u64(poll.id.0);
    write_option(bytes, poll.previous_id, |bytes, id| bytes.put_u64(id.0));
    bytes.put_u8(poll.kind as u8);
    bytes.put_u8(poll.phase as u8);
    write_string(bytes, &poll.question);
    write_list(bytes, &poll.options, |bytes, option| {
        write_string(bytes, option)
    });
    write_option(bytes, poll.result.as_ref(), |bytes, tally| {
        bytes.put_u32(tally.station_count);
        tally.counts.iter().for_each(|&count| bytes.put_u32(count));
    });
}

pub(super) fn read_poll(reader: &mut Reader<'_>) -> Result<Arc<Poll>, ParseError> {
    use PollPhase::{Closed, Open, Published, Removed};
    let mut poll = Poll {
        id: PollId(reader.read_u64()?),
        previous_id: read_option(reader, |reader| reader.read_u64().map(PollId))?,
        kind: read_variant(reader, [PollKind::Poll, PollKind::RollCall], "poll kind")?,
        phase: read_variant(reader, [Open, Closed, Published, Removed], "poll phase")?,
        question: read_string(reader, MAX_POLL_QUESTION_BYTES)?,
        options: read_list(reader, MAX_POLL_OPTION_COUNT, |reader| {
            read_string(reader, MAX_POLL_OPTION_BYTES)
        })?,
        result: None,
    };
    poll.result = read_option(reader, |reader| {
        let station_count = reader.read_u32()?;
        let counts = poll.options.iter().map(|_| reader.read_u32());
        Ok(Tally {
            station_count,
            counts: counts.collect::<Result<_, _>>()?,
        })
    })?;
    Ok(Arc::new(poll))
}

pub(super) fn write_answer(bytes: &mut Vec<u8>, answer: &Answer) {
    write_string(bytes, &answer.name);
    bytes.put_u8(answer.is_name_shared.into());
    bytes.put_u32(answer.process_id);
    bytes.put_u16(answer.revision);
    write_option(bytes, answer.replaced_process_id, BufMut::put_u32);
    let counts = answer.counts.iter();
    bytes.put_u8(counts.rfold(0, |bits, &count| bits << 1 | u8::from(count > 0)));
    for count in answer.counts.into_iter().filter(|&count| count > 0) {
        bytes.put_u16(count);
    }
}

pub(super) fn read_answer(reader: &mut Reader<'_>) -> Result<Answer, ParseError> {
    let mut answer = Answer {
        name: read_string(reader, MAX_NAME_BYTES)?.into(),
        is_name_shared: read_flag(reader)?,
        process_id: reader.read_u32()?,
        revision: reader.read_u16()?,
        replaced_process_id: read_option(reader, |reader| reader.read_u32())?,
        counts: Default::default(),
    };
    let option_bits = reader.read_u8()?;
    for index in (0..MAX_POLL_OPTION_COUNT).filter(|index| option_bits >> index & 1 != 0) {
        answer.counts[index] = Some(reader.read_u16()?)
            .filter(|&count| count > 0)
            .ok_or(ParseError::Invalid("vote count"))?;
    }
    Ok(answer)
}

pub(super) fn write_answer_list(bytes: &mut Vec<u8>, list: &AnswerList) {
    bytes.put_u64(list.poll_id.0);
    write_list(bytes, &list.answers, write_answer);
}

pub(super) fn read_answer_list(reader: &mut Reader<'_>) -> Result<AnswerList, ParseError> {
    let poll_id = PollId(reader.read_u64()?);
    let answers: Vec<_> = read_list(reader, MAX_ANSWER_COUNT, read_answer)?;
    if !answers.is_sorted_by(|first, second| first.get_key() < second.get_key()) {
        return Err(ParseError::Invalid("answer order"));
    }
    Ok(AnswerList {
        poll_id,
        answers: Arc::new(answers),
    })
}

pub(super) fn write_poll_submission(bytes: &mut Vec<u8>, submission: &PollSubmission) {
    write_option(bytes, submission.answer.as_ref(), write_answer);
    write_answer_list(bytes, &submission.counted_answers);
}

pub(super) fn read_poll_submission(reader: &mut Reader<'_>) -> Result<PollSubmission, ParseError> {
    Ok(PollSubmission {
        answer: read_option(reader, read_answer)?,
        counted_answers: read_answer_list(reader)?,
    })
}
