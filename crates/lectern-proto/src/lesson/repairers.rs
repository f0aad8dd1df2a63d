//! Follows whether a repairer has the speaker's own turn, so that the speaker can send less repair.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, TurnId};
use lectern_wire::lesson::repair::Catalog;

/// How long a repairer may lack a part of the turn before the speaker repairs at its full rate.
const COPY_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for the encoders' rates, whose change can cost a keyframe.
const PRESENCE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct RepairerMonitor {
    /// The longest whole base log that a repairer has listed, and when it first did.
    copy: Option<(TurnId, u64, LocalTime)>,
    /// The own grant of the last catalog, and the one before that.
    own_grants: [Option<GrantId>; 2],
}

impl RepairerMonitor {
    /// A whole copy counts only if it has grown. In an outage of the uplink it is whole, but stale.
    /// None counts while the repairer lacks part of the previous grant, which such an outage ends.
    pub fn handle_catalog(&mut self, now: LocalTime, own_grant: GrantId, catalog: &Catalog) {
        if self.own_grants[0] != Some(own_grant) {
            self.own_grants = [Some(own_grant), self.own_grants[0]];
        }
        if (catalog.turns.iter())
            .any(|turn| Some(turn.id.grant) == self.own_grants[1] && !turn.is_complete)
        {
            return;
        }
        let own_turns = catalog
            .turns
            .iter()
            .filter(|turn| turn.id.grant == own_grant);
        if let Some(turn) = own_turns.max_by_key(|turn| turn.id.epoch)
            && catalog.is_repairer
            && turn.is_complete
            && (self.copy)
                .is_none_or(|(id, byte_count, _)| id != turn.id || turn.log_bytes[0] > byte_count)
        {
            self.copy = Some((turn.id, turn.log_bytes[0], now));
        }
    }

    /// Returns whether a repairer has had all of the turn within the last seconds.
    pub fn has_current_copy(&self, now: LocalTime) -> bool {
        (self.copy).is_some_and(|(.., time)| now - time < COPY_TIMEOUT)
    }

    /// Returns whether a repairer keeps up with the turn, apart from fades.
    pub fn is_present(&self, now: LocalTime) -> bool {
        (self.copy).is_some_and(|(.., time)| now - time < PRESENCE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::Slot;
    use lectern_wire::lesson::repair::TurnSummary;

    use super::*;

    #[test]
    fn only_a_repairers_whole_and_growing_copy_of_the_own_turn_counts() {
        let own_grant = GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        };
        let (mut monitor, mut now) = (RepairerMonitor::default(), LocalTime::default());
        for (nonce, is_repairer, is_complete, base_bytes, expected) in [
            (2, true, true, 100, [false, false]),
            (1, false, true, 100, [false, false]),
            (1, true, true, 100, [true, true]),
            (1, true, true, 100, [false, true]),
            (1, true, false, 200, [false, false]),
            (1, true, true, 300, [true, true]),
        ] {
            now += Duration::from_secs(10);
            let grant = GrantId { nonce, ..own_grant };
            let turns = vec![TurnSummary {
                id: TurnId { grant, epoch: 0 },
                seminar_id: None,
                start_age_s: 0,
                end_age_s: 0,
                log_bytes: [base_bytes, 0, 0],
                is_final: false,
                is_complete,
            }];
            monitor.handle_catalog(now, own_grant, &Catalog { is_repairer, turns });
            assert_eq!(
                [monitor.has_current_copy(now), monitor.is_present(now)],
                expected,
                "{now:?}"
            );
        }
    }
}
