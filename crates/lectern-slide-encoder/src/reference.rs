//! The reference picture and motion compensation (H.264 clause 8.4.2.2).

use std::array::from_fn;

use rayon::prelude::*;
use wide::{i16x16, u8x16};

use super::macroblock::{MotionVector, Partition, Samples};
use super::patch_index::PatchIndex;
use super::transform::compute_squared_error;
use lectern_picture::Picture;
use lectern_picture::Plane;

/// The vector ranges that levels 3.1 and above allow, in quarter samples.
const HORIZONTAL_RANGE: std::ops::Range<i16> = -8192..8192;
const VERTICAL_RANGE: std::ops::Range<i16> = -2048..2048;
/// The widths and heights, in blocks, of the partitions that have an index.
const INDEXED_SHAPES: [(usize, usize); 3] = [(4, 4), (2, 4), (2, 2)];

/// A decoded picture, prepared for motion search.
pub(super) struct Reference {
    picture: Picture,
    /// Luma at half-sample offsets to the right, downward, and both. Without them only
    /// whole-sample vectors are reachable.
    half_sample_planes: Vec<Plane>,
    indexes: Vec<PatchIndex>,
}

/// A partition at its position in the picture.
#[derive(Clone, Copy)]
pub(super) struct Region {
    /// The luma coordinates of the macroblock.
    pub origin: (usize, usize),
    pub partition: Partition,
}

impl Region {
    /// Returns the region's top left corner displaced by `vector`, in quarter samples.
    #[inline]
    pub fn displace_by(self, vector: MotionVector) -> (isize, isize) {
        let (x, y) = (
            self.origin.0 + 4 * self.partition.x,
            self.origin.1 + 4 * self.partition.y,
        );
        (
            4 * x as isize + isize::from(vector.x),
            4 * y as isize + isize::from(vector.y),
        )
    }
}

impl Reference {
    /// Prepares `picture`, whose sides must be whole macroblocks.
    pub fn new(picture: Picture) -> Self {
        let luma = &picture.planes[0];
        let (half_sample_planes, indexes) = rayon::join(
            || interpolate_half_samples(luma).into(),
            || {
                INDEXED_SHAPES
                    .par_iter()
                    .map(|&shape| PatchIndex::new(luma, shape))
                    .collect()
            },
        );
        Self {
            picture,
            half_sample_planes,
            indexes,
        }
    }

    /// Like [`Self::new`], with no interpolation and no index.
    pub fn without_search(picture: Picture) -> Self {
        Self {
            picture,
            half_sample_planes: Vec::new(),
            indexes: Vec::new(),
        }
    }

    /// Returns the index of patches with the shape of `partition`, if there is one.
    pub fn get_index(&self, partition: Partition) -> Option<&PatchIndex> {
        self.indexes
            .iter()
            .find(|index| index.get_shape() == (partition.width, partition.height))
    }

    /// Returns whether `vector` is legal and keeps `region` inside the picture.
    #[inline]
    pub fn is_reachable(&self, region: Region, vector: MotionVector) -> bool {
        let (x, y) = region.displace_by(vector);
        let size = self.picture.get_size();
        ((vector.x | vector.y) % 4 == 0 || !self.half_sample_planes.is_empty())
            && HORIZONTAL_RANGE.contains(&vector.x)
            && VERTICAL_RANGE.contains(&vector.y)
            && (0..=4 * size.width as isize - 16 * region.partition.width as isize).contains(&x)
            && (0..=4 * size.height as isize - 16 * region.partition.height as isize).contains(&y)
    }

    /// Returns the squared error of the luma prediction of `region` at a reachable `vector`, against
    /// the unpadded rows of `source`. It stops at a partial sum that exceeds `max_error`.
    #[inline]
    pub fn measure_luma_error(
        &self,
        region: Region,
        vector: MotionVector,
        source: &[u8],
        max_error: f32,
    ) -> f32 {
        let prediction = self.predict_luma(region, vector);
        match region.partition.width {
            4 => prediction.measure_error::<16>(source, max_error),
            _ => prediction.measure_error::<8>(source, max_error),
        }
    }

    #[inline]
    fn predict_luma(&self, region: Region, vector: MotionVector) -> LumaPrediction<'_> {
        let (x, y) = region.displace_by(vector);
        let (x, y) = (x as usize, y as usize);
        // A quarter sample is the mean of two half-grid samples. On a diagonal they are the two that
        // lie between full samples in exactly one direction.
        let (mut first, mut second) = ((x / 2, y / 2), (x.div_ceil(2), y.div_ceil(2)));
        if (first.0 + first.1).is_multiple_of(2) {
            std::mem::swap(&mut first.0, &mut second.0);
        }
        LumaPrediction {
            sources: [
                self.get_half_grid_samples(first),
                self.get_half_grid_samples(second),
            ],
            stride: self.picture.planes[0].size.width as usize,
        }
    }

    /// Returns the samples from position `(x, y)`, in half samples, to the end of their plane.
    #[inline]
    fn get_half_grid_samples(&self, (x, y): (usize, usize)) -> &[u8] {
        let plane = match x % 2 + 2 * (y % 2) {
            0 => &self.picture.planes[0],
            phase => &self.half_sample_planes[phase - 1],
        };
        &plane.samples[y / 2 * plane.size.width as usize + x / 2..]
    }

    /// Writes the luma and chroma prediction of `region` at a reachable `vector` into `samples`.
    pub fn predict_samples(&self, region: Region, vector: MotionVector, samples: &mut Samples) {
        match region.partition.width {
            4 => self.predict_rows::<16, 8>(region, vector, samples),
            _ => self.predict_rows::<8, 4>(region, vector, samples),
        }
    }

    fn predict_rows<const WIDTH: usize, const CHROMA_WIDTH: usize>(
        &self,
        region: Region,
        vector: MotionVector,
        samples: &mut Samples,
    ) {
        let (partition, luma) = (region.partition, self.predict_luma(region, vector));
        let luma_rows = &mut samples.luma[4 * partition.y..][..4 * partition.height];
        for (index, rows) in luma_rows.chunks_exact_mut(16 / WIDTH).enumerate() {
            let chunk = luma.get_chunk::<WIDTH>(index);
            for (row, means) in rows.iter_mut().zip(chunk.chunks_exact(WIDTH)) {
                row[4 * partition.x..][..WIDTH].copy_from_slice(means);
            }
        }
        let (x, y) = region.displace_by(vector);
        let (x, y) = (x as usize, y as usize);
        let (x_fraction, y_fraction) = (x as u16 % 8, y as u16 % 8);
        for (plane, square) in self.picture.planes[1..].iter().zip(&mut samples.chroma) {
            if (x_fraction, y_fraction) == (0, 0) && partition == Partition::WHOLE {
                *square = plane.copy_square(x / 8, y / 8);
                continue;
            }
            let interpolate_row = |row_index: usize| -> [u16; CHROMA_WIDTH] {
                let row = &plane.samples[row_index * plane.size.width as usize..];
                let left = &row[x / 8..][..CHROMA_WIDTH];
                let right = &row[x.div_ceil(8)..][..CHROMA_WIDTH];
                from_fn(|index| {
                    (8 - x_fraction) * u16::from(left[index]) + x_fraction * u16::from(right[index])
                })
            };
            let rows = &mut square[2 * partition.y..][..2 * partition.height];
            for (row_index, row) in rows.iter_mut().enumerate() {
                let upper = interpolate_row(y / 8 + row_index);
                let lower = interpolate_row(y.div_ceil(8) + row_index);
                let means: [u8; CHROMA_WIDTH] = from_fn(|index| {
                    (((8 - y_fraction) * upper[index] + y_fraction * lower[index] + 32) >> 6) as u8
                });
                row[2 * partition.x..][..CHROMA_WIDTH].copy_from_slice(&means);
            }
        }
    }
}

/// The luma prediction of a partition: the mean of two sources, whose rows are `stride` apart.
struct LumaPrediction<'a> {
    sources: [&'a [u8]; 2],
    stride: usize,
}

impl LumaPrediction<'_> {
    /// Returns the 16 samples from `16 * index` in raster order, for a partition of `WIDTH` samples.
    #[inline(always)]
    fn get_chunk<const WIDTH: usize>(&self, index: usize) -> [u8; 16] {
        let mut chunks = [[0; 16]; 2];
        for (chunk, source) in chunks.iter_mut().zip(self.sources) {
            for (row_index, row) in chunk.chunks_exact_mut(WIDTH).enumerate() {
                let start = (16 / WIDTH * index + row_index) * self.stride;
                row.copy_from_slice(&source[start..start + WIDTH]);
            }
        }
        average_samples(chunks[0], chunks[1])
    }

    #[inline(always)]
    fn measure_error<const WIDTH: usize>(&self, source: &[u8], max_error: f32) -> f32 {
        let mut error = 0.0;
        for (index, source) in source.as_chunks::<64>().0.iter().enumerate() {
            let mut chunks = [[0; 16]; 4];
            for (offset, chunk) in chunks.iter_mut().enumerate() {
                *chunk = self.get_chunk::<WIDTH>(4 * index + offset);
            }
            error += compute_squared_error(source, chunks.as_flattened());
            if error > max_error {
                break;
            }
        }
        error
    }
}

#[inline(always)]
fn average_samples(first: [u8; 16], second: [u8; 16]) -> [u8; 16] {
    let sums = i16x16::from(u8x16::new(first)) + i16x16::from(u8x16::new(second));
    let means: i16x16 = (sums + 1) >> 1;
    means.to_array().map(|mean| mean as u8)
}

#[inline]
fn apply_six_taps(get_tap: impl Fn(usize) -> i32) -> i32 {
    get_tap(0) + get_tap(5) - 5 * (get_tap(1) + get_tap(4)) + 20 * (get_tap(2) + get_tap(3))
}

fn interpolate_half_samples(luma: &Plane) -> [Plane; 3] {
    let (width, height) = (luma.size.width as usize, luma.size.height as usize);
    let round_sample =
        |value: i32, shift: u32| ((value + (1 << (shift - 1))) >> shift).clamp(0, 255) as u8;
    let filter_row = |row: &[i32], shift, target: &mut Vec<u8>| {
        let padded = [&[row[0]; 2], row, &[row[width - 1]; 3]].concat();
        target.extend(
            padded
                .windows(6)
                .map(|taps| round_sample(apply_six_taps(|index| taps[index]), shift)),
        );
    };
    let [mut right, mut down, mut diagonal] = [(); 3].map(|()| Vec::with_capacity(width * height));
    for y in 0..height {
        let rows: [&[u8]; 6] =
            from_fn(|index| luma.get_row((y + index).saturating_sub(2).min(height - 1)));
        let full_row: Vec<i32> = rows[2].iter().map(|&sample| sample.into()).collect();
        let half_row: Vec<i32> = (0..width)
            .map(|x| apply_six_taps(|index| rows[index][x].into()))
            .collect();
        filter_row(&full_row, 5, &mut right);
        filter_row(&half_row, 10, &mut diagonal);
        down.extend(half_row.iter().map(|&value| round_sample(value, 5)));
    }
    [right, down, diagonal].map(|samples| Plane {
        size: luma.size,
        samples,
    })
}
