//! The commands that open, turn and close decks.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use lectern_types::MediaKind;

use super::open_deck::{DeckOrigin, DeckView};
use super::store::{DeckDirectory, list_recent_directories};
use super::upload::DeckUpload;
use crate::shared::Shared;
use crate::{ScreenUpdate, StationError, StationHandle, lock_mutex};

/// A preview up to this width is a thumbnail.
const MAX_THUMBNAIL_WIDTH: u32 = 480;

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
        let state = self.0.state_directory.clone();
        self.0.state_directory.start_upload(move || {
            list_recent_directories(&state);
            let directory = DeckDirectory::new(&state)?;
            directory.create()?;
            Ok(DeckUpload::new(directory, state.get_monitor().clone()))
        })
    }

    /// Makes `upload` the screen, at page 1, and adds the screen to a floor request. It blocks.
    ///
    /// It changes nothing if `is_cancelled` returns `true` once the files have been checked.
    pub fn open_upload(
        &self,
        upload: DeckUpload,
        is_cancelled: impl FnOnce() -> bool,
    ) -> Result<DeckView, StationError> {
        self.0
            .open_upload(upload, is_cancelled)
            .map_err(StationError::from_cause)
    }

    /// Closes an uploaded deck. The screen stays on air only if the deck interrupted it. It blocks.
    pub fn close_upload(&self) -> Result<(), StationError> {
        let (selection, upload) = self.0.access_driver(|driver| {
            let selection = self.0.decks.start_selection();
            let upload = driver.close_upload();
            self.0.decks.discard_unrestored_deck();
            if upload.is_some() {
                _ = self.0.decks.apply_selection(selection);
            }
            (selection, upload)
        });
        if upload.map(drop).is_some() {
            self.0
                .report_screen_result(self.0.start_settings_deck(selection));
            self.0.state_directory.get_monitor().wait_for_operations();
        }
        Ok(())
    }

    /// Changes the screen's content. A deck is checked before anything changes. It blocks.
    pub fn set_screen(&self, update: ScreenUpdate) -> Result<(), StationError> {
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
        lock_mutex(&renderers[usize::from(bounds.width > MAX_THUMBNAIL_WIDTH)])
            .render_jpeg(index, bounds)
            .map_err(StationError::from_cause)
    }
}

impl Shared {
    fn open_upload(
        self: &Arc<Self>,
        upload: DeckUpload,
        is_cancelled: impl FnOnce() -> bool,
    ) -> Result<DeckView> {
        let selection = self.decks.start_selection();
        let (directory, path, name) = upload.finish()?;
        let deck = self.load_deck(self.create_upload_spec(directory.into(), path, name), 0)?;
        ensure!(!is_cancelled(), "the upload was cancelled");
        let (view, mut deck) = (deck.get_view(false), Some(deck));
        self.access_driver(|driver| {
            (self.decks.apply_selection(selection)).map(|()| deck = driver.open_upload(deck.take()))
        })?;
        self.state_directory.get_monitor().wait_for_operations();
        Ok(view)
    }

    fn update_screen(self: &Arc<Self>, update: ScreenUpdate) -> Result<()> {
        if update.screen.is_some() {
            let selection = self.decks.start_selection();
            let settings = self.lock_driver().inputs.screen_settings.clone();
            return self.select_content(
                selection,
                update.apply_to(settings)?,
                DeckOrigin::Settings,
            );
        }
        while !self.reconfigure_content(&update)? {}
        Ok(())
    }

    /// Applies `update` to the current content. Returns `false` if that was replaced in the meantime.
    fn reconfigure_content(self: &Arc<Self>, update: &ScreenUpdate) -> Result<bool> {
        let (old_settings, old_deck) = {
            let inputs = &self.lock_driver().inputs;
            let deck = inputs
                .deck
                .as_ref()
                .map(|deck| (deck.id, deck.spec.clone()));
            (inputs.screen_settings.clone(), deck)
        };
        let (old_id, spec) = old_deck.unzip();
        let settings = update.apply_to(old_settings.clone())?;
        let mut deck = None;
        if let Some(mut spec) = spec {
            (spec.bounds, spec.is_live) = (settings.size, settings.is_live);
            deck = Some(self.load_deck(spec, 0)?);
        }
        let slide_interval = update.slide_s.map(|_| settings.validate()).transpose()?;
        self.access_driver(|driver| {
            let inputs = &driver.inputs;
            if inputs.deck.as_ref().map(|deck| deck.id) != old_id
                || inputs.screen_settings != old_settings
            {
                return Ok(false);
            }
            if let Some((deck, old_deck)) = deck.as_mut().zip(inputs.deck.as_ref()) {
                deck.copy_position(old_deck);
                deck.spec.slide_interval = slide_interval.or(deck.spec.slide_interval);
            }
            let clip = (inputs.ingests.iter())
                .find(|input| input.media.contains(MediaKind::Screen))
                .map(|input| input.location.clone());
            driver.set_screen_settings(settings, clip, &mut deck)?;
            Ok(true)
        })
    }
}
