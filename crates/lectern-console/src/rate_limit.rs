//! Limits how often each client does something.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// A token bucket per key.
pub(crate) struct RateLimiter<Key> {
    burst_count: u32,
    interval: Duration,
    /// The time at which each key's bucket is full again.
    refill_times: Mutex<HashMap<Key, Instant>>,
}

impl<Key: Eq + Hash> RateLimiter<Key> {
    /// Allows `burst_count` actions at once, and then one per `interval`.
    pub fn new(burst_count: u32, interval: Duration) -> Self {
        Self {
            burst_count,
            interval,
            refill_times: Mutex::default(),
        }
    }

    /// Counts an action of `key`, unless it is over the limit.
    pub fn try_acquire(&self, key: Key) -> bool {
        let now = Instant::now();
        let mut refill_times = self
            .refill_times
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if refill_times.len() == refill_times.capacity() {
            refill_times.retain(|_, time| *time > now);
        }
        let refill_time = refill_times.entry(key).or_insert(now);
        let next_time = now.max(*refill_time) + self.interval;
        let is_allowed = next_time <= now + self.interval * self.burst_count;
        if is_allowed {
            *refill_time = next_time;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn allows_each_key_a_burst_and_then_one_action_per_interval() {
        let limiter = RateLimiter::new(3, Duration::from_secs(2));
        let count_allowed = |key| (0..10).filter(|_| limiter.try_acquire(key)).count();
        assert_eq!([count_allowed("a"), count_allowed("b")], [3, 3]);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(count_allowed("a"), 2);
    }
}
