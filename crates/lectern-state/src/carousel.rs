//! Repeats erasure-coded items within a fixed bit rate.

use std::time::Duration;

use lectern_fec::{encode_block_symbol, get_source_symbol_count};
use lectern_types::LocalTime;
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::{
    Item, ItemKind, ItemSymbol, MAX_ITEM_BYTES, SYMBOL_HEADER_BYTES, StateBody,
};

/// Repair symbols that each cycle adds to an item. With a 1 s cycle, even a one-symbol item has
/// nine copies within the 3 s bound.
const REPAIR_SYMBOLS_PER_CYCLE: usize = 3;
/// Source symbols per item at which the header cost and the repair cost are about equal.
const PREFERRED_SYMBOL_COUNT: usize = 8;
/// Preferred packets take at most one part in this many of the rate, apart from a burst. The rest
/// still delivers the largest description at 4 kB/s.
const PREFERRED_RATE_DIVISOR: u32 = 5;
/// The burst, as the time that its budget takes to refill.
const PREFERRED_BURST_REFILL: Duration = Duration::from_secs(4);
/// What appended updates may add to a cycle, as a divisor of the compact encoding's size plus a
/// constant. A receiver that joins late must still get the item at 4 kB/s.
const UPDATE_OVERHEAD_DIVISOR: usize = 8;
const UPDATE_OVERHEAD_BYTES: usize = 2000;

/// The parameters of one class of items.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CarouselConfig {
    /// The rate limit, headers included. Any second holds at most this plus one packet.
    pub rate_kbps: u64,
    /// The duration of a cycle while the rate limit does not stretch it.
    pub min_cycle: Duration,
    pub min_symbol_bytes: usize,
    pub max_symbol_bytes: usize,
}

/// One version of an item: its encoding, and the updates appended to that.
#[derive(Debug)]
struct Entry {
    /// The value that `bytes` encodes.
    item: Item,
    /// A newer value and its update, which wait for the end of the first cycle.
    pending_update: Option<(Item, Vec<u8>)>,
    version: u32,
    bytes: Vec<u8>,
    symbol_bytes: usize,
    next_source_number: u32,
    /// Never repeats within a version, so that every repair symbol is a new equation.
    next_repair_number: u32,
    /// The symbols left in the first cycle of the version or of its last update.
    first_cycle_symbol_count: u32,
    due_time: LocalTime,
}

impl Entry {
    fn new(config: &CarouselConfig, now: LocalTime, item: Item, version: u32) -> Self {
        let bytes = item.to_bytes();
        let symbol_limit = bytes
            .len()
            .div_ceil(PREFERRED_SYMBOL_COUNT)
            .clamp(config.min_symbol_bytes, config.max_symbol_bytes);
        let mut entry = Self {
            item,
            pending_update: None,
            version,
            symbol_bytes: bytes.len().div_ceil(bytes.len().div_ceil(symbol_limit)),
            bytes,
            next_source_number: 0,
            next_repair_number: 0,
            first_cycle_symbol_count: 0,
            due_time: now,
        };
        entry.first_cycle_symbol_count = entry.get_cycle_symbol_count();
        entry
    }

    fn get_source_count(&self) -> u32 {
        get_source_symbol_count(self.bytes.len(), self.symbol_bytes) as u32
    }

    fn get_cycle_symbol_count(&self) -> u32 {
        self.get_source_count() + REPAIR_SYMBOLS_PER_CYCLE as u32
    }

    fn is_in_first_cycle(&self) -> bool {
        self.first_cycle_symbol_count > 0
    }

    /// Returns whether a new version would discard symbols that receivers can still use.
    fn has_reusable_symbols(&self) -> bool {
        self.next_source_number > 0 && self.get_source_count() > 1
    }

    fn get_packet_bytes(&self) -> usize {
        PACKET_OVERHEAD_BYTES + SYMBOL_HEADER_BYTES + self.symbol_bytes
    }

    /// Returns the size of all source symbols with their headers.
    fn get_transfer_bytes(&self) -> usize {
        self.get_packet_bytes() * self.get_source_count() as usize
    }

    fn get_packet_duration(&self, rate_kbps: u64) -> Duration {
        Duration::from_micros((self.get_packet_bytes() as u64 * 8000).div_ceil(rate_kbps))
    }

    /// After the first cycle, appends the pending update at a symbol boundary. Starts the next
    /// version instead if that is much smaller.
    fn apply_pending_update(&mut self, config: &CarouselConfig, now: LocalTime) {
        let is_first_cycle_complete = !self.is_in_first_cycle();
        let Some((item, update)) = self.pending_update.take_if(|_| is_first_cycle_complete) else {
            return;
        };
        let padded_bytes = self.bytes.len().next_multiple_of(self.symbol_bytes);
        self.bytes.resize(padded_bytes, 0);
        self.bytes.extend(update);
        self.first_cycle_symbol_count = self.get_cycle_symbol_count() - self.next_source_number;
        self.item = item.clone();

        let compacted = Self::new(config, now, item, self.version.wrapping_add(1));
        let compact_bytes = compacted.get_transfer_bytes();
        let limit = compact_bytes + compact_bytes / UPDATE_OVERHEAD_DIVISOR + UPDATE_OVERHEAD_BYTES;
        if self.get_transfer_bytes() > limit || self.bytes.len() > MAX_ITEM_BYTES {
            *self = compacted;
        }
    }

    fn encode_next_symbol(&mut self) -> Vec<u8> {
        let source_count = self.get_source_count();
        let number;
        if self.next_source_number < source_count {
            number = self.next_source_number;
            self.next_source_number += 1;
        } else {
            number = self.next_repair_number.max(source_count);
            self.next_repair_number = number.wrapping_add(1);
        }
        self.first_cycle_symbol_count = self.first_cycle_symbol_count.saturating_sub(1);
        StateBody::Symbol(ItemSymbol {
            kind: self.item.kind(),
            version: self.version,
            item_bytes: self.bytes.len(),
            number,
            data: &encode_block_symbol(&self.bytes, self.symbol_bytes, number),
        })
        .to_bytes()
    }
}

/// Interleaves items in proportion to their sizes, so that any one cycle delivers all of them.
///
/// A changed item takes every second packet, within a budget, until it has been sent once.
#[derive(Debug)]
pub(crate) struct Carousel {
    config: CarouselConfig,
    entries: Vec<Entry>,
    versions: [u32; ItemKind::ALL.len()],
    earliest_send_time: LocalTime,
    prefers_changed_item: bool,
    /// When the budget for preferred packets is full again.
    refill_time: LocalTime,
}

impl Carousel {
    pub(crate) fn new(config: CarouselConfig, now: LocalTime) -> Self {
        Self {
            config,
            entries: Vec::new(),
            versions: Default::default(),
            earliest_send_time: now,
            prefers_changed_item: true,
            refill_time: now,
        }
    }

    /// Appends an update to the current version of an item if it can, and otherwise starts the
    /// next version. An empty item is not sent.
    pub(crate) fn set_item(&mut self, now: LocalTime, item: &Item) {
        let kind = item.kind();
        let version = &mut self.versions[kind as usize];
        let is_same_kind = |entry: &Entry| entry.item.kind() == kind;
        if let Some(entry) = self.entries.iter_mut().find(|entry| is_same_kind(entry)) {
            if entry.has_reusable_symbols()
                && !item.is_empty()
                && let Some(update) = entry.item.encode_update(item)
            {
                entry.pending_update = Some((item.clone(), update));
                entry.apply_pending_update(&self.config, now);
                return;
            }
            // Compaction may have advanced the entry's version.
            *version = entry.version;
        }
        *version = version.wrapping_add(1);
        self.entries.retain(|entry| !is_same_kind(entry));
        if !item.is_empty() {
            self.entries
                .push(Entry::new(&self.config, now, item.clone(), *version));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let get_send_time = |entry: &Entry| {
            if entry.is_in_first_cycle() {
                self.earliest_send_time
            } else {
                entry.due_time.max(self.earliest_send_time)
            }
        };
        self.entries.iter().map(get_send_time).min()
    }

    pub(crate) fn poll_body(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        if self.poll_timeout()? > now {
            return None;
        }
        let cycle = self.get_cycle_duration();
        let has_preference =
            self.prefers_changed_item && self.refill_time < now + PREFERRED_BURST_REFILL;
        let entry = self
            .entries
            .iter_mut()
            .filter(|entry| entry.is_in_first_cycle() || entry.due_time <= now)
            .min_by_key(|entry| {
                let is_preferred = has_preference && entry.is_in_first_cycle();
                (
                    if is_preferred {
                        entry.bytes.len()
                    } else {
                        usize::MAX
                    },
                    entry.due_time,
                )
            })?;
        let symbol_interval = cycle / entry.get_cycle_symbol_count();
        entry.due_time = (entry.due_time + symbol_interval).clamp(now, now + symbol_interval);
        let packet_duration = entry.get_packet_duration(self.config.rate_kbps);
        self.earliest_send_time = now + packet_duration;
        if has_preference && entry.is_in_first_cycle() {
            self.refill_time = self.refill_time.max(now) + packet_duration * PREFERRED_RATE_DIVISOR;
        }
        self.prefers_changed_item = !self.prefers_changed_item;
        let body = entry.encode_next_symbol();
        entry.apply_pending_update(&self.config, now);
        Some(body)
    }

    fn get_cycle_duration(&self) -> Duration {
        let get_duration = |entry: &Entry| {
            entry.get_packet_duration(self.config.rate_kbps) * entry.get_cycle_symbol_count()
        };
        self.entries
            .iter()
            .map(get_duration)
            .sum::<Duration>()
            .max(self.config.min_cycle)
    }
}
