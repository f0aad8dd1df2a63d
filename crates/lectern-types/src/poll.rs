//! Polls, roll calls and their answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The random identifier of a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PollId(pub u64);

/// What a poll asks for.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PollKind {
    /// A choice between options.
    #[default]
    Poll,
    /// Attendance. The only option is [`ROLL_CALL_OPTION`].
    RollCall,
}

/// The only option of a roll call.
pub const ROLL_CALL_OPTION: &str = "Present";

/// The phases of a poll, in order. A poll never returns to an earlier one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PollPhase {
    /// Answers are counted.
    #[default]
    Open,
    /// New answers are not counted.
    Closed,
    /// Every station shows the result.
    Published,
    /// No station shows the poll.
    Removed,
}

/// The sum of a poll's answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    /// The votes for each option.
    pub counts: Vec<u32>,
    /// The number of stations that answered.
    pub station_count: u32,
}

/// A poll or a roll call, as the presenter announces it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Poll {
    /// The identifier that the presenter drew.
    pub id: PollId,
    /// Whether it is a roll call.
    pub kind: PollKind,
    /// The question, which may be empty.
    pub question: String,
    /// The text of each option.
    pub options: Vec<String>,
    /// The phase.
    pub phase: PollPhase,
    /// The tally at the time of publication.
    pub result: Option<Tally>,
}

/// The delivery state of this station's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnswerStatus {
    /// The presenter does not list it yet.
    Sending,
    /// The presenter lists it.
    Counted,
    /// The poll closed, or reached its limit of answers, before the presenter listed it.
    Missed,
    /// It is from before a restart and the presenter lacks it. It is sent once the user uses the channel.
    Stored,
}

/// This station's answer to the current poll.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnAnswer {
    /// The votes for each option.
    pub counts: Vec<u32>,
    /// Whether it has arrived.
    pub status: AnswerStatus,
}

/// The counted answer of one station.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StationAnswer {
    /// The display name of the station.
    pub name: Arc<str>,
    /// The votes for each option.
    pub counts: Vec<u32>,
}

/// A poll during which this station presented, with its answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PollRecord {
    /// The poll.
    pub poll: Poll,
    /// The sum of `answers`.
    pub tally: Tally,
    /// The answers, ordered by name.
    pub answers: Vec<StationAnswer>,
}
