//! Divides a seminar into segments of one layout each, which are rendered independently.

use std::ops::Range;

use crate::layout::Layout;
use crate::seminar::{Outage, Seminar, TICK_MS, format_duration, get_length};
use crate::turn::Turn;

/// Each segment costs a keyframe, the start of a process, and the decoding of every reference chain.
const MIN_SPLIT_MS: u64 = 4000;
const MAX_SEGMENT_MS: u64 = 60_000;
/// Enough segments to keep every worker busy until the end.
const SEGMENTS_PER_WORKER: u64 = 2;
/// While a shared window is being resized, its region follows at this interval.
const MIN_RESIZE_INTERVAL_MS: u64 = 1000;
/// A shorter break, such as a hand-over, gets no notice.
const MIN_NOTICED_BREAK_MS: u64 = 10_000;

pub(crate) struct Segment {
    /// Whole ticks on the seminar's timeline.
    pub range_ms: Range<u64>,
    pub layout: Layout,
    /// The explanation of a time without any media.
    pub notice: Option<String>,
}

/// Returns the segments in order. They cover the seminar except for its cuts.
pub(crate) fn plan_segments(
    seminar: &Seminar,
    turns: &[Turn],
    worker_count: usize,
) -> Vec<Segment> {
    let video_ms = seminar.convert_to_video_ms(seminar.duration_ms);
    // With one layout throughout, every worker gets the same number of segments.
    let worker_ms = video_ms.div_ceil(worker_count as u64);
    let round_count = worker_ms.div_ceil(MAX_SEGMENT_MS).max(SEGMENTS_PER_WORKER);
    let max_length_ms = worker_ms.div_ceil(round_count).max(MIN_SPLIT_MS);
    let mut cuts = seminar.list_cuts_ms().peekable();
    let mut segments: Vec<Segment> = Vec::new();
    let mut time_ms = 0;
    while time_ms < seminar.duration_ms {
        if let Some(cut) = cuts.next_if(|cut| cut.start == time_ms) {
            time_ms = cut.end;
            continue;
        }
        let sample_ms = (time_ms + TICK_MS / 2).min(seminar.duration_ms - 1);
        let next = Segment {
            range_ms: time_ms..time_ms + TICK_MS,
            layout: Layout::new(turns, sample_ms),
            notice: format_notice(seminar, sample_ms),
        };
        time_ms += TICK_MS;
        match segments.last_mut() {
            Some(last)
                if get_length(&last.range_ms) < max_length_ms && last.is_continued_by(&next) =>
            {
                last.range_ms.end = time_ms;
            }
            _ => segments.push(next),
        }
    }
    segments
}

impl Segment {
    fn is_continued_by(&self, next: &Self) -> bool {
        let is_resize_deferred = get_length(&self.range_ms) < MIN_RESIZE_INTERVAL_MS
            && self.layout.has_same_sources(&next.layout);
        self.range_ms.end == next.range_ms.start
            && self.notice == next.notice
            && (self.layout == next.layout || is_resize_deferred)
    }
}

fn format_notice(seminar: &Seminar, time_ms: u64) -> Option<String> {
    let gap = seminar.gaps_ms.iter().find(|gap| gap.contains(&time_ms))?;
    let is_in_gap =
        |outage: &&Outage| outage.speaker_name.is_none() && gap.contains(&outage.range_ms.start);
    let lost_ms: u64 = (seminar.outages.iter().filter(is_in_gap))
        .map(|outage| get_length(&outage.range_ms))
        .sum();
    if lost_ms > 0 {
        Some(format!("An outage cost {}", format_duration(lost_ms)))
    } else {
        (get_length(gap) >= MIN_NOTICED_BREAK_MS)
            .then(|| format!("Nobody was on air for {}", format_duration(get_length(gap))))
    }
}
