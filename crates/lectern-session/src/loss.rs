//! Detects heavy loss on the downlink from the sequence numbers of holders and reservers.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::SLOT_COUNT;
use lectern_wire::{Header, PacketKind};

use crate::timing::DISTANT_PAST;

/// The fixed-point unit of [`LossEstimator::missing_mean`].
const UNIT: i32 = 1 << 12;
/// The number of received packets that the mean spans.
const SMOOTHING_PACKET_COUNT: i32 = 64;
/// The most that one jump in sequence counts, so that a holder's uplink fade stays under [`UNIT`].
const MAX_MISSING_COUNT: u64 = 8;
/// The time without a sample after which the mean is discarded.
const ESTIMATE_TIMEOUT: Duration = Duration::from_secs(1);

/// A moving average of the packets that are missing before each received one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LossEstimator {
    /// The nonce and the highest sequence number of each packet kind in each slot.
    newest_packets: [[Option<(u64, u64)>; PacketKind::COUNT]; SLOT_COUNT],
    missing_mean: i32,
    last_sample_time: LocalTime,
}

impl LossEstimator {
    pub const EMPTY: Self = Self {
        newest_packets: [[None; PacketKind::COUNT]; SLOT_COUNT],
        missing_mean: 0,
        last_sample_time: DISTANT_PAST,
    };

    /// Excludes the packets that a reception gap hid. A fade says nothing about the time after it.
    pub fn handle_gap(&mut self) {
        self.newest_packets = Self::EMPTY.newest_packets;
    }

    /// Adds a packet of a holder, or a reservation.
    pub fn add_packet(&mut self, arrival_time: LocalTime, header: &Header) {
        let newest = &mut self.newest_packets[header.grant.slot.index()][header.kind.index()];
        let advance = match newest {
            Some((nonce, sequence)) if *nonce == header.grant.nonce => {
                if *sequence == header.sequence {
                    return;
                }
                let advance = header.sequence.saturating_sub(*sequence);
                *sequence += advance;
                advance
            }
            _ => {
                *newest = Some((header.grant.nonce, header.sequence));
                return;
            }
        };
        if arrival_time - self.last_sample_time >= ESTIMATE_TIMEOUT {
            self.missing_mean = 0;
        }
        self.last_sample_time = arrival_time;
        // A reordered packet counts -1, which cancels its absence.
        let missing_count = advance.min(MAX_MISSING_COUNT + 1) as i32 - 1;
        self.missing_mean += (missing_count * UNIT - self.missing_mean) / SMOOTHING_PACKET_COUNT;
    }

    /// Returns whether more than half of the recent packets were lost.
    pub fn is_lossy(&self, now: LocalTime) -> bool {
        self.missing_mean > UNIT && now - self.last_sample_time < ESTIMATE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{GrantId, Slot, SourceId};
    use lectern_wire::WireTime;

    use super::*;

    const NOW: LocalTime = LocalTime::from_micros(0);

    fn add_sequences(estimator: &mut LossEstimator, sequences: impl IntoIterator<Item = u64>) {
        for sequence in sequences {
            let header = Header {
                kind: PacketKind::Audio,
                grant: GrantId {
                    slot: Slot::ALL[0],
                    nonce: 1,
                },
                source_id: SourceId(0),
                sequence,
                send_time: WireTime(0),
            };
            estimator.add_packet(NOW, &header);
        }
    }

    #[test]
    fn loss_of_80_percent_is_detected_and_expires() {
        let mut estimator = LossEstimator::EMPTY;
        add_sequences(&mut estimator, (0..150).step_by(5));
        assert!(estimator.is_lossy(NOW));
        assert!(!estimator.is_lossy(NOW + ESTIMATE_TIMEOUT));
        add_sequences(&mut estimator, 146..200);
        assert!(!estimator.is_lossy(NOW));
    }

    #[test]
    fn reordering_and_fades_are_not_heavy_loss() {
        let mut estimator = LossEstimator::EMPTY;
        add_sequences(&mut estimator, (0..400).map(|sequence| sequence ^ 3));
        add_sequences(&mut estimator, [1000]);
        assert!(!estimator.is_lossy(NOW));
        for sequence in (2000..9000).step_by(100) {
            estimator.handle_gap();
            add_sequences(&mut estimator, [sequence, sequence + 1]);
        }
        assert!(!estimator.is_lossy(NOW));
    }
}
