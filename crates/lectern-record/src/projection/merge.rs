//! Merges the three logs of a turn into one sequence, in the order of capture.

use std::io;
use std::ops::Range;

use lectern_types::{FrameIndex, Layer, MediaKind, TurnId};
use lectern_wire::WireTime;
use lectern_wire::lesson::record::{Record, RecordContent};
use rangemap::RangeSet;

use crate::logs::cursor::{Cursor, Entry};
use crate::logs::segments::SegmentFiles;
use crate::logs::{TurnRanges, contains_range};

/// How far a screen frame in the base log may lie behind the audio that was captured with it.
const MAX_ENCODING_TICKS: u32 = 90_000;

/// What may be read of a turn's logs.
pub(crate) struct LogView<'a> {
    pub files: &'a mut SegmentFiles,
    pub held: &'a TurnRanges,
    /// For each log, the offset below which a gap is no longer waited for.
    pub settled_ends: [u64; Layer::ALL.len()],
}

pub(crate) struct Merger {
    cursors: [Cursor; Layer::ALL.len()],
    next_entries: [Option<Entry>; Layer::ALL.len()],
    last_screen_index: Option<FrameIndex>,
}

impl Merger {
    pub(crate) fn new(turn: TurnId) -> Self {
        Self {
            cursors: Layer::ALL.map(|layer| Cursor::new(turn.get_log(layer))),
            next_entries: Default::default(),
            last_screen_index: None,
        }
    }

    /// Returns the next record, unless there is none or a log waits at a gap.
    pub(crate) fn read_entry(
        &mut self,
        logs: &mut LogView<'_>,
    ) -> io::Result<Option<(Layer, Entry)>> {
        for (index, cursor) in self.cursors.iter_mut().enumerate() {
            let (next_entry, held) = (&mut self.next_entries[index], &logs.held[index]);
            if next_entry.is_none() {
                *next_entry = cursor.read_entry(logs.files, held, logs.settled_ends[index])?;
                if next_entry.is_none() && cursor.is_at_gap(held) {
                    return Ok(None);
                }
            }
        }
        let Some(layer) = self.select_layer() else {
            return Ok(None);
        };
        let entry = self.next_entries[layer as usize].take();
        let index = (entry.as_ref()).and_then(|entry| get_screen_index(&entry.record));
        self.last_screen_index = index.or(self.last_screen_index);
        Ok(entry.map(|entry| (layer, entry)))
    }

    /// Returns the ranges of the log of `layer` that were not held when they were passed.
    pub(crate) fn get_skipped_ranges(&self, layer: Layer) -> &RangeSet<u64> {
        &self.cursors[layer as usize].skipped_ranges
    }

    /// Returns whether `held` has a byte that was skipped.
    pub(crate) fn has_skipped_held_bytes(&self, held: &TurnRanges) -> bool {
        (self.cursors.iter().zip(held)).any(|(cursor, held)| {
            cursor
                .skipped_ranges
                .iter()
                .any(|range| held.overlaps(range))
        })
    }

    /// Gives up the rest of a log that has been read as far as it is held, and returns that range.
    pub(crate) fn skip_to_end(
        &mut self,
        layer: Layer,
        held: &TurnRanges,
        final_length: u64,
    ) -> Range<u64> {
        self.cursors[layer as usize].skip_to_end(&held[layer as usize], final_length)
    }

    /// Returns whether every skipped range is held by now, except in a log of which nothing is stored.
    pub(crate) fn are_gaps_filled(&self, held: &TurnRanges) -> bool {
        (self.cursors.iter().zip(held)).all(|(cursor, held)| {
            held.is_empty()
                || (cursor.skipped_ranges.iter()).all(|range| contains_range(held, range))
        })
    }

    fn select_layer(&self) -> Option<Layer> {
        let get_record = |layer: Layer| Some(&self.next_entries[layer as usize].as_ref()?.record);
        let [base_index, screen_index] =
            [Layer::Base, Layer::Screen].map(|layer| get_screen_index(get_record(layer)?));
        // The screen's frames are in two logs, and their indices order them.
        let blocked_layer = base_index.zip(screen_index).map(|(base, screen)| {
            match (base.0.wrapping_sub(screen.0) as i32) < 0 {
                true => Layer::Screen,
                false => Layer::Base,
            }
        });
        let next_screen_index = self.last_screen_index.map(|index| index.0.wrapping_add(1));
        let may_follow_base = screen_index.map(|index| index.0) != next_screen_index;
        let candidates = Layer::ALL.into_iter().filter_map(|layer| {
            let mut time = get_record(layer)
                .filter(|_| Some(layer) != blocked_layer)?
                .capture_time;
            if layer == Layer::Screen && may_follow_base && blocked_layer.is_none() {
                time = WireTime(time.0.wrapping_add(MAX_ENCODING_TICKS));
            }
            Some((layer, time))
        });
        let earliest = candidates.min_by(|first, second| first.1.micros_since(second.1).cmp(&0));
        earliest.map(|(layer, _)| layer)
    }
}

fn get_screen_index(record: &Record) -> Option<FrameIndex> {
    match &record.content {
        RecordContent::Picture(frame) if frame.kind == MediaKind::Screen => Some(frame.index),
        _ => None,
    }
}
