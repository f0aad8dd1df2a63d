//! The part of a [`MediaSender`] that shows a deck's pages and sends the others ahead.

use lectern_types::{FrameIndex, InputFrame, LocalTime, MediaKind};
use lectern_wire::media::{Codec, FrameHeader, SymbolBody};
use lectern_wire::{PacketKind, WireTime};

use super::activity::ScreenActivity;
use super::pages::ObjectSelection;
use super::repair::RepairWindow;
use super::scheduler::{build_frame_fill, build_video_fill};
use super::{MediaSender, SCREEN};
use crate::{Deck, FrameError};

/// The share of the idle packets that repair video alone, for a station that lacks video and pages.
const MIN_REPAIR_SHARE: f64 = 0.3;
/// The longest video window that is combined with a page. A station that joins cannot use such a
/// packet until it has the whole window.
const MAX_COMBINED_SYMBOL_COUNT: u64 = 160;
/// Replaces [`MIN_REPAIR_SHARE`] while the window is longer.
const UNCOMBINED_REPAIR_SHARE: f64 = 0.6;

impl MediaSender {
    /// Makes the current page of `deck` the screen, until the next page or screen frame.
    ///
    /// Returns the frames that receivers may output for it, the preview first.
    pub fn show_page(
        &mut self,
        now: LocalTime,
        deck: &Deck,
        capture_time: LocalTime,
    ) -> Result<Vec<(FrameIndex, InputFrame)>, FrameError> {
        let turn = deck.build_turn()?;
        let capture_time = capture_time.min(now);
        let rtp_timestamp = WireTime::from(capture_time).0;
        let mut frames = deck.build_frames(capture_time, rtp_timestamp);
        frames[0].is_scene_change = self.pages.get_position() != Some(turn.position);
        let first_index = self.next_indices[MediaKind::Screen as usize].0;
        let get_index = |offset: usize| FrameIndex(first_index.wrapping_add(offset as u32));
        self.next_indices[MediaKind::Screen as usize] = get_index(frames.len());
        self.scene.0 = self.scene.0.wrapping_add(frames[0].is_scene_change.into());
        let header = FrameHeader {
            codec: Codec::PAGE_TURN,
            index: get_index(frames.len() - 1),
            capture_time: capture_time.into(),
            rtp_timestamp,
            reference_distance: 0,
            scene: self.scene,
            // Receivers may have either of the two frames.
            is_discardable: true,
        };
        let (screen, content) = (&mut self.streams[SCREEN], turn.to_bytes().into());
        // Unsent frames would only delay the page.
        screen.clear();
        screen.push_frame(now, header, content, ScreenActivity::Unchanged, now, 0.0)?;
        screen.frames[0].sent_count = 1;
        screen.frames[0].protection_count = 0;
        self.pages
            .show_page(now, deck, self.scheduler.packet_interval);
        Ok((0..).map(get_index).zip(frames).collect())
    }

    /// Adopts the pages that were added to `deck` since the last turn.
    pub fn update_pages(&mut self, deck: &Deck) {
        self.pages.update_pages(deck);
    }

    /// Appends a copy of the turn or a page's symbol, unless a frame or its repair goes first.
    pub(super) fn write_deck_packet(
        &mut self,
        now: LocalTime,
        body: &mut Vec<u8>,
    ) -> Option<PacketKind> {
        self.pages.get_position()?;
        if self
            .pages
            .take_turn_copy(now, self.thin_scheduler.is_some())
        {
            let (sequence, symbol) = self.streams[SCREEN].frames.back()?.get_symbols().next()?;
            let sequence = sequence as u32;
            SymbolBody::Source { sequence, symbol }.write(body);
            return Some(PacketKind::Screen);
        }
        let (selection, window) = self.select_object(now)?;
        let (object, symbol) = self
            .pages
            .carousel
            .encode_symbol(selection.id, selection.is_urgent)?;
        let (kind, window) = match window.filter(|_| selection.is_combined) {
            Some(window) => (PacketKind::Video, window),
            None => (PacketKind::Screen, RepairWindow::default()),
        };
        window.write_object(&self.streams, self.repair_seed, object, symbol, body);
        self.repair_seed = self.repair_seed.wrapping_add(1);
        Some(kind)
    }

    /// Returns the object for this packet, and the video repair that may be combined with it.
    fn select_object(&mut self, now: LocalTime) -> Option<(ObjectSelection, Option<RepairWindow>)> {
        if let Some(scheduler) = &mut self.thin_scheduler {
            scheduler.take_packet_credit()?;
            return Some((self.pages.select_thinned(now)?, None));
        }
        let is_idle = !self.scheduler.has_pending_frame(now, &self.streams);
        let burst = (is_idle || self.scheduler.can_video_wait(now, &self.streams))
            .then(|| self.pages.select_burst(now, is_idle))
            .flatten();
        if burst.is_none() && !is_idle {
            return None;
        }
        let (window, repair_share) = match build_video_fill(now, &self.streams) {
            Some(window) if window.count_symbols() <= MAX_COMBINED_SYMBOL_COUNT => {
                (Some(window), MIN_REPAIR_SHARE)
            }
            Some(_) => (None, UNCOMBINED_REPAIR_SHARE),
            None => (None, 0.0),
        };
        let selection = burst.or_else(|| self.pages.select_idle(now, repair_share))?;
        // The shown page must reach a station that lacks video within the freshness limit.
        if self.pages.is_shown(selection.id) {
            return Some((selection, build_frame_fill(now, &self.streams)));
        }
        Some((selection, window))
    }
}
