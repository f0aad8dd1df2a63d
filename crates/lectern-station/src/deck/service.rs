//! What a station needs to open decks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use lectern_deck::Isolation;

use super::store::DeckDirectory;
use crate::disk::DiskMonitor;
use crate::{ProblemKind, lock_mutex};

pub(crate) struct DeckService {
    pub(super) isolation: Isolation,
    /// Watches the paths that `--screen-input` and `PUT /api/screen` name.
    pub monitor: DiskMonitor,
    selection_count: AtomicU64,
    applied_selection: Mutex<Selection>,
    /// A saved deck that is not open. A later start can restore it, until a user chooses other content.
    pub(super) unrestored_directory: Mutex<Option<Arc<DeckDirectory>>>,
}

/// A user's command that chooses the screen's content. A later command has a greater value.
///
/// Commands load their files concurrently, so that one on a stalled disk delays no other.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) struct Selection(u64);

impl DeckService {
    pub fn new(isolation: Isolation) -> Self {
        let context = "cannot read the screen's files".into();
        Self {
            isolation,
            monitor: DiskMonitor::new(ProblemKind::ScreenInput, context),
            selection_count: AtomicU64::default(),
            applied_selection: Mutex::default(),
            unrestored_directory: Mutex::default(),
        }
    }

    pub(super) fn start_selection(&self) -> Selection {
        Selection(self.selection_count.fetch_add(1, Ordering::Relaxed) + 1)
    }

    pub(super) fn get_applied_selection(&self) -> Selection {
        *lock_mutex(&self.applied_selection)
    }

    /// Fails if a later selection has been applied. The caller holds the driver's lock.
    pub(super) fn apply_selection(&self, selection: Selection) -> Result<()> {
        let mut applied_selection = lock_mutex(&self.applied_selection);
        ensure!(
            *applied_selection <= selection,
            "a later request has changed the screen"
        );
        *applied_selection = selection;
        if selection != Selection::default() {
            self.discard_unrestored_deck();
        }
        Ok(())
    }

    pub(super) fn discard_unrestored_deck(&self) {
        if let Some(directory) = lock_mutex(&self.unrestored_directory).take() {
            directory.discard();
        }
    }
}
