//! Chooses the frame type and quantizer that send a new slide soonest at the target quality.

use lectern_slide_encoder::{Analysis, FramePlan, SlideEncoder, SlideFrame};

use super::encode_sharp_keyframe;
use crate::{AccessUnit, CodecError, Picture};

/// The luma PSNR that a new slide must have.
const REQUIRED_PSNR_DB: f64 = 40.0;
/// Leaves room for estimation error.
const TARGET_PSNR_DB: f64 = REQUIRED_PSNR_DB + 0.4;
/// A frame below this is encoded again. The required minimum is 38 dB.
const MIN_PSNR_DB: f64 = 38.5;
/// The quantizer of the trial encoding, and the coarsest used. Text stays clean at this value, even
/// on an almost empty slide whose PSNR would allow more.
const TRIAL_QUANTIZER: u8 = 36;
/// Suits a text slide that resembles its predecessor, which is the common case.
const COMMON_PLAN: FramePlan = FramePlan {
    is_keyframe: false,
    quantizer: 35,
};
/// The error, in quantizer steps, of a plan chosen from a sample.
const PLAN_TOLERANCE: u8 = 3;
/// The factor by which a sample may overestimate a frame's size. Its short slices compress less.
const MAX_SIZE_OVERESTIMATE: f64 = 1.5;
/// The PSNR gained per quantizer step. A delta frame inherits part of its reference's error.
const KEYFRAME_DB_PER_STEP: f64 = 0.9;
const DELTA_DB_PER_STEP: f64 = 0.45;
/// A delta frame must be below this fraction of a keyframe's size, because it lengthens the chain
/// that a late joiner needs.
const MAX_DELTA_FRACTION: f64 = 0.75;
const URGENT_SLICE_COUNT: usize = 16;
/// For a picture that stations already show, bytes matter more than encoding time.
const REFRESH_SLICE_COUNT: usize = 4;

/// The reasons for which a frame is due. By default there are none.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PendingFrame {
    pub is_change: bool,
    pub is_scene_change: bool,
    pub is_keyframe: bool,
}

/// How fine the quantizer of a frame may be.
#[derive(Clone, Copy)]
pub(super) struct QualityLimit {
    pub min_quantizer: u8,
    /// A keyframe that `min_quantizer` leaves below [`MIN_PSNR_DB`] gets a finer quantizer for as
    /// long as its estimated size is within this.
    pub refinement_bytes: f64,
    /// A frame that a sample shows to be larger than this is not encoded.
    pub max_bytes: f64,
}

impl QualityLimit {
    fn check_estimate(&self, estimated_bytes: f64) -> Result<(), Oversized> {
        let min_bytes = estimated_bytes / MAX_SIZE_OVERESTIMATE;
        if min_bytes > self.max_bytes {
            return Err(Oversized { min_bytes });
        }
        Ok(())
    }
}

/// The least size of a frame that was left unencoded, because it would exceed its limit.
pub(super) struct Oversized {
    pub min_bytes: f64,
}

/// The encoder for pictures that each stay for a while.
#[derive(Default)]
pub(super) struct StillEncoder {
    encoder: SlideEncoder,
}

impl StillEncoder {
    /// Does the work for the next frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        Ok(self.encoder.prepare_reference()?)
    }

    /// Encodes `picture` within `limit`.
    ///
    /// A required keyframe uses the finest quantizer, because it stays on the screen and becomes
    /// the next slide's reference.
    pub fn encode(
        &mut self,
        picture: &Picture,
        limit: QualityLimit,
        pending: PendingFrame,
    ) -> Result<Result<AccessUnit, Oversized>, CodecError> {
        let analysis = Analysis::new(picture);
        let frame = if pending.is_keyframe {
            let slice_count = if pending.is_change {
                URGENT_SLICE_COUNT
            } else {
                REFRESH_SLICE_COUNT
            };
            self.encode_keyframe(&analysis, limit, slice_count)
        } else {
            self.prepare_reference()?;
            self.encode_change(
                &analysis,
                limit,
                self.encoder.has_reference(picture.get_size()),
            )
        };
        Ok(frame.map(|frame| self.encoder.commit_frame(frame)))
    }

    /// Encodes `picture` as a keyframe of a deck's quality.
    pub fn sharpen_picture(&mut self, picture: &Picture, screen_kbps: u32) -> AccessUnit {
        encode_sharp_keyframe(&mut self.encoder, picture, screen_kbps)
    }

    fn encode_keyframe(
        &self,
        analysis: &Analysis,
        limit: QualityLimit,
        slice_count: usize,
    ) -> Result<SlideFrame, Oversized> {
        let plan = FramePlan {
            is_keyframe: true,
            quantizer: self.choose_finest_quantizer(analysis, limit)?,
        };
        Ok(self.encoder.encode_frame(analysis, plan, slice_count))
    }

    /// Encodes with the plan that a sample suggests, or with [`COMMON_PLAN`] if that is close.
    fn encode_change(
        &self,
        analysis: &Analysis,
        limit: QualityLimit,
        has_reference: bool,
    ) -> Result<SlideFrame, Oversized> {
        let (mut plan, estimated_bytes) = self.choose_plan(analysis, has_reference);
        if limit.check_estimate(estimated_bytes).is_err() {
            return self.encode_keyframe(analysis, limit, URGENT_SLICE_COUNT);
        }
        if !plan.is_keyframe && plan.quantizer + PLAN_TOLERANCE >= COMMON_PLAN.quantizer {
            // The PSNR of a whole frame is more accurate than that of the sample.
            let frame = self
                .encoder
                .encode_frame(analysis, COMMON_PLAN, URGENT_SLICE_COUNT);
            if frame.get_psnr_db() >= REQUIRED_PSNR_DB {
                return Ok(frame);
            }
            plan = correct_plan(COMMON_PLAN, frame.get_psnr_db());
        }
        let encode_at = |quantizer| {
            self.encoder.encode_frame(
                analysis,
                FramePlan { quantizer, ..plan },
                URGENT_SLICE_COUNT,
            )
        };
        let min_quantizer = limit.min_quantizer;
        if plan.is_keyframe && plan.quantizer <= min_quantizer {
            return self.encode_keyframe(analysis, limit, URGENT_SLICE_COUNT);
        }
        let frame = encode_at(plan.quantizer.max(min_quantizer));
        if frame.get_psnr_db() < MIN_PSNR_DB && plan.quantizer > min_quantizer {
            return Ok(encode_at(min_quantizer));
        }
        Ok(frame)
    }

    /// Returns the finest keyframe quantizer that `limit` allows for this picture.
    fn choose_finest_quantizer(
        &self,
        analysis: &Analysis,
        limit: QualityLimit,
    ) -> Result<u8, Oversized> {
        let estimate_keyframe = |quantizer| {
            let plan = FramePlan {
                is_keyframe: true,
                quantizer,
            };
            self.encoder.estimate_frame(analysis, plan)
        };
        let coarse = estimate_keyframe(limit.min_quantizer);
        limit.check_estimate(coarse.byte_count)?;
        if coarse.psnr_db >= MIN_PSNR_DB || coarse.byte_count >= limit.refinement_bytes {
            return Ok(limit.min_quantizer);
        }
        let mut step_count = ((REQUIRED_PSNR_DB - coarse.psnr_db) / KEYFRAME_DB_PER_STEP).round();
        // The size of grain grows much faster per step than that of text, so it is sampled too.
        let fine = estimate_keyframe(limit.min_quantizer.saturating_sub(step_count as u8));
        if fine.byte_count > limit.refinement_bytes {
            step_count *= (limit.refinement_bytes - coarse.byte_count)
                / (fine.byte_count - coarse.byte_count);
        }
        Ok(limit.min_quantizer.saturating_sub(step_count as u8))
    }

    /// Returns the plan, and the estimated size of its kind of frame at [`TRIAL_QUANTIZER`].
    fn choose_plan(&self, analysis: &Analysis, has_reference: bool) -> (FramePlan, f64) {
        let estimate_frame = |is_keyframe| {
            let plan = FramePlan {
                is_keyframe,
                quantizer: TRIAL_QUANTIZER,
            };
            let estimate = self.encoder.estimate_frame(analysis, plan);
            (correct_plan(plan, estimate.psnr_db), estimate.byte_count)
        };
        let (keyframe @ (_, keyframe_bytes), delta) = rayon::join(
            || estimate_frame(true),
            || has_reference.then(|| estimate_frame(false)),
        );
        match delta {
            Some(delta @ (_, byte_count)) if byte_count < MAX_DELTA_FRACTION * keyframe_bytes => {
                delta
            }
            _ => keyframe,
        }
    }
}

/// Lowers the quantizer of a `plan` that gave `psnr_db` until it is expected to reach the target.
fn correct_plan(plan: FramePlan, psnr_db: f64) -> FramePlan {
    let db_per_step = if plan.is_keyframe {
        KEYFRAME_DB_PER_STEP
    } else {
        DELTA_DB_PER_STEP
    };
    let step_count = ((TARGET_PSNR_DB - psnr_db) / db_per_step).round() as u8;
    FramePlan {
        quantizer: plan.quantizer.saturating_sub(step_count),
        ..plan
    }
}
