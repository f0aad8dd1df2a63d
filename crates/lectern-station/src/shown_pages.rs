//! The pages of speakers' decks that have been on air, so that a viewer can go back to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorView, GrantId, LocalTime, OutputFrame, PagePosition, Slot, SlotState};
use serde::{Deserialize, Serialize};

use crate::deck::DeckRevision;
use crate::presenter_loss::{LOST_SILENCE_MS, RETURN_TIMEOUT};

/// The memory for all slots. With the protocol's cache of pages it stays within 64 MiB.
const MAX_BYTES: usize = 12 << 20;
/// JavaScript reads integers below this exactly.
const MAX_VIEW_ID: u64 = 1 << 53;

/// The deck of one slot's holder, as far as this station has output it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownDeckView {
    /// Changes with the holder and with its deck.
    pub id: u64,
    /// The page on air, counted from 1, unless the holder shows something else now.
    pub page: Option<usize>,
    /// The number of pages in the deck.
    pub page_count: usize,
    /// The pages that can be viewed again, in ascending order.
    pub shown_pages: Vec<usize>,
}

struct ShownDeck {
    id: u64,
    /// Taken from the first of the decks that this one continues. A page may keep it beyond this process.
    view_id: u64,
    revision: Option<DeckRevision>,
    grant: GrantId,
    holder_name: Option<Arc<str>>,
    /// Whether the holder was silent for so long that its process may have ended.
    is_holder_lost: bool,
    /// The page that was shown first.
    first_index: usize,
    position: PagePosition,
    is_on_air: bool,
    keyframes: BTreeMap<usize, Bytes>,
    /// The pages whose keyframes come from before the holder's restart.
    inherited_indices: BTreeSet<usize>,
}

impl ShownDeck {
    fn count_bytes(&self) -> usize {
        self.keyframes.values().map(Bytes::len).sum()
    }

    /// Returns whether this deck is `earlier` after a restart of its holder.
    ///
    /// Without a revision, three signs decide. Another deck can share one of them, as a revised deck
    /// shares its title page, so two are required.
    fn is_continuation_of(&self, earlier: &Self) -> bool {
        if self.revision.is_some() && earlier.revision.is_some() {
            return self.revision == earlier.revision;
        }
        let index = self.first_index;
        let is_same_picture = self.keyframes.get(&index) == earlier.keyframes.get(&index);
        let signs = [earlier.is_holder_lost, index > 0, is_same_picture];
        self.holder_name.is_some()
            && self.holder_name == earlier.holder_name
            && self.position.page_count == earlier.position.page_count
            && signs.into_iter().filter(|&is_present| is_present).count() >= 2
    }
}

#[derive(Default)]
pub(crate) struct ShownPages {
    decks: [Option<ShownDeck>; SLOT_COUNT],
    /// The last deck of each recent holder, oldest first, with the time at which it ended.
    ended_decks: Vec<(ShownDeck, LocalTime)>,
    deck_count: u64,
}

impl ShownPages {
    /// Records an output screen `frame`, which shows the page at `position` if it has one.
    pub fn record_frame(&mut self, frame: &OutputFrame, position: Option<PagePosition>) {
        let slot_index = frame.grant.slot.index();
        let ended_deck = self.decks[slot_index].take_if(|deck| {
            deck.grant != frame.grant
                || position.is_some_and(|position| position.deck_id != deck.position.deck_id)
        });
        self.keep_ended_deck(frame.capture_time, ended_deck);
        let deck = &mut self.decks[slot_index];
        let Some(position) = position else {
            return deck.iter_mut().for_each(|deck| deck.is_on_air = false);
        };
        self.deck_count += u64::from(deck.is_none());
        let deck = deck.get_or_insert(ShownDeck {
            id: self.deck_count,
            view_id: (frame.grant.nonce ^ u64::from(position.deck_id) << 16)
                .wrapping_add(self.deck_count)
                % MAX_VIEW_ID,
            revision: DeckRevision::read_label(&frame.data),
            grant: frame.grant,
            holder_name: None,
            is_holder_lost: false,
            first_index: position.page_index,
            position,
            is_on_air: true,
            keyframes: BTreeMap::new(),
            inherited_indices: BTreeSet::new(),
        });
        (deck.position, deck.is_on_air) = (position, true);
        // The larger of two frames of a page is the full one, and the other is its preview.
        let keyframe = deck.keyframes.entry(position.page_index).or_default();
        if deck.inherited_indices.remove(&position.page_index) || frame.data.len() > keyframe.len()
        {
            *keyframe = frame.data.clone();
        }
        self.restore_pages();
        self.evict_pages();
    }

    fn keep_ended_deck(&mut self, now: LocalTime, deck: Option<ShownDeck>) {
        if let Some(deck) = deck.filter(|deck| deck.keyframes.len() > 1) {
            self.ended_decks
                .retain(|(earlier, _)| earlier.holder_name != deck.holder_name);
            self.ended_decks.push((deck, now));
        }
    }

    /// Gives each deck the pages that its holder showed before a restart.
    fn restore_pages(&mut self) {
        for deck in self.decks.iter_mut().flatten() {
            let earlier = self
                .ended_decks
                .extract_if(.., |(earlier, _)| deck.is_continuation_of(earlier))
                .next();
            if let Some((mut earlier, _)) = earlier {
                earlier
                    .keyframes
                    .retain(|index, _| !deck.keyframes.contains_key(index));
                deck.inherited_indices = earlier.keyframes.keys().copied().collect();
                deck.keyframes.append(&mut earlier.keyframes);
                deck.view_id = earlier.view_id;
            }
        }
    }

    fn count_bytes(&self) -> usize {
        let ended_decks = self.ended_decks.iter().map(|(deck, _)| deck);
        let decks = self.decks.iter().flatten().chain(ended_decks);
        decks.map(ShownDeck::count_bytes).sum()
    }

    /// Removes ended decks, and then the pages farthest from the position in the largest deck, down to [`MAX_BYTES`].
    fn evict_pages(&mut self) {
        while self.count_bytes() > MAX_BYTES && !self.ended_decks.is_empty() {
            self.ended_decks.remove(0);
        }
        while self.count_bytes() > MAX_BYTES
            && let Some(deck) = self
                .decks
                .iter_mut()
                .flatten()
                .max_by_key(|deck| deck.count_bytes())
            && let Some(&index) = deck
                .keyframes
                .keys()
                .max_by_key(|index| index.abs_diff(deck.position.page_index))
        {
            deck.keyframes.remove(&index);
        }
    }

    /// Ends the deck of each grant that has ended.
    pub fn handle_floor_change(&mut self, now: LocalTime, floor: &FloorView) {
        for (index, slot) in floor.slots.iter().enumerate() {
            let ended_deck = self.decks[index].take_if(|deck| match slot {
                SlotState::Held(holder) => holder.grant != deck.grant,
                SlotState::Free => true,
                SlotState::Unknown => false,
            });
            self.keep_ended_deck(now, ended_deck);
        }
    }

    /// Follows the holders in `floor`, whose silences must be current, at least once a second.
    pub fn record_floor(&mut self, now: LocalTime, floor: &FloorView) {
        for (index, slot) in floor.slots.iter().enumerate() {
            if let (Some(deck), SlotState::Held(holder)) = (&mut self.decks[index], slot)
                && holder.grant == deck.grant
            {
                deck.holder_name = Some(holder.name.clone());
                deck.is_holder_lost = floor.silence_ms[index] >= LOST_SILENCE_MS;
            }
        }
        // A holder can return in another slot before this station knows its old one to be free.
        for index in 0..SLOT_COUNT {
            let has_successor = self.decks[index].as_ref().is_some_and(|deck| {
                let mut others = self.decks.iter().flatten();
                deck.is_holder_lost
                    && others.any(|other| other.id > deck.id && other.is_continuation_of(deck))
            });
            let ended_deck = self.decks[index].take_if(|_| has_successor);
            self.keep_ended_deck(now, ended_deck);
        }
        self.ended_decks
            .retain(|&(_, end_time)| now - end_time < RETURN_TIMEOUT);
        self.restore_pages();
    }

    pub fn get_views(&self) -> [Option<ShownDeckView>; SLOT_COUNT] {
        self.decks.each_ref().map(|deck| {
            deck.as_ref().map(|deck| ShownDeckView {
                id: deck.view_id,
                page: deck.is_on_air.then_some(deck.position.page_index + 1),
                page_count: deck.position.page_count,
                shown_pages: deck.keyframes.keys().map(|index| index + 1).collect(),
            })
        })
    }

    /// Returns the keyframe of `page`, counted from 1, if it has been on air.
    pub fn get_keyframe(&self, slot: Slot, page: usize) -> Option<Bytes> {
        let deck = self.decks[slot.index()].as_ref()?;
        deck.keyframes.get(&page.checked_sub(1)?).cloned()
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{Holder, MediaKind};

    use super::*;

    /// Has `holder` show `pages` of a deck, as pairs of index and picture, and then be silent.
    fn show_pages(
        shown: &mut ShownPages,
        holder: &Holder,
        deck_id: u32,
        pages: &[(usize, &'static str)],
        silence_ms: u32,
    ) {
        let mut floor = FloorView {
            silence_ms: [silence_ms; SLOT_COUNT],
            ..FloorView::default()
        };
        floor.slots[holder.grant.slot.index()] = SlotState::Held(holder.clone());
        let now = LocalTime::default();
        shown.handle_floor_change(now, &floor);
        for &(page_index, picture) in pages {
            let frame = OutputFrame {
                grant: holder.grant,
                kind: MediaKind::Screen,
                index: Default::default(),
                capture_time: now,
                rtp_timestamp: 0,
                reference_distance: 0,
                scene: Default::default(),
                data: picture.into(),
                codec: Default::default(),
            };
            shown.record_frame(
                &frame,
                Some(PagePosition {
                    deck_id,
                    page_index,
                    page_count: 9,
                }),
            );
        }
        shown.record_floor(now, &floor);
    }

    #[test]
    fn decks_of_two_grants_have_different_ids_in_two_processes() {
        let get_id = |nonce| {
            let (mut shown, slot) = (ShownPages::default(), Slot::ALL[0]);
            let holder = Holder {
                grant: GrantId { slot, nonce },
                name: "Namur".into(),
            };
            show_pages(&mut shown, &holder, 0, &[(0, "a")], 0);
            shown.get_views()[0].clone().unwrap().id
        };
        assert_ne!(get_id(100), get_id(200));
    }

    #[test]
    fn returning_holder_keeps_its_pages_and_another_deck_does_not_get_them() {
        let create_holder = |name: &str, slot_index: usize, nonce| Holder {
            grant: GrantId {
                slot: Slot::ALL[slot_index],
                nonce,
            },
            name: name.into(),
        };
        for (slot_index, nonce) in [(0, 1), (0, 2), (1, 2)] {
            for (name, silence_ms, page, expected) in [
                ("Namur", 0, (2, "c"), &[1, 2, 3][..]),
                ("Namur", 5000, (3, "d"), &[1, 2, 3, 4]),
                ("Namur", 5000, (0, "a"), &[1, 2, 3]),
                ("Namur", 0, (0, "a"), &[1]),
                ("Namur", 0, (2, "x"), &[3]),
                ("Namur", 5000, (0, "x"), &[1]),
                ("Mons", 5000, (2, "c"), &[3]),
            ] {
                let mut shown = ShownPages::default();
                let pages = [(0, "a"), (1, "b"), (2, "c")];
                show_pages(
                    &mut shown,
                    &create_holder("Namur", 0, 1),
                    1,
                    &pages,
                    silence_ms,
                );
                if nonce == 2 && silence_ms == 0 {
                    let mut released = FloorView::default();
                    released.slots[0] = SlotState::Free;
                    shown.handle_floor_change(LocalTime::default(), &released);
                }
                show_pages(
                    &mut shown,
                    &create_holder(name, slot_index, nonce),
                    2,
                    &[page],
                    0,
                );
                let view = shown.get_views()[slot_index].clone().unwrap();
                assert_eq!(view.shown_pages, expected, "{name} {silence_ms} {page:?}");
            }
        }
    }
}
