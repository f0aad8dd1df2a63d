//! Opens, restores and closes decks. These calls wait for the disk and for a renderer.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use lectern_deck::{Isolation, Priority, Renderer};
use lectern_types::{MediaKind, ScreenContent, ScreenSettings};

use super::open_deck::{DeckOrigin, DeckSpec, OpenDeck};
use super::store::{DeckDirectory, DeckStore, SavedPosition};
use super::threads::{read_fingerprint, spawn_threads};
use super::{DeckUpload, DeckView};
use crate::input::find_clip;
use crate::shared::Shared;
use crate::{ScreenUpdate, StationError, StationHandle, StationOptions, draw_random_bytes};

/// A preview up to this width is a thumbnail.
const MAX_THUMBNAIL_WIDTH: u32 = 480;

/// What a station needs to open decks.
pub(crate) struct DeckService {
    pub(super) isolation: Isolation,
    store: DeckStore,
    /// Held while a deck is opened, closed or saved, so that these happen one at a time.
    operation_lock: Mutex<()>,
}

impl DeckService {
    pub fn new(options: &StationOptions, isolation: Isolation) -> Self {
        Self {
            isolation,
            store: DeckStore::new(options),
            operation_lock: Mutex::default(),
        }
    }

    pub(super) fn lock_operations(&self) -> MutexGuard<'_, ()> {
        lock_ignoring_poison(&self.operation_lock)
    }
}

impl StationHandle {
    /// Returns the station's own deck, if one is open.
    pub fn get_deck(&self) -> Option<DeckView> {
        let inputs = &self.0.lock_driver().inputs;
        let is_captured = inputs.by_kind[MediaKind::Screen as usize].is_captured;
        Some(inputs.deck.as_ref()?.get_view(is_captured))
    }

    /// Turns to `page`, counted from 1. From then on the deck does not advance by itself.
    pub fn turn_page(&self, page: usize) -> Result<(), StationError> {
        let command_time = self.get_time();
        self.0
            .access_driver(|driver| driver.turn_page(command_time, page))
    }

    /// Starts to receive a deck for [`Self::open_upload`]. It waits for the disk.
    pub fn start_upload(&self) -> Result<DeckUpload, StationError> {
        if !self.0.info.can_transmit {
            return Err(StationError::ReceiveOnly);
        }
        let directory = self.0.decks.store.create_directory();
        Ok(DeckUpload::new(
            directory.map_err(StationError::from_cause)?,
        ))
    }

    /// Makes `upload` the screen, at page 1, and adds the screen to a floor request. It blocks.
    pub fn open_upload(&self, upload: DeckUpload) -> Result<DeckView, StationError> {
        let _guard = self.0.decks.lock_operations();
        let (directory, path, name) = upload.finish().map_err(StationError::from_cause)?;
        let spec = self.0.create_upload_spec(directory, &path, name);
        let deck = self
            .0
            .load_deck(spec, 0)
            .map_err(StationError::from_cause)?;
        let view = deck.get_view(false);
        self.0.replace_deck(Some(deck));
        self.0.access_driver(|driver| driver.put_deck_on_air());
        self.0.save_position();
        Ok(view)
    }

    /// Closes an uploaded deck, so that the screen is again what it was before. It blocks.
    pub fn close_upload(&self) -> Result<(), StationError> {
        let _guard = self.0.decks.lock_operations();
        if !self.get_deck().is_some_and(|deck| deck.is_uploaded) {
            return Ok(());
        }
        let deck = self.0.load_settings_deck(None).unwrap_or_else(|error| {
            tracing::warn!("{error:#}");
            None
        });
        self.0.replace_deck(deck);
        Ok(())
    }

    /// Changes the screen's content. A deck is checked before anything changes. It blocks.
    pub fn set_screen(&self, update: ScreenUpdate) -> Result<(), StationError> {
        let _guard = self.0.decks.lock_operations();
        self.0
            .update_screen(update)
            .map_err(StationError::from_cause)
    }

    /// Renders `page` of the deck `deck_id` as a JPEG image of at most `width` pixels. It blocks.
    pub fn render_preview(
        &self,
        deck_id: Option<&str>,
        page: usize,
        width: Option<u32>,
    ) -> Result<Bytes, StationError> {
        let (renderers, index, bounds) = {
            let driver = self.0.lock_driver();
            let deck = driver.inputs.deck.as_ref();
            let deck = deck.filter(|deck| deck_id.is_none_or(|id| id == deck.format_id()));
            let deck = deck.ok_or(StationError::NoDeck)?;
            let index = deck.find_page_index(page)?;
            if deck.has_failed(index) {
                return Err(StationError::from_cause(format!(
                    "page {page} cannot be shown"
                )));
            }
            (deck.preview_renderers.clone(), index, deck.spec.bounds)
        };
        let factor = width.map_or(1.0, |width| width as f32 / bounds.width as f32);
        let bounds = bounds.scale_by(factor.min(1.0)).to_encodable();
        lock_ignoring_poison(&renderers[usize::from(bounds.width > MAX_THUMBNAIL_WIDTH)])
            .render_jpeg(index, bounds)
            .map_err(StationError::from_cause)
    }
}

impl Shared {
    /// Opens the configured deck, and then what was open before a restart.
    pub fn restore_deck(self: &Arc<Self>) -> Result<()> {
        let _guard = self.decks.lock_operations();
        let saved = self
            .info
            .can_transmit
            .then(|| self.decks.store.find_saved_deck())
            .flatten();
        let (saved_upload, saved_position) = match saved {
            Some(saved) if saved.1.is_uploaded => (Some(saved), None),
            saved => (None, saved),
        };
        if let Some(deck) = self.load_settings_deck(saved_position)? {
            self.replace_deck(Some(deck));
        }
        if let Some((directory, position)) = saved_upload {
            let spec = self.create_upload_spec(directory, &position.path, position.name);
            match self.load_deck(spec, position.page_index) {
                Ok(deck) => self.replace_deck(Some(deck)),
                Err(error) => tracing::warn!("the deck from before the restart is lost: {error:#}"),
            }
        }
        Ok(())
    }

    fn create_upload_spec(&self, directory: DeckDirectory, path: &Path, name: String) -> DeckSpec {
        DeckSpec {
            path: path.to_owned(),
            name,
            bounds: self.lock_driver().inputs.screen_settings.size,
            slide_interval: None,
            is_live: false,
            origin: DeckOrigin::Upload,
            directory: Some(Arc::new(directory)),
        }
    }

    /// Loads the deck that the screen settings name, if any, at the `saved` position if that is its own.
    fn load_settings_deck(
        self: &Arc<Self>,
        saved: Option<(DeckDirectory, SavedPosition)>,
    ) -> Result<Option<OpenDeck>> {
        let settings = self.lock_driver().inputs.screen_settings.clone();
        let Some(mut spec) = create_settings_spec(&settings, DeckOrigin::Configuration)? else {
            return Ok(None);
        };
        let mut page_index = 0;
        if let Some((directory, position)) =
            saved.filter(|(_, position)| position.path == spec.path)
        {
            (spec.directory, spec.slide_interval) = (Some(Arc::new(directory)), None);
            page_index = position.page_index;
        }
        self.load_deck(spec, page_index).map(Some)
    }

    fn update_screen(self: &Arc<Self>, update: ScreenUpdate) -> Result<()> {
        let (settings, current_deck) = {
            let driver = self.lock_driver();
            let deck = driver
                .inputs
                .deck
                .as_ref()
                .filter(|_| update.screen.is_none());
            (
                driver.inputs.screen_settings.clone(),
                deck.map(|deck| (deck.spec.clone(), deck.page_index)),
            )
        };
        let has_interval = update.slide_s.is_some();
        let settings = update.apply_to(settings)?;
        let spec = match current_deck {
            Some(current_deck) => Some(current_deck),
            None => create_settings_spec(&settings, DeckOrigin::Settings)?.map(|spec| (spec, 0)),
        };
        let deck = spec.map(|(mut spec, page_index)| {
            (spec.bounds, spec.is_live) = (settings.size, settings.is_live);
            if has_interval {
                spec.slide_interval = Some(settings.validate()?);
            }
            self.load_deck(spec, page_index)
        });
        let deck = deck.transpose()?;
        let old_deck = self.access_driver(|driver| driver.set_screen_settings(settings, deck))?;
        self.discard_deck(old_deck);
        Ok(())
    }

    /// Checks the deck and starts its threads, which wait until it has replaced the open one.
    pub(super) fn load_deck(
        self: &Arc<Self>,
        spec: DeckSpec,
        page_index: usize,
    ) -> Result<OpenDeck> {
        let fingerprint = read_fingerprint(&spec.path);
        let create_renderer = |priority| Renderer::new(&spec.path, &self.decks.isolation, priority);
        let mut renderer = create_renderer(Priority::Urgent);
        let summary = renderer.read_summary().and_then(|summary| {
            // A damaged image among others leaves the rest of the deck usable.
            if !spec.path.is_dir() || summary.page_count == 1 {
                renderer.render_page(0, spec.bounds)?;
            }
            Ok(summary)
        });
        let summary = summary.map_err(|error| anyhow!(spec.hide_upload_path(&error.to_string())));
        let summary = summary.with_context(|| match spec.origin {
            DeckOrigin::Upload => format!("cannot open {:?}", spec.name),
            _ => format!("cannot open the deck {:?}", spec.path),
        })?;
        let id = u64::from_le_bytes(draw_random_bytes()?);
        Ok(OpenDeck {
            id,
            pages: vec![None; summary.page_count],
            page_index: page_index.min(summary.page_count - 1),
            first_index: page_index,
            pending_turn_time: None,
            preparing_turn: None,
            shown_index: None,
            next_turn_time: None,
            screen_kbps: 0,
            max_page_bytes: 0,
            warning: summary.warning,
            live_screen: Default::default(),
            live_page: None,
            preview_renderers: Arc::new(
                [Priority::Background, Priority::Urgent]
                    .map(create_renderer)
                    .map(Mutex::new),
            ),
            wakers: spawn_threads(self, id, &spec, renderer, fingerprint)
                .context("cannot start the deck's threads")?,
            spec,
        })
    }

    fn replace_deck(&self, deck: Option<OpenDeck>) {
        let old_deck = self.access_driver(|driver| driver.replace_deck(deck));
        self.discard_deck(old_deck);
    }

    /// Removes the files of a deck that has been replaced, unless its successor uses them.
    fn discard_deck(&self, old_deck: Option<OpenDeck>) {
        let get_directory = |deck: Option<&OpenDeck>| deck?.spec.directory.clone();
        let new_directory = get_directory(self.lock_driver().inputs.deck.as_ref());
        if let Some(directory) = get_directory(old_deck.as_ref())
            && new_directory.is_none_or(|new_directory| !Arc::ptr_eq(&directory, &new_directory))
        {
            directory.discard();
        }
    }

    /// Saves the position if a restart restores this deck. The caller holds the operation lock.
    pub(super) fn save_position(&self) {
        let read_position = |deck: &OpenDeck| (deck.spec.clone(), deck.page_index);
        let Some((spec, page_index)) = self.lock_driver().inputs.deck.as_ref().map(read_position)
        else {
            return;
        };
        if spec.origin == DeckOrigin::Settings || spec.slide_interval.is_some() {
            return;
        }
        let position = SavedPosition {
            station: self.decks.store.station.clone(),
            path: spec.path,
            name: spec.name,
            page_index,
            is_uploaded: spec.origin == DeckOrigin::Upload,
        };
        let directory = spec
            .directory
            .map_or_else(|| self.decks.store.create_directory().map(Arc::new), Ok);
        let result =
            directory.and_then(|directory| directory.save_position(&position).map(|()| directory));
        let mut driver = self.lock_driver();
        match (result, &mut driver.inputs.deck) {
            (Ok(directory), Some(deck)) => deck.spec.directory = Some(directory),
            (Err(error), Some(deck)) => {
                deck.warning = Some(format!("a restart would lose the current page: {error:#}"))
            }
            (_, None) => {}
        }
    }
}

/// Describes the deck that `settings` name, if they do. Only a directory advances by itself.
fn create_settings_spec(settings: &ScreenSettings, origin: DeckOrigin) -> Result<Option<DeckSpec>> {
    let path = match &settings.screen {
        ScreenContent::Directory(path) if find_clip(path).is_none() => std::path::absolute(path)?,
        _ => return Ok(None),
    };
    Ok(Some(DeckSpec {
        name: path
            .file_name()
            .unwrap_or(path.as_os_str())
            .to_string_lossy()
            .into(),
        bounds: settings.size,
        slide_interval: path.is_dir().then(|| settings.validate()).transpose()?,
        is_live: settings.is_live,
        origin,
        directory: None,
        path,
    }))
}

fn lock_ignoring_poison<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
