//! The time that it takes to be heard.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::Micros;
use lectern_types::MediaKind;

use super::{Histogram, Samples, find_median};
use crate::lease::Lease;
use crate::playback::Playback;
use crate::terms::{ANNOUNCEMENT_INTERVAL, LEASE_DURATION};
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{Grant, GrantIndex, Role, Truth};

/// For each grant, when each station that ran at its start first played its audio, or [`FOREVER`].
#[derive(Debug, Default)]
pub struct FirstAudioTimes(BTreeMap<GrantIndex, Vec<Micros>>);

/// The times from a request, or a slot becoming free, until the median station plays the winner.
#[derive(Debug, Default)]
pub struct FloorAccess {
    warm: Histogram,
    cold: Histogram,
    /// The time from a holder's last packet until its waiting successor is played.
    takeover: Histogram,
}

impl FirstAudioTimes {
    pub fn new(playback: &Playback) -> Self {
        let streams = playback.streams.iter().filter(|stream| {
            stream.source.kind == MediaKind::Audio
                && playback.receiver.span.contains(&stream.grant.held.start)
        });
        Self(
            streams
                .map(|stream| {
                    (
                        stream.grant_index,
                        vec![stream.outputs.first().map_or(FOREVER, |output| output.time)],
                    )
                })
                .collect(),
        )
    }

    pub fn merge(&mut self, other: Self) {
        for (grant, times) in other.0 {
            self.0.entry(grant).or_default().extend(times);
        }
    }

    pub fn measure_access(&self, truth: &Truth) -> FloorAccess {
        let mut access = FloorAccess::default();
        let is_won = |index| {
            truth
                .iter_resumptions()
                .all(|(resumed_index, ..)| resumed_index != index)
        };
        for (&index, times) in self.0.iter().filter(|&(&index, _)| is_won(index)) {
            if let Some(play_time) = find_median(times.clone()).filter(|&time| time < FOREVER) {
                access.add_grant(truth, &truth.grants[index], play_time);
            }
        }
        access
    }
}

impl FloorAccess {
    fn add_grant(&mut self, truth: &Truth, grant: &Grant, play_time: Micros) {
        let role = Role::Slot(grant.id.slot);
        let unavailable: TimeSet =
            &truth.find_holding_times(grant.holder) | &truth.find_occupied_times(role);
        let waits = &truth.get_holder(grant).find_floor_request_times() - &unavailable;
        let start = waits
            .find_span(grant.held.start - 1)
            .map_or(grant.held.start, |wait| wait.start);
        let is_warm = truth
            .on_air_times
            .overlaps(&(start - ANNOUNCEMENT_INTERVAL..start));
        if is_warm {
            &mut self.warm
        } else {
            &mut self.cold
        }
        .add_samples(play_time - start, 1);
        let mut unreleased = truth
            .iter_role_grants(role)
            .filter(|role_grant| role_grant.period.span.end > start);
        if unreleased.any(|role_grant| role_grant.leases.iter().any(|span| span.end == start)) {
            self.takeover
                .add_samples(play_time - start + LEASE_DURATION, 1);
        }
    }

    pub fn add_samples(&self, samples: &mut Samples) {
        samples.add_durations("floor_access", &self.warm);
        samples.add_durations("floor_access_cold", &self.cold);
        samples.add_durations("floor_takeover", &self.takeover);
    }
}

/// Counts the slot grants that became established before `end`.
pub fn count_grants(leases: &[Lease], end: Micros) -> usize {
    let established = leases
        .iter()
        .filter(|lease| lease.established.start < lease.established.end.min(end));
    let slot_leases = established.filter(|lease| lease.role_grant.role != Role::Presenter);
    BTreeSet::from_iter(slot_leases.map(|lease| lease.grant.id)).len()
}
