//! Repeats erasure-coded items within a fixed bit rate.

use std::time::Duration;

use lectern_fec::{encode_block_symbol, get_source_symbol_count};
use lectern_types::LocalTime;
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::state::{Item, ItemKind, ItemSymbol, SYMBOL_HEADER_BYTES, StateBody};

/// Repair symbols that each cycle adds to an item. With a 1 s cycle, even a one-symbol item has
/// nine copies within the 3 s bound.
const REPAIR_SYMBOLS_PER_CYCLE: usize = 3;
/// Source symbols per item at which the header cost and the repair cost are about equal.
const PREFERRED_SYMBOL_COUNT: usize = 8;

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

#[derive(Debug)]
struct Entry {
    kind: ItemKind,
    version: u32,
    bytes: Vec<u8>,
    symbol_bytes: usize,
    next_symbol_number: u32,
    due_time: LocalTime,
}

impl Entry {
    fn get_cycle_symbol_count(&self) -> u32 {
        (get_source_symbol_count(self.bytes.len(), self.symbol_bytes) + REPAIR_SYMBOLS_PER_CYCLE)
            as u32
    }

    fn is_in_first_cycle(&self) -> bool {
        self.next_symbol_number < self.get_cycle_symbol_count()
    }

    fn get_packet_duration(&self, rate_kbps: u64) -> Duration {
        let packet_bytes = PACKET_OVERHEAD_BYTES + SYMBOL_HEADER_BYTES + self.symbol_bytes;
        Duration::from_micros((packet_bytes as u64 * 8000).div_ceil(rate_kbps))
    }

    fn encode_next_symbol(&mut self) -> Vec<u8> {
        let number = self.next_symbol_number;
        self.next_symbol_number = number.wrapping_add(1);
        StateBody::Symbol(ItemSymbol {
            kind: self.kind,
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
/// A changed item takes every second packet until it has been sent once.
#[derive(Debug)]
pub(crate) struct Carousel {
    config: CarouselConfig,
    entries: Vec<Entry>,
    versions: [u32; ItemKind::ALL.len()],
    earliest_send_time: LocalTime,
    prefers_changed_item: bool,
}

impl Carousel {
    pub(crate) fn new(config: CarouselConfig, now: LocalTime) -> Self {
        Self {
            config,
            entries: Vec::new(),
            versions: Default::default(),
            earliest_send_time: now,
            prefers_changed_item: true,
        }
    }

    /// Starts the next version of an item. An empty item is not sent.
    pub(crate) fn set_item(&mut self, now: LocalTime, item: &Item) {
        let kind = item.kind();
        let version = self.versions[kind as usize].wrapping_add(1);
        self.versions[kind as usize] = version;
        self.entries.retain(|entry| entry.kind != kind);
        if item.is_empty() {
            return;
        }
        let bytes = item.to_bytes();
        let symbol_limit = bytes
            .len()
            .div_ceil(PREFERRED_SYMBOL_COUNT)
            .clamp(self.config.min_symbol_bytes, self.config.max_symbol_bytes);
        let symbol_bytes = bytes.len().div_ceil(bytes.len().div_ceil(symbol_limit));
        self.entries.push(Entry {
            kind,
            version,
            bytes,
            symbol_bytes,
            next_symbol_number: 0,
            due_time: now,
        });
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
        let entry = self
            .entries
            .iter_mut()
            .filter(|entry| entry.is_in_first_cycle() || entry.due_time <= now)
            .min_by_key(|entry| {
                let is_preferred = self.prefers_changed_item && entry.is_in_first_cycle();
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
        self.earliest_send_time = now + entry.get_packet_duration(self.config.rate_kbps);
        self.prefers_changed_item = !self.prefers_changed_item;
        Some(entry.encode_next_symbol())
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
