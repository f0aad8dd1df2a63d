//! The libraries that compress moving pictures. They decide neither quality nor keyframes.

mod av1;
mod h264;
mod text;

use std::sync::Arc;

pub(crate) use av1::{Av1Config, Av1Encoder};
pub use h264::{EncoderConfig, H264Encoder};
pub(crate) use text::H264TextEncoder;

use crate::{AccessUnit, CodecError, Picture};

/// An encoder of pictures of one size, with no frame reordering and no rate control.
pub(crate) trait PictureEncoder: Send {
    /// Encodes `picture` as frame `chain_index` of its chain, where 0 is the keyframe.
    ///
    /// `quantizer` is on the scale of H.264, from 0 to 51, on which 6 steps double the step size.
    /// The result may be a keyframe at any index. After an error the encoder must be replaced.
    fn encode_picture(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        chain_index: u16,
    ) -> Result<AccessUnit, CodecError>;
}
