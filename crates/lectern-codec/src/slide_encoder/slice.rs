//! Encodes one slice, independently of the others.

use std::collections::VecDeque;
use std::ops::Range;

use super::bitstream::PictureHeader;
use super::cabac::{BinSink, CabacEncoder};
use super::decision::MacroblockCoder;
use super::macroblock::{Macroblock, Neighbors, Samples};
use super::reference::Reference;
use super::syntax::MacroblockWriter;
use super::transform::{Scales, compute_squared_error};
use crate::Picture;

/// What all slices of one picture share.
pub(super) struct PictureCoder<'a> {
    source: &'a Picture,
    header: PictureHeader,
    /// `None` for a keyframe.
    pub reference: Option<&'a Reference>,
    /// The squared error that is worth one bit.
    pub lambda: f32,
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
            luma_scales: Scales::for_luma(header.quantizer),
            chroma_scales: Scales::for_chroma(header.quantizer),
        }
    }

    /// Returns the NAL unit of the macroblocks at `indices`, and their squared luma error.
    pub fn encode_slice(&self, indices: Range<usize>) -> (Vec<u8>, u64) {
        let column_count = self.source.get_size().width.div_ceil(16) as usize;
        let mut cabac = CabacEncoder::new(self.header, indices.start);
        // The preceding macroblocks, newest first, back to the top left neighbor.
        let mut history: VecDeque<Macroblock> =
            VecDeque::with_capacity(indices.len().min(column_count + 1));
        let mut squared_error = 0;
        for index in indices {
            if !history.is_empty() {
                cabac.write_continuation();
            }
            let column = index % column_count;
            let neighbors = Neighbors {
                left: history.front().filter(|_| column > 0),
                top: history.get(column_count - 1),
                top_left: history.get(column_count).filter(|_| column > 0),
                top_right: if column + 1 < column_count {
                    history.get(column_count - 2)
                } else {
                    None
                },
            };
            let origin = (16 * column, 16 * (index / column_count));
            let source = &Samples::from_picture(self.source, origin);
            let macroblock = MacroblockCoder {
                picture: self,
                cabac: &cabac,
                neighbors,
                origin,
                source,
            }
            .choose_macroblock();
            MacroblockWriter {
                sink: &mut cabac,
                neighbors: &neighbors,
                current: &macroblock,
                is_keyframe: self.reference.is_none(),
            }
            .write_macroblock();
            squared_error += compute_squared_error(
                source.luma.as_flattened(),
                macroblock.samples.luma.as_flattened(),
            ) as u64;
            history.truncate(column_count);
            history.push_front(macroblock);
        }
        (cabac.into_nal_unit(), squared_error)
    }
}
