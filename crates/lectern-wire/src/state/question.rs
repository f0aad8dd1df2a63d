//! The encoding of questions, replies and the presenter's queue.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_NAME_BYTES, MAX_QUESTION_BYTES, MAX_QUESTION_COUNT, MAX_REPLY_BYTES,
};
use lectern_types::{Question, QuestionId, Reply};

use super::list::{read_flag, read_list, read_string, write_list, write_string};
use super::seminar::{Register, Version};
use crate::{ParseError, Reader};

/// Maximum number of removals in a [`Queue`].
pub const MAX_REMOVAL_COUNT: usize = MAX_QUESTION_COUNT;
/// Length of the largest [`Queue`].
pub(super) const MAX_QUEUE_BYTES: usize =
    4 + MAX_QUESTION_COUNT * (20 + MAX_NAME_BYTES + MAX_QUESTION_BYTES) + MAX_REMOVAL_COUNT * 8;

/// A question and the version of its admission, which orders the queue.
pub type AdmittedQuestion = Register<Arc<Question>>;

/// The state of one question.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueueEntry {
    /// It is in the queue.
    Open(AdmittedQuestion),
    /// It was removed under this ID, and under every earlier one.
    Removed(QuestionId),
}

impl QueueEntry {
    /// Returns the newest ID of the question.
    pub fn get_id(&self) -> QuestionId {
        match self {
            Self::Open(question) => question.value.id,
            Self::Removed(id) => *id,
        }
    }
}

/// The questions that a presenter lists, and its newest removals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Queue {
    /// The open questions, in ascending order.
    pub questions: Arc<[AdmittedQuestion]>,
    /// The removals, oldest first.
    pub removed_ids: Arc<[QuestionId]>,
}

impl Queue {
    /// Returns whether it has no content.
    pub fn is_empty(&self) -> bool {
        self.questions.is_empty() && self.removed_ids.is_empty()
    }

    /// Returns this queue with the questions of `update`, without those that it removes, and with the
    /// newest [`MAX_REMOVAL_COUNT`] removals.
    pub(super) fn apply_update(&self, update: &Self) -> Self {
        let kept_questions = self.questions.iter().filter(|question| {
            (update.removed_ids.iter()).all(|id| !id.is_same_question(question.value.id))
        });
        let mut questions = Vec::from_iter(kept_questions.chain(&*update.questions).cloned());
        questions.sort();
        let removed_ids = [&*self.removed_ids, &*update.removed_ids].concat();
        Self {
            questions: questions.into(),
            removed_ids: removed_ids[removed_ids.len().saturating_sub(MAX_REMOVAL_COUNT)..].into(),
        }
    }

    /// Returns the update that turns this queue into `newer`, if there is one.
    pub(super) fn find_update(&self, newer: &Self) -> Option<Self> {
        let update = Self {
            questions: subtract_list(&newer.questions, &self.questions),
            removed_ids: subtract_list(&newer.removed_ids, &self.removed_ids),
        };
        (self.apply_update(&update) == *newer).then_some(update)
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        write_list(bytes, &*self.questions, write_versioned_question);
        write_ids(bytes, &self.removed_ids);
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            questions: read_list(reader, MAX_QUESTION_COUNT, read_versioned_question)?,
            removed_ids: read_ids(reader)?,
        })
    }
}

fn subtract_list<T: Clone + PartialEq>(elements: &[T], excluded: &[T]) -> Arc<[T]> {
    let remaining = elements
        .iter()
        .filter(|element| !excluded.contains(element));
    remaining.cloned().collect()
}

/// Appends a list of at most [`MAX_REMOVAL_COUNT`] IDs.
pub fn write_ids(bytes: &mut Vec<u8>, ids: &[QuestionId]) {
    write_list(bytes, ids, |bytes, id| bytes.put_u64(id.0));
}

/// Reads the output of [`write_ids`].
pub fn read_ids(reader: &mut Reader<'_>) -> Result<Arc<[QuestionId]>, ParseError> {
    read_list(reader, MAX_REMOVAL_COUNT, |reader| {
        reader.read_u64().map(QuestionId)
    })
}

/// Appends the ID, the asker and the text of `question`.
pub fn write_question(bytes: &mut Vec<u8>, question: &Question) {
    bytes.put_u64(question.id.0);
    write_string(bytes, &question.asker);
    write_string(bytes, &question.text);
}

/// Reads the output of [`write_question`].
pub fn read_question(reader: &mut Reader<'_>) -> Result<Question, ParseError> {
    Ok(Question {
        id: QuestionId(reader.read_u64()?),
        asker: read_string(reader, MAX_NAME_BYTES)?,
        text: read_string(reader, MAX_QUESTION_BYTES)?,
    })
}

pub(super) fn write_versioned_question(bytes: &mut Vec<u8>, question: &AdmittedQuestion) {
    question.version.write(bytes);
    write_question(bytes, &question.value);
}

pub(super) fn read_versioned_question(
    reader: &mut Reader<'_>,
) -> Result<AdmittedQuestion, ParseError> {
    Ok(Register {
        version: Version::read(reader)?,
        value: read_question(reader)?.into(),
    })
}

pub(super) fn write_entry(bytes: &mut Vec<u8>, entry: &QueueEntry) {
    bytes.put_u8(matches!(entry, QueueEntry::Open(_)).into());
    match entry {
        QueueEntry::Open(question) => write_versioned_question(bytes, question),
        QueueEntry::Removed(id) => bytes.put_u64(id.0),
    }
}

pub(super) fn read_entry(reader: &mut Reader<'_>) -> Result<QueueEntry, ParseError> {
    Ok(match read_flag(reader)? {
        true => QueueEntry::Open(read_versioned_question(reader)?),
        false => QueueEntry::Removed(QuestionId(reader.read_u64()?)),
    })
}

pub(super) fn write_reply(bytes: &mut Vec<u8>, reply: &Register<Arc<Reply>>) {
    reply.version.write(bytes);
    write_question(bytes, &reply.value.question);
    write_string(bytes, &reply.value.text);
}

pub(super) fn read_reply(reader: &mut Reader<'_>) -> Result<Register<Arc<Reply>>, ParseError> {
    Ok(Register {
        version: Version::read(reader)?,
        value: Arc::new(Reply {
            question: read_question(reader)?,
            text: read_string(reader, MAX_REPLY_BYTES)?,
        }),
    })
}
