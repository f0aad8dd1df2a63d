//! Turns the successive values of one item into versions, updates and symbols.

use lectern_fec::{encode_block_symbol, get_source_symbol_count};
use lectern_types::SeminarId;
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::{
    CompactionHint, Item, ItemKind, ItemSymbol, MAX_ITEM_BYTES, SYMBOL_HEADER_BYTES, StateBody,
};

/// Source symbols per item at which the header cost and the repair cost are about equal.
const PREFERRED_SYMBOL_COUNT: usize = 8;
const MIN_SYMBOL_BYTES: usize = 200;
/// Rectangles up to this size are one symbol, so that each packet shows a drag in progress.
const MAX_UNSPLIT_RECTANGLE_BYTES: usize = 772;
/// The repair symbols of a transfer, as a constant plus a divisor of its source symbols.
const MIN_REPAIR_SYMBOL_COUNT: usize = 6;
const REPAIR_SYMBOL_DIVISOR: usize = 8;
/// What appended updates may add to a version, as a constant plus a divisor of its compact size.
const UPDATE_OVERHEAD_BYTES: usize = 2000;
const UPDATE_OVERHEAD_DIVISOR: usize = 8;
/// The copies of a compaction hint, and the symbols between two of them, which outlast a fade.
const HINT_COUNT: usize = 4;
const HINT_SPACING: usize = 3;
/// A hint that saves fewer symbols is not worth its packets.
const MIN_HINTED_SYMBOL_COUNT: usize = 8;

/// Returns the symbols that deliver `source_count` source symbols through 5% loss and a fade.
fn get_transfer_symbol_count(source_count: usize) -> usize {
    source_count + MIN_REPAIR_SYMBOL_COUNT + source_count / REPAIR_SYMBOL_DIVISOR
}

/// Returns the packet bytes to which updates may grow a version that needs only `compact_bytes`.
fn get_growth_limit(compact_bytes: usize) -> usize {
    compact_bytes + compact_bytes / UPDATE_OVERHEAD_DIVISOR + UPDATE_OVERHEAD_BYTES
}

/// One version of a non-empty item: its encoding, and the updates appended to that.
#[derive(Debug)]
pub(crate) struct ItemEncoder {
    /// The value that `bytes` encodes.
    item: Item,
    /// A newer value, which waits for the end of the first transfer.
    pending_item: Option<Item>,
    /// The packet bytes of one cycle of `pending_item`, as a version of its own.
    pending_cycle_bytes: usize,
    version: u32,
    bytes: Vec<u8>,
    symbol_bytes: usize,
    /// The limit of `symbol_bytes` in the next version.
    pub max_symbol_bytes: usize,
    /// The packet bytes of the source symbols of `item` without updates.
    compact_bytes: usize,
    next_source_number: u32,
    /// Never repeats within a version, so that every repair symbol is a new equation.
    next_repair_number: u32,
    /// The symbols left in the first transfer of the version or of its last update.
    first_transfer_symbol_count: usize,
    /// The packets of this version that have been sent.
    sent_packet_count: usize,
    hint: Option<CompactionHint>,
}

impl ItemEncoder {
    pub(crate) fn new(item: Item, version: u32, max_symbol_bytes: usize) -> Self {
        let bytes = item.to_bytes();
        let symbol_limit = match (item.kind(), bytes.len()) {
            (ItemKind::Rectangles, length @ ..=MAX_UNSPLIT_RECTANGLE_BYTES) => {
                length.min(max_symbol_bytes.max(MIN_SYMBOL_BYTES))
            }
            (_, length) => length
                .div_ceil(PREFERRED_SYMBOL_COUNT)
                .min(max_symbol_bytes)
                .max(MIN_SYMBOL_BYTES),
        };
        let source_count = bytes.len().div_ceil(symbol_limit);
        let mut encoder = Self {
            item,
            pending_item: None,
            pending_cycle_bytes: 0,
            version,
            symbol_bytes: bytes.len().div_ceil(source_count),
            max_symbol_bytes,
            bytes,
            compact_bytes: 0,
            next_source_number: 0,
            next_repair_number: 0,
            sent_packet_count: 0,
            hint: None,
            first_transfer_symbol_count: get_transfer_symbol_count(source_count),
        };
        encoder.compact_bytes = encoder.get_source_bytes();
        if encoder.accepts_updates() {
            // A station that misses this transfer may need a third one, so it gets all of the cycle
            // that the second one leaves.
            encoder.first_transfer_symbol_count =
                encoder.get_cycle_symbol_count() - get_transfer_symbol_count(source_count);
        }
        encoder
    }

    pub(crate) fn item(&self) -> &Item {
        &self.item
    }

    pub(crate) fn version(&self) -> u32 {
        self.version
    }

    /// Starts the next version with `item`, unless that would delay receivers of the current one.
    pub(crate) fn set_item(&mut self, item: Item) {
        let next_version = self.build_next_version(item);
        let (remaining_bytes, next_bytes) = (
            self.get_first_transfer_bytes(),
            next_version.get_first_transfer_bytes(),
        );
        // Receivers cannot use a hint that refers to a version that they never completed.
        let is_sooner = match self.hint {
            Some(_) => 2 * next_bytes <= remaining_bytes,
            None => self.sent_packet_count == 0 || next_bytes <= remaining_bytes,
        };
        if !self.accepts_updates() || is_sooner {
            *self = next_version;
        } else {
            self.pending_cycle_bytes = next_version.get_cycle_bytes();
            self.pending_item = Some(next_version.item).filter(|item| *item != self.item);
            self.apply_pending_item();
        }
    }

    /// Returns the size of one packet, headers included.
    pub(crate) fn get_packet_bytes(&self) -> usize {
        PACKET_OVERHEAD_BYTES + SYMBOL_HEADER_BYTES + self.symbol_bytes
    }

    /// Returns the packet bytes that are left in the first transfer of the newest change.
    pub(crate) fn get_first_transfer_bytes(&self) -> usize {
        self.get_packet_bytes() * self.first_transfer_symbol_count
    }

    /// Returns the packet bytes of one cycle.
    pub(crate) fn get_cycle_bytes(&self) -> usize {
        self.get_cycle_symbol_count() * self.get_packet_bytes()
    }

    /// Returns the same for the value that waits for the end of the first transfer, or 0.
    pub(crate) fn get_pending_cycle_bytes(&self) -> usize {
        self.pending_item
            .as_ref()
            .map_or(0, |_| self.pending_cycle_bytes)
    }

    /// Returns whether the first transfer has begun and has not ended.
    pub(crate) fn is_transfer_in_progress(&self) -> bool {
        self.sent_packet_count > 0 && self.first_transfer_symbol_count > 0
    }

    /// Returns the number of consecutive symbols that bring any receiver up to date.
    ///
    /// A question list needs two transfers. A change may wait for a whole first transfer, and a
    /// compaction may discard all but one symbol of a version that has grown to its limit.
    pub(crate) fn get_cycle_symbol_count(&self) -> usize {
        let compact_count = self.compact_bytes.div_ceil(self.get_packet_bytes());
        let transfer_count = get_transfer_symbol_count(compact_count);
        if !self.accepts_updates() {
            return transfer_count;
        }
        let grown_count = get_growth_limit(self.compact_bytes) / self.get_packet_bytes();
        get_transfer_symbol_count(grown_count + compact_count).max(2 * transfer_count)
    }

    /// Returns a copy of the version's hint, if one is due before the next symbol.
    pub(crate) fn poll_hint(&mut self) -> Option<Vec<u8>> {
        let period = HINT_SPACING + 1;
        let is_due = self.sent_packet_count < HINT_COUNT * period
            && self.sent_packet_count.is_multiple_of(period);
        let hint = self.hint.filter(|_| is_due)?;
        self.sent_packet_count += 1;
        Some(StateBody::CompactionHint(hint).to_bytes())
    }

    pub(crate) fn encode_next_symbol(&mut self, seminar_id: Option<SeminarId>) -> Vec<u8> {
        self.sent_packet_count += 1;
        let source_count = self.get_source_count() as u32;
        let number;
        if self.next_source_number < source_count {
            number = self.next_source_number;
            self.next_source_number += 1;
        } else {
            number = self.next_repair_number.max(source_count);
            self.next_repair_number = number.wrapping_add(1);
        }
        let body = StateBody::Symbol(ItemSymbol {
            seminar_id,
            kind: self.item.kind(),
            version: self.version,
            item_bytes: self.bytes.len(),
            number,
            data: &encode_block_symbol(&self.bytes, self.symbol_bytes, number),
        })
        .to_bytes();
        self.first_transfer_symbol_count = self.first_transfer_symbol_count.saturating_sub(1);
        self.apply_pending_item();
        body
    }

    fn get_source_count(&self) -> usize {
        get_source_symbol_count(self.bytes.len(), self.symbol_bytes)
    }

    /// Returns the size of all source symbols with their headers.
    fn get_source_bytes(&self) -> usize {
        self.get_packet_bytes() * self.get_source_count()
    }

    /// A list of one symbol is replaced instead, since a receiver has no partial copy to lose.
    fn accepts_updates(&self) -> bool {
        matches!(
            self.item,
            Item::Queue(_) | Item::Submission(_) | Item::Acknowledgements(_)
        ) && self.get_source_count() > 1
    }

    fn build_next_version(&self, item: Item) -> Self {
        let mut next = Self::new(item, self.version.wrapping_add(1), self.max_symbol_bytes);
        if let (Item::Queue(old_queue), Item::Queue(new_queue)) = (&self.item, &next.item) {
            let hint = CompactionHint::new(next.version, old_queue, new_queue);
            let known_count =
                hint.build_prefix(old_queue).unwrap_or_default().len() / next.symbol_bytes;
            // Repair symbols stand in for the known ones, since they serve every receiver.
            if known_count >= MIN_HINTED_SYMBOL_COUNT {
                (next.hint, next.next_source_number) = (Some(hint), known_count as u32);
            }
        }
        next
    }

    /// After the first transfer, appends the pending change at a symbol boundary. Starts the next
    /// version instead if no update expresses the change, or if that version is much smaller.
    fn apply_pending_item(&mut self) {
        let is_transfer_complete = self.first_transfer_symbol_count == 0;
        let Some(item) = self.pending_item.take_if(|_| is_transfer_complete) else {
            return;
        };
        let compacted = self.build_next_version(item);
        let Some(update) = self.item.encode_update(&compacted.item) else {
            *self = compacted;
            return;
        };
        let update_count = get_source_symbol_count(update.len(), self.symbol_bytes);
        let padded_bytes = self.bytes.len().next_multiple_of(self.symbol_bytes);
        self.bytes.resize(padded_bytes, 0);
        self.bytes.extend(update);
        if self.get_source_bytes() > get_growth_limit(compacted.compact_bytes)
            || self.bytes.len() > MAX_ITEM_BYTES
        {
            *self = compacted;
        } else {
            self.item = compacted.item;
            self.compact_bytes = compacted.compact_bytes;
            self.first_transfer_symbol_count = get_transfer_symbol_count(update_count);
        }
    }
}
