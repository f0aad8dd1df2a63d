//! Counts the other speakers' audio that misses this station's playout deadline.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FrameIndex, GrantId};
use serde::{Deserialize, Serialize};

/// At least 1.5 s. A longer gap is an outage or a restart, which no playout delay bridges.
const MAX_GAP_FRAME_COUNT: u32 = 150;

/// The other speakers' audio frames since this station started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudioLoss {
    /// Frames that were output.
    pub played_frame_count: u64,
    /// Frames that were missing between those, in gaps of at most 150 frames.
    pub lost_frame_count: u64,
    /// The number of those gaps.
    pub gap_count: u64,
    /// Frames that arrived only after their deadline, so that a longer playout delay would play them.
    pub late_frame_count: u64,
}

#[derive(Default)]
pub(crate) struct AudioLossCounter {
    pub counts: AudioLoss,
    previous_frames: [Option<(GrantId, FrameIndex)>; SLOT_COUNT],
}

impl AudioLossCounter {
    pub fn record_frame(&mut self, grant: GrantId, index: FrameIndex) {
        self.counts.played_frame_count += 1;
        let previous = self.previous_frames[grant.slot.index()].replace((grant, index));
        if let Some((_, previous_index)) = previous.filter(|previous| previous.0 == grant) {
            let missing_count = index.0.wrapping_sub(previous_index.0).wrapping_sub(1);
            if (1..=MAX_GAP_FRAME_COUNT).contains(&missing_count) {
                self.counts.lost_frame_count += u64::from(missing_count);
                self.counts.gap_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::*;

    #[test]
    fn counts_short_gaps_but_not_outages_or_new_grants() {
        let mut counter = AudioLossCounter::default();
        for (nonce, index) in [(1, u32::MAX), (1, 0), (1, 11), (1, 500), (2, 510)] {
            counter.record_frame(
                GrantId {
                    slot: Slot::ALL[0],
                    nonce,
                },
                FrameIndex(index),
            );
        }
        let expected = AudioLoss {
            played_frame_count: 5,
            lost_frame_count: 10,
            gap_count: 1,
            late_frame_count: 0,
        };
        assert_eq!(counter.counts, expected);
    }
}
