//! Which of the winners of a role is its holder at each instant.

use lectern_trace::Micros;

use super::{Grant, Role, RoleGrant};
use crate::time_set::TimeSet;

/// The times at which one winner won its role or resumed media, in ascending order.
struct RankTimes(Vec<Micros>);

impl RankTimes {
    fn new(role_grant: &RoleGrant, grant: &Grant) -> Self {
        let period = &role_grant.period.span;
        let mut times = grant.traffic.list_resume_times(&grant.on_air);
        times.retain(|time| period.contains(time));
        times.insert(0, period.start);
        Self(times)
    }

    fn find_latest(&self, time: Micros) -> Option<Micros> {
        self.0.iter().copied().rfind(|&other| other <= time)
    }

    /// Returns the instants of `window` at which `rival` has won or resumed more recently.
    fn find_outranked_times(&self, rival: &Self, window: &TimeSet) -> TimeSet {
        let mut outranked = TimeSet::default();
        for span in window.iter() {
            let changes = self.0.iter().chain(&rival.0).copied();
            let mut bounds = Vec::from_iter(changes.filter(|time| span.contains(time)));
            bounds.extend([span.start, span.end]);
            bounds.sort();
            for pair in bounds.windows(2) {
                if rival.find_latest(pair[0]) > self.find_latest(pair[0]) {
                    outranked.push_span(pair[0]..pair[1], 0);
                }
            }
        }
        outranked
    }
}

/// Sets `leases` and `preemption_times` of every grant of `role`, from their `eligible` times.
/// Of the eligible winners, the holder is the last to win, or to resume media while hearing its echo.
pub fn elect_holders(role: Role, role_grants: &mut [RoleGrant], grants: &[Grant]) {
    let mut winners = Vec::from_iter(role_grants.iter_mut().filter(|other| other.role == role));
    let ranks = Vec::from_iter(
        winners
            .iter()
            .map(|winner| RankTimes::new(winner, &grants[winner.grant])),
    );
    for index in 0..winners.len() {
        let (mut outranked, mut preemption_times) = (TimeSet::default(), Vec::new());
        for rival_index in (0..winners.len()).filter(|&other| other != index) {
            let overlap = &winners[index].eligible & &winners[rival_index].eligible;
            let rival = &ranks[rival_index];
            for span in ranks[index].find_outranked_times(rival, &overlap).iter() {
                preemption_times.extend(rival.0.contains(&span.start).then_some(span.start));
                outranked = &outranked | &span.into();
            }
        }
        winners[index].leases = &winners[index].eligible - &outranked;
        winners[index].preemption_times = preemption_times;
    }
}
