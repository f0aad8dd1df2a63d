//! Counts the other speakers' audio that misses this station's playout deadline.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FrameIndex, GrantId, LocalTime};
use serde::{Deserialize, Serialize};

/// At least 1.5 s. A longer gap is an outage, which no playout delay bridges.
const MAX_GAP_FRAME_COUNT: u32 = 150;
/// The shortest Opus frame. Indexes that advance faster are those of a restarted sender.
const MIN_FRAME_DURATION: Duration = Duration::from_micros(2500);

/// The other speakers' audio frames since this station started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudioLoss {
    /// Frames that were output.
    pub played_frame_count: u64,
    /// Frames that were missing between those, in gaps of at most 150 frames.
    pub lost_frame_count: u64,
    /// The number of those gaps.
    pub gap_count: u64,
    /// Frames that were missing in longer gaps.
    #[serde(default)]
    pub outage_frame_count: u64,
    /// Frames that arrived only after their deadline, so that a longer playout delay would play them.
    pub late_frame_count: u64,
}

#[derive(Default)]
pub(crate) struct AudioLossCounter {
    pub counts: AudioLoss,
    previous_frames: [Option<(GrantId, FrameIndex, LocalTime)>; SLOT_COUNT],
}

impl AudioLossCounter {
    pub fn record_frame(&mut self, grant: GrantId, index: FrameIndex, capture_time: LocalTime) {
        self.counts.played_frame_count += 1;
        let previous =
            self.previous_frames[grant.slot.index()].replace((grant, index, capture_time));
        if let Some((_, previous_index, previous_time)) =
            previous.filter(|previous| previous.0 == grant)
        {
            let missing_count = index.0.wrapping_sub(previous_index.0).wrapping_sub(1);
            if (1..=MAX_GAP_FRAME_COUNT).contains(&missing_count) {
                self.counts.lost_frame_count += u64::from(missing_count);
                self.counts.gap_count += 1;
            } else if MIN_FRAME_DURATION * missing_count <= capture_time - previous_time {
                self.counts.outage_frame_count += u64::from(missing_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;

    use super::*;

    #[test]
    fn counts_short_gaps_and_outages_but_not_restarts_or_new_grants() {
        let mut counter = AudioLossCounter::default();
        for (nonce, index, time_ms) in [
            (1, u32::MAX, 0),
            (1, 0, 20),
            (1, 11, 240),
            (1, 500, 10_020),
            (1, 900_000, 11_000),
            (2, 900_010, 11_200),
        ] {
            counter.record_frame(
                GrantId {
                    slot: Slot::ALL[0],
                    nonce,
                },
                FrameIndex(index),
                LocalTime::from_micros(time_ms * 1000),
            );
        }
        let expected = AudioLoss {
            played_frame_count: 6,
            lost_frame_count: 10,
            gap_count: 1,
            outage_frame_count: 488,
            late_frame_count: 0,
        };
        assert_eq!(counter.counts, expected);
    }
}
