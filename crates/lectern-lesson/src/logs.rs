//! The stored logs: every write to them, and the bookkeeping of which bytes are there.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use lectern_types::{Layer, LogId, TurnId};
use lectern_wire::lesson::record::Record;

use crate::turn::count_bytes;
use crate::{EngineStatistics, LessonStorage, LogState, RangeSet, Symbol, TurnState};

/// Bounds the turns that packets can announce without delivering a byte. The oldest is forgotten.
const MAX_EMPTY_TURN_COUNT: usize = 4096;
/// Bounds the fragments of one log. Decoding a whole window makes about 50,000.
const MAX_FRAGMENT_COUNT: usize = 1 << 18;

/// How bytes became held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeldSource {
    /// This station captured them.
    Captured,
    /// They came with the live stream.
    Live,
    /// They were solved from equations.
    Repaired,
}

/// Whole records that have become held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldChange {
    /// The log.
    pub log: LogId,
    /// The records' offsets.
    pub range: Range<u64>,
    /// Where they came from.
    pub source: HeldSource,
}

/// A turn's stored state, and what lasts only as long as the process.
#[derive(Debug)]
pub(crate) struct Turn {
    pub state: TurnState,
    /// For each layer, the written bytes: the held ones, and those that await verification.
    known: [RangeSet; 3],
    /// For each layer, the bytes that became held since the last commit.
    uncommitted: [RangeSet; 3],
    /// Whether the state's times only say when a packet first named the turn.
    is_undated: bool,
}

#[derive(Debug)]
pub(crate) struct Logs<S> {
    pub storage: S,
    pub statistics: EngineStatistics,
    pub storage_error: Option<io::Error>,
    pub changes: VecDeque<HeldChange>,
    /// Counts the writes below the end of what a log had, each of which may make equations solvable.
    pub fill_count: u64,
    /// Counts the removals of known bytes, each of which outdates what was derived from them.
    pub removal_count: u64,
    /// Counts those of them that removed held bytes.
    pub held_removal_count: u64,
    turns: BTreeMap<TurnId, Turn>,
    changed_turns: BTreeSet<TurnId>,
    removed_turns: BTreeSet<TurnId>,
}

impl<S: LessonStorage> Logs<S> {
    pub fn new(storage: S) -> Self {
        Self {
            storage,
            statistics: EngineStatistics::default(),
            storage_error: None,
            changes: VecDeque::new(),
            fill_count: 0,
            removal_count: 0,
            held_removal_count: 0,
            turns: BTreeMap::new(),
            changed_turns: BTreeSet::new(),
            removed_turns: BTreeSet::new(),
        }
    }

    pub fn restore_turn(&mut self, mut state: TurnState) {
        for log in &mut state.logs {
            log.length = log.length.max(log.held.last().map_or(0, |range| range.end));
        }
        let turn = Turn {
            known: state.logs.each_ref().map(|log| log.held.clone()),
            uncommitted: Default::default(),
            is_undated: false,
            state,
        };
        self.turns.insert(turn.state.id, turn);
    }

    /// Adds the turn `id` if it is new. Returns `false` if it was removed.
    pub fn add_turn(&mut self, id: TurnId, unix_ms: i64) -> bool {
        if self.turns.contains_key(&id) {
            return true;
        }
        if self.removed_turns.contains(&id) {
            return false;
        }
        let empty_turns = || self.iter_turns().filter(|turn| turn.is_empty());
        if empty_turns().count() >= MAX_EMPTY_TURN_COUNT
            && let Some(oldest) = empty_turns().min_by_key(|turn| turn.end_unix_ms)
        {
            self.forget_turn(oldest.id);
        }
        self.restore_turn(TurnState::new(id, unix_ms));
        self.turns
            .entry(id)
            .and_modify(|turn| turn.is_undated = true);
        self.changed_turns.insert(id);
        true
    }

    /// Notes that the turn `id` was on air at `unix_ms`, if nothing has dated it yet.
    pub fn date_turn(&mut self, id: TurnId, unix_ms: i64) {
        if let Some(turn) = self.turns.get_mut(&id)
            && std::mem::take(&mut turn.is_undated)
        {
            (turn.state.start_unix_ms, turn.state.end_unix_ms) = (unix_ms, unix_ms);
            self.changed_turns.insert(id);
        }
    }

    /// Returns whether the times of the turn `id` are more than a guess.
    pub fn is_dated(&self, id: TurnId) -> bool {
        self.turns.get(&id).is_some_and(|turn| !turn.is_undated)
    }

    /// Iterates over the turns that this station can describe or has bytes of.
    pub fn iter_repairable_turns(&self) -> impl Iterator<Item = &TurnState> {
        let turns = self.turns.values();
        (turns.filter(|turn| !turn.is_undated || !turn.state.is_empty())).map(|turn| &turn.state)
    }

    pub fn remove_turn(&mut self, id: TurnId) {
        self.forget_turn(id);
        self.removed_turns.insert(id);
    }

    fn forget_turn(&mut self, id: TurnId) {
        self.turns.remove(&id);
        self.changed_turns.remove(&id);
        self.changes.retain(|change| change.log.turn != id);
        self.removal_count += 1;
        self.held_removal_count += 1;
    }

    pub fn iter_turns(&self) -> impl Iterator<Item = &TurnState> {
        self.turns.values().map(|turn| &turn.state)
    }

    pub fn get_turn(&self, id: TurnId) -> Option<&TurnState> {
        self.turns.get(&id).map(|turn| &turn.state)
    }

    pub fn get_log(&self, log: LogId) -> Option<&LogState> {
        Some(self.get_turn(log.turn)?.get_log(log.layer))
    }

    /// Returns the written bytes of `log`, verified or not.
    pub fn get_known(&self, log: LogId) -> Option<&RangeSet> {
        Some(&self.turns.get(&log.turn)?.known[log.layer as usize])
    }

    /// Iterates over the logs that have written bytes which are not held.
    pub fn iter_unverified_logs(&self) -> impl Iterator<Item = LogId> {
        self.turns.values().flat_map(|turn| {
            let is_unverified =
                |&layer: &Layer| turn.known[layer as usize] != turn.state.get_log(layer).held;
            (Layer::ALL.into_iter().filter(is_unverified)).map(|layer| turn.state.id.get_log(layer))
        })
    }

    /// Calls `update`, which returns whether it changed the turn, if the turn `id` exists.
    pub fn update_turn(&mut self, id: TurnId, update: impl FnOnce(&mut TurnState) -> bool) {
        if (self.turns.get_mut(&id)).is_some_and(|turn| update(&mut turn.state)) {
            self.changed_turns.insert(id);
        }
    }

    /// Allows the repair of `range` of `log`, which this station may have withheld.
    pub fn publish_range(&mut self, log: LogId, range: Range<u64>) {
        self.update_turn(log.turn, |turn| {
            let withheld = &mut turn.logs[log.layer as usize].withheld;
            let is_withheld = withheld.overlaps(&range);
            if is_withheld {
                withheld.remove(range);
            }
            is_withheld
        });
    }

    /// Returns the value of `result`, or counts its error and keeps it for the caller to report.
    pub fn check_result<T>(&mut self, result: io::Result<T>) -> Option<T> {
        let record_error = |error| {
            self.statistics.storage_error_count += 1;
            self.storage_error = Some(error);
        };
        result.map_err(record_error).ok()
    }

    /// Fills `buffer` from `offset` of `log`. Returns whether that succeeded.
    pub fn read(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> bool {
        self.statistics.read_bytes += buffer.len() as u64;
        self.statistics.read_count += 1;
        let result = self.storage.read_log(log, offset, buffer);
        self.check_result(result).is_some()
    }

    /// Fills `symbol` with the value of the equation `index`. Returns whether that succeeded.
    pub fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> bool {
        self.statistics.read_bytes += symbol.len() as u64;
        self.statistics.read_count += 1;
        let result = self.storage.read_equation(index, symbol);
        self.check_result(result).is_some()
    }

    /// Writes those of `bytes` that are not held, and makes them known. Returns whether all are.
    pub fn write(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> bool {
        let Some(turn) = self.turns.get_mut(&log.turn) else {
            return false;
        };
        let state = &mut turn.state.logs[log.layer as usize];
        let known = &mut turn.known[log.layer as usize];
        let range = offset..offset + bytes.len() as u64;
        let is_new_fragment = || !known.overlaps(&(offset.saturating_sub(1)..range.end + 1));
        if known.len() >= MAX_FRAGMENT_COUNT && is_new_fragment() {
            return false;
        }
        let mut result = Ok(());
        for gap in state.held.gaps(&range) {
            let part = &bytes[(gap.start - offset) as usize..(gap.end - offset) as usize];
            result = self.storage.write_log(log, gap.start, part);
            if result.is_err() {
                // The failed write may have damaged unverified bytes.
                self.removal_count += u64::from(known.overlaps(&gap));
                known.remove(gap);
                break;
            }
            self.fill_count += u64::from(known.last().is_some_and(|last| gap.start < last.end));
            known.insert(gap);
        }
        self.check_result(result).is_some()
    }

    /// Makes the written and verified `record` at `offset` of `log` held.
    pub fn hold_record(&mut self, log: LogId, offset: u64, record: &Bytes, source: HeldSource) {
        let Some(turn) = self.turns.get_mut(&log.turn) else {
            return;
        };
        let range = offset..offset + record.len() as u64;
        let state = &mut turn.state.logs[log.layer as usize];
        let new_bytes = count_bytes(state.held.gaps(&range));
        if new_bytes == 0 {
            return;
        }
        state.held.insert(range.clone());
        state.length = state.length.max(range.end);
        turn.uncommitted[log.layer as usize].insert(range.clone());
        if log.layer == Layer::Base
            && let Ok((record, _)) = Record::parse(log, offset, record)
        {
            turn.state.apply_record(&record.content, range.end);
        }
        self.changed_turns.insert(log.turn);
        match source {
            HeldSource::Captured | HeldSource::Live => self.statistics.live_bytes += new_bytes,
            HeldSource::Repaired => self.statistics.repaired_bytes += new_bytes,
        }
        match self.changes.back_mut() {
            Some(last) if (last.log, last.range.end, last.source) == (log, offset, source) => {
                last.range.end = range.end;
            }
            _ => self.changes.push_back(HeldChange { log, range, source }),
        }
    }

    /// Makes the nonempty `range` of `log` a gap.
    pub fn discard_range(&mut self, log: LogId, range: Range<u64>) {
        let Some(turn) = self.turns.get_mut(&log.turn) else {
            return;
        };
        let held = &mut turn.state.logs[log.layer as usize].held;
        if held.overlaps(&range) {
            held.remove(range.clone());
            self.held_removal_count += 1;
            self.changed_turns.insert(log.turn);
        }
        turn.known[log.layer as usize].remove(range);
        self.removal_count += 1;
    }

    /// Makes the nonempty `range` of `log` a gap, and overwrites its bytes.
    pub fn erase_range(&mut self, log: LogId, range: Range<u64>) {
        self.discard_range(log, range.clone());
        let zeros = [0; 1 << 14];
        for offset in range.clone().step_by(zeros.len()) {
            let length = (range.end - offset).min(zeros.len() as u64) as usize;
            let result = self.storage.write_log(log, offset, &zeros[..length]);
            self.check_result(result);
        }
    }

    pub fn commit(&mut self) {
        for id in std::mem::take(&mut self.changed_turns) {
            let Some(turn) = self.turns.get_mut(&id) else {
                continue;
            };
            let uncommitted = std::mem::take(&mut turn.uncommitted);
            let result = self.storage.commit_turn(&turn.state);
            if self.check_result(result).is_some() {
                continue;
            }
            // After a failed sync the kernel may drop the written pages, and report no further error.
            self.changed_turns.insert(id);
            for (layer, ranges) in Layer::ALL.into_iter().zip(uncommitted) {
                for range in ranges {
                    self.discard_range(id.get_log(layer), range);
                }
            }
        }
    }
}
