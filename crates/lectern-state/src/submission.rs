//! Finds what a presenter lacks, and packs it into submissions that each fit one short grant.

use lectern_types::limits::{MAX_ANSWER_COUNT, MAX_QUESTION_COUNT};
use lectern_types::{QuestionId, StationId};
use lectern_wire::state::{Acknowledgements, Queue, QueueEntry, SeminarState, Submission};

use crate::seminar::entries::{
    build_announced_poll_part, build_answers_part, build_questions_part, build_replies_part,
    build_title_part, find_current_poll, find_shown_poll, list_newest_replies, list_open_questions,
};
use crate::seminar::merge_state;

/// The length to which parts are packed into one body. A single part may be longer, by under 120 bytes.
pub(crate) const MAX_PACKED_BYTES: usize = 1000;

/// The items of the present presenter, each `None` until it has arrived.
#[derive(Debug, Default)]
pub(crate) struct AnnouncedItems<'a> {
    pub queue: Option<&'a Queue>,
    pub title_and_poll: Option<SeminarState>,
    pub replies: Option<SeminarState>,
    pub acknowledgements: Option<&'a Acknowledgements>,
}

/// Lists the parts of `state` that `announced` lacks, one for each entry and the most urgent first.
///
/// The questions `own_ids` are sent separately. The answers start at `station_id`, so that stations that
/// return answers at the same time return different ones.
pub(crate) fn list_missing_parts(
    state: &SeminarState,
    announced: &AnnouncedItems<'_>,
    own_ids: &[QuestionId],
    station_id: StationId,
) -> Vec<SeminarState> {
    let mut parts = Vec::new();
    if let Some(other) = &announced.title_and_poll {
        parts.extend(find_missing_poll(state, other));
        let [title, other_title] =
            [state, other].map(|state| state.title.as_ref().map_or("", |title| &title.value));
        parts.extend((title != other_title).then(|| build_title_part(state.title.clone())));
    }
    if let Some(queue) = announced.queue {
        let entries = list_missing_entries(state, queue, own_ids).into_iter();
        parts.extend(entries.map(|entry| build_questions_part([entry])));
    }
    if let Some(other) = &announced.replies {
        let replies = list_newest_replies(state).into_iter().rev();
        let replies = replies
            .filter(|reply| other.replies.get(&reply.value.question.id.get_key()) != Some(reply));
        parts.extend(replies.map(|reply| build_replies_part([reply.clone()])));
    }
    if let Some(((id, poll), list)) = find_shown_poll(state).zip(announced.acknowledgements) {
        let answers = (poll.answers.range(station_id..)).chain(poll.answers.range(..station_id));
        let answers = answers.filter(|(station_id, answer)| match list.versions.get(station_id) {
            Some(&version) => version < answer.version,
            None => list.versions.len() < MAX_ANSWER_COUNT,
        });
        let answers = answers.map(|(&station_id, answer)| (station_id, answer.clone()));
        parts.extend(answers.map(|answer| build_answers_part(id, [answer])));
    }
    parts
}

/// Returns the current poll if the presenter with `other` shows another poll, or an earlier phase of it.
fn find_missing_poll(state: &SeminarState, other: &SeminarState) -> Option<SeminarState> {
    let [shown, other_shown] =
        [state, other].map(|state| find_shown_poll(state).map(|(id, poll)| (id, poll.phase)));
    let (id, poll) = find_current_poll(state).filter(|_| shown != other_shown)?;
    Some(build_announced_poll_part(id, poll))
}

/// Lists the removals and undos of questions that `queue` lists, and the questions that it lacks and has room for.
fn list_missing_entries(
    state: &SeminarState,
    queue: &Queue,
    own_ids: &[QuestionId],
) -> Vec<QueueEntry> {
    let listed_keys = queue
        .questions
        .iter()
        .map(|listed| listed.value.id.get_key());
    let mut listed_keys = Vec::from_iter(listed_keys);
    listed_keys.sort();
    let removals = queue.questions.iter().filter_map(|listed| {
        let entry = state.questions.get(&listed.value.id.get_key())?;
        (matches!(entry, QueueEntry::Removed(_)) || entry.get_id() != listed.value.id)
            .then_some(entry)
    });
    let questions = list_open_questions(state).into_iter().filter(|question| {
        let id = question.value.id;
        listed_keys.binary_search(&id.get_key()).is_err()
            && own_ids.iter().all(|own_id| !own_id.is_same_question(id))
    });
    let vacancy_count = MAX_QUESTION_COUNT.saturating_sub(queue.questions.len());
    let questions = questions.take(vacancy_count).cloned().map(QueueEntry::Open);
    removals.cloned().chain(questions).collect()
}

pub(crate) fn build_state_submission(state: SeminarState) -> Submission {
    Submission {
        state,
        ..Default::default()
    }
}

/// Adds the content of `other` to `submission`.
pub(crate) fn extend_submission(submission: &mut Submission, other: &Submission) {
    submission.questions.extend_from_slice(&other.questions);
    submission.ballot = submission.ballot.take().or(other.ballot.clone());
    submission.offer = submission.offer.or(other.offer);
    merge_state(&mut submission.state, &other.state);
}

/// Joins consecutive `parts` for as long as they fit [`MAX_PACKED_BYTES`].
pub(crate) fn pack_submissions(
    parts: impl IntoIterator<Item = Submission>,
) -> impl Iterator<Item = Submission> {
    let mut parts = parts.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut packed = parts.next()?;
        while let Some(part) = parts.peek() {
            let mut extended = packed.clone();
            extend_submission(&mut extended, part);
            if extended.count_bytes() > MAX_PACKED_BYTES {
                break;
            }
            packed = extended;
            parts.next();
        }
        Some(packed)
    })
}
