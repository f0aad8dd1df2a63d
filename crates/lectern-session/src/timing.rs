//! The durations on which mutual exclusion depends, and the inequalities between them.

use std::time::Duration;

use lectern_types::LocalTime;

/// The time of an event that has not occurred. Every timeout since it has elapsed.
pub const DISTANT_PAST: LocalTime = LocalTime::from_micros(i64::MIN / 4);

/// A reception gap that ends an echo run.
pub const SHORT_GAP: Duration = Duration::from_millis(80);
/// The echo run that wins a slot and renews a [`SHORT_LEASE`].
pub const SHORT_RUN: Duration = Duration::from_millis(110);
/// A lease that expires before another station can complete a [`SHORT_RUN`].
pub const SHORT_LEASE: Duration = Duration::from_millis(90);

/// A reception gap that may hide a [`MEDIUM_RUN`].
pub const MEDIUM_GAP: Duration = Duration::from_millis(280);
/// The echo run that renews a [`FULL_LEASE`] and wins the presenter role.
pub const MEDIUM_RUN: Duration = Duration::from_millis(400);
/// The lease of an established holder.
pub const FULL_LEASE: Duration = Duration::from_millis(1500);
/// The time after which another station's [`FULL_LEASE`] has expired.
pub const LEASE_TIMEOUT: Duration = Duration::from_millis(1550);

/// A reception gap that may hide a [`LONG_RUN`], or the start of a grant.
pub const LONG_GAP: Duration = Duration::from_millis(700);
/// The echo run after which no station takes the slot for an [`EXCLUSIVE_PERIOD`].
pub const LONG_RUN: Duration = Duration::from_millis(820);
/// The time after a [`LONG_RUN`] in which a holder cannot have a successor.
pub const EXCLUSIVE_PERIOD: Duration = Duration::from_millis(5200);
/// The verified silence after which a slot or the presenter role may be taken over.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(5250);
/// The time without a packet after which a station stops following and relaying a grant.
pub const GRANT_TIMEOUT: Duration = Duration::from_millis(6800);
/// The longest time from the sending of a holder's last received packet for which a station names
/// it: the 8 s of `agreement`, less the 200 ms for which a host may stall.
pub const NAMING_TIMEOUT: Duration = Duration::from_millis(7800);

const fn is_shorter(left: Duration, right: Duration) -> bool {
    left.as_micros() < right.as_micros()
}

const _: () = {
    assert!(is_shorter(SHORT_GAP, SHORT_RUN) && is_shorter(SHORT_LEASE, SHORT_RUN));
    assert!(is_shorter(MEDIUM_GAP, MEDIUM_RUN) && is_shorter(FULL_LEASE, LEASE_TIMEOUT));
    assert!(is_shorter(LONG_GAP, LONG_RUN) && is_shorter(EXCLUSIVE_PERIOD, SILENCE_TIMEOUT));
};
