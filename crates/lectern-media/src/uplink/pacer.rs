//! Keeps a slot full without exceeding its rate.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::IP_UDP_HEADER_BYTES;

/// Share of the slot rate that is used. The rest covers clock drift and drains the modem's queue.
const UTILIZATION_PER_MILLE: u64 = 998;
/// How late a packet may be without loss of capacity. Catching up queues as much in the modem.
const MAX_CATCH_UP: Duration = Duration::from_micros(1500);
/// A rise of the channel delay that is taken for a queue in front of the slot, not for jitter.
const QUEUE_THRESHOLD: Duration = Duration::from_millis(4);
/// The longest queue that is drained.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// While a queue drains, each packet is followed by a pause of its duration divided by this.
const DRAIN_DIVISOR: u32 = 10;

/// Tracks when the packets sent so far have left the slot.
#[derive(Clone, Debug)]
pub struct Pacer {
    rate_bps: u64,
    ready_time: LocalTime,
    /// The lowest channel delay since the newest rise.
    base_delay: Duration,
    /// The estimated queue that is left to drain.
    queue_delay: Duration,
}

fn convert_rate(slot_rate_kbps: u32) -> u64 {
    u64::from(slot_rate_kbps.max(1)) * UTILIZATION_PER_MILLE
}

impl Pacer {
    /// Creates the pacer of an idle slot.
    pub fn new(slot_rate_kbps: u32, now: LocalTime) -> Self {
        Self {
            rate_bps: convert_rate(slot_rate_kbps),
            ready_time: now,
            base_delay: Duration::MAX,
            queue_delay: Duration::ZERO,
        }
    }

    /// Paces the following packets for a slot of `slot_rate_kbps`.
    pub fn set_rate(&mut self, slot_rate_kbps: u32) {
        self.rate_bps = convert_rate(slot_rate_kbps);
    }

    /// Returns when the slot has room for the next packet. The time may be in the past.
    pub fn get_ready_time(&self) -> LocalTime {
        self.ready_time
    }

    /// Sets the channel delay measured from echoes. A stall on the way to the modem leaves a queue
    /// that a full slot would keep, so a rise makes the pacer leave the slot idle for as long, once.
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.base_delay = self.base_delay.min(channel_delay);
        let rise = channel_delay - self.base_delay;
        if rise > QUEUE_THRESHOLD {
            self.queue_delay = MAX_QUEUE_DELAY.min(self.queue_delay + rise);
            self.base_delay = channel_delay;
        }
    }

    /// Accounts for a packet of any kind, with a UDP payload of `datagram_bytes`, sent at `now`.
    pub fn record_packet(&mut self, now: LocalTime, datagram_bytes: usize) {
        let bit_count = 8 * (datagram_bytes + IP_UDP_HEADER_BYTES) as u64;
        let duration = Duration::from_micros((bit_count * 1_000_000).div_ceil(self.rate_bps));
        let pause = self.queue_delay.min(duration / DRAIN_DIVISOR);
        self.queue_delay -= pause;
        self.ready_time = self.ready_time.max(now - MAX_CATCH_UP) + duration + pause;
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
    fn rise_of_the_channel_delay_is_drained_once() {
        let [steady, jittery, queued] =
            [[270; 4], [270, 273, 270, 273], [270, 320, 320, 270]].map(|delays_ms| {
                let mut pacer = Pacer::new(5000, LocalTime::default());
                for delay_ms in delays_ms {
                    for _ in 0..400 {
                        pacer.set_channel_delay(Duration::from_millis(delay_ms));
                        pacer.record_packet(pacer.get_ready_time(), 1400);
                    }
                }
                pacer.get_ready_time()
            });
        assert_eq!(jittery, steady);
        assert_eq!(queued - steady, Duration::from_millis(50));
    }

    #[test]
    fn a_stall_causes_no_burst() {
        assert!(measure_rate_kbps(Duration::from_millis(100)) < 250);
    }
}
