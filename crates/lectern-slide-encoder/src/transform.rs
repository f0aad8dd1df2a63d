//! Integer transforms and quantizer scales (H.264 clause 8.5), and block arithmetic.

use std::array::from_fn;

use super::macroblock::{Levels, Square};

/// The raster position of each coefficient in zigzag order.
pub(super) const ZIGZAG: [usize; 16] = [0, 1, 4, 8, 5, 2, 3, 6, 9, 12, 13, 10, 7, 11, 14, 15];
/// Level scales by quantizer modulo 6, for positions with zero, one and two odd coordinates.
const LEVEL_SCALES: [[i32; 3]; 6] = [
    [10, 13, 16],
    [11, 14, 18],
    [13, 16, 20],
    [14, 18, 23],
    [16, 20, 25],
    [18, 23, 29],
];
/// The chroma quantizers for luma quantizers from 30 up. Below 30 they are equal.
const CHROMA_QUANTIZERS: [u8; 22] = [
    29, 30, 31, 32, 32, 33, 34, 34, 35, 35, 36, 36, 37, 37, 37, 38, 38, 38, 39, 39, 39, 39,
];

/// The samples of a 4x4 block in raster order.
pub(super) type Block = [u8; 16];

/// The scale of each zigzag position at one quantizer.
pub(super) struct Scales {
    /// How much a squared error counts, relative to one of luma. `error_weights` includes it.
    pub error_factor: f32,
    /// Multiplies a level to give the input of the inverse transform.
    pub level_scales: [i32; 16],
    /// Multiplies an output of the forward transform to give its unrounded level.
    pub coefficient_scales: [f32; 16],
    /// The squared sample error that results from an error of one level.
    pub error_weights: [f32; 16],
}

impl Scales {
    pub fn for_luma(quantizer: u8) -> Self {
        let odd_counts = ZIGZAG.map(|position| position % 2 + position / 4 % 2);
        let level_scales = odd_counts
            .map(|count| LEVEL_SCALES[usize::from(quantizer % 6)][count] << (quantizer / 6));
        Self {
            error_factor: 1.0,
            level_scales,
            // The constants are the gain of both transforms, and the squared norm of the inverse basis.
            coefficient_scales: from_fn(|index| {
                64.0 / ([16.0, 20.0, 25.0][odd_counts[index]] * level_scales[index] as f32)
            }),
            error_weights: from_fn(|index| {
                [16.0, 10.0, 6.25][odd_counts[index]] * (level_scales[index] as f32 / 64.0).powi(2)
            }),
        }
    }

    /// Each 3 steps of a negative `offset` also double the weight of errors against bits.
    pub fn for_chroma(luma_quantizer: u8, offset: i8) -> Self {
        let quantizer = luma_quantizer.saturating_add_signed(offset);
        let mut scales = Self::for_luma(
            quantizer
                .checked_sub(30)
                .map_or(quantizer, |index| CHROMA_QUANTIZERS[usize::from(index)]),
        );
        scales.error_factor = (f32::from(-offset) / 3.0).exp2();
        scales.error_weights = scales
            .error_weights
            .map(|weight| weight * scales.error_factor);
        scales
    }

    /// Transforms `source - prediction` to unrounded levels in zigzag order.
    #[inline]
    pub fn transform_residual(&self, source: &Block, prediction: &Block) -> [f32; 16] {
        let residual = from_fn(|index| i32::from(source[index]) - i32::from(prediction[index]));
        let coefficients = apply_separable(residual, |[a, b, c, d]| {
            [
                a + b + c + d,
                2 * (a - d) + b - c,
                a - b - c + d,
                a - d - 2 * (b - c),
            ]
        });
        from_fn(|index| coefficients[ZIGZAG[index]] as f32 * self.coefficient_scales[index])
    }

    /// Adds the residual of `levels` and of a separately coded `scaled_dc` to `prediction`.
    #[inline]
    pub fn reconstruct_block(&self, prediction: &Block, levels: &Levels, scaled_dc: i32) -> Block {
        let mut coefficients = [0; 16];
        for (index, position) in ZIGZAG.into_iter().enumerate() {
            coefficients[position] = i32::from(levels[index]) * self.level_scales[index];
        }
        coefficients[0] += scaled_dc;
        let residual = apply_separable(coefficients, |[a, b, c, d]| {
            let (outer, inner) = (b + (d >> 1), (b >> 1) - d);
            [a + c + outer, a - c + inner, a - c - inner, a + c - outer]
        });
        from_fn(|index| {
            (i32::from(prediction[index]) + ((residual[index] + 32) >> 6)).clamp(0, 255) as u8
        })
    }
}

/// Applies `transform` to each row and then to each column.
#[inline]
fn apply_separable(values: [i32; 16], transform: impl Fn([i32; 4]) -> [i32; 4]) -> [i32; 16] {
    let rows: [[i32; 4]; 4] = from_fn(|y| transform(from_fn(|x| values[4 * y + x])));
    let columns: [[i32; 4]; 4] = from_fn(|x| transform(from_fn(|y| rows[y][x])));
    from_fn(|index| columns[index % 4][index / 4])
}

/// Applies the unnormalized Hadamard transform to 2x2 or 4x4 DC values in raster order.
pub(super) fn apply_hadamard<const COUNT: usize>(values: [i32; COUNT]) -> [i32; COUNT] {
    let transform =
        |[a, b, c, d]: [i32; 4]| [a + b + c + d, a + b - c - d, a - b - c + d, a - b + c - d];
    if COUNT == 4 {
        let [sum, vertical, diagonal, horizontal] = transform(from_fn(|index| values[index]));
        from_fn(|index| [sum, horizontal, vertical, diagonal][index])
    } else {
        let result = apply_separable(from_fn(|index| values[index]), transform);
        from_fn(|index| result[index])
    }
}

#[inline]
pub(super) fn get_block<const SIDE: usize>(square: &Square<SIDE>, block: usize) -> Block {
    let (x, y) = (4 * block % SIDE, 4 * block / SIDE * 4);
    let mut samples = [0; 16];
    for (row, source_row) in samples.chunks_exact_mut(4).zip(&square[y..y + 4]) {
        row.copy_from_slice(&source_row[x..x + 4]);
    }
    samples
}

#[inline]
pub(super) fn set_block<const SIDE: usize>(
    square: &mut Square<SIDE>,
    block: usize,
    samples: &Block,
) {
    let (x, y) = (4 * block % SIDE, 4 * block / SIDE * 4);
    for (row, source_row) in square[y..y + 4].iter_mut().zip(samples.chunks_exact(4)) {
        row[x..x + 4].copy_from_slice(source_row);
    }
}

/// Returns the sum of squared differences of two sample lists whose length is a multiple of 16.
#[inline(always)]
pub(super) fn compute_squared_error(left: &[u8], right: &[u8]) -> f32 {
    let mut sums = wide::i32x8::ZERO;
    for (&left, &right) in left
        .as_chunks::<16>()
        .0
        .iter()
        .zip(right.as_chunks::<16>().0)
    {
        let difference = wide::i16x16::from(wide::u8x16::new(left))
            - wide::i16x16::from(wide::u8x16::new(right));
        sums += difference.dot(difference);
    }
    sums.reduce_add() as f32
}
