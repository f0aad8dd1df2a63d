//! Media sources, and the AV1, H.264 and Opus encoders that they feed.
//!
//! A [`MediaSource`] yields raw pictures or samples, and a [`Pipeline`] encodes them whatever their
//! origin. Neither reads a clock: a pipeline states when its next capture is due and its caller
//! decides when that instant has come, so the daemon and the simulator run the same code.

mod backend;
mod encoding;
mod error;

mod pipeline;
mod selector;
mod slides;
mod source;
mod transcoder;

pub use backend::{EncoderConfig, H264Encoder};
pub use encoding::{ScreenMode, VIDEO_FRAME_RATE, encode_largest_keyframe, encode_sharp_keyframe};
pub use error::CodecError;
pub use lectern_picture::{
    AccessUnit, ChromaLayout, ColorMatrix, Picture, PictureSize, QualityMeter, VideoDecoder,
    compute_psnr,
};
pub use lectern_types::{ScreenContent, ScreenSettings};
pub use pipeline::{
    AudioPipeline, Capture, LiveScreenPipeline, Pipeline, ScreenPipeline, VideoPipeline,
    create_pipeline,
};
pub use selector::CodecSelector;
pub use slides::{ImageSnapshot, SlideFiles, load_image};
pub use source::*;
pub use transcoder::Transcoder;
