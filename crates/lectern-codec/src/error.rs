//! The errors of this crate.

use std::path::PathBuf;

use lectern_picture::DecodeError;
use lectern_types::InvalidValue;

/// A failure to load, encode or decode media.
#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    /// A setting or a descriptor is malformed or out of range.
    #[error(transparent)]
    InvalidValue(#[from] InvalidValue),
    /// A slide directory cannot be listed.
    #[error("cannot read the slide directory {path:?}: {cause}")]
    UnreadableDirectory {
        /// The directory.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// A slide directory has no images.
    #[error("the slide directory {0:?} contains no PNG, JPEG, WebP, GIF, BMP or TIFF file")]
    EmptyDirectory(PathBuf),
    /// An image file is unreadable, damaged or too large.
    #[error("cannot use the image {path:?}: {cause}")]
    Image {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
    /// The AV1, H.264 or Opus encoder failed.
    #[error("encoding failed: {0}")]
    Encode(String),
    /// A frame did not decode to a picture.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}
