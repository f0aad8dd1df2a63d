//! Bounds the clock offset by the arrival times of one packet here and at its sender.
//!
//! Both get the same broadcast, so a queue, airtime or jitter before the satellite cancels out.
//! `journal/failing-link.md` has the measurements.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// The audio packets whose arrival times are kept. They outlast a round trip with a full queue.
const ARRIVAL_COUNT: usize = 256;
/// The offsets that are summarized together. The lowest and the highest count as outliers.
const BLOCK_LENGTH: usize = 8;
/// The blocks that must agree. Those of a backlog that is read late never do, and fewer may all
/// fall within one period of a modem that delivers in bursts.
const MIN_BLOCK_COUNT: usize = 4;
/// Blocks agree if their ranges together are no wider than this.
const MAX_AGREEMENT_NANOS: i64 = 10_000_000;
/// A block's range extends from its median by this many times its spread, which only the jitter of
/// the two downlinks causes.
const SPREAD_FACTOR: i64 = 2;
const BLOCK_LIFETIME_NANOS: i64 = 3_000_000_000;
/// The newest blocks last twice as long. They bridge an overflow, which passes few audio packets.
const LASTING_BLOCK_COUNT: usize = 12;
/// Covers the drift of the clocks during a block's lifetime.
const DRIFT_MARGIN_NANOS: i64 = 1_000_000;

/// The offsets of [`BLOCK_LENGTH`] packets.
#[derive(Debug)]
struct Block {
    /// When it was complete, on this station's clock.
    end_nanos: i64,
    offsets: RangeInclusive<i64>,
}

/// An *offset* is this station's clock minus the sender's, in nanoseconds.
#[derive(Debug)]
pub(super) struct EchoComparison {
    /// The sequence number and the arrival time of recent audio packets, by sequence number.
    arrivals: Vec<Option<(u16, i64)>>,
    pending_offsets: Vec<i64>,
    blocks: VecDeque<Block>,
    /// The range that includes the true offset, if enough recent echoes were reported.
    pub offset_range: Option<RangeInclusive<i64>>,
}

impl EchoComparison {
    pub fn new() -> Self {
        Self {
            arrivals: vec![None; ARRIVAL_COUNT],
            pending_offsets: Vec::with_capacity(BLOCK_LENGTH),
            blocks: VecDeque::new(),
            offset_range: None,
        }
    }

    /// Records that the audio packet with `sequence` arrived here at `arrival_nanos`.
    pub fn record_arrival(&mut self, sequence: u16, arrival_nanos: i64) {
        self.arrivals[usize::from(sequence) % ARRIVAL_COUNT] = Some((sequence, arrival_nanos));
    }

    /// Records that the audio packet with `sequence` arrived at its sender at `echo_nanos` of its clock.
    pub fn record_echo(&mut self, sequence: u16, echo_nanos: i64) {
        let arrival = &mut self.arrivals[usize::from(sequence) % ARRIVAL_COUNT];
        let Some((_, arrival_nanos)) = arrival.take_if(|(other, _)| *other == sequence) else {
            return;
        };
        self.pending_offsets.push(arrival_nanos - echo_nanos);
        if self.pending_offsets.len() < BLOCK_LENGTH {
            return;
        }
        let offsets = &mut self.pending_offsets;
        offsets.sort_unstable();
        let median = offsets[BLOCK_LENGTH / 2];
        let margin = SPREAD_FACTOR * (offsets[BLOCK_LENGTH - 2] - offsets[1]) + DRIFT_MARGIN_NANOS;
        offsets.clear();
        self.blocks.push_back(Block {
            end_nanos: arrival_nanos,
            offsets: median - margin..=median + margin,
        });
        self.update_offset_range();
    }

    /// Forgets the blocks that are too old at `now_nanos`.
    #[inline]
    pub fn remove_expired_blocks(&mut self, now_nanos: i64) {
        while let Some(oldest) = self.blocks.front()
            && let is_lasting = self.blocks.len() <= LASTING_BLOCK_COUNT
            && now_nanos - oldest.end_nanos > BLOCK_LIFETIME_NANOS << u32::from(is_lasting)
        {
            self.blocks.pop_front();
            self.update_offset_range();
        }
    }

    fn update_offset_range(&mut self) {
        let ranges = self.blocks.iter().map(|block| block.offsets.clone());
        let merge_ranges = |left: RangeInclusive<i64>, right: RangeInclusive<i64>| {
            *left.start().min(right.start())..=*left.end().max(right.end())
        };
        let is_narrow =
            |range: RangeInclusive<i64>| range.end() - range.start() <= MAX_AGREEMENT_NANOS;
        let has_agreement =
            (0..(self.blocks.len() + 1).saturating_sub(MIN_BLOCK_COUNT)).any(|index| {
                let run = ranges.clone().skip(index).take(MIN_BLOCK_COUNT);
                run.reduce(merge_ranges).is_some_and(is_narrow)
            });
        self.offset_range = ranges.reduce(merge_ranges).filter(|_| has_agreement);
    }
}
