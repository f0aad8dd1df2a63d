//! The fades, cuts and loss rates of one station.

use std::collections::BTreeSet;

use lectern_trace::{Impairment, ImpairmentKind, Micros};

use crate::time_set::{ALL_TIME, TimeSet};
use crate::timeline::Timeline;

/// The highest random loss that is not an outage.
const MAX_TOLERATED_LOSS_PERCENT: f64 = 5.0;

/// The conditions on the links of one station. Uplink times are send times.
#[derive(Clone, Debug, Default)]
pub struct Link {
    pub downlink_fades: TimeSet,
    pub uplink_fades: TimeSet,
    /// Downlink fades and cuts, and random loss above 5%.
    pub downlink_outages: TimeSet,
    /// Uplink fades and cuts.
    pub uplink_outages: TimeSet,
    pub downlink_cuts: TimeSet,
    pub uplink_cuts: TimeSet,
    /// Cuts of either link.
    pub cuts: TimeSet,
    /// The instants under `set_loss`.
    pub loss_overrides: TimeSet,
    /// The capacity of the uplink in kbit/s, while `set_slot_rate` applies.
    pub slot_rate_overrides: Timeline<Option<u32>>,
}

/// The bus log's records about one station.
#[derive(Debug, Default)]
pub struct LinkRecords {
    pub impairments: Vec<Impairment>,
    pub loss_rates: Vec<(Micros, f64)>,
}

impl Link {
    pub fn new(mut records: LinkRecords, origin: Micros) -> Self {
        let select_kinds = |kinds: &[ImpairmentKind]| -> TimeSet {
            let impairments = records
                .impairments
                .iter()
                .filter(|impairment| kinds.contains(&impairment.kind));
            impairments
                .map(|impairment| impairment.start - origin..impairment.end - origin)
                .collect()
        };
        records.loss_rates.sort_by_key(|&(time, _)| time);
        let base_percent = records.loss_rates.first().map(|&(_, percent)| percent);
        let loss_rate: Timeline<_> = records
            .loss_rates
            .iter()
            .map(|&(time, percent)| (time - origin, Some(percent)))
            .collect();
        let heavy_loss = loss_rate.select_times(&ALL_TIME, |&percent| {
            percent > Some(MAX_TOLERATED_LOSS_PERCENT)
        });
        Self {
            downlink_fades: select_kinds(&[ImpairmentKind::DownlinkFade]),
            uplink_fades: select_kinds(&[ImpairmentKind::UplinkFade]),
            downlink_outages: &select_kinds(&[
                ImpairmentKind::DownlinkFade,
                ImpairmentKind::DownlinkCut,
            ]) | &heavy_loss,
            uplink_outages: select_kinds(&[ImpairmentKind::UplinkFade, ImpairmentKind::UplinkCut]),
            downlink_cuts: select_kinds(&[ImpairmentKind::DownlinkCut]),
            uplink_cuts: select_kinds(&[ImpairmentKind::UplinkCut]),
            cuts: select_kinds(&[ImpairmentKind::DownlinkCut, ImpairmentKind::UplinkCut]),
            loss_overrides: loss_rate.select_times(&ALL_TIME, |&percent| {
                percent.is_some() && percent != base_percent
            }),
            slot_rate_overrides: build_slot_rate_overrides(&records.impairments, origin),
        }
    }
}

fn build_slot_rate_overrides(impairments: &[Impairment], origin: Micros) -> Timeline<Option<u32>> {
    let overrides = Vec::from_iter(impairments.iter().filter_map(|impairment| {
        let ImpairmentKind::UplinkRate(rate_kbps) = impairment.kind else {
            return None;
        };
        Some((
            impairment.start - origin..impairment.end - origin,
            rate_kbps,
        ))
    }));
    let bounds = overrides
        .iter()
        .flat_map(|(span, _)| [span.start, span.end]);
    let changes = BTreeSet::from_iter(bounds).into_iter().map(|time| {
        let applicable = overrides.iter().filter(|(span, _)| span.contains(&time));
        let latest = applicable.max_by_key(|(span, _)| span.start);
        (time, latest.map(|&(_, rate_kbps)| rate_kbps))
    });
    changes.collect()
}
