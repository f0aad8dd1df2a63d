//! The erasure code: which bytes an equation combines, and with which coefficients.
//!
//! A log is a table with one symbol in each cell. An equation takes one column. It has every recent
//! row, and each older one with a frequency that is inversely proportional to the row's age, so its
//! cost grows only with the logarithm of the window's length.

use std::ops::Range;
use std::sync::Arc;

use lectern_types::LogId;
use lectern_wire::lesson::repair::{GROWING_LOG_COUNT, Window, WindowLog, get_column_count};

use crate::SYMBOL_BYTES;

const SYMBOL_LENGTH: u64 = SYMBOL_BYTES as u64;

/// Everything that defines the equations of one round but their column.
#[derive(Clone, Debug)]
pub(crate) struct Round {
    pub window: Arc<Window>,
    pub number: u32,
    pub growth_bytes: [u32; GROWING_LOG_COUNT],
}

/// The rows that one [`Round`] takes from one log.
pub(crate) struct LogSelection<'a> {
    pub log: LogId,
    window_log: &'a WindowLog,
    /// The end of the last span, with its growth.
    end_offset: u64,
    density: u64,
    round_number: u32,
    log_key: u64,
    round_key: u64,
    column_count_log2: u32,
    /// The column of the first symbol. It spreads short logs over all columns.
    shift: u64,
}

impl Round {
    /// Iterates over the window's logs.
    pub fn iter_logs(&self) -> impl Iterator<Item = LogSelection<'_>> {
        let logs = self.window.logs.iter().enumerate();
        logs.map(|(index, window_log)| {
            let turn = window_log.turn;
            let growth_bytes = self.growth_bytes.get(index).copied().unwrap_or(0);
            let log_key = mix_bits(turn.grant.nonce.wrapping_add(turn.epoch.into()));
            let column_count = get_column_count(self.window.layer);
            LogSelection {
                log: turn.get_log(self.window.layer),
                window_log,
                end_offset: window_log.get_extent().end + u64::from(growth_bytes),
                density: self.window.density.into(),
                round_number: self.number,
                log_key,
                round_key: mix_bits(log_key ^ u64::from(self.number)),
                column_count_log2: column_count.ilog2(),
                shift: log_key & u64::from(column_count - 1),
            }
        })
    }
}

impl LogSelection<'_> {
    /// Returns the bytes by which the round extends the window, which may be none.
    pub fn get_growth(&self) -> Range<u64> {
        self.window_log.get_extent().end..self.end_offset
    }

    /// Returns the coefficient of the bytes of one symbol from `offset` on. It is not 0.
    #[inline]
    pub fn get_coefficient(&self, offset: u64) -> u8 {
        1 + (((mix_bits(self.round_key ^ offset) >> 32) * 255) >> 32) as u8
    }

    /// Returns the column of the symbol that has the byte at `offset`.
    pub fn get_column(&self, offset: u64) -> u8 {
        ((offset / SYMBOL_LENGTH + self.shift) & ((1 << self.column_count_log2) - 1)) as u8
    }

    /// Iterates over the nonempty ranges of the window that are in `columns` of the selected rows.
    #[inline]
    pub fn iter_ranges(&self, columns: Range<u8>) -> impl Iterator<Item = Range<u64>> {
        self.iter_rows().flat_map(move |row| {
            let get_offset = |column: u8| {
                let cell = (row << self.column_count_log2) + u64::from(column);
                cell.saturating_sub(self.shift) * SYMBOL_LENGTH
            };
            self.clip_to_spans(get_offset(columns.start)..get_offset(columns.end))
        })
    }

    /// Splits the rows into aligned blocks whose size grows with their age, and takes one from each.
    /// A block of `size` rows yields each of them once in `size` rounds.
    #[inline]
    fn iter_rows(&self) -> impl Iterator<Item = u64> {
        let get_row = |offset: u64| (offset / SYMBOL_LENGTH + self.shift) >> self.column_count_log2;
        let first_row = get_row(self.window_log.get_extent().start);
        let end_row = get_row(self.end_offset - 1) + 1;
        let (mut next_end, mut size_log2) = (end_row, 0u32);
        let blocks = std::iter::from_fn(move || {
            let block_end = next_end;
            if block_end <= first_row {
                return None;
            }
            let age = u64::from(self.window_log.age_row_count) + end_row - block_end;
            while age >> (size_log2 + 1) >= self.density {
                size_log2 += 1;
            }
            let mask = (1 << size_log2) - 1;
            next_end = (block_end - 1) & !mask;
            let round = u64::from(self.round_number);
            let cycle = (round >> size_log2) << 8 | u64::from(size_log2);
            let hash = mix_bits(mix_bits(self.log_key ^ cycle) ^ next_end);
            let row = next_end + (round.wrapping_mul(hash >> 32 | 1).wrapping_add(hash) & mask);
            Some((first_row..block_end).contains(&row).then_some(row))
        });
        blocks.flatten()
    }

    #[inline]
    fn clip_to_spans(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let spans = &self.window_log.spans;
        let last_index = spans.len() - 1;
        let first_index = spans[..last_index].partition_point(|span| span.end <= range.start);
        (first_index..=last_index)
            .take_while(move |&index| spans[index].start < range.end)
            .map(move |index| {
                let end = match index == last_index {
                    true => self.end_offset,
                    false => spans[index].end,
                };
                spans[index].start.max(range.start)..end.min(range.end)
            })
            .filter(|range| !range.is_empty())
    }
}

/// Returns the positions of `range` within its symbol.
pub(crate) fn get_symbol_positions(range: &Range<u64>) -> Range<usize> {
    let start = (range.start % SYMBOL_LENGTH) as usize;
    start..start + (range.end - range.start) as usize
}

/// Splits `range` at the boundaries of symbols.
pub(crate) fn split_symbols(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (range.start / SYMBOL_LENGTH..range.end.div_ceil(SYMBOL_LENGTH)).map(move |index| {
        (index * SYMBOL_LENGTH).max(range.start)..((index + 1) * SYMBOL_LENGTH).min(range.end)
    })
}

/// The output function of SplitMix64.
#[inline]
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
