//! Counts gaps in sequence numbers, and detects heavy loss on the downlink from them.

use std::time::Duration;

use lectern_types::LocalTime;

/// The number of received packets that the mean spans.
const SMOOTHING_PACKET_COUNT: f64 = 64.0;
/// The most that one jump in sequence counts, so that a holder's uplink fade is not heavy loss.
const MAX_MISSING_COUNT: i64 = 8;
/// The time without a sample after which the mean is discarded.
const ESTIMATE_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest gap in reception that counts as a fade.
pub(crate) const MIN_FADE_DURATION: Duration = Duration::from_millis(80);

/// The newest packet of one sender's packets of one kind.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NewestPacket {
    pub sequence: u64,
    pub arrival_time: LocalTime,
}

/// The packets that are missing directly before a received one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SequenceGap {
    /// -1 for a reordered packet, which cancels its absence from an earlier gap.
    pub missing_count: i64,
    /// The arrival of the packet before the gap.
    pub start_time: LocalTime,
}

impl NewestPacket {
    /// Adds this packet to `stream`. Returns the gap before it, unless it is the first.
    pub fn add_to_stream(self, stream: &mut Option<Self>) -> Option<SequenceGap> {
        let previous = *stream;
        if previous.is_none_or(|previous| previous.sequence < self.sequence) {
            *stream = Some(self);
        }
        previous.map(|previous| SequenceGap {
            missing_count: self.sequence.saturating_sub(previous.sequence) as i64 - 1,
            start_time: previous.arrival_time,
        })
    }
}

/// A moving average of the packets that are missing before each received one.
#[derive(Debug, Default)]
pub(crate) struct HeavyLossDetector {
    missing_mean: f64,
    last_sample_time: LocalTime,
    /// The end of the last fade, which says nothing about the time after it.
    pub fade_end_time: Option<LocalTime>,
    /// The first and the last jump of [`MAX_MISSING_COUNT`] since a packet last arrived in sequence.
    /// Near 100% loss every jump spans a fade, so the mean has no samples.
    jump_times: Option<(LocalTime, LocalTime)>,
}

impl HeavyLossDetector {
    pub fn add_gap(&mut self, arrival_time: LocalTime, gap: SequenceGap) {
        if gap.missing_count >= MAX_MISSING_COUNT {
            let times = (arrival_time, arrival_time);
            self.jump_times.get_or_insert(times).1 = arrival_time;
        } else if gap.missing_count <= 0 {
            self.jump_times = None;
        }
        if Some(gap.start_time) < self.fade_end_time {
            return;
        }
        if arrival_time - self.last_sample_time >= ESTIMATE_TIMEOUT {
            self.missing_mean = 0.0;
        }
        self.last_sample_time = arrival_time;
        let missing_count = gap.missing_count.min(MAX_MISSING_COUNT) as f64;
        self.missing_mean += (missing_count - self.missing_mean) / SMOOTHING_PACKET_COUNT;
    }

    /// Returns whether more than half of the recent packets were lost.
    pub fn is_lossy(&self, now: LocalTime) -> bool {
        let has_only_jumps = self.jump_times.is_some_and(|(first_time, last_time)| {
            last_time - first_time >= MIN_FADE_DURATION && now - last_time < ESTIMATE_TIMEOUT
        });
        has_only_jumps
            || (self.missing_mean > 1.0 && now - self.last_sample_time < ESTIMATE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds packets that arrive at the microsecond of their sequence number.
    fn add_sequences(
        detector: &mut HeavyLossDetector,
        stream: &mut Option<NewestPacket>,
        sequences: impl IntoIterator<Item = u64>,
    ) {
        for sequence in sequences {
            let arrival_time = LocalTime::from_micros(sequence as i64);
            let packet = NewestPacket {
                sequence,
                arrival_time,
            };
            if let Some(gap) = packet.add_to_stream(stream) {
                detector.add_gap(arrival_time, gap);
            }
        }
    }

    #[test]
    fn loss_of_80_percent_is_detected_and_expires() {
        let (mut detector, mut stream) = Default::default();
        let now = LocalTime::from_micros(200);
        add_sequences(&mut detector, &mut stream, (0..150).step_by(5));
        assert!(detector.is_lossy(now));
        assert!(!detector.is_lossy(now + ESTIMATE_TIMEOUT));
        add_sequences(&mut detector, &mut stream, 146..200);
        assert!(!detector.is_lossy(now));
    }

    #[test]
    fn reordering_and_fades_are_not_heavy_loss() {
        let (mut detector, mut stream) = Default::default();
        let now = LocalTime::from_micros(9000);
        add_sequences(&mut detector, &mut stream, (0..400).map(|index| index ^ 3));
        add_sequences(&mut detector, &mut stream, [1000]);
        assert!(!detector.is_lossy(now));
        for sequence in (2000..9000).step_by(100) {
            detector.fade_end_time = Some(LocalTime::from_micros(sequence as i64));
            add_sequences(&mut detector, &mut stream, [sequence, sequence + 1]);
        }
        assert!(!detector.is_lossy(now));
    }

    #[test]
    fn jumps_across_two_fades_are_heavy_loss_until_a_packet_arrives_in_sequence() {
        let (mut detector, mut stream): (HeavyLossDetector, _) = Default::default();
        let samples = [
            (0, false),
            (100_000, false),
            (200_000, true),
            (200_001, false),
        ];
        for (sequence, expected) in samples {
            let now = LocalTime::from_micros(sequence as i64);
            detector.fade_end_time = Some(now);
            add_sequences(&mut detector, &mut stream, [sequence]);
            assert_eq!(detector.is_lossy(now), expected, "sequence {sequence}");
        }
    }
}
