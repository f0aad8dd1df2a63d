//! Classifies a screen frame by the frames before it, whichever encoder made them.

use std::time::Duration;

use lectern_types::{InputFrame, LocalTime};

/// Time constant of the average screen rate.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Share of the slot rate above which the screen counts as moving.
const MOVING_RATE_FRACTION: f64 = 0.06;
/// The most that one frame adds to the average, so that large but rare frames are not motion.
const MAX_COUNTED_FRAME_BYTES: usize = 12_000;
/// Time without frames after which a keyframe that starts no scene only refreshes the picture.
const IDLE_DURATION: Duration = Duration::from_millis(500);
/// The longest keyframe interval at which waiting for a keyframe is faster than repair.
const FREQUENT_KEYFRAME_INTERVAL: Duration = Duration::from_millis(650);
/// The shortest keyframe interval at which a fade leaves too little time to wait for a keyframe.
const RARE_KEYFRAME_INTERVAL: Duration = Duration::from_millis(900);

/// How often a moving screen has a keyframe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyframeRate {
    Frequent,
    Moderate,
    Rare,
}

/// How the screen is changing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ScreenActivity {
    /// Only joiners need the newest frame.
    #[default]
    Unchanged,
    /// A change with few others before it, such as a new slide.
    Isolated,
    /// The same from a source that marks no scene changes, where most frames only refresh.
    Unmarked,
    /// Frames take a substantial share of the slot.
    Moving(KeyframeRate),
}

#[derive(Debug)]
pub(super) struct ActivityTracker {
    moving_rate_bps: f64,
    /// The exponential average of the screen rate at `frame_time`.
    rate_bps: f64,
    frame_time: LocalTime,
    keyframe_time: LocalTime,
    /// The newest complete keyframe intervals, newest first.
    keyframe_intervals: [Duration; 3],
    activity: ScreenActivity,
    /// Whether the source marks scene changes. RTP input does not.
    has_scene_marks: bool,
}

impl ActivityTracker {
    pub fn new(slot_rate_kbps: u32, now: LocalTime) -> Self {
        Self {
            moving_rate_bps: f64::from(slot_rate_kbps) * 1000.0 * MOVING_RATE_FRACTION,
            rate_bps: 0.0,
            frame_time: now,
            keyframe_time: now,
            keyframe_intervals: Default::default(),
            has_scene_marks: false,
            activity: ScreenActivity::Unchanged,
        }
    }

    /// Records a screen frame and returns its class.
    pub fn record_frame(&mut self, now: LocalTime, frame: &InputFrame) -> ScreenActivity {
        let idle_time = now - self.frame_time;
        let is_keyframe = frame.reference_distance == 0;
        if is_keyframe {
            self.keyframe_intervals.rotate_right(1);
            self.keyframe_intervals[0] = now - self.keyframe_time;
            self.keyframe_time = now;
        }
        self.has_scene_marks |= frame.is_scene_change;
        let was_idle = idle_time > IDLE_DURATION;
        if was_idle {
            // Idle time is not part of a keyframe interval.
            self.keyframe_time = now;
        }
        if frame.is_scene_change || was_idle {
            // New content may have a longer keyframe interval.
            self.keyframe_intervals[0] = FREQUENT_KEYFRAME_INTERVAL;
        }
        self.rate_bps *= (-idle_time.div_duration_f64(RATE_TIME_CONSTANT)).exp();
        let is_refresh = is_keyframe && self.has_scene_marks && !frame.is_scene_change;
        self.activity = if is_refresh && was_idle {
            ScreenActivity::Unchanged
        } else if self.rate_bps > self.moving_rate_bps {
            ScreenActivity::Moving(self.get_keyframe_rate(now))
        } else if self.has_scene_marks {
            ScreenActivity::Isolated
        } else {
            ScreenActivity::Unmarked
        };
        let counted_bytes = frame.data.len().min(MAX_COUNTED_FRAME_BYTES);
        self.rate_bps += 8.0 * counted_bytes as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        self.frame_time = now;
        self.activity
    }

    /// Returns the class of the newest frame, with the keyframe rate at `now`.
    pub fn get_activity(&self, now: LocalTime) -> ScreenActivity {
        match self.activity {
            ScreenActivity::Moving(_) => ScreenActivity::Moving(self.get_keyframe_rate(now)),
            activity => activity,
        }
    }

    /// Classifies the longest of the current and the recent keyframe intervals. A keyframe at an
    /// unmarked scene change shortens up to two intervals, so such a source is judged by three.
    fn get_keyframe_rate(&self, now: LocalTime) -> KeyframeRate {
        let interval_count = if self.has_scene_marks { 1 } else { 3 };
        let intervals = self.keyframe_intervals.into_iter().take(interval_count);
        match intervals.fold(now - self.keyframe_time, Duration::max) {
            interval if interval < FREQUENT_KEYFRAME_INTERVAL => KeyframeRate::Frequent,
            interval if interval < RARE_KEYFRAME_INTERVAL => KeyframeRate::Moderate,
            _ => KeyframeRate::Rare,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ScreenActivity::{Isolated, Moving, Unchanged, Unmarked};
    use super::*;

    #[test]
    fn frames_are_classified_by_their_predecessors() {
        let [scrolling, film] = [KeyframeRate::Moderate, KeyframeRate::Frequent].map(Moving);
        let start = LocalTime::default();
        let mut tracker = ActivityTracker::new(5000, start);
        for (time_ms, reference_distance, is_scene_change, expected) in [
            (600, 0, false, Unmarked),
            (1000, 1, true, Isolated),
            (2000, 0, false, Unchanged),
            (9000, 0, true, Isolated),
            (9100, 1, false, Isolated),
            (9200, 1, false, Isolated),
            (9300, 1, false, Isolated),
            (9400, 1, false, scrolling),
            (9500, 0, false, film),
            (9600, 0, true, scrolling),
            (9700, 0, false, film),
        ] {
            let frame = InputFrame {
                reference_distance,
                is_scene_change,
                data: vec![0; 20_000].into(),
                ..InputFrame::default()
            };
            let activity = tracker.record_frame(start + Duration::from_millis(time_ms), &frame);
            assert_eq!(activity, expected, "frame at {time_ms} ms");
        }
        assert_eq!(
            tracker.get_activity(start + Duration::from_secs(11)),
            Moving(KeyframeRate::Rare)
        );
    }

    #[test]
    fn keyframe_at_an_unmarked_scene_change_keeps_the_keyframe_rate() {
        let start = LocalTime::default();
        let mut tracker = ActivityTracker::new(5000, start);
        for time_ms in (0..3000).step_by(100) {
            let frame = InputFrame {
                reference_distance: u16::from(time_ms % 1000 != 0 && time_ms != 1400),
                data: vec![0; 20_000].into(),
                ..InputFrame::default()
            };
            let activity = tracker.record_frame(start + Duration::from_millis(time_ms), &frame);
            if time_ms >= 1000 {
                assert_eq!(activity, Moving(KeyframeRate::Rare), "at {time_ms} ms");
            }
        }
    }
}
