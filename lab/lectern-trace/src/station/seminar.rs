//! What a station log records of polls and of the presenter's decisions.

use lectern_types::limits::MAX_POLL_OPTION_COUNT;
use lectern_types::{
    AnswerStatus, PollId, PollPhase, PollRecord, QuestionId, SeminarId, StateView, Tally,
};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// The votes for each option, padded with zeros.
pub type Votes = [u32; MAX_POLL_OPTION_COUNT];

/// Returns `counts` padded with zeros.
pub fn pad_votes(counts: &[u32]) -> Votes {
    std::array::from_fn(|index| counts.get(index).copied().unwrap_or(0))
}

/// The seminar and the poll that a station shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeminarSummary {
    /// The current poll.
    pub poll: Option<(PollId, PollPhase)>,
    /// Its published result.
    pub result: Option<Tally>,
    /// The station's answer to it.
    pub own_answer: Option<(Votes, AnswerStatus)>,
    /// Whether the seminar has ended.
    pub is_ended: bool,
    /// The seminar.
    pub id: Option<SeminarId>,
    /// The draft that is shown in place of a seminar.
    pub draft_id: Option<SeminarId>,
    /// The newest seminar that the station knows to have ended.
    pub ended_id: Option<SeminarId>,
}

impl From<&StateView> for SeminarSummary {
    fn from(view: &StateView) -> Self {
        let (poll, own_answer) = (view.poll.as_deref(), view.own_answer.as_ref());
        Self {
            poll: poll.map(|poll| (poll.id, poll.phase)),
            result: poll.and_then(|poll| poll.result.clone()),
            own_answer: own_answer.map(|answer| (pad_votes(&answer.counts), answer.status)),
            is_ended: view.seminar.is_ended,
            id: view.seminar.id,
            draft_id: view.seminar.draft_id,
            ended_id: view.seminar.ended_id,
        }
    }
}

/// The title and the replies that a station shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepliesSummary {
    /// The title of the seminar.
    pub title: Digest,
    /// The question of each reply, oldest first.
    pub reply_ids: Vec<QuestionId>,
}

impl From<&StateView> for RepliesSummary {
    fn from(view: &StateView) -> Self {
        Self {
            title: Digest::from_text(&view.title),
            reply_ids: view.replies.iter().map(|reply| reply.question.id).collect(),
        }
    }
}

/// The answers to one poll that a present or former presenter shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswersSummary {
    /// The poll.
    pub poll_id: PollId,
    /// The shown sum.
    pub tally: Tally,
    /// The name and the votes of each station.
    pub answers: Vec<(Digest, Votes)>,
}

impl From<&PollRecord> for AnswersSummary {
    fn from(record: &PollRecord) -> Self {
        let answers = record.answers.iter();
        Self {
            poll_id: record.poll.id,
            tally: record.tally.clone(),
            answers: answers
                .map(|answer| (Digest::from_text(&answer.name), pad_votes(&answer.counts)))
                .collect(),
        }
    }
}
