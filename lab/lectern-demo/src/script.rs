//! The demo's stations and the actions of their simulated users.

use std::f64::consts::TAU;
use std::time::Duration;

use anyhow::Result;
use lectern_harness::StationClient;
use lectern_types::{Command, MAX_COORDINATE, MediaSet, Point};

const DESCRIPTION: &str = "Demo seminar\nNamur lectures with generated audio, video and slides. \
    Every packet crosses an emulated satellite channel with 270 ms of delay, 1% to 5% loss and rain fades.";
const QUESTION: &str =
    "How does a station that joins late get the current slide without asking for it?";
/// The pointer draws one ellipse per period, and is otherwise left to the real user.
const GESTURE_PERIOD_S: f64 = 10.0;
const GESTURE_DURATION_S: f64 = 3.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Lecturer,
    Asker,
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
        role: Role::Listener,
    },
];

impl Role {
    /// Performs the user's actions on a newly started station.
    pub fn submit_initial_commands(self, client: &StationClient) -> Result<()> {
        let commands = match self {
            Self::Lecturer => vec![
                Command::SetDescription(DESCRIPTION.into()),
                Command::RequestFloor(MediaSet::ALL),
                Command::RequestPresenter,
            ],
            Self::Asker => vec![Command::AskQuestion(QUESTION.into())],
            Self::Listener => Vec::new(),
        };
        commands
            .iter()
            .try_for_each(|command| client.submit_command(command))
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
