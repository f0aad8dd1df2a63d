//! The errors of this crate.

use std::path::PathBuf;

/// A failure to load, generate, encode or decode media.
#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    /// A setting or a descriptor is malformed or out of range.
    #[error("invalid {name} {value:?}: expected {expected}")]
    InvalidValue {
        /// The name of the setting.
        name: &'static str,
        /// The rejected value.
        value: String,
        /// The accepted values.
        expected: &'static str,
    },
    /// A slide directory cannot be listed.
    #[error("cannot read the slide directory {path:?}: {cause}")]
    UnreadableDirectory {
        /// The directory.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// A slide directory has no images.
    #[error("the slide directory {0:?} contains no PNG or JPEG file")]
    EmptyDirectory(PathBuf),
    /// An image file cannot be read or written.
    #[error("cannot use the image {path:?}: {cause}")]
    Image {
        /// The file.
        path: PathBuf,
        /// The image library's error.
        cause: image::ImageError,
    },
    /// The H.264 or Opus encoder failed.
    #[error("encoding failed: {0}")]
    Encode(String),
    /// An H.264 access unit did not decode to a picture.
    #[error("H.264 decoding failed: {0}")]
    Decode(String),
}

impl CodecError {
    pub(crate) fn invalid_value(
        name: &'static str,
        value: impl ToString,
        expected: &'static str,
    ) -> Self {
        Self::InvalidValue {
            name,
            value: value.to_string(),
            expected,
        }
    }
}
