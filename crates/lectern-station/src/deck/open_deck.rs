//! The state of the deck that is open.

use std::path::PathBuf;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lectern_deck::{Canceller, DeckSource, RenderedPage, Renderer};
use lectern_types::{EncodedPage, LocalTime, PictureSize};
use serde::{Deserialize, Serialize};

use super::fingerprint::Fingerprint;
use super::store::{DeckDirectory, PdfSnapshot, SavedPosition};
use crate::StationError;
use crate::disk::StateDirectory;
use crate::input::PushedScreen;

/// The most problems of one deck that are listed.
const MAX_PROBLEM_COUNT: usize = 5;

/// What a deck is made from, and how it is shown.
#[derive(Clone)]
pub(crate) struct DeckSpec {
    /// A PDF file or a directory of images.
    pub path: PathBuf,
    pub name: String,
    pub bounds: PictureSize,
    /// The time after which a page turns by itself.
    pub slide_interval: Option<Duration>,
    /// Whether pages go through the live screen's encoder instead of being sent ahead.
    pub is_live: bool,
    pub origin: DeckOrigin,
    /// Holds an upload's files, and the position that a restart restores.
    pub directory: Option<Arc<DeckDirectory>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DeckOrigin {
    /// `--screen-input`.
    Configuration,
    /// `PUT /api/screen`, whose settings last until the station stops.
    Settings,
    Upload,
}

/// What is known about a page that has been rendered.
#[derive(Clone, Default)]
pub(crate) struct PageRecord {
    /// `None` if the page cannot be shown.
    pub content_id: Option<String>,
    pub problem: Option<String>,
}

/// A rendered page, and its keyframes unless the deck is live.
pub(crate) type PreparedPage = (RenderedPage, Option<EncodedPage>);

/// The time of a page turn, and the index of its page.
pub(crate) type Turn = (LocalTime, usize);

/// The picture that is on the screen in place of a page that is being rendered.
pub(crate) struct Placeholder {
    pub page_index: usize,
    /// `None` if the deck is live.
    pub keyframe: Option<Bytes>,
}

pub(crate) struct OpenDeck {
    pub id: u64,
    pub spec: DeckSpec,
    pub source: DeckSource,
    /// That of the files from which the deck was opened.
    pub fingerprint: Fingerprint,
    pub pages: Vec<Option<PageRecord>>,
    pub page_index: usize,
    /// The page of the last turn. It is beyond `page_index` while the files lack it.
    pub chosen_index: usize,
    /// The time of the turn to `page_index`, until that page is shown.
    pub pending_turn_time: Option<LocalTime>,
    /// The turn whose page is being prepared, until a page is shown. It is shown even if a later turn
    /// is pending, so that the screen follows turns that are faster than the renderer.
    pub preparing_turn: Option<Turn>,
    /// The page on which the renderer of turns works, and the means to stop it.
    pub rendering_index: Option<usize>,
    pub canceller: Canceller,
    /// The same for the renderer of the pages ahead.
    pub ahead_index: Option<usize>,
    pub ahead_canceller: Canceller,
    /// The time of the first turn since the screen last changed.
    pub stale_time: Option<LocalTime>,
    pub placeholder: Option<Placeholder>,
    /// The page that was on air last. It stays, or returns, if the current one fails.
    pub shown_index: Option<usize>,
    /// When the next page is due, if the deck is on air and advances by itself.
    pub next_turn_time: Option<LocalTime>,
    /// The screen rate for which pages are encoded.
    pub screen_kbps: u32,
    pub max_page_bytes: usize,
    /// Describes files that are left out, or a file that has changed and no longer opens.
    pub warning: Option<String>,
    /// Whether this upload replaced the screen's origin on air, and the screen has been requested since.
    pub is_interrupting: bool,
    /// Of a live deck: the encoder's source, and a page that is ready for it.
    pub live_screen: PushedScreen,
    pub live_page: Option<(usize, RenderedPage)>,
    /// For thumbnails and for larger previews, so that neither waits for the other.
    pub preview_renderers: Arc<[Mutex<Renderer>; 2]>,
    /// The deck's threads end when these are dropped.
    pub wakers: Vec<SyncSender<()>>,
}

impl OpenDeck {
    pub fn wake_threads(&self) {
        for waker in &self.wakers {
            _ = waker.try_send(());
        }
    }

    /// Continues where `old_deck`, an earlier version of this deck, is now.
    pub fn copy_position(&mut self, old_deck: &Self) {
        self.chosen_index = old_deck.chosen_index;
        self.page_index = self.chosen_index.min(self.pages.len() - 1);
        self.spec.slide_interval = old_deck.spec.slide_interval;
        self.spec.directory = old_deck.spec.directory.clone();
        self.is_interrupting = old_deck.is_interrupting;
    }

    /// Starts to save the position, if a restart restores this deck. It does not wait for the disk.
    pub fn save_position(
        &mut self,
        state: &StateDirectory,
        covered_page: Option<(PathBuf, usize)>,
    ) {
        let spec = &mut self.spec;
        if spec.origin == DeckOrigin::Settings {
            return;
        }
        let write_time = self.fingerprint.first().and_then(|(_, _, time)| *time);
        let snapshot = (!self.source.is_directory()).then(|| PdfSnapshot {
            source: self.source.clone(),
            write_time: write_time.unwrap_or_else(SystemTime::now),
        });
        let directory = spec.directory.clone();
        match directory.map_or_else(|| DeckDirectory::new(state).map(Arc::new), Ok) {
            Ok(directory) => spec.directory.insert(directory).save_position(
                SavedPosition {
                    station: state.get_station_id().into(),
                    aliases: state.list_aliases(),
                    path: spec.path.clone(),
                    covered_page,
                    name: spec.name.clone(),
                    page_index: self.page_index,
                    shown_index: self.shown_index,
                    is_uploaded: spec.origin == DeckOrigin::Upload,
                },
                snapshot,
            ),
            Err(error) => {
                self.warning = Some(format!("a restart would lose the current page: {error:#}"))
            }
        }
    }

    pub fn has_failed(&self, page_index: usize) -> bool {
        self.pages[page_index]
            .as_ref()
            .is_some_and(|record| record.content_id.is_none())
    }

    pub fn has_live_page(&self, page_index: usize) -> bool {
        self.live_page
            .as_ref()
            .is_some_and(|(index, _)| *index == page_index)
    }

    /// Returns the pending turn: to the current page or, if it has failed, to the last one shown.
    pub fn find_pending_turn(&self) -> Option<Turn> {
        let mut indices = [Some(self.page_index), self.shown_index]
            .into_iter()
            .flatten();
        self.pending_turn_time
            .zip(indices.find(|&index| !self.has_failed(index)))
    }

    /// Has the current page shown again as of `time`, and no page of an earlier turn.
    pub fn restart_turn(&mut self, time: LocalTime) {
        (self.pending_turn_time, self.preparing_turn) = (Some(time), None);
        (self.stale_time, self.placeholder) = (Some(time), None);
        self.wake_threads();
    }

    /// Converts `page`, counted from 1, to an index.
    pub fn find_page_index(&self, page: usize) -> Result<usize, StationError> {
        let page_count = self.pages.len();
        page.checked_sub(1)
            .filter(|&index| index < page_count)
            .ok_or_else(|| {
                StationError::from_cause(format!(
                    "there is no page {page}: the deck has pages 1 to {page_count}"
                ))
            })
    }

    /// Lists the warning and the first problems of pages, starting at the current one.
    pub fn list_problems(&self) -> Vec<String> {
        let (earlier_pages, later_pages) = self.pages.split_at(self.page_index);
        let records = later_pages.iter().chain(earlier_pages).flatten();
        let problems = records.filter_map(|record| record.problem.as_ref());
        let problems = self.warning.iter().chain(problems);
        problems
            .take(MAX_PROBLEM_COUNT)
            .map(|text| self.spec.hide_upload_path(text))
            .collect()
    }

    pub fn format_id(&self) -> String {
        format!("{:016x}", self.id)
    }

    pub fn get_view(&self, is_replaced_by_capture: bool) -> DeckView {
        let is_uploaded = self.spec.origin == DeckOrigin::Upload;
        let upload_directory = self.spec.directory.as_ref().filter(|_| is_uploaded);
        DeckView {
            id: self.format_id(),
            is_replaced_by_capture,
            name: self.spec.name.clone(),
            page: self.page_index + 1,
            page_count: self.pages.len(),
            prepared_page_count: self.pages.iter().flatten().count(),
            placeholder_page: (self.placeholder.as_ref())
                .map(|placeholder| placeholder.page_index + 1),
            is_uploaded,
            upload_id: upload_directory.map(|directory| directory.get_id()),
            is_advancing: self.spec.slide_interval.is_some(),
            problems: self.list_problems(),
        }
    }
}

impl DeckSpec {
    /// Shortens the paths of uploaded images in `message` to the names that the user knows.
    pub fn hide_upload_path(&self, message: &str) -> String {
        match self.origin {
            DeckOrigin::Upload => message
                .replace(&format!("{}/", self.path.display()), "")
                .replace(
                    &format!("the slide directory {:?}", self.path),
                    "the upload",
                ),
            _ => message.to_owned(),
        }
    }
}

/// The station's own deck.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeckView {
    /// Changes whenever a deck is opened or its file changes.
    pub id: String,
    /// The name of the file or the directory.
    pub name: String,
    /// The current page, counted from 1.
    pub page: usize,
    /// The number of pages.
    pub page_count: usize,
    /// The number of pages that have been rendered.
    pub prepared_page_count: usize,
    /// The page, counted from 1, for which a placeholder is on air because it is still being rendered.
    pub placeholder_page: Option<usize>,
    /// Whether a client uploaded the deck, as opposed to naming a path.
    pub is_uploaded: bool,
    /// Identifies an upload. Unlike `id`, it outlasts a restart.
    pub upload_id: Option<String>,
    /// Whether the pages turn by themselves.
    pub is_advancing: bool,
    /// Whether a client's shared screen is sent in place of the deck.
    pub is_replaced_by_capture: bool,
    /// Files and pages that cannot be shown, or not in full.
    pub problems: Vec<String>,
}
