//! The operations that a driver executes on single stations.

use std::path::PathBuf;
use std::time::Duration;

use lectern_types::{
    Command, FocusArea, MediaSet, Point, PresenterStatus, QuestionId, QuestionStatus,
};
use serde::{Deserialize, Serialize};

use super::{GeneratedFile, LinkFault, PageTarget, ScreenSettings, SeminarAction, StationSetup};

/// One operation on one station, with all generated content filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Spawns the process.
    Start(StationSetup),
    /// Sends SIGKILL.
    Kill,
    /// Copies the state directory for [`Disk::Saved`](super::Disk::Saved), whether or not the station runs.
    SaveDisk,
    /// Sends SIGSTOP.
    Pause,
    /// Sends SIGCONT.
    Resume,
    /// Requests a slot for the given sources.
    RequestFloor(MediaSet),
    /// Releases the slot or cancels the request.
    ReleaseFloor,
    /// Requests the presenter role.
    RequestPresenter,
    /// Releases the presenter role or cancels the request.
    ReleasePresenter,
    /// Hands the presenter role to the station with this index, whose slot the driver looks up.
    HandOverPresenter(usize),
    /// Replaces the screen settings.
    SetScreen(ScreenSettings),
    /// Makes a video file the camera.
    SetCamera(PathBuf),
    /// Turns the deck to another page.
    TurnPage(PageTarget),
    /// Moves the pointer.
    SetPointer(Point),
    /// Replaces the focus areas.
    SetFocus(Vec<FocusArea>),
    /// Replaces the session description.
    SetDescription(String),
    /// Asks a question.
    AskQuestion(String),
    /// Removes the question that [`build_removal_command`] selects from the station's view.
    RemoveQuestion,
    /// Sends a file, and repeats it for the given time or the default one.
    SendFile(GeneratedFile, Option<Duration>),
    /// Changes the playout delay.
    SetPlayoutDelay(Duration),
    /// Submits what [`SeminarAction::build_command`] returns for the station's view and this seed.
    Seminar(SeminarAction, u64),
    /// Applies a fault to the link for the given time.
    LinkFault(LinkFault, Duration),
    /// Stops the process as SIGTERM does.
    ShutDown,
    /// Makes the next process the first after a boot.
    Reboot,
    /// Steps the host's wall clock by this number of seconds.
    StepClock(f64),
}

impl Step {
    /// Returns the name of the scenario action that the step belongs to.
    pub fn action_name(&self) -> &'static str {
        match self {
            Self::Start(_) => "start",
            Self::Kill => "kill",
            Self::ShutDown => "shut_down",
            Self::Reboot => "reboot",
            Self::StepClock(_) => "step_clock",
            Self::SaveDisk => "save_disk",
            Self::Pause | Self::Resume => "pause",
            Self::RequestFloor(_) => "request_floor",
            Self::ReleaseFloor => "release_floor",
            Self::RequestPresenter => "request_presenter",
            Self::ReleasePresenter | Self::HandOverPresenter(_) => "release_presenter",
            Self::SetScreen(_) => "set_screen",
            Self::SetCamera(_) => "set_camera",
            Self::TurnPage(_) => "show_page",
            Self::SetPointer(_) => "move_pointer",
            Self::SetFocus(_) => "set_focus",
            Self::SetDescription(_) => "set_description",
            Self::AskQuestion(_) => "ask_question",
            Self::RemoveQuestion => "remove_question",
            Self::SendFile(..) => "send_file",
            Self::SetPlayoutDelay(_) => "set_playout_delay",
            Self::Seminar(action, _) => action.into(),
            Self::LinkFault(LinkFault::Cut(_), _) => "cut",
            Self::LinkFault(LinkFault::Fade(_), _) => "fade",
            Self::LinkFault(LinkFault::Loss(_), _) => "set_loss",
            Self::LinkFault(LinkFault::SlotRate(_), _) => "set_slot_rate",
        }
    }

    /// Returns the step's protocol command. A hand-over or a removal has none until its target is known.
    pub fn to_command(&self) -> Option<Command> {
        Some(match self {
            Self::RequestFloor(media) => Command::RequestFloor(*media),
            Self::ReleaseFloor => Command::ReleaseFloor,
            Self::RequestPresenter => Command::RequestPresenter,
            Self::ReleasePresenter => Command::ReleasePresenter,
            Self::SetPointer(position) => Command::SetPointer {
                position: Some(*position),
                scene: None,
            },
            Self::SetFocus(areas) => Command::SetFocus {
                areas: areas.clone(),
                scene: None,
            },
            Self::SetDescription(text) => Command::SetDescription(text.clone()),
            Self::AskQuestion(text) => Command::AskQuestion(text.clone()),
            Self::SetPlayoutDelay(delay) => Command::SetPlayoutDelay(*delay),
            _ => return None,
        })
    }
}

/// Returns the command of [`Step::RemoveQuestion`]. The presenter dismisses the first of
/// `queued_ids`, and any other station withdraws the first of `own_questions` that is open.
pub fn build_removal_command(
    presenter_status: PresenterStatus,
    mut queued_ids: impl Iterator<Item = QuestionId>,
    mut own_questions: impl Iterator<Item = (QuestionId, QuestionStatus)>,
) -> Result<Command, Refusal> {
    let id = if presenter_status == PresenterStatus::Presenting {
        queued_ids.next()
    } else {
        own_questions.find_map(|(id, status)| (status != QuestionStatus::Dismissed).then_some(id))
    };
    id.map(Command::DismissQuestion).ok_or(Refusal::NoQuestion)
}

/// Why a step does not fit the state of the station's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The step requires a process.
    #[error("the station is not running")]
    NotRunning,
    /// `start` found a process.
    #[error("the station is already running")]
    AlreadyRunning,
    /// `pause` found a paused process.
    #[error("the station is already paused")]
    AlreadyPaused,
    /// The step would make a station of `receive_only` transmit.
    #[error("the station is receive-only")]
    ReceiveOnly,
    /// `remove_question` found no question.
    #[error("the station has no open question that it may remove")]
    NoQuestion,
    /// The station does not show the named target of a [`SeminarAction`].
    #[error("the station shows no {0}")]
    NoTarget(&'static str),
    /// `show_page` found no deck.
    #[error("the station's screen is not a deck")]
    NoDeck,
    /// `show_page` named a page beyond this number of pages.
    #[error("the deck has only {0} pages")]
    NoSuchPage(usize),
}

/// A step that is due.
#[derive(Clone, Debug, PartialEq)]
pub struct TimedStep {
    /// The scheduled time since time 0.
    pub time: Duration,
    /// The station that acts.
    pub station_index: usize,
    /// Index in `Scenario::events` of the event that caused the step.
    pub event_index: usize,
    /// The operation.
    pub step: Step,
    /// If set, the driver lists the step as refused and does not execute it.
    pub refusal: Option<Refusal>,
}
