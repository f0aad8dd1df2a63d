//! The encoding of the items that state packets carry.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_DESCRIPTION_BYTES, MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_QUESTION_COUNT,
};
use lectern_types::{Rectangle, SceneId};

use super::list::{read_list, read_point, read_string, write_list, write_point, write_string};
use super::poll::Acknowledgements;
use super::question::{MAX_QUEUE_BYTES, Queue};
use super::seminar::SeminarState;
use super::submission::Submission;
use crate::{ParseError, Reader};

/// Maximum number of replies that a presenter announces.
pub const MAX_REPLY_COUNT: usize = 20;
/// Maximum length of an item with its updates. It has room for the acknowledgements of 10,000 stations.
pub const MAX_ITEM_BYTES: usize = 160_000;
const _: () = assert!(MAX_QUEUE_BYTES <= MAX_ITEM_BYTES);

/// The byte that ends the zero padding before each update.
const UPDATE_MARKER: u8 = 1;

/// Identifies one of a holder's items. See the [`Item`] variant of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ItemKind {
    Rectangles,
    Labels,
    Description,
    Queue,
    Submission,
    TitleAndPoll,
    Acknowledgements,
    Replies,
}

impl ItemKind {
    /// Every kind, in discriminant order.
    pub const ALL: [Self; 8] = [
        Self::Rectangles,
        Self::Labels,
        Self::Description,
        Self::Queue,
        Self::Submission,
        Self::TitleAndPoll,
        Self::Acknowledgements,
        Self::Replies,
    ];

    /// Returns whether an item of this kind belongs to one seminar, as opposed to its holder.
    pub fn belongs_to_seminar(self) -> bool {
        !matches!(self, Self::Rectangles | Self::Labels | Self::Description)
    }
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
    Queue(Queue),
    /// What the holder sends to the presenter.
    Submission(Arc<Submission>),
    /// The presenter's title, and its current poll without the answers.
    TitleAndPoll(SeminarState),
    /// The answers that the presenter has counted.
    Acknowledgements(Option<Acknowledgements>),
    /// The presenter's newest replies.
    Replies(SeminarState),
}

impl Item {
    /// Returns the kind of this item.
    pub fn kind(&self) -> ItemKind {
        match self {
            Self::Rectangles(..) => ItemKind::Rectangles,
            Self::Labels(_) => ItemKind::Labels,
            Self::Description(_) => ItemKind::Description,
            Self::Queue(_) => ItemKind::Queue,
            Self::Submission(_) => ItemKind::Submission,
            Self::TitleAndPoll(_) => ItemKind::TitleAndPoll,
            Self::Acknowledgements(_) => ItemKind::Acknowledgements,
            Self::Replies(_) => ItemKind::Replies,
        }
    }

    /// Returns whether the item has no content, so that it need not be announced.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Rectangles(_, rectangles) => rectangles.is_empty(),
            Self::Labels(labels) => labels.is_empty(),
            Self::Description(text) => text.is_empty(),
            Self::Queue(queue) => queue.is_empty(),
            Self::Submission(submission) => submission.is_empty(),
            Self::TitleAndPoll(state) | Self::Replies(state) => state.is_empty(),
            Self::Acknowledgements(list) => list.is_none(),
        }
    }

    /// Parses an item and any output of [`Self::encode_update`] that follows it, and enforces the
    /// limits on its content.
    pub fn parse(kind: ItemKind, bytes: &[u8]) -> Result<Self, ParseError> {
        let mut whole_reader = Reader::new(bytes);
        let reader = &mut whole_reader;
        let item = match kind {
            ItemKind::Rectangles => Self::Rectangles(
                SceneId(reader.read_u16()?),
                read_list(reader, MAX_FOCUS_AREA_COUNT, |reader| {
                    Ok(Rectangle {
                        top_left: read_point(reader)?,
                        bottom_right: read_point(reader)?,
                    })
                })?,
            ),
            ItemKind::Labels => Self::Labels(read_list(reader, MAX_FOCUS_AREA_COUNT, |reader| {
                read_string(reader, MAX_LABEL_BYTES)
            })?),
            ItemKind::Description => {
                let length = bytes.len().min(MAX_DESCRIPTION_BYTES);
                Self::Description(reader.read_text(length)?.into())
            }
            ItemKind::Queue => {
                let mut queue = Queue::read(reader)?;
                while skip_update_marker(reader)? {
                    queue = queue.apply_update(&Queue::read(reader)?);
                    if queue.questions.len() > MAX_QUESTION_COUNT {
                        return Err(ParseError::Invalid("question count"));
                    }
                }
                Self::Queue(queue)
            }
            ItemKind::Acknowledgements => {
                let mut list = Acknowledgements::read(reader)?;
                while skip_update_marker(reader)? {
                    list.apply_update(&Acknowledgements::read(reader)?);
                }
                Self::Acknowledgements(Some(list))
            }
            ItemKind::Submission => Self::Submission(Submission::read(reader)?.into()),
            ItemKind::TitleAndPoll => Self::TitleAndPoll(SeminarState::read(reader)?),
            ItemKind::Replies => Self::Replies(SeminarState::read(reader)?),
        };
        whole_reader.finish()?;
        Ok(item)
    }

    /// Returns the bytes that the block code protects.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Rectangles(scene, rectangles) => {
                bytes.put_u16(scene.0);
                write_list(&mut bytes, rectangles.iter(), |bytes, rectangle| {
                    write_point(bytes, rectangle.top_left);
                    write_point(bytes, rectangle.bottom_right);
                });
            }
            Self::Labels(labels) => write_list(&mut bytes, labels.iter(), |bytes, label| {
                write_string(bytes, label)
            }),
            Self::Description(text) => bytes.put_slice(text.as_bytes()),
            Self::Queue(queue) => queue.write(&mut bytes),
            Self::Submission(submission) => submission.write(&mut bytes),
            Self::TitleAndPoll(state) | Self::Replies(state) => state.write(&mut bytes),
            Self::Acknowledgements(list) => list.iter().for_each(|list| list.write(&mut bytes)),
        }
        bytes
    }

    /// Returns the bytes that turn an encoding of this item into one of `newer` when they are
    /// appended after any number of zeros. Only a [`Queue`] or [`Acknowledgements`] can have them.
    pub fn encode_update(&self, newer: &Self) -> Option<Vec<u8>> {
        let mut bytes = vec![UPDATE_MARKER];
        match (self, newer) {
            (Self::Queue(queue), Self::Queue(newer_queue)) => {
                queue.find_update(newer_queue)?.write(&mut bytes)
            }
            (Self::Acknowledgements(Some(list)), Self::Acknowledgements(Some(newer_list))) => {
                list.find_update(newer_list)?.write(&mut bytes)
            }
            _ => return None,
        }
        Some(bytes)
    }
}

/// Skips the padding and the marker before an update, and returns whether one follows.
fn skip_update_marker(reader: &mut Reader<'_>) -> Result<bool, ParseError> {
    if reader.is_empty() {
        return Ok(false);
    }
    loop {
        match reader.read_u8()? {
            0 => {}
            UPDATE_MARKER => return Ok(true),
            _ => return Err(ParseError::Invalid("update marker")),
        }
    }
}
