//! The state that a station keeps through a restart. `docs/stored-state.md` specifies the encoding.
//!
//! It consists of the on-air encodings, so whatever parses is also within the limits of the air.

use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_types::{OwnQuestion, Poll, PollId, Question, QuestionId, QuestionStatus};

use super::item::{
    Item, ItemKind, MAX_DISMISSED_COUNT, QuestionList, read_ids, read_question, read_question_list,
    write_ids, write_question, write_question_list,
};
use super::list::{read_flag, read_list, read_option, read_variant, write_list, write_option};
use super::poll::{
    Answer, AnswerList, read_answer, read_answer_list, read_poll, write_answer, write_answer_list,
    write_poll,
};
use crate::field::write_field;
use crate::{ParseError, Reader};

const QUESTIONS_FIELD: u8 = 0;
const POLLS_FIELD: u8 = 1;
const FLAGS_FIELD: u8 = 2;
const VACANCY_FIELD: u8 = 3;
const PRESENTER_FIELD: u8 = 4;
/// The type of an item's field is this plus its kind.
const FIRST_ITEM_FIELD: u8 = 0x80;
const RESERVED_SLOT_FLAG: u8 = 1;
const ENDED_FLAG: u8 = 2;
const MAX_LIST_LENGTH: usize = u16::MAX as usize;

/// What a station keeps of a seminar. Clones share the large values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredState {
    /// The queue and the own questions.
    pub questions: StoredQuestions,
    /// The current poll and the earlier ones.
    pub polls: StoredPolls,
    /// The own description and focus areas, the title and the replies, unless they are empty.
    pub items: Vec<Item>,
    /// Whether this station keeps a slot free whenever it presents.
    pub is_slot_reserved: bool,
    /// Whether the last presenter has ended the seminar.
    pub is_ended: bool,
    /// `None` while there is a presenter, and when the last one's seminar has timed out.
    pub vacancy: Option<Vacancy>,
    /// The nonce of the grant under which this station presents, or did until an interruption.
    pub presenter_nonce: Option<u64>,
}

/// The time since the presenter role became free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vacancy {
    /// The time without a presenter.
    pub duration: Duration,
    /// The time without a speaker, if there is none and a user gave up the role.
    pub idle_duration: Option<Duration>,
}

/// Everything that a station knows about questions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredQuestions {
    /// The last queue that a presenter announced.
    pub queue: QuestionList,
    /// The questions that left the queue without a dismissal, oldest first.
    pub orphaned_questions: Arc<[Question]>,
    /// The questions that were open when a timer last ended a seminar.
    pub expired_questions: Arc<[Question]>,
    /// Those of `expired_questions` that this station asked.
    pub expired_own_ids: Vec<QuestionId>,
    /// Whether `expired_questions` are dismissed unless the next presenter lists one of them.
    pub is_dismissal_pending: bool,
    /// The questions that this station asked, oldest first.
    pub own_questions: Vec<OwnQuestion>,
    /// The own questions that the user dismissed, as opposed to the presenter, oldest first.
    pub withdrawn_ids: Vec<QuestionId>,
    /// The dismissals that any queue has listed, oldest first. A later presenter may lack them.
    pub seen_dismissed_ids: Arc<[QuestionId]>,
}

/// Everything that a station knows about polls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredPolls {
    /// The newest poll, unless a timer has ended its seminar.
    pub current_poll: Option<StoredPoll>,
    /// The polls that were current before, oldest first.
    pub earlier_polls: Arc<Vec<StoredPoll>>,
    /// The earlier poll that is removed unless the next presenter announces it.
    pub pending_removal_id: Option<PollId>,
}

/// A poll and its answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredPoll {
    /// The poll, in the last phase in which it was shown.
    pub poll: Arc<Poll>,
    /// Of two polls, the one with the higher rank was opened later.
    pub rank: u32,
    /// Whether it has been removed.
    pub is_removed: bool,
    /// Whether this station presented while it was shown, and so keeps its record.
    pub has_presented: bool,
    /// Every answer that any presenter has counted.
    pub answers: AnswerList,
    /// The answer that this station's user entered last.
    pub own_answer: Option<Answer>,
}

impl StoredState {
    /// Returns the stored form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_field(&mut bytes, QUESTIONS_FIELD, |value| {
            write_questions(value, &self.questions)
        });
        write_field(&mut bytes, POLLS_FIELD, |value| {
            write_polls(value, &self.polls)
        });
        write_field(&mut bytes, FLAGS_FIELD, |value| {
            value.put_u8(
                (u8::from(self.is_slot_reserved) * RESERVED_SLOT_FLAG)
                    | (u8::from(self.is_ended) * ENDED_FLAG),
            )
        });
        if let Some(vacancy) = self.vacancy {
            write_field(&mut bytes, VACANCY_FIELD, |value| {
                write_duration(value, vacancy.duration);
                write_option(value, vacancy.idle_duration, write_duration);
            });
        }
        if let Some(nonce) = self.presenter_nonce {
            write_field(&mut bytes, PRESENTER_FIELD, |value| value.put_u64(nonce));
        }
        for item in &self.items {
            write_field(&mut bytes, FIRST_ITEM_FIELD + item.kind() as u8, |value| {
                value.extend(item.to_bytes())
            });
        }
        bytes
    }

    /// Parses the output of [`Self::to_bytes`], and skips the fields of later releases.
    pub fn parse(bytes: &[u8]) -> Result<Self, ParseError> {
        let (mut reader, mut state) = (Reader::new(bytes), Self::default());
        while let Some((field_type, mut value)) = reader.read_field()? {
            let value = &mut value;
            match field_type {
                QUESTIONS_FIELD => state.questions = read_questions(value)?,
                POLLS_FIELD => state.polls = read_polls(value)?,
                FLAGS_FIELD => {
                    let flags = value.read_u8()?;
                    state.is_slot_reserved = flags & RESERVED_SLOT_FLAG != 0;
                    state.is_ended = flags & ENDED_FLAG != 0;
                }
                VACANCY_FIELD => {
                    state.vacancy = Some(Vacancy {
                        duration: read_duration(value)?,
                        idle_duration: read_option(value, read_duration)?,
                    })
                }
                PRESENTER_FIELD => state.presenter_nonce = Some(value.read_u64()?),
                FIRST_ITEM_FIELD.. => {
                    let kind = ItemKind::ALL.get(usize::from(field_type - FIRST_ITEM_FIELD));
                    let item = kind.map(|&kind| Item::parse(kind, value.read_remaining()));
                    state.items.extend(item.transpose()?);
                }
                _ => {}
            }
        }
        Ok(state)
    }
}

fn write_duration(bytes: &mut Vec<u8>, duration: Duration) {
    bytes.put_u32(duration.as_millis() as u32);
}

fn read_duration(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(reader.read_u32()?.into()))
}

fn write_questions(bytes: &mut Vec<u8>, questions: &StoredQuestions) {
    write_question_list(bytes, &questions.queue);
    write_list(bytes, &questions.orphaned_questions, write_question);
    write_list(bytes, &questions.expired_questions, write_question);
    write_ids(bytes, &questions.expired_own_ids);
    bytes.put_u8(questions.is_dismissal_pending.into());
    write_list(bytes, &questions.own_questions, |bytes, own| {
        write_question(bytes, &own.question);
        bytes.put_u8(own.status as u8);
    });
    write_ids(bytes, &questions.withdrawn_ids);
    write_ids(bytes, &questions.seen_dismissed_ids);
}

fn read_questions(reader: &mut Reader<'_>) -> Result<StoredQuestions, ParseError> {
    use QuestionStatus::{Dismissed, Queued, Sending};
    Ok(StoredQuestions {
        queue: read_question_list(reader)?,
        orphaned_questions: read_list(reader, MAX_LIST_LENGTH, read_question)?,
        expired_questions: read_list(reader, MAX_LIST_LENGTH, read_question)?,
        expired_own_ids: read_ids(reader, MAX_QUESTION_COUNT)?,
        is_dismissal_pending: read_flag(reader)?,
        own_questions: read_list(reader, MAX_LIST_LENGTH, |reader| {
            Ok(OwnQuestion {
                question: read_question(reader)?,
                status: read_variant(reader, [Sending, Queued, Dismissed], "question status")?,
            })
        })?,
        withdrawn_ids: read_ids(reader, MAX_DISMISSED_COUNT)?,
        seen_dismissed_ids: read_ids(reader, MAX_LIST_LENGTH)?,
    })
}

fn write_polls(bytes: &mut Vec<u8>, polls: &StoredPolls) {
    write_option(bytes, polls.current_poll.as_ref(), write_stored_poll);
    write_list(bytes, &polls.earlier_polls, write_stored_poll);
    write_option(bytes, polls.pending_removal_id, |bytes, id| {
        bytes.put_u64(id.0)
    });
}

fn read_polls(reader: &mut Reader<'_>) -> Result<StoredPolls, ParseError> {
    Ok(StoredPolls {
        current_poll: read_option(reader, read_stored_poll)?,
        earlier_polls: Arc::new(read_list(reader, MAX_LIST_LENGTH, read_stored_poll)?),
        pending_removal_id: read_option(reader, |reader| reader.read_u64().map(PollId))?,
    })
}

fn write_stored_poll(bytes: &mut Vec<u8>, poll: &StoredPoll) {
    write_poll(bytes, &poll.poll);
    bytes.put_u32(poll.rank);
    bytes.put_u8(poll.is_removed.into());
    bytes.put_u8(poll.has_presented.into());
    write_answer_list(bytes, &poll.answers);
    write_option(bytes, poll.own_answer.as_ref(), write_answer);
}

fn read_stored_poll(reader: &mut Reader<'_>) -> Result<StoredPoll, ParseError> {
    Ok(StoredPoll {
        poll: read_poll(reader)?,
        rank: reader.read_u32()?,
        is_removed: read_flag(reader)?,
        has_presented: read_flag(reader)?,
        answers: read_answer_list(reader)?,
        own_answer: read_option(reader, read_answer)?,
    })
}
