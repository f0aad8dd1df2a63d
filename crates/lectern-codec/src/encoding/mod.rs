//! Encoding policy: quantizers, keyframes, reference structure and size limits.

mod rate_control;
mod screen;
mod still;
mod video;

pub(crate) use screen::{SCREEN_FRAME_RATE, ScreenEncoder};
pub use video::VIDEO_FRAME_RATE;
pub(crate) use video::VideoEncoder;
