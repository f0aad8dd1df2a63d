//! The codec IDs of media streams.

/// The encoding of a stream's frames. A receiver skips the frames of a codec that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Codec(pub u8);

impl Codec {
    /// One Opus packet (RFC 6716) per frame.
    pub const OPUS: Self = Self(1);
    /// One H.264 access unit in Annex B format per frame.
    pub const H264: Self = Self(2);
    /// A [`super::PageTurn`], which stands for an H.264 keyframe that is sent as an object.
    pub const PAGE_TURN: Self = Self(3);
}
