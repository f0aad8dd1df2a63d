//! The timer table: every duration of arbitration, and the parameters from which they derive.

use std::time::Duration;

// Parameters

/// The silence after which a holder may lose its grant.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// The largest variation of the channel delay, such as the period of a modem that delivers in bursts.
pub const DELIVERY_JITTER: Duration = Duration::from_millis(125);
/// The largest difference between two stations' minimum delays, and the largest reordering.
pub const DELIVERY_SKEW: Duration = Duration::from_millis(20);
/// The channel delay that a station assumes until it has measured or been told one.
pub const DEFAULT_CHANNEL_DELAY: Duration = Duration::from_millis(350);
/// The largest channel delay that timeouts adapt to.
pub const MAX_CHANNEL_DELAY: Duration = Duration::from_secs(2);
/// The interval between a holder's announcements.
pub const PACKET_INTERVAL: Duration = Duration::from_millis(20);

// Mutual exclusion. A RUN of echoes earns a LEASE. A station whose reception GAP could hide that
// run takes the slot only after a WAIT, which outlasts the lease.

/// Three consecutive losses make a short gap, which also ends a run.
pub const SHORT_GAP: Duration = multiply(PACKET_INTERVAL, 4);
pub const SHORT_LEASE: Duration = add_millis(SHORT_GAP, 10);
/// The short wait is a short run of the station's own.
pub const SHORT_RUN: Duration = SHORT_LEASE.saturating_add(DELIVERY_SKEW);

/// A rain fade of 200 ms is not a medium gap.
pub const MEDIUM_GAP: Duration = add_millis(SHORT_GAP, 200);
pub const MEDIUM_RUN: Duration = MEDIUM_GAP.saturating_add(DELIVERY_JITTER);
/// It covers a storm fade of 600 ms and the medium run after it.
pub const MEDIUM_LEASE: Duration = Duration::from_millis(1500);
pub const MEDIUM_WAIT: Duration = derive_wait(MEDIUM_LEASE);

/// A storm fade of 600 ms is not a long gap.
pub const LONG_GAP: Duration = add_millis(SHORT_GAP, 620);
pub const LONG_RUN: Duration = LONG_GAP.saturating_add(DELIVERY_JITTER);
/// The margin covers the packets that are lost at either end of a silence.
pub const LONG_LEASE: Duration = add_millis(SILENCE_LIMIT, 200);
pub const LONG_WAIT: Duration = derive_wait(LONG_LEASE);

// Holders

/// The announcement interval of a holder that receives nothing. Tables repeat at twice this.
pub const SLOW_INTERVAL: Duration = multiply(PACKET_INTERVAL, 5);
/// The time from the return of echoes until all media resume without a lease, in which the holder
/// listens for a successor. With two channel delays and a keyframe it must fit `late_join`'s 3 s.
pub const RECOVERY_WAIT: Duration = Duration::from_millis(1900);
/// How long a release repeats. The station must be silent 5 s after its user's command.
pub const RELEASE_DURATION: Duration = Duration::from_millis(4600);
/// How long the role is offered, and how long a request for it may go without a run.
pub const PRESENTER_TIMEOUT: Duration = Duration::from_secs(2);
/// The minimum delay forgets a sample after one to two windows. A longer window would keep the
/// idle slot's minimum, which receivers of the loaded slot never see.
pub const DELAY_WINDOW: Duration = Duration::from_millis(500);

// Receivers

/// The reception gap through which a station must go on naming a holder: 1 s of outage.
pub const TOLERATED_GAP: Duration = add_millis(SLOW_INTERVAL, 1000);
/// The time without a packet after which a station stops naming, following and relaying a grant.
/// With the channel delay it must stay under 8 s.
pub const GRANT_TIMEOUT: Duration = SILENCE_LIMIT
    .saturating_add(TOLERATED_GAP)
    .saturating_add(LONG_GAP);

// Requesters

/// A reservation that completes no run for this long has failed.
pub const CLAIM_TIMEOUT: Duration = Duration::from_millis(900);
/// A holder's silence after which requesters contend, so that one is ready after [`LONG_WAIT`].
pub const CLAIMABLE_SILENCE: Duration = add_millis(SILENCE_LIMIT, -1000);
/// The backoff window without a queue estimate. About a fifth of 1,000 bids survive in it.
pub const BACKOFF_WINDOW: Duration = Duration::from_millis(150);
/// The time between two probe windows that follow a holder's clock.
pub const ALIGNED_PROBE_INTERVAL: Duration = Duration::from_millis(900);
/// The same for a station that never heard a holder. It is the longest interval with which a first
/// speaker that loses one window is heard within 8 s.
pub const UNALIGNED_PROBE_INTERVAL: Duration = Duration::from_millis(1700);

/// The margin covers the skew, clock drift and a late packet.
const fn derive_wait(lease: Duration) -> Duration {
    add_millis(lease.saturating_add(DELIVERY_SKEW), 30)
}

const fn multiply(duration: Duration, factor: u32) -> Duration {
    duration.saturating_mul(factor)
}

const fn add_millis(duration: Duration, millis: i64) -> Duration {
    Duration::from_millis((duration.as_millis() as i64 + millis) as u64)
}

// The time between two bursts of a modem must not count as a medium gap.
const _: () = assert!(DELIVERY_JITTER.as_millis() + SHORT_GAP.as_millis() < MEDIUM_GAP.as_millis());
