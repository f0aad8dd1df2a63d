//! Moving averages of a byte rate.

use lectern_types::LocalTime;

/// The highest of `N` exponential moving averages, in bytes per second.
#[derive(Debug)]
pub(super) struct RateMeter<const N: usize> {
    time_constants_s: [f64; N],
    rates: [f64; N],
    update_time: Option<LocalTime>,
    /// The bytes since `update_time`.
    new_bytes: u64,
}

impl<const N: usize> RateMeter<N> {
    pub fn new(time_constants_s: [f64; N]) -> Self {
        Self {
            time_constants_s,
            rates: [0.0; N],
            update_time: None,
            new_bytes: 0,
        }
    }

    /// Counts `byte_count` bytes. The first call of [`Self::update_rate`] spreads them from `now`.
    pub fn add_bytes(&mut self, now: LocalTime, byte_count: usize) {
        self.update_time.get_or_insert(now);
        self.new_bytes += byte_count as u64;
    }

    /// Spreads the new bytes over the time since the last call, and returns the rate.
    pub fn update_rate(&mut self, now: LocalTime) -> f64 {
        let elapsed_s = self
            .update_time
            .map_or(0.0, |time| (now - time).as_secs_f64());
        if elapsed_s > 0.0 {
            let new_rate = std::mem::take(&mut self.new_bytes) as f64 / elapsed_s;
            for (rate, time_constant_s) in self.rates.iter_mut().zip(self.time_constants_s) {
                *rate += (new_rate - *rate) * elapsed_s / (elapsed_s + time_constant_s);
            }
            self.update_time = Some(now);
        }
        self.rates.into_iter().fold(0.0, f64::max)
    }
}
