//! The reasons for which a running station refuses a request.

use lectern_types::CommandError;

/// A refused request. It has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StationError {
    /// The protocol refused the command.
    #[error(transparent)]
    Command(#[from] CommandError),
    /// The command requires an uplink.
    #[error("this station is receive-only: it was started without --uplink")]
    ReceiveOnly,
    /// A setting or a frame is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// An upload exceeds its limit.
    #[error("{0}")]
    TooLarge(String),
    /// No file has the given name or ID.
    #[error("{0}")]
    NotFound(String),
    /// A disk, a thread or a queue cannot take the request now.
    #[error("{0}")]
    Unavailable(String),
    /// The command requires a deck.
    #[error("no deck is open")]
    NoDeck,
    /// An SDP file requires an RTP output.
    #[error("this station was started without --rtp-output")]
    NoRtpOutput,
    /// The command requires a recording.
    #[error("this station was started without --record")]
    NotRecording,
    /// The command does not fit the station's current state.
    #[error("{0}")]
    Inapplicable(&'static str),
    /// The station is shutting down.
    #[error("this station is shutting down")]
    Stopping,
}

impl StationError {
    pub(crate) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::InvalidInput(format!("{cause:#}"))
    }
}
