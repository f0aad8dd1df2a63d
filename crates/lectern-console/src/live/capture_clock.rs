//! Removes the browser's delivery jitter from capture times.

use std::time::Duration;

use lectern_types::LocalTime;

/// The most by which a capture time precedes the arrival. More would leave no time for repair.
const MAX_JITTER: Duration = Duration::from_millis(60);
/// Lets the capture times follow a device clock that runs up to 1,000 ppm slow.
const DRIFT_FACTOR: f64 = 1.001;

/// Maps media timestamps to the lower envelope of their arrival times.
///
/// Receivers play a frame at a fixed delay after its capture time, so jitter in capture times
/// would be audible as gaps.
pub(super) struct CaptureClock {
    clock_rate_hz: f64,
    previous_frame: Option<(u32, LocalTime)>,
}

impl CaptureClock {
    pub fn new(clock_rate_hz: u32) -> Self {
        Self {
            clock_rate_hz: clock_rate_hz.into(),
            previous_frame: None,
        }
    }

    pub fn assign_capture_time(
        &mut self,
        rtp_timestamp: u32,
        arrival_time: LocalTime,
    ) -> LocalTime {
        let capture_time =
            self.previous_frame
                .map_or(arrival_time, |(previous_timestamp, previous_time)| {
                    let interval_s = f64::from(rtp_timestamp.wrapping_sub(previous_timestamp))
                        / self.clock_rate_hz;
                    (previous_time + Duration::from_secs_f64(interval_s * DRIFT_FACTOR))
                        .clamp(arrival_time - MAX_JITTER, arrival_time)
                });
        self.previous_frame = Some((rtp_timestamp, capture_time));
        capture_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign_capture_times_ms(arrival_times_ms: &[i64]) -> Vec<i64> {
        let mut clock = CaptureClock::new(48_000);
        let timestamps = (0..).map(|index: u32| (u32::MAX - 1000).wrapping_add(index * 480));
        timestamps
            .zip(arrival_times_ms)
            .map(|(timestamp, time_ms)| {
                clock
                    .assign_capture_time(timestamp, LocalTime::from_micros(time_ms * 1000))
                    .as_micros()
                    / 1000
            })
            .collect()
    }

    #[test]
    fn bursts_get_evenly_spaced_capture_times_across_a_timestamp_wrap() {
        assert_eq!(
            assign_capture_times_ms(&[0, 35, 35, 35, 40, 58]),
            [0, 10, 20, 30, 40, 50]
        );
    }

    #[test]
    fn capture_times_stay_near_arrival_after_a_stall() {
        assert_eq!(assign_capture_times_ms(&[0, 500, 510]), [0, 440, 450]);
    }
}
