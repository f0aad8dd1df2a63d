//! What a station reports about itself.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LinkStats, MediaRates, MediaSet};
use serde::{Deserialize, Serialize};

/// The settings of a station that its clients need.
#[derive(Clone, Debug)]
pub struct StationInfo {
    /// The display name.
    pub name: Arc<str>,
    /// Whether the station has an uplink.
    pub can_transmit: bool,
    /// The media for which an input is configured.
    pub configured_inputs: MediaSet,
    /// The encoded rates that fit the slot.
    pub media_rates: MediaRates,
    /// The audio deadline, counted from capture.
    pub playout_delay: Duration,
}

/// Counters and current faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StationStatus {
    /// The protocol's counters.
    pub link: LinkStats,
    /// Downlink datagrams that this host dropped because the receive buffer was full.
    pub local_drop_count: u64,
    /// The faults that are present now.
    pub problems: Vec<Problem>,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// No datagram arrives on the downlink.
    NothingArriving,
}
