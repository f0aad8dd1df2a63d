//! Detects packets that were already accepted, in bounded memory.

use std::collections::BTreeMap;

use lectern_types::GrantId;
use lectern_types::limits::SLOT_COUNT;

use crate::{Header, PacketKind};

/// The least number of recently used keys that a [`RecentMap`] retains.
const GENERATION_CAPACITY: usize = 8192;
/// The cache has an entry for each kind that a holder sends.
const CACHED_KIND_COUNT: usize = 6;

/// The accepted sequence numbers of each stream, and the released grants.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplayFilter {
    /// The streams in use, by slot and kind. Their windows replace those in `holder_windows`.
    cached_streams: [[Option<CachedStream>; CACHED_KIND_COUNT]; SLOT_COUNT],
    /// Separate from `holder_windows`, so that thousands of claims cannot evict a holder.
    claim_windows: RecentMap<(GrantId, PacketKind), SequenceWindow>,
    holder_windows: RecentMap<(GrantId, PacketKind), SequenceWindow>,
    released_grants: RecentMap<GrantId, ()>,
}

#[derive(Clone, Copy, Debug)]
struct CachedStream {
    key: (GrantId, PacketKind),
    window: SequenceWindow,
    is_released: bool,
}

impl ReplayFilter {
    /// Records an authenticated packet and returns whether it is new. Of a released grant, only
    /// the release itself can be.
    pub(crate) fn accept_packet(&mut self, header: &Header, is_release: bool) -> bool {
        let key = (header.grant, header.kind);
        let (is_released, window) = if header.kind == PacketKind::Claim {
            let is_released = self.released_grants.contains_key(&header.grant);
            (is_released, self.claim_windows.get_or_default(key))
        } else {
            let stream = self.load_stream(key);
            (stream.is_released, &mut stream.window)
        };
        (is_release || !is_released) && window.insert(header.sequence)
    }

    fn load_stream(&mut self, key @ (grant, kind): (GrantId, PacketKind)) -> &mut CachedStream {
        let entry = &mut self.cached_streams[grant.slot.index()][kind.index() % CACHED_KIND_COUNT];
        if let Some(evicted) = entry.take_if(|stream| stream.key != key) {
            *self.holder_windows.get_or_default(evicted.key) = evicted.window;
        }
        entry.get_or_insert_with(|| CachedStream {
            key,
            window: *self.holder_windows.get_or_default(key),
            is_released: self.released_grants.contains_key(&grant),
        })
    }

    pub(crate) fn release_grant(&mut self, grant: GrantId) {
        self.released_grants.get_or_default(grant);
        for stream in self.cached_streams[grant.slot.index()].iter_mut().flatten() {
            stream.is_released |= stream.key.0 == grant;
        }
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
    fn streams_that_share_a_cache_entry_keep_their_windows_and_releases() {
        let mut filter = ReplayFilter::default();
        let create_header = |nonce, sequence| Header {
            kind: PacketKind::Audio,
            grant: GrantId {
                slot: lectern_types::Slot::ALL[0],
                nonce,
            },
            source_id: lectern_types::SourceId(0),
            sequence,
            send_time: Default::default(),
        };
        let accept_packets = |filter: &mut ReplayFilter, packets: [(u64, u64); 4]| {
            packets.map(|(nonce, sequence)| {
                filter.accept_packet(&create_header(nonce, sequence), false)
            })
        };
        let results = accept_packets(&mut filter, [(1, 5), (2, 5), (1, 5), (2, 5)]);
        assert_eq!(results, [true, true, false, false]);
        filter.release_grant(create_header(2, 0).grant);
        let results = accept_packets(&mut filter, [(2, 6), (1, 6), (2, 7), (1, 7)]);
        assert_eq!(results, [false, true, false, true]);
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
