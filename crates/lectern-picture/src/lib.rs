//! Uncompressed pictures, H.264 decoding and PSNR, which every encoder builds on.

mod decoder;
mod picture;
mod quality;
mod yuv_input;

pub use decoder::{AccessUnit, DecodeError, VideoDecoder};
pub use lectern_types::PictureSize;
pub use picture::{Picture, Plane, resize_rgba};
pub use quality::{QualityMeter, compute_psnr, convert_error_to_psnr};
pub use yuv_input::{ChromaLayout, ColorMatrix};
