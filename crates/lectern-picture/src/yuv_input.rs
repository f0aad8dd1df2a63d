//! Converts the limited-range 4:2:0 pictures that browsers capture.

use lectern_types::{InvalidValue, PictureSize};

use crate::Picture;

/// How the Cb and Cr samples follow the luma plane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChromaLayout {
    /// I420.
    Planar,
    /// NV12.
    Interleaved,
}

/// The matrix from R'G'B' to Y'CbCr.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColorMatrix {
    /// That of a [`Picture`].
    Bt709,
    /// That of most cameras, and of the screens that Chromium captures.
    Bt601,
}

/// What BT.601's Cb and Cr add to BT.709's Y', Cb and Cr, in units of 1/4096.
const BT601_TO_BT709: [[i32; 2]; 3] = [[-473, -852], [4172, 469], [307, 4200]];

impl Picture {
    /// Copies `samples`, in rows without padding. The sides of `size` must be even.
    pub fn try_from_yuv(
        size: PictureSize,
        samples: &[u8],
        layout: ChromaLayout,
        matrix: ColorMatrix,
    ) -> Result<Self, InvalidValue> {
        let pixel_count = size.validate()?.get_pixel_count();
        if size != size.to_encodable() || samples.len() != pixel_count * 3 / 2 {
            let expected = "width * height * 1.5 bytes, with even sides";
            return Err(InvalidValue::new("YUV length", samples.len(), expected));
        }
        let mut picture = Self::new(size);
        let [luma, blue, red] = picture.planes.each_mut().map(|plane| &mut plane.samples);
        let (luma_samples, chroma_samples) = samples.split_at(pixel_count);
        luma.copy_from_slice(luma_samples);
        if layout == ChromaLayout::Planar {
            blue.copy_from_slice(&chroma_samples[..pixel_count / 4]);
            red.copy_from_slice(&chroma_samples[pixel_count / 4..]);
        } else {
            for (target, pair) in blue.iter_mut().zip(red).zip(chroma_samples.as_chunks().0) {
                [*target.0, *target.1] = *pair;
            }
        }
        if matrix == ColorMatrix::Bt601 {
            picture.convert_from_bt601();
        }
        Ok(picture)
    }

    /// Leaves gray unchanged, which a conversion through R'G'B' would round.
    fn convert_from_bt601(&mut self) {
        let width = self.get_size().width as usize;
        let [luma, blue, red] = &mut self.planes;
        let chroma_rows = blue.iter_rows_mut().zip(red.iter_rows_mut());
        let mut luma_offsets = vec![0; width / 2];
        for (rows, (blue, red)) in luma.samples.chunks_exact_mut(2 * width).zip(chroma_rows) {
            for ((blue, red), offset) in blue.iter_mut().zip(red).zip(&mut luma_offsets) {
                let chroma = [*blue, *red].map(|sample| i32::from(sample) - 128);
                let terms = BT601_TO_BT709
                    .map(|weights| (weights[0] * chroma[0] + weights[1] * chroma[1] + 2048) >> 12);
                *offset = terms[0] as i8;
                [*blue, *red] = [terms[1], terms[2]].map(|term| (term + 128).clamp(0, 255) as u8);
            }
            for row in rows.chunks_exact_mut(width) {
                for (pair, &offset) in row.as_chunks_mut::<2>().0.iter_mut().zip(&luma_offsets) {
                    *pair = pair.map(|sample| sample.saturating_add_signed(offset));
                }
            }
        }
    }
}
