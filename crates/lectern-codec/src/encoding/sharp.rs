//! Encodes a deck's page or a resting screen as the smallest keyframe that reaches its target quality.

use std::collections::BTreeMap;

use lectern_slide_encoder::{Analysis, FramePlan, SlideEncoder, SlideFrame};

use super::rate_control::convert_to_frame_limit;
use crate::{AccessUnit, Picture};

/// The luma PSNR of a picture that stays within [`ORDINARY_FRAME_S`].
const TARGET_PSNR_DB: f64 = 46.0;
/// The luma PSNR for which a picture may grow to [`MAX_FRAME_S`].
const DENSE_PSNR_DB: f64 = 42.0;
/// Sizes are in seconds at the screen rate. This one is 150 kB at 2,000 kbit/s.
const ORDINARY_FRAME_S: f64 = 0.6;
/// The size with which a late joiner still has the picture within 3 s.
const MAX_FRAME_S: f64 = 1.2;

const FINEST_QUANTIZER: u8 = 12;
/// Text stays clean at this value, even on an almost empty picture whose PSNR would allow more.
const CLEAN_QUANTIZER: u8 = 30;
/// Above this quantizer, halving the resolution gives the better picture.
pub(super) const COARSEST_QUANTIZER: u8 = 46;
const DB_PER_STEP: f64 = 0.9;
const STEPS_PER_DOUBLING: f64 = 8.0;
const SLICE_COUNT: usize = 4;

/// Encodes `picture` as the next frame of `encoder`, for a slot whose screen rate is `screen_kbps`.
/// The result is deterministic.
pub fn encode_sharp_keyframe(
    encoder: &mut SlideEncoder,
    picture: &Picture,
    screen_kbps: u32,
) -> AccessUnit {
    let [ordinary_bytes, max_bytes] =
        [ORDINARY_FRAME_S, MAX_FRAME_S].map(|size_s| convert_to_frame_limit(size_s, screen_kbps));
    let frame = search_keyframe(encoder, picture, max_bytes, &|trial| {
        let ordinary_step = trial.get_step_to_size(ordinary_bytes);
        let clean_step = f64::from(CLEAN_QUANTIZER) - f64::from(trial.quantizer);
        let target_step = trial.get_step_to_psnr(TARGET_PSNR_DB).min(clean_step);
        target_step.max(ordinary_step.min(trial.get_step_to_psnr(DENSE_PSNR_DB)))
    });
    encoder.commit_frame(frame)
}

/// Encodes `picture` as the finest keyframe within `size_s` seconds at `screen_kbps`.
pub fn encode_largest_keyframe(picture: &Picture, size_s: f64, screen_kbps: u32) -> AccessUnit {
    let mut encoder = SlideEncoder::default();
    let max_bytes = convert_to_frame_limit(size_s, screen_kbps);
    let frame = search_keyframe(&encoder, picture, max_bytes, &|_| f64::NEG_INFINITY);
    encoder.commit_frame(frame)
}

/// The measured or estimated result of one quantizer.
struct Trial {
    quantizer: u8,
    byte_count: f64,
    psnr_db: f64,
}

impl Trial {
    /// Returns the change to the coarsest quantizer that is expected to reach `psnr_db`.
    fn get_step_to_psnr(&self, psnr_db: f64) -> f64 {
        ((self.psnr_db - psnr_db) / DB_PER_STEP).floor()
    }

    /// Returns the change to the finest quantizer that is expected to stay within `max_bytes`.
    fn get_step_to_size(&self, max_bytes: f64) -> f64 {
        (STEPS_PER_DOUBLING * (self.byte_count / max_bytes).log2()).ceil()
    }
}

/// Encodes `picture` within `max_bytes`, at the quantizer for which `get_step` asks no change.
fn search_keyframe(
    encoder: &SlideEncoder,
    picture: &Picture,
    max_bytes: f64,
    get_step: &dyn Fn(&Trial) -> f64,
) -> SlideFrame {
    let analysis = Analysis::new(picture);
    let choose_quantizer = |trial: Trial| {
        let step = get_step(&trial).max(trial.get_step_to_size(max_bytes));
        ((f64::from(trial.quantizer) + step) as u8).clamp(FINEST_QUANTIZER, COARSEST_QUANTIZER)
    };
    let create_plan = |quantizer| FramePlan {
        is_keyframe: true,
        quantizer,
    };
    let mut quantizer = CLEAN_QUANTIZER;
    for _ in 0..2 {
        let estimate = encoder.estimate_frame(&analysis, create_plan(quantizer));
        quantizer = choose_quantizer(Trial {
            quantizer,
            byte_count: estimate.byte_count,
            psnr_db: estimate.psnr_db,
        });
    }
    let mut keyframes = BTreeMap::new();
    while !keyframes.contains_key(&quantizer) {
        let frame = encoder.encode_frame(&analysis, create_plan(quantizer), SLICE_COUNT);
        let psnr_db = frame.get_psnr_db();
        let byte_count = frame.count_bytes() as f64;
        let next_quantizer = choose_quantizer(Trial {
            quantizer,
            byte_count,
            psnr_db,
        });
        // A trial that asks for a finer quantizer is only a fallback.
        keyframes.insert(quantizer, (next_quantizer < quantizer, frame));
        quantizer = next_quantizer;
    }
    keyframes.retain(|_, (_, frame)| frame.count_bytes() as f64 <= max_bytes);
    let chosen = keyframes
        .into_values()
        .reduce(|finer, coarser| if coarser.0 { finer } else { coarser });
    match chosen {
        Some((_, frame)) => frame,
        None => {
            let size = picture.get_size().scale_by(0.5).to_encodable();
            search_keyframe(encoder, &picture.resize(size), max_bytes, get_step)
        }
    }
}
