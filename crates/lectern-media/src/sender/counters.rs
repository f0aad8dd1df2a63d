//! The counters from which a later process continues a grant's streams.

use lectern_fec::STREAM_COUNT;
use lectern_types::{FrameIndex, MediaKind, PagePosition, SceneId};
use serde::{Deserialize, Serialize};

use super::MediaSender;
use super::stream::StreamQueue;

/// What the screen shows, as far as two processes can compare it. Their deck IDs always differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ScreenIdentity {
    Live,
    Page { index: usize, count: usize },
}

impl From<Option<PagePosition>> for ScreenIdentity {
    fn from(position: Option<PagePosition>) -> Self {
        position.map_or(Self::Live, |position| Self::Page {
            index: position.page_index,
            count: position.page_count,
        })
    }
}

/// Every number that receivers expect to advance within one grant's media, other than object IDs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MediaCounters {
    next_indices: [FrameIndex; MediaKind::ALL.len()],
    next_sequences: [u64; STREAM_COUNT],
    repair_seed: u16,
    scene: SceneId,
    screen: ScreenIdentity,
    log_epoch: u16,
}

impl MediaSender {
    /// Returns the counters after every frame and packet so far.
    pub fn get_counters(&self) -> MediaCounters {
        MediaCounters {
            next_indices: self.next_indices,
            next_sequences: self.streams.each_ref().map(|stream| stream.next_sequence),
            repair_seed: self.repair_seed,
            scene: self.scene,
            screen: (self.restored_screen).unwrap_or(self.pages.get_position().into()),
            log_epoch: self.log.epoch,
        }
    }

    /// Makes a new sender continue the streams of an earlier process.
    pub fn restore_counters(&mut self, counters: MediaCounters) {
        self.next_indices = counters.next_indices;
        self.streams = counters.next_sequences.map(StreamQueue::new);
        self.repair_seed = counters.repair_seed;
        self.scene = counters.scene;
        self.restored_screen = Some(counters.screen);
        self.log.epoch = counters.log_epoch.wrapping_add(1);
    }

    /// Sets the scene of the next screen frame, which shows `page` if it is one, and returns whether
    /// that changed it. A screen that returns after a restart keeps its scene, and so its focus areas.
    pub(super) fn update_scene(&mut self, is_change: bool, page: Option<PagePosition>) -> bool {
        let is_change =
            (self.restored_screen.take()).map_or(is_change, |screen| screen != page.into());
        self.scene.0 = self.scene.0.wrapping_add(is_change.into());
        is_change
    }
}
