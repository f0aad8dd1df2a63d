//! The emulator's own cost and fidelity.

use std::time::Duration;

use hdrhistogram::Histogram;
use lectern_trace::{MILLISECOND, Micros};
use nix::time::ClockId;

/// Lateness is rounded up to a multiple of this.
const LATENESS_RESOLUTION: Micros = 50;

/// Totals since a bus started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BusStats {
    /// Packets that the satellite repeated.
    pub broadcast_count: u64,
    /// Packets destroyed by collisions.
    pub collision_count: u64,
    /// Packets dropped because their sender exceeded the slot rate.
    pub queue_overflow_count: u64,
    /// Packets dropped by socket overflows or send errors, which the model did not decide.
    pub unplanned_drop_count: u64,
    /// Mean CPU use of the emulator's threads.
    pub cpu_cores: f64,
    /// The 99th percentile of the time from a planned delivery until it was sent.
    pub lateness_p99_ms: f64,
}

impl std::fmt::Display for BusStats {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} broadcast, {} collided, {} over the slot rate, {} unplanned drops, lateness p99 {:.2} ms, {:.2} cores",
            self.broadcast_count,
            self.collision_count,
            self.queue_overflow_count,
            self.unplanned_drop_count,
            self.lateness_p99_ms,
            self.cpu_cores
        )
    }
}

/// Counts of deliveries by their lateness.
pub(super) struct LatenessHistogram(Histogram<u64>);

impl Default for LatenessHistogram {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl LatenessHistogram {
    pub fn record_lateness(&mut self, lateness: Micros) {
        let value = (lateness.max(0) as u64).div_ceil(LATENESS_RESOLUTION as u64);
        self.0.record(value).expect("the histogram resizes itself");
    }

    /// Adds the counts of `other` and resets it.
    pub fn take_counts(&mut self, other: &mut Self) {
        self.0 += &other.0;
        other.0.reset();
    }

    pub fn get_p99_ms(&self) -> f64 {
        self.0.value_at_quantile(0.99) as f64 * LATENESS_RESOLUTION as f64 / MILLISECOND as f64
    }

    pub fn list_counts(&self) -> Vec<(Micros, u64)> {
        self.0
            .iter_recorded()
            .map(|bucket| {
                (
                    bucket.value_iterated_to() as Micros * LATENESS_RESOLUTION,
                    bucket.count_at_value(),
                )
            })
            .collect()
    }
}

/// Measurements that the emulator's threads add to.
#[derive(Default)]
pub(super) struct Health {
    pub cpu_time: Duration,
    /// Packets in datagrams that could not be sent.
    pub send_failure_count: u64,
    /// Deliveries since the last sample in the log.
    pub recent_lateness: LatenessHistogram,
}

/// Measures the CPU time of the thread that uses it.
#[derive(Default)]
pub(super) struct CpuMeter(Duration);

impl CpuMeter {
    /// Returns the CPU time since the previous call, or since the thread started.
    pub fn take_cpu_time(&mut self) -> Duration {
        let total = ClockId::CLOCK_THREAD_CPUTIME_ID
            .now()
            .map_or(self.0, Duration::from);
        total - std::mem::replace(&mut self.0, total)
    }
}
