//! The title of the seminar, which outlives the presenter that set it.

use std::sync::Arc;

use lectern_types::SeminarId;
use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_wire::state::{EndedTitle, Item, ItemKind, TitleOffer, TitleOrder};

use crate::collector::Announcement;

/// The earlier titles that a station remembers, so that a stale presenter does not bring one back.
const MAX_REPLACED_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Title {
    pub text: Arc<str>,
    /// The checksums of the earlier titles, also of earlier seminars, oldest first.
    pub replaced_checksums: Vec<u32>,
    /// The rank of the newest title, also of an earlier seminar.
    pub rank: u32,
    /// Whether `text` is empty because a user deleted the title.
    pub is_deleted: bool,
    /// Whether `text` is empty after a release that is known to have left no speaker. A deletion may precede that.
    pub is_cleared: bool,
    /// Whether `text` is from a file of release 0.4.0, so that `rank` is a time at which it was shown.
    pub is_migrated: bool,
    /// The last title whose seminar a user ended, until a presenter enters it again.
    pub ended_title: Option<EndedTitle>,
    /// Whether this station had seen `text` replaced, and adopted it only because it had no title.
    is_outdated: bool,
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
    pub(crate) fn enter_title(&mut self, own_title: Arc<str>, unix_time_s: u32) {
        let rank = self.rank.saturating_add(1).max(unix_time_s);
        self.replace_text(own_title.clone(), rank);
        (self.applied_own_title, self.is_new) = (Some(own_title), true);
    }

    /// Applies the own `description` once, and returns the title to announce beside that.
    pub(crate) fn update_as_presenter(&mut self, description: &str, unix_time_s: u32) -> Arc<str> {
        (self.stale_checksum, self.is_migrated) = (None, false);
        let own_title = extract_title(description);
        if !description.is_empty()
            && self.applied_own_title.replace(own_title.clone()).as_ref() != Some(&own_title)
            && own_title != self.text
            && self.superseded_own_title.as_ref() != Some(&own_title)
        {
            self.enter_title(own_title.clone(), unix_time_s);
        }
        match own_title == self.text {
            true => Arc::default(),
            false => self.text.clone(),
        }
    }

    /// Returns the title of a seminar that is over, and starts the next without one.
    pub(crate) fn take_text(&mut self) -> Arc<str> {
        (self.applied_own_title, self.superseded_own_title) = (None, None);
        (self.is_new, self.is_deleted, self.stale_checksum) = (false, false, None);
        self.is_cleared = false;
        self.clear_text()
    }

    /// Records that a user has ended the seminar with `seminar_ids`.
    pub(crate) fn record_end(&mut self, seminar_ids: impl Iterator<Item = SeminarId>) {
        if !self.text.is_empty() {
            self.ended_title = Some(EndedTitle {
                seminar_ids: seminar_ids.collect(),
                checksum: TitleOffer::compute_checksum(&self.text),
                rank: self.rank,
            });
        }
    }

    /// Deletes the presenter's `title` if a station that missed the end of its seminar has returned it.
    fn delete_ended_title(&mut self, title: &str, announcement: &Announcement, may_offer: bool) {
        let directives = &announcement.summary.directives;
        let Some(ended) = (self.ended_title.as_ref()).filter(|ended| {
            !directives.is_ended && ended.checksum == TitleOffer::compute_checksum(title)
        }) else {
            return;
        };
        let is_inherited = announcement.summary.has_item[ItemKind::Title as usize];
        let is_returned = is_inherited
            && !directives.is_title_new
            && (directives.title_order).is_some_and(|order| order.rank <= ended.rank);
        let is_continued = directives.seminar.is_some_and(|tag| {
            (ended.seminar_ids.iter()).any(|&id| id == tag.id || Some(id) == tag.continued_id)
        });
        if !is_returned {
            self.ended_title = None;
        } else if is_continued && may_offer && (self.text.is_empty() || *self.text == *title) {
            self.replace_text(Arc::default(), ended.rank.saturating_add(1));
        }
    }

    /// Clears the title at a release that is known to have left no speaker.
    pub(crate) fn confirm_clearing(&mut self) {
        self.clear_text();
        self.is_cleared = self.rank > 0;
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

    /// Returns what a presenter announces beside the title.
    pub(crate) fn get_order(&self) -> Option<TitleOrder> {
        (self.is_known() || self.is_cleared).then(|| TitleOrder {
            is_cleared: self.is_cleared && !self.is_deleted,
            rank: self.rank,
            checksum_bits: TitleOrder::compute_checksum_bits(&self.text),
        })
    }

    /// Returns whether there is a title, or a user has deleted it.
    pub(crate) fn is_known(&self) -> bool {
        !self.text.is_empty() || self.is_deleted
    }

    /// Adopts the title of another station that presents, unless the own one is newer. Only a station
    /// that `may_offer` keeps a rank above the presenter's, because no presenter would correct any other.
    pub(crate) fn follow_presenter(&mut self, announcement: &Announcement, may_offer: bool) {
        self.stale_checksum = None;
        let Some(title) = find_title(announcement) else {
            return;
        };
        let directives = &announcement.summary.directives;
        let order = directives.title_order;
        // A clearing has the rank of the title's entry, which precedes any time at which that was shown.
        let is_migrated = self.is_migrated;
        if order.is_some_and(|order| order.is_cleared && (order.rank >= self.rank || is_migrated)) {
            self.clear_text();
        }
        self.delete_ended_title(&title, announcement, may_offer);
        if title != self.text {
            let checksum = TitleOffer::compute_checksum(&title);
            // A presenter that never heard its predecessor may give its own title a low rank.
            let is_inherited =
                announcement.summary.has_item[ItemKind::Title as usize] || title.is_empty();
            let is_stale = order.map_or(title.is_empty(), |order| {
                order.rank < self.rank && is_inherited
                    || order.rank <= self.rank && self.replaced_checksums.contains(&checksum)
            });
            // After a release, a deletion no longer overrides a presenter's own description.
            let has_precedence = self.is_known()
                && (is_inherited || !self.is_cleared)
                && (title.is_empty() || !self.is_outdated);
            if is_stale && has_precedence && !directives.is_title_new {
                self.stale_checksum = Some(checksum);
                return;
            }
            let is_outdated = is_stale
                && is_inherited
                && !directives.is_title_new
                && self.replaced_checksums.contains(&checksum);
            self.replace_text(title, order.map_or(0, |order| order.rank));
            self.is_outdated = is_outdated;
        }
        if let Some(order) = order {
            self.rank = (self.rank * u32::from(may_offer)).max(order.rank);
            self.is_deleted |= self.text.is_empty() && !order.is_cleared;
            self.is_cleared = order.is_cleared && !self.is_deleted;
            self.is_migrated = false;
        }
    }

    /// Returns the title if the presenter has an older one or none.
    pub(crate) fn get_offer(&self) -> Option<TitleOffer> {
        let replaced_checksum = self.stale_checksum?;
        Some(TitleOffer {
            replaced_checksum,
            title: self.text.clone(),
            rank: self.rank,
            has_seen_replacement: self.replaced_checksums.contains(&replaced_checksum),
        })
    }

    /// Adopts an offered title unless the own one is known to be newer. Only the presenter calls this.
    pub(crate) fn apply_offer(&mut self, offer: &TitleOffer) {
        if self.is_new || offer.replaced_checksum != TitleOffer::compute_checksum(&self.text) {
            return;
        }
        let checksum = TitleOffer::compute_checksum(&offer.title);
        let is_changed_back = offer.has_seen_replacement && offer.rank > self.rank;
        if self.is_known() && self.replaced_checksums.contains(&checksum) && !is_changed_back {
            // The flag would also override a third station's title that is newer than both.
            self.rank = self.rank.max(offer.rank.saturating_add(1));
        } else {
            self.replace_text(offer.title.clone(), offer.rank);
        }
    }

    /// Sets `text`, which ranks above any title that it replaces and at least at `min_rank`.
    fn replace_text(&mut self, text: Arc<str>, min_rank: u32) {
        let had_title = self.is_known() || self.is_cleared || self.cleared_checksum.is_some();
        let is_replacement = had_title && self.text != text;
        self.rank = (self.rank.saturating_add(is_replacement.into())).max(min_rank);
        (self.is_deleted, self.is_cleared, self.is_migrated) = (text.is_empty(), false, false);
        self.is_outdated = false;
        let old_text = std::mem::replace(&mut self.text, text);
        let [old_checksum, new_checksum] =
            [&old_text, &self.text].map(|text| TitleOffer::compute_checksum(text));
        let checksums = &mut self.replaced_checksums;
        checksums.extend(self.cleared_checksum.take());
        checksums.extend((!old_text.is_empty()).then_some(old_checksum));
        checksums.retain(|&checksum| checksum != new_checksum);
        checksums.drain(..checksums.len().saturating_sub(MAX_REPLACED_COUNT));
    }
}

/// Returns the title that the presenter's summary describes, or `None` until it has arrived.
fn find_title(announcement: &Announcement) -> Option<Arc<str>> {
    let directives = &announcement.summary.directives;
    let title = find_title_item(announcement);
    let expected_bits = directives
        .title_order
        .map_or(0, |order| order.checksum_bits);
    (title.into_iter().chain([Arc::default()]))
        .find(|title| TitleOrder::compute_checksum_bits(title) == expected_bits)
}

/// Returns the presenter's inherited title or, without one, the first line of its description.
fn find_title_item(announcement: &Announcement) -> Option<Arc<str>> {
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
