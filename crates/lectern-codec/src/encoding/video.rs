//! Encodes camera video with temporal layers at a constant rate.

use lectern_types::InputFrame;

use super::rate_control::RateController;
use crate::{CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// Camera frames per second.
pub(crate) const VIDEO_FRAME_RATE: u32 = 30;
/// Frames from one keyframe to the next: the most whole layer cycles that fit in a second.
const GROUP_LENGTH: u16 = 28;
const TEMPORAL_LAYER_COUNT: u8 = 3;
/// The target as a fraction of the nominal rate. The accepted range is 0.95 to 1.
const RATE_FRACTION: f64 = 0.98;
const INITIAL_QUANTIZER: u8 = 30;

/// The encoder of one camera stream.
pub(crate) struct VideoEncoder {
    encoder: H264Encoder,
    rate_controller: RateController,
    /// The next frame's index in its group, where 0 is the keyframe.
    group_position: u16,
}

impl VideoEncoder {
    pub fn new(size: PictureSize, nominal_kbps: u32) -> Result<Self, CodecError> {
        let frame_bytes =
            f64::from(nominal_kbps) * 125.0 * RATE_FRACTION / f64::from(VIDEO_FRAME_RATE);
        let config = EncoderConfig {
            size,
            frame_rate: VIDEO_FRAME_RATE,
            is_screen_mode: false,
            temporal_layer_count: TEMPORAL_LAYER_COUNT,
        };
        Ok(Self {
            encoder: H264Encoder::new(config)?,
            rate_controller: RateController::new(
                frame_bytes,
                GROUP_LENGTH.into(),
                INITIAL_QUANTIZER,
            ),
            group_position: 0,
        })
    }

    pub fn request_keyframe(&mut self) {
        self.group_position = 0;
    }

    /// Encodes the next picture. The caller sets the frame's timestamps.
    pub fn encode(&mut self, picture: &Picture) -> Result<InputFrame, CodecError> {
        let position = self.group_position;
        let quantizer = self
            .rate_controller
            .get_quantizer()
            .round()
            .clamp(16.0, 51.0) as u8;
        let unit = self.encoder.encode(picture, quantizer, position == 0)?;
        self.rate_controller
            .record_frame(unit.data.len(), quantizer, unit.is_keyframe);
        self.group_position = (position + 1) % GROUP_LENGTH;
        let layers_above = TEMPORAL_LAYER_COUNT - 1 - unit.temporal_layer;
        Ok(InputFrame {
            reference_distance: if unit.is_keyframe {
                0
            } else {
                1 << layers_above
            },
            is_discardable: layers_above == 0,
            data: unit.data.into(),
            ..InputFrame::default()
        })
    }
}
