//! Decides the keyframes and the quantizers of camera video.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, PictureCodec};

use super::chain::ChainEncoder;
use super::profile::EncodingProfile;
use super::rate_control::{
    MAX_CHAIN_S, RateController, convert_to_frame_limit, get_quantizer_step,
};
use crate::{CodecError, Picture};

/// Camera frames per second.
pub const VIDEO_FRAME_RATE: u32 = 30;
/// The time by which a keyframe should follow the screen's, so that neither waits for the other.
const KEYFRAME_SEPARATION: Duration = Duration::from_millis(1100);
/// How much one chain grows toward that.
const MAX_CHAIN_EXTENSION: Duration = Duration::from_millis(300);
/// The ceiling that a profile's initial quantizer suits.
const FULL_VIDEO_KBPS: f64 = 1500.0;
/// Below this many bits a second for each pixel, fast motion exceeds the ceiling at any quantizer,
/// so the resolution is halved. That is 180 kbit/s at 1280x720.
const MIN_PIXEL_RATE: f64 = 0.2;
/// With any offset of a profile, this is a codec's coarsest quantizer.
const MAX_QUANTIZER: f64 = 60.0;

/// The encoder of one camera stream.
pub(crate) struct VideoEncoder {
    encoder: ChainEncoder,
    rate_controller: RateController,
    video_kbps: u32,
    /// When a keyframe replaces the chain, or `None` if the next frame does.
    keyframe_time: Option<LocalTime>,
    max_keyframe_time: LocalTime,
    chain_bytes: f64,
}

impl VideoEncoder {
    pub fn new(codec: PictureCodec, video_kbps: u32) -> Self {
        let profile = EncodingProfile::for_camera(codec);
        let mut policy = profile.policy.clone();
        policy.initial_quantizer +=
            get_quantizer_step(FULL_VIDEO_KBPS / f64::from(video_kbps.max(1)));
        let mut rate_controller = RateController::new(policy, video_kbps);
        rate_controller.set_frame_interval(Duration::from_secs(1) / VIDEO_FRAME_RATE);
        Self {
            encoder: ChainEncoder::new(profile),
            rate_controller,
            video_kbps,
            keyframe_time: None,
            max_keyframe_time: LocalTime::default(),
            chain_bytes: 0.0,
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

    /// Postpones a scheduled keyframe that would closely follow another stream's at `time`.
    pub fn avoid_keyframe(&mut self, time: LocalTime) {
        if let Some(keyframe_time) = &mut self.keyframe_time {
            *keyframe_time =
                (time + KEYFRAME_SEPARATION).clamp(*keyframe_time, self.max_keyframe_time);
        }
    }

    /// Encodes the `picture` that was captured at `time`. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        time: LocalTime,
        picture: &Arc<Picture>,
    ) -> Result<InputFrame, CodecError> {
        let size = picture.get_size();
        let picture = if 1000.0 * f64::from(self.video_kbps)
            < MIN_PIXEL_RATE * size.get_pixel_count() as f64
        {
            &Arc::new(picture.resize(size.scale_by(0.5).to_encodable()))
        } else {
            picture
        };
        let max_chain_bytes = convert_to_frame_limit(MAX_CHAIN_S, self.video_kbps);
        let is_keyframe = self
            .keyframe_time
            .is_none_or(|keyframe_time| time >= keyframe_time)
            || self.chain_bytes >= max_chain_bytes;
        let quantizer = self.rate_controller.get_quantizer().min(MAX_QUANTIZER);
        let frame = self
            .encoder
            .encode(picture, quantizer, self.video_kbps, is_keyframe)?;
        self.rate_controller.record_frame(&frame, quantizer);
        if frame.reference_distance == 0 {
            let policy = self.rate_controller.get_policy();
            let keyframe_time = time + policy.chain_duration;
            self.keyframe_time = Some(keyframe_time);
            // A stream at its ceiling recovers from loss only by its keyframes.
            self.max_keyframe_time = keyframe_time
                + policy
                    .equivalent_rate
                    .map_or(Duration::ZERO, |_| MAX_CHAIN_EXTENSION);
            self.chain_bytes = 0.0;
        }
        // Only delta frames correct the quantizer, so an oversized keyframe must not end its chain.
        self.chain_bytes += (frame.data.len() as f64).min(max_chain_bytes / 4.0);
        Ok(frame)
    }
}
