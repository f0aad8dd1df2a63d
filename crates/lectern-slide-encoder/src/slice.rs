//! Encodes one slice, independently of the others.

use std::collections::VecDeque;
use std::ops::Range;

use super::cabac::{BinSink, CabacEncoder};
use super::coder::{MacroblockCoder, PictureCoder};
use super::macroblock::{Macroblock, Neighbors, Samples};
use super::syntax::MacroblockWriter;
use super::transform::compute_squared_error;

impl PictureCoder<'_> {
    /// Returns the NAL unit of the macroblocks at `indices`, and their squared luma error.
    pub fn encode_slice(
        &self,
        indices: Range<usize>,
        mut choose_macroblock: impl FnMut(usize, &MacroblockCoder) -> Macroblock,
    ) -> (Vec<u8>, u64) {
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
            let coder = MacroblockCoder {
                picture: self,
                cabac: &cabac,
                neighbors,
                origin,
                source,
            };
            let macroblock = choose_macroblock(index, &coder);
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
