//! An H.264 Main profile encoder for slides.
//!
//! A video encoder looks for motion near each block, so it codes a new slide from nothing. This one
//! searches the whole previous slide, where most glyphs of the new one already occur. It makes every
//! choice by rate-distortion cost and encodes slices in parallel. Its output does not depend on the
//! number of threads. `journal/slide-encoder.md` has the measurements.
//!
//! The reference picture comes from decoding the output, so there is no deblocking filter here.
//! [`ScrollEncoder`] uses the same coding with much less search.

mod analysis;
mod bitstream;
mod cabac;
mod coder;
mod decision;
mod intra;
mod macroblock;
mod motion;
mod patch_index;
mod reference;
mod residual;
mod scroll;
mod shift;
mod slice;
mod syntax;
mod tables;
mod transform;

use std::ops::Range;

use lectern_picture::{AccessUnit, DecodeError, PictureSize, VideoDecoder, convert_error_to_psnr};
use rayon::prelude::*;

pub use analysis::Analysis;
use bitstream::{PictureHeader, get_coded_size, write_access_unit};
use coder::PictureCoder;
use reference::Reference;
pub use scroll::{CopyMap, ScrollEncoder};
pub use shift::{Shift, find_shift};

/// How to encode one picture.
#[derive(Clone, Copy)]
pub struct FramePlan {
    /// A delta frame requires [`SlideEncoder::has_reference`].
    pub is_keyframe: bool,
    /// The H.264 quantization parameter, from 0 to 51.
    pub quantizer: u8,
}

/// The predicted result of a [`FramePlan`].
pub struct Estimate {
    /// The encoded size.
    pub byte_count: f64,
    /// The luma PSNR.
    pub psnr_db: f64,
}

/// An encoded picture that is not yet part of the stream.
pub struct SlideFrame {
    header: PictureHeader,
    size: PictureSize,
    slices: Vec<u8>,
    squared_error: u64,
}

impl SlideFrame {
    /// Returns the luma PSNR before deblocking.
    pub fn get_psnr_db(&self) -> f64 {
        convert_error_to_psnr(self.squared_error, self.size.get_pixel_count())
    }

    /// Returns the size of the access unit.
    pub fn count_bytes(&self) -> usize {
        self.write_access_unit(self.size).data.len()
    }

    fn write_access_unit(&self, display_size: PictureSize) -> AccessUnit {
        write_access_unit(self.header, display_size, &self.slices)
    }
}

/// The encoder of one stream of slides.
#[derive(Default)]
pub struct SlideEncoder {
    /// A decoder that has seen every frame since the last keyframe, except `undecoded_frame`.
    decoder: Option<VideoDecoder>,
    undecoded_frame: Option<SlideFrame>,
    /// The last frame's display size and decoded picture.
    reference: Option<(PictureSize, Reference)>,
    keyframe_id: u8,
    frame_number: u8,
}

impl SlideEncoder {
    /// Decodes and indexes the last committed frame, unless that is done. This takes longer than
    /// encoding, so call it before the next picture is captured.
    pub fn prepare_reference(&mut self) -> Result<(), DecodeError> {
        let Some(frame) = self.undecoded_frame.take() else {
            return Ok(());
        };
        self.reference = None;
        let reusable_decoder = self
            .decoder
            .take()
            .filter(|_| frame.header.keyframe_id.is_none());
        let decoder = self
            .decoder
            .insert(reusable_decoder.map_or_else(VideoDecoder::new, Ok)?);
        // Vectors can point into the cropped margin, so this decoder must output it.
        let coded_size = get_coded_size(frame.size);
        let picture = decoder.decode(&frame.write_access_unit(coded_size).data)?;
        self.reference = Some((frame.size, Reference::new(picture)));
        Ok(())
    }

    /// Returns whether a picture of `size` can be encoded as a delta frame now.
    pub fn has_reference(&self, size: PictureSize) -> bool {
        self.undecoded_frame.is_none()
            && self
                .reference
                .as_ref()
                .is_some_and(|reference| reference.0 == size)
    }

    /// Predicts the result of `plan` by encoding about 6% of the picture.
    pub fn estimate_frame(&self, analysis: &Analysis, plan: FramePlan) -> Estimate {
        /// The size of a slice of flat macroblocks.
        const RUN_OVERHEAD_BYTES: usize = 16;
        let (runs, fraction) = analysis.plan_sample();
        let overhead_bytes = RUN_OVERHEAD_BYTES * runs.len();
        let sample = self.encode_slices(analysis, plan, runs);
        Estimate {
            byte_count: sample.slices.len().saturating_sub(overhead_bytes) as f64 / fraction,
            psnr_db: sample.get_psnr_db() + 10.0 * fraction.log10(),
        }
    }

    /// Encodes a picture in up to `slice_count` parallel slices, without changing the stream.
    pub fn encode_frame(
        &self,
        analysis: &Analysis,
        plan: FramePlan,
        slice_count: usize,
    ) -> SlideFrame {
        self.encode_slices(analysis, plan, analysis.plan_slices(slice_count))
    }

    /// Makes `frame` the stream's next frame and returns it in Annex B format.
    pub fn commit_frame(&mut self, frame: SlideFrame) -> AccessUnit {
        let unit = frame.write_access_unit(frame.size);
        self.keyframe_id = frame.header.keyframe_id.unwrap_or(self.keyframe_id);
        self.frame_number = frame.header.frame_number;
        self.undecoded_frame = Some(frame);
        unit
    }

    fn encode_slices(
        &self,
        analysis: &Analysis,
        plan: FramePlan,
        slices: Vec<Range<usize>>,
    ) -> SlideFrame {
        let size = analysis.picture.get_size();
        assert!(
            plan.is_keyframe || self.has_reference(size),
            "a delta frame of size {size} has no reference"
        );
        let reference = self
            .reference
            .as_ref()
            .filter(|_| !plan.is_keyframe)
            .map(|(_, reference)| reference);
        let header = PictureHeader {
            keyframe_id: plan.is_keyframe.then_some(self.keyframe_id.wrapping_add(1)),
            frame_number: if plan.is_keyframe {
                0
            } else {
                self.frame_number.wrapping_add(1)
            },
            quantizer: plan.quantizer,
            chroma_offset: 0,
            is_deblocked: analysis.is_photographic(),
        };
        let coder = PictureCoder::new(analysis.picture, reference, header);
        let (slices, errors): (Vec<_>, Vec<u64>) = slices
            .into_par_iter()
            .with_max_len(1)
            .map(|indices| coder.encode_slice(indices, |_, coder| coder.choose_macroblock()))
            .collect();
        SlideFrame {
            header,
            size,
            slices: slices.concat(),
            squared_error: errors.iter().sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use lectern_generator::ContentDescriptor;
    use lectern_picture::compute_psnr;

    use super::*;

    #[test]
    fn a_decoder_reconstructs_exactly_what_the_encoder_predicted_from() {
        let (mut encoder, mut decoder) = (SlideEncoder::default(), VideoDecoder::new().unwrap());
        for (index, quantizer) in [12, 36, 20, 29, 51, 31, 40, 46].into_iter().enumerate() {
            // A slide of whole macroblocks has no margin and no deblocking, so the errors must be equal.
            let source = format!("slide:960x544:1:{index}")
                .parse::<ContentDescriptor>()
                .unwrap()
                .render()
                .unwrap();
            let frame = encoder.encode_frame(
                &Analysis::new(&source),
                FramePlan {
                    is_keyframe: index % 5 == 0,
                    quantizer,
                },
                index + 1,
            );
            let expected_psnr_db = frame.get_psnr_db();
            let decoded = decoder.decode(&encoder.commit_frame(frame).data).unwrap();
            assert_eq!(
                compute_psnr(&source, &decoded),
                expected_psnr_db,
                "quantizer {quantizer}"
            );
            for (expected, actual) in source
                .get_planes()
                .into_iter()
                .zip(decoded.get_planes())
                .skip(1)
            {
                let chroma_psnr_db = convert_error_to_psnr(
                    transform::compute_squared_error(expected, actual) as u64,
                    expected.len(),
                );
                assert!(
                    chroma_psnr_db > expected_psnr_db - 3.0,
                    "chroma {chroma_psnr_db} dB at quantizer {quantizer}"
                );
            }
            encoder.prepare_reference().unwrap();
        }
    }
}
