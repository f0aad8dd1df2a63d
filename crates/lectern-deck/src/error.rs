//! The errors of this crate.

use lectern_codec::CodecError;
use serde::{Deserialize, Serialize};

use crate::quotas::{
    MAX_CPU_TIME, MAX_DECK_BYTES, MAX_MEMORY_BYTES, MAX_PAGE_COUNT, MAX_WALL_TIME,
};

/// Why a deck or one of its pages cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum DeckError {
    /// The file is a document of an office suite.
    #[error(
        "it is a PowerPoint, Keynote or other office file, or an archive; export the slides as PDF and open that"
    )]
    OfficeFile,
    /// The file has no known format.
    #[error("it is not a PDF file")]
    UnknownFormat,
    /// The file has no bytes.
    #[error("the file is empty")]
    EmptyFile,
    /// The PDF needs a user password or an unsupported cipher.
    #[error("the PDF is encrypted; save a copy without a password and open that")]
    Encrypted,
    /// The PDF is truncated or malformed in the way described.
    #[error("the PDF is damaged ({0}); export or copy it again")]
    Damaged(String),
    /// The file exceeds [`MAX_DECK_BYTES`].
    #[error("it is larger than the limit of {} MiB", MAX_DECK_BYTES >> 20)]
    TooLarge,
    /// The deck has this many pages, which exceeds [`MAX_PAGE_COUNT`].
    #[error("it has {0} pages, and the limit is {MAX_PAGE_COUNT}")]
    TooManyPages(usize),
    /// The renderer exceeded its memory limit.
    #[error("it is too complex: rendering needs more than {} MiB of memory", MAX_MEMORY_BYTES >> 20)]
    MemoryLimit,
    /// The renderer exceeded its CPU time limit.
    #[error("it is too complex: rendering takes more than {} s", MAX_CPU_TIME.as_secs())]
    CpuTimeLimit,
    /// The renderer was blocked or got no CPU time.
    #[error("rendering did not finish within {} s; the disk or the computer is too busy", MAX_WALL_TIME.as_secs())]
    Timeout,
    /// The renderer could not start or was ended from outside, so another attempt may succeed.
    #[error("the renderer did not run: {0}")]
    Interrupted(String),
    /// [`crate::Canceller::cancel_request`] ended the request.
    #[error("the request was cancelled")]
    Cancelled,
    /// poppler is not installed.
    #[error("the program pdftoppm is missing; install poppler-utils on the station")]
    MissingRenderer,
    /// A failure of the operating system, an image decoder or the encoder.
    #[error("{0}")]
    Other(String),
}

impl From<std::io::Error> for DeckError {
    fn from(error: std::io::Error) -> Self {
        Self::Other(error.to_string())
    }
}

impl From<CodecError> for DeckError {
    fn from(error: CodecError) -> Self {
        Self::Other(error.to_string())
    }
}
