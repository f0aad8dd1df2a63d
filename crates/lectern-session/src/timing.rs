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
pub const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(20);
/// The interval of the longest name, with its dither.
pub const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(37);
/// The largest random addition to the interval of a periodic packet.
pub const MAX_DITHER: Duration = Duration::from_millis(4);

// Mutual exclusion. A RUN of echoes earns a LEASE. A station whose reception GAP could hide that
// run takes the slot only after a WAIT, which outlasts the lease.

/// Three consecutive losses make a short gap, which also ends a run.
pub const SHORT_GAP: Duration = multiply(ANNOUNCEMENT_INTERVAL, 4);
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
/// The silence after which a requester takes a holder's slot.
pub const LONG_WAIT: Duration = derive_wait(LONG_LEASE);

// Holders

/// The announcement interval of a holder that receives nothing.
pub const NO_ECHO_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between the announcements that carry a table.
pub const TABLE_INTERVAL: Duration = Duration::from_millis(200);
/// The time from the return of echoes until all media resume without a lease, in which the holder
/// listens for a successor. With two channel delays and a keyframe it must fit `late_join`'s 3 s.
pub const RECOVERY_WAIT: Duration = Duration::from_millis(1900);
/// The time after a medium gap in which the echoes of an uplink that returned with it are in flight.
pub const ECHO_RETURN_WAIT: Duration = MEDIUM_RUN;
/// A rival's packet that arrives this soon after a win was sent before its sender could hear the winner.
pub const PREDECESSOR_WINDOW: Duration = MEDIUM_RUN;
/// No grant is established sooner after its win: 500 ms after the shortest channel delay.
pub const MIN_ESTABLISHMENT_DELAY: Duration = Duration::from_millis(700);
/// How long after a reservation collisions may hide its sender's win.
pub const CONTEST_DURATION: Duration = MEDIUM_RUN;
/// The minimum delay forgets a sample after one to two windows. A longer window would keep the
/// idle slot's minimum, which receivers of the loaded slot never see.
pub const DELAY_WINDOW: Duration = Duration::from_millis(500);

// Releases

/// How long a release repeats. The station must be silent 5 s after its user's command.
pub const RELEASE_DURATION: Duration = Duration::from_millis(4600);
/// How long its first copies follow closely, so that one loss doesn't delay a successor.
pub const RELEASE_BURST_DURATION: Duration = Duration::from_millis(80);
/// The interval between those copies.
pub const RELEASE_BURST_INTERVAL: Duration = Duration::from_millis(20);
/// The interval between the later copies.
pub const RELEASE_INTERVAL: Duration = Duration::from_millis(60);
/// The same for a station that holds a slot again, whose control share has no room for more.
pub const HOLDER_RELEASE_INTERVAL: Duration = Duration::from_millis(280);

// The presenter role

/// How long the role is offered.
pub const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the target of an offer pursues the role. It outlasts a presenter that falls silent.
pub const ACCEPTANCE_TIMEOUT: Duration = GRANT_TIMEOUT;
/// How long the highest request may go without a run before it ranks last.
pub const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a resumed presenter role waits for its request, which follows the request for the floor.
pub const RESUMED_ROLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A request that was heard for less cannot have won, even if its last announcements were lost.
pub const MIN_WINNING_REQUEST: Duration = MEDIUM_RUN.saturating_sub(SHORT_GAP);
/// How long a holder asks for a free role before it stops waiting for a win that nobody can have heard.
/// It leaves time for an election within the 10 s of `floor_progress`.
pub const VACANCY_LIMIT: Duration = Duration::from_secs(8);

// Receivers

/// The shortest gap that is not the pause between two bursts of a modem.
pub const FADE_GAP: Duration = DELIVERY_JITTER.saturating_add(ANNOUNCEMENT_INTERVAL);
/// How long the output of a grant waits for a rival to be heard, even through a rain fade.
pub const HOLD_DOWN: Duration = MEDIUM_RUN;
/// How long after a rival's packet other stations may still follow that rival.
pub const RIVAL_TIMEOUT: Duration = LONG_GAP;
/// The reception gap through which a station must go on naming a holder: 1 s of outage.
pub const TOLERATED_GAP: Duration = add_millis(NO_ECHO_ANNOUNCEMENT_INTERVAL, 1000);
/// The time without a packet after which a station stops naming, following and relaying a grant.
/// With the channel delay it must stay under 8 s.
pub const GRANT_TIMEOUT: Duration = SILENCE_LIMIT
    .saturating_add(TOLERATED_GAP)
    .saturating_add(LONG_GAP);

// Requesters

/// The interval between a claimant's reservations.
pub const RESERVATION_INTERVAL: Duration = Duration::from_millis(10);
/// A reservation that completes no run for this long has failed.
pub const CLAIM_TIMEOUT: Duration = Duration::from_millis(900);
/// The backoff that lets a called station, or a rival whose link works, go first.
pub const DEFERRAL_DELAY: Duration = CLAIM_TIMEOUT;
/// How long an uplink fade may hide the win of a rival whose reservations overlapped this station's.
pub const OVERLAP_WAIT: Duration = LONG_GAP;
/// Reservations that were heard for less cannot have won, even if one was lost at either end.
pub const MIN_WINNING_RESERVATION: Duration = add_millis(SHORT_RUN, -30);
/// How long after the start of contention a claimant stops waiting for a reserver that may have won.
/// It leaves time for a fade and another round within the 10 s of `floor_progress`.
pub const CONTENTION_LIMIT: Duration = Duration::from_millis(8200);
/// How long requesters leave its slot to a presenter that has fallen silent without a release.
pub const KEPT_SLOT_TIMEOUT: Duration = Duration::from_secs(600);
/// The silence from which tables name that presenter. Five of them precede [`CLAIMABLE_SILENCE`].
pub const KEPT_SLOT_RELAY_SILENCE: Duration = Duration::from_secs(3);
/// How long a claimant waits after a table that reports such a reserver. One more table may be lost.
pub const RELAYED_RESERVER_WAIT: Duration = multiply(TABLE_INTERVAL, 2).saturating_add(SHORT_GAP);
/// A holder's silence after which requesters contend, so that one is ready after [`LONG_WAIT`].
pub const CLAIMABLE_SILENCE: Duration = add_millis(SILENCE_LIMIT, -1000);
/// The same if all holders are silent, which only the echoes of reservations can verify.
pub const COLD_CHANNEL_SILENCE: Duration = TOLERATED_GAP;
/// The backoff window without a queue estimate. About a fifth of 1,000 bids survive in it.
pub const BACKOFF_WINDOW: Duration = Duration::from_millis(150);
/// The backoff for each requester ahead in the queue.
pub const QUEUE_STEP: Duration = Duration::from_millis(20);
/// The time without a bid that ends a round of bids.
pub const BID_ROUND_GAP: Duration = Duration::from_millis(100);

// Probes

/// The length of a window in which stations send their probes.
pub const PROBE_WINDOW: Duration = Duration::from_millis(40);
/// The time between two probe windows that follow a holder's clock.
pub const ALIGNED_PROBE_INTERVAL: Duration = Duration::from_millis(900);
/// How long that interval lasts before the backoff. An echo in this time still wins within 10 s.
pub const ALIGNED_PROBE_DURATION: Duration = multiply(ALIGNED_PROBE_INTERVAL, 4);
/// The interval of a station that never heard a holder. It is the longest with which a first
/// speaker that loses one window is heard within 8 s.
pub const UNALIGNED_PROBE_INTERVAL: Duration = Duration::from_millis(1700);
/// How long that interval lasts before the backoff.
pub const UNALIGNED_PROBE_DURATION: Duration = multiply(UNALIGNED_PROBE_INTERVAL, 2);
/// The shortest time between two later windows.
pub const MIN_PROBE_BACKOFF: Duration = multiply(ALIGNED_PROBE_INTERVAL, 2);
/// The longest time between them, before its random part.
pub const MAX_PROBE_BACKOFF: Duration = multiply(ALIGNED_PROBE_INTERVAL, 8);
/// How long probes go without an echo before the user is told so.
pub const PROBE_ECHO_TIMEOUT: Duration = multiply(ALIGNED_PROBE_INTERVAL, 3);

/// The timers whose expiry changes a decision. A search for faults aims at these.
pub const DECISION_TIMERS: &[Duration] = &[
    SHORT_GAP,
    SHORT_RUN,
    FADE_GAP,
    MEDIUM_GAP,
    MEDIUM_RUN,
    HOLD_DOWN,
    LONG_GAP,
    RIVAL_TIMEOUT,
    LONG_RUN,
    CLAIM_TIMEOUT,
    TOLERATED_GAP,
    MEDIUM_LEASE,
    MEDIUM_WAIT,
    RECOVERY_WAIT,
    OFFER_TIMEOUT,
    ELECTION_TIMEOUT,
    CLAIMABLE_SILENCE,
    RELEASE_DURATION,
    SILENCE_LIMIT,
    LONG_LEASE,
    LONG_WAIT,
    GRANT_TIMEOUT,
];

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
