//! Reads a seminar's state, and builds the parts of it that are merged or sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use lectern_types::{PollId, QuestionKey, Reply, StationId};
use lectern_wire::state::{
    AdmittedQuestion, Answer, Lifecycle, MAX_REPLY_COUNT, PollState, QueueEntry, Register,
    SeminarState, Version,
};

pub(crate) type StoredReply = Register<Arc<Reply>>;

/// Lists the open questions in the order of their admission.
pub(crate) fn list_open_questions(state: &SeminarState) -> Vec<&AdmittedQuestion> {
    let mut questions = Vec::from_iter(state.questions.values().filter_map(|entry| match entry {
        QueueEntry::Open(question) => Some(question),
        QueueEntry::Removed(_) => None,
    }));
    questions.sort();
    questions
}

/// Lists the replies that are shown, oldest first.
pub(crate) fn list_newest_replies(state: &SeminarState) -> Vec<&StoredReply> {
    let mut replies = Vec::from_iter(state.replies.values());
    replies.sort();
    replies.split_off(replies.len().saturating_sub(MAX_REPLY_COUNT))
}

/// Returns the newest poll, which may have been removed.
pub(crate) fn find_current_poll(state: &SeminarState) -> Option<(PollId, &PollState)> {
    let polls = state.polls.iter().map(|(&id, poll)| (id, poll));
    polls.max_by_key(|&(id, poll)| (poll.version, id))
}

/// Returns the newest poll, unless it has been removed.
pub(crate) fn find_shown_poll(state: &SeminarState) -> Option<(PollId, &PollState)> {
    find_current_poll(state).filter(|(_, poll)| !poll.is_removed && poll.content.is_some())
}

/// Returns the highest version of any write in `state`.
pub(crate) fn find_max_version(state: &SeminarState) -> Version {
    let admissions = state.questions.values().filter_map(|entry| match entry {
        QueueEntry::Open(question) => Some(question.version),
        QueueEntry::Removed(_) => None,
    });
    let results = state.polls.values().filter_map(|poll| poll.result.as_ref());
    admissions
        .chain(state.replies.values().map(|reply| reply.version))
        .chain(state.polls.values().map(|poll| poll.version))
        .chain(results.map(|result| result.version))
        .chain(state.title.iter().map(|title| title.version))
        .chain(state.lifecycle.end)
        .chain(state.lifecycle.origin.map(|origin| origin.version))
        .fold(Version::default(), Version::max)
}

/// Returns the entries of `state` for another seminar, whose clock reads `offset`.
pub(crate) fn shift_entries(state: &SeminarState, offset: Version) -> SeminarState {
    let mut part = SeminarState {
        lifecycle: Lifecycle::default(),
        ..state.clone()
    };
    let questions = Arc::make_mut(&mut part.questions).values_mut();
    let admissions = questions.filter_map(|entry| match entry {
        QueueEntry::Open(question) => Some(&mut question.version),
        QueueEntry::Removed(_) => None,
    });
    let replies = Arc::make_mut(&mut part.replies).values_mut();
    let polls = Arc::make_mut(&mut part.polls).values_mut();
    (admissions.chain(replies.map(|reply| &mut reply.version)))
        .chain(polls.map(|poll| &mut poll.version))
        .chain(part.title.iter_mut().map(|title| &mut title.version))
        .for_each(|version| version.0 += offset.0);
    part
}

pub(crate) fn build_lifecycle_part(lifecycle: Lifecycle) -> SeminarState {
    SeminarState {
        lifecycle,
        ..Default::default()
    }
}

pub(crate) fn build_end_part(version: Version) -> SeminarState {
    build_lifecycle_part(Lifecycle {
        is_confirmed: true,
        end: Some(version),
        ..Default::default()
    })
}

pub(crate) fn build_title_part(title: Option<Register<Arc<str>>>) -> SeminarState {
    SeminarState {
        title,
        ..Default::default()
    }
}

/// Returns a part with `entries`. Of two entries of one question, it has the last.
pub(crate) fn build_questions_part(entries: impl IntoIterator<Item = QueueEntry>) -> SeminarState {
    let mut questions = BTreeMap::<QuestionKey, _>::new();
    questions.extend((entries.into_iter()).map(|entry| (entry.get_id().get_key(), entry)));
    SeminarState {
        questions: questions.into(),
        ..Default::default()
    }
}

pub(crate) fn build_replies_part(replies: impl IntoIterator<Item = StoredReply>) -> SeminarState {
    let replies = (replies.into_iter()).map(|reply| (reply.value.question.id.get_key(), reply));
    SeminarState {
        replies: Arc::new(replies.collect()),
        ..Default::default()
    }
}

pub(crate) fn build_poll_part(id: PollId, poll: PollState) -> SeminarState {
    SeminarState {
        polls: Arc::new([(id, poll)].into()),
        ..Default::default()
    }
}

/// Returns a part with `poll` as it is announced: without answers, and without text once it is removed.
pub(crate) fn build_announced_poll_part(id: PollId, poll: &PollState) -> SeminarState {
    let announced = PollState {
        content: poll.content.clone().filter(|_| !poll.is_removed),
        result: poll.result.clone().filter(|_| !poll.is_removed),
        answers: Arc::default(),
        ..*poll
    };
    build_poll_part(id, announced)
}

pub(crate) fn build_answers_part(
    id: PollId,
    answers: impl IntoIterator<Item = (StationId, Answer)>,
) -> SeminarState {
    let poll = PollState {
        answers: Arc::new(answers.into_iter().collect()),
        ..Default::default()
    };
    build_poll_part(id, poll)
}
