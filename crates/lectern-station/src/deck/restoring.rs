//! Restores the deck from before a restart, also from a state disk that appears later. These calls block.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Result;
use lectern_types::MediaKind;

use super::open_deck::{DeckOrigin, OpenDeck};
use super::service::Selection;
use super::store::{DeckDirectory, SavedPosition, find_saved_deck};
use crate::disk::{StateDirectory, get_file_id, spawn_disk_thread};
use crate::lock_mutex;
use crate::shared::Shared;

const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type SavedDeck = (DeckDirectory, SavedPosition);

impl Shared {
    /// Opens the configured deck, and then what was open before a restart.
    ///
    /// A step whose disk stalls is completed in the background.
    pub fn restore_deck(self: &Arc<Self>) -> Result<()> {
        self.start_settings_deck(Selection::default())?;
        if !self.info.can_transmit {
            return Ok(());
        }
        self.run_until_stalled(self.state_directory.get_monitor(), |shared| {
            let state = shared.state_directory.clone();
            let directory_id = read_directory_id(&state);
            shared.restore_newest_deck(false);
            let shared = Arc::downgrade(shared);
            Ok(spawn_disk_thread(move || {
                watch_state_directory(&shared, &state, directory_id)
            })?)
        })
    }

    /// Starts to save the open deck again if its directory is missing, as after a mount.
    pub fn start_saving_missing_deck(self: &Arc<Self>) {
        let Some(directory) = self.find_deck_directory() else {
            return;
        };
        let (shared, monitor) = (self.clone(), self.state_directory.get_monitor());
        let operation = monitor.start_operation();
        let result = spawn_disk_thread(move || {
            if directory.is_missing() {
                shared.lock_driver().save_position();
            }
            drop(operation);
        });
        if let Err(error) = result {
            tracing::warn!("cannot check the directory of the deck: {error}");
        }
    }

    fn find_deck_directory(&self) -> Option<Arc<DeckDirectory>> {
        self.lock_driver()
            .inputs
            .deck
            .as_ref()?
            .spec
            .directory
            .clone()
    }

    fn restore_newest_deck(self: &Arc<Self>, is_disk_late: bool) {
        let (state, open_directory) = (&self.state_directory, self.find_deck_directory());
        let find_deck = || find_saved_deck(state, open_directory.as_deref());
        if let Some(saved) = state.get_monitor().run_operation(find_deck)
            && let Err(error) = self.restore_saved_deck(saved, is_disk_late)
        {
            self.report_screen_result(Err(
                error.context("cannot restore the deck from before the restart")
            ));
        }
    }

    /// Changes nothing if a user has chosen the screen's content, or sent it, since the start,
    /// or if a newer deck has been restored from another disk. With `is_disk_late`, the deck is never discarded.
    fn restore_saved_deck(
        self: &Arc<Self>,
        (directory, position): SavedDeck,
        is_disk_late: bool,
    ) -> Result<()> {
        let directory = Arc::new(directory);
        let (mut upload, mut result) = (None, Ok(()));
        let mut _displaced_directory = None;
        if position.is_uploaded {
            let spec =
                self.create_upload_spec(directory.clone(), position.path.clone(), position.name);
            result = (self.load_deck(spec, position.page_index)).map(|deck| upload = Some(deck));
        }
        // A later choice may be about a deck from under the mount point, so it discards none of a late disk.
        let leave_unrestored = || {
            if !is_disk_late {
                *lock_mutex(&self.decks.unrestored_directory) = Some(directory.clone());
            }
        };
        self.access_driver(|driver| {
            let is_newer = |deck: &OpenDeck| {
                (deck.spec.directory.as_ref())
                    .is_some_and(|own| !own.is_older(deck.page_index, &directory))
            };
            let has_selection = self.decks.get_applied_selection() != Selection::default();
            if has_selection && !is_disk_late {
                directory.discard();
            } else if has_selection
                || driver.inputs.deck.as_ref().is_some_and(is_newer)
                || driver.inputs.by_kind[MediaKind::Screen as usize].is_captured
                || driver.is_screen_requested()
            {
                // A console repeats its capture and its request after a restart, which is no choice against this deck.
                leave_unrestored();
            } else if upload.is_some() {
                driver.inputs.covered_page = position.covered_page.clone();
                // No user has replaced the open upload, which is from another disk, so it is not discarded.
                _displaced_directory = (driver.inputs.deck.as_mut())
                    .filter(|deck| deck.spec.origin == DeckOrigin::Upload)
                    .and_then(|deck| deck.spec.directory.take());
                upload = driver.replace_deck(upload.take());
            } else if let Some(deck) = &mut driver.inputs.deck
                && deck.spec.path == position.path
            {
                if let Some(older) = deck.spec.directory.replace(directory.clone()) {
                    older.discard();
                }
                deck.spec.slide_interval = None;
                let page_index = position.page_index.min(deck.pages.len() - 1);
                driver.select_page(self.clock.read_time(), page_index);
            } else {
                leave_unrestored();
            }
            if let Some(deck) = &mut driver.inputs.deck
                && (deck.spec.directory.as_ref()).is_some_and(|own| Arc::ptr_eq(own, &directory))
            {
                deck.shown_index = position
                    .shown_index
                    .filter(|&index| index < deck.pages.len());
                deck.wake_threads();
            }
        });
        result
    }
}

/// Identifies the directory at the path of `state`. Fails if it cannot be listed.
fn read_directory_id(state: &StateDirectory) -> io::Result<(u64, u64)> {
    let path = state.get_path()?;
    state.get_monitor().run_operation(|| {
        fs::read_dir(path)?;
        path.metadata().map(get_file_id)
    })
}

/// Looks for a saved deck whenever another directory is at the path of `state`, until the station stops.
fn watch_state_directory(
    shared: &Weak<Shared>,
    state: &StateDirectory,
    first_id: io::Result<(u64, u64)>,
) {
    let mut last_id = first_id.ok();
    while shared.strong_count() > 0 {
        thread::sleep(DISK_CHECK_INTERVAL);
        if let Ok(id) = read_directory_id(state)
            && last_id.replace(id) != Some(id)
            && let Some(shared) = shared.upgrade()
        {
            if shared.lock_driver().is_stopped {
                return;
            }
            shared.restore_newest_deck(true);
            shared.start_saving_missing_deck();
        }
    }
}
