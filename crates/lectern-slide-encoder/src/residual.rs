//! Chooses levels by rate-distortion cost and reconstructs the samples.

use std::array::from_fn;

use super::coder::MacroblockCoder;
use super::macroblock::{BLOCK_ORDER, Levels, Macroblock, Square, has_levels};
use super::syntax::{Category, LevelContext, write_levels};
use super::transform::{
    Block, Scales, ZIGZAG, apply_hadamard, compute_squared_error, get_block, set_block,
};

/// No list of levels takes fewer bits, so a smaller error is never worth correcting.
const MIN_RESIDUAL_BITS: f32 = 5.0;

const ROUNDING_OFFSET: f32 = 0.45;
/// Approximates the rounding of [`MacroblockCoder::choose_levels`] without its search.
const ESTIMATE_ROUNDING_OFFSET: f32 = 0.38;

/// A luma block with its residual.
pub(super) struct CodedBlock {
    pub levels: Levels,
    pub samples: Block,
    pub cost: f32,
}

impl MacroblockCoder<'_> {
    /// Rounds `exact_levels` into `levels`, then lowers each level for which that reduces the cost.
    /// Returns the cost.
    fn choose_levels(
        &self,
        context: LevelContext,
        exact_levels: &[f32],
        error_weights: &[f32],
        levels: &mut [i16],
    ) -> f32 {
        let get_rate_cost =
            |levels: &[i16]| self.get_rate_cost(|sink| write_levels(sink, context, levels));
        let get_error = |index: usize, level: i16| {
            error_weights[index] * (exact_levels[index] - f32::from(level)).powi(2)
        };
        let (mut error, mut zero_cost) = (0.0, get_rate_cost(&[]));

        for (index, level) in levels.iter_mut().enumerate() {
            *level = (exact_levels[index] + ROUNDING_OFFSET.copysign(exact_levels[index])) as i16;
            error += get_error(index, *level);
            zero_cost += get_error(index, 0);
        }
        let mut rate_cost = get_rate_cost(levels);
        for index in (0..levels.len()).rev() {
            let level = levels[index];
            let lower_level = level - level.signum();
            let added_error = get_error(index, lower_level) - get_error(index, level);
            // Removing a level also saves its sign and its position.
            let max_saved_bits = if lower_level == 0 { 8.0 } else { 2.0 };
            if level == 0 || self.exceeds_bits(added_error, max_saved_bits) {
                continue;
            }
            levels[index] = lower_level;
            let lower_rate_cost = get_rate_cost(levels);
            if lower_rate_cost + added_error < rate_cost {
                rate_cost = lower_rate_cost;
                error += added_error;
            } else {
                levels[index] = level;
            }
        }
        if zero_cost <= error + rate_cost {
            levels.fill(0);
        }
        zero_cost.min(error + rate_cost)
    }

    fn is_negligible(&self, squared_error: f32) -> bool {
        !self.exceeds_bits(squared_error, MIN_RESIDUAL_BITS)
    }

    /// Estimates the cost of [`Self::code_luma_block`] from levels that are only rounded.
    pub fn estimate_luma_cost(
        &self,
        context: LevelContext,
        source: &Block,
        prediction: &Block,
    ) -> f32 {
        let get_rate_cost =
            |levels: &[i16]| self.get_rate_cost(|sink| write_levels(sink, context, levels));
        let prediction_error = compute_squared_error(source, prediction);
        let zero_cost = prediction_error + get_rate_cost(&[]);
        if self.is_negligible(prediction_error) {
            return zero_cost;
        }
        let scales = &self.picture.luma_scales;
        let exact_levels = scales.transform_residual(source, prediction);
        let levels =
            exact_levels.map(|level| (level + ESTIMATE_ROUNDING_OFFSET.copysign(level)) as i16);
        let errors: [f32; 16] = from_fn(|index| {
            scales.error_weights[index] * (exact_levels[index] - f32::from(levels[index])).powi(2)
        });
        zero_cost.min(errors.iter().sum::<f32>() + get_rate_cost(&levels))
    }

    /// Codes the difference between a luma block's `source` and its `prediction`.
    pub fn code_luma_block(
        &self,
        context: LevelContext,
        source: &Block,
        prediction: &Block,
    ) -> CodedBlock {
        let scales = &self.picture.luma_scales;
        let mut coded = CodedBlock {
            levels: [0; 16],
            samples: *prediction,
            cost: compute_squared_error(source, prediction),
        };
        if self.is_negligible(coded.cost) {
            coded.cost += self.get_rate_cost(|sink| write_levels(sink, context, &[]));
            return coded;
        }
        coded.cost = self.choose_levels(
            context,
            &scales.transform_residual(source, prediction),
            &scales.error_weights,
            &mut coded.levels,
        );
        if has_levels(&coded.levels) {
            coded.samples = scales.reconstruct_block(prediction, &coded.levels, 0);
        }
        coded
    }

    /// Codes the luma residual of an inter macroblock whose samples hold its prediction.
    pub fn code_inter_luma(&self, current: &mut Macroblock) {
        for blocks in BLOCK_ORDER.as_chunks::<4>().0 {
            let predictions = blocks.map(|block| get_block(&current.samples.luma, block));
            let mut gain = 0.0;
            for (&block, prediction) in blocks.iter().zip(&predictions) {
                let source = get_block(&self.source.luma, block);
                let coded = self.code_luma_block(
                    LevelContext::new(&self.neighbors, current, Category::Luma, 0, block),
                    &source,
                    prediction,
                );
                gain += compute_squared_error(&source, prediction) - coded.cost;
                current.luma_levels[block] = coded.levels;
                set_block(&mut current.samples.luma, block, &coded.samples);
            }
            // A quadrant without levels also saves its four coded block flags.
            if gain < self.picture.lambda {
                for (&block, prediction) in blocks.iter().zip(&predictions) {
                    current.luma_levels[block] = [0; 16];
                    set_block(&mut current.samples.luma, block, prediction);
                }
            }
        }
    }

    /// Codes the luma residual of an Intra 16x16 macroblock whose samples hold its prediction.
    pub fn code_intra_16x16_luma(&self, current: &mut Macroblock) {
        let (scales, source) = (&self.picture.luma_scales, &self.source.luma);
        if self.is_negligible(compute_squared_error(
            source.as_flattened(),
            current.samples.luma.as_flattened(),
        )) {
            return;
        }
        for block in BLOCK_ORDER {
            let context = LevelContext::new(&self.neighbors, current, Category::LumaAc, 0, block);
            current.luma_levels[block] = self.choose_ac_levels(
                context,
                scales,
                &get_block(source, block),
                &get_block(&current.samples.luma, block),
            );
        }
        let context = LevelContext::new(&self.neighbors, current, Category::LumaDc, 0, 0);
        current.luma_dc_levels = self.code_dc_levels(
            context,
            scales,
            source,
            &mut current.samples.luma,
            &current.luma_levels,
        );
    }

    /// Codes the chroma residual of a macroblock whose samples hold its prediction.
    pub fn code_chroma(&self, current: &mut Macroblock) {
        let scales = &self.picture.chroma_scales;
        for (plane, source) in self.source.chroma.iter().enumerate() {
            if self.is_negligible(
                scales.error_factor
                    * compute_squared_error(
                        source.as_flattened(),
                        current.samples.chroma[plane].as_flattened(),
                    ),
            ) {
                continue;
            }
            for block in 0..4 {
                let context =
                    LevelContext::new(&self.neighbors, current, Category::ChromaAc, plane, block);
                current.chroma_levels[plane][block] = self.choose_ac_levels(
                    context,
                    scales,
                    &get_block(source, block),
                    &get_block(&current.samples.chroma[plane], block),
                );
            }
            let context = LevelContext::new(&self.neighbors, current, Category::ChromaDc, plane, 0);
            current.chroma_dc_levels[plane] = self.code_dc_levels(
                context,
                scales,
                source,
                &mut current.samples.chroma[plane],
                &current.chroma_levels[plane],
            );
        }
    }

    fn choose_ac_levels(
        &self,
        context: LevelContext,
        scales: &Scales,
        source: &Block,
        prediction: &Block,
    ) -> Levels {
        let mut levels = [0; 16];
        if !self.is_negligible(scales.error_factor * compute_squared_error(source, prediction)) {
            self.choose_levels(
                context,
                &scales.transform_residual(source, prediction)[1..],
                &scales.error_weights[1..],
                &mut levels[1..],
            );
        }
        levels
    }

    /// Chooses the jointly coded DC levels of `COUNT` blocks, and adds the whole residual to `samples`.
    fn code_dc_levels<const SIDE: usize, const COUNT: usize>(
        &self,
        context: LevelContext,
        scales: &Scales,
        source: &Square<SIDE>,
        samples: &mut Square<SIDE>,
        ac_levels: &[Levels; COUNT],
    ) -> [i16; COUNT] {
        let is_luma = COUNT == 16;
        let positions: [usize; COUNT] =
            from_fn(|index| if is_luma { ZIGZAG[index] } else { index });
        let sum_block = |square, block| {
            get_block(square, block)
                .into_iter()
                .map(i32::from)
                .sum::<i32>()
        };
        let coefficients = apply_hadamard::<COUNT>(from_fn(|block| {
            sum_block(source, block) - sum_block(samples, block)
        }));
        let exact_levels = positions.map(|position| {
            coefficients[position] as f32 * scales.coefficient_scales[0] / (SIDE / 4) as f32
        });
        let mut levels = [0; COUNT];
        self.choose_levels(
            context,
            &exact_levels,
            &[scales.error_weights[0]; COUNT],
            &mut levels,
        );

        let mut scaled_levels = [0; COUNT];
        for (position, level) in positions.into_iter().zip(levels) {
            scaled_levels[position] = i32::from(level) * scales.level_scales[0];
        }
        for (block, value) in apply_hadamard(scaled_levels).into_iter().enumerate() {
            let scaled_dc = if is_luma {
                (value + 2) >> 2
            } else {
                value >> 1
            };
            if scaled_dc != 0 || has_levels(&ac_levels[block]) {
                set_block(
                    samples,
                    block,
                    &scales.reconstruct_block(
                        &get_block(samples, block),
                        &ac_levels[block],
                        scaled_dc,
                    ),
                );
            }
        }
        levels
    }
}
