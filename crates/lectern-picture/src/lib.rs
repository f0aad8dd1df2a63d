//! Uncompressed pictures, the H.264 and AV1 bitstreams, decoding and PSNR, which every encoder builds on.

pub mod av1;
mod decode_error;
mod decoder;
pub mod h264;
mod picture;
mod quality;
mod yuv_input;

pub use decode_error::DecodeError;
pub use decoder::{AccessUnit, VideoDecoder, identify_codec};
pub use lectern_types::PictureSize;
pub use picture::{Picture, Plane, resize_rgba};
pub use quality::{QualityMeter, compute_psnr, convert_error_to_psnr};
pub use yuv_input::{ChromaLayout, ColorMatrix};
