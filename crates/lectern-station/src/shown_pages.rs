//! The pages of speakers' decks that have been on air, so that a viewer can go back to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorView, GrantId, OutputFrame, PagePosition, Slot, SlotState};
use serde::{Deserialize, Serialize};

/// The memory for all slots. With the protocol's cache of pages it stays within 64 MiB.
const MAX_BYTES: usize = 12 << 20;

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
    grant: GrantId,
    position: PagePosition,
    is_on_air: bool,
    keyframes: BTreeMap<usize, Bytes>,
}

impl ShownDeck {
    fn count_bytes(&self) -> usize {
        self.keyframes.values().map(Bytes::len).sum()
    }
}

#[derive(Default)]
pub(crate) struct ShownPages {
    decks: [Option<ShownDeck>; SLOT_COUNT],
    deck_count: u64,
}

impl ShownPages {
    /// Records an output screen `frame`, which shows the page at `position` if it has one.
    pub fn record_frame(&mut self, frame: &OutputFrame, position: Option<PagePosition>) {
        let deck = &mut self.decks[frame.grant.slot.index()];
        deck.take_if(|deck| {
            deck.grant != frame.grant
                || position.is_some_and(|position| position.deck_id != deck.position.deck_id)
        });
        let Some(position) = position else {
            return deck.iter_mut().for_each(|deck| deck.is_on_air = false);
        };
        self.deck_count += u64::from(deck.is_none());
        let deck = deck.get_or_insert(ShownDeck {
            id: self.deck_count,
            grant: frame.grant,
            position,
            is_on_air: true,
            keyframes: BTreeMap::new(),
        });
        (deck.position, deck.is_on_air) = (position, true);
        // The larger of two frames of a page is the full one, and the other is its preview.
        let keyframe = deck.keyframes.entry(position.page_index).or_default();
        if frame.data.len() > keyframe.len() {
            *keyframe = frame.data.clone();
        }
        self.evict_pages();
    }

    /// Removes the pages farthest from the position in the largest deck, down to [`MAX_BYTES`].
    fn evict_pages(&mut self) {
        while self
            .decks
            .iter()
            .flatten()
            .map(ShownDeck::count_bytes)
            .sum::<usize>()
            > MAX_BYTES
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

    /// Drops the deck of each grant that has ended.
    pub fn handle_floor_change(&mut self, floor: &FloorView) {
        for (deck, slot) in self.decks.iter_mut().zip(&floor.slots) {
            deck.take_if(|deck| match slot {
                SlotState::Held(holder) => holder.grant != deck.grant,
                SlotState::Free => true,
                SlotState::Unknown => false,
            });
        }
    }

    pub fn get_views(&self) -> [Option<ShownDeckView>; SLOT_COUNT] {
        self.decks.each_ref().map(|deck| {
            deck.as_ref().map(|deck| ShownDeckView {
                id: deck.id,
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
