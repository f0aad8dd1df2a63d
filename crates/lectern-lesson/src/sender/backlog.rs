//! The facts from which a station decides whether to hold a slot for repair.

use std::time::Duration;

use super::RepairScope;
use super::coverage::Coverage;
use crate::LessonStorage;
use crate::logs::Logs;
use crate::turn::count_bytes;

/// What a station can repair in one [`RepairScope`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairBacklog {
    /// The bytes that it may send. It is not 0.
    pub covered_bytes: u64,
    /// The time from the first record of the latest lesson to its last.
    pub lesson_duration: Duration,
    /// The time since that last record.
    pub idle_duration: Duration,
    /// Whether a repairer has announced that it has all of these bytes.
    pub is_held_by_repairer: bool,
}

impl RepairBacklog {
    /// Returns `None` if the station can send nothing of the turns in `scope`.
    pub(crate) fn measure<S: LessonStorage>(
        logs: &Logs<S>,
        scope: RepairScope,
        unix_ms: i64,
    ) -> Option<Self> {
        let coverage = Coverage::new(logs.iter_dated_turns(), scope, unix_ms);
        let start_unix_ms = coverage
            .iter_lesson()
            .map(|turn| turn.start_unix_ms)
            .min()?;
        let end_unix_ms = coverage.iter_lesson().map(|turn| turn.end_unix_ms).max()?;
        let subtract_times = |later_ms: i64, earlier_ms: i64| {
            Duration::from_millis(later_ms.saturating_sub(earlier_ms).max(0) as u64)
        };
        let mut backlog = Self {
            covered_bytes: 0,
            lesson_duration: subtract_times(end_unix_ms, start_unix_ms),
            idle_duration: subtract_times(unix_ms, end_unix_ms),
            is_held_by_repairer: true,
        };
        for turn in &coverage.turns {
            for (log, repairer_bytes) in turn.logs.iter().zip(logs.get_repairer_bytes(turn.id)) {
                backlog.covered_bytes += count_bytes(log.iter_public(0..log.length));
                let mut remainder = log.iter_public(repairer_bytes.min(log.length)..log.length);
                backlog.is_held_by_repairer &= remainder.next().is_none();
            }
        }
        (backlog.covered_bytes > 0).then_some(backlog)
    }
}
