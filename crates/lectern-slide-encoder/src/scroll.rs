//! The copy path: encodes a scrolling screen in real time.
//!
//! A macroblock that is an exact copy of the previous *source* picture takes no search and no luma
//! residual, so text keeps the quality with which it entered the screen. The other macroblocks get
//! one whole-sample vector or an intra mode. With no deblocking and no fractional vectors, the
//! reconstructed samples are the next reference, and nothing has to be decoded or indexed.

use lectern_picture::{AccessUnit, Picture, Plane};
use rayon::prelude::*;

use super::bitstream::{PictureHeader, get_coded_size, write_access_unit};
use super::coder::{MacroblockCoder, PictureCoder};
use super::macroblock::{Macroblock, MotionVector, Partition, Prediction, Samples, Split};
use super::reference::{Reference, Region};
use super::shift::{Shift, find_shift, is_copy};
use super::transform::compute_squared_error;

const SLICE_COUNT: usize = 4;
/// Colored text would otherwise have 2 dB less chroma PSNR than from OpenH264.
const CHROMA_OFFSET: i8 = -5;
/// The chroma of a copy gets a residual above this cost. An odd shift interpolates chroma, which
/// would otherwise blur a little more in every frame.
const MAX_CHROMA_ERROR_BITS: f32 = 20.0;

/// The macroblocks of a picture that are exact copies of the previous one.
pub struct CopyMap {
    vector: MotionVector,
    /// For each macroblock, whether it is unchanged and whether it is a copy at `vector`.
    flags: Vec<[bool; 2]>,
}

impl CopyMap {
    /// Compares two pictures of one size.
    pub fn new(previous: &Picture, picture: &Picture) -> Self {
        let shift = find_shift(previous, picture);
        let size = picture.get_size();
        let column_count = size.width.div_ceil(16) as usize;
        let flags = (0..column_count * size.height.div_ceil(16) as usize).map(|index| {
            let origin = (16 * (index % column_count), 16 * (index / column_count));
            [Some(Shift::default()), shift]
                .map(|shift| shift.is_some_and(|shift| is_copy(previous, picture, origin, shift)))
        });
        Self {
            vector: shift.unwrap_or_default().to_vector(),
            flags: flags.collect(),
        }
    }

    /// Returns the fraction of the changed macroblocks that are not copies. A small change counts as
    /// if a twentieth of the picture had also scrolled.
    pub fn get_new_fraction(&self) -> f64 {
        let count_flags = |expected| {
            self.flags
                .iter()
                .filter(|&&flags| flags == expected)
                .count() as f64
        };
        let new_count = count_flags([false, false]);
        new_count / (new_count + count_flags([false, true]) + self.flags.len() as f64 / 20.0)
    }

    /// Returns the coding of macroblock `index` if it is a copy.
    fn code_copy(&self, index: usize, coder: &MacroblockCoder) -> Option<Macroblock> {
        let mut macroblock = Macroblock::new(Prediction::Inter(Split::None));
        let skip_vector = coder.neighbors.predict_skip_vector(&macroblock);
        let vector = match self.flags[index] {
            [false, false] => return None,
            [is_unchanged, true] if !is_unchanged || skip_vector == self.vector => self.vector,
            _ => MotionVector::default(),
        };
        let region = Region {
            origin: coder.origin,
            partition: Partition::WHOLE,
        };
        let reference = coder
            .picture
            .reference
            .filter(|reference| reference.is_reachable(region, vector))?;
        reference.predict_samples(region, vector, &mut macroblock.samples);
        let chroma_error = compute_squared_error(
            coder.source.chroma.as_flattened().as_flattened(),
            macroblock.samples.chroma.as_flattened().as_flattened(),
        );
        if coder.exceeds_bits(chroma_error, MAX_CHROMA_ERROR_BITS) {
            coder.code_chroma(&mut macroblock);
            macroblock.update_patterns();
        }
        let predicted_vector = if vector == skip_vector && macroblock.chroma_pattern == 0 {
            macroblock.prediction = Prediction::Skip;
            vector
        } else {
            coder
                .neighbors
                .predict_vector(&macroblock, Partition::WHOLE)
        };
        macroblock.set_vector(Partition::WHOLE, vector, predicted_vector);
        Some(macroblock)
    }
}

/// The encoder of one stream of a scrolling screen.
#[derive(Default)]
pub struct ScrollEncoder {
    reference: Option<Reference>,
    keyframe_id: u8,
    frame_number: u8,
}

impl ScrollEncoder {
    /// Encodes `picture` as a delta frame given its `copies` of the last picture, or else as a keyframe.
    pub fn encode_frame(
        &mut self,
        picture: &Picture,
        copies: Option<&CopyMap>,
        quantizer: u8,
    ) -> AccessUnit {
        let (reference, copies) = self.reference.take().zip(copies).unzip();
        let is_keyframe = reference.is_none();
        self.keyframe_id = self.keyframe_id.wrapping_add(is_keyframe.into());
        self.frame_number = if is_keyframe {
            0
        } else {
            self.frame_number.wrapping_add(1)
        };
        let header = PictureHeader {
            keyframe_id: is_keyframe.then_some(self.keyframe_id),
            frame_number: self.frame_number,
            quantizer,
            chroma_offset: CHROMA_OFFSET,
            is_deblocked: false,
        };
        let coder = PictureCoder {
            is_real_time: true,
            ..PictureCoder::new(picture, reference.as_ref(), header)
        };
        let mut reconstruction = Picture::new(get_coded_size(picture.get_size()));
        let macroblock_count = reconstruction.get_size().get_pixel_count() / 256;
        let slice_length = macroblock_count.div_ceil(SLICE_COUNT);
        let (slices, samples): (Vec<_>, Vec<_>) = (0..macroblock_count)
            .into_par_iter()
            .step_by(slice_length)
            .map(|start| {
                let mut samples = Vec::with_capacity(slice_length);
                let indices = start..macroblock_count.min(start + slice_length);
                let (slice, _) = coder.encode_slice(indices, |index, coder| {
                    let copy = copies.and_then(|copies| copies.code_copy(index, coder));
                    let macroblock = copy.unwrap_or_else(|| coder.choose_macroblock());
                    samples.push(macroblock.samples.clone());
                    macroblock
                });
                (slice, samples)
            })
            .collect();
        write_samples(&mut reconstruction, samples.iter().flatten());
        self.reference = Some(Reference::without_search(reconstruction));
        write_access_unit(header, picture.get_size(), &slices.concat())
    }
}

/// Fills `picture`, whose sides are whole macroblocks, with `macroblocks` in raster order.
fn write_samples<'a>(picture: &mut Picture, macroblocks: impl Iterator<Item = &'a Samples>) {
    fn write_square<const SIDE: usize>(
        plane: &mut Plane,
        index: usize,
        square: &[[u8; SIDE]; SIDE],
    ) {
        let width = plane.size.width as usize;
        let (x, y) = (SIDE * index % width, SIDE * (SIDE * index / width));
        for (row_index, row) in square.iter().enumerate() {
            plane.samples[(y + row_index) * width + x..][..SIDE].copy_from_slice(row);
        }
    }
    let [luma, blue, red] = &mut picture.planes;
    for (index, samples) in macroblocks.enumerate() {
        write_square(luma, index, &samples.luma);
        write_square(blue, index, &samples.chroma[0]);
        write_square(red, index, &samples.chroma[1]);
    }
}

#[cfg(test)]
mod tests {
    use lectern_generator::ContentDescriptor;
    use lectern_picture::{VideoDecoder, compute_psnr};

    use super::*;

    #[test]
    fn scrolled_text_keeps_its_quality_in_small_frames() {
        for size in ["960x544", "1002x566"] {
            let (mut encoder, mut decoder) =
                (ScrollEncoder::default(), VideoDecoder::new().unwrap());
            let mut previous: Option<Picture> = None;
            let mut sizes = Vec::new();
            for offset in [100, 101, 108, 140, 139, 139, 120, 153, 170, 200] {
                let descriptor: ContentDescriptor =
                    format!("document:{size}:1:{offset}").parse().unwrap();
                let picture = descriptor.render().unwrap();
                let copies = previous
                    .replace(picture.clone())
                    .map(|previous| CopyMap::new(&previous, &picture));
                let unit = encoder.encode_frame(&picture, copies.as_ref(), 30);
                let psnr_db = compute_psnr(&picture, &decoder.decode(&unit.data).unwrap());
                assert!(psnr_db > 37.0, "{psnr_db} dB at {descriptor:?}");
                sizes.push(unit.data.len());
            }
            assert!(sizes[1..].iter().sum::<usize>() < sizes[0] / 2, "{sizes:?}");
        }
    }
}
