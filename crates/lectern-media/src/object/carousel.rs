//! Sends a set of objects in cycles, with new symbols in every cycle.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lectern_fec::{encode_block_symbol, get_source_symbol_count};
use lectern_wire::media::{ObjectHeader, ObjectId};

use crate::loss_model::LossModel;

/// The objects whose symbols alternate, so that a fade takes only a few of each.
const INTERLEAVING_DEPTH: usize = 8;
/// Symbols per pass beyond those for random loss: what a fade takes of one interleaved object.
const FADE_SYMBOL_COUNT: usize = 2;

#[derive(Debug)]
struct SentObject {
    data: Bytes,
    /// First passes are in this order.
    rank: usize,
    /// Symbols sent so far, by the carousel or on request.
    sent_count: usize,
    /// The carousel's `pass_count` after the object's newest pass began, or 0.
    pass_index: u64,
}

/// Gives each object one *pass* per cycle: enough symbols for a station that has none.
#[derive(Debug)]
pub(crate) struct Carousel {
    objects: BTreeMap<ObjectId, SentObject>,
    symbol_bytes: usize,
    /// The passes in progress, and the symbols that each has left.
    passes: VecDeque<(ObjectId, usize)>,
    pass_count: u64,
    /// The `pass_count` before the current cycle.
    cycle_start: u64,
    /// Whether the newest pass is not its object's first. New objects go first, so none is left then.
    pub is_repeating: bool,
}

impl Carousel {
    pub fn new(symbol_bytes: usize) -> Self {
        Self {
            objects: BTreeMap::new(),
            symbol_bytes,
            passes: VecDeque::new(),
            pass_count: 0,
            cycle_start: 0,
            is_repeating: false,
        }
    }

    /// Replaces the objects, given most urgent first. One that stays keeps its progress.
    pub fn set_objects<'a>(&mut self, objects: impl Iterator<Item = (ObjectId, &'a Bytes)>) {
        let objects = objects.enumerate().map(|(rank, (id, data))| {
            let previous = self.objects.get(&id);
            let object = SentObject {
                data: data.clone(),
                rank,
                sent_count: previous.map_or(0, |object| object.sent_count),
                pass_index: previous.map_or(0, |object| object.pass_index),
            };
            (id, object)
        });
        self.objects = objects.collect();
        self.passes.retain(|(id, _)| self.objects.contains_key(id));
    }

    /// Starts all objects again if `symbol_bytes` is new, since the old packets may have been too large.
    /// Returns whether it is new.
    pub fn set_symbol_bytes(&mut self, symbol_bytes: usize) -> bool {
        let is_new = std::mem::replace(&mut self.symbol_bytes, symbol_bytes) != symbol_bytes;
        if is_new {
            self.passes.clear();
            for object in self.objects.values_mut() {
                (object.sent_count, object.pass_index) = (0, 0);
            }
        }
        is_new
    }

    /// Returns the symbols that deliver an object through random loss, or 0 if it is unknown.
    pub fn count_transfer_symbols(&self, id: ObjectId) -> usize {
        let object_bytes = self.objects.get(&id).map_or(0, |object| object.data.len());
        LossModel::default()
            .count_transfer_packets(get_source_symbol_count(object_bytes, self.symbol_bytes))
    }

    /// Returns whether a station that listened all the time very probably has the object.
    pub fn is_delivered(&self, id: ObjectId) -> bool {
        let object = self.objects.get(&id);
        object.is_some_and(|object| object.sent_count >= self.count_transfer_symbols(id))
    }

    /// Returns the object whose turn it is.
    pub fn select_object(&mut self) -> Option<ObjectId> {
        if self.passes.is_empty() && self.find_next_object().is_none() {
            self.cycle_start = self.pass_count;
        }
        while self.passes.len() < INTERLEAVING_DEPTH
            && let Some(id) = self.find_next_object()
        {
            self.pass_count += 1;
            let object = self.objects.get_mut(&id)?;
            self.is_repeating = std::mem::replace(&mut object.pass_index, self.pass_count) > 0;
            let symbol_count = self.count_transfer_symbols(id) + FADE_SYMBOL_COUNT;
            self.passes.push_back((id, symbol_count));
        }
        let (id, symbol_count) = self.passes.pop_front()?;
        if symbol_count > 1 {
            self.passes.push_back((id, symbol_count - 1));
        }
        Some(id)
    }

    /// Returns the next symbol of an object.
    pub fn encode_symbol(
        &mut self,
        id: ObjectId,
        is_urgent: bool,
    ) -> Option<(ObjectHeader, Vec<u8>)> {
        let object = self.objects.get_mut(&id)?;
        let header = ObjectHeader {
            id,
            object_bytes: object.data.len(),
            is_urgent,
            symbol_number: object.sent_count as u16,
        };
        object.sent_count += 1;
        let number = header.symbol_number.into();
        let symbol = encode_block_symbol(&object.data, self.symbol_bytes, number);
        Some((header, symbol))
    }

    /// Returns the object that has waited longest, among those without a pass in this cycle. Of
    /// the new ones, those that have not been sent on request go first.
    fn find_next_object(&self) -> Option<ObjectId> {
        let objects = self.objects.iter();
        let waiting = objects.filter(|(_, object)| object.pass_index <= self.cycle_start);
        let next = waiting
            .min_by_key(|&(&id, object)| (object.pass_index, self.is_delivered(id), object.rank));
        next.map(|(&id, _)| id)
    }
}
