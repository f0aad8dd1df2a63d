//! A slot grant: its sender, its streams and their outages.

use lectern_trace::{Micros, SECOND};
use lectern_types::{GrantId, MediaKind};

use super::{Frame, GrantTraffic, Link, Process, ProcessIndex, Source};
use crate::terms::{
    ADAPTATION_LIMIT, LEASE_DURATION, SLOW_SLOT_RATE_KBPS, STANDARD_SLOT_RATE_KBPS,
    find_agreement_exemptions,
};
use crate::time_set::{ALL_TIME, FOREVER, Span, TimeSet};
use crate::timeline::Timeline;

/// The time after echoes return for which video is still in an outage.
const VIDEO_RECOVERY_LIMIT: Micros = 2 * SECOND;

/// The most that a video input delivers.
const VIDEO_RATE_KBPS: u32 = 1500;

/// Airtime counts at no less than the slot's capacity over this, so that a sender which wastes its
/// slot on sound gains no unbounded excuse.
const MIN_PICTURE_SHARE_DIVISOR: u64 = 4;

/// The index of a grant in [`super::Truth::grants`].
pub type GrantIndex = usize;

/// A grant that a process reported holding.
#[derive(Debug)]
pub struct Grant {
    pub id: GrantId,
    /// The process that won or resumed it.
    pub holder: ProcessIndex,
    /// From the win until the release, or until the holder gave it up. A kill does not end it,
    /// but the next process's resumption does.
    pub held: Span,
    /// The instants at which its last announcement in the bus's log said that it sends all media.
    pub on_air: TimeSet,
    /// The packets of every process that held it.
    pub traffic: GrantTraffic,
    /// The streams by `MediaKind`.
    pub sources: [Source; MediaKind::ALL.len()],
    /// The sender's uplink fades and cuts, pauses and death.
    pub outages: TimeSet,
    /// The instants whose last 3 s were not clear for the grant.
    pub unclear_times: TimeSet,
    /// The capacity of the sender's uplink.
    pub slot_rates_kbps: Timeline<u32>,
    /// The first 2 s after each fall of the slot's capacity.
    pub capacity_falls: TimeSet,
    /// The instants at which `set_slot_rate` kept the capacity under the channel's.
    pub slowed_times: TimeSet,
}

impl Grant {
    /// A resumed grant continues the outages and the last echo of the `previous` process.
    /// `channel_rate_kbps` is the capacity of a slot outside `set_slot_rate`.
    pub fn new(
        (id, holder): (GrantId, ProcessIndex),
        (previous, held): (Option<&Self>, Span),
        mut traffic: GrantTraffic,
        mut sources: [Source; MediaKind::ALL.len()],
        (process, link): (&Process, &Link),
        channel_rate_kbps: u32,
    ) -> Self {
        let outages = TimeSet::from_iter([
            &link.uplink_outages | &process.pauses,
            (process.lifetime.end..FOREVER).into(),
            previous.map_or_else(TimeSet::default, |previous| {
                previous.outages.clip(&(-FOREVER..held.start))
            }),
        ]);
        let slot_rates_kbps = link
            .slot_rate_overrides
            .map_values(&ALL_TIME, |rate| rate.unwrap_or(channel_rate_kbps));
        // The slot's capacity also falls when a station with a slower uplink wins it.
        let mut previous_rate = channel_rate_kbps;
        let capacity_falls: TimeSet = slot_rates_kbps
            .iter_segments(&held)
            .filter(|&(_, &rate)| rate < std::mem::replace(&mut previous_rate, rate))
            .map(|(span, _)| span.start..span.start + ADAPTATION_LIMIT)
            .collect();
        for source in &mut sources {
            source.outages = &outages | &capacity_falls;
        }
        let select_rates_under =
            |limit_kbps| slot_rates_kbps.select_times(&held, |&rate| rate < limit_kbps);
        sources[MediaKind::Video as usize].add_outages(&select_rates_under(SLOW_SLOT_RATE_KBPS));
        let slowed_times = select_rates_under(channel_rate_kbps);
        let echo_window = held.start - previous.map_or(0, |_| LEASE_DURATION)..held.end;
        sources[MediaKind::Video as usize].add_outages(&find_no_echo_times(
            &traffic,
            &echo_window,
            link,
        ));
        traffic.announced_phases.sort_by_key(|&(time, _)| time);
        let phases = Timeline::from_iter(std::mem::take(&mut traffic.announced_phases));
        Self {
            id,
            holder,
            on_air: phases.select_times(&held, |&is_on_air| is_on_air),
            held,
            traffic,
            sources,
            unclear_times: find_agreement_exemptions(&outages),
            outages,
            slot_rates_kbps,
            capacity_falls,
            slowed_times,
        }
    }

    /// Adds the outages that collisions cause during `interference`, the times at which a
    /// predecessor transmitted while it received nothing.
    pub fn add_collision_outages(&mut self, interference: &TimeSet) {
        let collisions = &self.traffic.collisions & interference;
        self.sources[MediaKind::Video as usize].add_outages(&collisions);
        let screen = &mut self.sources[MediaKind::Screen as usize];
        screen.add_outages(&(&collisions & &screen.find_motion_times()));
    }

    /// Returns the lowest capacity of the slot during `window`.
    pub fn find_min_slot_rate_kbps(&self, window: &Span) -> u32 {
        let rates = self.slot_rates_kbps.iter_segments(window);
        let initial_rate = *self.slot_rates_kbps.get_value(window.start);
        rates.map(|(_, &rate)| rate).fold(initial_rate, u32::min)
    }

    /// Returns the time that the screen's `frame` and its chain take at the capacity that sound and
    /// control leave, if the slot is slow in `window`. Otherwise it returns 0. A station that has output
    /// `shown` needs only the later frames of the chain.
    pub fn compute_airtime_allowance(
        &self,
        frame: &Frame,
        shown: Option<&Frame>,
        window: &Span,
    ) -> Micros {
        let rate_kbps = self.find_min_slot_rate_kbps(window);
        if rate_kbps >= SLOW_SLOT_RATE_KBPS {
            return 0;
        }
        let seconds = window.start / SECOND..=window.end / SECOND;
        let byte_counts = (self.traffic.sound_and_control_byte_counts).range(seconds.clone());
        let used_bit_count = 8 * byte_counts.map(|(_, &count)| count).sum::<u64>();
        let used_kbps = used_bit_count / (1000 * seconds.count() as u64);
        let picture_kbps = (u64::from(rate_kbps).saturating_sub(used_kbps))
            .max(u64::from(rate_kbps) / MIN_PICTURE_SHARE_DIVISOR);
        let chain_bytes = self.sources[MediaKind::Screen as usize].count_chain_bytes(frame, shown);
        (8000 * chain_bytes / picture_kbps) as Micros
    }

    /// Returns the seconds in which the slot was smaller than a standard one, at least half full,
    /// and without room for the half of a video stream that is promised.
    pub fn find_saturated_times(&self) -> TimeSet {
        let seconds = self.traffic.byte_counts.iter();
        seconds
            .filter_map(|(&second, &byte_count)| {
                let span = second * SECOND..(second + 1) * SECOND;
                let rate_kbps = self.find_min_slot_rate_kbps(&span);
                let spare_kbps = u64::from(rate_kbps).saturating_sub(8 * byte_count / 1000);
                (rate_kbps < STANDARD_SLOT_RATE_KBPS
                    && 2 * spare_kbps <= rate_kbps.min(VIDEO_RATE_KBPS).into())
                .then_some(span)
            })
            .collect()
    }
}

/// Returns the times from 5 s after the last echo until 2 s after echoes return, if the holder's
/// downlink had an outage in them.
fn find_no_echo_times(traffic: &GrantTraffic, held: &Span, link: &Link) -> TimeSet {
    let gaps = traffic.echoes.complement_within(held);
    gaps.offset_bounds(LEASE_DURATION, 0)
        .iter()
        .filter(|span| link.downlink_outages.overlaps(span))
        .map(|span| span.start..span.end + VIDEO_RECOVERY_LIMIT)
        .collect()
}
