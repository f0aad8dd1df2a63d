//! The reasons why a listing or an export fails.

use std::io;
use std::path::{Path, PathBuf};

/// A listing or an export that failed. No output file was written.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The directory or a recording cannot be read.
    #[error("cannot read {0:?}")]
    Read(PathBuf, #[source] io::Error),
    /// The output or a temporary file beside it cannot be written.
    #[error("cannot write {0:?}")]
    Write(PathBuf, #[source] io::Error),
    /// The output exists and may not be replaced.
    #[error("{0:?} already exists")]
    OutputExists(PathBuf),
    /// The name of the output could be that of a recording, or would mislead a player.
    #[error("the output {0:?} must be a file whose name ends in .mp4")]
    InvalidOutput(PathBuf),
    /// ffmpeg is missing or cannot be started.
    #[error("cannot run ffmpeg, which an export needs (on Debian or Ubuntu: apt install ffmpeg)")]
    Spawn(#[source] io::Error),
    /// ffmpeg reported an error.
    #[error("ffmpeg failed: {0}")]
    Ffmpeg(String),
    /// A signal ended ffmpeg, as when the system is out of memory.
    #[error("ffmpeg was killed ({0}); check that the computer has enough free memory")]
    FfmpegKilled(std::process::ExitStatus),
    /// A thread cannot be started, or has panicked.
    #[error("the export thread failed: {0}")]
    Thread(String),
    /// The disk has too little room for a video beside a station's recordings.
    #[error(
        "the disk of {0:?} is too full for the video: an export leaves {1} MB free for recording"
    )]
    DiskFull(PathBuf, u64),
    /// A video would lack the rest of the seminar.
    #[error("the seminar is still being recorded")]
    StillRecording,
    /// An archive exports one seminar at a time.
    #[error("the video of another seminar, {0}, is being made; wait for it or cancel it")]
    Busy(String),
    /// The worker process cannot be started.
    #[error("cannot start the export process")]
    Worker(#[source] io::Error),
    /// The job was cancelled.
    #[error("the export was cancelled")]
    Cancelled,
}

pub(crate) type Result<T> = std::result::Result<T, ExportError>;

impl ExportError {
    pub(crate) fn from_read(path: &Path) -> impl Fn(io::Error) -> Self {
        |error| Self::Read(path.into(), error)
    }

    pub(crate) fn from_write(path: &Path) -> impl Fn(io::Error) -> Self {
        |error| Self::Write(path.into(), error)
    }
}
