//! What a station knows and holds of one turn. This state is stored beside the logs.

use std::ops::Range;

use lectern_types::{Layer, TurnId};
use lectern_wire::lesson::record::RecordContent;
use lectern_wire::lesson::repair::TurnSummary;
use serde::{Deserialize, Serialize};

use crate::Duty;

/// A catalog corrects a turn's time only by more than this. Otherwise two senders would add the
/// channel's delay to each other's times for ever.
const CATALOG_TOLERANCE_MS: u64 = 5000;

/// A clock that was set back by less than this still orders turns well enough.
const MAX_CLOCK_STEP_MS: i64 = 60_000;

/// A set of offsets in a log.
pub type RangeSet = rangemap::RangeSet<u64>;

/// What a station has of one log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    /// The stored bytes. They are whole records with valid checksums.
    pub held: RangeSet,
    /// The bytes that this station captured and that may never have been on air. They are not sent.
    pub withheld: RangeSet,
    /// The log has at least this many bytes.
    pub length: u64,
    /// Whether the log has ended at `length`.
    pub is_final: bool,
}

impl LogState {
    /// Returns the bytes below `length` that are not held.
    pub fn get_missing(&self) -> RangeSet {
        self.held.gaps(&(0..self.length)).collect()
    }

    /// Returns the size of [`Self::get_missing`].
    pub fn get_missing_bytes(&self) -> u64 {
        count_bytes(self.held.gaps(&(0..self.length)))
    }

    /// Iterates over the parts of `range` that this station may send.
    pub(crate) fn iter_public(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let held = self.held.overlapping(range.clone());
        held.map(move |held| held.start.max(range.start)..held.end.min(range.end))
            .filter(|common| !common.is_empty())
            .flat_map(|common| self.withheld.gaps(&common).collect::<Vec<_>>())
    }

    /// Notes that the log has at least `length` bytes. Returns whether that is news.
    pub(crate) fn extend_length(&mut self, length: u64) -> bool {
        let is_longer = length > self.length && !self.is_final;
        if is_longer {
            self.length = length;
        }
        is_longer
    }

    fn set_final_length(&mut self, length: u64) {
        self.length = length.max(self.held.last().map_or(0, |range| range.end));
        self.is_final = true;
    }
}

/// What a station knows of one turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnState {
    /// The turn.
    pub id: TurnId,
    /// The turn's seminar: the first that a status record or a catalog named.
    pub seminar_id: Option<u64>,
    /// Whether this station was the speaker.
    pub is_own: bool,
    /// Whether the speaker is known to have had the presenter role.
    pub has_presenter: bool,
    /// What this station owes for its own turn.
    pub duty: Duty,
    /// Whether only the user may clear the withheld bytes of an own turn.
    pub needs_confirmation: bool,
    /// The number of times that the user has discarded bytes of an own turn. No file may keep them.
    pub discard_count: u32,
    /// The time of the first record on this station's clock, to a few seconds.
    pub start_unix_ms: i64,
    /// The time of the last record so far.
    pub end_unix_ms: i64,
    /// The logs, in the order of [`Layer::ALL`].
    pub logs: [LogState; 3],
}

impl TurnState {
    /// Returns a turn of which nothing is held, and that was first heard of at `unix_ms`.
    pub fn new(id: TurnId, unix_ms: i64) -> Self {
        Self {
            id,
            seminar_id: None,
            is_own: false,
            has_presenter: false,
            duty: Duty::None,
            needs_confirmation: false,
            discard_count: 0,
            start_unix_ms: unix_ms,
            end_unix_ms: unix_ms,
            logs: Default::default(),
        }
    }

    /// Returns the log of `layer`.
    pub fn get_log(&self, layer: Layer) -> &LogState {
        &self.logs[layer as usize]
    }

    /// Returns whether the turn has ended and every byte of it is held.
    pub fn is_complete(&self) -> bool {
        (self.logs.iter()).all(|log| log.is_final && log.get_missing_bytes() == 0)
    }

    /// Returns whether the turn was dated before this station's clock was set back, so that its age
    /// is unknown.
    pub(crate) fn is_in_future(&self, unix_ms: i64) -> bool {
        self.end_unix_ms > unix_ms.saturating_add(MAX_CLOCK_STEP_MS)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.logs.iter().all(|log| log.held.is_empty())
    }

    /// Applies a record of the base log that ends at `end_offset`.
    pub(crate) fn apply_record(&mut self, content: &RecordContent, end_offset: u64) {
        match content {
            RecordContent::Status(status) => {
                self.seminar_id = self.seminar_id.or(status.seminar_id);
                self.has_presenter |= status.is_presenter;
                if self.is_own
                    && status.is_presenter
                    && !self.logs[0].is_final
                    && self.duty != Duty::Done
                {
                    self.duty = Duty::Lesson;
                }
            }
            RecordContent::End(end) => {
                self.set_final_lengths([end_offset, end.screen_log_bytes, end.camera_log_bytes]);
            }
            _ => {}
        }
    }

    /// Applies another station's summary of this turn. Returns whether that changed anything.
    pub(crate) fn apply_summary(&mut self, unix_ms: i64, summary: &TurnSummary) -> bool {
        let get_key = |turn: &Self| {
            let lengths = turn.logs.each_ref().map(|log| (log.length, log.is_final));
            (
                turn.seminar_id,
                turn.start_unix_ms,
                turn.end_unix_ms,
                lengths,
            )
        };
        let previous_key = get_key(self);
        let [start_unix_ms, end_unix_ms] =
            [summary.start_age_s, summary.end_age_s].map(|age_s| unix_ms - 1000 * i64::from(age_s));
        if self.is_in_future(unix_ms)
            || end_unix_ms
                > self
                    .end_unix_ms
                    .saturating_add_unsigned(CATALOG_TOLERANCE_MS)
        {
            self.end_unix_ms = end_unix_ms;
        }
        if start_unix_ms.saturating_add_unsigned(CATALOG_TOLERANCE_MS) < self.start_unix_ms {
            self.start_unix_ms = start_unix_ms;
        }
        self.start_unix_ms = self.start_unix_ms.min(self.end_unix_ms);
        self.seminar_id = self.seminar_id.or(summary.seminar_id);
        if summary.is_final && !self.logs[0].is_final {
            self.set_final_lengths(summary.log_bytes);
        }
        for (log, length) in self.logs.iter_mut().zip(summary.log_bytes) {
            log.extend_length(length);
        }
        get_key(self) != previous_key
    }

    /// Returns the catalog entry of this turn at `unix_ms`.
    pub(crate) fn summarize(&self, unix_ms: i64) -> TurnSummary {
        let get_age_s = |time_ms: i64| {
            (unix_ms.saturating_sub(time_ms) / 1000).clamp(0, u32::MAX.into()) as u32
        };
        TurnSummary {
            id: self.id,
            seminar_id: self.seminar_id,
            start_age_s: get_age_s(self.start_unix_ms.min(self.end_unix_ms)),
            end_age_s: get_age_s(self.end_unix_ms),
            log_bytes: self.logs.each_ref().map(|log| log.length),
            is_final: self.logs[0].is_final,
            is_complete: (self.logs.iter())
                .all(|log| count_bytes(log.iter_public(0..log.length)) == log.length),
        }
    }

    fn set_final_lengths(&mut self, lengths: [u64; 3]) {
        for (log, length) in self.logs.iter_mut().zip(lengths) {
            log.set_final_length(length);
        }
    }
}

/// Returns the total size of `ranges`.
pub(crate) fn count_bytes(ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    ranges
        .into_iter()
        .map(|range| range.end - range.start)
        .sum()
}

/// Returns whether `set` has every offset of the nonempty `range`.
pub(crate) fn contains_range(set: &RangeSet, range: &Range<u64>) -> bool {
    (set.get(&range.start)).is_some_and(|found| found.end >= range.end)
}
