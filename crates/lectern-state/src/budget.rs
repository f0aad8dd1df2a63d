//! The rate that arbitration leaves of a holder's share of control traffic.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::{DEFAULT_SLOT_RATE_KBPS, SLOW_SLOT_RATE_KBPS};
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::SYMBOL_HEADER_BYTES;

/// A holder's share in a slot of the default rate. It shrinks in proportion to a smaller slot, down to
/// [`SLOW_SLOT_RATE_KBPS`].
const CONTROL_RATE_BPS: u64 = 178_000;
/// The highest rate of state packets, headers included.
const MAX_STATE_RATE_BPS: u64 = 108_000;
/// The lowest one, even if arbitration leaves less. It carries the summaries and small items.
const MIN_STATE_RATE_BPS: u64 = 12_000;
/// What announcements without their tables take in a slot that does not limit them.
const FULL_ANNOUNCEMENT_RATE_BPS: u64 = 33_000;
/// What tables and releases are assumed to take at least, since their rate rises without notice.
const MIN_TABLE_RATE_BPS: u64 = 7_000;
/// The same while saturated, when a rise delays the next packet at once.
const MIN_SATURATED_TABLE_RATE_BPS: u64 = 4_000;
const TABLES_PER_SECOND: u64 = 5;
/// The size of a presenter's announcement without its name and its table, headers included.
const BASE_ANNOUNCEMENT_BYTES: u64 = 93;
/// The lowest rate to which arbitration slows its announcements.
const MIN_ANNOUNCEMENTS_PER_SECOND: u64 = 29;
/// What announcements leave of a small slot's share, for state, its burst, tables and releases.
const NON_ANNOUNCEMENT_RATE_BPS: u64 = 52_000;
/// From this slot rate on, the share has room for [`MAX_STATE_RATE_BPS`] beside full announcements.
const MIN_AMPLE_SLOT_RATE_KBPS: u32 = 4500;
const MAX_SYMBOL_BYTES: usize = 1000;
/// What one second can hold beyond the rate and one symbol: a summary, and a late poll.
const BURST_BIT_COUNT: u64 = 2000;
/// What a saturated second keeps free for packets that cannot wait: a summary and an announcement.
const HEADROOM_BIT_COUNT: u64 = 1600;
/// The lateness of a poll that does not lower the rate.
const MAX_PACING_LAG: Duration = Duration::from_millis(4);
/// The most by which a reduced-rate stream sends a state packet early.
const BATCH_DURATION: Duration = Duration::from_millis(100);
/// Arbitration's rate is the highest of the current and the previous period.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(1);

/// Returns the time that `byte_count` bytes take at `rate_bps` bit/s.
pub(crate) fn get_send_duration(byte_count: usize, rate_bps: u64) -> Duration {
    Duration::from_micros((byte_count as u64 * 8_000_000).div_ceil(rate_bps))
}

/// Paces state packets, so that all control traffic stays within the share in every second.
#[derive(Debug)]
pub(crate) struct Budget {
    slot_rate_kbps: u32,
    /// The length of this station's name, which each of its announcements carries.
    pub name_bytes: usize,
    /// Whether packets are sent up to [`BATCH_DURATION`] early, in the bursts of a reduced-rate stream.
    is_batched: bool,
    /// Whether the items need more than the usual rate. Announcements then slow down, and the rate
    /// leaves no room for a burst, because each packet waits until it fits the last second.
    pub is_saturated: bool,
    /// When the rate allows the next symbol.
    ready_time: LocalTime,
    /// The send times and the bits of the state packets of the last second, oldest first.
    recent_packets: VecDeque<(LocalTime, u64)>,
    /// Until when a second includes packets that were sent while saturated.
    saturation_end_time: LocalTime,
    period_start_time: LocalTime,
    /// The bits of arbitration in the previous and the current period.
    arbitration_bit_counts: [u64; 2],
    /// The largest arbitration body in those periods, which is one with a table.
    max_body_sizes: [usize; 2],
}

impl Budget {
    pub(crate) fn new(now: LocalTime) -> Self {
        Self {
            slot_rate_kbps: DEFAULT_SLOT_RATE_KBPS,
            name_bytes: 0,
            is_batched: false,
            is_saturated: false,
            ready_time: now,
            recent_packets: VecDeque::new(),
            saturation_end_time: now,
            period_start_time: now,
            arbitration_bit_counts: [0; 2],
            max_body_sizes: [0; 2],
        }
    }

    pub(crate) fn set_slot_rate(&mut self, slot_rate_kbps: u32) {
        self.slot_rate_kbps = slot_rate_kbps.clamp(SLOW_SLOT_RATE_KBPS, DEFAULT_SLOT_RATE_KBPS);
    }

    /// A second may hold one batch more, so batches start after a pause and have a lower rate.
    pub(crate) fn set_batched(&mut self, now: LocalTime, is_batched: bool) {
        if !std::mem::replace(&mut self.is_batched, is_batched) && is_batched {
            self.ready_time = self.ready_time.max(now) + BATCH_DURATION;
        }
    }

    /// Scales `value`, which is for a slot of the default rate, to this slot.
    pub(crate) fn scale_to_slot(&self, value: u64) -> u64 {
        value * u64::from(self.slot_rate_kbps) / u64::from(DEFAULT_SLOT_RATE_KBPS)
    }

    /// Returns the largest symbol of a new version, since a second may hold one beyond the rate.
    pub(crate) fn get_max_symbol_bytes(&self) -> usize {
        self.scale_to_slot(MAX_SYMBOL_BYTES as u64) as usize
    }

    /// Returns the rate of state packets, of which the largest has `max_packet_bytes`. It leaves room
    /// for the largest symbol of a new version too, which may end a second that was sent at this rate.
    pub(crate) fn get_state_rate_bps(&self, max_packet_bytes: usize) -> u64 {
        let max_packet_bytes = max_packet_bytes
            .max(PACKET_OVERHEAD_BYTES + SYMBOL_HEADER_BYTES + self.get_max_symbol_bytes());
        let burst_bit_count = match self.is_saturated && !self.is_batched {
            true => HEADROOM_BIT_COUNT,
            false => 8 * max_packet_bytes as u64 + BURST_BIT_COUNT,
        };
        let bit_count = self
            .scale_to_slot(CONTROL_RATE_BPS)
            .saturating_sub(self.estimate_arbitration_rate_bps() + burst_bit_count);
        let duration = Duration::from_secs(1) + BATCH_DURATION * self.is_batched.into();
        (bit_count * 1000 / duration.as_millis() as u64)
            .clamp(MIN_STATE_RATE_BPS, MAX_STATE_RATE_BPS)
    }

    /// Returns the rate that announcements may take without their tables.
    pub(crate) fn get_announcement_rate_bps(&self) -> u32 {
        let is_slot_small = self.slot_rate_kbps < MIN_AMPLE_SLOT_RATE_KBPS;
        match self.is_saturated && is_slot_small {
            true => 0,
            false => (self.scale_to_slot(CONTROL_RATE_BPS))
                .saturating_sub(NON_ANNOUNCEMENT_RATE_BPS) as u32,
        }
    }

    /// Returns when a symbol may be sent in a packet of `packet_bytes`.
    pub(crate) fn get_ready_time(&self, packet_bytes: usize) -> LocalTime {
        (self.find_fit_time(packet_bytes).into_iter()).fold(self.ready_time, LocalTime::max)
    }

    /// Returns when the last second has room for `packet_bytes`, unless it has already.
    pub(crate) fn find_fit_time(&self, packet_bytes: usize) -> Option<LocalTime> {
        let &(last_time, _) = self.recent_packets.back()?;
        if last_time >= self.saturation_end_time {
            return None;
        }
        let max_bit_count = (self.scale_to_slot(CONTROL_RATE_BPS))
            .saturating_sub(self.estimate_arbitration_rate_bps() + HEADROOM_BIT_COUNT)
            .max(MIN_STATE_RATE_BPS + 8 * packet_bytes as u64);
        let mut bit_count = 8 * packet_bytes as u64;
        let (time, _) = self.recent_packets.iter().rfind(|(_, packet_bit_count)| {
            bit_count += packet_bit_count;
            bit_count > max_bit_count
        })?;
        Some(*time + MEASUREMENT_PERIOD + MAX_PACING_LAG)
    }

    /// Returns the measured rate or, if higher, the one that the newest packets' sizes predict.
    fn estimate_arbitration_rate_bps(&self) -> u64 {
        let announcement_bits = 8 * (BASE_ANNOUNCEMENT_BYTES + self.name_bytes as u64);
        let announcement_rate_bps = u64::from(self.get_announcement_rate_bps())
            .min(FULL_ANNOUNCEMENT_RATE_BPS)
            .max(announcement_bits * MIN_ANNOUNCEMENTS_PER_SECOND);
        let table_bits = 8 * self.max_body_sizes[0].max(self.max_body_sizes[1]) as u64;
        let min_table_rate_bps = match self.is_saturated {
            true => MIN_SATURATED_TABLE_RATE_BPS,
            false => MIN_TABLE_RATE_BPS,
        };
        let table_rate_bps = min_table_rate_bps.max(table_bits * TABLES_PER_SECOND);
        let [previous, current] = self.arbitration_bit_counts;
        previous
            .max(current)
            .max(announcement_rate_bps + table_rate_bps)
    }

    /// Charges a state packet with `body_bytes` at `rate_bps`.
    pub(crate) fn record_state_packet(&mut self, now: LocalTime, body_bytes: usize, rate_bps: u64) {
        if self.is_saturated {
            self.saturation_end_time = now + MEASUREMENT_PERIOD;
        }
        self.recent_packets
            .retain(|&(time, _)| now - time <= MEASUREMENT_PERIOD + MAX_PACING_LAG);
        self.recent_packets
            .push_back((now, 8 * (PACKET_OVERHEAD_BYTES + body_bytes) as u64));
        self.ready_time = self.ready_time.max(now - MAX_PACING_LAG)
            + get_send_duration(PACKET_OVERHEAD_BYTES + body_bytes, rate_bps);
    }

    pub(crate) fn record_arbitration_packet(&mut self, now: LocalTime, body_bytes: usize) {
        let [previous, current] = &mut self.arbitration_bit_counts;
        if now - self.period_start_time >= MEASUREMENT_PERIOD {
            *previous = std::mem::take(current);
            self.max_body_sizes = [self.max_body_sizes[1], 0];
            self.period_start_time = now;
        }
        self.max_body_sizes[1] = self.max_body_sizes[1].max(body_bytes);
        *current += 8 * (PACKET_OVERHEAD_BYTES + body_bytes) as u64;
    }
}
