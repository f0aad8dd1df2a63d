//! The binary arithmetic coder (H.264 clause 9.3.4), and an estimator of its output size.

use std::sync::LazyLock;

use super::bitstream::{PictureHeader, start_slice, wrap_nal_unit};
use super::tables::*;

/// The bits that the more and the less probable symbol take in each state.
static STATE_BITS: LazyLock<[[f32; 2]; 64]> = LazyLock::new(|| {
    std::array::from_fn(|state| {
        let lps_probability = 0.5 * 0.0375_f64.powf(state as f64 / 63.0);
        [1.0 - lps_probability, lps_probability].map(|probability| -probability.log2() as f32)
    })
});

/// A consumer of binarized syntax elements.
pub(super) trait BinSink {
    /// Writes `bin` with the adaptive probability of `context`.
    fn write_bin(&mut self, context: usize, bin: bool);

    /// Like [`Self::write_bin`], but only if `is_present`.
    #[inline]
    fn write_optional_bin(&mut self, is_present: bool, context: usize, bin: bool) {
        if is_present {
            self.write_bin(context, bin);
        }
    }

    /// Writes the low `bit_count` bits of `value` with equal probabilities.
    fn write_bypass(&mut self, bit_count: u32, value: u32);

    /// Writes a zero with the terminating context.
    fn write_continuation(&mut self);

    /// Writes `value` as an Exp-Golomb code of `order` in bypass mode.
    #[inline]
    fn write_exp_golomb(&mut self, order: u32, value: u32) {
        let biased_value = value + (1 << order);
        let suffix_length = biased_value.ilog2();
        self.write_bypass(suffix_length - order + 1, !1);
        self.write_bypass(suffix_length, biased_value);
    }
}

/// Sums the bits that bins would take at an encoder's current probabilities.
pub(super) struct BitCounter<'a> {
    bin_bits: &'a [[f32; 2]; CONTEXT_COUNT],
    total_bits: f32,
}

impl BinSink for BitCounter<'_> {
    #[inline]
    fn write_bin(&mut self, context: usize, bin: bool) {
        self.total_bits += self.bin_bits[context][usize::from(bin)];
    }

    /// Multiplies, because a branch on a level is unpredictable.
    #[inline]
    fn write_optional_bin(&mut self, is_present: bool, context: usize, bin: bool) {
        let bits = self.bin_bits[context][usize::from(bin)].to_bits();
        self.total_bits += f32::from_bits(bits * u32::from(is_present));
    }

    #[inline]
    fn write_bypass(&mut self, bit_count: u32, _value: u32) {
        self.total_bits += bit_count as f32;
    }

    #[inline]
    fn write_continuation(&mut self) {}
}

/// The arithmetic encoder of one slice.
pub(super) struct CabacEncoder {
    bytes: Vec<u8>,
    /// The probability state and the more probable symbol of each context.
    contexts: [(u8, bool); CONTEXT_COUNT],
    /// The bits that a 0 and a 1 take in each context.
    bin_bits: [[f32; 2]; CONTEXT_COUNT],
    /// The 10 bits of `codILow`, below `pending_bit_count` bits of which the highest is a carry into `bytes`.
    low: u64,
    range: u32,
    pending_bit_count: u32,
}

impl CabacEncoder {
    /// Starts the slice that begins at macroblock `first_index`.
    pub fn new(header: PictureHeader, first_index: usize) -> Self {
        let mut encoder = Self {
            bytes: start_slice(header, first_index),
            contexts: [(0, false); CONTEXT_COUNT],
            bin_bits: [[0.0; 2]; CONTEXT_COUNT],
            low: 0,
            range: 510,
            pending_bit_count: 0,
        };
        let [slopes, offsets] = if header.keyframe_id.is_some() {
            &I_SLICE_CONTEXTS
        } else {
            &P_SLICE_CONTEXTS
        };
        for (context, (&slope, &offset)) in slopes.iter().zip(offsets).enumerate() {
            let value = (((i32::from(slope) * i32::from(header.quantizer)) >> 4)
                + i32::from(offset))
            .clamp(1, 126) as u8;
            encoder.set_context(
                context,
                if value < 64 { 63 - value } else { value - 64 },
                value >= 64,
            );
        }
        encoder
    }

    /// Returns the bits that the bins of `write_bins` would take, without writing them.
    #[inline]
    pub fn count_bits(&self, write_bins: impl FnOnce(&mut BitCounter)) -> f32 {
        let mut counter = BitCounter {
            bin_bits: &self.bin_bits,
            total_bits: 0.0,
        };
        write_bins(&mut counter);
        counter.total_bits
    }

    /// Writes the end of the slice and returns its NAL unit.
    pub fn into_nal_unit(mut self) -> Vec<u8> {
        self.low += u64::from(self.range - 2);
        // The lowest bit of the register becomes the stop bit.
        self.low |= 1;
        self.shift_low(10, 0);
        self.shift_low((9 - self.pending_bit_count) % 8, 0);
        wrap_nal_unit(&self.bytes)
    }

    #[inline]
    fn set_context(&mut self, context: usize, state: u8, probable_bin: bool) {
        let bits = STATE_BITS[usize::from(state)];
        self.contexts[context] = (state, probable_bin);
        self.bin_bits[context] = [
            bits[usize::from(probable_bin)],
            bits[usize::from(!probable_bin)],
        ];
    }

    /// Shifts `low` by `bit_count`, adds `addend`, and outputs the complete bytes.
    #[inline]
    fn shift_low(&mut self, bit_count: u32, addend: u64) {
        self.low = (self.low << bit_count) + addend;
        self.pending_bit_count += bit_count;
        while self.pending_bit_count > 8 {
            self.emit_byte();
        }
    }

    fn emit_byte(&mut self) {
        let shift = self.pending_bit_count + 1;
        let value = self.low >> shift;
        self.low -= value << shift;
        self.pending_bit_count -= 8;
        let mut carry = (value >> 8) as u8;
        for byte in self.bytes.iter_mut().rev() {
            let (sum, has_overflowed) = byte.overflowing_add(carry);
            (*byte, carry) = (sum, has_overflowed.into());
            if !has_overflowed {
                break;
            }
        }
        self.bytes.push(value as u8);
    }

    #[inline]
    fn renormalize_range(&mut self) {
        let bit_count = 8 - self.range.ilog2();
        self.range <<= bit_count;
        self.shift_low(bit_count, 0);
    }
}

impl BinSink for CabacEncoder {
    fn write_bin(&mut self, context: usize, bin: bool) {
        let (state, probable_bin) = self.contexts[context];
        let lps_range = u32::from(LPS_RANGES[(self.range >> 6 & 3) as usize][usize::from(state)]);
        self.range -= lps_range;
        if bin == probable_bin {
            self.set_context(context, (state + 1).min(62), probable_bin);
        } else {
            self.low += u64::from(self.range);
            self.range = lps_range;
            self.set_context(
                context,
                LPS_TRANSITIONS[usize::from(state)],
                probable_bin ^ (state == 0),
            );
        }
        self.renormalize_range();
    }

    fn write_bypass(&mut self, bit_count: u32, value: u32) {
        let bits = u64::from(value) & ((1 << bit_count) - 1);
        self.shift_low(bit_count, bits * u64::from(self.range));
    }

    fn write_continuation(&mut self) {
        self.range -= 2;
        self.renormalize_range();
    }
}
