//! Converts between one host's observer clock and the hub's.

use lectern_trace::Micros;
use serde::{Deserialize, Serialize};

/// A relay's estimate of the hub's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockSample {
    /// The host's time.
    pub time: Micros,
    /// The hub's time minus `time`.
    pub hub_offset: Micros,
    pub max_error: Micros,
}

/// The line through a host's first and last samples, which removes a constant drift and keeps order.
pub struct HostClock {
    first: ClockSample,
    last: ClockSample,
}

impl HostClock {
    pub fn new(sample: ClockSample) -> Self {
        Self {
            first: sample,
            last: sample,
        }
    }

    pub fn add_sample(&mut self, sample: ClockSample) {
        self.last = sample;
    }

    pub fn first_time(&self) -> Micros {
        self.first.time
    }

    pub fn max_error(&self) -> Micros {
        self.first.max_error.max(self.last.max_error)
    }

    pub fn to_hub_time(&self, time: Micros) -> Micros {
        time + self.interpolate_offset(time)
    }

    pub fn to_local_time(&self, hub_time: Micros) -> Micros {
        hub_time - self.interpolate_offset(hub_time - self.first.hub_offset)
    }

    fn interpolate_offset(&self, time: Micros) -> Micros {
        let Self { first, last } = self;
        let drift =
            (last.hub_offset - first.hub_offset) as f64 / (last.time - first.time).max(1) as f64;
        first.hub_offset + (drift * (time - first.time) as f64) as Micros
    }
}

#[cfg(test)]
mod tests {
    use lectern_trace::SECOND;

    use super::*;

    #[test]
    fn conversion_removes_offset_and_drift() {
        let create_sample = |time| ClockSample {
            time,
            hub_offset: -900 * SECOND + time / 10_000,
            max_error: 0,
        };
        let mut clock = HostClock::new(create_sample(1000 * SECOND));
        clock.add_sample(create_sample(1200 * SECOND));
        let middle = create_sample(1100 * SECOND);
        let hub_time = middle.time + middle.hub_offset;
        assert!((clock.to_hub_time(middle.time) - hub_time).abs() <= 1);
        assert!((clock.to_local_time(hub_time) - middle.time).abs() <= 2);
    }
}
