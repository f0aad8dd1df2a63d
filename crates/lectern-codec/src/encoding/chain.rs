//! Encodes moving pictures as the reference chains of a profile.

use std::sync::Arc;

use lectern_slide_encoder::find_shift;
use lectern_types::InputFrame;

use super::profile::{Backend, EncodingProfile};
use super::rate_control::convert_to_frame_limit;
use super::statistics::PictureStatistics;
use crate::backend::{Av1Encoder, H264TextEncoder, PictureEncoder};
use crate::{CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// The most frames per second of moving content.
pub(super) const MAX_FRAME_RATE: u32 = 30;
/// A shorter chain continues through a cut, so that flashes and fades cost few keyframes.
const MIN_CUT_CHAIN_LENGTH: u16 = 4;

pub(super) struct ChainEncoder {
    profile: EncodingProfile,
    /// The encoder that made the last frame, and the size of its pictures.
    backend: Option<(PictureSize, Box<dyn PictureEncoder>)>,
    /// The number of frames since the last keyframe, including it.
    chain_length: u16,
    last_picture: Option<(Arc<Picture>, PictureStatistics)>,
}

impl ChainEncoder {
    pub fn new(profile: EncodingProfile) -> Self {
        Self {
            profile,
            backend: None,
            chain_length: 0,
            last_picture: None,
        }
    }

    pub fn get_profile(&self) -> &EncodingProfile {
        &self.profile
    }

    /// Encodes `picture` at the stream's `quantizer`. The first picture of each size is a keyframe,
    /// and so is a cut and the first after an error. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        ceiling_kbps: u32,
        force_keyframe: bool,
    ) -> Result<InputFrame, CodecError> {
        let size = picture.get_size();
        let statistics = PictureStatistics::measure_picture(picture);
        let is_cut = self
            .last_picture
            .replace((picture.clone(), statistics))
            .is_some_and(|(previous, previous_statistics)| {
                statistics.is_cut_from(&previous_statistics)
                    && find_shift(&previous, picture).is_none()
            });
        // A cut costs as much as a keyframe, so it saves the next one.
        let force_keyframe = force_keyframe || is_cut && self.chain_length >= MIN_CUT_CHAIN_LENGTH;
        let (mut backend, chain_index) = match self.backend.take() {
            Some((old_size, backend)) if old_size == size => {
                (backend, if force_keyframe { 0 } else { self.chain_length })
            }
            _ => (self.create_backend(size)?, 0),
        };
        let mut quantizer = quantizer + (self.profile.get_quantizer_offset)(chain_index);
        if let Some(model) = self.profile.keyframe_model
            && (chain_index == 0 || is_cut)
        {
            let target_bytes = convert_to_frame_limit(model.target_size_s, ceiling_kbps);
            let target_quantizer = model.predict_quantizer(statistics.detail, target_bytes);
            quantizer = quantizer.max(target_quantizer.min(*self.profile.policy.quantizers.end()));
        }
        let unit = backend.encode_picture(picture, quantizer, chain_index)?;
        self.backend = Some((size, backend));
        if let Some(model) = &mut self.profile.keyframe_model
            && unit.is_keyframe
        {
            model.record_keyframe(statistics.detail, quantizer, unit.data.len());
        }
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
        let create_h264_config = |max_slice_count| EncoderConfig {
            has_cabac: true,
            slice_count: (size.height / 256).clamp(1, max_slice_count) as u8,
            ..EncoderConfig::new(size, MAX_FRAME_RATE)
        };
        Ok(match self.profile.backend {
            Backend::OpenH264 {
                temporal_layer_count,
                max_slice_count,
            } => Box::new(H264Encoder::new(EncoderConfig {
                temporal_layer_count,
                ..create_h264_config(max_slice_count)
            })?),
            Backend::H264Text => Box::new(H264TextEncoder::new(EncoderConfig {
                is_screen_mode: true,
                ..create_h264_config(4)
            })),
            Backend::Libaom(config) => Box::new(Av1Encoder::new(config, size)?),
        })
    }
}
