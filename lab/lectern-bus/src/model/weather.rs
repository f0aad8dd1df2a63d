//! Random fades. A station's fades depend only on the seed and its index, never on traffic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use lectern_trace::scenario::{Bounds, ChannelSettings};
use lectern_trace::{Impairment, ImpairmentKind, Micros, SECOND, StationIndex};
use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Stream, convert_millis, create_rng};

/// The fades of one link direction of a range of stations, in order of their start.
pub(super) struct FadeSchedule {
    kind: ImpairmentKind,
    length_ms: Bounds,
    mean_gap_s: f64,
    first_station: StationIndex,
    rngs: Vec<Xoshiro256PlusPlus>,
    next_starts: BinaryHeap<Reverse<(Micros, StationIndex)>>,
}

impl FadeSchedule {
    /// `kind` is [`ImpairmentKind::UplinkFade`] or [`ImpairmentKind::DownlinkFade`].
    pub fn new(
        settings: &ChannelSettings,
        seed: u64,
        kind: ImpairmentKind,
        stations: Range<StationIndex>,
        now: Micros,
    ) -> Self {
        let (stream, mean_gap_s) = match kind {
            ImpairmentKind::UplinkFade => (Stream::UplinkFade, settings.uplink_fade_gap_s),
            _ => (Stream::DownlinkFade, settings.fade_gap_s),
        };
        let mut schedule = Self {
            kind,
            length_ms: settings.fade_ms,
            mean_gap_s,
            first_station: stations.start,
            rngs: stations
                .clone()
                .map(|station| create_rng(seed, stream, station))
                .collect(),
            next_starts: BinaryHeap::new(),
        };
        if mean_gap_s > 0.0 {
            stations.for_each(|station| schedule.schedule_fade(station, now));
        }
        schedule
    }

    /// Returns the next fade that starts at or before `now`.
    pub fn poll_fade(&mut self, now: Micros) -> Option<Impairment> {
        let &Reverse((start, station)) = self.next_starts.peek().filter(|next| next.0.0 <= now)?;
        self.next_starts.pop();
        let length_ms = self.length_ms.draw_value(self.get_rng(station));
        let end = start + convert_millis(length_ms);
        self.schedule_fade(station, end);
        Some(Impairment {
            station,
            kind: self.kind,
            start,
            end,
        })
    }

    fn schedule_fade(&mut self, station: StationIndex, gap_start: Micros) {
        let exponential = -(1.0 - self.get_rng(station).random::<f64>()).ln();
        let gap = (exponential * self.mean_gap_s * SECOND as f64) as Micros;
        self.next_starts
            .push(Reverse((gap_start.saturating_add(gap.max(1)), station)));
    }

    fn get_rng(&mut self, station: StationIndex) -> &mut Xoshiro256PlusPlus {
        &mut self.rngs[(station - self.first_station) as usize]
    }
}
