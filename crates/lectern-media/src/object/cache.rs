//! Collects the symbols of objects, and keeps the complete ones until they are evicted.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lectern_fec::{BlockDecoder, get_source_symbol_count};
use lectern_wire::media::{ObjectHeader, ObjectId};

/// An upper bound of the memory that an entry needs besides its symbols.
const ENTRY_OVERHEAD_BYTES: usize = 1024;
/// The same for a symbol in a decoder, besides its content and its coefficients.
const SYMBOL_OVERHEAD_BYTES: usize = 256;

#[derive(Debug)]
enum Content {
    Partial {
        decoder: Box<BlockDecoder>,
        symbol_bytes: usize,
    },
    Complete(Vec<u8>),
}

#[derive(Debug)]
struct Entry {
    content: Content,
    /// The most memory that `content` can take.
    reserved_bytes: usize,
    /// The cache's `symbol_count` at the object's first symbol.
    admission_index: u64,
    /// The same at its newest urgent symbol, or 0.
    urgency_index: u64,
}

/// The objects of one grant. Its owner bounds the memory with [`Self::evict_object`].
#[derive(Debug, Default)]
pub(crate) struct ObjectCache {
    entries: BTreeMap<ObjectId, Entry>,
    reserved_bytes: usize,
    symbol_count: u64,
}

impl ObjectCache {
    /// Returns the most memory that the objects can take, complete or not.
    #[inline]
    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Returns a complete object.
    pub fn get_object(&self, id: ObjectId) -> Option<&[u8]> {
        match &self.entries.get(&id)?.content {
            Content::Complete(object) => Some(object),
            Content::Partial { .. } => None,
        }
    }

    /// Records the urgency that `header` states.
    pub fn record_header(&mut self, header: &ObjectHeader) {
        self.symbol_count += 1;
        if header.is_urgent
            && let Some(entry) = self.entries.get_mut(&header.id)
        {
            entry.urgency_index = self.symbol_count;
        }
    }

    /// Adds a symbol, and returns whether it completed its object.
    pub fn add_symbol(&mut self, header: &ObjectHeader, symbol: &[u8]) -> bool {
        // A sender that changes its symbol length starts a new code.
        let is_new = self.entries.get(&header.id).is_none_or(|entry| {
            matches!(entry.content, Content::Partial { symbol_bytes, .. } if symbol_bytes != symbol.len())
        });
        if is_new {
            self.admit_object(header, symbol.len());
        }
        let Some(entry) = self.entries.get_mut(&header.id) else {
            return false;
        };
        let Content::Partial { decoder, .. } = &mut entry.content else {
            return false;
        };
        let Some(object) = decoder.add_symbol(header.symbol_number.into(), symbol) else {
            return false;
        };
        self.reserved_bytes -= entry.reserved_bytes;
        entry.reserved_bytes = object.capacity() + ENTRY_OVERHEAD_BYTES;
        self.reserved_bytes += entry.reserved_bytes;
        entry.content = Content::Complete(object);
        true
    }

    /// Removes the object that was urgent longest ago. Of those that never were, it removes the
    /// newest: a carousel that exceeds the cache would otherwise displace every object in turn.
    pub fn evict_object(&mut self) {
        let entries = self.entries.iter();
        let victim =
            entries.min_by_key(|(_, entry)| (entry.urgency_index, Reverse(entry.admission_index)));
        if let Some((&id, _)) = victim {
            self.remove_object(id);
        }
    }

    /// Removes the objects whose IDs are below `end`.
    pub fn remove_objects_before(&mut self, end: ObjectId) {
        while let Some((&id, _)) = self.entries.range(..end).next() {
            self.remove_object(id);
        }
    }

    fn remove_object(&mut self, id: ObjectId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.reserved_bytes -= entry.reserved_bytes;
        }
    }

    fn admit_object(&mut self, header: &ObjectHeader, symbol_bytes: usize) {
        let Some(decoder) = BlockDecoder::new(header.object_bytes, symbol_bytes) else {
            return;
        };
        self.remove_object(header.id);
        let source_count = get_source_symbol_count(header.object_bytes, symbol_bytes);
        // A row of coefficients may have twice the capacity that it needs.
        let row_bytes = symbol_bytes + 2 * source_count + SYMBOL_OVERHEAD_BYTES;
        let entry = Entry {
            content: Content::Partial {
                decoder: Box::new(decoder),
                symbol_bytes,
            },
            reserved_bytes: source_count * row_bytes + ENTRY_OVERHEAD_BYTES,
            admission_index: self.symbol_count,
            urgency_index: u64::from(header.is_urgent) * self.symbol_count,
        };
        self.reserved_bytes += entry.reserved_bytes;
        self.entries.insert(header.id, entry);
    }
}
