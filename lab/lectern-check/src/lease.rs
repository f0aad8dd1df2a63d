//! Leases, and when each became established. That depends on the views of all stations.

use lectern_trace::{Micros, StationIndex};
use lectern_types::FloorView;

use crate::findings::format_time;
use crate::playback::Receiver;
use crate::terms::ANNOUNCEMENT_INTERVAL;
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};
use crate::truth::{Grant, Tenure, Truth};

/// An unbroken time for which one process is the true holder of one role.
#[derive(Debug)]
pub struct Lease<'a> {
    pub tenure: &'a Tenure,
    pub grant: &'a Grant,
    pub span: Span,
    /// The part of `span` from 500 ms after another station first names the holder. It may be empty.
    pub established: Span,
}

pub fn list_leases<'a>(truth: &'a Truth, receivers: &[Receiver]) -> Vec<Lease<'a>> {
    let build_lease = |tenure: &'a Tenure, span: Span| {
        let grant = &truth.grants[tenure.grant];
        let mut lease = Lease {
            tenure,
            grant,
            established: FOREVER..span.end,
            span,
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
        lease
    };
    truth
        .tenures
        .iter()
        .flat_map(|tenure| tenure.leases.iter().map(|span| build_lease(tenure, span)))
        .collect()
}

impl Lease<'_> {
    pub fn is_named_in(&self, view: &FloorView) -> bool {
        self.tenure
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

    /// Returns the instants from 5 s of silence, as `station` saw it, until `extension` after it ends.
    pub fn find_expiries(&self, station: StationIndex, extension: Micros) -> TimeSet {
        self.grant
            .activity
            .find_expiries(station)
            .offset_bounds(0, extension)
    }

    /// Returns a clause about the holder's silence at `time`, for a violation message.
    pub fn describe_silence(&self, time: Micros) -> String {
        match self.grant.activity.find_silences(0).find_span(time) {
            Some(silence) => format!(
                "it had been silent only since {}",
                format_time(silence.start)
            ),
            None => "it was not silent".to_owned(),
        }
    }
}
