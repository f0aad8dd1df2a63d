//! The replicated state of one seminar. `docs/protocol-seminars.md` explains how copies of it merge.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_types::{PollId, QuestionKey, Reply, SeminarId};
use serde::{Deserialize, Serialize};

use super::list::{
    ANY_COUNT, read_flag, read_list, read_option, read_string, write_list, write_option,
    write_string,
};
use super::poll::{PollState, read_poll, write_poll};
use super::question::{QueueEntry, read_entry, read_reply, write_entry, write_reply};
use crate::field::{write_field, write_varint};
use crate::{ParseError, Reader};

const LIFECYCLE_FIELD: u8 = 0;
const TITLE_FIELD: u8 = 1;
const QUESTIONS_FIELD: u8 = 2;
const REPLIES_FIELD: u8 = 3;
const POLL_FIELD: u8 = 4;

/// A reading of a seminar's logical clock, which advances by at least one in each millisecond.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

impl Version {
    /// The highest version that is accepted. A clock that starts at it still fits its on-air form.
    pub const MAX: Self = Self(1 << 60);

    /// Appends the on-air form.
    pub fn write(self, bytes: &mut Vec<u8>) {
        write_varint(bytes, self.min(Self::MAX).0);
    }

    /// Reads the output of [`Self::write`].
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self(reader.read_varint()?).min(Self::MAX))
    }
}

/// A value that a write with a higher version replaces. The value breaks a tie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Register<T> {
    /// When the value was written.
    pub version: Version,
    /// The value.
    pub value: T,
}

/// A point in the history of one seminar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeminarPoint {
    /// The seminar.
    pub id: SeminarId,
    /// The reading of its clock.
    pub version: Version,
}

impl SeminarPoint {
    /// Appends the on-air form.
    pub fn write(self, bytes: &mut Vec<u8>) {
        bytes.put_u64(self.id.0);
        self.version.write(bytes);
    }

    /// Reads the output of [`Self::write`].
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            id: SeminarId(reader.read_u64()?),
            version: Version::read(reader)?,
        })
    }
}

/// The start and the end of a seminar. Every speaker's summary repeats it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    /// False for a draft, which its presenter may still merge into an earlier seminar.
    pub is_confirmed: bool,
    /// When a user ended it.
    pub end: Option<Version>,
    /// The end of the seminar that it follows.
    pub predecessor: Option<SeminarPoint>,
    /// The point of another seminar from which that one's entries have moved to this one.
    pub origin: Option<Register<SeminarPoint>>,
}

impl Lifecycle {
    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u8(self.is_confirmed.into());
        write_option(bytes, self.end, |bytes, version| version.write(bytes));
        write_option(bytes, self.predecessor, |bytes, point| point.write(bytes));
        write_option(bytes, self.origin, |bytes, origin| {
            origin.version.write(bytes);
            origin.value.write(bytes);
        });
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            is_confirmed: read_flag(reader)?,
            end: read_option(reader, Version::read)?,
            predecessor: read_option(reader, SeminarPoint::read)?,
            origin: read_option(reader, |reader| {
                Ok(Register {
                    version: Version::read(reader)?,
                    value: SeminarPoint::read(reader)?,
                })
            })?,
        })
    }
}

/// All of a seminar's state, or any part of it. Clones share the maps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeminarState {
    /// Its start and its end.
    pub lifecycle: Lifecycle,
    /// The title. Empty text is a title that a user deleted.
    pub title: Option<Register<Arc<str>>>,
    /// Every question that a presenter has admitted or removed.
    pub questions: Arc<BTreeMap<QuestionKey, QueueEntry>>,
    /// The newest reply to each question.
    pub replies: Arc<BTreeMap<QuestionKey, Register<Arc<Reply>>>>,
    /// Every poll. The one with the highest version is the current one.
    pub polls: Arc<BTreeMap<PollId, PollState>>,
}

impl SeminarState {
    /// Returns whether it has no content.
    pub fn is_empty(&self) -> bool {
        self.lifecycle == Lifecycle::default()
            && self.title.is_none()
            && self.questions.is_empty()
            && self.replies.is_empty()
            && self.polls.is_empty()
    }

    /// Appends a field for each part that is not empty.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        if self.lifecycle != Lifecycle::default() {
            write_field(bytes, LIFECYCLE_FIELD, |value| self.lifecycle.write(value));
        }
        if let Some(title) = &self.title {
            write_field(bytes, TITLE_FIELD, |value| {
                title.version.write(value);
                write_string(value, &title.value);
            });
        }
        if !self.questions.is_empty() {
            write_field(bytes, QUESTIONS_FIELD, |value| {
                write_list(value, self.questions.values(), write_entry)
            });
        }
        if !self.replies.is_empty() {
            write_field(bytes, REPLIES_FIELD, |value| {
                write_list(value, self.replies.values(), write_reply)
            });
        }
        for (&id, poll) in self.polls.iter() {
            write_field(bytes, POLL_FIELD, |value| write_poll(value, id, poll));
        }
    }

    /// Reads the output of [`Self::write`] to the end of `reader`, and skips the fields of later releases.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let mut state = Self::default();
        while let Some((field_type, mut value)) = reader.read_field()? {
            let value = &mut value;
            match field_type {
                LIFECYCLE_FIELD => state.lifecycle = Lifecycle::read(value)?,
                TITLE_FIELD => {
                    state.title = Some(Register {
                        version: Version::read(value)?,
                        value: read_string(value, MAX_TITLE_BYTES)?.into(),
                    })
                }
                QUESTIONS_FIELD => {
                    state.questions = Arc::new(read_list(value, ANY_COUNT, |value| {
                        read_entry(value).map(|entry| (entry.get_id().get_key(), entry))
                    })?)
                }
                REPLIES_FIELD => {
                    state.replies = Arc::new(read_list(value, ANY_COUNT, |value| {
                        read_reply(value).map(|reply| (reply.value.question.id.get_key(), reply))
                    })?)
                }
                POLL_FIELD => Arc::make_mut(&mut state.polls).extend([read_poll(value)?]),
                _ => {}
            }
        }
        Ok(state)
    }
}
