//! The errors of this crate.

use std::io;
use std::path::PathBuf;

/// A reason for which a [`Location`](crate::Location) cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum IngestError {
    /// The text of a location is malformed.
    #[error("expected {0}")]
    Syntax(&'static str),
    /// The address of a `udp://` location is malformed.
    #[error(transparent)]
    Address(#[from] lectern_net::AddressError),
    /// ffmpeg is not on the `PATH`.
    #[error("this input needs the program ffmpeg, which is not installed (apt install ffmpeg)")]
    MissingFfmpeg,
    /// A process, a pipe or a thread cannot be created.
    #[error("cannot run ffmpeg: {0}")]
    Spawn(#[from] io::Error),
    /// A port is in use, or its address is not this host's.
    #[error("cannot listen on {0}: {1}")]
    Bind(String, io::Error),
    /// A media file cannot be opened.
    #[error(
        "cannot read the media file {0:?}: {1}; a stream or a device is written like udp://IP:PORT, alsa:default or /dev/video0"
    )]
    UnreadableFile(PathBuf, io::Error),
    /// A file is not media, or lacks the required stream.
    #[error("cannot use {0:?} as a media file: {1}")]
    InvalidFile(PathBuf, String),
    /// A sound server has no source of that name.
    #[error("{0} is not plugged in, or has another name (pactl list short sources)")]
    MissingDevice(String),
    /// A device does not supply the requested medium.
    #[error("{0} has no {1}")]
    MissingMedium(String, &'static str),
}

impl From<IngestError> for String {
    fn from(error: IngestError) -> Self {
        error.to_string()
    }
}
