//! The demo's stations and the actions of their simulated users.

use std::f64::consts::TAU;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lectern_console::api::StateResponse;
use lectern_generator::{DeckKind, create_deck};
use lectern_picture::PictureSize;
use lectern_trace::scenario::ScreenSettings;
use lectern_types::{
    ChairCommand, Command, MAX_COORDINATE, MediaKind, MediaSet, Point, PollKind, PresenterStatus,
    ScreenContent,
};

const DESCRIPTION: &str = "Demo seminar\nNamur lectures with generated audio and video, from a PDF file. \
    Every packet crosses an emulated satellite channel with 270 ms of delay, 1% to 5% loss and rain fades.";
const QUESTION: &str =
    "How does a station that joins late get the current slide without asking for it?";
const POLL_QUESTION: &str = "How often does rain interrupt your campus?";
const POLL_OPTIONS: [&str; 3] = ["Every week", "A few times a year", "Never"];
const PAGE_COUNT: usize = 20;
const PAGE_INTERVAL_S: f64 = 10.0;
/// The pointer draws one ellipse per period, and is otherwise left to the real user.
const GESTURE_PERIOD_S: f64 = 10.0;
const GESTURE_DURATION_S: f64 = 3.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Lecturer,
    Asker,
    Panelist,
    Listener,
}

pub struct Campus {
    pub name: &'static str,
    pub role: Role,
}

pub const CAMPUSES: [Campus; 4] = [
    Campus {
        name: "Namur",
        role: Role::Lecturer,
    },
    Campus {
        name: "Liège",
        role: Role::Listener,
    },
    Campus {
        name: "Arlon",
        role: Role::Asker,
    },
    Campus {
        name: "Tournai",
        role: Role::Panelist,
    },
];

/// Writes the lecturer's PDF file into `directory`, and returns the screen settings that show it.
pub fn write_deck(directory: &Path) -> Result<ScreenSettings> {
    let path = directory.join("Demo slides.pdf");
    std::fs::write(&path, create_deck(DeckKind::Ordinary, 0, PAGE_COUNT))?;
    Ok(ScreenSettings {
        screen: ScreenContent::Directory(path),
        size: PictureSize::FULL_HD,
        slide_s: PAGE_INTERVAL_S,
        is_live: false,
    })
}

/// One action of a simulated user, which waits until the station's state allows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    SetDescription,
    RequestAllMedia,
    RequestPresenter,
    OpenPoll,
    AskQuestion,
    /// Goes on air with only the camera, so that the lecturer remains the only voice.
    JoinPanel,
    AnswerPoll {
        option_index: usize,
    },
}

impl Step {
    /// Returns whether the step is repeated after a restart. The other stations keep the rest.
    pub fn is_repeated_after_restart(self) -> bool {
        !matches!(
            self,
            Self::OpenPoll | Self::AskQuestion | Self::AnswerPoll { .. }
        )
    }

    /// Returns the step's command, or `None` while `state` does not allow it.
    pub fn build_command(self, state: &StateResponse) -> Option<Command> {
        match self {
            Self::SetDescription => Some(Command::SetDescription(DESCRIPTION.into())),
            Self::RequestAllMedia => Some(Command::RequestFloor(MediaSet::ALL)),
            Self::RequestPresenter => Some(Command::RequestPresenter),
            Self::OpenPoll => (state.own.presenter == PresenterStatus::Presenting).then(|| {
                Command::Chair(ChairCommand::OpenPoll {
                    kind: PollKind::Poll,
                    question: POLL_QUESTION.into(),
                    options: POLL_OPTIONS.map(String::from).into(),
                })
            }),
            Self::AskQuestion => Some(Command::AskQuestion(QUESTION.into())),
            Self::JoinPanel => (state.presenter.is_some())
                .then(|| Command::RequestFloor(MediaSet::from_iter([MediaKind::Video]))),
            Self::AnswerPoll { option_index } => {
                let poll = state.poll.as_ref()?;
                let indexes = 0..poll.options.len();
                Some(Command::AnswerPoll {
                    id: poll.id.0,
                    counts: indexes
                        .map(|index| (index == option_index).into())
                        .collect(),
                })
            }
        }
    }
}

impl Role {
    /// Returns the user's actions in order.
    pub fn list_steps(self) -> &'static [Step] {
        match self {
            Self::Lecturer => &[
                Step::SetDescription,
                Step::RequestAllMedia,
                Step::RequestPresenter,
                Step::OpenPoll,
            ],
            Self::Asker => &[
                Step::AskQuestion,
                Step::JoinPanel,
                Step::AnswerPoll { option_index: 0 },
            ],
            Self::Panelist => &[Step::JoinPanel, Step::AnswerPoll { option_index: 1 }],
            Self::Listener => &[],
        }
    }

    /// Returns the pointer movement, if any, at `elapsed` since the demo started.
    pub fn generate_pointer_command(self, elapsed: Duration) -> Option<Command> {
        let phase = elapsed.as_secs_f64() % GESTURE_PERIOD_S / GESTURE_DURATION_S;
        let (sine, cosine) = (TAU * phase).sin_cos();
        let [x, y] = [0.35 + 0.2 * cosine, 0.45 + 0.15 * sine]
            .map(|fraction| (fraction * f64::from(MAX_COORDINATE)) as u16);
        (self == Self::Lecturer && phase <= 1.0).then_some(Command::SetPointer {
            position: Some(Point { x, y }),
            scene: None,
        })
    }
}
