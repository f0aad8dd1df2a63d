//! Decides the keyframes and the quantizers of camera video.

use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, PictureCodec};

use super::chain::ChainEncoder;
use super::profile::EncodingProfile;
use super::rate_control::{MAX_CHAIN_S, RateController, convert_to_frame_limit};
use crate::{CodecError, Picture};

/// Camera frames per second.
pub const VIDEO_FRAME_RATE: u32 = 30;
const MAX_QUANTIZER: f64 = 51.0;

/// The encoder of one camera stream.
pub(crate) struct VideoEncoder {
    encoder: ChainEncoder,
    rate_controller: RateController,
    video_kbps: u32,
    /// When a keyframe replaces the chain, or `None` if the next frame does.
    keyframe_time: Option<LocalTime>,
    chain_bytes: usize,
}

impl VideoEncoder {
    pub fn new(codec: PictureCodec, video_kbps: u32) -> Self {
        let profile = EncodingProfile::for_camera(codec);
        let mut rate_controller = RateController::new(profile.policy.clone(), video_kbps);
        rate_controller.set_frame_interval(Duration::from_secs(1) / VIDEO_FRAME_RATE);
        Self {
            encoder: ChainEncoder::new(profile),
            rate_controller,
            video_kbps,
            keyframe_time: None,
            chain_bytes: 0,
        }
    }

    pub fn set_rate(&mut self, video_kbps: u32) {
        self.video_kbps = video_kbps;
        self.rate_controller.set_ceiling(video_kbps);
    }

    pub fn set_codec(&mut self, codec: PictureCodec) {
        if codec != self.encoder.get_profile().get_codec() {
            *self = Self::new(codec, self.video_kbps);
        }
    }

    pub fn request_keyframe(&mut self) {
        self.keyframe_time = None;
    }

    /// Encodes the `picture` that was captured at `time`. The caller sets the frame's timestamps.
    pub fn encode(&mut self, time: LocalTime, picture: &Picture) -> Result<InputFrame, CodecError> {
        let is_keyframe = self
            .keyframe_time
            .is_none_or(|keyframe_time| time >= keyframe_time)
            || self.chain_bytes as f64 >= convert_to_frame_limit(MAX_CHAIN_S, self.video_kbps);
        let quantizer = self.rate_controller.get_quantizer().min(MAX_QUANTIZER);
        let frame = self.encoder.encode(picture, quantizer, is_keyframe)?;
        self.rate_controller.record_frame(&frame, quantizer);
        if frame.reference_distance == 0 {
            self.keyframe_time = Some(time + self.rate_controller.get_policy().chain_duration);
            self.chain_bytes = 0;
        }
        self.chain_bytes += frame.data.len();
        Ok(frame)
    }
}
