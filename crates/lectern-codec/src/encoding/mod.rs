//! Encoding policy: modes, quantizers, keyframes, reference structure and size limits.

mod chain;
mod difference;
mod limited;
mod mode;
mod profile;
mod rate_control;
mod screen;
mod sharp;
mod statistics;
mod still;
mod video;

pub use mode::ScreenMode;
pub(crate) use screen::ScreenEncoder;
pub use sharp::{encode_largest_keyframe, encode_sharp_keyframe};
pub use video::VIDEO_FRAME_RATE;
pub(crate) use video::VideoEncoder;
