//! Detects a path that drops large packets without notice.

/// Echoes that must each follow a missing large packet, so that one fade proves nothing.
const MIN_GAP_COUNT: u64 = 10;
/// The large packets that would have come back at the small packets' loss rate. Random loss
/// hides as many with a probability of about 10⁻¹¹.
const MIN_EXPECTED_ECHO_COUNT: u64 = 25;

/// Counts the packets since the last large one that came back.
#[derive(Debug, Default)]
pub(super) struct BlackHoleDetector {
    pub is_detected: bool,
    gap_count: u64,
    large_count: u64,
    small_count: u64,
}

impl BlackHoleDetector {
    /// Records an echo, and whether each of the packets that were lost before it was large.
    pub fn record_echo(&mut self, is_large: bool, lost_packets: impl Iterator<Item = bool>) {
        if is_large {
            *self = Self {
                is_detected: self.is_detected,
                ..Self::default()
            };
            return;
        }
        let (mut large_count, mut small_count) = (0, 1);
        for is_large in lost_packets {
            large_count += u64::from(is_large);
            small_count += u64::from(!is_large);
        }
        // A time without large packets says nothing about the loss rate beside them.
        if large_count > 0 {
            self.gap_count += 1;
            self.large_count += large_count;
            self.small_count += small_count;
        }
        self.is_detected |= self.gap_count >= MIN_GAP_COUNT
            && self.large_count * self.gap_count >= MIN_EXPECTED_ECHO_COUNT * self.small_count;
    }
}
