//! The page turns of a deck, which the driver commands like a lecturer.

use lectern_types::{ScreenContent, ScreenSettings};
use serde::{Deserialize, Serialize};

use super::{Refusal, find_video_file};

/// The `slide_s` with which a station turns no page by itself during a run.
const MANUAL_SLIDE_S: f64 = 86_400.0;

/// Returns the settings that a station is given. Its deck's pages are turned by steps instead.
pub(super) fn build_station_settings(settings: &ScreenSettings) -> ScreenSettings {
    let mut settings = settings.clone();
    if is_deck(&settings) {
        settings.slide_s = MANUAL_SLIDE_S;
    }
    settings
}

pub(super) fn is_deck(settings: &ScreenSettings) -> bool {
    matches!(settings.screen, ScreenContent::Directory(_))
        && find_video_file(&settings.screen).is_none()
}

/// The page that a step turns to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PageTarget {
    /// The following page, or the first after the last.
    Next,
    /// The page with this number, counted from 1.
    Number(usize),
}

/// A driver's record of one station's deck. By default there is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeckCursor {
    page_index: usize,
    page_count: usize,
}

impl DeckCursor {
    /// Returns a cursor at the first of `page_count` pages.
    pub fn new(page_count: usize) -> Self {
        Self {
            page_index: 0,
            page_count,
        }
    }

    /// Moves to `target` and returns its index, or `None` if that page is shown already.
    pub fn turn_page(&mut self, target: PageTarget) -> Result<Option<usize>, Refusal> {
        let page_index = match target {
            _ if self.page_count == 0 => return Err(Refusal::NoDeck),
            PageTarget::Next => (self.page_index + 1) % self.page_count,
            PageTarget::Number(number) if (1..=self.page_count).contains(&number) => number - 1,
            PageTarget::Number(_) => return Err(Refusal::NoSuchPage(self.page_count)),
        };
        let previous_index = std::mem::replace(&mut self.page_index, page_index);
        Ok((page_index != previous_index).then_some(page_index))
    }
}
