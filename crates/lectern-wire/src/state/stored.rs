//! The state that a station keeps through a restart. `docs/stored-state.md` specifies the encoding.
//!
//! It consists of the on-air encodings, so whatever parses is also within the limits of the air.

use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_types::{
    OwnQuestion, Poll, PollId, Question, QuestionId, QuestionStatus, Reply, SeminarId,
};

use super::item::{
    Item, ItemKind, MAX_DISMISSED_COUNT, QuestionList, read_ids, read_question, read_question_list,
    read_replies, write_ids, write_question, write_question_list, write_replies,
};
use super::list::{
    read_flag, read_list, read_option, read_string, read_variant, write_list, write_option,
    write_string,
};
use super::poll::{
    Answer, AnswerList, read_answer, read_answer_list, read_poll, write_answer, write_answer_list,
    write_poll,
};
use super::seminar::{
    Predecessor, SeminarLineage, SeminarTag, read_lineage, read_predecessor, read_seminar_id,
    write_lineage, write_predecessor, write_seminar_id,
};
use crate::field::write_field;
use crate::{ParseError, Reader};

const QUESTIONS_FIELD: u8 = 0;
const POLLS_FIELD: u8 = 1;
const FLAGS_FIELD: u8 = 2;
const VACANCY_FIELD: u8 = 3;
const PRESENTER_FIELD: u8 = 4;
const SEMINAR_FIELD: u8 = 5;
const POLL_AGE_FIELD: u8 = 6;
const END_AGE_FIELD: u8 = 7;
const SPEAKER_AGE_FIELD: u8 = 8;
const QUESTION_AGES_FIELD: u8 = 9;
const QUEUE_AUTHOR_FIELD: u8 = 10;
const ENDED_TITLE_FIELD: u8 = 11;
const ORPHANED_REPLIES_FIELD: u8 = 12;
/// The type of an item's field is this plus its kind.
const FIRST_ITEM_FIELD: u8 = 0x80;
const RESERVED_SLOT_FLAG: u8 = 1;
const ENDED_FLAG: u8 = 2;
const DELETED_TITLE_FLAG: u8 = 1;
const CLEARED_TITLE_FLAG: u8 = 2;
const MIGRATED_TITLE_FLAG: u8 = 4;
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
    /// The longest time for which the current poll can have existed, if that is known.
    pub poll_age: Option<Duration>,
    /// The last seminar that a user ended, and the longest time for which it can have been over.
    pub end_age: Option<(SeminarId, Duration)>,
    /// The time since this station last heard a speaker. `None` in a file of release 0.4.0.
    pub speaker_age: Option<Duration>,
    /// The shortest time for which each own question that waits for a presenter can have existed.
    pub question_ages: Vec<(QuestionId, Duration)>,
    /// The nonce of the last presenter's grant, if the queue is that presenter's.
    pub queue_author_nonce: Option<u64>,
    /// The nonce of the grant under which this station presents, or did until an interruption.
    pub presenter_nonce: Option<u64>,
    /// `None` in a file of release 0.4.0.
    pub seminar: Option<StoredSeminar>,
    /// The last title whose seminar a user ended.
    pub ended_title: Option<EndedTitle>,
    /// The questions whose replies the last presenter is known to have lacked.
    pub orphaned_reply_ids: Vec<QuestionId>,
}

/// The title of a seminar that a user ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndedTitle {
    /// Every ID of that seminar.
    pub seminar_ids: Vec<SeminarId>,
    /// The checksum of the title.
    pub checksum: u32,
    /// Its rank at the end.
    pub rank: u32,
}

/// Which seminar the entries belong to, and what orders them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredSeminar {
    /// The newest seminar.
    pub identity: Option<(SeminarTag, SeminarLineage)>,
    /// Its earlier IDs, oldest first.
    pub merged_ids: Vec<SeminarId>,
    /// The newest seminar that a user is known to have ended.
    pub ended_id: Option<SeminarId>,
    /// Whether this station has heard no speaker for 45 s since it last heard a presenter.
    pub has_idle_gap: bool,
    /// Whether a speaker is on air.
    pub has_speaker: bool,
    /// The seminar that a timer ended last.
    pub expired: ExpiredSeminar,
    /// The own questions that were asked without a presenter, and so belong to no seminar yet.
    pub waiting_ids: Vec<QuestionId>,
    /// The questions whose replies a user removed by ending their seminar, oldest first.
    pub removed_reply_ids: Vec<QuestionId>,
    /// The questions whose replies have left the list for newer ones, oldest first.
    pub evicted_reply_ids: Vec<QuestionId>,
    /// The checksums of the earlier titles, oldest first.
    pub replaced_title_checksums: Vec<u32>,
    /// The rank of the newest title, also of an earlier seminar.
    pub title_rank: u32,
    /// Whether a user has deleted the title.
    pub is_title_deleted: bool,
    /// Whether the station heard the release that cleared the title.
    pub is_title_cleared: bool,
    /// Whether the title is from a file of release 0.4.0, and no presenter has ranked it since.
    pub is_title_migrated: bool,
    /// The seminar that had ended before the 15 minutes ran out, until the next one starts.
    pub timed_out_seminar: Option<Predecessor>,
}

/// What is hidden of a seminar that may have continued, beside its questions and its poll.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExpiredSeminar {
    /// Every ID of the seminar.
    pub ids: Vec<SeminarId>,
    /// Its replies.
    pub replies: Arc<[Reply]>,
    /// Its title.
    pub title: Arc<str>,
    /// Whether this station kept a slot free in it.
    pub is_slot_reserved: bool,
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
    /// The earlier poll that was current when a timer last ended a seminar.
    pub expired_id: Option<PollId>,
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
        if let Some(seminar) = &self.seminar {
            write_field(&mut bytes, SEMINAR_FIELD, |value| {
                write_seminar(value, seminar)
            });
        }
        if let Some(age) = self.poll_age {
            write_field(&mut bytes, POLL_AGE_FIELD, |value| {
                write_duration(value, age)
            });
        }
        if let Some((id, age)) = self.end_age {
            write_field(&mut bytes, END_AGE_FIELD, |value| {
                write_seminar_id(value, id);
                write_duration(value, age);
            });
        }
        if let Some(age) = self.speaker_age {
            write_field(&mut bytes, SPEAKER_AGE_FIELD, |value| {
                write_duration(value, age)
            });
        }
        if !self.question_ages.is_empty() {
            write_field(&mut bytes, QUESTION_AGES_FIELD, |value| {
                write_list(value, &self.question_ages, |value, &(id, age)| {
                    value.put_u64(id.0);
                    write_duration(value, age);
                })
            });
        }
        if let Some(nonce) = self.queue_author_nonce {
            write_field(&mut bytes, QUEUE_AUTHOR_FIELD, |value| value.put_u64(nonce));
        }
        if let Some(title) = &self.ended_title {
            write_field(&mut bytes, ENDED_TITLE_FIELD, |value| {
                write_list(value, &title.seminar_ids, |value, &id| {
                    write_seminar_id(value, id)
                });
                value.put_u32(title.checksum);
                value.put_u32(title.rank);
            });
        }
        if !self.orphaned_reply_ids.is_empty() {
            write_field(&mut bytes, ORPHANED_REPLIES_FIELD, |value| {
                write_ids(value, &self.orphaned_reply_ids)
            });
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
                SEMINAR_FIELD => state.seminar = Some(read_seminar(value)?),
                POLL_AGE_FIELD => state.poll_age = Some(read_duration(value)?),
                END_AGE_FIELD => {
                    state.end_age = Some((read_seminar_id(value)?, read_duration(value)?))
                }
                SPEAKER_AGE_FIELD => state.speaker_age = Some(read_duration(value)?),
                QUESTION_AGES_FIELD => {
                    state.question_ages = read_list(value, MAX_LIST_LENGTH, |value| {
                        Ok((QuestionId(value.read_u64()?), read_duration(value)?))
                    })?
                }
                QUEUE_AUTHOR_FIELD => state.queue_author_nonce = Some(value.read_u64()?),
                ENDED_TITLE_FIELD => {
                    state.ended_title = Some(EndedTitle {
                        seminar_ids: read_list(value, MAX_LIST_LENGTH, read_seminar_id)?,
                        checksum: value.read_u32()?,
                        rank: value.read_u32()?,
                    })
                }
                ORPHANED_REPLIES_FIELD => {
                    state.orphaned_reply_ids = read_ids(value, MAX_LIST_LENGTH)?
                }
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
    bytes.put_u32(u32::try_from(duration.as_millis()).unwrap_or(u32::MAX));
}

fn read_duration(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(reader.read_u32()?.into()))
}

fn write_seminar(bytes: &mut Vec<u8>, seminar: &StoredSeminar) {
    write_option(bytes, seminar.identity, |bytes, (tag, lineage)| {
        tag.write(bytes);
        write_lineage(bytes, lineage);
    });
    for ids in [&seminar.merged_ids, &seminar.expired.ids] {
        write_list(bytes, ids, |bytes, &id| write_seminar_id(bytes, id));
    }
    write_replies(bytes, &seminar.expired.replies);
    write_string(bytes, &seminar.expired.title);
    bytes.put_u8(seminar.expired.is_slot_reserved.into());
    write_option(bytes, seminar.ended_id, write_seminar_id);
    bytes.put_u8(seminar.has_idle_gap.into());
    bytes.put_u8(seminar.has_speaker.into());
    write_ids(bytes, &seminar.waiting_ids);
    write_ids(bytes, &seminar.removed_reply_ids);
    write_list(
        bytes,
        &seminar.replaced_title_checksums,
        |bytes, &checksum| bytes.put_u32(checksum),
    );
    bytes.put_u16(0);
    write_ids(bytes, &seminar.evicted_reply_ids);
    write_option(bytes, seminar.timed_out_seminar, write_predecessor);
    bytes.put_u32(seminar.title_rank);
    bytes.put_u8(
        (u8::from(seminar.is_title_deleted) * DELETED_TITLE_FLAG)
            | (u8::from(seminar.is_title_cleared) * CLEARED_TITLE_FLAG)
            | (u8::from(seminar.is_title_migrated) * MIGRATED_TITLE_FLAG),
    );
}

fn read_seminar(reader: &mut Reader<'_>) -> Result<StoredSeminar, ParseError> {
    let mut seminar = StoredSeminar {
        identity: read_option(reader, |reader| {
            Ok((SeminarTag::read(reader)?, read_lineage(reader)?))
        })?,
        merged_ids: read_list(reader, MAX_LIST_LENGTH, read_seminar_id)?,
        expired: ExpiredSeminar {
            ids: read_list(reader, MAX_LIST_LENGTH, read_seminar_id)?,
            replies: read_replies(reader)?,
            title: read_string(reader, MAX_TITLE_BYTES)?.into(),
            is_slot_reserved: read_flag(reader)?,
        },
        ended_id: read_option(reader, read_seminar_id)?,
        has_idle_gap: read_flag(reader)?,
        has_speaker: read_flag(reader)?,
        waiting_ids: read_ids(reader, MAX_LIST_LENGTH)?,
        removed_reply_ids: read_ids(reader, MAX_LIST_LENGTH)?,
        replaced_title_checksums: read_list(reader, MAX_LIST_LENGTH, |reader| reader.read_u32())?,
        title_rank: reader.read_u16()?.into(),
        ..Default::default()
    };
    if !reader.is_empty() {
        seminar.evicted_reply_ids = read_ids(reader, MAX_LIST_LENGTH)?;
        seminar.timed_out_seminar = read_option(reader, read_predecessor)?;
    }
    if !reader.is_empty() {
        seminar.title_rank = reader.read_u32()?;
        let flags = reader.read_u8()?;
        seminar.is_title_deleted = flags & DELETED_TITLE_FLAG != 0;
        seminar.is_title_cleared = flags & CLEARED_TITLE_FLAG != 0;
        seminar.is_title_migrated = flags & MIGRATED_TITLE_FLAG != 0;
    }
    Ok(seminar)
}

fn write_questions(bytes: &mut Vec<u8>, questions: &StoredQuestions) {
    write_question_list(bytes, &questions.queue);
    write_list(bytes, &questions.orphaned_questions, write_question);
    write_list(bytes, &questions.expired_questions, write_question);
    write_ids(bytes, &questions.expired_own_ids);
    bytes.put_u8(0);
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
        expired_own_ids: read_ids(reader, MAX_LIST_LENGTH)
            .and_then(|ids| read_flag(reader).and(Ok(ids)))?,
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
    write_option(bytes, polls.expired_id, |bytes, id| bytes.put_u64(id.0));
}

fn read_polls(reader: &mut Reader<'_>) -> Result<StoredPolls, ParseError> {
    Ok(StoredPolls {
        current_poll: read_option(reader, read_stored_poll)?,
        earlier_polls: Arc::new(read_list(reader, MAX_LIST_LENGTH, read_stored_poll)?),
        expired_id: read_option(reader, |reader| reader.read_u64().map(PollId))?,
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
