//! The codec IDs of media streams.

use lectern_types::PictureCodec;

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
    /// One AV1 temporal unit per frame.
    pub const AV1: Self = Self(4);

    /// Returns the picture codec with this ID, if there is one.
    pub fn to_picture_codec(self) -> Option<PictureCodec> {
        match self {
            Self::H264 => Some(PictureCodec::H264),
            Self::AV1 => Some(PictureCodec::Av1),
            _ => None,
        }
    }
}

impl From<PictureCodec> for Codec {
    fn from(codec: PictureCodec) -> Self {
        match codec {
            PictureCodec::H264 => Self::H264,
            PictureCodec::Av1 => Self::AV1,
        }
    }
}
