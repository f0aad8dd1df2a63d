//! The part of a [`MediaSender`] that shows a deck's pages and sends the others ahead.

use lectern_types::{FrameIndex, InputFrame, Layer, LocalTime, MediaKind};
use lectern_wire::media::{Codec, FrameHeader};
use lectern_wire::{PacketKind, WireTime};

use super::pages::ObjectSelection;
use super::repair::RepairWindow;
use super::{MediaSender, SCREEN, VIDEO};
use crate::log::build_picture_content;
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
        let is_turn = !(self.pages.get_position()).is_some_and(|shown| deck.is_current_page(shown));
        frames[0].is_scene_change = self.update_scene(is_turn, Some(turn.position));
        let first_index = self.next_indices[MediaKind::Screen as usize].0;
        let get_index = |offset: usize| FrameIndex(first_index.wrapping_add(offset as u32));
        self.next_indices[MediaKind::Screen as usize] = get_index(frames.len());
        let header = FrameHeader {
            codec: Codec::PAGE_TURN,
            index: get_index(frames.len() - 1),
            capture_time: capture_time.into(),
            rtp_timestamp,
            reference_distance: 0,
            scene: self.scene,
            // Receivers may have either of the two frames.
            is_discardable: true,
            log_position: self.log.get_end(Layer::Base),
        };
        let (screen, content) = (&mut self.streams[SCREEN], turn.to_bytes().into());
        // Unsent frames would only delay the page.
        screen.clear();
        self.has_refused_screen = false;
        screen.push_frame(now, header, content, None, capture_time, now)?;
        screen.frames[0].sent_count = 1;
        let full_header = FrameHeader {
            codec: Codec::H264,
            ..header
        };
        let full_data = &frames[frames.len() - 1].data;
        let page = Some(turn.position);
        if let Some(content) =
            build_picture_content(MediaKind::Screen, &full_header, page, full_data)
        {
            self.log.append_record(Layer::Base, capture_time, content);
        }
        self.pages.show_page(now, deck, self.packet_interval);
        Ok((0..).map(get_index).zip(frames).collect())
    }

    /// Adopts the pages that were added to `deck` since the last turn.
    pub fn update_pages(&mut self, deck: &Deck) {
        self.pages.update_pages(deck);
    }

    /// Appends a copy of the turn if one is due.
    pub(super) fn write_turn_copy(
        &mut self,
        now: LocalTime,
        body: &mut Vec<u8>,
    ) -> Option<PacketKind> {
        if !self.pages.take_turn_copy(now, self.reduced_rate.is_some()) {
            return None;
        }
        self.streams[SCREEN].frames.back()?.write_source(0, body);
        Some(PacketKind::Screen)
    }

    /// Returns the object for an idle packet, unless video repair gets it.
    pub(super) fn select_idle_object(&mut self, now: LocalTime) -> Option<ObjectSelection> {
        self.pages.get_position()?;
        let repair_share = match (
            self.find_expiring_video(now),
            self.build_combined_window(now),
        ) {
            (None, _) => 0.0,
            (_, Some(_)) => MIN_REPAIR_SHARE,
            (_, None) => UNCOMBINED_REPAIR_SHARE,
        };
        (self.pages.select_burst(now, true)).or_else(|| self.pages.select_idle(now, repair_share))
    }

    /// Appends a symbol of the selected object, with the video repair that is combined with it.
    pub(super) fn write_object(
        &mut self,
        now: LocalTime,
        selection: ObjectSelection,
        body: &mut Vec<u8>,
    ) -> Option<PacketKind> {
        let (object, symbol) = self
            .pages
            .carousel
            .encode_symbol(selection.id, selection.is_urgent)?;
        let window = match (selection.is_combined, self.pages.is_shown(selection.id)) {
            (false, _) => None,
            (true, false) => self.build_combined_window(now),
            // The shown page must reach a station that lacks the chain within the freshness limit.
            // Such a station usually has the expiring frame.
            (true, true) => self.find_expiring_video(now).map(|index| {
                let mut window = RepairWindow::default();
                window.add_frame(VIDEO, &self.streams[VIDEO].frames[index]);
                window
            }),
        };
        let kind = if window.is_some() {
            PacketKind::Video
        } else {
            PacketKind::Screen
        };
        let seed = self.take_repair_seed();
        window
            .unwrap_or_default()
            .write_object(&self.streams, seed, object, symbol, body);
        Some(kind)
    }

    /// Returns the chain of the expiring video frame, if it is short enough to combine with a page.
    fn build_combined_window(&self, now: LocalTime) -> Option<RepairWindow> {
        let window = RepairWindow::from_chain(&self.streams, VIDEO, self.find_expiring_video(now)?);
        (window.count_symbols() <= MAX_COMBINED_SYMBOL_COUNT).then_some(window)
    }
}
