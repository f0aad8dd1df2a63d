//! What the viewers received.

use std::collections::HashSet;

use lectern_trace::Micros;
use serde::Serialize;

use crate::viewer::Reception;

/// One frame at one viewer.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub slot: u8,
    /// On this host's clock.
    pub time: Micros,
    /// On the station's clock.
    pub send_time: Micros,
    /// On the station's clock.
    pub capture_time: Micros,
    pub rtp_timestamp: u32,
    pub byte_count: usize,
}

/// One type of connection, over all viewers.
#[derive(Debug, Serialize)]
pub struct StreamReport {
    /// The frames that any viewer received.
    pub frame_count: usize,
    /// The same by slot index.
    pub frame_counts_by_slot: [usize; 4],
    /// How many of those frames the viewers missed, in all.
    pub missed_frame_count: usize,
    /// The rate to all viewers together.
    pub total_mbit_per_s: f64,
    /// The median time from capture until a viewer had the frame.
    pub age_p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub age_p99_ms: Option<f64>,
    /// Its maximum.
    pub age_max_ms: Option<f64>,
}

/// Returns the difference between the two clocks, taking the fastest delivery as instant.
pub(crate) fn estimate_clock_offset<'a>(arrivals: impl Iterator<Item = &'a Arrival>) -> Micros {
    let offsets = arrivals.map(|arrival| arrival.time - arrival.send_time);
    offsets.min().unwrap_or_default()
}

impl StreamReport {
    /// Summarizes the frames that were captured in `period`, which is on this host's clock.
    pub(crate) fn new(
        receptions: &[Reception],
        clock_offset: Micros,
        period: std::ops::Range<Micros>,
    ) -> Self {
        let is_measured =
            |arrival: &&Arrival| period.contains(&(arrival.capture_time + clock_offset));
        let identify_frame =
            |arrival: &Arrival| (arrival.slot, arrival.capture_time, arrival.rtp_timestamp);
        // A new connection starts with the reference chain, whose frames the viewer may have had.
        let list_arrivals = || {
            receptions.iter().flat_map(|reception| {
                let mut known_frames = HashSet::new();
                (reception.arrivals.iter().filter(is_measured))
                    .filter(move |arrival| known_frames.insert(identify_frame(arrival)))
            })
        };
        let frames: HashSet<_> = list_arrivals().map(identify_frame).collect();
        let mut ages: Vec<_> = list_arrivals()
            .map(|arrival| arrival.time - clock_offset - arrival.capture_time)
            .collect();
        ages.sort_unstable();
        let get_percentile = |percent: usize| {
            ages.get(ages.len().checked_sub(1)? * percent / 100)
                .map(|&age| age as f64 / 1000.0)
        };
        let byte_count: usize = list_arrivals().map(|arrival| arrival.byte_count).sum();
        Self {
            frame_count: frames.len(),
            frame_counts_by_slot: [0, 1, 2, 3]
                .map(|slot| frames.iter().filter(|frame| frame.0 == slot).count()),
            missed_frame_count: frames.len() * receptions.len() - ages.len(),
            total_mbit_per_s: 8.0 * byte_count as f64 / (period.end - period.start) as f64,
            age_p50_ms: get_percentile(50),
            age_p99_ms: get_percentile(99),
            age_max_ms: get_percentile(100),
        }
    }
}
