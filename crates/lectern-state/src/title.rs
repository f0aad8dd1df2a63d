//! The title of the seminar, which outlives the presenter that set it.

use std::sync::Arc;

use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_wire::state::{Item, ItemKind, TitleOffer};

use crate::collector::Announcement;

/// The earlier titles that a station remembers, so that a stale presenter does not bring one back.
const MAX_REPLACED_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Title {
    pub text: Arc<str>,
    /// The checksums of the earlier titles, also of earlier seminars, oldest first.
    pub replaced_checksums: Vec<u32>,
    /// The number of times that a title has replaced another.
    pub revision: u16,
    /// Whether this station changed the title and has presented ever since.
    pub is_new: bool,
    /// The first line of the own description, once it has been applied in this role and seminar.
    applied_own_title: Option<Arc<str>>,
    /// The first line of an own description that is older than `text`.
    pub superseded_own_title: Option<Arc<str>>,
    /// The checksum of the presenter's title, if that is older than `text`.
    stale_checksum: Option<u32>,
    /// The checksum of the title that a release or the end of a seminar has cleared.
    cleared_checksum: Option<u32>,
}

impl Title {
    /// Sets the title that the user has entered as the presenter.
    pub(crate) fn enter_title(&mut self, own_title: Arc<str>) {
        self.replace_text(own_title.clone());
        (self.applied_own_title, self.is_new) = (Some(own_title), true);
    }

    /// Applies the own `description` once, and returns the title to announce beside that.
    pub(crate) fn update_as_presenter(&mut self, description: &str) -> Arc<str> {
        self.stale_checksum = None;
        let own_title = extract_title(description);
        if !description.is_empty()
            && self.applied_own_title.replace(own_title.clone()).as_ref() != Some(&own_title)
            && own_title != self.text
            && self.superseded_own_title.as_ref() != Some(&own_title)
        {
            self.enter_title(own_title.clone());
        }
        match own_title == self.text {
            true => Arc::default(),
            false => self.text.clone(),
        }
    }

    /// Returns the title of a seminar that is over, and starts the next without one.
    pub(crate) fn take_text(&mut self) -> Arc<str> {
        (self.applied_own_title, self.superseded_own_title) = (None, None);
        (self.is_new, self.stale_checksum) = (false, None);
        self.clear_text()
    }

    /// Empties the title and returns it. It counts as replaced once another follows.
    pub(crate) fn clear_text(&mut self) -> Arc<str> {
        if !self.text.is_empty() {
            self.cleared_checksum = Some(TitleOffer::compute_checksum(&self.text));
        }
        std::mem::take(&mut self.text)
    }

    pub(crate) fn handle_role_loss(&mut self) {
        if self.applied_own_title.take().is_some() {
            self.superseded_own_title = None;
        }
        self.is_new = false;
    }

    /// Adopts the title of another station that presents, unless it is empty or has been replaced.
    pub(crate) fn follow_presenter(&mut self, announcement: &Announcement) {
        self.stale_checksum = None;
        let Some(title) = find_title(announcement) else {
            return;
        };
        let directives = &announcement.summary.directives;
        if title == self.text {
            // With the flag, the revision may be that of a title that has yet to arrive.
            if !directives.is_title_new {
                self.revision = self.revision.max(directives.title_revision);
            }
            return;
        }
        let checksum = TitleOffer::compute_checksum(&title);
        // A presenter that never heard its predecessor gives its own title a low revision.
        let is_inherited = announcement.summary.has_item[ItemKind::Title as usize];
        let is_replaced = directives.lineage.is_some()
            && (directives.title_revision < self.revision && is_inherited
                || directives.title_revision <= self.revision
                    && self.replaced_checksums.contains(&checksum));
        if directives.is_title_new || self.text.is_empty() || !title.is_empty() && !is_replaced {
            // The presenter may not know the replaced title, which other stations still have.
            let had_title = !self.text.is_empty() || self.cleared_checksum.is_some();
            self.replace_text(title);
            self.revision = (self.revision * u16::from(had_title)).max(directives.title_revision);
        } else {
            self.stale_checksum = Some(checksum);
        }
    }

    /// Returns the title if the presenter has an older one or none.
    pub(crate) fn get_offer(&self) -> Option<TitleOffer> {
        Some(TitleOffer {
            replaced_checksum: self.stale_checksum?,
            title: self.text.clone(),
            revision: self.revision,
        })
    }

    /// Adopts an offered title unless the own one is known to be newer. Only the presenter calls this.
    pub(crate) fn apply_offer(&mut self, offer: &TitleOffer) {
        if self.is_new || offer.replaced_checksum != TitleOffer::compute_checksum(&self.text) {
            return;
        }
        let checksum = TitleOffer::compute_checksum(&offer.title);
        if !self.text.is_empty() && self.replaced_checksums.contains(&checksum) {
            // The flag would also override a third station's title that is newer than both.
            self.revision = self.revision.max(offer.revision.saturating_add(1));
        } else {
            self.replace_text(offer.title.clone());
            self.revision = self.revision.max(offer.revision);
        }
    }

    fn replace_text(&mut self, text: Arc<str>) {
        let old_text = std::mem::replace(&mut self.text, text);
        let [old_checksum, new_checksum] =
            [&old_text, &self.text].map(|text| TitleOffer::compute_checksum(text));
        let is_replacement = !old_text.is_empty() && old_text != self.text;
        self.revision = self.revision.saturating_add(is_replacement.into());
        let checksums = &mut self.replaced_checksums;
        checksums.extend(self.cleared_checksum.take());
        checksums.extend((!old_text.is_empty()).then_some(old_checksum));
        checksums.retain(|&checksum| checksum != new_checksum);
        checksums.drain(..checksums.len().saturating_sub(MAX_REPLACED_COUNT));
    }
}

/// Returns the title that the presenter's `announcement` carries, or `None` until it has arrived.
///
/// It is the presenter's inherited title or, without one, the first line of its description.
fn find_title(announcement: &Announcement) -> Option<Arc<str>> {
    let Some(kind) = [ItemKind::Title, ItemKind::Description]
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
