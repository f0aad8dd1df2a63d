//! The limits and timer rules that several promises share.

use lectern_trace::{MILLISECOND, Micros, SECOND};

use crate::time_set::{Span, TimeSet, get_length};

/// The longest period of slot and presenter announcements.
pub const ANNOUNCEMENT_INTERVAL: Micros = 250 * MILLISECOND;
/// The longest outage that excuses nothing by itself.
pub const SHORT_OUTAGE: Micros = 200 * MILLISECOND;
/// The shortest outage that the lesson's metrics list, and that the metrics outside outages leave out.
const LONG_OUTAGE: Micros = SECOND;
/// The time allowed for agreeing, and for joining a source.
pub const CONVERGENCE_LIMIT: Micros = 3 * SECOND;
/// The maximum age of a shown screen frame or pointer position.
pub const FRESHNESS_LIMIT: Micros = 2 * SECOND;
/// The silence after which a grant may end.
pub const LEASE_DURATION: Micros = 5 * SECOND;
/// The silence after which a grant must have ended.
pub const EXPIRY_LIMIT: Micros = 8 * SECOND;
/// The time that a sender has to adapt after its slot's capacity falls.
pub const ADAPTATION_LIMIT: Micros = 2 * SECOND;
/// The slot capacity for which the rates of the promises are stated.
pub const STANDARD_SLOT_RATE_KBPS: u32 = 5000;
/// The capacity under which a slot is *slow*: the camera may stop, a picture's airtime extends its
/// deadline, and the holder's share of control traffic stops shrinking.
pub const SLOW_SLOT_RATE_KBPS: u32 = 1250;
/// The amount of cold state that extends its deadline by one second, in a standard slot.
const COLD_BYTES_PER_SECOND: i64 = 4000;

/// Returns the time that `byte_count` bytes of descriptions, labels and questions add to their deadline.
pub fn get_cold_extension(byte_count: i64, slot_rate_kbps: u32) -> Micros {
    let standard_extension = byte_count * SECOND / COLD_BYTES_PER_SECOND;
    (standard_extension as f64 / get_slot_scale(slot_rate_kbps)) as Micros
}

/// Returns the factor by which a holder's control rates shrink in a slot of `slot_rate_kbps`.
pub fn get_slot_scale(slot_rate_kbps: u32) -> f64 {
    (f64::from(slot_rate_kbps) / f64::from(STANDARD_SLOT_RATE_KBPS)).min(1.0)
}

/// Returns the outages that last for at least 1 s.
pub fn select_long_outages(outages: &TimeSet) -> TimeSet {
    outages.select_longer_than(LONG_OUTAGE - 1)
}

/// Lists the instants whose last `window` held an outage, other than a single short one.
/// Each span ends `window` after the outage that restarted the timer.
pub fn list_recovery_spans(outages: &TimeSet, window: Micros) -> impl Iterator<Item = Span> {
    let long_outages = outages
        .iter()
        .filter(|outage| get_length(outage) > SHORT_OUTAGE);
    let pairs = outages.iter().zip(outages.iter().skip(1));
    long_outages
        .map(move |outage| outage.start..outage.end + window)
        .chain(pairs.map(move |(first, second)| second.start..first.end + window))
        .filter(|span| !span.is_empty())
}

/// Returns the instants that `outages` excuse under the timing of `agreement`.
pub fn find_agreement_exemptions(outages: &TimeSet) -> TimeSet {
    list_recovery_spans(outages, CONVERGENCE_LIMIT).collect()
}

/// Returns the instants that `outages` excuse for a transfer that may take `limit`. Only what
/// restarts the timer of `agreement` restarts this one.
pub fn find_transfer_exemptions(outages: &TimeSet, limit: Micros) -> TimeSet {
    find_agreement_exemptions(outages).offset_bounds(0, limit - CONVERGENCE_LIMIT)
}

/// Returns the instants that `outages` excuse under the timing of `screen_freshness`.
pub fn find_freshness_exemptions(outages: &TimeSet) -> TimeSet {
    let recovering: TimeSet = list_recovery_spans(outages, 2 * FRESHNESS_LIMIT).collect();
    &recovering & &outages.offset_bounds(0, FRESHNESS_LIMIT)
}

/// The longest time between the floor record and the state record of one change of presenter.
/// A real station reads its clock for each record, and a simulated one gives both the same time.
pub const MAX_RECORD_SKEW: Micros = 20 * MILLISECOND;

#[cfg(test)]
mod tests {
    use super::*;

    fn build_set(spans_ms: &[(i64, i64)]) -> TimeSet {
        spans_ms
            .iter()
            .map(|(start, end)| start * MILLISECOND..end * MILLISECOND)
            .collect()
    }

    #[test]
    fn single_short_outage_exempts_nothing() {
        let outages = build_set(&[(0, 200), (4200, 4400)]);
        assert_eq!(find_agreement_exemptions(&outages), TimeSet::default());
        assert_eq!(find_freshness_exemptions(&outages), TimeSet::default());
    }

    #[test]
    fn transfer_timer_restarts_only_for_fades_within_3_s_of_each_other() {
        let find_exemptions =
            |spans_ms| find_transfer_exemptions(&build_set(spans_ms), 15 * SECOND);
        assert_eq!(
            find_exemptions(&[(0, 200), (3200, 3400)]),
            TimeSet::default()
        );
        assert_eq!(
            find_exemptions(&[(0, 200), (3100, 3300)]),
            build_set(&[(3100, 15_200)])
        );
    }

    #[test]
    fn long_outage_restarts_both_timers() {
        let outages = build_set(&[(0, 201)]);
        assert_eq!(find_agreement_exemptions(&outages), build_set(&[(0, 3201)]));
        assert_eq!(find_freshness_exemptions(&outages), build_set(&[(0, 2201)]));
    }

    #[test]
    fn two_short_outages_excuse_only_while_both_are_in_the_window() {
        let outages = build_set(&[(0, 200), (2500, 2700)]);
        assert_eq!(
            find_agreement_exemptions(&outages),
            build_set(&[(2500, 3200)])
        );
        assert_eq!(
            find_freshness_exemptions(&outages),
            build_set(&[(2500, 4200)])
        );
    }
}
