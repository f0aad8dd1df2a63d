//! Decoding of a stream that may change between H.264 and AV1 at any keyframe.

use lectern_types::PictureCodec;

use crate::av1::decoder::Av1Decoder;
use crate::h264::decoder::H264Decoder;
use crate::{DecodeError, Picture};

/// One encoded picture.
#[derive(Clone, Debug)]
pub struct AccessUnit {
    /// See [`InputFrame::data`](lectern_types::InputFrame::data).
    pub data: Vec<u8>,
    /// Whether decoding can start with this picture.
    pub is_keyframe: bool,
}

/// Returns the codec of one encoded picture. Annex B begins with a zero byte, and no OBU does.
pub fn identify_codec(data: &[u8]) -> PictureCodec {
    match data.first() {
        None | Some(0) => PictureCodec::H264,
        Some(_) => PictureCodec::Av1,
    }
}

/// Decodes one stream that has no frame reordering. Its codec and size may change at any keyframe.
pub struct VideoDecoder {
    h264: H264Decoder,
    av1: Av1Decoder,
}

impl VideoDecoder {
    /// Creates a decoder. The first frame must be a keyframe.
    pub fn new() -> Result<Self, DecodeError> {
        Ok(Self {
            h264: H264Decoder::new()?,
            av1: Av1Decoder::new()?,
        })
    }

    /// Decodes `data`, which is one H.264 access unit in Annex B format or one AV1 temporal unit.
    pub fn decode(&mut self, data: &[u8]) -> Result<Picture, DecodeError> {
        match identify_codec(data) {
            PictureCodec::H264 => self.h264.decode(data),
            PictureCodec::Av1 => self.av1.decode(data),
        }
    }
}
