//! The library, reference structure and quality of each kind of content in each codec.
//!
//! `journal/av1-encoding.md` has the measurements behind the values.

use std::ops::RangeInclusive;
use std::time::Duration;

use lectern_types::PictureCodec;

use super::ScreenMode;
use crate::backend::Av1Config;

/// A library and its settings.
#[derive(Clone, Copy)]
pub(super) enum Backend {
    OpenH264 {
        temporal_layer_count: u8,
        max_slice_count: u32,
    },
    H264Text,
    Libaom(Av1Config),
}

/// Estimates the rate that H.264 with short chains needs for the quality of a profile's frames.
///
/// A stream gets the quality at which this *equivalent rate* is its ceiling. A fixed PSNR would
/// drive hard content to the ceiling, and a fixed rate would waste what long chains save.
#[derive(Clone, Copy)]
pub(super) struct EquivalentRate {
    /// The equivalent bytes per second for each byte of one keyframe.
    pub keyframe_weight: f64,
    /// The equivalent bytes for each byte of the delta frames.
    pub delta_weight: f64,
    /// The number of newest delta frames that count. The period of the quantizer offsets divides it.
    pub window_length: usize,
    /// The fraction of the way to a finer quality that one frame goes. A fast descent makes noise
    /// oscillate, and lets each burst of motion start at a fine quantizer.
    pub descent_fraction: f64,
}

/// Predicts the size of a keyframe from the detail of its picture.
#[derive(Clone, Copy)]
pub(super) struct KeyframeModel {
    /// The bytes for each unit of detail at quantizer 0.
    pub detail_bytes: f64,
    /// The increase of the quantizer that halves the size.
    pub steps_per_halving: f64,
    /// The size, in seconds at the ceiling, past which a keyframe gets a coarser quantizer. The
    /// frames behind a keyframe wait for it, so this sets the 99th percentile of the delay.
    pub target_size_s: f64,
}

impl KeyframeModel {
    const AV1_PHOTOGRAPHS: Self = Self {
        detail_bytes: 0.15,
        steps_per_halving: 7.5,
        target_size_s: 0.28,
    };
    const AV1_TEXT: Self = Self {
        detail_bytes: 0.055,
        steps_per_halving: 18.0,
        target_size_s: 0.25,
    };
    const H264_TEXT: Self = Self {
        detail_bytes: 0.1,
        steps_per_halving: 10.0,
        target_size_s: 0.42,
    };

    /// Returns the quantizer at which a picture with `detail` takes `byte_count` bytes.
    pub fn predict_quantizer(&self, detail: f64, byte_count: f64) -> f64 {
        self.steps_per_halving * (self.detail_bytes * detail / byte_count).log2()
    }

    pub fn record_keyframe(&mut self, detail: f64, quantizer: f64, byte_count: usize) {
        self.detail_bytes =
            byte_count as f64 * (quantizer / self.steps_per_halving).exp2() / detail;
    }
}

/// The bounds of a stream's quantizers and chains.
#[derive(Clone)]
pub(super) struct RatePolicy {
    /// The longest time from the start of a chain to the keyframe that replaces it.
    pub chain_duration: Duration,
    /// Replaces `chain_duration` while delta frames take so much of the ceiling that little is left
    /// for repair, and the next keyframe is the fastest recovery.
    pub loaded_chain_duration: Option<Duration>,
    pub initial_quantizer: f64,
    /// No quantizer is finer, and only the ceiling makes one coarser.
    pub quantizers: RangeInclusive<f64>,
    /// `None` uses the finest quantizer that the ceiling allows.
    pub equivalent_rate: Option<EquivalentRate>,
}

impl RatePolicy {
    /// For the slide encoder. Text has about 42 dB at the finest quantizer.
    pub const STILL: Self = Self::create_full_rate(1000, 31.0, 31.0);

    const fn create_full_rate(chain_ms: u64, initial_quantizer: f64, min_quantizer: f64) -> Self {
        Self {
            chain_duration: Duration::from_millis(chain_ms),
            loaded_chain_duration: None,
            initial_quantizer,
            quantizers: min_quantizer..=min_quantizer,
            equivalent_rate: None,
        }
    }
}

/// How one kind of moving content is encoded.
#[derive(Clone)]
pub(super) struct EncodingProfile {
    pub backend: Backend,
    pub policy: RatePolicy,
    /// The model before the first keyframe, or `None` if the ceiling alone keeps keyframes small.
    pub keyframe_model: Option<KeyframeModel>,
    /// Returns what is added to the stream's quantizer at a frame's index in its chain.
    pub get_quantizer_offset: fn(u16) -> f64,
}

/// In AV1, a camera's every eighth frame is finer, and the frames between inherit its quality.
const ANCHOR_PERIOD: u16 = 8;

impl EncodingProfile {
    pub fn for_camera(codec: PictureCodec) -> Self {
        match codec {
            PictureCodec::H264 => Self {
                keyframe_model: None,
                backend: Backend::OpenH264 {
                    temporal_layer_count: 3,
                    max_slice_count: 1,
                },
                // 40 frames. A station that joins gets two keyframes within 3 s, and may lose one.
                policy: RatePolicy::create_full_rate(1320, 30.0, 16.0),
                // OpenH264 quantizes the base layer 4 steps finer than the top layer. These offsets
                // undo part of that, which shrinks the frames that a receiver must recover.
                get_quantizer_offset: |index| match index {
                    0 => 6.0,
                    _ if index % 4 == 0 => 3.0,
                    _ => 0.0,
                },
            },
            PictureCodec::Av1 => Self {
                keyframe_model: Some(KeyframeModel::AV1_PHOTOGRAPHS),
                backend: Backend::Libaom(Av1Config {
                    is_screen_mode: false,
                    has_fine_chroma: false,
                    keyframe_speed: 11,
                    delta_speed: 8,
                }),
                policy: RatePolicy {
                    chain_duration: Duration::from_millis(3190),
                    loaded_chain_duration: None,
                    initial_quantizer: 32.0,
                    quantizers: 18.0..=50.0,
                    equivalent_rate: Some(EquivalentRate {
                        keyframe_weight: 0.88,
                        delta_weight: 1.86,
                        window_length: 8,
                        descent_fraction: 0.05,
                    }),
                },
                get_quantizer_offset: |index| match index {
                    0 => -9.0,
                    _ if index % ANCHOR_PERIOD == 0 => -7.0,
                    _ if index % (ANCHOR_PERIOD / 2) == 0 => -3.5,
                    _ => 0.0,
                },
            },
        }
    }

    /// Returns the profile of a screen in `mode`, unless that is still.
    pub fn for_screen(mode: ScreenMode, codec: PictureCodec) -> Option<Self> {
        Some(match (mode, codec) {
            (ScreenMode::Still, _) => return None,
            (ScreenMode::Scrolling, PictureCodec::H264) => Self {
                keyframe_model: Some(KeyframeModel::H264_TEXT),
                backend: Backend::H264Text,
                policy: RatePolicy {
                    chain_duration: Duration::from_millis(2000),
                    // Gives a receiver two keyframes between a fade and the 2 s freshness limit.
                    loaded_chain_duration: Some(Duration::from_millis(700)),
                    initial_quantizer: 30.0,
                    quantizers: 30.0..=40.0,
                    equivalent_rate: Some(EquivalentRate {
                        keyframe_weight: 1.2,
                        delta_weight: 0.75,
                        window_length: 8,
                        descent_fraction: 0.05,
                    }),
                },
                get_quantizer_offset: |_| 0.0,
            },
            (ScreenMode::Film, PictureCodec::H264) => Self {
                keyframe_model: None,
                backend: Backend::OpenH264 {
                    temporal_layer_count: 1,
                    max_slice_count: 4,
                },
                policy: RatePolicy::create_full_rate(420, 30.0, 18.0),
                // Evens out the frame sizes.
                get_quantizer_offset: |index| {
                    *[4.0, 2.0, 1.0].get(usize::from(index)).unwrap_or(&0.0)
                },
            },
            (ScreenMode::Scrolling, PictureCodec::Av1) => Self {
                keyframe_model: Some(KeyframeModel::AV1_TEXT),
                backend: Backend::Libaom(Av1Config {
                    is_screen_mode: true,
                    has_fine_chroma: true,
                    keyframe_speed: 10,
                    delta_speed: 8,
                }),
                policy: RatePolicy {
                    chain_duration: Duration::from_millis(3990),
                    loaded_chain_duration: None,
                    initial_quantizer: 36.0,
                    quantizers: 34.0..=46.0,
                    equivalent_rate: Some(EquivalentRate {
                        keyframe_weight: 1.3,
                        delta_weight: 1.45,
                        window_length: 8,
                        descent_fraction: 0.015,
                    }),
                },
                get_quantizer_offset: |index| if index == 0 { -3.0 } else { 0.0 },
            },
            (ScreenMode::Film, PictureCodec::Av1) => Self {
                keyframe_model: Some(KeyframeModel::AV1_PHOTOGRAPHS),
                backend: Backend::Libaom(Av1Config {
                    is_screen_mode: false,
                    has_fine_chroma: true,
                    keyframe_speed: 11,
                    delta_speed: 10,
                }),
                policy: RatePolicy {
                    chain_duration: Duration::from_millis(3290),
                    loaded_chain_duration: None,
                    initial_quantizer: 35.0,
                    quantizers: 19.0..=46.0,
                    equivalent_rate: Some(EquivalentRate {
                        keyframe_weight: 1.5,
                        delta_weight: 1.92,
                        window_length: 8,
                        descent_fraction: 0.05,
                    }),
                },
                get_quantizer_offset: |index| match index {
                    0 => -4.0,
                    _ if index % 4 == 0 => 0.0,
                    _ => 0.0,
                },
            },
        })
    }

    pub fn get_codec(&self) -> PictureCodec {
        match self.backend {
            Backend::OpenH264 { .. } | Backend::H264Text => PictureCodec::H264,
            Backend::Libaom(_) => PictureCodec::Av1,
        }
    }
}
