//! Scenario files, and their expansion into the steps that the runner and the simulator execute.

mod action;
mod channel;
mod content;
mod deck;
mod disk;
mod fields;
mod file;
mod generated;
mod input;
mod outages;
mod parse;
mod seconds;
mod seminar;
mod step;
mod task;
#[cfg(test)]
mod tests;
mod timeline;
mod video_file;

use std::path::{Path, PathBuf};
use std::time::Duration;

use lectern_types::limits::DEFAULT_PLAYOUT_DELAY;
use serde::Serialize;

pub use action::{Action, Link, LinkFault, ScenarioEvent, StationSet};
pub use channel::{Bounds, ChannelSettings, Collision, Profile};
pub use content::StationSetup;
pub use deck::{DeckCursor, PageTarget};
pub use disk::Disk;
pub use fields::ScenarioError;
pub use file::GeneratedFile;
pub use generated::GeneratedContent;
pub use input::OutsideInput;
pub use lectern_types::{CodecChoice, PictureSize, ScreenContent, ScreenSettings};
pub use outages::{RainOutage, RainOutages};
pub use seminar::{SeminarAction, SeminarView};
pub use step::{Refusal, Step, TimedStep, build_removal_command};
pub use timeline::Timeline;
pub use video_file::find_video_file;

/// Maximum number of stations in a scenario.
pub const MAX_STATION_COUNT: usize = 10_000;

/// One seminar: the stations, the weather, the users' actions and the faults.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Scenario {
    /// Drives losses, fades, generated media and spreads.
    pub seed: u64,
    /// Length of the run.
    #[serde(rename = "duration_s", with = "seconds")]
    pub duration: Duration,
    /// Number of stations.
    pub station_count: usize,
    /// The `[channel]` table, with the profile applied.
    pub channel: ChannelSettings,
    /// The `[stations]` table.
    pub stations: StationSettings,
    /// The events, in file order.
    #[serde(rename = "event", skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<ScenarioEvent>,
}

/// Settings shared by all stations.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StationSettings {
    /// Bound of each station's uniform clock rate error.
    pub clock_drift_ppm: f64,
    /// Bound of each station's uniform wall clock error.
    pub clock_offset_s: f64,
    /// Number of random bits in a source ID.
    pub source_id_bits: u8,
    /// Audio deadline, counted from capture.
    pub playout_delay_ms: u32,
    /// What the stations encode cameras and moving screens as.
    pub codec: CodecChoice,
    /// Index of a station that is observed through an RTP output that transcodes to H.264.
    pub transcoding_station: Option<usize>,
    /// Whether every station records the seminar.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_recording: bool,
    /// The stations that send repair in a free slot.
    #[serde(skip_serializing_if = "<[usize]>::is_empty")]
    pub repairer: StationSet,
    /// The stations that have no uplink.
    #[serde(skip_serializing_if = "<[usize]>::is_empty")]
    pub receive_only: StationSet,
    /// Length to which each station's name is padded.
    pub name_bytes: Option<usize>,
}

impl Default for StationSettings {
    fn default() -> Self {
        Self {
            clock_drift_ppm: 100.0,
            clock_offset_s: 3600.0,
            source_id_bits: 32,
            playout_delay_ms: DEFAULT_PLAYOUT_DELAY.as_millis() as u32,
            codec: CodecChoice::Auto,
            transcoding_station: None,
            is_recording: false,
            repairer: StationSet::default(),
            receive_only: StationSet::default(),
            name_bytes: None,
        }
    }
}

impl StationSettings {
    /// Returns whether the station with `index` has no uplink.
    pub fn is_receive_only(&self, index: usize) -> bool {
        self.receive_only.binary_search(&index).is_ok()
    }

    /// Returns `playout_delay_ms` as a duration.
    pub fn playout_delay(&self) -> Duration {
        Duration::from_millis(self.playout_delay_ms.into())
    }
}

/// A scenario file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The file is missing, unreadable or not UTF-8.
    #[error("cannot read scenario {}", .0.display())]
    Read(PathBuf, #[source] std::io::Error),
    /// The content is invalid.
    #[error("invalid scenario {}", .0.display())]
    Invalid(PathBuf, #[source] ScenarioError),
}

impl Scenario {
    /// Returns a scenario in the `rain` profile with default settings and no events.
    pub fn new(seed: u64, duration: Duration, station_count: usize) -> Self {
        Self {
            seed,
            duration,
            station_count,
            channel: ChannelSettings::default(),
            stations: StationSettings::default(),
            events: Vec::new(),
        }
    }

    /// Parses TOML text without accessing the file system. Paths of decks stay as written.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        parse::parse_scenario(text, None)
    }

    /// Reads a file. Its decks must exist, and become absolute paths.
    pub fn load(path: &Path) -> Result<Self, LoadError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| LoadError::Read(path.into(), error))?;
        parse::parse_scenario(&text, path.parent())
            .map_err(|error| LoadError::Invalid(path.into(), error))
    }

    /// Returns the stations that ever request the floor, ask a question or send a file.
    pub fn find_speakers(&self) -> StationSet {
        let requests = self.events.iter().filter(|event| {
            matches!(
                event.action,
                Action::RequestFloor { .. } | Action::AskQuestion { .. } | Action::SendFile { .. }
            )
        });
        requests
            .flat_map(|event| event.stations.iter().copied())
            .collect()
    }

    /// Returns the stations that ever have a reason to transmit, if only to answer a poll.
    pub fn find_transmitters(&self) -> StationSet {
        let events = self
            .events
            .iter()
            .filter(|event| event.action.requires_uplink());
        (events.flat_map(|event| event.stations.iter().copied()))
            .chain(self.stations.repairer.iter().copied())
            .filter(|&index| !self.stations.is_receive_only(index))
            .collect()
    }

    /// Returns the stations that may ever hold a slot for media, a file or repair.
    pub fn find_slot_holders(&self) -> StationSet {
        let events = self.events.iter().filter(|event| {
            matches!(
                event.action,
                Action::RequestFloor { .. }
                    | Action::SendFile { .. }
                    | Action::Seminar(SeminarAction::AcceptCall)
            )
        });
        events
            .flat_map(|event| event.stations.iter().copied())
            .chain(self.stations.repairer.iter().copied())
            .collect()
    }

    /// Returns TOML text that [`Scenario::parse`] reads back as an equal value.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every scenario field has a TOML representation")
    }
}
