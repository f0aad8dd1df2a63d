//! Safe wrappers around OpenH264.

mod decoder;
mod encoder;

pub use decoder::VideoDecoder;
pub use encoder::{AccessUnit, EncoderConfig, H264Encoder};
