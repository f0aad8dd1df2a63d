//! Rereads held records, and makes those that a disk has damaged a gap.
//!
//! One wrong byte in a sender's or a listener's log spoils every solution that depends on it, for as
//! long as it is in a window. Listeners cannot tell a sender, so it checks its logs all the time. A
//! listener checks its own only after a solution has failed verification.

use std::collections::BTreeMap;
use std::time::Duration;

use lectern_types::{LocalTime, LogId};
use lectern_wire::lesson::repair::Window;

use crate::LessonStorage;
use crate::logs::Logs;
use crate::verifier::verify_held_records;

/// A sender checks this many bytes for each byte that it sends. It reads 30 times as many anyway.
const SENDER_RATE_FACTOR: i64 = 2;
/// A listener checks a layer at most this often, because the fault may be the sender's.
const LISTENER_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Scrubber {
    /// The next offset of each log that this station checks as a sender, and as a listener.
    sender_offsets: BTreeMap<LogId, u64>,
    listener_offsets: BTreeMap<LogId, u64>,
    /// The bytes that it may check now as a sender.
    credit_bytes: i64,
    /// For each layer, the rejected bytes and the time at the start of the last check as a listener.
    listener_marks: [(u64, Option<LocalTime>); 3],
}

impl Scrubber {
    /// Notes that this station has sent `byte_count` bytes to repair `windows`.
    pub fn handle_sent_bytes<'a>(
        &mut self,
        byte_count: usize,
        windows: impl Iterator<Item = &'a Window>,
    ) {
        self.credit_bytes =
            (self.credit_bytes + SENDER_RATE_FACTOR * byte_count as i64).min(1 << 20);
        if self.sender_offsets.is_empty() && self.credit_bytes > 0 {
            self.sender_offsets
                .extend(windows.flat_map(iter_log_starts));
        }
    }

    /// Schedules the logs of a received `window` if `rejected_bytes` has risen since the last time.
    pub fn handle_window(&mut self, now: LocalTime, window: &Window, rejected_bytes: u64) {
        let mark = &mut self.listener_marks[window.layer as usize];
        if mark.0 != rejected_bytes && mark.1.is_none_or(|time| now - time >= LISTENER_INTERVAL) {
            *mark = (rejected_bytes, Some(now));
            self.listener_offsets.extend(iter_log_starts(window));
        }
    }

    /// Checks some records. Returns whether any were due.
    pub fn run_step<S: LessonStorage>(&mut self, logs: &mut Logs<S>) -> bool {
        let is_sender = self.listener_offsets.is_empty();
        let offsets = match is_sender {
            true if self.credit_bytes <= 0 => return false,
            true => &mut self.sender_offsets,
            false => &mut self.listener_offsets,
        };
        let Some((log, offset)) = offsets.pop_first() else {
            return false;
        };
        let checked = verify_held_records(logs, log, offset);
        offsets.extend(checked.as_ref().map(|range| (log, range.end)));
        if is_sender {
            self.credit_bytes -= checked.map_or(1 << 12, |range| (range.end - range.start) as i64);
        }
        true
    }
}

fn iter_log_starts(window: &Window) -> impl Iterator<Item = (LogId, u64)> {
    (window.logs.iter()).map(|log| (log.turn.get_log(window.layer), 0))
}
