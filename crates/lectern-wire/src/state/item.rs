//! The encoding of the items that state packets carry.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_NAME_BYTES,
    MAX_QUESTION_BYTES, MAX_QUESTION_COUNT, MAX_REPLY_BYTES, MAX_TITLE_BYTES,
};
use lectern_types::{Poll, Question, QuestionId, Rectangle, Reply, SceneId};

use super::list::{read_list, read_string, write_list, write_string};
use super::poll::{
    AnswerList, MAX_ANSWER_LIST_BYTES, PollOffer, PollSubmission, read_answer_list, read_poll,
    read_poll_offer, read_poll_submission, write_answer_list, write_poll, write_poll_offer,
    write_poll_submission,
};
use super::seminar::{
    ReplyChanges, TitleOffer, read_reply_changes, read_title_offer, write_reply_changes,
    write_title_offer,
};
use super::{read_point, write_point};
use crate::{ParseError, Reader};

/// Maximum number of dismissed questions in a [`QuestionList`].
pub const MAX_DISMISSED_COUNT: usize = MAX_QUESTION_COUNT;
/// Maximum number of replies that a presenter announces.
pub const MAX_REPLY_COUNT: usize = 20;
/// Length of the largest item, which is a full [`AnswerList`].
pub const MAX_ITEM_BYTES: usize = MAX_ANSWER_LIST_BYTES;
const _: () = assert!(
    4 + MAX_QUESTION_COUNT * (12 + MAX_NAME_BYTES + MAX_QUESTION_BYTES) + MAX_DISMISSED_COUNT * 8
        <= MAX_ITEM_BYTES
);

/// The byte that ends the zero padding before each update of a list.
const UPDATE_MARKER: u8 = 1;

/// Identifies one of a holder's items. See the [`Item`] variant of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ItemKind {
    Rectangles,
    Labels,
    Description,
    Queue,
    Submissions,
    Title,
    Poll,
    Answers,
    PollSubmission,
    Replies,
    PollOffer,
    ReplyChanges,
    TitleOffer,
}

impl ItemKind {
    /// Every kind, in discriminant order.
    pub const ALL: [Self; 13] = [
        Self::Rectangles,
        Self::Labels,
        Self::Description,
        Self::Queue,
        Self::Submissions,
        Self::Title,
        Self::Poll,
        Self::Answers,
        Self::PollSubmission,
        Self::Replies,
        Self::PollOffer,
        Self::ReplyChanges,
        Self::TitleOffer,
    ];

    /// Returns whether an item of this kind belongs to one seminar, as opposed to its holder.
    pub fn belongs_to_seminar(self) -> bool {
        !matches!(self, Self::Rectangles | Self::Labels | Self::Description)
    }
}

/// Open questions, and the IDs of questions that are no longer open.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct QuestionList {
    /// Open questions, oldest first.
    pub questions: Arc<[Question]>,
    /// Dismissed or withdrawn questions, oldest first.
    pub dismissed_ids: Arc<[QuestionId]>,
}

impl QuestionList {
    /// Returns this list with `update` appended, without the questions that `update` dismisses and
    /// with the newest [`MAX_DISMISSED_COUNT`] dismissed IDs.
    fn merge_update(&self, update: &Self) -> Self {
        let kept_questions = self
            .questions
            .iter()
            .filter(|question| !update.dismissed_ids.contains(&question.id));
        let dismissed_ids = [&*self.dismissed_ids, &*update.dismissed_ids].concat();
        Self {
            questions: kept_questions.chain(&*update.questions).cloned().collect(),
            dismissed_ids: dismissed_ids[dismissed_ids.len().saturating_sub(MAX_DISMISSED_COUNT)..]
                .into(),
        }
    }

    /// Returns the update that turns this list into `newer`, if there is one.
    fn find_update(&self, newer: &Self) -> Option<Self> {
        let update = Self {
            questions: subtract_list(&newer.questions, &self.questions),
            dismissed_ids: subtract_list(&newer.dismissed_ids, &self.dismissed_ids),
        };
        (self.merge_update(&update) == *newer).then_some(update)
    }
}

fn subtract_list<T: Clone + PartialEq>(elements: &[T], excluded: &[T]) -> Arc<[T]> {
    let remaining = elements
        .iter()
        .filter(|element| !excluded.contains(element));
    remaining.cloned().collect()
}

/// A versioned part of a holder's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// The presenter's focus rectangles and their scene.
    Rectangles(SceneId, Arc<[Rectangle]>),
    /// The labels of the focus rectangles.
    Labels(Arc<[String]>),
    /// The holder's session description.
    Description(Arc<str>),
    /// The presenter's question queue.
    Queue(QuestionList),
    /// The changes that the holder asks the presenter to make to the queue.
    Submissions(QuestionList),
    /// The title that the presenter has inherited, unless its description begins with that.
    Title(Arc<str>),
    /// The presenter's newest poll.
    Poll(Option<Arc<Poll>>),
    /// The answers that the presenter has counted.
    Answers(Option<AnswerList>),
    /// What the holder asks the presenter to count.
    PollSubmission(Option<PollSubmission>),
    /// The presenter's newest replies, oldest first.
    Replies(Arc<[Reply]>),
    /// The poll that the holder asks the presenter to adopt.
    PollOffer(Option<PollOffer>),
    /// The changes that the holder asks the presenter to make to the replies. A presenter lists only removals.
    ReplyChanges(ReplyChanges),
    /// The title that the holder asks the presenter to adopt.
    TitleOffer(Option<TitleOffer>),
}

impl Item {
    /// Returns the kind of this item.
    pub fn kind(&self) -> ItemKind {
        match self {
            Self::Rectangles(..) => ItemKind::Rectangles,
            Self::Labels(_) => ItemKind::Labels,
            Self::Description(_) => ItemKind::Description,
            Self::Queue(_) => ItemKind::Queue,
            Self::Submissions(_) => ItemKind::Submissions,
            Self::Title(_) => ItemKind::Title,
            Self::Poll(_) => ItemKind::Poll,
            Self::Answers(_) => ItemKind::Answers,
            Self::PollSubmission(_) => ItemKind::PollSubmission,
            Self::Replies(_) => ItemKind::Replies,
            Self::PollOffer(_) => ItemKind::PollOffer,
            Self::ReplyChanges(_) => ItemKind::ReplyChanges,
            Self::TitleOffer(_) => ItemKind::TitleOffer,
        }
    }

    /// Returns whether the item has no content, so that it need not be announced.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Rectangles(_, rectangles) => rectangles.is_empty(),
            Self::Labels(labels) => labels.is_empty(),
            Self::Description(text) | Self::Title(text) => text.is_empty(),
            Self::Queue(list) | Self::Submissions(list) => {
                list.questions.is_empty() && list.dismissed_ids.is_empty()
            }
            Self::Poll(poll) => poll.is_none(),
            Self::Answers(list) => list.is_none(),
            Self::PollSubmission(submission) => submission.is_none(),
            Self::Replies(replies) => replies.is_empty(),
            Self::PollOffer(offer) => offer.is_none(),
            Self::ReplyChanges(changes) => {
                changes.replies.is_empty() && changes.removed_ids.is_empty()
            }
            Self::TitleOffer(offer) => offer.is_none(),
        }
    }

    /// Parses a whole item and enforces the limits on its content.
    pub fn parse(kind: ItemKind, bytes: &[u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(bytes);
        let item = match kind {
            ItemKind::Rectangles => Self::Rectangles(
                SceneId(reader.read_u16()?),
                read_list(&mut reader, MAX_FOCUS_AREA_COUNT, |reader| {
                    Ok(Rectangle {
                        top_left: read_point(reader)?,
                        bottom_right: read_point(reader)?,
                    })
                })?,
            ),
            ItemKind::Labels => {
                Self::Labels(read_list(&mut reader, MAX_FOCUS_AREA_COUNT, |reader| {
                    read_string(reader, MAX_LABEL_BYTES)
                })?)
            }
            ItemKind::Description => Self::Description(
                reader
                    .read_text(bytes.len().min(MAX_DESCRIPTION_BYTES))?
                    .into(),
            ),
            ItemKind::Title => {
                Self::Title(reader.read_text(bytes.len().min(MAX_TITLE_BYTES))?.into())
            }
            ItemKind::Queue => Self::Queue(read_question_list(&mut reader)?),
            ItemKind::Submissions => Self::Submissions(read_question_list(&mut reader)?),
            ItemKind::Poll => Self::Poll(Some(read_poll(&mut reader)?)),
            ItemKind::Answers => Self::Answers(Some(read_answer_list(&mut reader)?)),
            ItemKind::PollSubmission => {
                Self::PollSubmission(Some(read_poll_submission(&mut reader)?))
            }
            ItemKind::PollOffer => Self::PollOffer(Some(read_poll_offer(&mut reader)?)),
            ItemKind::Replies => Self::Replies(read_replies(&mut reader)?),
            ItemKind::ReplyChanges => Self::ReplyChanges(read_reply_changes(&mut reader)?),
            ItemKind::TitleOffer => Self::TitleOffer(Some(read_title_offer(&mut reader)?)),
        };
        reader.finish()?;
        Ok(item)
    }

    /// Like [`Self::parse`], for an item that may be followed by the output of [`Self::encode_update`].
    pub fn parse_with_updates(kind: ItemKind, bytes: &[u8]) -> Result<Self, ParseError> {
        match kind {
            ItemKind::Queue => parse_updated_list(bytes).map(Self::Queue),
            ItemKind::Submissions => parse_updated_list(bytes).map(Self::Submissions),
            ItemKind::Answers => parse_updated_value(bytes, read_answer_list, |list, update| {
                list.merge_answers(update.answers());
                Ok(())
            })
            .map(|list| Self::Answers(Some(list))),
            _ => Self::parse(kind, bytes),
        }
    }

    /// Returns the bytes that the block code protects.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Rectangles(scene, rectangles) => {
                bytes.put_u16(scene.0);
                write_list(&mut bytes, rectangles, |bytes, rectangle| {
                    write_point(bytes, rectangle.top_left);
                    write_point(bytes, rectangle.bottom_right);
                });
            }
            Self::Labels(labels) => write_list(&mut bytes, labels, |bytes, label| {
                write_string(bytes, label)
            }),
            Self::Description(text) | Self::Title(text) => bytes.put_slice(text.as_bytes()),
            Self::Queue(list) | Self::Submissions(list) => write_question_list(&mut bytes, list),
            Self::Poll(Some(poll)) => write_poll(&mut bytes, poll),
            Self::Answers(Some(list)) => write_answer_list(&mut bytes, list),
            Self::PollSubmission(Some(submission)) => write_poll_submission(&mut bytes, submission),
            Self::PollOffer(Some(offer)) => write_poll_offer(&mut bytes, offer),
            Self::Poll(None)
            | Self::PollOffer(None)
            | Self::TitleOffer(None)
            | Self::Answers(None)
            | Self::PollSubmission(None) => {}
            Self::Replies(replies) => write_replies(&mut bytes, replies),
            Self::ReplyChanges(changes) => write_reply_changes(&mut bytes, changes),
            Self::TitleOffer(Some(offer)) => write_title_offer(&mut bytes, offer),
        }
        bytes
    }

    /// Returns the bytes that turn an encoding of this item into one of `newer` when they are
    /// appended after any number of zeros. Only a [`QuestionList`] or an [`AnswerList`] can have them.
    pub fn encode_update(&self, newer: &Self) -> Option<Vec<u8>> {
        let mut bytes = vec![UPDATE_MARKER];
        match (self, newer) {
            (Self::Queue(list), Self::Queue(newer_list))
            | (Self::Submissions(list), Self::Submissions(newer_list)) => {
                write_question_list(&mut bytes, &list.find_update(newer_list)?)
            }
            (Self::Answers(Some(list)), Self::Answers(Some(newer_list))) => {
                write_answer_list(&mut bytes, &list.find_update(newer_list)?)
            }
            _ => return None,
        }
        Some(bytes)
    }
}

pub(super) fn write_question(bytes: &mut Vec<u8>, question: &Question) {
    bytes.put_u64(question.id.0);
    write_string(bytes, &question.asker);
    write_string(bytes, &question.text);
}

pub(super) fn write_replies(bytes: &mut Vec<u8>, replies: &[Reply]) {
    write_list(bytes, replies, |bytes, reply| {
        write_question(bytes, &reply.question);
        write_string(bytes, &reply.text);
    });
}

pub(super) fn read_replies(reader: &mut Reader<'_>) -> Result<Arc<[Reply]>, ParseError> {
    read_list(reader, MAX_REPLY_COUNT, |reader| {
        Ok(Reply {
            question: read_question(reader)?,
            text: read_string(reader, MAX_REPLY_BYTES)?,
        })
    })
}

pub(super) fn write_question_list(bytes: &mut Vec<u8>, list: &QuestionList) {
    write_list(bytes, &list.questions, write_question);
    write_ids(bytes, &list.dismissed_ids);
}

pub(super) fn write_ids(bytes: &mut Vec<u8>, ids: &[QuestionId]) {
    write_list(bytes, ids, |bytes, id| bytes.put_u64(id.0));
}

/// Parses a value with `read_value`, and passes every update that follows it to `merge_update`.
fn parse_updated_value<T>(
    bytes: &[u8],
    read_value: impl Fn(&mut Reader<'_>) -> Result<T, ParseError>,
    merge_update: impl Fn(&mut T, T) -> Result<(), ParseError>,
) -> Result<T, ParseError> {
    let reader = &mut Reader::new(bytes);
    let mut value = read_value(reader)?;
    while !reader.is_empty() {
        let mut marker = 0;
        while marker == 0 {
            marker = reader.read_u8()?;
        }
        if marker != UPDATE_MARKER {
            return Err(ParseError::Invalid("update marker"));
        }
        merge_update(&mut value, read_value(reader)?)?;
    }
    Ok(value)
}

fn parse_updated_list(bytes: &[u8]) -> Result<QuestionList, ParseError> {
    parse_updated_value(bytes, read_question_list, |list, update| {
        *list = list.merge_update(&update);
        if list.questions.len() > MAX_QUESTION_COUNT {
            return Err(ParseError::Invalid("question count"));
        }
        Ok(())
    })
}

pub(super) fn read_question(reader: &mut Reader<'_>) -> Result<Question, ParseError> {
    Ok(Question {
        id: QuestionId(reader.read_u64()?),
        asker: read_string(reader, MAX_NAME_BYTES)?,
        text: read_string(reader, MAX_QUESTION_BYTES)?,
    })
}

pub(super) fn read_ids<List: FromIterator<QuestionId>>(
    reader: &mut Reader<'_>,
    max_count: usize,
) -> Result<List, ParseError> {
    read_list(reader, max_count, |reader| {
        reader.read_u64().map(QuestionId)
    })
}

pub(super) fn read_question_list(reader: &mut Reader<'_>) -> Result<QuestionList, ParseError> {
    Ok(QuestionList {
        questions: read_list(reader, MAX_QUESTION_COUNT, read_question)?,
        dismissed_ids: read_ids(reader, MAX_DISMISSED_COUNT)?,
    })
}
