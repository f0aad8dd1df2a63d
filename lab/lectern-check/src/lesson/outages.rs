//! The long outages of a disk's station and of the speakers' uplinks, and when each was repaired.

use std::collections::BTreeSet;

use lectern_trace::{Micros, SECOND, StationIndex};
use lectern_types::Layer;
use serde::{Deserialize, Serialize};

use super::content::find_lost_span;
use super::disk::DiskHistory;
use super::logs::{Log, Logs};
use crate::findings::to_seconds;
use crate::metrics::{Histogram, Samples};
use crate::terms::select_long_outages;
use crate::time_set::{FOREVER, Span, TimeSet, get_length};
use crate::truth::Truth;

/// An outage can take the records of this long before it: they were in flight, or not yet stored.
const LEAD_TIME: Micros = SECOND;

/// Why a station missed a part of the lesson.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum OutageCause {
    /// A fade, a cut or heavy loss of its downlink, or a pause.
    Downlink,
    /// It had no process, and kept its disk.
    Restart,
    /// It started late or without its previous disk. The outage begins with the lesson.
    NewDisk,
    /// A fade or a cut of a speaker's uplink.
    Uplink,
}

/// One long outage of one station. The repair times count from the outage's end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutageEntry {
    /// The station that missed a part of the lesson.
    pub station: StationIndex,
    /// Why it did.
    pub cause: OutageCause,
    /// When the outage began.
    pub start_s: f64,
    /// Its length.
    pub length_s: f64,
    /// The size of the records of that time that the station did not hold at its end.
    pub missed_bytes: u64,
    /// The earliest start from which sound, pages and events play without a wait. `None` is never.
    pub playable_s: Option<f64>,
    /// When the station held every record of that time. `None` is never.
    pub stored_s: Option<f64>,
    /// How long the station kept its disk and ran, at most until the end of the run.
    pub observed_s: f64,
}

pub fn list_outages(truth: &Truth, logs: &Logs, disk: &DiskHistory) -> Vec<OutageEntry> {
    let station = disk.processes[0].id.station;
    let first_times = logs
        .logs
        .values()
        .map(|log| logs.records[log.records.start].time);
    let window = first_times.min().unwrap_or(FOREVER)..disk.get_end();
    let running = TimeSet::from_iter(
        disk.processes
            .iter()
            .map(|process| process.lifetime.clone()),
    );
    let absences = running.complement_within(&window);
    let pauses = disk.processes.iter().map(|process| process.pauses.clone());
    let own_outages =
        &(&TimeSet::from_iter(pauses) | &absences) | &truth.get_link(station).downlink_outages;
    let own_outages = select_long_outages(&own_outages.clip(&window));
    let mut entries = Vec::new();
    for span in own_outages.iter() {
        let cause = match absences.overlaps(&span) {
            _ if span.start < disk.processes[0].lifetime.start => OutageCause::NewDisk,
            true => OutageCause::Restart,
            false => OutageCause::Downlink,
        };
        entries.extend(measure_outage(
            logs,
            disk,
            (cause, &span),
            logs.logs.values(),
        ));
    }
    let get_station = |log: &Log| truth.run.processes[log.speaker].id.station;
    let speakers = BTreeSet::from_iter(logs.logs.values().map(get_station));
    for speaker in speakers.into_iter().filter(|&speaker| speaker != station) {
        let outages = select_long_outages(&truth.get_link(speaker).uplink_outages.clip(&window));
        let grants =
            (truth.grants.iter()).filter(|grant| truth.get_holder(grant).id.station == speaker);
        // A recording speaker's log goes on without its grant.
        let lost_times = TimeSet::from_iter(grants.map(|grant| {
            let span = find_lost_span(truth, grant);
            let logs_of_grant = logs.logs.iter().filter(|(id, _)| id.turn.grant == grant.id);
            let times = logs_of_grant
                .filter_map(|(_, log)| Some(logs.records[log.records.clone()].last()?.time));
            times
                .fold(span.start, |start, time| start.max(time + LEAD_TIME))
                .min(span.end)..span.end
        }));
        for span in outages.iter().filter(|span| !own_outages.overlaps(span)) {
            let speaker_logs = logs.logs.values().filter(|log| get_station(log) == speaker);
            let mut entry = measure_outage(logs, disk, (OutageCause::Uplink, &span), speaker_logs);
            if let Some(entry) = entry.as_mut().filter(|_| lost_times.overlaps(&span)) {
                (entry.playable_s, entry.stored_s) = (None, None);
            }
            entries.extend(entry);
        }
    }
    entries
}

/// Returns nothing for an outage in which the station missed no record.
fn measure_outage<'a>(
    logs: &Logs,
    disk: &DiskHistory,
    (cause, span): (OutageCause, &Span),
    affected_logs: impl Iterator<Item = &'a Log>,
) -> Option<OutageEntry> {
    let (mut missed_bytes, mut playable_time, mut stored_time) = (0, span.end, span.end);
    for log in affected_logs {
        let records = &logs.records[log.records.clone()];
        let [first, last] = [span.start - LEAD_TIME, span.end]
            .map(|time| time.min(log.due_end))
            .map(|time| log.records.start + records.partition_point(|record| record.time < time));
        for (index, record) in (first..last).zip(&logs.records[first..last]) {
            let held_time = disk.get_held_time(index).unwrap_or(FOREVER);
            if held_time > span.end {
                missed_bytes += record.offsets.end - record.offsets.start;
            }
            stored_time = stored_time.max(held_time);
            if log.layer == Layer::Base {
                playable_time = playable_time.max(held_time - (record.time - span.start).max(0));
            }
        }
    }
    let to_delay_s = |time: Micros| (time < FOREVER / 2).then(|| to_seconds(time - span.end));
    (missed_bytes > 0).then(|| OutageEntry {
        station: disk.processes[0].id.station,
        cause,
        start_s: to_seconds(span.start),
        length_s: to_seconds(get_length(span)),
        missed_bytes,
        playable_s: to_delay_s(playable_time),
        stored_s: to_delay_s(stored_time),
        observed_s: to_seconds(disk.get_end() - span.end),
    })
}

/// An outage that was never repaired counts with the time for which it was observed.
pub fn add_samples(entries: &[OutageEntry], samples: &mut Samples) {
    let [mut playable, mut stored]: [Histogram; 2] = Default::default();
    for entry in entries {
        for (histogram, delay_s) in [
            (&mut playable, entry.playable_s),
            (&mut stored, entry.stored_s),
        ] {
            histogram.add_samples(
                (delay_s.unwrap_or(entry.observed_s) * 1e6).round() as Micros,
                1,
            );
        }
    }
    samples.add_durations("lesson_playable", &playable);
    samples.add_durations("lesson_stored", &stored);
    let unrepaired = entries.iter().filter(|entry| entry.stored_s.is_none());
    samples.add_count("lesson_outage_count", entries.len() as u64);
    samples.add_count("lesson_unrepaired_outage_count", unrepaired.count() as u64);
}
