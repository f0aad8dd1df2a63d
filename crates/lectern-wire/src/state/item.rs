//! The encoding of the items that state packets carry.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_NAME_BYTES,
    MAX_QUESTION_BYTES, MAX_QUESTION_COUNT, MAX_TITLE_BYTES,
};
use lectern_types::{Question, QuestionId, Rectangle, SceneId};

use super::{read_point, write_point};
use crate::{ParseError, Reader};

/// Maximum number of dismissed questions in a [`QuestionList`].
pub const MAX_DISMISSED_COUNT: usize = MAX_QUESTION_COUNT;
/// Length of the largest item, which is a full [`QuestionList`].
pub const MAX_ITEM_BYTES: usize =
    4 + MAX_QUESTION_COUNT * (12 + MAX_NAME_BYTES + MAX_QUESTION_BYTES) + MAX_DISMISSED_COUNT * 8;

/// The byte that ends the zero padding before each update of a [`QuestionList`].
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
}

impl ItemKind {
    /// Every kind, in discriminant order.
    pub const ALL: [Self; 6] = [
        Self::Rectangles,
        Self::Labels,
        Self::Description,
        Self::Queue,
        Self::Submissions,
        Self::Title,
    ];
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
    /// The title that a presenter without a description has inherited.
    Title(Arc<str>),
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
        };
        reader.finish()?;
        Ok(item)
    }

    /// Like [`Self::parse`], for an item that may be followed by the output of [`Self::encode_update`].
    pub fn parse_with_updates(kind: ItemKind, bytes: &[u8]) -> Result<Self, ParseError> {
        match kind {
            ItemKind::Queue => parse_updated_list(bytes).map(Self::Queue),
            ItemKind::Submissions => parse_updated_list(bytes).map(Self::Submissions),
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
        }
        bytes
    }

    /// Returns the bytes that turn an encoding of this item into one of `newer` when they are
    /// appended after any number of zeros. Only a change of a [`QuestionList`] can have them.
    pub fn encode_update(&self, newer: &Self) -> Option<Vec<u8>> {
        let ((Self::Queue(list), Self::Queue(newer_list))
        | (Self::Submissions(list), Self::Submissions(newer_list))) = (self, newer)
        else {
            return None;
        };
        let mut bytes = vec![UPDATE_MARKER];
        write_question_list(&mut bytes, &list.find_update(newer_list)?);
        Some(bytes)
    }
}

fn write_question_list(bytes: &mut Vec<u8>, list: &QuestionList) {
    write_list(bytes, &list.questions, |bytes, question| {
        bytes.put_u64(question.id.0);
        write_string(bytes, &question.asker);
        write_string(bytes, &question.text);
    });
    write_list(bytes, &list.dismissed_ids, |bytes, id| bytes.put_u64(id.0));
}

/// Parses a list and merges every update that follows it.
fn parse_updated_list(bytes: &[u8]) -> Result<QuestionList, ParseError> {
    let reader = &mut Reader::new(bytes);
    let mut list = read_question_list(reader)?;
    while !reader.is_empty() {
        let mut marker = 0;
        while marker == 0 {
            marker = reader.read_u8()?;
        }
        if marker != UPDATE_MARKER {
            return Err(ParseError::Invalid("update marker"));
        }
        list = list.merge_update(&read_question_list(reader)?);
        if list.questions.len() > MAX_QUESTION_COUNT {
            return Err(ParseError::Invalid("question count"));
        }
    }
    Ok(list)
}

fn read_question_list(reader: &mut Reader<'_>) -> Result<QuestionList, ParseError> {
    let questions = read_list(reader, MAX_QUESTION_COUNT, |reader| {
        Ok(Question {
            id: QuestionId(reader.read_u64()?),
            asker: read_string(reader, MAX_NAME_BYTES)?,
            text: read_string(reader, MAX_QUESTION_BYTES)?,
        })
    })?;
    let dismissed_ids = read_list(reader, MAX_DISMISSED_COUNT, |reader| {
        reader.read_u64().map(QuestionId)
    })?;
    Ok(QuestionList {
        questions,
        dismissed_ids,
    })
}

fn read_length(reader: &mut Reader<'_>, limit: usize) -> Result<usize, ParseError> {
    let length = usize::from(reader.read_u16()?);
    if length <= limit {
        Ok(length)
    } else {
        Err(ParseError::Invalid("list or text length"))
    }
}

fn read_list<T>(
    reader: &mut Reader<'_>,
    max_count: usize,
    read_element: impl Fn(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<Arc<[T]>, ParseError> {
    (0..read_length(reader, max_count)?)
        .map(|_| read_element(reader))
        .collect()
}

fn read_string(reader: &mut Reader<'_>, max_bytes: usize) -> Result<String, ParseError> {
    let length = read_length(reader, max_bytes)?;
    reader.read_text(length).map(String::from)
}

fn write_list<T>(bytes: &mut Vec<u8>, elements: &[T], write_element: impl Fn(&mut Vec<u8>, &T)) {
    bytes.put_u16(elements.len() as u16);
    for element in elements {
        write_element(bytes, element);
    }
}

fn write_string(bytes: &mut Vec<u8>, text: &str) {
    bytes.put_u16(text.len() as u16);
    bytes.put_slice(text.as_bytes());
}
