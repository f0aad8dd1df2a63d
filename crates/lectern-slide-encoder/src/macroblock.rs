//! The coded form of a macroblock, and what it derives from its neighbors (H.264 clauses 6.4, 8.4.1).
//!
//! A block is 4x4 samples. Arrays of blocks are in raster order.

use lectern_picture::Picture;

/// The luma blocks in decoding order. The permutation is its own inverse.
pub(super) const BLOCK_ORDER: [usize; 16] = [0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15];
/// The DC prediction mode of Intra 4x4 and Intra 16x16.
pub(super) const DC_MODE: u8 = 2;

/// The quantized coefficients of a block, in zigzag order.
pub(super) type Levels = [i16; 16];
/// A square of samples, as rows.
pub(super) type Square<const SIDE: usize> = [[u8; SIDE]; SIDE];

/// A displacement in quarter samples.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct MotionVector {
    pub x: i16,
    pub y: i16,
}

impl std::ops::Sub for MotionVector {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            x: self.x - other.x,
            y: self.y - other.y,
        }
    }
}

/// A rectangle of blocks that share one motion vector.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Partition {
    pub x: usize,
    pub y: usize,
    pub width: usize,
    pub height: usize,
}

impl Partition {
    pub const WHOLE: Self = Self {
        x: 0,
        y: 0,
        width: 4,
        height: 4,
    };

    pub fn get_first_block(self) -> usize {
        4 * self.y + self.x
    }

    /// Returns the parts of this partition in decoding order.
    pub fn split_by(self, split: Split) -> impl Iterator<Item = Self> {
        let (column_count, row_count) = match split {
            Split::None => (1, 1),
            Split::Rows => (1, 2),
            Split::Columns => (2, 1),
            Split::Quadrants => (2, 2),
        };
        let (width, height) = (self.width / column_count, self.height / row_count);
        (0..column_count * row_count).map(move |index| Self {
            x: self.x + index % column_count * width,
            y: self.y + index / column_count * height,
            width,
            height,
        })
    }
}

/// How a macroblock is partitioned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Split {
    None,
    Rows,
    Columns,
    Quadrants,
}

/// How a macroblock is predicted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Prediction {
    /// From the reference picture, with an inferred vector and no residual.
    #[default]
    Skip,
    Inter(Split),
    Intra4x4,
    Intra16x16 {
        mode: u8,
    },
}

/// The samples of one macroblock.
#[derive(Clone, Default)]
pub(super) struct Samples {
    pub luma: Square<16>,
    pub chroma: [Square<8>; 2],
}

impl Samples {
    /// Copies the macroblock at luma position `(x, y)`, repeating the picture's edges beyond them.
    pub fn from_picture(picture: &Picture, (x, y): (usize, usize)) -> Self {
        Self {
            luma: picture.planes[0].copy_square(x, y),
            chroma: [1, 2].map(|index| picture.planes[index].copy_square(x / 2, y / 2)),
        }
    }
}

/// The syntax elements of a macroblock, and its reconstruction before deblocking.
#[derive(Clone, Default)]
pub(super) struct Macroblock {
    pub prediction: Prediction,

    pub vectors: [MotionVector; 16],
    pub vector_differences: [MotionVector; 16],
    pub intra_modes: [u8; 16],
    pub chroma_mode: u8,
    /// Where DC levels are coded apart, index 0 of each block is zero.
    pub luma_levels: [Levels; 16],
    pub luma_dc_levels: Levels,
    pub chroma_levels: [[Levels; 4]; 2],
    pub chroma_dc_levels: [[i16; 4]; 2],
    /// One bit for each luma quadrant whose levels are coded.
    pub luma_pattern: u8,
    /// 0 for no chroma levels, 1 for DC levels only, 2 for all.
    pub chroma_pattern: u8,
    pub samples: Samples,
}

/// Returns whether any level is not zero.
#[inline]
pub(super) fn has_levels(levels: &[i16]) -> bool {
    levels.iter().fold(0, |union, level| union | level) != 0
}

impl Macroblock {
    pub fn new(prediction: Prediction) -> Self {
        Self {
            prediction,
            ..Self::default()
        }
    }

    pub fn is_intra(&self) -> bool {
        matches!(
            self.prediction,
            Prediction::Intra4x4 | Prediction::Intra16x16 { .. }
        )
    }

    pub fn is_intra_16x16(&self) -> bool {
        matches!(self.prediction, Prediction::Intra16x16 { .. })
    }

    /// Returns the partitions of an inter or skipped macroblock in decoding order.
    pub fn iter_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        let split = if let Prediction::Inter(split) = self.prediction {
            split
        } else {
            Split::None
        };
        Partition::WHOLE.split_by(split)
    }

    pub fn set_vector(
        &mut self,
        partition: Partition,
        vector: MotionVector,
        predicted_vector: MotionVector,
    ) {
        for row in 0..partition.height {
            let start = partition.get_first_block() + 4 * row;
            self.vectors[start..][..partition.width].fill(vector);
            self.vector_differences[start..][..partition.width].fill(vector - predicted_vector);
        }
    }

    /// Derives the coded block pattern from the levels.
    pub fn update_patterns(&mut self) {
        self.luma_pattern = 0;
        for (order, &block) in BLOCK_ORDER.iter().enumerate() {
            self.luma_pattern |= u8::from(has_levels(&self.luma_levels[block])) << (order / 4);
        }
        if self.is_intra_16x16() && self.luma_pattern != 0 {
            self.luma_pattern = 0b1111;
        }
        let has_chroma_ac = has_levels(self.chroma_levels.as_flattened().as_flattened());
        self.chroma_pattern = if has_chroma_ac {
            2
        } else {
            has_levels(self.chroma_dc_levels.as_flattened()).into()
        };
    }
}

/// A macroblock and the index of a block in it.
pub(super) type BlockRef<'a> = (&'a Macroblock, usize);

/// The adjacent macroblocks that precede the current one in its slice.
#[derive(Clone, Copy)]
pub(super) struct Neighbors<'a> {
    pub left: Option<&'a Macroblock>,
    pub top: Option<&'a Macroblock>,
    pub top_left: Option<&'a Macroblock>,
    pub top_right: Option<&'a Macroblock>,
}

impl<'a> Neighbors<'a> {
    /// Returns the luma block at an offset from `block`, if it is decoded before `block`.
    #[inline]
    pub fn get_block(
        &self,
        current: &'a Macroblock,
        block: usize,
        offset: (isize, isize),
    ) -> Option<BlockRef<'a>> {
        let (x, y) = (
            (block % 4) as isize + offset.0,
            (block / 4) as isize + offset.1,
        );
        let index = (4 * (y & 3) + (x & 3)) as usize;
        let macroblock = match (x, y) {
            (-1, -1) => self.top_left,
            (4, -1) => self.top_right,
            (_, -1) => self.top,
            (-1, _) => self.left,
            _ => (x < 4 && BLOCK_ORDER[index] < BLOCK_ORDER[block]).then_some(current),
        };
        Some((macroblock?, index))
    }

    /// Returns the blocks to the left of and above `block`, in a grid of `side` blocks per row.
    #[inline]
    pub fn get_adjacent_blocks(
        &self,
        current: &'a Macroblock,
        block: usize,
        side: usize,
    ) -> [Option<BlockRef<'a>>; 2] {
        [
            if block.is_multiple_of(side) {
                self.left.map(|left| (left, block + side - 1))
            } else {
                Some((current, block - 1))
            },
            if block < side {
                self.top.map(|top| (top, block + side * (side - 1)))
            } else {
                Some((current, block - side))
            },
        ]
    }

    /// Returns the Intra 4x4 mode that is cheapest to signal for `block`.
    pub fn predict_intra_mode(&self, current: &'a Macroblock, block: usize) -> u8 {
        let get_mode = |(macroblock, index): BlockRef| {
            if macroblock.prediction == Prediction::Intra4x4 {
                macroblock.intra_modes[index]
            } else {
                DC_MODE
            }
        };
        match self.get_adjacent_blocks(current, block, 4) {
            [Some(left), Some(top)] => get_mode(left).min(get_mode(top)),
            _ => DC_MODE,
        }
    }

    /// Returns the blocks to the left of, above and diagonally above `partition`.
    pub fn get_motion_blocks(
        &self,
        current: &'a Macroblock,
        partition: Partition,
    ) -> [Option<BlockRef<'a>>; 3] {
        let get_block = |offset| self.get_block(current, partition.get_first_block(), offset);
        [
            get_block((-1, 0)),
            get_block((0, -1)),
            get_block((partition.width as isize, -1)).or_else(|| get_block((-1, -1))),
        ]
    }

    /// Returns the vector from which the vector of `partition` is coded as a difference.
    pub fn predict_vector(&self, current: &'a Macroblock, partition: Partition) -> MotionVector {
        let vectors @ [left, top, diagonal] =
            self.get_motion_blocks(current, partition).map(get_vector);
        let directional_vector = match (
            partition.width,
            partition.height,
            partition.get_first_block(),
        ) {
            (4, 2, 0) => top,
            (4, 2, _) | (2, 4, 0) => left,
            (2, 4, _) => diagonal,
            _ => None,
        };
        directional_vector.unwrap_or_else(|| match vectors {
            [Some(only), None, None] | [None, Some(only), None] | [None, None, Some(only)] => only,
            _ => {
                let [a, b, c] = vectors.map(Option::unwrap_or_default);
                let get_median = |a: i16, b: i16, c: i16| c.clamp(a.min(b), a.max(b));
                MotionVector {
                    x: get_median(a.x, b.x, c.x),
                    y: get_median(a.y, b.y, c.y),
                }
            }
        })
    }

    /// Returns the vector that a decoder infers for a skipped macroblock.
    pub fn predict_skip_vector(&self, current: &'a Macroblock) -> MotionVector {
        let zero = MotionVector::default();
        let is_stationary = self
            .get_adjacent_blocks(current, 0, 4)
            .into_iter()
            .any(|block| block.is_none() || get_vector(block) == Some(zero));
        if is_stationary {
            zero
        } else {
            self.predict_vector(current, Partition::WHOLE)
        }
    }
}

/// Returns the vector of `block`, unless it is unavailable or intra.
pub(super) fn get_vector(block: Option<BlockRef>) -> Option<MotionVector> {
    block
        .filter(|(macroblock, _)| !macroblock.is_intra())
        .map(|(macroblock, index)| macroblock.vectors[index])
}
