//! Decides which page a packet carries. `journal/pages-ahead.md` has each rule's gain.

use std::time::Duration;

use lectern_types::{LocalTime, PagePosition};
use lectern_wire::media::{ObjectId, SYMBOL_BYTES};

use super::reduced_rate::{JOIN_DURATION, TRANSFER_DURATION};
use crate::deck::Deck;
use crate::loss_model::{DESIGN_FADE_DURATION, MAX_LEAD_PACKET_COUNT};
use crate::object::Carousel;

/// The interval between the copies of a new turn, which is the wait after the end of a fade.
const TURN_INTERVAL: Duration = Duration::from_millis(4);
/// Time after a turn for which [`TURN_INTERVAL`] applies. Later intervals grow with the turn's age.
const DENSE_TURN_DURATION: Duration = Duration::from_millis(250);
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(100);
/// Under this slot rate, the copies of a turn keep their share of the slot, up to this interval.
const FULL_TURN_RATE_KBPS: u32 = 2000;
const MAX_SLOW_TURN_INTERVAL: Duration = Duration::from_millis(250);
/// The share of the idle packets that go to the carousel, at least.
const CAROUSEL_SHARE: f64 = 0.35;
/// Replaces it once every page has been sent. `journal/joining.md` has the trade-off.
const REPEATING_CAROUSEL_SHARE: f64 = 0.2;
/// A refresh of a page's smallest frame is this many times as fast while no station has it.
const FIRST_TRANSFER_SPEEDUP: u32 = 3;
/// The echo loss rate from which a station that joins seldom gets a whole frame of video, as
/// in collisions with a reduced-rate stream. The shown page is then not combined.
const MAX_COMBINED_LOSS_RATE: f64 = 0.1;
/// The highest echo loss rate for which the shown page's refresh is faster in proportion.
const MAX_COMPENSATED_LOSS_RATE: f64 = 0.5;
/// The longest second burst of a delivered page that goes before video.
const MAX_PREEMPTIVE_BURST_COUNT: usize = 32;
/// How far a refresh may fall behind its schedule and still catch up.
const MAX_REFRESH_LAG: Duration = Duration::from_millis(200);

/// What a station that joins gets, most urgent first: the page's offset from the current one,
/// whether it is the full frame of a page with a preview, and the milliseconds for one transfer.
const REFRESHES: [(isize, bool, u64); 5] = [
    (0, false, 1100),
    (1, false, 1900),
    (1, true, 3500),
    (0, true, 4500),
    (-1, false, 6000),
];

/// The refreshes that go before the carousel's share.
const PRIORITY_REFRESH_COUNT: usize = 3;
/// Time after a turn from which the last of them yields too, so that a dense deck gets its share.
const IDLE_AGE: Duration = Duration::from_secs(6);

/// The object of which a packet carries a symbol.
#[derive(Clone, Copy, Debug)]
pub(super) struct ObjectSelection {
    pub id: ObjectId,
    pub is_urgent: bool,
    /// Whether video repair is added to the symbol, for the stations that have the object.
    pub is_combined: bool,
}

/// A run of one object's symbols, for the stations that lack a page when it is shown.
#[derive(Clone, Copy, Debug)]
struct Burst {
    id: ObjectId,
    start_time: LocalTime,
    remaining_count: usize,
    is_combined: bool,
    /// Whether it goes before video that can wait. Otherwise it takes every other idle packet.
    is_preemptive: bool,
}

/// The page that is on air.
#[derive(Debug)]
struct ShownPage {
    position: PagePosition,
    turn_time: LocalTime,
    next_copy_time: LocalTime,
}

/// The schedule of a deck: the copies of the turn, the bursts of the page that was just shown, the
/// *refreshes* of its neighbours, and the carousel of all pages.
#[derive(Debug)]
pub(super) struct PageScheduler {
    pub carousel: Carousel,
    pub echo_loss_rate: f64,
    pub slot_rate_kbps: u32,
    shown: Option<ShownPage>,
    /// An uncombined burst of a page that has been replaced. Finishing it keeps a station that lacks
    /// every page fresh while pages turn faster than they can be sent.
    previous_burst: Option<Burst>,
    /// The shown page's first burst, and its second, which a fade of the first does not reach.
    bursts: [Option<Burst>; 2],
    refresh_ids: [Option<ObjectId>; REFRESHES.len()],
    refresh_times: [LocalTime; REFRESHES.len()],
    carousel_credit: f64,
    repair_credit: f64,
    /// Counts the packets that no frame needed.
    idle_count: usize,
}

impl PageScheduler {
    pub fn new(now: LocalTime) -> Self {
        Self {
            carousel: Carousel::new(SYMBOL_BYTES),
            echo_loss_rate: 0.0,
            slot_rate_kbps: FULL_TURN_RATE_KBPS,
            shown: None,
            previous_burst: None,
            bursts: [None; 2],
            refresh_ids: [None; REFRESHES.len()],
            refresh_times: [now; REFRESHES.len()],
            carousel_credit: 0.0,
            repair_credit: 0.0,
            idle_count: 0,
        }
    }

    /// Returns the page that is on air.
    pub fn get_position(&self) -> Option<PagePosition> {
        self.shown.as_ref().map(|shown| shown.position)
    }

    /// Returns whether a page was shown within `duration`, has a burst left, or is near the shown
    /// one and has never been sent.
    pub fn is_busy(&self, now: LocalTime, duration: Duration) -> bool {
        self.shown.as_ref().is_some_and(|shown| {
            now - shown.turn_time < duration
                || self.bursts.iter().any(Option::is_some)
                || !(self.refresh_ids.iter().flatten()).all(|&id| self.carousel.is_delivered(id))
        })
    }

    /// Sends nothing until the next turn. The carousel keeps its progress.
    pub fn hide_page(&mut self) {
        (self.shown, self.previous_burst, self.bursts) = (None, None, [None; 2]);
    }

    /// Ends the burst of a page that has been replaced.
    pub fn abandon_previous_page(&mut self) {
        self.previous_burst = None;
    }

    /// Adopts the pages of `deck`, unless another page than its current one is on air. The burst
    /// of a page that `deck` lacks ends, because it could never finish.
    pub fn update_pages(&mut self, deck: &Deck) {
        if self.get_position() != Some(deck.get_position()) {
            return;
        }
        self.carousel.set_objects(deck.iter_objects());
        for burst in self.bursts.iter_mut().chain([&mut self.previous_burst]) {
            burst.take_if(|burst| self.carousel.count_transfer_symbols(burst.id) == 0);
        }
        self.refresh_ids = REFRESHES.map(|(offset, is_full, _)| {
            let page = deck.get_page(offset)?;
            let full_id = page.preview.as_ref().map(|_| page.full.rendition.object_id);
            if is_full {
                full_id
            } else {
                Some(page.get_smallest_id())
            }
        });
    }

    /// Puts the current page of `deck` on air.
    pub fn show_page(&mut self, now: LocalTime, deck: &Deck, packet_interval: Duration) {
        self.shown = Some(ShownPage {
            position: deck.get_position(),
            turn_time: now,
            next_copy_time: now,
        });
        self.update_pages(deck);
        // A station that joins may lack video for as long as bursts take the place of its repair.
        let mut bursts = self.bursts.into_iter().flatten();
        let unfinished_burst = bursts.find(|burst| !burst.is_combined).map(|burst| Burst {
            is_preemptive: true,
            ..burst
        });
        self.previous_burst = self.previous_burst.or(unfinished_burst);
        self.start_bursts(now, packet_interval);
    }

    /// Sends the shown page again if `symbol_bytes` is new.
    pub fn set_symbol_bytes(&mut self, now: LocalTime, symbol_bytes: usize, interval: Duration) {
        if self.carousel.set_symbol_bytes(symbol_bytes) {
            self.start_bursts(now, interval);
        }
    }

    /// Returns whether a copy of the turn is due, and counts it as sent.
    pub fn take_turn_copy(&mut self, now: LocalTime, is_rate_reduced: bool) -> bool {
        let Some(shown) = self
            .shown
            .as_mut()
            .filter(|shown| shown.next_copy_time <= now)
        else {
            return false;
        };
        let excess_age = (now - shown.turn_time).saturating_sub(DENSE_TURN_DURATION);
        let interval = (TURN_INTERVAL + excess_age / 10).min(MAX_TURN_INTERVAL);
        let stretched = interval * FULL_TURN_RATE_KBPS / self.slot_rate_kbps.max(1);
        let interval = stretched.clamp(interval, MAX_SLOW_TURN_INTERVAL);
        shown.next_copy_time = if is_rate_reduced {
            now + MAX_TURN_INTERVAL * 2
        } else {
            (shown.next_copy_time + interval).max(now)
        };
        true
    }

    /// Returns the packets of the first burst that is due and goes before video.
    pub fn count_due_burst(&self, now: LocalTime) -> Option<usize> {
        let mut bursts = [self.previous_burst]
            .into_iter()
            .chain(self.bursts)
            .flatten();
        let burst = bursts.find(|burst| burst.start_time <= now && burst.is_preemptive)?;
        Some(burst.remaining_count)
    }

    /// Returns the object of a burst that is due. `is_idle` is whether no frame has a packet to send.
    pub fn select_burst(&mut self, now: LocalTime, is_idle: bool) -> Option<ObjectSelection> {
        self.idle_count += usize::from(is_idle);
        let is_spare = is_idle && self.idle_count.is_multiple_of(2);
        let mut entries = [&mut self.previous_burst]
            .into_iter()
            .chain(&mut self.bursts);
        let is_due = |burst: Burst| burst.start_time <= now && (is_spare || burst.is_preemptive);
        let entry = entries.find(|entry| entry.is_some_and(is_due))?;
        let mut burst = entry.take()?;
        burst.remaining_count -= 1;
        *entry = Some(burst).filter(|burst| burst.remaining_count > 0);
        Some(ObjectSelection {
            id: burst.id,
            is_urgent: true,
            is_combined: burst.is_combined,
        })
    }

    /// Returns the object for a packet that no frame needs, or `None` to leave it to video repair,
    /// which gets at least `repair_share` of them. With a share of 0, objects take every packet.
    pub fn select_idle(&mut self, now: LocalTime, repair_share: f64) -> Option<ObjectSelection> {
        self.repair_credit += repair_share;
        let carousel_share = match self.carousel.is_repeating {
            true => REPEATING_CAROUSEL_SHARE,
            false => CAROUSEL_SHARE,
        };
        self.carousel_credit = (self.carousel_credit + carousel_share).min(2.0);
        if self.repair_credit >= 1.0 {
            self.repair_credit -= 1.0;
            return None;
        }
        let is_idle = now - self.shown.as_ref()?.turn_time > IDLE_AGE;
        let is_carousel_due = self.carousel_credit >= 1.0;
        let refresh_count = if is_carousel_due {
            PRIORITY_REFRESH_COUNT - usize::from(is_idle)
        } else {
            REFRESHES.len()
        };
        let (id, is_urgent) = match self.select_refresh(now, refresh_count) {
            Some(id) => (id, true),
            None if is_carousel_due || repair_share == 0.0 => {
                self.carousel_credit = (self.carousel_credit - 1.0).max(0.0);
                (self.carousel.select_object()?, false)
            }
            // This is still video repair for the stations that have the page.
            None => (
                self.refresh_ids[0].filter(|&id| self.can_combine(id))?,
                true,
            ),
        };
        Some(ObjectSelection {
            id,
            is_urgent,
            is_combined: self.can_combine(id),
        })
    }

    /// Starts a burst of a reduced-rate stream, and returns the symbols per second that a shown page needs.
    pub fn start_reduced_rate_burst(&mut self, now: LocalTime) -> Option<f64> {
        self.shown.as_mut()?.next_copy_time = now;
        let count_symbols = |id| self.carousel.count_transfer_symbols(id) as f64;
        Some(match self.previous_burst.or(self.bursts[0]) {
            Some(burst) => count_symbols(burst.id) / TRANSFER_DURATION.as_secs_f64(),
            None => {
                let ids = self.list_reduced_rate_ids();
                ids.len() as f64 * ids.first().copied().map_or(0.0, count_symbols)
                    / JOIN_DURATION.as_secs_f64()
            }
        })
    }

    /// Returns the object for a packet of a reduced-rate stream, which sends no page ahead.
    pub fn select_at_reduced_rate(&mut self, now: LocalTime) -> Option<ObjectSelection> {
        // The first burst is now uncombined, so the next turn lets it finish.
        let first = self.bursts[0].map(|burst| Burst {
            is_combined: false,
            ..burst
        });
        self.bursts = [first, None];
        let id = self
            .select_burst(now, true)
            .map(|burst| burst.id)
            .or_else(|| {
                let ids = self.list_reduced_rate_ids();
                Some(ids[self.idle_count.checked_rem(ids.len())?])
            })?;
        Some(ObjectSelection {
            id,
            is_urgent: true,
            is_combined: false,
        })
    }

    /// Lists the shown page's smallest frame, and its full one until that has been sent once.
    fn list_reduced_rate_ids(&self) -> Vec<ObjectId> {
        let refreshes = REFRESHES.iter().zip(self.refresh_ids);
        let ids = refreshes.filter_map(|(&(offset, is_full, _), id)| {
            id.filter(|&id| offset == 0 && !(is_full && self.carousel.is_delivered(id)))
        });
        ids.collect()
    }

    fn start_bursts(&mut self, now: LocalTime, packet_interval: Duration) {
        let Some(id) = self.refresh_ids[0].filter(|_| self.shown.is_some()) else {
            return;
        };
        let is_delivered = self.carousel.is_delivered(id);
        let first = Burst {
            id,
            start_time: now,
            remaining_count: self.carousel.count_transfer_symbols(id),
            is_combined: self.can_combine(id),
            is_preemptive: true,
        };
        let lead_count = if is_delivered {
            0
        } else {
            first.remaining_count.min(MAX_LEAD_PACKET_COUNT)
        };
        // A station that was in a fade lacks video too, so it cannot use a combined packet.
        let second = Burst {
            id,
            start_time: now + DESIGN_FADE_DURATION - packet_interval * lead_count as u32,
            remaining_count: first.remaining_count + lead_count,
            is_combined: false,
            is_preemptive: !is_delivered || first.remaining_count <= MAX_PREEMPTIVE_BURST_COUNT,
        };
        self.bursts = [Some(first), Some(second)];
    }

    /// Returns whether `id` is the smallest frame of the page that is on air.
    pub fn is_shown(&self, id: ObjectId) -> bool {
        Some(id) == self.refresh_ids[0]
    }

    fn can_combine(&self, id: ObjectId) -> bool {
        self.carousel.is_delivered(id)
            && !(self.is_shown(id) && self.echo_loss_rate > MAX_COMBINED_LOSS_RATE)
    }

    /// Returns the object of the most urgent of the first `refresh_count` refreshes that is due.
    /// An undelivered object always counts, because the carousel may not reach it for minutes.
    fn select_refresh(&mut self, now: LocalTime, refresh_count: usize) -> Option<ObjectId> {
        let (index, id) = (0..REFRESHES.len())
            .filter(|&index| self.refresh_times[index] <= now)
            .filter_map(|index| Some((index, self.refresh_ids[index]?)))
            .find(|&(index, id)| index < refresh_count || !self.carousel.is_delivered(id))?;
        let (_, is_full, duration_ms) = REFRESHES[index];
        let mut duration = Duration::from_millis(duration_ms);
        if !is_full && !self.carousel.is_delivered(id) {
            duration /= FIRST_TRANSFER_SPEEDUP;
        }
        if self.is_shown(id) {
            duration = duration.mul_f64(1.0 - self.echo_loss_rate.min(MAX_COMPENSATED_LOSS_RATE));
        }
        let interval = duration / self.carousel.count_transfer_symbols(id).max(1) as u32;
        self.refresh_times[index] = self.refresh_times[index].max(now - MAX_REFRESH_LAG) + interval;
        Some(id)
    }
}
