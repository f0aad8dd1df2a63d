//! Continues a track whose timestamps step back in a source that ffmpeg reads itself.

/// A shorter run of one timestamp is jitter or a duplicate, after which the track keeps its times.
const MIN_STEP: i64 = 250_000;

/// After a step back, ffmpeg repeats its last timestamp until the source's have passed it. Such
/// frames follow each other by their durations.
#[derive(Default)]
pub(crate) struct FrameSequence {
    /// The timestamp and the duration of the newest frame.
    newest_frame: Option<(i64, i64)>,
    /// The duration of the earlier frames with that timestamp.
    repeated_duration: i64,
    shift: i64,
}

impl FrameSequence {
    pub fn get_newest_timestamp(&self) -> Option<i64> {
        Some(self.newest_frame?.0)
    }

    /// Returns the time of the next frame.
    pub fn append_frame(&mut self, timestamp: i64, duration: i64) -> i64 {
        match self.newest_frame.replace((timestamp, duration)) {
            Some((previous_timestamp, previous_duration)) if timestamp <= previous_timestamp => {
                self.shift += previous_timestamp - timestamp;
                self.repeated_duration += previous_duration;
            }
            _ if self.repeated_duration < MIN_STEP => self.repeated_duration = 0,
            _ => self.shift += std::mem::take(&mut self.repeated_duration),
        }
        timestamp + self.shift + self.repeated_duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_shifts_the_track_and_a_duplicate_does_not() {
        let mut frames = FrameSequence::default();
        let times = [0, 1, 1, 3, 4, 4, 4, 4, 5]
            .map(|index| frames.append_frame(index * 100_000, 100_000) / 100_000);
        assert_eq!(times, [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    }
}
