//! Polls, answers and results.

use lectern_types::{Poll, PollKind, PollPhase, PollRecord, StationAnswer, Tally};
use serde::{Deserialize, Serialize};

use super::PollIdText;

/// A poll as every station shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollResponse {
    /// The ID for `/api/polls/ID`.
    pub id: PollIdText,
    /// Whether it is a roll call.
    pub kind: PollKind,
    /// The question, which may be empty.
    pub question: String,
    /// The text of each option.
    pub options: Vec<String>,
    /// Whether answers are counted, and whether the result is shown.
    pub phase: PollPhase,
    /// The tally, once the presenter has published it.
    pub result: Option<Tally>,
}

impl From<&Poll> for PollResponse {
    fn from(poll: &Poll) -> Self {
        Self {
            id: PollIdText(poll.id),
            kind: poll.kind,
            question: poll.question.clone(),
            options: poll.options.clone(),
            phase: poll.phase,
            result: poll.result.clone(),
        }
    }
}

/// A poll during which this station presented.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollRecordResponse {
    /// The poll, in the last phase in which it was shown.
    #[serde(flatten)]
    pub poll: PollResponse,
    /// The sum of the answers so far.
    pub tally: Tally,
    /// Each station's answer, ordered by name. Only `GET /api/polls/ID` has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answers: Option<Vec<StationAnswer>>,
}

impl From<&PollRecord> for PollRecordResponse {
    fn from(record: &PollRecord) -> Self {
        Self {
            poll: (&record.poll).into(),
            tally: record.tally.clone(),
            answers: None,
        }
    }
}

/// The body of `POST /api/polls`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PollRequest {
    /// Whether it is a roll call.
    pub kind: PollKind,
    /// The question.
    pub question: String,
    /// The text of each option. A roll call takes none.
    pub options: Vec<String>,
}

/// The body of `PUT /api/polls/ID/phase`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PhaseRequest {
    /// The new phase.
    pub phase: PollPhase,
}

/// The body of `PUT /api/polls/ID/answer`, which has exactly one of its fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnswerRequest {
    /// The index of the option that gets one vote.
    pub option: Option<usize>,
    /// The votes for each option.
    pub counts: Option<Vec<u32>>,
}
