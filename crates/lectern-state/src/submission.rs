//! A station's submissions as self-contained bodies, which need no lasting grant.

use std::iter::Peekable;

use lectern_types::Question;
use lectern_wire::state::{Item, ItemKind, QuestionList, SeminarTag};
use lectern_wire::{ParseError, Reader};

/// The bytes of questions, of withdrawn IDs or of answers in one body.
pub(crate) const MAX_LIST_BYTES: usize = 1000;
/// In the first byte of a body, beside the item kind, if a [`SeminarTag`] follows.
const TAG_FLAG: u8 = 0x80;
/// In the same byte, if the rank that the seminar had under an earlier presenter follows the tag.
const RANK_FLAG: u8 = 0x40;
const MAX_BODY_BYTES: usize = 1100;

/// Takes the next `entries` whose sizes add up to at most `max_bytes`.
pub(crate) fn take_bytes<'a, T>(
    entries: &mut Peekable<impl Iterator<Item = &'a T>>,
    max_bytes: usize,
    count_bytes: impl Fn(&T) -> usize,
) -> Vec<&'a T> {
    let mut byte_count = 0;
    let take_entry = || {
        entries.next_if(|entry| {
            byte_count += count_bytes(entry);
            byte_count <= max_bytes
        })
    };
    std::iter::from_fn(take_entry).collect()
}

/// Splits `questions` into items that each fit one body.
pub(crate) fn split_questions<'a>(
    questions: impl Iterator<Item = &'a Question>,
) -> impl Iterator<Item = Item> {
    let mut questions = questions.peekable();
    std::iter::from_fn(move || {
        questions.peek()?;
        let chunk = take_bytes(&mut questions, MAX_LIST_BYTES, |question| {
            12 + question.asker.len() + question.text.len()
        });
        Some(Item::Submissions(QuestionList {
            questions: chunk.into_iter().cloned().collect(),
            ..Default::default()
        }))
    })
}

/// Splits `item` into items that each fit one body.
pub(crate) fn split_submission(item: Item) -> Vec<Item> {
    match item {
        Item::Submissions(list) => {
            let dismissals = list.dismissed_ids.chunks(MAX_LIST_BYTES / 8).map(|ids| {
                Item::Submissions(QuestionList {
                    dismissed_ids: ids.into(),
                    ..Default::default()
                })
            });
            split_questions(list.questions.iter())
                .chain(dismissals)
                .collect()
        }
        _ if item.is_empty() => Vec::new(),
        _ => vec![item],
    }
}

/// Returns the body of a split `item`: its kind, `tag`, `rank` if that fits [`MAX_BODY_BYTES`], and its encoding.
pub(crate) fn encode_submission(tag: Option<SeminarTag>, rank: Option<u32>, item: Item) -> Vec<u8> {
    let (mut body, encoding) = (vec![item.kind() as u8], item.to_bytes());
    if let Some(tag) = tag {
        body[0] |= TAG_FLAG;
        tag.write(&mut body);
        if let Some(rank) = rank.filter(|_| body.len() + 4 + encoding.len() <= MAX_BODY_BYTES) {
            body[0] |= RANK_FLAG;
            body.extend(rank.to_be_bytes());
        }
    }
    body.extend(encoding);
    body
}

/// Returns the arguments of [`encode_submission`].
pub(crate) fn parse_submission(
    body: &[u8],
) -> Result<(Option<SeminarTag>, Option<u32>, Item), ParseError> {
    let reader = &mut Reader::new(body);
    let first_byte = reader.read_u8()?;
    let kind = [
        ItemKind::Submissions,
        ItemKind::PollSubmission,
        ItemKind::PollOffer,
        ItemKind::ReplyChanges,
        ItemKind::TitleOffer,
    ]
    .into_iter()
    .find(|&kind| kind as u8 == first_byte & !(TAG_FLAG | RANK_FLAG))
    .ok_or(ParseError::Unsupported("item kind"))?;
    let tag = (first_byte & TAG_FLAG != 0).then(|| SeminarTag::read(reader));
    let rank = (first_byte & RANK_FLAG != 0).then(|| reader.read_u32());
    Ok((
        tag.transpose()?,
        rank.transpose()?,
        Item::parse(kind, reader.read_remaining())?,
    ))
}
