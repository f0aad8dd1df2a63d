//! Removes an encoder's delivery jitter from capture times.

use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use crate::measure_interval;

/// A frame that is this late follows a stall, not jitter, and restarts the clock.
const STALL_THRESHOLD: Duration = Duration::from_millis(200);
/// The period over which the smallest lag is measured. That lag is clock drift or a short stall.
const LAG_WINDOW: Duration = Duration::from_secs(1);
/// The capture times remove that lag by at most 1/50 of the elapsed media time.
const SLEW_DIVISOR: u32 = 50;

/// Maps media timestamps to the lower envelope of their arrival times.
///
/// Receivers play a frame at a fixed delay after its capture time, so frames that arrive in bursts
/// must get evenly spaced capture times. None is later than its frame's arrival.
pub struct CaptureClock {
    kind: MediaKind,
    /// The timestamp and the capture time of the previous frame.
    previous_frame: Option<(u32, LocalTime)>,
    /// The start of the current window, and the smallest lag of an arrival behind its capture time.
    lag_window: Option<(LocalTime, Duration)>,
    /// The lag that is still to be removed.
    excess_lag: Duration,
}

impl CaptureClock {
    /// The `max_lag` that leaves about half of the default playout delay's margin for repair.
    pub const DEFAULT_MAX_LAG: Duration = Duration::from_millis(65);

    /// Creates a clock with the timestamp rate of `kind`.
    pub fn new(kind: MediaKind) -> Self {
        Self {
            kind,
            previous_frame: None,
            lag_window: None,
            excess_lag: Duration::ZERO,
        }
    }

    /// Returns the capture time of the next frame, at most `max_lag` before `arrival_time`.
    pub fn assign_capture_time(
        &mut self,
        rtp_timestamp: u32,
        arrival_time: LocalTime,
        max_lag: Duration,
    ) -> LocalTime {
        if let Some((_, min_lag)) = self
            .lag_window
            .take_if(|(start_time, _)| arrival_time - *start_time >= LAG_WINDOW)
        {
            self.excess_lag = min_lag;
        }
        let lag = self
            .predict_time(rtp_timestamp)
            .map(|time| arrival_time - time);
        let lag = lag
            .filter(|&lag| lag < STALL_THRESHOLD)
            .unwrap_or_default()
            .min(max_lag);
        self.excess_lag = self.excess_lag.min(lag);
        let (_, min_lag) = self.lag_window.get_or_insert((arrival_time, lag));
        *min_lag = lag.min(*min_lag);
        let capture_time = arrival_time - lag;
        self.previous_frame = Some((rtp_timestamp, capture_time));
        capture_time
    }

    fn predict_time(&mut self, rtp_timestamp: u32) -> Option<LocalTime> {
        let (previous_timestamp, previous_time) = self.previous_frame?;
        let interval = measure_interval(self.kind, previous_timestamp, rtp_timestamp);
        let slew = self.excess_lag.min(interval / SLEW_DIVISOR);
        self.excess_lag -= slew;
        Some(previous_time + interval + slew)
    }
}
