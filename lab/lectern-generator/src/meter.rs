//! Measures the luma and chroma PSNR of encoded frames.

use std::iter::zip;

use lectern_codec::{CodecError, Picture, VideoDecoder};
use lectern_picture::{compute_psnr, convert_error_to_psnr};
use lectern_trace::Psnr;

/// Decodes one stream, which starts with a keyframe, and compares each frame with its source.
pub struct PsnrMeter(VideoDecoder);

impl PsnrMeter {
    /// Creates a meter that has decoded nothing.
    pub fn new() -> Result<Self, CodecError> {
        Ok(Self(VideoDecoder::new()?))
    }

    /// Decodes `data`, the stream's next frame, and returns its PSNR at the size of `source`.
    pub fn measure_frame(&mut self, data: &[u8], source: &Picture) -> Result<Psnr, CodecError> {
        let mut decoded = self.0.decode(data)?;
        if decoded.get_size() != source.get_size() {
            decoded = decoded.resize(source.get_size());
        }
        Ok(Psnr {
            luma_db: compute_psnr(source, &decoded),
            chroma_db: compute_chroma_psnr(source, &decoded),
        })
    }
}

fn compute_chroma_psnr(source: &Picture, decoded: &Picture) -> f64 {
    let plane_errors = zip(&source.planes, &decoded.planes)
        .skip(1)
        .map(|(source, decoded)| {
            zip(&source.samples, &decoded.samples)
                .map(|(&expected, &actual)| u64::from(u16::from(expected.abs_diff(actual)).pow(2)))
                .sum::<u64>()
        });
    convert_error_to_psnr(plane_errors.sum(), 2 * source.planes[1].samples.len())
}

#[cfg(test)]
mod tests {
    use lectern_codec::PictureSize;

    use super::*;

    #[test]
    fn chroma_psnr_covers_both_chroma_planes_and_no_luma() {
        let mut source = Picture::new(PictureSize::new(16, 16));
        source
            .planes
            .iter_mut()
            .for_each(|plane| plane.samples.fill(100));
        let mut decoded = source.clone();
        for (plane, value) in zip(&mut decoded.planes, [0, 101, 107]) {
            plane.samples.fill(value);
        }
        let expected_db = 20.0 * (255.0_f64 / 5.0).log10();
        assert!((compute_chroma_psnr(&source, &decoded) - expected_db).abs() < 1e-9);
    }
}
