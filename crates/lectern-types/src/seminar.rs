//! Which seminar a station shows, and which one its user can choose to present.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The random identifier of a seminar. It is never 0, which stands for no seminar on air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeminarId(pub u64);

/// The seminar that a station shows: the one that is on air, or else the last that was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeminarStatus {
    /// `None` until a speaker names one, and while a new presenter has yet to settle on one.
    pub id: Option<SeminarId>,
    /// The ID of the draft that such a presenter shows meanwhile.
    pub draft_id: Option<SeminarId>,
    /// Whether a speaker is on air in it.
    pub is_on_air: bool,
    /// Whether a user has ended it.
    pub is_ended: bool,
    /// Whether questions are refused: after the end, until the next seminar or 15 minutes off air.
    pub is_closed: bool,
    /// The newest seminar that is known to have ended: this one, or the one that it follows.
    pub ended_id: Option<SeminarId>,
}

/// The seminar that a user wants to present if no running one is on air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeminarChoice {
    /// A new seminar, which ends the last one.
    New,
    /// A known seminar that has not ended.
    Continue(SeminarId),
}

/// A seminar that a station could continue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownSeminar {
    /// The identifier.
    pub id: SeminarId,
    /// The title, which may be empty.
    pub title: Arc<str>,
    /// The time since the station last heard it.
    pub off_air_duration: Duration,
    /// Whether the station continues it if its user makes no choice.
    pub is_default: bool,
}
