//! What the presenter decides for the seminar, and the countdowns that speakers see.

use serde::{Deserialize, Serialize};

use crate::limits::SLOT_COUNT;
use crate::{GrantId, LocalTime, PollId, PollKind, PollPhase, QuestionId, Slot};

/// An action that requires the presenter role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChairCommand {
    /// Asks the station of a queued hand or question to go on air. `None` cancels the call.
    CallOn(Option<QuestionId>),
    /// Asks the holder of a slot to act. `None` cancels the request.
    AskSpeaker(Slot, Option<SpeakerAction>),
    /// Keeps one slot free for questions, or stops doing so.
    ReserveSlot(bool),
    /// Ends the seminar, or starts the next one.
    SetSeminarEnded(bool),
    /// Replaces the current poll with a new, open one.
    OpenPoll {
        /// Whether it is a roll call.
        kind: PollKind,
        /// The question, which may be empty.
        question: String,
        /// The text of each option. A roll call takes none.
        options: Vec<String>,
    },
    /// Moves the current poll to a later phase.
    SetPollPhase(PollId, PollPhase),
    /// Dismisses a question and shows this reply to every station.
    ReplyToQuestion(QuestionId, String),
    /// Dismisses the listed questions that are still queued, or with `None` all of them.
    ClearQuestions(Option<Vec<QuestionId>>),
    /// Restores the questions of the newest dismissal that has not been undone.
    UndoDismissal,
}

/// What a speaker is asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpeakerAction {
    /// Switch the audio source off.
    Mute,
    /// Release the slot.
    Release,
}

/// The random identifier of a request to a speaker and of its countdown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CountdownId(pub u32);

/// Why a countdown exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CountdownCause {
    /// The presenter asked.
    Presenter,
    /// The speaker has no live source, and all slots are held.
    Idle,
}

/// The progress of a countdown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CountdownStatus {
    /// No console has shown it yet.
    Pending,
    /// A console shows it.
    Running,
    /// No console shows it, so the station does not comply.
    NoConsole,
    /// The user declined.
    Declined,
    /// The station did what was asked.
    Complied,
}

impl CountdownStatus {
    /// Returns whether the status can no longer change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Declined | Self::Complied)
    }
}

/// A request that a speaker mutes or releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Countdown {
    /// The identifier.
    pub id: CountdownId,
    /// What the station does when the countdown expires.
    pub action: SpeakerAction,
    /// Why it exists.
    pub cause: CountdownCause,
    /// Its progress.
    pub status: CountdownStatus,
}

/// What a station shows about one speaker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SpeakerState {
    /// The speaker's grant.
    pub grant: GrantId,
    /// Whether the speaker has had no live source for a minute.
    pub is_idle: bool,
    /// Whether the holder has its slot only to send files, and so is no speaker.
    #[serde(default)]
    pub is_file_only: bool,
    /// The speaker's countdown. The presenter keeps the outcome of its last request.
    pub countdown: Option<Countdown>,
}

/// The presenter's decisions, as one station shows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChairView {
    /// The hand or question whose station is asked to go on air.
    pub called_id: Option<QuestionId>,
    /// What the call and the reserved slot mean for this station's floor request.
    pub floor_policy: FloorPolicy,
    /// The state of each slot's holder, by slot index.
    pub speakers: [Option<SpeakerState>; SLOT_COUNT],
    /// This station's newest countdown, which remains after its status is final.
    pub own_countdown: Option<Countdown>,
    /// When `own_countdown` expires, while it runs.
    #[serde(skip)]
    pub own_countdown_end_time: Option<LocalTime>,
    /// The number of questions that [`ChairCommand::UndoDismissal`] would restore.
    pub undo_question_count: usize,
}

/// The facts of the seminar that affect who gets a free slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FloorPolicy {
    /// Whether the presenter calls on this station.
    pub is_called: bool,
    /// Whether the presenter calls on another station.
    pub is_other_called: bool,
    /// Whether one slot is kept free for questions.
    pub is_slot_reserved: bool,
    /// Whether this station lost the presenter role with its slot, within the last 15 minutes and not by its user's release.
    pub is_former_presenter: bool,
}
