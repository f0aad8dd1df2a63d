//! The durations of short grants.

use std::time::Duration;

use lectern_session::{DELIVERY_JITTER, DELIVERY_SKEW};
use lectern_types::limits::DEFAULT_SLOT_RATE_KBPS;

/// The factor for a slot of 1,000 kbit/s. Smaller slots stretch no duration further.
const MAX_STRETCH_FACTOR: u32 = 5;

/// How long after its start a time slot may still be used.
pub const MAX_TIME_SLOT_LATENESS: Duration = Duration::from_millis(5);
/// The time for which the 1,250 bytes of a time slot occupy a slot of the default rate.
const TIME_SLOT_AIR_TIME: Duration = Duration::from_millis(2);
/// Stations' time slots reach the satellite up to [`DELIVERY_SKEW`] apart, and still don't overlap.
pub const TIME_SLOT_DURATION: Duration = DELIVERY_SKEW
    .saturating_add(MAX_TIME_SLOT_LATENESS)
    .saturating_add(TIME_SLOT_AIR_TIME);
/// The least time from a schedule to a first time slot. A bid that was sent before it has passed by then.
pub const FIRST_TIME_SLOT_LEAD: Duration = DELIVERY_SKEW;
/// The same for a repeated time slot, whose schedule may have been delivered too late.
pub const REPEATED_TIME_SLOT_LEAD: Duration = FIRST_TIME_SLOT_LEAD.saturating_add(DELIVERY_JITTER);
/// The least time between two schedules.
pub const SCHEDULE_INTERVAL: Duration = Duration::from_millis(100);
/// The first window of a bid's backoff. About 44% of 1,000 bids survive in it.
pub const BID_WINDOW: Duration = Duration::from_millis(300);
/// The interval at which a bidder looks for an idle slot while there is none.
pub const IDLE_SLOT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a sent submission waits for the presenter's state to show it. It is stretched like the time
/// slots, because repeats that fill each round keep the remaining first bids waiting.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Stretches `duration` so that traffic takes the share of `slot_rate_kbps` that it takes of the
/// default rate.
pub fn stretch_to_rate(duration: Duration, slot_rate_kbps: u32) -> Duration {
    let min_rate_kbps = DEFAULT_SLOT_RATE_KBPS / MAX_STRETCH_FACTOR;
    duration * DEFAULT_SLOT_RATE_KBPS / slot_rate_kbps.clamp(min_rate_kbps, DEFAULT_SLOT_RATE_KBPS)
}
