//! The `[[event]]` tables.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use lectern_types::MediaSet;
use serde::{Deserialize, Serialize};

use super::seminar::CONFIRMATION_RATE_HZ;
use super::{
    Disk, GeneratedFile, OutsideInput, PictureSize, ScreenContent, SeminarAction, seconds,
};

/// One `[[event]]` table.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ScenarioEvent {
    /// The earliest time of the action.
    #[serde(rename = "at_s", with = "seconds")]
    pub time: Duration,
    /// The stations that act.
    pub stations: StationSet,
    /// Upper bound of each station's uniform delay after `time`.
    #[serde(rename = "spread_s", with = "seconds")]
    #[serde(skip_serializing_if = "Duration::is_zero")]
    pub spread: Duration,
    /// The action and its keys.
    #[serde(flatten)]
    pub action: Action,
}

/// The direction of a station's link that a fault affects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Link {
    /// Reception.
    Down,
    /// Transmission.
    Up,
    /// Reception and transmission.
    #[default]
    Both,
}

impl Link {
    /// Returns whether reception is affected.
    pub fn includes_downlink(self) -> bool {
        self != Self::Up
    }

    /// Returns whether transmission is affected.
    pub fn includes_uplink(self) -> bool {
        self != Self::Down
    }
}

/// A scripted change to one station's link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkFault {
    /// Drops all traffic, and is logged as a fault.
    Cut(Link),
    /// Drops all traffic, and is logged as weather.
    Fade(Link),
    /// Overrides the random downlink loss with this percentage.
    Loss(f64),
    /// Overrides the capacity of the uplink with this rate in kbit/s.
    SlotRate(u32),
}

/// A user action or a fault, as written in a scenario.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Action {
    /// Requests a slot.
    RequestFloor {
        /// The sources to send.
        media: MediaSet,
        /// A video file that replaces the generated camera.
        camera: Option<PathBuf>,
        /// New screen content.
        screen: Option<ScreenContent>,
        /// Whether the station gets a deck's pages only as they appear.
        is_live: Option<bool>,
        /// The protocol of an outside encoder that supplies the media.
        input: Option<OutsideInput>,
        /// Time from winning the slot until releasing it.
        #[serde(rename = "hold_s", serialize_with = "seconds::serialize_option")]
        hold: Option<Duration>,
    },
    /// Releases the slot or cancels the request.
    ReleaseFloor,
    /// Requests the presenter role.
    RequestPresenter,
    /// Releases the presenter role.
    ReleasePresenter {
        /// Index of the slot holder that receives the role.
        to: Option<usize>,
    },
    /// Changes the shared screen. Omitted keys keep their values.
    SetScreen {
        /// The content.
        screen: Option<ScreenContent>,
        /// The dimensions.
        size: Option<PictureSize>,
        /// Mean time between slide changes.
        slide_s: Option<f64>,
        /// Whether the station gets a deck's pages only as they appear.
        is_live: Option<bool>,
    },
    /// Replaces the camera.
    SetCamera {
        /// A video file.
        camera: PathBuf,
    },
    /// Jumps to a page of the deck.
    ShowPage {
        /// The page, counted from 1.
        page: usize,
    },
    /// Feeds generated pointer positions.
    MovePointer {
        /// Positions per second.
        rate_hz: f64,
        /// Length of the movement.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
    },
    /// Replaces the focus areas with generated ones.
    SetFocus {
        /// Number of areas.
        count: usize,
        /// Length of each label.
        label_bytes: usize,
    },
    /// Replaces the session description with generated text.
    SetDescription {
        /// Length of the text.
        bytes: usize,
    },
    /// Asks a generated question.
    AskQuestion {
        /// Length of the text. 0 raises a hand.
        bytes: usize,
    },
    /// Dismisses or withdraws the oldest question that the station may remove.
    RemoveQuestion,
    /// Sends a generated file to every station.
    SendFile {
        /// The file.
        #[serde(flatten)]
        file: GeneratedFile,
        /// Time on air after the first pass.
        #[serde(rename = "repeat_s", serialize_with = "seconds::serialize_option")]
        repeat: Option<Duration>,
    },
    /// Changes the playout delay of the station's output.
    SetPlayoutDelay {
        /// The audio deadline, counted from capture.
        playout_delay_ms: u32,
    },
    /// Sends SIGKILL.
    Kill {
        /// Time until the station starts again.
        #[serde(rename = "restart_after_s")]
        #[serde(serialize_with = "seconds::serialize_option")]
        restart_after: Option<Duration>,
        /// The state directory of the station's next process.
        #[serde(flatten, serialize_with = "Disk::serialize_key")]
        disk: Disk,
    },
    /// Stops the station as SIGTERM does. Its next process keeps the state directory.
    ShutDown {
        /// Time until the station starts again.
        #[serde(rename = "restart_after_s")]
        #[serde(serialize_with = "seconds::serialize_option")]
        restart_after: Option<Duration>,
    },
    /// Makes the station's next process the first after a boot of its host.
    Reboot,
    /// Steps the wall clock of the station's host.
    StepClock {
        /// The step in seconds, which is negative for a step back.
        step_s: f64,
    },
    /// Copies the station's state directory, for a later `restore_disk`.
    SaveDisk,
    /// Starts the station.
    Start {
        /// Index of the station whose name and source IDs this one copies.
        clone_of: Option<usize>,
        /// Index of the station whose state directory this one copies.
        disk_of: Option<usize>,
    },
    /// Sends SIGSTOP, then SIGCONT.
    Pause {
        /// Time between the signals.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
    },
    /// Drops the station's traffic, as a scripted fault.
    Cut {
        /// Length of the cut.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
        /// The affected direction.
        link: Link,
    },
    /// Drops the station's traffic, as weather: the time counts in the media metrics.
    Fade {
        /// Length of the fade.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
        /// The affected direction.
        link: Link,
    },
    /// Overrides the random loss of the station's downlink.
    SetLoss {
        /// The loss rate.
        loss_percent: f64,
        /// Length of the override.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
    },
    /// Overrides the capacity of the station's uplink. The station is not told.
    SetSlotRate {
        /// The capacity, including IP and UDP headers.
        slot_rate_kbps: u32,
        /// Length of the override.
        #[serde(rename = "duration_s", with = "seconds")]
        duration: Duration,
    },
    /// Chairs the seminar, or responds to the presenter.
    #[serde(untagged)]
    Seminar(SeminarAction),
}

impl Action {
    /// Returns the rate and the duration of an action that repeats.
    pub(super) fn get_repetition(&self) -> Option<(f64, Duration)> {
        match *self {
            Self::MovePointer { rate_hz, duration } => Some((rate_hz, duration)),
            Self::Seminar(SeminarAction::OpenConsole { duration }) => {
                Some((CONFIRMATION_RATE_HZ, duration))
            }
            _ => None,
        }
    }

    /// Returns the value of the `screen` key.
    pub fn screen(&self) -> Option<&ScreenContent> {
        match self {
            Self::RequestFloor { screen, .. } | Self::SetScreen { screen, .. } => screen.as_ref(),
            _ => None,
        }
    }

    /// Returns whether the station's user performs the action, which requires a responsive process.
    pub fn is_user_action(&self) -> bool {
        let is_process_fault = matches!(
            self,
            Self::Kill { .. } | Self::Start { .. } | Self::Pause { .. }
        );
        !is_process_fault && !self.is_host_action() && !self.is_link_fault()
    }

    /// Returns whether the action makes a station that holds no slot transmit.
    pub fn requires_uplink(&self) -> bool {
        matches!(
            self,
            Self::RequestFloor { .. }
                | Self::RequestPresenter
                | Self::AskQuestion { .. }
                | Self::SendFile { .. }
                | Self::Seminar(SeminarAction::AnswerPoll { .. } | SeminarAction::AcceptCall)
        )
    }

    /// Returns whether the action applies to the station's host, whether or not the station runs.
    pub fn is_host_action(&self) -> bool {
        matches!(self, Self::SaveDisk | Self::Reboot | Self::StepClock { .. })
    }

    /// Returns whether only the simulator can perform the action.
    pub fn is_simulated_only(&self) -> bool {
        matches!(
            self,
            Self::ShutDown { .. } | Self::Reboot | Self::StepClock { .. }
        )
    }

    /// Returns whether the action applies to the station's link, whether or not the station runs.
    pub fn is_link_fault(&self) -> bool {
        matches!(
            self,
            Self::Cut { .. } | Self::Fade { .. } | Self::SetLoss { .. } | Self::SetSlotRate { .. }
        )
    }
}

/// Distinct station indices in ascending order, written as `"0-3,7"`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StationSet(Vec<usize>);

impl StationSet {
    /// Parses indices and inclusive ranges, which must be below `station_count`.
    pub fn parse(text: &str, station_count: usize) -> Result<Self, String> {
        let parse_index = |digits: &str| match digits.trim().parse::<usize>() {
            Ok(index) if index < station_count => Ok(index),
            Ok(index) => Err(format!(
                "index {index} is not below station_count = {station_count}"
            )),
            Err(_) => Err(format!(
                "expected indices and ranges such as \"0-3,7\", found {text:?}"
            )),
        };
        let mut is_member = vec![false; station_count];
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last) = (parse_index(first)?, parse_index(last)?);
            if first > last {
                return Err(format!("range {first}-{last} is descending"));
            }
            is_member[first..=last].fill(true);
        }
        Ok((0..station_count)
            .filter(|&index| is_member[index])
            .collect())
    }
}

impl std::ops::Deref for StationSet {
    type Target = [usize];

    fn deref(&self) -> &[usize] {
        &self.0
    }
}

impl FromIterator<usize> for StationSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        let mut indices = Vec::from_iter(indices);
        indices.sort_unstable();
        indices.dedup();
        Self(indices)
    }
}

impl fmt::Display for StationSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges =
            self.chunk_by(|previous, next| previous + 1 == *next)
                .map(|range| match range {
                    [first, .., last] => format!("{first}-{last}"),
                    _ => range[0].to_string(),
                });
        formatter.write_str(&ranges.collect::<Vec<_>>().join(","))
    }
}

impl Serialize for StationSet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
