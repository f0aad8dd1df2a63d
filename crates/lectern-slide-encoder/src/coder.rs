//! The inputs that the mode decision, the motion search and the residual coding share.

use lectern_picture::Picture;

use super::bitstream::PictureHeader;
use super::cabac::{BitCounter, CabacEncoder};
use super::macroblock::{Macroblock, Neighbors, Samples};
use super::reference::Reference;
use super::transform::Scales;

/// What all slices of one picture share.
pub(super) struct PictureCoder<'a> {
    pub source: &'a Picture,
    pub header: PictureHeader,
    /// `None` for a keyframe.
    pub reference: Option<&'a Reference>,
    /// The squared error that is worth one bit.
    pub lambda: f32,
    /// Limits the searches to one partition and one Intra 4x4 mode.
    pub is_real_time: bool,
    pub luma_scales: Scales,
    pub chroma_scales: Scales,
}

impl<'a> PictureCoder<'a> {
    pub fn new(
        source: &'a Picture,
        reference: Option<&'a Reference>,
        header: PictureHeader,
    ) -> Self {
        Self {
            source,
            header,
            reference,
            lambda: 0.6 * ((f32::from(header.quantizer) - 12.0) / 3.0).exp2(),
            is_real_time: false,
            luma_scales: Scales::for_luma(header.quantizer),
            chroma_scales: Scales::for_chroma(header.quantizer, header.chroma_offset),
        }
    }
}

/// One way to code a macroblock.
pub(super) struct Candidate {
    pub macroblock: Macroblock,
    pub cost: f32,
}

/// The inputs of the decisions for one macroblock.
pub(super) struct MacroblockCoder<'a> {
    pub picture: &'a PictureCoder<'a>,
    pub cabac: &'a CabacEncoder,
    pub neighbors: Neighbors<'a>,
    /// The luma coordinates of the macroblock.
    pub origin: (usize, usize),
    pub source: &'a Samples,
}

impl MacroblockCoder<'_> {
    /// Returns lambda times the bits that the bins of `write_bins` would take.
    #[inline]
    pub fn get_rate_cost(&self, write_bins: impl FnOnce(&mut BitCounter)) -> f32 {
        self.picture.lambda * self.cabac.count_bits(write_bins)
    }

    /// Returns whether `cost` is more than that of `bit_count` bits.
    pub fn exceeds_bits(&self, cost: f32, bit_count: f32) -> bool {
        cost > bit_count * self.picture.lambda
    }
}
