//! The actions with which a presenter chairs and the other users respond.

use std::time::Duration;

use lectern_types::limits::{MAX_POLL_OPTION_COUNT, MAX_REPLY_BYTES, MAX_VOTE_COUNT};
use lectern_types::{
    ChairCommand, Command, Countdown, MediaKind, MediaSet, PollId, PollKind, PollPhase, QuestionId,
    Slot, SpeakerAction,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::content::generate_text;
use super::fields::{Field, Result, Table};
use super::{Refusal, seconds};

/// How often an open console confirms the countdown that it shows.
pub(super) const CONFIRMATION_RATE_HZ: f64 = 2.0;

/// The name and the keys of each [`SeminarAction`].
pub(super) const SEMINAR_ACTION_KEYS: [(&str, &[&str]); 17] = [
    ("call_on", &[]),
    ("accept_call", &[]),
    ("ask_to_mute", &["slot"]),
    ("ask_to_release", &["slot"]),
    ("open_console", &["duration_s"]),
    ("decline_countdown", &[]),
    ("reserve_slot", &[]),
    ("unreserve_slot", &[]),
    ("open_poll", &["option_count"]),
    ("open_roll_call", &[]),
    ("answer_poll", &["vote_count"]),
    ("set_poll_phase", &["phase"]),
    ("reply_to_question", &["bytes"]),
    ("clear_questions", &[]),
    ("undo_dismissal", &[]),
    ("end_seminar", &[]),
    ("start_seminar", &[]),
];

/// An action whose target depends on what the station shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "action", rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum SeminarAction {
    /// Calls on the oldest hand, or else on the oldest question.
    CallOn,
    /// Requests the floor for audio and video, if the station is called.
    AcceptCall,
    /// Asks a speaker to mute.
    AskToMute {
        /// The speaker's slot. `None` selects the first that another station holds.
        slot: Option<Slot>,
    },
    /// Asks a speaker to release its slot.
    AskToRelease {
        /// The speaker's slot. `None` selects the first that another station holds.
        slot: Option<Slot>,
    },
    /// Shows the station's countdowns, as an open console does.
    OpenConsole {
        /// How long the console stays open.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
    },
    /// Declines the open countdown.
    DeclineCountdown,
    /// Keeps one slot free for questions.
    ReserveSlot,
    /// Stops keeping a slot free.
    UnreserveSlot,
    /// Opens a generated poll.
    OpenPoll {
        /// The number of options.
        option_count: usize,
    },
    /// Opens a roll call.
    OpenRollCall,
    /// Answers the current poll.
    AnswerPoll {
        /// The number of votes, each for a random option.
        vote_count: usize,
    },
    /// Closes, publishes or removes the current poll.
    SetPollPhase {
        /// The new phase.
        phase: PollPhase,
    },
    /// Replies to the oldest question with generated text.
    ReplyToQuestion {
        /// Length of the text.
        bytes: usize,
    },
    /// Dismisses every question.
    ClearQuestions,
    /// Restores the questions of the last dismissal.
    UndoDismissal,
    /// Ends the seminar.
    EndSeminar,
    /// Starts the next seminar after an end.
    StartSeminar,
}

/// The part of a station's view from which a [`SeminarAction`] takes its target.
#[derive(Clone, Debug, Default)]
pub struct SeminarView {
    /// The ID of each queued question, with whether it is a raised hand.
    pub questions: Vec<(QuestionId, bool)>,
    /// The ID and the number of options of the current poll.
    pub poll: Option<(PollId, usize)>,
    /// Whether the presenter calls on the station.
    pub is_called: bool,
    /// The station's newest countdown.
    pub countdown: Option<Countdown>,
    /// The first slot that another station holds.
    pub speaker_slot: Option<Slot>,
}

impl SeminarAction {
    /// Reads the keys of the action with `name`, which is one of [`SEMINAR_ACTION_KEYS`].
    pub(super) fn parse(name: &str, table: &mut Table) -> Result<Self> {
        let mut read_count = |key, range, default| {
            let count = table.read_optional(key, |field| field.to_integer(range))?;
            Ok(count.unwrap_or(default))
        };
        Ok(match name {
            "call_on" => Self::CallOn,
            "accept_call" => Self::AcceptCall,
            "ask_to_mute" => Self::AskToMute {
                slot: table.read_optional("slot", Field::deserialize)?,
            },
            "ask_to_release" => Self::AskToRelease {
                slot: table.read_optional("slot", Field::deserialize)?,
            },
            "open_console" => Self::OpenConsole {
                duration: table.read_required("duration_s", Field::to_duration)?,
            },
            "decline_countdown" => Self::DeclineCountdown,
            "reserve_slot" => Self::ReserveSlot,
            "unreserve_slot" => Self::UnreserveSlot,
            "open_poll" => Self::OpenPoll {
                option_count: read_count("option_count", 2..=MAX_POLL_OPTION_COUNT, 4)?,
            },
            "open_roll_call" => Self::OpenRollCall,
            "answer_poll" => Self::AnswerPoll {
                vote_count: read_count("vote_count", 1..=MAX_VOTE_COUNT, 1)?,
            },
            "set_poll_phase" => Self::SetPollPhase {
                phase: table.read_required("phase", Field::deserialize)?,
            },
            "reply_to_question" => Self::ReplyToQuestion {
                bytes: read_count("bytes", 1..=MAX_REPLY_BYTES, 80)?,
            },
            "clear_questions" => Self::ClearQuestions,
            "undo_dismissal" => Self::UndoDismissal,
            "end_seminar" => Self::EndSeminar,
            "start_seminar" => Self::StartSeminar,
            _ => unreachable!("action {name} has keys but no parser"),
        })
    }

    /// Returns the command for a station that shows `view`, with content generated from `seed`.
    /// An open console without a countdown has none.
    pub fn build_command(
        self,
        view: &SeminarView,
        seed: u64,
    ) -> std::result::Result<Option<Command>, Refusal> {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let first_id = view.questions.first().map(|&(id, _)| id);
        let poll = view.poll.ok_or(Refusal::NoTarget("poll"));
        let countdown = view
            .countdown
            .filter(|countdown| !countdown.status.is_final());
        let countdown_id = countdown.map(|countdown| countdown.id);
        let ask_speaker = |slot: Option<Slot>, action| {
            let slot = slot.or(view.speaker_slot);
            slot.map(|slot| ChairCommand::AskSpeaker(slot, Some(action)))
                .ok_or(Refusal::NoTarget("other speaker"))
        };
        let command = match self {
            Self::AcceptCall if view.is_called => {
                let media = MediaSet::from_iter([MediaKind::Audio, MediaKind::Video]);
                return Ok(Some(Command::RequestFloor(media)));
            }
            Self::AcceptCall => return Err(Refusal::NoTarget("call")),
            Self::OpenConsole { .. } => return Ok(countdown_id.map(Command::ConfirmCountdown)),
            Self::DeclineCountdown => {
                let id = countdown_id.ok_or(Refusal::NoTarget("countdown"))?;
                return Ok(Some(Command::DeclineCountdown(id)));
            }
            Self::AnswerPoll { vote_count } => {
                let (id, option_count) = poll?;
                let mut counts = vec![0; option_count];
                (0..vote_count).for_each(|_| counts[rng.random_range(0..option_count)] += 1);
                return Ok(Some(Command::AnswerPoll { id, counts }));
            }
            Self::CallOn => {
                let hand = view.questions.iter().find(|&&(_, is_hand)| is_hand);
                let id = hand.map(|&(id, _)| id).or(first_id);
                ChairCommand::CallOn(Some(id.ok_or(Refusal::NoTarget("question"))?))
            }
            Self::AskToMute { slot } => ask_speaker(slot, SpeakerAction::Mute)?,
            Self::AskToRelease { slot } => ask_speaker(slot, SpeakerAction::Release)?,
            Self::ReserveSlot => ChairCommand::ReserveSlot(true),
            Self::UnreserveSlot => ChairCommand::ReserveSlot(false),
            Self::OpenPoll { option_count } => ChairCommand::OpenPoll {
                kind: PollKind::Poll,
                question: generate_text(rng, 80, usize::MAX),
                options: Vec::from_iter(
                    (1..=option_count).map(|number| format!("Option {number}")),
                ),
            },
            Self::OpenRollCall => ChairCommand::OpenPoll {
                kind: PollKind::RollCall,
                question: String::new(),
                options: Vec::new(),
            },
            Self::SetPollPhase { phase } => ChairCommand::SetPollPhase(poll?.0, phase),
            Self::ReplyToQuestion { bytes } => ChairCommand::ReplyToQuestion(
                first_id.ok_or(Refusal::NoTarget("question"))?,
                generate_text(rng, bytes, usize::MAX),
            ),
            Self::ClearQuestions => ChairCommand::ClearQuestions(None),
            Self::UndoDismissal => ChairCommand::UndoDismissal,
            Self::EndSeminar => ChairCommand::SetSeminarEnded(true),
            Self::StartSeminar => ChairCommand::SetSeminarEnded(false),
        };
        Ok(Some(Command::Chair(command)))
    }
}
