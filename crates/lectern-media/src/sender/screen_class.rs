//! Classifies screen frames, and infers the content class for an encoder that names none.

use std::time::Duration;

use lectern_types::{ContentClass, InputFrame, LocalTime};

/// Time constant of the average screen rate.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Share of the slot rate above which an outside encoder's screen counts as moving.
const MOVING_RATE_FRACTION: f64 = 0.06;
/// The most that one frame adds to the average, so that large but rare frames are not motion.
const MAX_COUNTED_FRAME_BYTES: usize = 12_000;
/// Time without frames after which a keyframe without a change only refreshes the picture.
const IDLE_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct ScreenClassifier {
    moving_rate_bps: f64,
    /// The exponential average of the screen rate at `frame_time`.
    rate_bps: f64,
    frame_time: LocalTime,
}

impl ScreenClassifier {
    pub fn new(slot_rate_kbps: u32, now: LocalTime) -> Self {
        Self {
            moving_rate_bps: f64::from(slot_rate_kbps) * 1000.0 * MOVING_RATE_FRACTION,
            rate_bps: 0.0,
            frame_time: now,
        }
    }

    /// Records a screen frame and returns its class, or `None` if it only refreshes the picture.
    pub fn classify_frame(&mut self, now: LocalTime, frame: &InputFrame) -> Option<ContentClass> {
        let idle_time = now - std::mem::replace(&mut self.frame_time, now);
        self.rate_bps *= (-idle_time.div_duration_f64(RATE_TIME_CONSTANT)).exp();
        let is_moving = self.rate_bps > self.moving_rate_bps;
        let counted_bytes = frame.data.len().min(MAX_COUNTED_FRAME_BYTES);
        self.rate_bps += 8.0 * counted_bytes as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        let is_change = frame.is_scene_change || frame.change_age.is_some();
        let is_refresh = frame.reference_distance == 0 && !is_change && idle_time > IDLE_DURATION;
        match frame.content_class {
            Some(ContentClass::Still) if is_refresh => None,
            Some(class) => Some(class),
            None if is_moving => Some(ContentClass::Moving),
            None => Some(ContentClass::Still),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ContentClass::{Moving, Still};
    use super::*;

    #[test]
    fn late_keyframe_of_a_change_within_a_scene_is_no_refresh() {
        let start = LocalTime::default();
        let frame = InputFrame {
            content_class: Some(Still),
            change_age: Some(Duration::from_millis(300)),
            ..InputFrame::default()
        };
        let mut classifier = ScreenClassifier::new(5000, start);
        let class = classifier.classify_frame(start + Duration::from_millis(700), &frame);
        assert_eq!(class, Some(Still));
    }

    #[test]
    fn class_is_inferred_only_for_a_frame_that_names_none() {
        let start = LocalTime::default();
        let mut classifier = ScreenClassifier::new(5000, start);
        // Time in ms, size in kB, reference distance, scene change, named and expected class.
        let frames = [
            (0, 200, 0, true, Some(Still), Some(Still)),
            (600, 200, 0, false, Some(Still), None),
            (5000, 200, 0, true, Some(Still), Some(Still)),
            (9000, 1, 1, false, Some(Moving), Some(Moving)),
            (12_000, 200, 0, false, None, Some(Still)),
            (12_100, 20, 1, false, None, Some(Still)),
            (12_200, 20, 1, false, None, Some(Still)),
            (12_300, 20, 1, false, None, Some(Still)),
            (12_400, 20, 1, false, None, Some(Moving)),
            (12_500, 20, 1, true, Some(Still), Some(Still)),
            (15_000, 20, 0, false, None, Some(Still)),
        ];
        for (time_ms, size_kb, reference_distance, is_scene_change, content_class, expected) in
            frames
        {
            let frame = InputFrame {
                reference_distance,
                is_scene_change,
                content_class,
                data: vec![0; 1000 * size_kb].into(),
                ..InputFrame::default()
            };
            let class = classifier.classify_frame(start + Duration::from_millis(time_ms), &frame);
            assert_eq!(class, expected, "frame at {time_ms} ms");
        }
    }
}
