//! Calls, requests to speakers, countdowns and replies.

use lectern_types::limits::COUNTDOWN_DURATION;
use lectern_types::{ChairView, Countdown, LocalTime, Reply, SpeakerAction};
use serde::{Deserialize, Serialize};

use super::QuestionIdText;

/// This station's newest countdown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountdownResponse {
    /// The countdown.
    #[serde(flatten)]
    pub countdown: Countdown,
    /// The time until the station complies. It is the whole duration unless the countdown runs.
    pub remaining_ms: u64,
}

impl CountdownResponse {
    pub(super) fn new(chair: &ChairView, now: LocalTime) -> Option<Self> {
        let remaining = chair.own_countdown_end_time.map(|time| time - now);
        Some(Self {
            countdown: chair.own_countdown?,
            remaining_ms: remaining.unwrap_or(COUNTDOWN_DURATION).as_millis() as u64,
        })
    }
}

/// The presenter's reply to a question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyResponse {
    /// The ID of the question.
    pub id: QuestionIdText,
    /// The display name of the asking station.
    pub asker: String,
    /// The question. Empty text is a raised hand.
    pub question: String,
    /// The reply.
    pub text: String,
}

impl From<&Reply> for ReplyResponse {
    fn from(reply: &Reply) -> Self {
        Self {
            id: QuestionIdText(reply.question.id),
            asker: reply.question.asker.clone(),
            question: reply.question.text.clone(),
            text: reply.text.clone(),
        }
    }
}

/// The body of `PUT /api/call`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallRequest {
    /// The hand or question whose station is asked to go on air.
    pub question: QuestionIdText,
}

/// The body of `PUT /api/slots/N/request`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpeakerRequest {
    /// What the slot's holder is asked to do.
    pub action: SpeakerAction,
}

/// The body of `POST /api/questions/ID/reply`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplyRequest {
    /// The reply.
    pub text: String,
}

/// The body of `DELETE /api/questions`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClearRequest {
    /// The questions to dismiss. `None` selects the whole queue.
    pub ids: Option<Vec<QuestionIdText>>,
}
