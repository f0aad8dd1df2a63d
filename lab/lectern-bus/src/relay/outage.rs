//! Turns messages that missed their deadline into cuts of a host's stations.

use std::ops::Range;

use lectern_trace::{Impairment, ImpairmentKind, MILLISECOND, Micros, SECOND, StationIndex};

use crate::model::UplinkEvent;

/// A shorter outage is an overload of a host or the network, so its packets count as unplanned drops.
const MIN_PARTITION_DURATION: Micros = SECOND;

/// The outages of one direction of a relay's connection.
pub(super) struct OutageTracker {
    pub stations: Range<StationIndex>,
    kind: ImpairmentKind,
    /// The model time that the current outage covers so far.
    times: Option<Range<Micros>>,
    packet_count: u64,
}

impl OutageTracker {
    pub fn new(stations: Range<StationIndex>, kind: ImpairmentKind) -> Self {
        Self {
            stations,
            kind,
            times: None,
            packet_count: 0,
        }
    }

    /// Records that the `packet_count` packets of `times` arrived too late.
    pub fn extend_outage(&mut self, times: Range<Micros>, packet_count: u64) {
        let outage = self.times.get_or_insert(times.clone());
        *outage = outage.start.min(times.start)..outage.end.max(times.end);
        self.packet_count += packet_count;
    }

    /// Ends the current outage, if any. Emits a cut of each station and returns the number of unplanned drops.
    pub fn end_outage(&mut self, mut emit_event: impl FnMut(UplinkEvent)) -> u64 {
        let Some(Range { start, end }) = self.times.take() else {
            return 0;
        };
        let Self { stations, kind, .. } = self;
        tracing::warn!(
            "the hub connection of stations {stations:?} caused a {kind:?} of {} ms",
            (end - start) / MILLISECOND
        );
        for station in stations.clone() {
            emit_event(UplinkEvent::Impairment(Impairment {
                station,
                kind: *kind,
                start,
                end,
            }));
        }
        let packet_count = std::mem::take(&mut self.packet_count);
        if end - start < MIN_PARTITION_DURATION {
            packet_count
        } else {
            0
        }
    }
}
