//! Turns the pages of the open deck, and shows each one as soon as it is ready.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lectern_codec::LivePicture;
use lectern_deck::DeckError;
use lectern_types::{EncodedPage, LocalTime, MediaKind};

use super::Driver;
use crate::deck::{DeckOrigin, OpenDeck, PageRecord, PreparedPage};
use crate::input::Origin;
use crate::{ProblemKind, StationError};

const SCREEN: MediaKind = MediaKind::Screen;
const MIN_SLIDE_INTERVAL: Duration = Duration::from_millis(100);
/// A change of the screen rate by this factor has large pages encoded again. Stations then lose
/// the pages that they have received ahead, so small changes are ignored.
const REENCODING_RATE_FACTOR: f64 = 2.0;
/// A page is large if it takes this long at the lower of the two rates.
const LARGE_PAGE_S: f64 = 0.5;

impl Driver {
    /// Makes `deck`, or else the screen's origin, the screen. A client's capture still overrides it.
    ///
    /// Returns the previous deck, which must be dropped without the lock.
    #[must_use]
    pub fn replace_deck(&mut self, deck: Option<OpenDeck>) -> Option<OpenDeck> {
        let old_deck = std::mem::replace(&mut self.inputs.deck, deck);
        let [old_directory, new_directory] =
            [&old_deck, &self.inputs.deck].map(|deck| deck.as_ref()?.spec.directory.as_ref());
        if let Some(directory) = old_directory
            && new_directory.is_none_or(|new_directory| !Arc::ptr_eq(directory, new_directory))
        {
            directory.discard();
        }
        if old_deck.is_some() || self.inputs.deck.is_some() {
            self.reset_pages();
            if !self.inputs.by_kind[SCREEN as usize].is_captured {
                self.restart_screen();
            }
        }
        // Decks that replace each other faster than a page renders still get a placeholder in time.
        if let Some(stale_time) = self
            .inputs
            .deck
            .as_mut()
            .and_then(|deck| deck.stale_time.as_mut())
        {
            *stale_time = old_deck
                .as_ref()
                .and_then(|deck| deck.stale_time)
                .unwrap_or(*stale_time);
        }
        old_deck
    }

    /// Like [`Self::replace_deck`], but ends a client's capture and adds the screen to a floor request.
    #[must_use]
    pub fn open_upload(&mut self, mut upload: Option<OpenDeck>) -> Option<OpenDeck> {
        let is_captured = self.inputs.by_kind[SCREEN as usize].is_captured;
        if let Some(upload) = &mut upload {
            upload.is_interrupting = match self.find_upload() {
                Some(old_upload) => old_upload.is_interrupting,
                None => self.is_screen_requested() && !is_captured,
            };
        }
        if let Some(deck) = &self.inputs.deck
            && deck.spec.origin != DeckOrigin::Upload
        {
            self.inputs.covered_page = (deck.spec.slide_interval.is_none())
                .then(|| (deck.spec.path.clone(), deck.chosen_index));
        }
        let old_deck = self.replace_deck(upload);
        if is_captured {
            self.restart_screen();
        }
        self.set_source_requested(SCREEN, true);
        self.save_position();
        old_deck
    }

    /// Closes and returns an uploaded deck. The screen's origin goes on air only if the deck interrupted it.
    #[must_use]
    pub fn close_upload(&mut self) -> Option<OpenDeck> {
        let input = &self.inputs.by_kind[SCREEN as usize];
        let uncovers_origin = !input.is_captured && !matches!(input.origin, Origin::None);
        if !self.find_upload()?.is_interrupting && uncovers_origin {
            self.set_source_requested(SCREEN, false);
        }
        self.replace_deck(None)
    }

    fn find_upload(&self) -> Option<&OpenDeck> {
        (self.inputs.deck.as_ref()).filter(|deck| deck.spec.origin == DeckOrigin::Upload)
    }

    pub fn is_screen_requested(&self) -> bool {
        (self.inputs.lifecycle.get_requested_media()).is_some_and(|media| media.contains(SCREEN))
    }

    /// Forgets what an upload interrupted once the screen has left the floor request.
    pub fn reconcile_deck(&mut self) {
        let is_requested = self.is_screen_requested();
        if let Some(deck) = &mut self.inputs.deck {
            deck.is_interrupting &= is_requested;
        }
    }

    fn restart_screen(&mut self) {
        self.inputs.replace_producer(SCREEN);
        self.inputs.lifecycle.reset_source(SCREEN);
        self.reconcile_inputs();
    }

    /// Starts a new deck in the protocol, whose pages are encoded at the current screen rate.
    fn reset_pages(&mut self) {
        let Some(deck) = &mut self.inputs.deck else {
            return self.station.set_deck(0);
        };
        self.station.set_deck(if deck.spec.is_live {
            0
        } else {
            deck.pages.len()
        });
        (deck.screen_kbps, deck.max_page_bytes) = (self.inputs.rates.screen_kbps, 0);
        deck.shown_index = None;
        deck.restart_turn(self.clock.read_time());
    }

    /// Has the pages encoded again if their sizes no longer suit the screen rate.
    pub fn adapt_deck_to_rate(&mut self) {
        let Some(deck) = &mut self.inputs.deck else {
            return;
        };
        let [old_kbps, new_kbps] = [deck.screen_kbps, self.inputs.rates.screen_kbps].map(f64::from);
        let lower_kbps = old_kbps.min(new_kbps);
        if old_kbps.max(new_kbps) >= REENCODING_RATE_FACTOR * lower_kbps
            && deck.max_page_bytes as f64 > LARGE_PAGE_S * 125.0 * lower_kbps
        {
            self.station.discard_pages();
            (deck.screen_kbps, deck.max_page_bytes) = (self.inputs.rates.screen_kbps, 0);
            // What is on the screen stays current in the meantime.
            let screen_state = (deck.stale_time, deck.placeholder.take());
            deck.restart_turn(self.clock.read_time());
            (deck.stale_time, deck.placeholder) = screen_state;
        }
    }

    /// Shows the current page on a screen source that has just started, and starts or stops the timer.
    pub fn restart_deck(&mut self) {
        let now = self.clock.read_time();
        let is_running = self.inputs.lifecycle.is_running(SCREEN);
        if let Some(deck) = &mut self.inputs.deck {
            let interval = deck.spec.slide_interval.filter(|_| is_running);
            deck.next_turn_time = interval.map(|interval| now + interval.max(MIN_SLIDE_INTERVAL));
            deck.live_screen = Default::default();
            deck.restart_turn(now);
            self.show_pending_page();
        }
    }

    /// Shows `page`, counted from 1, and stops the deck from advancing by itself.
    pub fn turn_page(&mut self, command_time: LocalTime, page: usize) -> Result<(), StationError> {
        let deck = self.inputs.deck.as_mut().ok_or(StationError::NoDeck)?;
        let index = deck.find_page_index(page)?;
        (deck.spec.slide_interval, deck.next_turn_time) = (None, None);
        self.select_page(command_time, index);
        // The turn is sent before a thread is started for the write.
        self.flush_output();
        self.save_position();
        self.inputs.capture_claims.record.record_page_turn();
        Ok(())
    }

    pub fn save_position(&mut self) {
        if let Some(deck) = &mut self.inputs.deck {
            deck.save_position(&self.state_directory, self.inputs.covered_page.clone());
        }
    }

    pub fn select_page(&mut self, time: LocalTime, index: usize) {
        let Some(deck) = &mut self.inputs.deck else {
            return;
        };
        deck.wake_threads();
        deck.chosen_index = index;
        if std::mem::replace(&mut deck.page_index, index) != index {
            // A page that cannot be shown leaves the previous one on air.
            let is_unchanged = deck.has_failed(index) && deck.pending_turn_time.is_none();
            deck.pending_turn_time = (!is_unchanged).then_some(time);
            deck.stale_time = deck.stale_time.or(deck.pending_turn_time);
            self.show_pending_page();
        }
    }

    /// Completes the newest turn whose page is ready, unless a client's capture is the screen.
    fn show_pending_page(&mut self) {
        let is_captured = self.inputs.by_kind[SCREEN as usize].is_captured;
        let is_on_air = self.inputs.lifecycle.is_running(SCREEN);
        let deck = self.inputs.deck.as_mut();
        // The encoder of a live deck would start with a page that was pushed off air.
        let Some(deck) = deck.filter(|deck| !is_captured && (is_on_air || !deck.spec.is_live))
        else {
            return;
        };
        let pending_turn = deck.find_pending_turn();
        let earlier_turn = deck.preparing_turn.filter(|_| deck.placeholder.is_none());
        let mut turns = pending_turn.into_iter().chain(earlier_turn);
        let Some((time, index)) = turns.find(|&(_, index)| {
            !deck.has_failed(index) && (deck.has_live_page(index) || self.station.has_page(index))
        }) else {
            return;
        };
        deck.pending_turn_time
            .take_if(|_| pending_turn == Some((time, index)));
        deck.preparing_turn = None;
        if is_on_air {
            deck.shown_index = Some(index);
        }
        deck.stale_time = deck.pending_turn_time.map(|_| time);
        // A page replaces its placeholder when it is ready, and not as of its turn.
        let time = (deck.placeholder.take()).map_or(time, |_| self.clock.read_time());
        let content_id = deck.pages[index]
            .as_ref()
            .and_then(|record| record.content_id.clone());
        if let Some((_, page)) = deck
            .live_page
            .take_if(|(ready_index, _)| *ready_index == index)
        {
            deck.live_screen.push_picture(LivePicture {
                capture_time: time,
                picture: Arc::new(page.picture),
                is_scene_change: true,
                content_id,
            });
            deck.wake_threads();
        } else if let Err(error) = self.show_page(index, time, content_id.as_deref()) {
            self.report_input_incident(SCREEN, error);
        }
    }

    /// Answers a keyframe request with the page that is on the screen, if there is one.
    pub fn repeat_page(&mut self) {
        let is_captured = self.inputs.by_kind[SCREEN as usize].is_captured;
        let deck = self
            .inputs
            .deck
            .as_ref()
            .filter(|deck| !is_captured && !deck.spec.is_live);
        if deck.is_some_and(|deck| deck.placeholder.is_some()) {
            return self.send_placeholder(None);
        }
        // A waiting turn's page follows this frame, so its capture time must not precede it.
        let turn_time = deck.and_then(|deck| {
            (deck.preparing_turn.map(|(time, _)| time)).or(deck.pending_turn_time)
        });
        let capture_time = turn_time.unwrap_or_else(|| self.clock.read_time());
        if let Some(index) = deck.and_then(|deck| deck.shown_index)
            && self.is_sent_picture_current(SCREEN)
            && self.station.has_page(index)
            && let Err(error) = self.show_page(index, capture_time, None)
        {
            self.report_input_incident(SCREEN, error);
        }
    }

    /// Turns the page if that is due, and returns the page that a turn is waiting for.
    pub fn poll_urgent_page(&mut self) -> Option<usize> {
        let now = self.clock.read_time();
        let is_captured = self.inputs.by_kind[SCREEN as usize].is_captured;
        let deck = self.inputs.deck.as_mut()?;
        if let Some(time) = deck.next_turn_time.take_if(|time| *time <= now)
            && let Some(interval) = deck.spec.slide_interval.filter(|_| !is_captured)
        {
            deck.next_turn_time = Some((time + interval).max(now + MIN_SLIDE_INTERVAL));
            let index = (deck.page_index + 1) % deck.pages.len();
            self.select_page(now, index);
        }
        let deck = self.inputs.deck.as_mut()?;
        deck.preparing_turn = (deck.find_pending_turn())
            .filter(|&(_, index)| !self.station.has_page(index) && !deck.has_live_page(index));
        deck.rendering_index = deck.preparing_turn.map(|(_, index)| index);
        // Even at its low priority, work on other pages takes cores from this one.
        if deck.rendering_index.is_some() && deck.rendering_index != deck.ahead_index {
            deck.ahead_canceller.cancel_request();
        }
        deck.rendering_index
    }

    /// Returns the page to prepare in the background, which pauses while a turn waits for its page.
    pub fn poll_page_ahead(&mut self) -> Option<usize> {
        let deck = self.inputs.deck.as_mut()?;
        deck.ahead_index = if deck.spec.is_live {
            let index = (deck.page_index + 1) % deck.pages.len();
            let is_needed = !deck.has_live_page(index) && !deck.has_failed(index);
            (deck.pending_turn_time.is_none() && is_needed).then_some(index)
        } else {
            let turn = deck.find_pending_turn();
            let is_turn_ready = turn.is_none_or(|(_, index)| self.station.has_page(index));
            self.station.find_missing_page().filter(|_| is_turn_ready)
        };
        deck.ahead_index
    }

    /// Takes the result of preparing page `index` for `screen_kbps`.
    pub fn handle_prepared_page(
        &mut self,
        index: usize,
        screen_kbps: u32,
        result: Result<PreparedPage, DeckError>,
    ) {
        let Some(deck) = self
            .inputs
            .deck
            .as_mut()
            .filter(|deck| deck.screen_kbps == screen_kbps)
        else {
            return;
        };
        deck.wake_threads();
        if self.station.has_page(index) {
            return;
        }
        let number = index + 1;
        deck.pages[index] = Some(match &result {
            Ok((page, _)) => PageRecord {
                content_id: Some(page.content_id.clone()),
                problem: page
                    .warning
                    .as_ref()
                    .map(|warning| format!("page {number}: {warning}")),
            },
            Err(error) => PageRecord {
                content_id: None,
                problem: Some(format!("page {number} cannot be shown: {error}")),
            },
        });
        let result = match result {
            Ok((page, Some(encoded))) => {
                deck.max_page_bytes = deck.max_page_bytes.max(encoded.data.len());
                self.add_page(index, encoded, &Arc::new(page.picture))
            }
            Ok((page, None)) => {
                deck.live_page = Some((index, page));
                Ok(())
            }
            Err(_) if deck.spec.is_live => Ok(()),
            // This page is never shown. It keeps the protocol from asking for the page again.
            Err(_) => {
                let data = Bytes::from_static(&[0]);
                self.station.add_page(
                    index,
                    &EncodedPage {
                        data,
                        preview: None,
                    },
                )
            }
        };
        if let Err(error) = result {
            self.report_input_incident(SCREEN, error);
        }
        self.show_pending_page();
        self.adapt_deck_to_rate();
    }

    /// Lists the deck's most relevant problem among the station's.
    pub fn check_deck(&mut self) {
        let problems = self.inputs.deck.as_ref().map(OpenDeck::list_problems);
        if let Some(message) = problems.unwrap_or_default().into_iter().next() {
            let now = self.clock.read_time();
            self.diagnosis
                .report_problem(now, ProblemKind::ScreenInput, message);
        }
    }
}
