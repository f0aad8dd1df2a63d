//! The title of the seminar, which outlives the presenter that set it.

use std::sync::Arc;

use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_wire::state::{Item, ItemKind};

use crate::collector::Announcement;

/// Returns the title that the presenter's `announcement` carries, or `None` until it has arrived.
///
/// It is the first line of the presenter's description or, without one, its inherited title.
pub(crate) fn find_title(announcement: &Announcement) -> Option<Arc<str>> {
    let Some(kind) = [ItemKind::Description, ItemKind::Title]
        .into_iter()
        .find(|&kind| announcement.summary.has_item[kind as usize])
    else {
        return Some(Arc::default());
    };
    match announcement.get_item(kind)? {
        Item::Description(text) | Item::Title(text) => Some(extract_title(text)),
        _ => None,
    }
}

/// Returns the first line of `description`, truncated to [`MAX_TITLE_BYTES`].
pub(crate) fn extract_title(description: &str) -> Arc<str> {
    let prefix = &description[..description.floor_char_boundary(MAX_TITLE_BYTES)];
    prefix.lines().next().unwrap_or_default().into()
}
