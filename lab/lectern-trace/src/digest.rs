//! Hashes that stand for media and soft state in the logs.

use lectern_types::Rectangle;
use serde::{Deserialize, Serialize};

/// Returns the hash by which logs identify an encoded frame.
pub fn hash_content(data: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(data) as u32
}

/// The length and hash of a value. An empty value has the default digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The length of the value.
    pub byte_count: u32,
    /// The hash of the value.
    pub hash: u32,
}

impl Digest {
    /// Returns the digest of a description or a question.
    pub fn from_text(text: &str) -> Self {
        Self::from_parts([text])
    }

    /// Returns the digest of a list of focus rectangles.
    pub fn from_rectangles(rectangles: impl IntoIterator<Item = Rectangle>) -> Self {
        let corners = rectangles
            .into_iter()
            .flat_map(|rectangle| [rectangle.top_left, rectangle.bottom_right]);
        Self::from_parts(corners.flat_map(|point| [point.x, point.y].map(u16::to_le_bytes)))
    }

    /// Returns the digest of a list, such as focus labels. It depends on the part boundaries.
    pub fn from_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let (mut byte_count, mut hash) = (0, 0);
        for part in parts {
            byte_count += part.as_ref().len() as u32;
            hash = xxhash_rust::xxh3::xxh3_64_with_seed(part.as_ref(), hash);
        }
        let hash = if byte_count == 0 { 0 } else { hash as u32 };
        Self { byte_count, hash }
    }
}
