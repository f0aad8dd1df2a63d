//! Keeps a slot full without exceeding its rate.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::IP_UDP_HEADER_BYTES;

/// Share of the slot rate that is used. The rest covers clock drift and drains the modem's queue.
const UTILIZATION_PER_MILLE: u64 = 998;
/// How late a packet may be without loss of capacity. Catching up queues as much in the modem.
const MAX_CATCH_UP: Duration = Duration::from_micros(1500);

/// Tracks when the packets sent so far have left the slot.
#[derive(Clone, Debug)]
pub struct Pacer {
    rate_bps: u64,
    ready_time: LocalTime,
}

impl Pacer {
    /// Creates the pacer of an idle slot.
    pub fn new(slot_rate_kbps: u32, now: LocalTime) -> Self {
        Self {
            rate_bps: u64::from(slot_rate_kbps.max(1)) * UTILIZATION_PER_MILLE,
            ready_time: now,
        }
    }

    /// Returns when the slot has room for the next packet. The time may be in the past.
    pub fn get_ready_time(&self) -> LocalTime {
        self.ready_time
    }

    /// Accounts for a packet of any kind, with a UDP payload of `datagram_bytes`, sent at `now`.
    pub fn record_packet(&mut self, now: LocalTime, datagram_bytes: usize) {
        let bit_count = 8 * (datagram_bytes + IP_UDP_HEADER_BYTES) as u64;
        let duration = Duration::from_micros((bit_count * 1_000_000).div_ceil(self.rate_bps));
        self.ready_time = self.ready_time.max(now - MAX_CATCH_UP) + duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rate of a sender that wakes `lateness` after each ready time.
    fn measure_rate_kbps(lateness: Duration) -> usize {
        let mut now = LocalTime::default();
        let mut pacer = Pacer::new(5000, now);
        let mut bit_count = 0;
        while now < LocalTime::from_micros(10_000_000) {
            while pacer.get_ready_time() <= now {
                pacer.record_packet(now, 1400);
                bit_count += 8 * 1428;
            }
            now = pacer.get_ready_time() + lateness;
        }
        bit_count / 10_000
    }

    #[test]
    fn timer_lateness_costs_no_capacity() {
        for lateness in [Duration::ZERO, Duration::from_millis(1)] {
            let rate_kbps = measure_rate_kbps(lateness);
            assert!((4980..5000).contains(&rate_kbps), "{rate_kbps} kbit/s");
        }
    }

    #[test]
    fn a_stall_causes_no_burst() {
        assert!(measure_rate_kbps(Duration::from_millis(100)) < 250);
    }
}
