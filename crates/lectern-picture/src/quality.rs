//! Picture quality measurement.

use crate::{DecodeError, Picture, VideoDecoder};

/// The PSNR reported for identical pictures, so that means stay finite.
const MAX_PSNR_DB: f64 = 100.0;

/// Returns the luma PSNR of `decoded` against `source` in decibels, at most 100.
///
/// A `decoded` picture of another size is first resampled to the size of `source`.
pub fn compute_psnr(source: &Picture, decoded: &Picture) -> f64 {
    if decoded.get_size() != source.get_size() {
        return compute_psnr(source, &decoded.resize(source.get_size()));
    }
    let squared_error = std::iter::zip(&source.planes[0].samples, &decoded.planes[0].samples)
        .map(|(&expected, &actual)| u64::from(u16::from(expected.abs_diff(actual)).pow(2)))
        .sum();
    convert_error_to_psnr(squared_error, source.get_size().get_pixel_count())
}

/// Converts the sum of squared errors over `sample_count` samples to a PSNR in decibels.
pub fn convert_error_to_psnr(squared_error: u64, sample_count: usize) -> f64 {
    (10.0 * (255.0 * 255.0 * sample_count as f64 / squared_error as f64).log10()).min(MAX_PSNR_DB)
}

/// Decodes one H.264 stream and compares each frame with its source picture.
pub struct QualityMeter {
    decoder: VideoDecoder,
}

impl QualityMeter {
    /// Creates a meter for a stream that starts with a keyframe.
    pub fn new() -> Result<Self, DecodeError> {
        Ok(Self {
            decoder: VideoDecoder::new()?,
        })
    }

    /// Decodes the stream's next `access_unit` and returns its luma PSNR against `source`.
    pub fn measure(&mut self, access_unit: &[u8], source: &Picture) -> Result<f64, DecodeError> {
        Ok(compute_psnr(source, &self.decoder.decode(access_unit)?))
    }
}
