//! The scripted faults of a run.

use std::collections::BTreeMap;

use lectern_trace::scenario::Link;
use lectern_trace::{LinkFault, MILLISECOND, Micros, StationIndex};
use serde::{Deserialize, Serialize};

use crate::findings::to_seconds;
use crate::time_set::{Span, TimeSet, intersect_spans};
use crate::truth::Truth;

/// The longest time from the runner's command until the bus applies it.
const MAX_FAULT_LATENCY: Micros = 200 * MILLISECOND;

/// A scripted fault of one station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultEntry {
    /// The scenario action.
    pub kind: FaultKind,
    /// The station.
    pub station: StationIndex,
    /// The direction of a fault of the link.
    pub link: Option<Link>,
    /// The fault in words, such as `downlink fade`.
    pub description: String,
    /// The start.
    pub start_s: f64,
    /// The end. A kill lasts until the restart.
    pub end_s: f64,
}

/// The scenario action that caused a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    /// The process was killed.
    Kill,
    /// The process was stopped.
    Pause,
    /// A link was cut.
    Cut,
    /// A link was faded.
    Fade,
    /// The random loss was overridden.
    SetLoss,
    /// The capacity of the uplink was overridden.
    SetSlotRate,
}

/// The kind, the direction and the description of a fault.
type FaultClass = (FaultKind, Option<Link>, String);

/// Lists the faults in order of their start.
pub(super) fn list_faults(truth: &Truth) -> Vec<FaultEntry> {
    let mut entries = Vec::new();
    let mut add_fault = |station, span: &Span, (kind, link, description): FaultClass| {
        let span = intersect_spans(span, &(0..truth.run.end));
        if span.start <= span.end && span.start < truth.run.end {
            entries.push(FaultEntry {
                kind,
                station,
                link,
                description,
                start_s: to_seconds(span.start),
                end_s: to_seconds(span.end),
            });
        }
    };
    let mut next_spawn_times = BTreeMap::new();
    for process in truth.run.processes.iter().rev() {
        let station = process.id.station;
        let restart_time = next_spawn_times
            .insert(station, process.lifetime.start)
            .unwrap_or(truth.run.end);
        let downtime = process.lifetime.end..restart_time;
        add_fault(station, &downtime, (FaultKind::Kill, None, "kill".into()));
        for pause in process.pauses.clip(&process.lifetime).iter() {
            add_fault(station, &pause, (FaultKind::Pause, None, "pause".into()));
        }
    }
    for (&station, faults) in &truth.run.link_faults {
        for (span, fault) in faults {
            add_fault(station, span, classify_fault(*fault));
        }
    }
    for (station, link, span) in list_unscripted_cuts(truth) {
        add_fault(station, &span, classify_fault(LinkFault::Cut(link)));
    }
    entries.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    entries
}

/// Lists the cuts that only the bus logged: those of a partition, or of another host's stations.
fn list_unscripted_cuts(truth: &Truth) -> Vec<(StationIndex, Link, Span)> {
    let mut cuts = Vec::new();
    for (&station, link) in &truth.channel.links {
        let scripted: TimeSet = (truth.run.link_faults.get(&station).into_iter().flatten())
            .filter(|(_, fault)| matches!(fault, LinkFault::Cut(_)))
            .map(|(span, _)| span.start - MAX_FAULT_LATENCY..span.end + MAX_FAULT_LATENCY)
            .collect();
        for (direction, times) in [
            (Link::Down, &link.downlink_cuts),
            (Link::Up, &link.uplink_cuts),
        ] {
            cuts.extend(
                (times - &scripted)
                    .iter()
                    .map(|span| (station, direction, span)),
            );
        }
    }
    cuts
}

fn classify_fault(fault: LinkFault) -> FaultClass {
    let describe_link = |link| match link {
        Link::Down => "downlink",
        Link::Up => "uplink",
        Link::Both => "two-way",
    };
    let (kind, link, effect) = match fault {
        LinkFault::Cut(link) => (FaultKind::Cut, link, "cut".to_owned()),
        LinkFault::Fade(link) => (FaultKind::Fade, link, "fade".to_owned()),
        LinkFault::Loss(percent) => (
            FaultKind::SetLoss,
            Link::Down,
            format!("loss of {percent}%"),
        ),
        LinkFault::SlotRate(kbps) => (
            FaultKind::SetSlotRate,
            Link::Up,
            format!("rate of {kbps} kbit/s"),
        ),
    };
    (
        kind,
        Some(link),
        format!("{} {effect}", describe_link(link)),
    )
}
