//! Detects packets that were already accepted, in bounded memory.

use std::collections::BTreeMap;

use lectern_types::GrantId;

use crate::{Header, PacketKind};

/// The least number of recently used keys that a [`RecentMap`] retains.
const GENERATION_CAPACITY: usize = 8192;

/// The accepted sequence numbers of each stream, and the released grants.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplayFilter {
    /// Separate from `holder_windows`, so that thousands of claims cannot evict a holder.
    claim_windows: RecentMap<(GrantId, PacketKind), SequenceWindow>,
    holder_windows: RecentMap<(GrantId, PacketKind), SequenceWindow>,
    released_grants: RecentMap<GrantId, ()>,
}

impl ReplayFilter {
    /// Records an authenticated packet and returns whether it is new.
    pub(crate) fn accept_packet(&mut self, header: &Header) -> bool {
        let windows = match header.kind {
            PacketKind::Claim => &mut self.claim_windows,
            _ => &mut self.holder_windows,
        };
        windows
            .get_or_default((header.grant, header.kind))
            .insert(header.sequence)
    }

    pub(crate) fn is_released(&self, grant: GrantId) -> bool {
        self.released_grants.contains_key(&grant)
    }

    pub(crate) fn release_grant(&mut self, grant: GrantId) {
        self.released_grants.get_or_default(grant);
    }
}

/// The highest sequence number seen and the 127 before it. Older numbers count as seen.
#[derive(Clone, Copy, Debug, Default)]
struct SequenceWindow {
    highest: u64,
    seen_bits: u128,
}

impl SequenceWindow {
    fn insert(&mut self, sequence: u64) -> bool {
        let distance = sequence.abs_diff(self.highest).min(u128::BITS.into()) as u32;
        if sequence > self.highest {
            *self = Self {
                highest: sequence,
                seen_bits: self.seen_bits.unbounded_shl(distance) | 1,
            };
            return true;
        }
        let unseen_bit = 1u128.unbounded_shl(distance) & !self.seen_bits;
        self.seen_bits |= unseen_bit;
        unseen_bit != 0
    }
}

/// A map of two generations. When the current one is full, the previous one is dropped.
#[derive(Clone, Debug)]
struct RecentMap<K, V> {
    current: BTreeMap<K, V>,
    previous: BTreeMap<K, V>,
}

impl<K, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self {
            current: BTreeMap::new(),
            previous: BTreeMap::new(),
        }
    }
}

impl<K: Ord, V: Default> RecentMap<K, V> {
    fn contains_key(&self, key: &K) -> bool {
        self.current.contains_key(key) || self.previous.contains_key(key)
    }

    fn get_or_default(&mut self, key: K) -> &mut V {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current
            .entry(key)
            .or_insert_with_key(|key| self.previous.remove(key).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_accepts_each_recent_sequence_once() {
        let mut window = SequenceWindow::default();
        let results = [0, 0, 5, 3, 3, 1 << 39, (1 << 39) - 127, (1 << 39) - 128, 4]
            .map(|sequence| window.insert(sequence));
        assert_eq!(
            results,
            [true, false, true, true, false, true, true, false, false]
        );
    }

    #[test]
    fn map_is_bounded_and_retains_keys_in_use() {
        let mut map = RecentMap::<usize, usize>::default();
        for key in 1..=10 * GENERATION_CAPACITY {
            map.get_or_default(key);
            *map.get_or_default(0) += 1;
        }
        assert_eq!(*map.get_or_default(0), 10 * GENERATION_CAPACITY);
        assert!(map.current.len() + map.previous.len() <= 2 * GENERATION_CAPACITY);
    }
}
