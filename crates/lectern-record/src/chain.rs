//! Selects the pictures of one stream whose reference chain is whole.

use lectern_types::{FrameIndex, OutputFrame};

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

/// The decodable frames of a stream from its last keyframe on.
#[derive(Default)]
pub(crate) struct Chain {
    indices: Vec<FrameIndex>,
    /// A new file begins with these frames, so their size is limited.
    byte_count: usize,
    error: Option<ChainError>,
}

impl Chain {
    /// Returns whether `index` follows the last decodable frame.
    pub(crate) fn is_newer(&self, index: FrameIndex) -> bool {
        (self.indices.last()).is_none_or(|last| index.0.wrapping_sub(last.0) as i32 > 0)
    }

    /// Adds `frame`. Returns `false` if a frame that it needs is missing.
    pub(crate) fn append_frame(&mut self, frame: &OutputFrame) -> Result<bool, ChainError> {
        if frame.reference_distance == 0 {
            self.indices.clear();
            self.byte_count = 0;
            let is_valid = read_picture_format(&frame.data).is_some();
            self.error = (!is_valid).then_some(ChainError::InvalidKeyframe);
        } else if self.byte_count > MAX_CHAIN_BYTES {
            self.error = Some(ChainError::TooLong);
        }
        if let Some(error) = self.error {
            return Err(error);
        }
        let reference_index = frame.index.0.wrapping_sub(frame.reference_distance.into());
        let is_decodable = frame.reference_distance == 0
            || (self.indices.iter().rev()).any(|earlier| earlier.0 == reference_index);
        if is_decodable {
            self.byte_count += frame.data.len() + size_of::<OutputFrame>();
            self.indices.push(frame.index);
        }
        Ok(is_decodable)
    }
}
