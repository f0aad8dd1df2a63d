//! All that speakers had on air, taken from their inputs, and what a disk lacks of it.

use std::ops::Range;

use lectern_trace::{Micros, SECOND};
use lectern_types::MediaKind;

use super::disk::DiskHistory;
use super::logs::{Logs, RecordIndex};
use crate::metrics::{Mean, Samples};
use crate::terms::FRESHNESS_LIMIT;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::truth::{Grant, GrantIndex, Process, Source, Truth};

/// The time before the end of the run or a speaker's death whose frames need not have arrived.
const END_MARGIN: Micros = 2 * SECOND;

/// A screen frame, with its record and the index in [`Content::screen_frames`] of its reference.
struct ScreenFrame {
    record: Option<RecordIndex>,
    reference: Option<usize>,
}

/// What every station should have.
#[derive(Default)]
pub struct Content {
    /// By `MediaKind`, the record of each frame, or `None` for one that is in no log.
    frames: [Vec<Option<RecordIndex>>; MediaKind::ALL.len()],
    screen_frames: Vec<ScreenFrame>,
    /// The indices in `screen_frames` of the frames that show each page.
    pages: Vec<Range<usize>>,
}

impl Content {
    pub fn new(truth: &Truth, logs: &Logs) -> Self {
        let mut content = Self::default();
        for (grant_index, grant) in truth.grants.iter().enumerate() {
            for source in &grant.sources {
                let times = find_on_air_times(truth, grant, source.kind);
                content.add_source(logs, grant_index, source, &times);
                content.add_lost_time(truth, grant, source);
            }
        }
        content
    }

    pub fn add_samples(&self, disk: &DiskHistory, samples: &mut Samples) {
        let is_held =
            |record: Option<_>| record.and_then(|index| disk.get_held_time(index)).is_some();
        for (kind, records) in MediaKind::ALL.into_iter().zip(&self.frames) {
            let missing = Mean::from_iter(records.iter().map(|&record| !is_held(record)));
            let name = format!("lesson_{}_missing_percent", kind.as_str());
            samples.add_mean(&name, missing.to_percent());
        }
        let mut is_decodable = Vec::<bool>::with_capacity(self.screen_frames.len());
        for frame in &self.screen_frames {
            let has_reference = frame
                .reference
                .is_none_or(|index| is_decodable.get(index) == Some(&true));
            is_decodable.push(has_reference && is_held(frame.record));
        }
        let pages = self.pages.iter().cloned();
        let missing_count = pages
            .filter(|frames| !is_decodable[frames.clone()].contains(&true))
            .count();
        samples.add_count("lesson_page_missing_count", missing_count as u64);
    }

    /// Adds the frames that `source` would have had, at its mean rate, and the pages of that time.
    fn add_lost_time(&mut self, truth: &Truth, grant: &Grant, source: &Source) {
        let (holder, span) = (truth.get_holder(grant), find_lost_span(truth, grant));
        // A recording speaker goes on capturing under the lost grant.
        let last_frame_time = source
            .frames
            .last()
            .map_or(span.start, |frame| frame.input_time);
        let span = span.start.max(last_frame_time).min(span.end)..span.end;
        let times = holder.find_source_request_times(source.kind, &span);
        if source.kind == MediaKind::Screen {
            let turns = holder
                .page_turns
                .iter()
                .filter(|turn| times.contains(turn.span.start));
            return self.pages.extend(turns.map(|_| 0..0));
        }
        let rate = source.capture_times.len() as f64 / source.active.get_duration().max(1) as f64;
        let frame_count = (rate * times.get_duration() as f64) as usize;
        self.frames[source.kind as usize].extend(std::iter::repeat_n(None, frame_count));
    }

    fn add_source(&mut self, logs: &Logs, grant: GrantIndex, source: &Source, times: &TimeSet) {
        let (kind, frames) = (source.kind, &source.frames);
        let records = Vec::from_iter(frames.iter().map(|frame| {
            let key = (grant, kind, frame.index.0);
            logs.frame_records.get(&key).copied()
        }));
        if kind != MediaKind::Screen {
            let captures = times.iter().flat_map(|span| source.find_captures(&span));
            return self.frames[kind as usize].extend(captures.map(|time| {
                let search = frames.binary_search_by_key(time, |frame| frame.capture_time);
                records[search.ok()?]
            }));
        }
        let first_index = self.screen_frames.len();
        for (index, (frame, &record)) in frames.iter().zip(&records).enumerate() {
            let reference_index = frame.index.0.wrapping_sub(frame.reference_distance.into());
            let find_reference = || {
                let earlier_frames = &frames[..self.screen_frames.len() - first_index];
                let index = earlier_frames
                    .iter()
                    .rposition(|other| other.index.0 == reference_index);
                index.map_or(usize::MAX, |index| first_index + index)
            };
            let reference = (frame.reference_distance > 0).then(find_reference);
            self.screen_frames.push(ScreenFrame { record, reference });
            // A page's preview only stands in for the full frame that comes with it.
            let is_preview = frames.get(index + 1).is_some_and(|next| {
                next.capture_time == frame.capture_time && next.reference_distance == 0
            });
            if times.contains(frame.input_time) && !is_preview {
                self.frames[kind as usize].push(record);
            }
        }
        self.add_pages(first_index, source, times);
    }

    /// A page is a picture of a screen that is not moving. One that no frame shows counts only if it
    /// stayed for longer than a live screen may be stale.
    fn add_pages(&mut self, first_index: usize, source: &Source, times: &TimeSet) {
        let motion_times = source.find_motion_times();
        let ends = source.capture_times.iter().skip(1).chain(&[FOREVER]);
        for (&start, &end) in source.capture_times.iter().zip(ends) {
            let [first, last] = [start, end]
                .map(|time| (source.frames).partition_point(|frame| frame.capture_time < time));
            let first = (first..last).find(|&index| !source.is_placeholder(&source.frames[index]));
            let is_shown = match first {
                Some(index) => times.contains(source.frames[index].input_time),
                None => times.clip(&(start..end)).get_duration() > FRESHNESS_LIMIT,
            };
            if is_shown && !motion_times.contains(start) {
                (self.pages).push(first_index + first.unwrap_or(last)..first_index + last);
            }
        }
    }
}

/// Returns the instants at which the holder of `grant` had `kind` on air, whatever its links did.
fn find_on_air_times(truth: &Truth, grant: &Grant, kind: MediaKind) -> TimeSet {
    let holder = truth.get_holder(grant);
    let end = find_lost_span(truth, grant)
        .end
        .min(find_due_end(truth, holder));
    holder.find_source_request_times(kind, &(grant.held.start..end))
}

/// Returns the time for which an outage of the uplink kept a user off the air who had not released
/// `grant`: from its end until the outage's end, a release, or the user's next grant.
pub fn find_lost_span(truth: &Truth, grant: &Grant) -> Span {
    let (holder, start) = (truth.get_holder(grant), grant.held.end);
    let outages = &truth.get_link(holder.id.station).uplink_outages;
    let next_grants = (truth.grants.iter())
        .filter(|next| next.holder == grant.holder && next.held.start >= start);
    let ends = [outages, &holder.find_floor_request_times()]
        .map(|times| times.find_span(start).map_or(start, |span| span.end));
    let ends = ends
        .into_iter()
        .chain(next_grants.map(|next| next.held.start));
    start
        ..ends
            .fold(find_due_end(truth, holder), Micros::min)
            .max(start)
}

/// Returns the time from which what `speaker` captured is excused: its last moments, and the outage
/// of its uplink in which it died.
pub fn find_due_end(truth: &Truth, speaker: &Process) -> Micros {
    let last_moments = speaker.lifetime.end - END_MARGIN..speaker.lifetime.end;
    let outages = &truth.get_link(speaker.id.station).uplink_outages;
    let outage = outages.find_overlapping(&last_moments).next();
    let fatal_outage = outage.filter(|_| speaker.lifetime.end < truth.run.end);
    fatal_outage.map_or(last_moments.start, |outage| outage.start - END_MARGIN)
}
