//! Measures a picture's detail before encoding, to balance slices and to predict quality.

use std::ops::Range;

use super::macroblock::Square;

use lectern_picture::Picture;

/// The energy above which a block needs a residual or a motion search.
const DETAIL_ENERGY: u32 = 400;
/// Blocks of photographs and gradients, which deblocking improves.
const SMOOTH_ENERGIES: Range<u32> = 16..DETAIL_ENERGY;
/// The energy above which a block holds a sharp edge, which deblocking damages.
const EDGE_ENERGY: u32 = 10_000;
/// Less work than this does not repay the 75 bytes that a further slice costs.
const MIN_SLICE_WORK: usize = 500;
/// One run of macroblocks in each period is sampled. A prime avoids sampling only some columns.
const SAMPLE_PERIOD: usize = 47;
const SAMPLE_RUN_LENGTH: usize = 3;

/// The numbers of a macroblock's luma blocks by energy, their squared deviation from their mean.
#[derive(Default)]
struct BlockCounts {
    smooth: usize,
    detailed: usize,
    edge: usize,
}

impl BlockCounts {
    fn from_luma(luma: &Square<16>) -> Self {
        let mut counts = Self::default();
        for rows in luma.as_chunks::<4>().0 {
            if rows.iter().all(|row| *row == [rows[0][0]; 16]) {
                continue;
            }
            let (mut sums, mut square_sums) = ([0_u32; 16], [0_u32; 16]);
            for row in rows {
                for (column, &sample) in row.iter().enumerate() {
                    sums[column] += u32::from(sample);
                    square_sums[column] += u32::from(sample).pow(2);
                }
            }
            for (sums, square_sums) in sums.chunks_exact(4).zip(square_sums.chunks_exact(4)) {
                let energy = square_sums.iter().sum::<u32>() - sums.iter().sum::<u32>().pow(2) / 16;
                counts.smooth += usize::from(SMOOTH_ENERGIES.contains(&energy));
                counts.detailed += usize::from(energy >= DETAIL_ENERGY);
                counts.edge += usize::from(energy >= EDGE_ENERGY);
            }
        }
        counts
    }

    /// Returns the encoding time, relative to that of a flat macroblock.
    fn estimate_work(&self) -> usize {
        if self.detailed > 0 {
            4 + self.detailed
        } else {
            1 + self.smooth / 4
        }
    }
}

/// The detail of every macroblock of a picture.
pub struct Analysis<'a> {
    pub(super) picture: &'a Picture,
    macroblocks: Vec<BlockCounts>,
}

impl<'a> Analysis<'a> {
    /// Analyzes `picture` on this thread, which takes less time than waking others.
    pub fn new(picture: &'a Picture) -> Self {
        let size = picture.get_size();
        let column_count = size.width.div_ceil(16) as usize;
        let measure_macroblock = |index: usize| {
            BlockCounts::from_luma(
                &picture.planes[0]
                    .copy_square(16 * (index % column_count), 16 * (index / column_count)),
            )
        };
        let indices = 0..column_count * size.height.div_ceil(16) as usize;
        Self {
            picture,
            macroblocks: indices.map(measure_macroblock).collect(),
        }
    }

    /// Returns whether the deblocking filter is expected to improve the picture.
    pub(super) fn is_photographic(&self) -> bool {
        let smooth_count: usize = self.macroblocks.iter().map(|counts| counts.smooth).sum();
        smooth_count > self.macroblocks.iter().map(|counts| counts.edge).sum()
    }

    /// Returns runs of macroblocks spread over the picture, and their fraction of its detail.
    pub(super) fn plan_sample(&self) -> (Vec<Range<usize>>, f64) {
        let count = self.macroblocks.len();
        let runs: Vec<_> = (0..count)
            .step_by(SAMPLE_PERIOD)
            .map(|start| start..count.min(start + SAMPLE_RUN_LENGTH))
            .collect();
        let sampled_work: usize = runs.iter().map(|run| self.sum_work(run.clone())).sum();
        (runs, sampled_work as f64 / self.sum_work(0..count) as f64)
    }

    fn sum_work(&self, indices: Range<usize>) -> usize {
        self.macroblocks[indices]
            .iter()
            .map(BlockCounts::estimate_work)
            .sum()
    }

    /// Divides the macroblocks into slices that take about equally long to encode.
    pub(super) fn plan_slices(&self, slice_count: usize) -> Vec<Range<usize>> {
        let slice_work = self
            .sum_work(0..self.macroblocks.len())
            .div_ceil(slice_count)
            .max(MIN_SLICE_WORK);
        let mut slices = Vec::new();
        let (mut start, mut work) = (0, 0);
        for (index, counts) in self.macroblocks.iter().enumerate() {
            work += counts.estimate_work();
            if work >= slice_work || index + 1 == self.macroblocks.len() {
                slices.push(start..index + 1);
                (start, work) = (index + 1, 0);
            }
        }
        slices
    }
}
