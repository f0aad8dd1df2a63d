//! The rate that arbitration leaves of a holder's share of control traffic.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::DEFAULT_SLOT_RATE_KBPS;
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::SYMBOL_HEADER_BYTES;

/// A holder's share in a slot of the default rate. It shrinks in proportion to a smaller slot.
const CONTROL_RATE_BPS: u64 = 178_000;
/// The highest rate of state packets, headers included.
const MAX_STATE_RATE_BPS: u64 = 108_000;
/// The lowest one, even if arbitration leaves less. It carries the summaries and small items.
const MIN_STATE_RATE_BPS: u64 = 12_000;
/// What announcements without their tables take in a slot that does not limit them.
const FULL_ANNOUNCEMENT_RATE_BPS: u64 = 33_000;
/// What tables and releases are assumed to take at least, since their rate rises without notice.
const MIN_TABLE_RATE_BPS: u64 = 7_000;
const TABLES_PER_SECOND: u64 = 5;
/// The size of a presenter's announcement without its name and its table, headers included.
const BASE_ANNOUNCEMENT_BYTES: u64 = 89;
/// The lowest rate to which arbitration slows its announcements.
const MIN_ANNOUNCEMENTS_PER_SECOND: u64 = 29;
/// What announcements leave of a small slot's share, for state, its burst, tables and releases.
const NON_ANNOUNCEMENT_RATE_BPS: u64 = 52_000;
const MAX_SYMBOL_BYTES: usize = 1000;
/// What one second can hold beyond the rate and one symbol: a summary, and a late poll.
const BURST_BIT_COUNT: u64 = 2000;
/// The lateness of a poll that does not lower the rate.
const MAX_PACING_LAG: Duration = Duration::from_millis(4);
/// The most by which a thinned stream sends a state packet early.
const BATCH_DURATION: Duration = Duration::from_millis(100);
/// Arbitration's rate is the highest of the current and the previous period.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(1);

/// Returns the rate that a holder's share leaves for announcements in a slot of `slot_rate_kbps`.
pub fn get_announcement_rate_bps(slot_rate_kbps: u32) -> u32 {
    let rate_kbps = slot_rate_kbps.min(DEFAULT_SLOT_RATE_KBPS);
    let share_bps = CONTROL_RATE_BPS * u64::from(rate_kbps) / u64::from(DEFAULT_SLOT_RATE_KBPS);
    share_bps.saturating_sub(NON_ANNOUNCEMENT_RATE_BPS) as u32
}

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
    /// Whether packets are sent up to [`BATCH_DURATION`] early, in the bursts of a thinned stream.
    is_batched: bool,
    /// When the next symbol may be sent.
    pub ready_time: LocalTime,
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
            ready_time: now,
            period_start_time: now,
            arbitration_bit_counts: [0; 2],
            max_body_sizes: [0; 2],
        }
    }

    pub(crate) fn set_slot_rate(&mut self, slot_rate_kbps: u32) {
        self.slot_rate_kbps = slot_rate_kbps.clamp(1, DEFAULT_SLOT_RATE_KBPS);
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
        let burst_bit_count = 8 * max_packet_bytes as u64 + BURST_BIT_COUNT;
        let bit_count = self
            .scale_to_slot(CONTROL_RATE_BPS)
            .saturating_sub(self.estimate_arbitration_rate_bps() + burst_bit_count);
        let duration = Duration::from_secs(1) + BATCH_DURATION * self.is_batched.into();
        (bit_count * 1000 / duration.as_millis() as u64)
            .clamp(MIN_STATE_RATE_BPS, MAX_STATE_RATE_BPS)
    }

    /// Returns the measured rate or, if higher, the one that the newest packets' sizes predict.
    fn estimate_arbitration_rate_bps(&self) -> u64 {
        let announcement_bits = 8 * (BASE_ANNOUNCEMENT_BYTES + self.name_bytes as u64);
        let announcement_rate_bps = u64::from(get_announcement_rate_bps(self.slot_rate_kbps))
            .min(FULL_ANNOUNCEMENT_RATE_BPS)
            .max(announcement_bits * MIN_ANNOUNCEMENTS_PER_SECOND);
        let table_bits = 8 * self.max_body_sizes[0].max(self.max_body_sizes[1]) as u64;
        let table_rate_bps = MIN_TABLE_RATE_BPS.max(table_bits * TABLES_PER_SECOND);
        let [previous, current] = self.arbitration_bit_counts;
        previous
            .max(current)
            .max(announcement_rate_bps + table_rate_bps)
    }

    /// Charges a state packet with `body_bytes` at `rate_bps`.
    pub(crate) fn record_state_packet(&mut self, now: LocalTime, body_bytes: usize, rate_bps: u64) {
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
