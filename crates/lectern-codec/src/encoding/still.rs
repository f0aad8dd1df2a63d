//! Chooses the frame type and quantizer that send a new slide soonest at the target quality.

use super::screen::PendingFrame;
use crate::h264::AccessUnit;
use crate::slide_encoder::{Analysis, FramePlan, SlideEncoder};
use crate::{CodecError, Picture};

/// Leaves room for estimation error above the required mean of 40 dB.
const TARGET_PSNR_DB: f64 = 40.4;
/// A frame below this is encoded again. The required minimum is 38 dB.
const MIN_PSNR_DB: f64 = 38.5;
/// The quantizer of the trial encoding, and the coarsest used. Text stays clean at this value, even
/// on an almost empty slide whose PSNR would allow more.
const TRIAL_QUANTIZER: u8 = 36;
/// The PSNR gained per quantizer step. A delta frame inherits part of its reference's error.
const KEYFRAME_DB_PER_STEP: f64 = 0.9;
const DELTA_DB_PER_STEP: f64 = 0.45;
/// A delta frame must be below this fraction of a keyframe's size, because it lengthens the chain
/// that a late joiner needs.
const MAX_DELTA_FRACTION: f64 = 0.75;
const URGENT_SLICE_COUNT: usize = 16;
/// For a picture that stations already show, bytes matter more than encoding time.
const REFRESH_SLICE_COUNT: usize = 4;

/// The encoder for pictures that each stay for a while.
#[derive(Default)]
pub(super) struct StillEncoder {
    encoder: SlideEncoder,
}

impl StillEncoder {
    /// Does the work for the next frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        self.encoder.prepare_reference()
    }

    /// Encodes `picture` with a quantizer of at least `min_quantizer`.
    ///
    /// A required keyframe uses exactly `min_quantizer`, because it stays on the screen and becomes
    /// the next slide's reference.
    pub fn encode(
        &mut self,
        picture: &Picture,
        min_quantizer: u8,
        pending: PendingFrame,
    ) -> Result<AccessUnit, CodecError> {
        let analysis = Analysis::new(picture);
        let mut plan = FramePlan {
            is_keyframe: true,
            quantizer: min_quantizer,
        };
        if !pending.is_keyframe {
            self.prepare_reference()?;
            plan = self.choose_plan(&analysis, self.encoder.has_reference(picture.get_size()));
            plan.quantizer = plan.quantizer.max(min_quantizer);
        }
        let slice_count = if pending.is_change {
            URGENT_SLICE_COUNT
        } else {
            REFRESH_SLICE_COUNT
        };
        let mut frame = self.encoder.encode_frame(&analysis, plan, slice_count);
        if frame.get_psnr_db() < MIN_PSNR_DB && plan.quantizer > min_quantizer {
            plan.quantizer = min_quantizer;
            frame = self.encoder.encode_frame(&analysis, plan, slice_count);
        }
        Ok(self.encoder.commit_frame(frame))
    }

    fn choose_plan(&self, analysis: &Analysis, has_reference: bool) -> FramePlan {
        let estimate_frame = |is_keyframe| {
            self.encoder.estimate_frame(
                analysis,
                FramePlan {
                    is_keyframe,
                    quantizer: TRIAL_QUANTIZER,
                },
            )
        };
        let (keyframe, delta) = rayon::join(
            || estimate_frame(true),
            || has_reference.then(|| estimate_frame(false)),
        );
        let (is_keyframe, psnr_db, db_per_step) = match delta {
            Some(delta) if delta.byte_count < MAX_DELTA_FRACTION * keyframe.byte_count => {
                (false, delta.psnr_db, DELTA_DB_PER_STEP)
            }
            _ => (true, keyframe.psnr_db, KEYFRAME_DB_PER_STEP),
        };
        let step_count = ((TARGET_PSNR_DB - psnr_db) / db_per_step).round() as u8;
        FramePlan {
            is_keyframe,
            quantizer: TRIAL_QUANTIZER.saturating_sub(step_count),
        }
    }
}
