//! The own description, whose first line becomes the title of one seminar.

use std::sync::Arc;

use lectern_types::limits::{MAX_DESCRIPTION_BYTES, MAX_TITLE_BYTES};
use lectern_types::{CommandError, LocalTime, check_text_length};
use lectern_wire::state::{Item, ItemKind, Register};

use super::SoftState;
use super::presenting::ExclusiveWrite;
use crate::collector::Announcement;
use crate::seminar::entries::build_title_part;

#[derive(Debug, Default)]
pub(super) struct DescriptionState {
    /// Whether its first line has yet to become the title of a seminar.
    pub is_title_pending: bool,
    /// Whether the user has entered or discarded a description since the start.
    is_entered: bool,
    /// When the file was written from which it was restored.
    write_time: Option<LocalTime>,
}

impl SoftState {
    /// Replaces the own session description.
    pub fn set_description(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        check_text_length("the description", &text, MAX_DESCRIPTION_BYTES)?;
        let is_running = self.role.as_ref().is_some_and(|role| !role.has_ended);
        (
            self.description.is_title_pending,
            self.description.is_entered,
        ) = (!is_running, true);
        if is_running {
            self.write_title(now, extract_title(&text));
        }
        (self.announcer).set_items(now, [Item::Description(text.into())]);
        self.update_derived_state(now);
        Ok(())
    }

    /// Sets the description that was stored at `write_time`, unless the user or a newer file has set one since.
    pub(super) fn restore_description(
        &mut self,
        now: LocalTime,
        (text, is_title_pending): (Arc<str>, bool),
        write_time: LocalTime,
    ) {
        let description = &mut self.description;
        if description.is_entered || description.write_time >= Some(write_time) {
            return;
        }
        description.write_time = Some(write_time);
        // The title of a checkpoint is newer than that of an old disk.
        description.is_title_pending = is_title_pending && self.resumed_role.is_none();
        self.announcer.set_items(now, [Item::Description(text)]);
    }

    /// Makes the first line of the description the title of the presented seminar, unless it has been a title.
    pub(super) fn apply_pending_title(&mut self, now: LocalTime) {
        if !self.get_role_mut().has_ended && std::mem::take(&mut self.description.is_title_pending)
        {
            let description = get_description(self.announcer.announcement());
            if !description.is_empty() {
                self.write_title(now, extract_title(&description));
            }
        }
    }

    fn write_title(&mut self, now: LocalTime, value: Arc<str>) {
        let role = self.get_role_mut();
        role.is_title_reused = false;
        if (role.exclusive_title.as_ref()).is_some_and(|write| write.value.value == value) {
            return;
        }
        let version = self.draw_version(now);
        let title = Register { version, value };
        self.write_part(now, &build_title_part(Some(title.clone())));
        self.get_role_mut().exclusive_title = Some(ExclusiveWrite::new(now, title));
    }
}

pub(super) fn get_description(announcement: &Announcement) -> Arc<str> {
    match announcement.get_item(ItemKind::Description) {
        Some(Item::Description(text)) => text.clone(),
        _ => Arc::default(),
    }
}

/// Returns the first line of `description`, truncated to [`MAX_TITLE_BYTES`].
fn extract_title(description: &str) -> Arc<str> {
    let prefix = &description[..description.floor_char_boundary(MAX_TITLE_BYTES)];
    prefix.lines().next().unwrap_or_default().into()
}
