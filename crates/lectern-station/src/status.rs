//! What a station reports about itself.

use std::sync::Arc;

use lectern_record::RecordingStatus;
use lectern_types::{LinkStats, MediaKind, MediaRates, MediaSet, SceneId};
use serde::{Deserialize, Serialize};

use crate::LessonProgress;

/// The newest picture that a station has sent as its screen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentScreen {
    /// The scene to which a pointer or a focus area on that picture refers.
    pub scene: SceneId,
    /// Its page, counted from 1, if it is a deck's.
    pub page: Option<usize>,
}

/// The settings of a station that its clients need.
#[derive(Clone, Debug)]
pub struct StationInfo {
    /// The display name.
    pub name: Arc<str>,
    /// Whether the station has an uplink.
    pub can_transmit: bool,
    /// The media for which an input is configured.
    pub configured_inputs: MediaSet,
}

/// Counters and current faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StationStatus {
    /// The protocol's counters.
    pub link: LinkStats,
    /// The encoded rates that fit the slot's current capacity.
    #[serde(default)]
    pub media_rates: MediaRates,
    /// Downlink datagrams that this host dropped because the receive buffer was full.
    pub local_drop_count: u64,
    /// The recorder's counters, if the station records.
    pub recording: Option<RecordingStats>,
    /// Whether a station is sending repair, which shows that it records every speaker.
    #[serde(default)]
    pub is_lesson_repaired: bool,
    /// The faults that are present now.
    pub problems: Vec<Problem>,
}

/// The counters of a station that records.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecordingStats {
    /// Bytes written to the logs and the Matroska files.
    pub written_bytes: u64,
    /// Frames that were not recorded because the disk was too slow or failed.
    pub dropped_frame_count: u64,
    /// The age of the oldest frame that is not yet synchronized to the disk.
    pub backlog_ms: u64,
    /// What is missing, and how far its repair is.
    #[serde(flatten)]
    pub lesson: LessonProgress,
}

impl RecordingStats {
    pub(crate) fn new(status: RecordingStatus, lesson: LessonProgress) -> Self {
        Self {
            lesson,
            written_bytes: status.written_bytes,
            dropped_frame_count: status.dropped_frame_count,
            backlog_ms: status.backlog.as_millis() as u64,
        }
    }
}

/// A fault that an operator can act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// The class of the fault.
    pub kind: ProblemKind,
    /// The cause and the remedy.
    pub message: String,
}

/// The classes of [`Problem`].
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProblemKind {
    /// No datagram arrives on the downlink.
    NothingArriving,
    /// Packets fail authentication.
    WrongKey,
    /// Packets have the format version of a later release.
    NewerFormatVersion,
    /// Packets have the format version of an earlier release.
    OlderFormatVersion,
    /// Datagrams arrive that are not Lectern packets.
    ForeignTraffic,
    /// This station's packets do not come back.
    NoEcho,
    /// Another station sends in this station's slot.
    Collisions,
    /// The downlink's receive buffer overflows.
    LocalDrops,
    /// The playout delay is too short for the channel, so audio is dropped.
    PlayoutDelay,
    /// The slot carries less than the configured rate, so video and the screen are reduced.
    SlotRate,
    /// The link's interface or route is gone, or the sockets cannot be opened on its replacement.
    Interface,
    /// Sending on the uplink fails.
    Uplink,
    /// Sending to the RTP output fails.
    RtpOutput,
    /// Converting AV1 to H.264 fails, or is too slow for every picture.
    Transcoding,
    /// The audio input is silent or refused.
    AudioInput,
    /// The video input is silent or refused.
    VideoInput,
    /// The screen input is silent or refused.
    ScreenInput,
    /// The key file could not be read again.
    KeyFile,
    /// The recording directory cannot be written, or its disk is too slow.
    Recording,
    /// A received file cannot be stored.
    Files,
    /// The state directory cannot be read or written, or its disk does not respond.
    StateDirectory,
    /// A file of the state directory was damaged, and has been ignored.
    DamagedState,
    /// The classroom's generated certificate cannot be read or stored.
    Classroom,
    /// The trace file cannot be written.
    TraceFile,
}

impl ProblemKind {
    pub(crate) fn from_input(kind: MediaKind) -> Self {
        match kind {
            MediaKind::Audio => Self::AudioInput,
            MediaKind::Video => Self::VideoInput,
            MediaKind::Screen => Self::ScreenInput,
        }
    }
}
