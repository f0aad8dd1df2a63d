//! Binarization and context selection of the macroblock layer (H.264 clauses 7.3.5, 9.3.2, 9.3.3).

use super::cabac::BinSink;
use super::macroblock::{
    BLOCK_ORDER, BlockRef, Macroblock, MotionVector, Neighbors, Prediction, Split, has_levels,
};

// The first context of each syntax element, from table 9-34.
const I_TYPE_CONTEXT: usize = 3;
const SKIP_CONTEXT: usize = 11;
const P_TYPE_CONTEXT: usize = 14;
const P_INTRA_TYPE_CONTEXT: usize = 17;
const QUADRANT_TYPE_CONTEXT: usize = 21;
const VECTOR_CONTEXTS: [usize; 2] = [40, 47];
const QUANTIZER_DELTA_CONTEXT: usize = 60;
const CHROMA_MODE_CONTEXT: usize = 64;
const INTRA_MODE_CONTEXT: usize = 68;
const LUMA_PATTERN_CONTEXT: usize = 73;
const CHROMA_PATTERN_CONTEXT: usize = 77;
const CODED_BLOCK_CONTEXT: usize = 85;
const SIGNIFICANCE_CONTEXT: usize = 105;
const LAST_LEVEL_CONTEXT: usize = 166;
const MAGNITUDE_CONTEXT: usize = 227;

/// The kind of a list of levels (`ctxBlockCat`).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Category {
    LumaDc,
    LumaAc,
    Luma,
    ChromaDc,
    ChromaAc,
}

/// Selects the contexts for one list of levels.
#[derive(Clone, Copy)]
pub(super) struct LevelContext {
    category: Category,
    coded_block_context: usize,
}

impl LevelContext {
    /// Derives the contexts of `block` in `current`. `plane` selects Cb or Cr for chroma categories.
    #[inline]
    pub fn new(
        neighbors: &Neighbors,
        current: &Macroblock,
        category: Category,
        plane: usize,
        block: usize,
    ) -> Self {
        let is_coded = |(macroblock, index): BlockRef| match category {
            Category::LumaDc => has_levels(&macroblock.luma_dc_levels),
            Category::LumaAc | Category::Luma => has_levels(&macroblock.luma_levels[index]),
            Category::ChromaDc => has_levels(&macroblock.chroma_dc_levels[plane]),
            Category::ChromaAc => has_levels(&macroblock.chroma_levels[plane][index]),
        };
        let side = [1, 4, 4, 1, 2][category as usize];
        let [left, top] = neighbors
            .get_adjacent_blocks(current, block, side)
            .map(|block| usize::from(block.map_or(current.is_intra(), is_coded)));
        Self {
            category,
            coded_block_context: CODED_BLOCK_CONTEXT + 4 * category as usize + left + 2 * top,
        }
    }
}

/// Writes one `residual_block_cabac`.
#[inline]
pub(super) fn write_levels(sink: &mut impl BinSink, context: LevelContext, levels: &[i16]) {
    let last_index = levels.iter().rposition(|&level| level != 0);
    sink.write_bin(context.coded_block_context, last_index.is_some());
    let Some(last_index) = last_index else {
        return;
    };
    let map_offset = [0, 15, 29, 44, 47][context.category as usize];
    let mut significance_mask = 1_u32 << last_index;
    for (index, &level) in levels[..levels.len() - 1]
        .iter()
        .enumerate()
        .take(last_index + 1)
    {
        sink.write_bin(SIGNIFICANCE_CONTEXT + map_offset + index, level != 0);
        significance_mask |= u32::from(level != 0) << index;
        let last_context = LAST_LEVEL_CONTEXT + map_offset + index;
        sink.write_optional_bin(level != 0, last_context, index == last_index);
    }
    let base = MAGNITUDE_CONTEXT + [0, 10, 20, 30, 39][context.category as usize];
    let (mut one_count, mut larger_count) = (0, 0);
    while let Some(index) = significance_mask.checked_ilog2() {
        significance_mask ^= 1 << index;
        let level = levels[index as usize];
        let magnitude = u32::from(level.unsigned_abs());
        sink.write_bin(
            base + if larger_count > 0 {
                0
            } else {
                (one_count + 1).min(4)
            },
            magnitude > 1,
        );
        if magnitude > 1 {
            for bound in 2..=magnitude.min(14) {
                sink.write_bin(base + 5 + larger_count.min(4), magnitude > bound);
            }
            if magnitude >= 15 {
                sink.write_exp_golomb(0, magnitude - 15);
            }
            larger_count += 1;
        } else {
            one_count += 1;
        }
        sink.write_bypass(1, u32::from(level < 0));
    }
}

/// Returns the context increments of the first bin of each vector component at `block`.
pub(super) fn get_vector_increments(
    neighbors: &Neighbors,
    current: &Macroblock,
    block: usize,
) -> [usize; 2] {
    let [left, top] = neighbors
        .get_adjacent_blocks(current, block, 4)
        .map(|block| {
            block
                .map(|(macroblock, index)| macroblock.vector_differences[index])
                .unwrap_or_default()
        });
    [(left.x, top.x), (left.y, top.y)].map(|(left, top)| {
        let sum = left.unsigned_abs() + top.unsigned_abs();
        usize::from(sum > 2) + usize::from(sum > 32)
    })
}

/// Writes one `mvd_l0`.
#[inline]
pub(super) fn write_vector_difference(
    sink: &mut impl BinSink,
    increments: [usize; 2],
    difference: MotionVector,
) {
    for (axis, component) in [difference.x, difference.y].into_iter().enumerate() {
        let magnitude = usize::from(component.unsigned_abs());
        sink.write_bin(VECTOR_CONTEXTS[axis] + increments[axis], magnitude > 0);
        for bound in 1..(magnitude + 1).min(9) {
            sink.write_bin(
                VECTOR_CONTEXTS[axis] + (bound + 2).min(6),
                magnitude > bound,
            );
        }
        if magnitude >= 9 {
            sink.write_exp_golomb(3, magnitude as u32 - 9);
        }
        sink.write_bypass(u32::from(magnitude > 0), u32::from(component < 0));
    }
}

/// Writes the prediction mode of one Intra 4x4 block.
#[inline]
pub(super) fn write_intra_mode(sink: &mut impl BinSink, mode: u8, predicted_mode: u8) {
    sink.write_bin(INTRA_MODE_CONTEXT, mode == predicted_mode);
    if mode != predicted_mode {
        let remainder = mode - u8::from(mode > predicted_mode);
        for bit_index in 0..3 {
            sink.write_bin(INTRA_MODE_CONTEXT + 1, remainder >> bit_index & 1 == 1);
        }
    }
}

/// Writes the syntax elements of one macroblock.
pub(super) struct MacroblockWriter<'a, S> {
    pub sink: &'a mut S,
    pub neighbors: &'a Neighbors<'a>,
    pub current: &'a Macroblock,
    pub is_keyframe: bool,
}

impl<S: BinSink> MacroblockWriter<'_, S> {
    pub fn write_macroblock(&mut self) {
        let current = self.current;
        if !self.is_keyframe {
            let [left, top] =
                self.test_neighbors(|neighbor| neighbor.prediction != Prediction::Skip);
            self.sink.write_bin(
                SKIP_CONTEXT + left + top,
                current.prediction == Prediction::Skip,
            );
            if current.prediction == Prediction::Skip {
                return;
            }
            self.sink.write_bin(P_TYPE_CONTEXT, current.is_intra());
        }
        if let Prediction::Inter(split) = current.prediction {
            self.write_inter_prediction(split);
        } else {
            self.write_intra_prediction();
            self.write_chroma_mode();
        }
        if !current.is_intra_16x16() {
            self.write_patterns();
        }
        if current.is_intra_16x16() || current.luma_pattern != 0 || current.chroma_pattern != 0 {
            self.sink.write_bin(QUANTIZER_DELTA_CONTEXT, false);
            self.write_residual();
        }
    }

    /// Returns 1 for each of the left and top neighbors that exists and meets `predicate`.
    fn test_neighbors(&self, predicate: impl Fn(&Macroblock) -> bool) -> [usize; 2] {
        [self.neighbors.left, self.neighbors.top]
            .map(|neighbor| neighbor.is_some_and(&predicate).into())
    }

    fn write_inter_prediction(&mut self, split: Split) {
        let is_halved = matches!(split, Split::Rows | Split::Columns);
        self.sink.write_bin(P_TYPE_CONTEXT + 1, is_halved);
        self.sink.write_bin(
            P_TYPE_CONTEXT + 2 + usize::from(is_halved),
            matches!(split, Split::Rows | Split::Quadrants),
        );
        if split == Split::Quadrants {
            // No quadrant is divided further.
            for _ in 0..4 {
                self.sink.write_bin(QUADRANT_TYPE_CONTEXT, true);
            }
        }
        for partition in self.current.iter_partitions() {
            let block = partition.get_first_block();
            write_vector_difference(
                self.sink,
                get_vector_increments(self.neighbors, self.current, block),
                self.current.vector_differences[block],
            );
        }
    }

    fn write_intra_prediction(&mut self) {
        let current = self.current;
        let contexts = if self.is_keyframe {
            let [left, top] = self.test_neighbors(Macroblock::is_intra_16x16);
            [left + top, 3, 4, 5, 6, 7].map(|increment| I_TYPE_CONTEXT + increment)
        } else {
            [0, 1, 2, 2, 3, 3].map(|increment| P_INTRA_TYPE_CONTEXT + increment)
        };
        self.sink.write_bin(contexts[0], current.is_intra_16x16());
        if let Prediction::Intra16x16 { mode } = current.prediction {
            self.sink.write_continuation();
            self.sink.write_bin(contexts[1], current.luma_pattern != 0);
            self.sink
                .write_bin(contexts[2], current.chroma_pattern != 0);
            if current.chroma_pattern != 0 {
                self.sink
                    .write_bin(contexts[3], current.chroma_pattern == 2);
            }
            self.sink.write_bin(contexts[4], mode & 2 != 0);
            self.sink.write_bin(contexts[5], mode & 1 != 0);
        } else {
            for block in BLOCK_ORDER {
                write_intra_mode(
                    self.sink,
                    current.intra_modes[block],
                    self.neighbors.predict_intra_mode(current, block),
                );
            }
        }
    }

    fn write_chroma_mode(&mut self) {
        let mode = self.current.chroma_mode;
        let [left, top] = self.test_neighbors(|neighbor| neighbor.chroma_mode != 0);
        for bound in 0..=mode.min(2) {
            self.sink.write_bin(
                CHROMA_MODE_CONTEXT + if bound == 0 { left + top } else { 3 },
                mode > bound,
            );
        }
    }

    fn write_patterns(&mut self) {
        let is_coded =
            |(macroblock, quadrant): BlockRef| macroblock.luma_pattern >> quadrant & 1 == 1;
        for quadrant in 0..4 {
            let [left, top] = self
                .neighbors
                .get_adjacent_blocks(self.current, quadrant, 2)
                .map(|block| usize::from(!block.is_none_or(is_coded)));
            self.sink.write_bin(
                LUMA_PATTERN_CONTEXT + left + 2 * top,
                is_coded((self.current, quadrant)),
            );
        }
        for bound in 0..=self.current.chroma_pattern.min(1) {
            let [left, top] = self.test_neighbors(|neighbor| neighbor.chroma_pattern > bound);
            self.sink.write_bin(
                CHROMA_PATTERN_CONTEXT + 4 * usize::from(bound) + left + 2 * top,
                self.current.chroma_pattern > bound,
            );
        }
    }

    fn write_residual(&mut self) {
        let current = self.current;
        let mut write_block = |category, plane, block, levels: &[i16]| {
            write_levels(
                self.sink,
                LevelContext::new(self.neighbors, current, category, plane, block),
                levels,
            );
        };
        let (category, first_index) = if current.is_intra_16x16() {
            write_block(Category::LumaDc, 0, 0, &current.luma_dc_levels);
            (Category::LumaAc, 1)
        } else {
            (Category::Luma, 0)
        };
        for (order, &block) in BLOCK_ORDER.iter().enumerate() {
            if current.luma_pattern >> (order / 4) & 1 == 1 {
                write_block(
                    category,
                    0,
                    block,
                    &current.luma_levels[block][first_index..],
                );
            }
        }
        if current.chroma_pattern > 0 {
            for (plane, levels) in current.chroma_dc_levels.iter().enumerate() {
                write_block(Category::ChromaDc, plane, 0, levels);
            }
        }
        if current.chroma_pattern > 1 {
            for (index, levels) in current.chroma_levels.as_flattened().iter().enumerate() {
                write_block(Category::ChromaAc, index / 4, index % 4, &levels[1..]);
            }
        }
    }
}
