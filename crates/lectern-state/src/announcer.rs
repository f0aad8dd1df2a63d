//! Schedules this station's own state within its share of the control budget.

use std::time::Duration;

use lectern_types::{LocalTime, SeminarId};
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::{Item, ItemKind, StateBody, Summary, Version};

use crate::budget::get_send_duration;
use crate::carousel::Carousel;
use crate::collector::Announcement;

const SUMMARY_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest summary interval. Pointer movements within it are coalesced.
const FAST_SUMMARY_INTERVAL: Duration = Duration::from_millis(33);
/// Summaries that are sent at the shortest interval after a change.
const FAST_SUMMARY_COUNT: u8 = 3;

/// The size of a summary's body with a pointer and no other field.
const POINTER_SUMMARY_BYTES: usize = 18;

/// The state that this station announces whenever it holds a slot.
#[derive(Debug)]
pub(crate) struct Announcer {
    announcement: Announcement,
    last_summary_time: LocalTime,
    last_summary_bytes: usize,
    pending_fast_summary_count: u8,
    pub carousel: Carousel,
}

impl Announcer {
    pub(crate) fn new(now: LocalTime) -> Self {
        Self {
            announcement: Announcement::default(),
            last_summary_time: now,
            last_summary_bytes: 0,
            pending_fast_summary_count: 0,
            carousel: Carousel::new(now),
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

    /// Names the seminar `id`. No item of another seminar stays, so that no version spans two.
    pub(crate) fn set_seminar_id(&mut self, id: Option<SeminarId>) {
        if self.announcement.summary.seminar_id == id {
            return;
        }
        for kind in ItemKind::ALL
            .into_iter()
            .filter(|kind| kind.belongs_to_seminar())
        {
            self.carousel.remove_item(kind);
            self.announcement.summary.has_item[kind as usize] = false;
            self.announcement.items[kind as usize] = None;
        }
        self.update_summary(|summary| summary.seminar_id = id);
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
            self.carousel.set_item(now, &item);
            self.update_summary(|summary| summary.has_item[kind as usize] = !item.is_empty());
            self.announcement.items[kind as usize] = (!item.is_empty()).then_some(item);
        }
    }

    pub(crate) fn poll_timeout(&self) -> LocalTime {
        let symbol_time = self.carousel.poll_timeout().into_iter();
        symbol_time.fold(self.get_summary_due_time(), LocalTime::min)
    }

    /// `clock` is the reading of the named seminar's clock at `now`.
    pub(crate) fn poll_body(&mut self, now: LocalTime, clock: Version) -> Option<Vec<u8>> {
        if now >= self.get_summary_due_time() {
            self.last_summary_time = now;
            self.pending_fast_summary_count = self.pending_fast_summary_count.saturating_sub(1);
            let body = StateBody::Summary(Summary {
                clock,
                ..self.announcement.summary
            })
            .to_bytes();
            self.last_summary_bytes = body.len();
            self.carousel.record_packet(now, body.len());
            return Some(body);
        }
        self.carousel
            .poll_body(now, self.announcement.summary.seminar_id)
    }

    /// The pointer slows down if the items need its rate to meet their deadline.
    fn get_summary_due_time(&self) -> LocalTime {
        let interval = if self.pending_fast_summary_count > 0 {
            let rate_bps = self.carousel.get_unreserved_rate_bps();
            let body_bytes = self.last_summary_bytes.max(POINTER_SUMMARY_BYTES);
            let packet_bytes = PACKET_OVERHEAD_BYTES + body_bytes;
            let fit_time = self.carousel.budget.find_fit_time(packet_bytes);
            get_send_duration(packet_bytes, rate_bps)
                .max(fit_time.map_or(Duration::ZERO, |time| time - self.last_summary_time))
                .clamp(FAST_SUMMARY_INTERVAL, SUMMARY_INTERVAL)
        } else {
            SUMMARY_INTERVAL
        };
        self.last_summary_time + interval
    }
}
