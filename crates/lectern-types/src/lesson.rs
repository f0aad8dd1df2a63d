//! The names of a lesson's byte logs, and the parts of them that a station captures or receives.
//!
//! `docs/protocol-lesson.md` specifies the logs.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{GrantId, LocalTime};

/// One of the three logs of a turn, in the order of their priority for repair.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Layer {
    /// Audio, shown pages, still screen frames and events.
    #[default]
    Base,
    /// Moving screen frames.
    Screen,
    /// Camera frames.
    Camera,
}

impl Layer {
    /// Every layer, in discriminant order.
    pub const ALL: [Self; 3] = [Self::Base, Self::Screen, Self::Camera];

    /// Returns the name used in the API and in file names.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Base => "base",
            Self::Screen => "screen",
            Self::Camera => "camera",
        }
    }
}

/// What one process sent under one grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TurnId {
    /// The speaker's grant.
    pub grant: GrantId,
    /// The number of times that the grant was resumed after a crash. Each process starts new logs,
    /// so no offset is used twice.
    pub epoch: u16,
}

impl TurnId {
    /// Returns the ID of this turn's log of `layer`.
    pub const fn get_log(self, layer: Layer) -> LogId {
        LogId { turn: self, layer }
    }
}

impl fmt::Display for TurnId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.grant, self.epoch)
    }
}

/// An append-only string of records, which has the same bytes at every station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// The turn.
    pub turn: TurnId,
    /// Which of the turn's logs this is.
    pub layer: Layer,
}

/// How a station obtained a [`LogChunk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkOrigin {
    /// This station appended the bytes to its own log. They may never reach the channel.
    Captured,
    /// The bytes came from the channel, possibly as this station's echo.
    Received {
        /// The capture time of a frame's record on this station's clock. It is `None` for events.
        local_capture_time: Option<LocalTime>,
    },
}

/// Consecutive bytes of a log. Received chunks may repeat and come in any order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogChunk {
    /// The log.
    pub log: LogId,
    /// The offset of the first byte in the log.
    pub offset: u64,
    /// One record, or a part of an event's record that exceeds a packet.
    pub bytes: Bytes,
    /// How this station obtained the bytes.
    pub origin: ChunkOrigin,
}

impl LogChunk {
    /// Returns the offsets of the bytes.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes.len() as u64
    }
}

/// Which bytes of this station's own turn may be delivered by repair. The others are withheld.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clearance {
    /// The turn.
    pub turn: TurnId,
    /// The cleared bytes of each layer, in addition to those of earlier clearances.
    pub ranges: [Range<u64>; Layer::ALL.len()],
    /// Whether the station is in an outage, whose bytes a later clearance decides.
    pub is_in_outage: bool,
    /// Whether withheld bytes may follow a request to mute or release that the station missed.
    pub needs_confirmation: bool,
}

/// A user's decision about this station's part in the repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LessonCommand {
    /// Ends the repair that this station owes for its past turns.
    StopRepair,
    /// Allows the delivery of what this station captured in an outage of its own.
    DeliverKept,
    /// Deletes what this station captured in an outage of its own and has not delivered.
    DiscardKept,
}

/// A station's part in the repair, apart from what it sends as a speaker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairStatus {
    /// Whether the station replays the last day in a free slot.
    pub is_repairer: bool,
    /// Whether it takes a free slot for repair while its user is not speaking.
    pub is_pending: bool,
    /// The seconds for which it would still repair its own lesson if its user stopped speaking now.
    pub owed_s: Option<u32>,
    /// Whether it is in an outage, and keeps what its user has on air for later delivery.
    pub is_keeping: bool,
    /// Whether it has kept something that is delivered only if its user confirms.
    pub needs_confirmation: bool,
}

/// What the protocol passes to the storage and repair of lessons.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LessonInput {
    /// Bytes of a log.
    Chunk(LogChunk),
    /// The state of an own turn's delivery.
    Clearance(Clearance),
    /// A user's decision.
    Command(LessonCommand),
    /// The body of another station's repair packet.
    Packet {
        /// The sender.
        grant: GrantId,
        /// The body, from its type byte on.
        body: Bytes,
    },
}

/// The room in a station's queue of repair packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairDemand {
    /// The number of bodies that the queue takes now.
    pub packet_count: usize,
    /// The longest body that this station's path carries.
    pub max_body_bytes: usize,
    /// Whether this station has the presenter role, and so repairs the turns of all speakers.
    pub is_presenter: bool,
}
