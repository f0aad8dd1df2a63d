//! The own description, and the title of the seminar.

use std::sync::Arc;

use lectern_types::limits::MAX_DESCRIPTION_BYTES;
use lectern_types::{CommandError, LocalTime};
use lectern_wire::state::{Item, ItemKind};

use super::SoftState;
use crate::collector::Announcement;
use crate::title::{extract_title, find_title};
use crate::validation::check_limit;

impl SoftState {
    /// Replaces the own session description.
    pub fn set_description(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        check_limit(
            "the description length in bytes",
            text.len(),
            MAX_DESCRIPTION_BYTES,
        )?;
        if self.is_presenter() {
            self.title = extract_title(&text);
        }
        self.announcer
            .set_items(now, [Item::Description(text.into())]);
        self.update_derived_state(now);
        Ok(())
    }

    /// Sets the description from before a restart, unless the user has entered one since.
    pub(super) fn restore_description(&mut self, now: LocalTime, text: Arc<str>) {
        if get_description(self.announcer.announcement()).is_empty() {
            self.announcer.set_items(now, [Item::Description(text)]);
        }
    }

    /// A presenter without a description of its own goes on announcing its predecessor's title.
    ///
    /// `has_seminar_begun` is whether a seminar has just begun after the end of another.
    pub(super) fn update_title(&mut self, now: LocalTime, has_seminar_begun: bool) {
        let is_abandoned = self.expiry_timers.is_role_released || self.seminar.status.is_over;
        if has_seminar_begun || is_abandoned && self.is_channel_idle() {
            self.title = Arc::default();
        }
        let is_inheriting =
            self.is_presenter() && get_description(self.announcer.announcement()).is_empty();
        let inherited_title = is_inheriting.then(|| self.title.clone());
        self.announcer
            .set_items(now, [Item::Title(inherited_title.unwrap_or_default())]);
        let presenter = self.get_presenter_announcement();
        if let Some(title) = presenter.and_then(|(_, announcement)| find_title(announcement)) {
            // The same station under a new grant has no title only because it has lost its disk.
            let is_restarted =
                Option::zip(self.floor.presenter.as_ref(), self.title_author.as_ref())
                    .is_some_and(|(new, old)| new.name == old.name && new.grant != old.grant);
            if !(title.is_empty() && is_restarted) {
                (self.title, self.title_author) = (title, self.floor.presenter.clone());
            }
        }
    }
}

pub(super) fn get_description(announcement: &Announcement) -> Arc<str> {
    match announcement.get_item(ItemKind::Description) {
        Some(Item::Description(text)) => text.clone(),
        _ => Arc::default(),
    }
}
