//! The time from the spawn of a restarted holder until the slowest station has it again.

use std::collections::BTreeMap;

use lectern_trace::{CommandSummary, Micros, SECOND};
use lectern_types::MediaKind;

use super::{Histogram, Metric, Samples};
use crate::playback::Playback;
use crate::time_set::{FOREVER, Span};
use crate::truth::{ProcessIndex, Truth};

/// A floor request this soon after the spawn counts as made at once.
const MAX_REQUEST_DELAY: Micros = SECOND;

/// A process whose predecessor was killed while it held a slot, and that was asked for the floor at once.
#[derive(Debug)]
pub struct Restart {
    process_index: ProcessIndex,
    /// From the spawn until the end of the floor request.
    span: Span,
    /// Which of audio and the screen were requested.
    kinds: Vec<MediaKind>,
    /// Whether the predecessor presented, and the user asked for the role again.
    is_presenter: bool,
}

pub fn list_restarts(truth: &Truth) -> Vec<Restart> {
    let processes = truth.run.processes.iter().enumerate();
    let restarts = processes.filter_map(|(process_index, process)| {
        let spawn_time = process.lifetime.start;
        let request = process.find_floor_request_times().iter().next()?;
        let mut earlier_processes = truth.run.processes[..process_index].iter();
        let previous_index =
            earlier_processes.rposition(|other| other.id.station == process.id.station)?;
        let previous = &truth.senders[previous_index];
        previous.floor_status.get_value(spawn_time).grant()?;
        let start_up = spawn_time..spawn_time + MAX_REQUEST_DELAY;
        let is_requested = |kind: &MediaKind| {
            process
                .find_source_request_times(*kind, &start_up)
                .get_duration()
                > 0
        };
        let is_role_requested = process.commands.iter().any(|entry| {
            entry.command == CommandSummary::RequestPresenter
                && start_up.contains(&entry.submit_time)
        });
        let kinds = Vec::from_iter(
            [MediaKind::Audio, MediaKind::Screen]
                .into_iter()
                .filter(is_requested),
        );
        (!kinds.is_empty()).then(|| Restart {
            process_index,
            span: spawn_time..request.end,
            kinds,
            is_presenter: is_role_requested
                && previous.presenting_grant.get_value(spawn_time).is_some(),
        })
    });
    restarts.collect()
}

impl Restart {
    /// Returns when `playback` had everything from the new process, or the end of its request.
    fn find_return_time(&self, truth: &Truth, playback: &Playback) -> Micros {
        let find_output_time = |&kind: &MediaKind| {
            let streams = playback.streams.iter();
            streams
                .filter(|stream| {
                    stream.grant.holder == self.process_index && stream.source.kind == kind
                })
                .filter_map(|stream| {
                    let mut outputs = stream.outputs.iter();
                    Some(
                        outputs
                            .find(|output| !stream.source.is_placeholder(output.frame))?
                            .time,
                    )
                })
                .fold(self.span.end, Micros::min)
        };
        let output_time = self
            .kinds
            .iter()
            .map(find_output_time)
            .fold(-FOREVER, Micros::max);
        let namings = playback
            .receiver
            .floor
            .select_times(&(output_time..self.span.end), |view| {
                let mut indices = view
                    .presenter
                    .iter()
                    .flat_map(|holder| truth.find_grants(holder.grant));
                !self.is_presenter
                    || indices.any(|index| truth.grants[index].holder == self.process_index)
            });
        let first_naming = namings.iter().next();
        first_naming.map_or(self.span.end, |naming| naming.start)
    }
}

/// The gaps of each restart at some stations.
#[derive(Debug, Default)]
pub struct RestartGaps {
    /// The longest gap, by the index of the restarted process.
    max_gaps: BTreeMap<ProcessIndex, Micros>,
    sample_count: u64,
    /// The samples that are left out for an outage at either end.
    excused_count: u64,
}

impl RestartGaps {
    pub fn new(truth: &Truth, restarts: &[Restart], playback: &Playback) -> Self {
        let (mut gaps, receiver) = (Self::default(), &playback.receiver);
        for restart in restarts {
            let (lifetime, start) = (&receiver.process.lifetime, restart.span.start);
            let station = truth.run.processes[restart.process_index].id.station;
            if !lifetime.contains(&start) || station == receiver.process.id.station {
                continue;
            }
            let gap = start..restart.find_return_time(truth, playback);
            let link = truth.get_link(station);
            let outages = [
                &receiver.outages,
                &link.uplink_outages,
                &link.downlink_outages,
            ];
            if lifetime.end < gap.end || outages.iter().any(|outages| outages.overlaps(&gap)) {
                gaps.excused_count += 1;
            } else {
                gaps.sample_count += 1;
                gaps.max_gaps
                    .insert(restart.process_index, gap.end - gap.start);
            }
        }
        gaps
    }

    pub fn merge(&mut self, other: Self) {
        self.sample_count += other.sample_count;
        self.excused_count += other.excused_count;
        for (index, gap) in other.max_gaps {
            let max_gap = self.max_gaps.entry(index).or_default();
            *max_gap = gap.max(*max_gap);
        }
    }

    pub fn add_samples(&self, samples: &mut Samples) {
        let mut histogram = Histogram::default();
        histogram.extend(self.max_gaps.values().copied());
        samples.add_durations("restart_gap", &histogram);
    }

    pub fn list_counts(&self) -> [Metric; 2] {
        [
            ("restart_gap_sample_count", Some(self.sample_count as f64)),
            ("restart_gap_excused_count", Some(self.excused_count as f64)),
        ]
    }
}
