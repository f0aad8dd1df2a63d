//! Chooses a stream's codec from the station's setting and the measured speed of its encoder.

use std::time::Duration;

use lectern_types::{CodecChoice, ContentClass, InputFrame, LocalTime, PictureCodec};

/// AV1 takes about two cores for a camera and a film, and their capture needs more.
const MIN_AV1_CORE_COUNT: usize = 4;
/// The fraction of the time that AV1 may keep its encoder busy.
const MAX_AV1_LOAD: f64 = 0.85;
/// AV1 is too slow once its encoding times exceed that fraction by this much.
const MAX_OVERRUN: Duration = Duration::from_millis(600);
/// A longer encoding counts as this, so that one pause of the process changes nothing.
const MAX_COUNTED_DURATION: Duration = Duration::from_millis(200);
/// AV1 is also too slow if a camera falls behind this often, with under [`SKIP_MEMORY`] between.
const MAX_SKIP_COUNT: u32 = 3;
const SKIP_MEMORY: Duration = Duration::from_secs(10);
/// AV1 takes two to three times as long as H.264, so it is tried again only below this load.
const MAX_RETRY_LOAD: f64 = 0.3;
/// How long H.264 is measured before the first retry. Each retry quadruples it.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Selects the codec of one camera or screen. Its caller measures the time.
pub struct CodecSelector {
    state: State,
    retry_interval: Duration,
    last_capture_time: Option<LocalTime>,
    /// The capture time of the last frame before the latest skipped picture.
    skip_time: Option<LocalTime>,
    skip_count: u32,
}

enum State {
    Fixed(PictureCodec),
    Av1 {
        overrun: Duration,
    },
    Fallback {
        busy_duration: Duration,
        measured_duration: Duration,
    },
}

impl State {
    const AV1: Self = Self::Av1 {
        overrun: Duration::ZERO,
    };
    const FALLBACK: Self = Self::Fallback {
        busy_duration: Duration::ZERO,
        measured_duration: Duration::ZERO,
    };
}

impl CodecSelector {
    /// Creates a selector for a process that may use `core_count` cores.
    pub fn new(choice: CodecChoice, core_count: usize) -> Self {
        Self {
            state: match choice {
                CodecChoice::Auto if core_count >= MIN_AV1_CORE_COUNT => State::AV1,
                CodecChoice::Auto | CodecChoice::H264 => State::Fixed(PictureCodec::H264),
                CodecChoice::Av1 => State::Fixed(PictureCodec::Av1),
            },
            retry_interval: FIRST_RETRY_INTERVAL,
            last_capture_time: None,
            skip_time: None,
            skip_count: 0,
        }
    }

    /// Returns the codec of the next frame.
    pub fn get_codec(&self) -> PictureCodec {
        match self.state {
            State::Fixed(codec) => codec,
            State::Av1 { .. } => PictureCodec::Av1,
            State::Fallback { .. } => PictureCodec::H264,
        }
    }

    /// Records that a camera picture was too late to be encoded. Consecutive ones count once.
    pub fn record_skip(&mut self) {
        let (State::Av1 { .. }, Some(time)) = (&self.state, self.last_capture_time) else {
            return;
        };
        self.skip_count = match self.skip_time.replace(time) {
            Some(previous) if time - previous < SKIP_MEMORY => {
                self.skip_count + u32::from(time != previous)
            }
            _ => 1,
        };
        if self.skip_count >= MAX_SKIP_COUNT {
            self.state = State::FALLBACK;
        }
    }

    /// Records that `frame` took `encode_duration`.
    pub fn record_frame(&mut self, frame: &InputFrame, encode_duration: Duration) {
        if frame.content_class == Some(ContentClass::Still) {
            return;
        }
        let previous_time = self.last_capture_time.replace(frame.capture_time);
        let interval = frame.capture_time - previous_time.unwrap_or(frame.capture_time);
        let encode_duration = encode_duration.min(MAX_COUNTED_DURATION);
        match &mut self.state {
            State::Fixed(_) => {}
            State::Av1 { overrun } => {
                *overrun = overrun.saturating_sub(interval.mul_f64(MAX_AV1_LOAD)) + encode_duration;
                if *overrun > MAX_OVERRUN {
                    self.state = State::FALLBACK;
                }
            }
            State::Fallback {
                busy_duration,
                measured_duration,
            } => {
                *busy_duration += encode_duration;
                *measured_duration += interval.min(MAX_COUNTED_DURATION);
                if *measured_duration < self.retry_interval {
                    return;
                }
                self.state = if *busy_duration < measured_duration.mul_f64(MAX_RETRY_LOAD) {
                    self.retry_interval = self.retry_interval.saturating_mul(4);
                    State::AV1
                } else {
                    State::FALLBACK
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Encodes 30 frames a second for an hour, and returns the seconds at which the codec changed.
    fn find_changes(
        mut selector: CodecSelector,
        get_encode_ms: impl Fn(u64, PictureCodec) -> u64,
    ) -> Vec<u64> {
        let changes = (0..30 * 3600).filter(|index| {
            let codec = selector.get_codec();
            let frame = InputFrame {
                capture_time: LocalTime::default() + Duration::from_secs(*index) / 30,
                ..InputFrame::default()
            };
            selector.record_frame(&frame, Duration::from_millis(get_encode_ms(*index, codec)));
            selector.get_codec() != codec
        });
        changes.map(|index| index / 30).collect()
    }

    fn create_selector() -> CodecSelector {
        CodecSelector::new(CodecChoice::Auto, 4)
    }

    #[test]
    fn a_fixed_choice_and_a_small_host_never_change() {
        for (choice, core_count, expected) in [
            (CodecChoice::Av1, 1, PictureCodec::Av1),
            (CodecChoice::H264, 64, PictureCodec::H264),
            (CodecChoice::Auto, 2, PictureCodec::H264),
        ] {
            for encode_ms in [1, 100] {
                let selector = CodecSelector::new(choice, core_count);
                assert_eq!(selector.get_codec(), expected);
                assert!(find_changes(selector, |_, _| encode_ms).is_empty());
            }
        }
    }

    #[test]
    fn slow_keyframes_and_a_pause_keep_av1() {
        let changes = find_changes(create_selector(), |index, _| match index {
            1000 => 5000,
            _ if index % 75 == 0 => 150,
            _ => 22,
        });
        assert!(changes.is_empty(), "{changes:?}");
    }

    #[test]
    fn a_slow_host_falls_back_within_a_second_and_stays() {
        let get_encode_ms = |_, codec| if codec == PictureCodec::Av1 { 50 } else { 20 };
        assert_eq!(find_changes(create_selector(), get_encode_ms), [0]);
    }

    #[test]
    fn av1_returns_after_a_busy_period() {
        let get_encode_ms = |index, _| if (300..400).contains(&index) { 50 } else { 6 };
        assert_eq!(find_changes(create_selector(), get_encode_ms), [10, 40]);
    }

    #[test]
    fn repeated_skips_end_av1_but_rare_pauses_do_not() {
        for (interval_s, expected) in [(3, PictureCodec::H264), (30, PictureCodec::Av1)] {
            let mut selector = create_selector();
            for index in 0..3 {
                assert_eq!(selector.get_codec(), PictureCodec::Av1);
                let frame = InputFrame {
                    capture_time: LocalTime::default() + Duration::from_secs(index * interval_s),
                    ..InputFrame::default()
                };
                selector.record_frame(&frame, Duration::from_millis(10));
                (0..100).for_each(|_| selector.record_skip());
            }
            assert_eq!(selector.get_codec(), expected);
        }
    }

    #[test]
    fn failed_retries_become_rare() {
        let get_encode_ms = |_, codec| if codec == PictureCodec::Av1 { 50 } else { 5 };
        assert_eq!(find_changes(create_selector(), get_encode_ms).len(), 9);
    }
}
