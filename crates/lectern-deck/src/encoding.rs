//! Encodes a page as the smallest keyframe that reaches its target quality.

use std::collections::BTreeMap;

use bytes::Bytes;
use lectern_codec::Picture;
use lectern_slide_encoder::{Analysis, FramePlan, SlideEncoder};
use lectern_types::EncodedPage;

/// The luma PSNR of a page that stays within [`ORDINARY_PAGE_S`].
const TARGET_PSNR_DB: f64 = 46.0;
/// The luma PSNR for which a page may grow to [`MAX_PAGE_S`].
const DENSE_PSNR_DB: f64 = 42.0;
/// Sizes are in seconds at the screen rate. This one is 150 kB at 2,000 kbit/s.
const ORDINARY_PAGE_S: f64 = 0.6;
/// The size with which a late joiner still has the page within 3 s.
const MAX_PAGE_S: f64 = 1.2;
/// A larger page gets a preview for the stations that lack it.
const MAX_UNPREVIEWED_PAGE_S: f64 = 0.192;
/// A preview may have this size, or [`PREVIEW_FRACTION`] of its page's if that is more.
const PREVIEW_S: f64 = 0.128;
const PREVIEW_FRACTION: f64 = 1.0 / 3.0;
/// Any picture meets this size at the smallest resolution.
const MIN_LIMIT_BYTES: f64 = 1000.0;

const FINEST_QUANTIZER: u8 = 12;
/// Text stays clean at this value, even on an almost empty page whose PSNR would allow more.
const CLEAN_QUANTIZER: u8 = 30;
/// Above this quantizer, halving the resolution gives the better picture.
const COARSEST_QUANTIZER: u8 = 46;
const DB_PER_STEP: f64 = 0.9;
const STEPS_PER_DOUBLING: f64 = 8.0;
const SLICE_COUNT: usize = 4;

/// Encodes `picture` for a slot whose screen rate is `screen_kbps`. The result is deterministic.
pub fn encode_page(picture: &Picture, screen_kbps: u32) -> EncodedPage {
    let to_bytes = |seconds: f64| (seconds * 125.0 * f64::from(screen_kbps)).max(MIN_LIMIT_BYTES);
    let data = encode_keyframe(picture, to_bytes(MAX_PAGE_S), &|trial| {
        let ordinary_step = trial.get_step_to_size(to_bytes(ORDINARY_PAGE_S));
        let clean_step = f64::from(CLEAN_QUANTIZER) - f64::from(trial.quantizer);
        let target_step = trial.get_step_to_psnr(TARGET_PSNR_DB).min(clean_step);
        target_step.max(ordinary_step.min(trial.get_step_to_psnr(DENSE_PSNR_DB)))
    });
    let byte_count = data.len() as f64;
    let preview = (byte_count > to_bytes(MAX_UNPREVIEWED_PAGE_S)).then(|| {
        let max_bytes = to_bytes(PREVIEW_S).max(PREVIEW_FRACTION * byte_count);
        encode_keyframe(picture, max_bytes, &|_| f64::NEG_INFINITY)
    });
    EncodedPage { data, preview }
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
fn encode_keyframe(picture: &Picture, max_bytes: f64, get_step: &dyn Fn(&Trial) -> f64) -> Bytes {
    let analysis = Analysis::new(picture);
    let choose_quantizer = |trial: Trial| {
        let step = get_step(&trial).max(trial.get_step_to_size(max_bytes));
        ((f64::from(trial.quantizer) + step) as u8).clamp(FINEST_QUANTIZER, COARSEST_QUANTIZER)
    };
    let create_plan = |quantizer| FramePlan {
        is_keyframe: true,
        quantizer,
    };
    let mut encoder = SlideEncoder::default();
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
        let data = std::mem::take(&mut encoder).commit_frame(frame).data;
        let byte_count = data.len() as f64;
        let next_quantizer = choose_quantizer(Trial {
            quantizer,
            byte_count,
            psnr_db,
        });
        // A trial that asks for a finer quantizer is only a fallback.
        keyframes.insert(quantizer, (next_quantizer < quantizer, data));
        quantizer = next_quantizer;
    }
    keyframes.retain(|_, (_, data)| data.len() as f64 <= max_bytes);
    let coarsest_sufficient = keyframes
        .values()
        .rfind(|(is_too_coarse, _)| !is_too_coarse);
    match coarsest_sufficient.or(keyframes.values().next()) {
        Some((_, data)) => Bytes::copy_from_slice(data),
        None => {
            let size = picture.get_size().scale_by(0.5).to_encodable();
            encode_keyframe(&picture.resize(size), max_bytes, get_step)
        }
    }
}
