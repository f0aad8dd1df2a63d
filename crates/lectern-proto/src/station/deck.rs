//! A station's own deck, and the bound on the pages that it has received.

use lectern_media::{FrameError, MAX_PAGE_CACHE_BYTES};
use lectern_types::{
    EncodedPage, FrameIndex, GrantId, InputFrame, LocalTime, MediaKind, PagePosition, SceneId, Slot,
};
use rand::Rng;

use super::Station;
use crate::slot_receiver::SlotReceiver;

/// A frame that receivers may output for a page, and its identity.
pub type PageFrame = (InputFrame, (GrantId, FrameIndex));

impl Station {
    /// Returns the scene of the newest page or screen frame sent, if this station is on air.
    pub fn get_sent_scene(&self) -> Option<SceneId> {
        (self.sender.is_some() || self.kept_sender.is_some()).then(|| self.get_scene())
    }

    /// Starts a new deck of `page_count` pages, at most 65,535, at its first page. A page of the
    /// previous deck stays on air until the next page or screen frame.
    pub fn set_deck(&mut self, page_count: usize) {
        self.deck.reset(page_count);
    }

    /// Has the driver add every page again. Showing the same page afterwards keeps its scene.
    pub fn discard_pages(&mut self) {
        self.deck.discard_pages();
    }

    /// Returns the page that the driver should encode and add next, if any.
    pub fn find_missing_page(&self) -> Option<usize> {
        self.deck.find_missing_page()
    }

    /// Returns whether the page can be shown. A distant page of a large deck is dropped again.
    pub fn has_page(&self, page_index: usize) -> bool {
        self.deck.has_page(page_index)
    }

    /// Adds a page, which is sent ahead while any page of the deck is on air.
    pub fn add_page(&mut self, page_index: usize, page: &EncodedPage) -> Result<(), FrameError> {
        self.deck
            .add_page(page_index, page, || self.key_rng.random())?;
        if let Some((_, sender)) = &mut self.sender {
            sender.update_pages(&self.deck);
        }
        Ok(())
    }

    /// Moves to a page and makes it the screen. Showing it again answers a keyframe request.
    ///
    /// Returns the page's frames, the preview first, or none if the screen is not on air.
    pub fn show_page(
        &mut self,
        now: LocalTime,
        page_index: usize,
        capture_time: LocalTime,
    ) -> Result<Vec<PageFrame>, FrameError> {
        self.deck.select_page(page_index)?;
        let sources = self.requested_sources.unwrap_or_default();
        let sender = self.sender.as_mut().or(self.kept_sender.as_mut());
        let Some((grant, sender)) = sender.filter(|_| sources.contains(MediaKind::Screen)) else {
            return Ok(Vec::new());
        };
        self.has_pending_media = true;
        let frames = sender.show_page(now, &self.deck, capture_time)?.into_iter();
        Ok(frames
            .map(|(index, frame)| (frame, (*grant, index)))
            .collect())
    }

    /// Returns the page that the newest output screen frame of `slot` shows, if it is a page.
    pub fn get_page_position(&self, slot: Slot) -> Option<PagePosition> {
        self.receivers[slot.index()].get_page_position()
    }

    /// Returns whether the screen of any followed holder is a page of a deck.
    pub fn is_any_page_shown(&self) -> bool {
        Slot::ALL.into_iter().any(|slot| {
            self.get_page_position(slot).is_some() && self.floor.get_followed_grant(slot).is_some()
        })
    }

    /// Returns the most memory that the received pages take.
    pub fn get_page_cache_bytes(&self) -> usize {
        self.receivers
            .iter()
            .map(SlotReceiver::get_cache_bytes)
            .sum()
    }

    /// Evicts the pages of past speakers first, and then those of the largest deck.
    pub(super) fn limit_page_cache(&mut self) {
        while self.get_page_cache_bytes() > MAX_PAGE_CACHE_BYTES {
            let slots = Slot::ALL.into_iter().zip(&mut self.receivers);
            let victim = slots.max_by_key(|(slot, receiver)| {
                let byte_count = receiver.get_cache_bytes();
                let is_past = self.floor.get_followed_grant(*slot).is_none();
                (is_past && byte_count > 0, byte_count)
            });
            if let Some((_, receiver)) = victim {
                receiver.evict_object();
            }
        }
    }
}
