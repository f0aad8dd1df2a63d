//! Removes forward steps from a file whose media ffmpeg reads separately, by the same shift for all.

use lectern_types::{MediaKind, MediaSet};

use super::step_filter::MIN_FILE_FORWARD_STEP;

#[derive(Clone, Copy, Default)]
struct Position {
    /// The end of the medium's newest frame.
    end: Option<i64>,
    /// The timestamp of a frame that follows a gap and waits, or the maximum after the last frame.
    next_timestamp: Option<i64>,
}

/// A long gap is a step if all media have it, and otherwise a pause.
pub(crate) struct FileSteps {
    media: MediaSet,
    positions: [Position; MediaKind::ALL.len()],
    /// The first timestamp after each step, and the length of the gap before it.
    steps: Vec<(i64, i64)>,
}

impl FileSteps {
    pub fn new(media: MediaSet) -> Self {
        Self {
            media,
            positions: Default::default(),
            steps: Vec::new(),
        }
    }

    pub fn finish_medium(&mut self, kind: MediaKind) {
        self.positions[kind as usize].next_timestamp = Some(i64::MAX);
    }

    /// Returns the time of the next frame of `kind`, or `None` until the other media are further.
    pub fn convert_timestamp(
        &mut self,
        kind: MediaKind,
        timestamp: i64,
        duration: i64,
    ) -> Option<i64> {
        let position = &mut self.positions[kind as usize];
        position.next_timestamp = Some(timestamp);
        let is_first = position.end.is_none();
        let positions = || self.media.iter().map(|kind| self.positions[kind as usize]);
        let end = positions().filter_map(|position| position.end).max();
        let end = end.max(self.steps.last().map(|step| step.0));
        let gap = end.map_or(0, |end| timestamp - end);
        if gap > MIN_FILE_FORWARD_STEP && !is_first {
            if positions().any(|position| position.next_timestamp < Some(timestamp)) {
                return None;
            }
            self.steps.push((timestamp, gap));
        }
        self.positions[kind as usize] = Position {
            end: Some(timestamp + duration),
            next_timestamp: None,
        };
        let steps = self.steps.iter().filter(|step| step.0 <= timestamp);
        Some(timestamp - steps.map(|step| step.1).sum::<i64>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_in_all_media_is_removed_and_a_pause_of_one_is_kept() {
        const SECOND: i64 = 1_000_000;
        let (sound, screen) = (MediaKind::Audio, MediaKind::Screen);
        let mut steps = FileSteps::new(MediaSet::from_iter([sound, screen]));
        for (kind, timestamp_s, expected_s) in [
            (screen, 0, Some(0)),
            (sound, 0, Some(0)),
            (screen, 15, None),
            (sound, 8, Some(8)),
            (screen, 15, Some(15)),
            (screen, 602, None),
            (sound, 16, Some(16)),
            (sound, 600, Some(17)),
            (screen, 602, Some(19)),
        ] {
            let time = steps.convert_timestamp(kind, timestamp_s * SECOND, SECOND);
            assert_eq!(time.map(|time| time / SECOND), expected_s);
        }
    }
}
