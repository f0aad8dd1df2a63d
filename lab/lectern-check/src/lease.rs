//! Leases, and when each became established. That depends on the views of all stations.

use lectern_trace::{Micros, SECOND};
use lectern_types::FloorView;

use crate::findings::format_time;
use crate::playback::Receiver;
use crate::terms::{ANNOUNCEMENT_INTERVAL, CONVERGENCE_LIMIT};
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};
use crate::truth::{Grant, Process, Role, RoleGrant, Truth};

/// The time for which a holder must have been on air without an outage to count as a relay.
const STEADY_DURATION: Micros = 8 * SECOND;

/// An unbroken time for which one process is the holder of one role.
#[derive(Debug)]
pub struct Lease<'a> {
    pub role_grant: &'a RoleGrant,
    pub grant: &'a Grant,
    pub span: Span,
    /// The part of `span` from 500 ms after another station first names the holder. It may be empty.
    pub established: Span,
    /// The instants at which a steady holder of another slot had named the holder for 3 s of `span`.
    pub relayed: TimeSet,
}

pub fn list_leases<'a>(truth: &'a Truth, receivers: &[Receiver]) -> Vec<Lease<'a>> {
    let relays = list_relays(truth);
    let build_lease = |role_grant: &'a RoleGrant, span: Span| {
        let grant = &truth.grants[role_grant.grant];
        let mut lease = Lease {
            role_grant,
            grant,
            established: FOREVER..span.end,
            span,
            relayed: TimeSet::default(),
        };
        let others = receivers
            .iter()
            .filter(|receiver| receiver.process.id != truth.get_holder(grant).id);
        let namings = others.filter_map(|receiver| {
            lease
                .find_naming_times(receiver, &intersect_spans(&lease.span, &receiver.span))
                .iter()
                .next()
        });
        if let Some(time) = namings.map(|naming| naming.start).min() {
            lease.established.start = time + 2 * ANNOUNCEMENT_INTERVAL;
        }
        lease.relayed = relays
            .iter()
            .filter(|(relay, steady)| {
                relay.id.slot != grant.id.slot && steady.overlaps(&lease.span)
            })
            .map(|(relay, steady)| {
                let floor = &truth.senders[relay.holder].floor;
                let namings = floor.select_times(&lease.span, |view| lease.is_named_in(view));
                &namings.offset_bounds(CONVERGENCE_LIMIT, 0) & steady
            })
            .collect();
        lease
    };
    truth
        .role_grants
        .iter()
        .flat_map(|role_grant| {
            role_grant
                .leases
                .iter()
                .map(|span| build_lease(role_grant, span))
        })
        .collect()
}

/// Lists each slot grant with the instants at which it had been on air for 8 s without any outage.
fn list_relays(truth: &Truth) -> Vec<(&Grant, TimeSet)> {
    let slot_grants = truth
        .role_grants
        .iter()
        .filter(|other| other.role != Role::Presenter);
    slot_grants
        .map(|role_grant| {
            let grant = &truth.grants[role_grant.grant];
            let steady = &(&grant.on_air & &role_grant.leases) - &truth.find_sender_outages(grant);
            (grant, steady.offset_bounds(STEADY_DURATION, 0))
        })
        .collect()
}

impl Lease<'_> {
    pub fn is_named_in(&self, view: &FloorView) -> bool {
        self.role_grant
            .role
            .get_holder(view)
            .is_some_and(|holder| holder.grant == self.grant.id)
    }

    /// Returns the instants of `window` at which `receiver` names the holder.
    pub fn find_naming_times(&self, receiver: &Receiver, window: &Span) -> TimeSet {
        receiver
            .floor
            .select_times(window, |view| self.is_named_in(view))
    }

    /// Returns the end of the lease, or the end that it would have had if it had not been pre-empted.
    /// A grant that 5 s of silence had ended can be pre-empted only once it is established again.
    pub fn find_rightful_end(&self) -> Micros {
        let (end, role_grant) = (self.span.end, self.role_grant);
        let remainder = role_grant.eligible.find_span(end).filter(|eligible| {
            let has_returned = eligible.start > role_grant.period.span.start;
            role_grant.preemption_times.contains(&end)
                && (!has_returned || self.established.start <= end)
        });
        remainder.map_or(end, |span| span.end)
    }

    /// Returns the instants from 5 s of silence, as `process` saw it, until its end has arrived.
    pub fn find_expiries(&self, process: &Process, channel_delay: Micros) -> TimeSet {
        self.grant
            .traffic
            .find_expiries(
                process.id.station,
                process.lifetime.start - channel_delay,
                channel_delay,
            )
            .offset_bounds(0, channel_delay)
    }

    /// Returns a clause about the holder's silence at `time`, for a violation message.
    pub fn describe_silence(&self, time: Micros) -> String {
        match self.grant.traffic.find_silences(0).find_span(time) {
            Some(silence) => format!(
                "it had been silent only since {}",
                format_time(silence.start)
            ),
            None => "it was not silent".to_owned(),
        }
    }
}
