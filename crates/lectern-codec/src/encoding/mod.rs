//! Encoding policy: quantizers, keyframes, reference structure and size limits.

mod rate_control;
mod screen;
mod video;

pub(crate) use screen::{Activity, PendingFrame, SCREEN_FRAME_RATE, ScreenEncoder};
pub(crate) use video::{VIDEO_FRAME_RATE, VideoEncoder};
