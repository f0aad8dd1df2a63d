//! H.264 and Opus encoding, image loading and generated media.
//!
//! A [`Source`] reads no clock. It states when its next capture is due and its caller decides when
//! that instant has come, so the daemon and the simulator run the same code.

mod content;
mod encoding;
mod error;
mod h264;
mod picture;
mod quality;
mod settings;
mod slide_encoder;
mod source;

pub use content::{CameraScene, ContentDescriptor};
pub use encoding::VideoReferences;
pub use error::CodecError;
pub use h264::{AccessUnit, EncoderConfig, H264Encoder, VideoDecoder};
pub use lectern_types::ScreenContent;
pub use picture::{Picture, PictureSize};
pub use quality::{QualityMeter, compute_psnr};
pub use settings::ScreenSettings;
pub use source::{
    AUDIO_FRAME_DURATION, AudioSource, Capture, ClipEntry, LiveScreenSource, ScreenSource, Source,
    VideoSource, record_clip,
};
