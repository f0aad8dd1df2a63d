//! A station's submissions as self-contained bodies, which need no lasting grant.

use lectern_types::Question;
use lectern_wire::ParseError;
use lectern_wire::state::{AnswerList, Item, ItemKind, PollSubmission, QuestionList};

/// The bytes of questions or of withdrawn IDs in one body.
const MAX_LIST_BYTES: usize = 1000;

/// Returns bodies of at most 1,100 bytes, each an item kind followed by an item.
pub(crate) fn encode_submissions(list: QuestionList, poll: Option<PollSubmission>) -> Vec<Vec<u8>> {
    let mut items = Vec::new();
    let mut questions = &*list.questions;
    while !questions.is_empty() {
        let mut byte_count = 0;
        let has_room = |question: &&Question| {
            byte_count += 12 + question.asker.len() + question.text.len();
            byte_count <= MAX_LIST_BYTES
        };
        let chunk;
        (chunk, questions) = questions.split_at(questions.iter().take_while(has_room).count());
        items.push(Item::Submissions(QuestionList {
            questions: chunk.into(),
            ..Default::default()
        }));
    }
    for ids in list.dismissed_ids.chunks(MAX_LIST_BYTES / 8) {
        items.push(Item::Submissions(QuestionList {
            dismissed_ids: ids.into(),
            ..Default::default()
        }));
    }
    if let Some(mut submission) = poll {
        if let Some(poll) = submission.poll.take() {
            items.push(Item::PollSubmission(Some(PollSubmission {
                counted_answers: AnswerList::new(poll.id),
                poll: Some(poll),
                answer: None,
            })));
        }
        items.push(Item::PollSubmission(Some(submission)));
    }
    let encode_item = |item: &Item| [vec![item.kind() as u8], item.to_bytes()].concat();
    items.iter().map(encode_item).collect()
}

pub(crate) fn parse_submission(body: &[u8]) -> Result<Item, ParseError> {
    let (&kind_index, bytes) = body.split_first().ok_or(ParseError::Truncated)?;
    let kind = [ItemKind::Submissions, ItemKind::PollSubmission]
        .into_iter()
        .find(|&kind| kind as u8 == kind_index);
    Item::parse(kind.ok_or(ParseError::Unsupported("item kind"))?, bytes)
}
