//! Passes a deck's pages and turns to the protocol.

use std::sync::Arc;

use lectern_codec::{Capture, Picture};
use lectern_proto::FrameError;
use lectern_types::{EncodedPage, LocalTime, MediaKind};

use super::Driver;
use crate::clock::read_host_clock;
use crate::deck::DeckRevision;

impl Driver {
    /// Adds `page`, the encoding of `picture`, to the deck that is sent ahead.
    pub fn add_page(
        &mut self,
        page_index: usize,
        page: EncodedPage,
        picture: &Arc<Picture>,
    ) -> Result<(), FrameError> {
        let page = match &self.inputs.deck {
            Some(deck) => DeckRevision::from_fingerprint(&deck.fingerprint).label_page(page),
            None => page,
        };
        self.station.add_page(page_index, &page)?;
        if let Some(sink) = &mut self.event_sink {
            sink.record_page(&page, picture);
        }
        Ok(())
    }

    /// Shows a page that has been added. `content_id` is `None` if it is on the screen already.
    pub fn show_page(
        &mut self,
        page_index: usize,
        capture_time: LocalTime,
        content_id: Option<&str>,
    ) -> Result<(), FrameError> {
        self.record_sent_picture(MediaKind::Screen);
        let now = self.clock.read_time();
        let frames = self.station.show_page(now, page_index, capture_time)?;
        if let Some(sink) = self.event_sink.as_mut().filter(|_| !frames.is_empty()) {
            let (now, kind) = (read_host_clock(), MediaKind::Screen);
            let host_time = self.clock.to_host_time(capture_time);
            let capture = Capture {
                time: capture_time,
                change: content_id.map(str::to_owned),
                ..Capture::default()
            };
            sink.record_capture(now, kind, host_time, &capture);
            for (frame, assignment) in &frames {
                sink.record_input(now, kind, host_time, frame, Some(*assignment));
            }
        }
        Ok(())
    }
}
