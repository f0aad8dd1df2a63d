//! The reference chain of one stream, with which a new file begins.

use lectern_types::{MediaKind, OutputFrame, PictureCodec};

use crate::bitstream::read_picture_format;

/// About 2 min of a moving screen without a keyframe.
const MAX_CHAIN_BYTES: usize = 32 << 20;

/// The reason why a stream cannot be recorded until its next keyframe.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ChainError {
    #[error("its keyframes have no valid H.264 SPS and PPS, or AV1 sequence header")]
    InvalidKeyframe,
    #[error("its keyframes are more than {} MiB apart", MAX_CHAIN_BYTES >> 20)]
    TooLong,
}

/// The frames of a stream from its last keyframe on.
#[derive(Clone, Default)]
pub(crate) struct Chain {
    pub frames: Vec<OutputFrame>,
    byte_count: usize,
    error: Option<ChainError>,
}

impl Chain {
    pub(crate) fn get_codec(&self) -> Option<PictureCodec> {
        self.frames.first().map(|keyframe| keyframe.codec)
    }

    /// Adds `frame`. Returns `false` if a frame that it needs never reached the recorder.
    pub(crate) fn append_frame(&mut self, frame: &OutputFrame) -> Result<bool, ChainError> {
        if frame.reference_distance == 0 {
            self.frames.clear();
            self.byte_count = 0;
            let is_valid =
                frame.kind == MediaKind::Audio || read_picture_format(&frame.data).is_some();
            self.error = (!is_valid).then_some(ChainError::InvalidKeyframe);
        } else if self.byte_count > MAX_CHAIN_BYTES {
            self.error = Some(ChainError::TooLong);
        }
        if let Some(error) = self.error {
            return Err(error);
        }
        let reference_index = frame.index.0.wrapping_sub(frame.reference_distance.into());
        let is_decodable = frame.reference_distance == 0
            || self
                .frames
                .iter()
                .rev()
                .any(|earlier| earlier.index.0 == reference_index);
        if is_decodable {
            self.byte_count += frame.data.len() + size_of::<OutputFrame>();
            self.frames.push(frame.clone());
        }
        Ok(is_decodable)
    }
}
