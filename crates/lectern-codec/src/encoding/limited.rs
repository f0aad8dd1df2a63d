//! Encodes one screen picture in a given mode, at the quantizer and resolution that fit its limits.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{ContentClass, InputFrame, PictureCodec};

use super::ScreenMode;
use super::chain::ChainEncoder;
use super::profile::{EncodingProfile, RatePolicy};
use super::rate_control::{RateController, get_quantizer_step};
use super::sharp::COARSEST_QUANTIZER;
use super::still::{Oversized, PendingFrame, QualityLimit, StillEncoder};
use crate::{AccessUnit, CodecError, Picture, PictureSize};

/// The size, in seconds at the screen rate, up to which a still picture of low PSNR gets a
/// quantizer finer than the usual finest.
const MAX_REFINED_FRAME_S: f64 = 0.25;
/// Palettes keep text legible at any quantizer.
const COARSEST_AV1_QUANTIZER: u8 = 51;
const MAX_HALVING_COUNT: u8 = 8;

/// What the next frame must be.
#[derive(Clone, Copy)]
pub(super) struct FrameRequest {
    pub pending: PendingFrame,
    pub max_bytes: f64,
    /// The room that is left in the chain.
    pub max_delta_bytes: f64,
    /// The mean time between the frames of moving content.
    pub frame_interval: Duration,
}

pub(super) struct LimitedEncoder {
    screen_kbps: u32,
    mode: ScreenMode,
    /// The codec of moving content.
    codec: PictureCodec,
    /// `None` in still mode. Its frames discard the reference picture of `still_encoder`.
    motion_encoder: Option<ChainEncoder>,
    still_encoder: StillEncoder,
    rate_controller: RateController,
    /// How many times the resolution is halved before encoding.
    halving_count: u8,
}

impl LimitedEncoder {
    pub fn new(screen_kbps: u32) -> Self {
        Self {
            screen_kbps,
            mode: ScreenMode::Still,
            codec: PictureCodec::default(),
            motion_encoder: None,
            still_encoder: StillEncoder::default(),
            rate_controller: RateController::new(RatePolicy::STILL, screen_kbps),
            halving_count: 0,
        }
    }

    pub fn get_mode(&self) -> ScreenMode {
        self.mode
    }

    pub fn get_chain_duration(&self) -> Duration {
        self.rate_controller.get_chain_duration()
    }

    pub fn is_av1_text(&self) -> bool {
        self.mode == ScreenMode::Scrolling && self.codec == PictureCodec::Av1
    }

    /// Returns whether the last frame is moving text that is good enough to stay during a pause.
    pub fn can_pause(&self) -> bool {
        self.is_av1_text() && self.halving_count == 0 && self.rate_controller.has_full_quality()
    }

    /// Replaces the encoder of moving content, and starts the choice of quantizer and resolution again.
    pub fn set_mode(&mut self, mode: ScreenMode) {
        self.mode = mode;
        self.motion_encoder = EncodingProfile::for_screen(mode, self.codec).map(ChainEncoder::new);
        self.set_halving_count(0);
    }

    pub fn set_codec(&mut self, codec: PictureCodec) {
        if std::mem::replace(&mut self.codec, codec) != codec {
            self.set_mode(self.mode);
        }
    }

    /// Starts the choice of quantizer and resolution again.
    pub fn set_rate(&mut self, screen_kbps: u32) {
        self.screen_kbps = screen_kbps;
        self.set_halving_count(0);
    }

    /// Does the work for the next still frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        self.still_encoder.prepare_reference()
    }

    /// Enters still mode, and encodes `picture` as a keyframe of a deck's quality.
    pub fn sharpen_picture(&mut self, picture: &Picture) -> InputFrame {
        self.set_mode(ScreenMode::Still);
        create_still_frame(
            self.still_encoder
                .sharpen_picture(picture, self.screen_kbps),
        )
    }

    /// Encodes `picture` repeatedly, more coarsely each time, until it fits `request`. Every retry
    /// is a keyframe, because the rejected frame is never sent.
    pub fn encode(
        &mut self,
        picture: &Arc<Picture>,
        mut request: FrameRequest,
    ) -> Result<InputFrame, CodecError> {
        if self.mode == ScreenMode::Still {
            self.set_halving_count(0);
        } else if self.is_resolution_too_high(picture.get_size()) {
            self.set_halving_count(self.halving_count + 1);
        }
        let mut quantizer = self.choose_quantizer(request);
        loop {
            let step = match self.encode_once(picture, quantizer, request) {
                // Another sample is cheap, so this step need not suffice.
                Ok(Err(Oversized { min_bytes })) => {
                    get_quantizer_step(min_bytes / request.max_bytes)
                }
                Ok(Ok(frame)) => {
                    let byte_count = frame.data.len() as f64;
                    if byte_count <= request.max_bytes
                        && (frame.reference_distance == 0 || byte_count <= request.max_delta_bytes)
                    {
                        self.rate_controller.record_frame(&frame, quantizer);
                        return Ok(frame);
                    }
                    // Keyframes of text shrink more slowly than the model predicts, hence the factor.
                    1.6 * get_quantizer_step(byte_count / request.max_bytes)
                }
                // OpenH264 fails when incompressible content overflows its output buffer.
                Err(_) if self.halving_count < MAX_HALVING_COUNT => f64::INFINITY,
                Err(error) => return Err(error),
            };
            request.pending.is_keyframe = true;
            quantizer += step.ceil().max(0.0);
            if quantizer > self.get_coarsest_quantizer() {
                self.set_halving_count(self.halving_count + 1);
                quantizer = self.choose_quantizer(request);
            }
        }
    }

    /// Returns whether moving content of `size` cannot be encoded in real time or within the rate.
    fn is_resolution_too_high(&self, size: PictureSize) -> bool {
        let is_too_slow = self.get_coded_size(size).get_pixel_count()
            > PictureSize::new(2048, 1280).get_pixel_count();
        let is_over_rate =
            self.rate_controller.get_quantizer() > self.get_coarsest_quantizer() + 3.0;
        // Text at half the resolution loses 10 dB, so AV1 skips pictures instead.
        (is_too_slow || is_over_rate && !self.is_av1_text())
            && self.halving_count < MAX_HALVING_COUNT
    }

    /// Returns the quantizer above which halving the resolution gives the better picture.
    fn get_coarsest_quantizer(&self) -> f64 {
        f64::from(match self.codec {
            PictureCodec::Av1 if self.mode != ScreenMode::Still => COARSEST_AV1_QUANTIZER,
            _ => COARSEST_QUANTIZER,
        })
    }

    fn get_coded_size(&self, size: PictureSize) -> PictureSize {
        size.scale_by(0.5_f32.powi(self.halving_count.into()))
            .to_encodable()
    }

    fn set_halving_count(&mut self, halving_count: u8) {
        self.halving_count = halving_count;
        let policy = match &self.motion_encoder {
            Some(encoder) => encoder.get_profile().policy.clone(),
            None => RatePolicy::STILL,
        };
        self.rate_controller = RateController::new(policy, self.screen_kbps);
    }

    fn choose_quantizer(&mut self, request: FrameRequest) -> f64 {
        self.rate_controller
            .set_frame_interval(request.frame_interval);
        self.rate_controller
            .get_quantizer()
            .min(self.get_coarsest_quantizer())
    }

    fn encode_once(
        &mut self,
        picture: &Arc<Picture>,
        quantizer: f64,
        request: FrameRequest,
    ) -> Result<Result<InputFrame, Oversized>, CodecError> {
        let size = self.get_coded_size(picture.get_size());
        let picture = if size == picture.get_size() {
            picture.clone()
        } else {
            Arc::new(picture.resize(size))
        };
        let Some(encoder) = &mut self.motion_encoder else {
            let is_unconstrained =
                RatePolicy::STILL.quantizers.contains(&quantizer) && self.halving_count == 0;
            let refinement_s = if is_unconstrained {
                MAX_REFINED_FRAME_S
            } else {
                0.0
            };
            let limit = QualityLimit {
                min_quantizer: quantizer as u8,
                refinement_bytes: refinement_s * 125.0 * f64::from(self.screen_kbps),
                max_bytes: request.max_bytes,
            };
            let unit = self
                .still_encoder
                .encode(&picture, limit, request.pending)?;
            return Ok(unit.map(create_still_frame));
        };
        self.still_encoder = StillEncoder::default();
        Ok(Ok(InputFrame {
            content_class: Some(ContentClass::Moving),
            ..encoder.encode(
                &picture,
                quantizer,
                self.screen_kbps,
                request.pending.is_keyframe,
            )?
        }))
    }
}

fn create_still_frame(unit: AccessUnit) -> InputFrame {
    InputFrame {
        reference_distance: u16::from(!unit.is_keyframe),
        content_class: Some(ContentClass::Still),
        data: unit.data.into(),
        ..InputFrame::default()
    }
}
