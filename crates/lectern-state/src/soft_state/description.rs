//! The own description, and the title of the seminar.

use std::sync::Arc;

use lectern_types::limits::MAX_DESCRIPTION_BYTES;
use lectern_types::{CommandError, LocalTime};
use lectern_wire::state::{Item, ItemKind};

use super::SoftState;
use crate::collector::Announcement;
use crate::expiry::MAX_DETECTION_DELAY;
use crate::title::extract_title;

impl SoftState {
    /// Replaces the own session description.
    pub fn set_description(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        lectern_types::check_text_length("the description", &text, MAX_DESCRIPTION_BYTES)?;
        if self.is_presenter() {
            let unix_time_s = self.convert_to_unix_time(now);
            self.seminar
                .title
                .enter_title(extract_title(&text), unix_time_s);
        }
        (
            self.seminar.title.superseded_own_title,
            self.has_entered_description,
        ) = (None, true);
        self.announcer
            .set_items(now, [Item::Description(text.into())]);
        self.update_derived_state(now);
        Ok(())
    }

    /// Sets the description that was stored at `store_time`, unless the user or a newer file has set one since.
    pub(super) fn restore_description(
        &mut self,
        now: LocalTime,
        text: Arc<str>,
        store_time: LocalTime,
    ) {
        // A wall clock that is behind dates every file at `now`.
        if self.has_entered_description
            || (self.description_store_time)
                .is_some_and(|time| time >= store_time || store_time >= now)
        {
            return;
        }
        self.description_store_time = Some(store_time);
        // The title of a checkpoint is newer than that of an old disk.
        if self.resumed_role.is_some() {
            let title = &mut self.seminar.title;
            title.superseded_own_title =
                Some(extract_title(&text)).filter(|own| *own != title.text);
        }
        self.announcer.set_items(now, [Item::Description(text)]);
    }

    /// A presenter without a description of its own goes on announcing its predecessor's title.
    pub(super) fn update_title(&mut self, now: LocalTime) {
        let is_abandoned = self.expiry_timers.is_role_released || self.seminar.is_over;
        // The channel also looks idle until a restarted presenter has resumed its grant.
        let is_idle = match self.resumed_role.is_some() && self.first_presenter_time.is_none() {
            true => now - self.last_presenter_time >= MAX_DETECTION_DELAY,
            false => self.is_channel_idle(),
        };
        if is_abandoned && is_idle {
            self.seminar.title.clear_text();
        }
        let description = get_description(self.announcer.announcement());
        let unix_time_s = self.convert_to_unix_time(now);
        let inherited_title = (self.is_presenter()).then(|| {
            self.seminar
                .title
                .update_as_presenter(&description, unix_time_s)
        });
        self.announcer
            .set_items(now, [Item::Title(inherited_title.unwrap_or_default())]);
    }
}

pub(super) fn get_description(announcement: &Announcement) -> Arc<str> {
    match announcement.get_item(ItemKind::Description) {
        Some(Item::Description(text)) => text.clone(),
        _ => Arc::default(),
    }
}
