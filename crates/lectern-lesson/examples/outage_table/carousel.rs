//! The best alternative: a FLUTE carousel of RaptorQ blocks over the last 25 minutes.
//!
//! The model favours it. Any `n` packets of a block repair `n` missing symbols, computing takes no
//! time, fades leave no gaps, no packet describes the blocks, and each cell takes the best block size.

use lectern_lesson::SYMBOL_BYTES;
use lectern_types::Layer;
use lectern_wire::PACKET_OVERHEAD_BYTES;

use crate::channel::Channel;
use crate::lesson::Lesson;

/// The captured time in one block.
pub const BLOCK_DURATIONS_MS: [i64; 4] = [5_000, 30_000, 120_000, 300_000];
/// The shortest window in which an outage of 1,200 s can be repaired at all.
const WINDOW_MS: i64 = 1_500_000;
const ALC_HEADER_BYTES: usize = 16;
const TIMEOUT_MS: i64 = 3_000_000;

/// Returns the seconds from the end of the outage of `channel` until every block is decoded.
pub fn measure_carousel(lesson: &Lesson, kbps: i64, block_ms: i64, channel: &mut Channel) -> f64 {
    let outage_ms = channel.outage_ms.clone();
    let first_block = outage_ms.start / block_ms;
    let count_missing = |block: i64| {
        let start_ms = outage_ms.start.max(block * block_ms);
        let entries = lesson.get_entries(start_ms..outage_ms.end.min((block + 1) * block_ms));
        let sum_layer = |layer| {
            let entries = entries.iter().filter(|entry| entry.log.layer == layer);
            entries
                .map(|entry| entry.range.end - entry.range.start)
                .sum::<u64>()
        };
        Layer::ALL
            .map(sum_layer)
            .iter()
            .sum::<u64>()
            .div_ceil(SYMBOL_BYTES as u64)
    };
    let mut missing_counts: Vec<_> = (first_block..=(outage_ms.end - 1) / block_ms)
        .map(count_missing)
        .collect();
    let mut missing_total: u64 = missing_counts.iter().sum();
    let packet_bits = 8 * (SYMBOL_BYTES + ALC_HEADER_BYTES + PACKET_OVERHEAD_BYTES) as i64;
    for packet_index in 0..TIMEOUT_MS * kbps / packet_bits {
        let time_ms = outage_ms.end + packet_index * packet_bits / kbps;
        // A block is sent once it is full.
        let blocks = (time_ms - WINDOW_MS) / block_ms..time_ms / block_ms;
        let block = blocks.start + packet_index % (blocks.end - blocks.start);
        if let Ok(index) = usize::try_from(block - first_block)
            && let Some(count @ 1..) = missing_counts.get_mut(index)
            && channel.draw_delivery(time_ms)
        {
            (*count, missing_total) = (*count - 1, missing_total - 1);
            if missing_total == 0 {
                return (time_ms - outage_ms.end) as f64 / 1000.0;
            }
        }
    }
    f64::INFINITY
}
