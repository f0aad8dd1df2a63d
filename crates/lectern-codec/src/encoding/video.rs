//! Encodes camera video with temporal layers at a constant rate.

use lectern_types::InputFrame;

use super::rate_control::RateController;
use crate::{CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// Camera frames per second.
pub const VIDEO_FRAME_RATE: u32 = 30;
/// Frames from one keyframe to the next, in whole layer cycles. Longer groups lose less video in
/// fades, but a station that joins must get two keyframes within 3 s, because it may lose one.
const GROUP_LENGTH: u16 = 40;
/// OpenH264 quantizes the base layer 4 steps finer than the top layer. These offsets undo part of
/// that, which shrinks the frames that a receiver must recover after a fade.
const KEYFRAME_QUANTIZER_OFFSET: u8 = 6;
const BASE_LAYER_QUANTIZER_OFFSET: u8 = 3;
const TEMPORAL_LAYER_COUNT: u8 = 3;
const BASE_LAYER_DISTANCE: u16 = 1 << (TEMPORAL_LAYER_COUNT - 1);
/// The target as a fraction of the nominal rate. The accepted range is 0.95 to 1.
const RATE_FRACTION: f64 = 0.958;
const INITIAL_QUANTIZER: u8 = 30;

/// The encoder of one camera stream.
pub(crate) struct VideoEncoder {
    encoder: H264Encoder,
    rate_controller: RateController,
    /// The next frame's index in its group, where 0 is the keyframe.
    group_position: u16,
}

fn get_frame_bytes(nominal_kbps: u32) -> f64 {
    f64::from(nominal_kbps) * 125.0 * RATE_FRACTION / f64::from(VIDEO_FRAME_RATE)
}

impl VideoEncoder {
    pub fn new(size: PictureSize, nominal_kbps: u32) -> Result<Self, CodecError> {
        let config = EncoderConfig {
            temporal_layer_count: TEMPORAL_LAYER_COUNT,
            has_cabac: true,
            ..EncoderConfig::new(size, VIDEO_FRAME_RATE)
        };
        Ok(Self {
            encoder: H264Encoder::new(config)?,
            rate_controller: RateController::new(
                get_frame_bytes(nominal_kbps),
                GROUP_LENGTH.into(),
                INITIAL_QUANTIZER,
            ),
            group_position: 0,
        })
    }

    pub fn get_size(&self) -> PictureSize {
        self.encoder.get_config().size
    }

    pub fn set_rate(&mut self, nominal_kbps: u32) {
        self.rate_controller
            .set_frame_bytes(get_frame_bytes(nominal_kbps));
    }

    pub fn request_keyframe(&mut self) {
        self.group_position = 0;
    }

    /// Encodes the next picture. The caller sets the frame's timestamps.
    pub fn encode(&mut self, picture: &Picture) -> Result<InputFrame, CodecError> {
        let position = self.group_position;
        let layer_distance = 1 << (position | BASE_LAYER_DISTANCE).trailing_zeros();
        let reference_distance = position.min(layer_distance);
        let quantizer = self
            .rate_controller
            .get_quantizer()
            .round()
            .clamp(16.0, 45.0) as u8;
        let offset = match (position, layer_distance) {
            (0, _) => KEYFRAME_QUANTIZER_OFFSET,
            (_, BASE_LAYER_DISTANCE) => BASE_LAYER_QUANTIZER_OFFSET,
            _ => 0,
        };
        let unit = self
            .encoder
            .encode(picture, quantizer + offset, position == 0)?;
        self.rate_controller
            .record_frame(unit.data.len(), quantizer, unit.is_keyframe);
        self.group_position = (position + 1) % GROUP_LENGTH;
        Ok(InputFrame {
            reference_distance,
            is_discardable: layer_distance == 1,
            data: unit.data.into(),
            ..InputFrame::default()
        })
    }
}
