//! Schedules this station's own state within its share of the control budget.
//!
//! In any second, summaries take at most 19 kbit, rectangles 43 kbit and cold items 56 kbit.
//! That leaves 60 of a holder's 178 kbit/s for arbitration.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::state::{Item, ItemKind, StateBody, Summary};

use crate::carousel::{Carousel, CarouselConfig};
use crate::collector::Announcement;

const SUMMARY_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest summary interval. Pointer movements within it are coalesced.
const FAST_SUMMARY_INTERVAL: Duration = Duration::from_millis(33);
/// Summaries that are sent at the shortest interval after a change.
const FAST_SUMMARY_COUNT: u8 = 3;

const HOT_CAROUSEL: CarouselConfig = CarouselConfig {
    rate_kbps: 36,
    min_cycle: Duration::from_millis(800),
    min_symbol_bytes: 770,
    max_symbol_bytes: 770,
};
const COLD_CAROUSEL: CarouselConfig = CarouselConfig {
    rate_kbps: 47,
    min_cycle: Duration::from_secs(1),
    min_symbol_bytes: 200,
    max_symbol_bytes: 1000,
};

/// The state that this station announces whenever it holds a slot.
#[derive(Debug)]
pub(crate) struct Announcer {
    announcement: Announcement,
    last_summary_time: LocalTime,
    pending_fast_summary_count: u8,
    hot_carousel: Carousel,
    cold_carousel: Carousel,
}

impl Announcer {
    pub(crate) fn new(now: LocalTime) -> Self {
        Self {
            announcement: Announcement::default(),
            last_summary_time: now,
            pending_fast_summary_count: 0,
            hot_carousel: Carousel::new(HOT_CAROUSEL, now),
            cold_carousel: Carousel::new(COLD_CAROUSEL, now),
        }
    }

    pub(crate) fn announcement(&self) -> &Announcement {
        &self.announcement
    }

    pub(crate) fn update_summary(&mut self, update: impl FnOnce(&mut Summary)) {
        let previous_summary = self.announcement.summary;
        update(&mut self.announcement.summary);
        if self.announcement.summary != previous_summary {
            self.pending_fast_summary_count = FAST_SUMMARY_COUNT;
        }
    }

    /// Announces a new version of every one of `items`, unless all of them are unchanged.
    pub(crate) fn set_items<const N: usize>(&mut self, now: LocalTime, items: [Item; N]) {
        let is_unchanged = |item: &Item| {
            self.announcement
                .get_item(item.kind())
                .map_or(item.is_empty(), |old| old == item)
        };
        if items.iter().all(is_unchanged) {
            return;
        }
        for item in items {
            let kind = item.kind();
            match kind {
                ItemKind::Rectangles => self.hot_carousel.set_item(now, &item),
                _ => self.cold_carousel.set_item(now, &item),
            }
            self.update_summary(|summary| summary.has_item[kind as usize] = !item.is_empty());
            self.announcement.items[kind as usize] = (!item.is_empty()).then_some(item);
        }
    }

    pub(crate) fn poll_timeout(&self) -> LocalTime {
        [
            self.hot_carousel.poll_timeout(),
            self.cold_carousel.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .fold(self.get_summary_due_time(), LocalTime::min)
    }

    pub(crate) fn poll_body(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        if now >= self.get_summary_due_time() {
            self.last_summary_time = now;
            self.pending_fast_summary_count = self.pending_fast_summary_count.saturating_sub(1);
            return Some(StateBody::Summary(self.announcement.summary).to_bytes());
        }
        self.hot_carousel
            .poll_body(now)
            .or_else(|| self.cold_carousel.poll_body(now))
    }

    fn get_summary_due_time(&self) -> LocalTime {
        let is_fast = self.pending_fast_summary_count > 0;
        self.last_summary_time
            + if is_fast {
                FAST_SUMMARY_INTERVAL
            } else {
                SUMMARY_INTERVAL
            }
    }
}
