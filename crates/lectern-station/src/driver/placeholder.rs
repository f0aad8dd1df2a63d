//! Shows a picture that names a page in its place, while that page is being rendered.

use std::sync::Arc;
use std::time::Duration;

use lectern_codec::{Capture, LivePicture};
use lectern_types::{ContentClass, InputFrame, MediaKind};
use lectern_wire::WireTime;

use super::Driver;
use crate::deck::{OpenDeck, Placeholder, PreparedPage};

const SCREEN: MediaKind = MediaKind::Screen;
/// How long the previous page stays after a turn. Ordinary pages are ready sooner, and the rest of
/// the promised 2 s covers the placeholder's rendering, the channel's delay and a fade.
const PLACEHOLDER_DELAY: Duration = Duration::from_millis(600);

impl Driver {
    /// Returns the deck, if it is on air, and the page that a turn waits for without a placeholder.
    fn find_waiting_page(&mut self) -> Option<(&mut OpenDeck, usize)> {
        let is_on_air = self.inputs.lifecycle.is_running(SCREEN)
            && !self.inputs.by_kind[SCREEN as usize].is_captured;
        let deck = self.inputs.deck.as_mut().filter(|_| is_on_air)?;
        // A page that has failed keeps its placeholder if no page has been shown before it.
        let index = deck
            .find_pending_turn()
            .map_or(deck.page_index, |(_, index)| index);
        deck.pending_turn_time?;
        deck.stale_time.map(|_| (deck, index))
    }

    /// Returns the page that needs a placeholder, and the time until that is due.
    ///
    /// When it is due, the renderer gives up any page of an earlier turn.
    pub fn poll_placeholder(&mut self) -> Option<(usize, Duration)> {
        let now = self.clock.read_time();
        let (deck, index) = self.find_waiting_page()?;
        let delay = (deck.stale_time? + PLACEHOLDER_DELAY).max(now) - now;
        if delay.is_zero() && deck.rendering_index != Some(index) {
            deck.canceller.cancel_request();
        }
        Some((index, delay))
    }

    /// Shows the placeholder of `page_index`, unless the screen has become current in the meantime.
    pub fn show_placeholder(&mut self, page_index: usize, (page, encoded): PreparedPage) {
        let now = self.clock.read_time();
        let Some((deck, index)) = (self.find_waiting_page()).filter(|(deck, _)| {
            deck.stale_time
                .is_some_and(|time| time + PLACEHOLDER_DELAY <= now)
        }) else {
            return;
        };
        // The screen follows turns that are faster than placeholders too.
        deck.stale_time = deck.pending_turn_time.filter(|_| index != page_index);
        deck.placeholder = Some(Placeholder {
            page_index,
            keyframe: encoded.map(|encoded| encoded.data),
        });
        let content_id = format!("placeholder:{}:{page_index}", page.picture.get_size());
        if deck.spec.is_live {
            deck.live_screen.push_picture(LivePicture {
                capture_time: now,
                picture: Arc::new(page.picture),
                is_scene_change: true,
                content_id: Some(content_id),
            });
        } else {
            self.send_placeholder(Some(content_id));
        }
    }

    /// Sends the deck's placeholder as a keyframe. `content_id` is `None` if it is on the screen already.
    pub(super) fn send_placeholder(&mut self, content_id: Option<String>) {
        let time = self.clock.read_time();
        let deck = self.inputs.deck.as_ref();
        let keyframe = deck.and_then(|deck| deck.placeholder.as_ref()?.keyframe.clone());
        let capture = Capture {
            time,
            frame: keyframe.map(|data| InputFrame {
                capture_time: time,
                rtp_timestamp: WireTime::from(time).0,
                is_scene_change: content_id.is_some(),
                content_class: Some(ContentClass::Still),
                data,
                ..InputFrame::default()
            }),
            change: content_id,
            ..Capture::default()
        };
        self.submit_capture(self.inputs.get_producer(SCREEN), &capture);
    }
}
