//! Encodes moving pictures as the reference chains of a profile.

use lectern_types::InputFrame;

use super::profile::{Backend, EncodingProfile};
use crate::backend::{Av1Encoder, PictureEncoder};
use crate::{CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// The most frames per second of moving content.
pub(super) const MAX_FRAME_RATE: u32 = 30;

pub(super) struct ChainEncoder {
    profile: EncodingProfile,
    /// The encoder that made the last frame, and the size of its pictures.
    backend: Option<(PictureSize, Box<dyn PictureEncoder>)>,
    /// The number of frames since the last keyframe, including it.
    chain_length: u16,
}

impl ChainEncoder {
    pub fn new(profile: EncodingProfile) -> Self {
        Self {
            profile,
            backend: None,
            chain_length: 0,
        }
    }

    pub fn get_profile(&self) -> &EncodingProfile {
        &self.profile
    }

    /// Encodes `picture` at the stream's `quantizer`. The first picture of each size is a keyframe,
    /// and so is the first after an error. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        picture: &Picture,
        quantizer: f64,
        force_keyframe: bool,
    ) -> Result<InputFrame, CodecError> {
        let size = picture.get_size();
        let (mut backend, chain_index) = match self.backend.take() {
            Some((old_size, backend)) if old_size == size => {
                (backend, if force_keyframe { 0 } else { self.chain_length })
            }
            _ => (self.create_backend(size)?, 0),
        };
        let quantizer = quantizer + (self.profile.get_quantizer_offset)(chain_index);
        let unit = backend.encode_picture(picture, quantizer, chain_index)?;
        self.backend = Some((size, backend));
        let chain_index = if unit.is_keyframe { 0 } else { chain_index };
        self.chain_length = chain_index.wrapping_add(1);
        let base_layer_distance = match self.profile.backend {
            Backend::OpenH264 {
                temporal_layer_count,
                ..
            } => 1 << (temporal_layer_count - 1),
            _ => 1,
        };
        let layer_distance = 1 << (chain_index | base_layer_distance).trailing_zeros();
        Ok(InputFrame {
            reference_distance: chain_index.min(layer_distance),
            is_discardable: layer_distance == 1 && base_layer_distance > 1,
            codec: self.profile.get_codec(),
            data: unit.data.into(),
            ..InputFrame::default()
        })
    }

    fn create_backend(&self, size: PictureSize) -> Result<Box<dyn PictureEncoder>, CodecError> {
        Ok(match self.profile.backend {
            Backend::OpenH264 {
                is_screen_mode,
                temporal_layer_count,
                max_slice_count,
            } => Box::new(H264Encoder::new(EncoderConfig {
                is_screen_mode,
                temporal_layer_count,
                has_cabac: true,
                slice_count: (size.height / 256).clamp(1, max_slice_count) as u8,
                ..EncoderConfig::new(size, MAX_FRAME_RATE)
            })?),
            Backend::Libaom(config) => Box::new(Av1Encoder::new(config, size)?),
        })
    }
}
