//! User actions and the reasons for refusing them.

use std::time::Duration;

use crate::limits::PLAYOUT_DELAYS_MS;
use crate::{
    ChairCommand, CountdownId, FocusArea, MediaSet, Point, PollId, QuestionId, SceneId,
    SeminarChoice, Slot,
};

/// An action of a station's user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Requests a slot for the given sources, or changes the sources of the current request or grant.
    RequestFloor(MediaSet),
    /// Releases the slot and the presenter role, or cancels the requests for them.
    ReleaseFloor,
    /// Requests the presenter role. The request waits for a slot and for the role to be free.
    RequestPresenter,
    /// Sets the seminar that the next presenter role takes if no running one is on air.
    ChooseSeminar(SeminarChoice),
    /// Releases the presenter role, or cancels the request.
    ReleasePresenter,
    /// Hands the presenter role to the holder of the given slot.
    HandOverPresenter(Slot),
    /// Moves or hides the pointer.
    SetPointer {
        /// The new position. `None` hides the pointer.
        position: Option<Point>,
        /// The scene that the user saw. `None` selects the newest scene sent.
        scene: Option<SceneId>,
    },
    /// Replaces the focus areas.
    SetFocus {
        /// The new areas.
        areas: Vec<FocusArea>,
        /// The scene that the user saw. `None` selects the newest scene sent.
        scene: Option<SceneId>,
    },
    /// Replaces the session description that this station announces whenever it holds a slot.
    SetDescription(String),
    /// Sends a question to the presenter. Empty text raises a hand.
    AskQuestion(String),
    /// Removes a question from the queue, or cancels an own question that has not arrived.
    DismissQuestion(QuestionId),
    /// Sends this station's answer to the open poll, or replaces its earlier one.
    AnswerPoll {
        /// The poll that the user saw.
        id: PollId,
        /// The votes for each option.
        counts: Vec<u32>,
    },
    /// Tells that a console shows this station's countdown, which runs only while that is repeated.
    ConfirmCountdown(CountdownId),
    /// Declines this station's countdown.
    DeclineCountdown(CountdownId),
    /// Sets the playout delay of this station's output. What it sends keeps the configured delay.
    SetPlayoutDelay(Duration),
    /// An action of the presenter.
    Chair(ChairCommand),
}

/// The reason for refusing a [`Command`]. A refused command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum CommandError {
    /// The command requires the presenter role.
    #[error("this station is not the presenter")]
    NotPresenter,
    /// The target of a hand-over is not another holder.
    #[error("slot {0} is not held by another station")]
    NoSuchHolder(Slot),
    /// No listed question has the given ID.
    #[error("no question has this ID")]
    NoSuchQuestion,
    /// The current poll has another ID, or there is none.
    #[error("this poll is not the current one")]
    NoSuchPoll,
    /// The poll is past the phase that the command requires.
    #[error("this poll is already closed")]
    PollClosed,
    /// This station's open countdown has another ID, or there is none.
    #[error("no open countdown has this ID")]
    NoSuchCountdown,
    /// No dismissal can be undone.
    #[error("there is no dismissal to undo")]
    NothingToUndo,
    /// This station knows no seminar with the given ID.
    #[error("this station knows no seminar with this ID")]
    NoSuchSeminar,
    /// The presenter has ended the seminar.
    #[error("the seminar has ended")]
    SeminarEnded,
    /// A poll, an answer or a reply breaks the given rule.
    #[error("{0}")]
    InvalidValue(&'static str),
    /// A rectangle has a negative width or height.
    #[error("focus area {0} has a negative width or height")]
    InvertedRectangle(usize),
    /// The playout delay is outside [`PLAYOUT_DELAYS_MS`].
    #[error(
        "playout_delay_ms is {}, outside the range {} to {}",
        .0.as_millis(), PLAYOUT_DELAYS_MS.start(), PLAYOUT_DELAYS_MS.end()
    )]
    InvalidPlayoutDelay(Duration),
    /// A text exceeds its limit.
    #[error(
        "{subject} is {excess_character_count} character{} too long for the limit of {max_bytes} bytes",
        if *.excess_character_count == 1 { "" } else { "s" }
    )]
    TextTooLong {
        /// Names the text, such as "the reply".
        subject: String,
        /// The characters at the end of the text that do not fit.
        excess_character_count: usize,
        /// The largest accepted length in UTF-8.
        max_bytes: usize,
    },
    /// A count exceeds its limit.
    #[error("{actual} {quantity} are too many: the limit is {limit}")]
    LimitExceeded {
        /// What is counted, in the plural.
        quantity: &'static str,
        /// The refused value.
        actual: usize,
        /// The largest accepted value.
        limit: usize,
    },
}

/// Refuses a user's `text` if it is longer than `max_bytes`. `subject` names it in the error.
pub fn check_text_length(
    subject: impl ToString,
    text: &str,
    max_bytes: usize,
) -> Result<(), CommandError> {
    if text.len() <= max_bytes {
        return Ok(());
    }
    let characters = text.char_indices();
    Err(CommandError::TextTooLong {
        subject: subject.to_string(),
        excess_character_count: characters
            .filter(|(index, character)| index + character.len_utf8() > max_bytes)
            .count(),
        max_bytes,
    })
}
