//! The health of the recorder, which its thread shares with the station.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The health of a [`Recorder`](crate::Recorder).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordingStatus {
    /// Bytes synchronized to the disk.
    pub written_bytes: u64,
    /// Frames that were not recorded because the disk was too slow or failed, or they were invalid.
    pub dropped_frame_count: u64,
    /// Failed writes and probes, and frames that found the queue full. It grows while a fault lasts.
    pub failure_count: u64,
    /// The error that caused the latest failure, or `None` if the disk was too slow.
    pub error: Option<String>,
    /// The age of the oldest frame or operation that waits for the disk.
    pub backlog: Duration,
}

#[derive(Default)]
struct State {
    status: RecordingStatus,
    backlog_start_time: Option<Instant>,
    operation_count: u64,
    /// The error of the disk, if the writer has ended with frames that it did not take.
    exit_error: Option<String>,
}

/// The lock is never held during a disk operation.
#[derive(Clone, Default)]
pub(crate) struct SharedStatus(Arc<Mutex<State>>);

impl SharedStatus {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn get_snapshot(&self) -> RecordingStatus {
        let state = self.lock_state();
        RecordingStatus {
            backlog: state
                .backlog_start_time
                .map_or(Duration::ZERO, |time| time.elapsed()),
            ..state.status.clone()
        }
    }

    pub(crate) fn record_write(&self, byte_count: u64) {
        self.lock_state().status.written_bytes += byte_count;
    }

    pub(crate) fn record_failure(&self, dropped_frame_count: usize, error: Option<String>) {
        let status = &mut self.lock_state().status;
        status.dropped_frame_count += dropped_frame_count as u64;
        status.failure_count += 1;
        status.error = error;
    }

    /// Returns a number that grows as long as the disk makes progress.
    pub(crate) fn get_operation_count(&self) -> u64 {
        self.lock_state().operation_count
    }

    pub(crate) fn record_operation_start(&self, backlog_start_time: Instant) {
        let mut state = self.lock_state();
        state.operation_count += 1;
        state.backlog_start_time = Some(backlog_start_time);
    }

    pub(crate) fn set_exit_error(&self, error: Option<String>) {
        self.lock_state().exit_error = error;
    }

    pub(crate) fn get_exit_error(&self) -> Option<String> {
        self.lock_state().exit_error.clone()
    }

    pub(crate) fn set_backlog_start_time(&self, time: Option<Instant>) {
        self.lock_state().backlog_start_time = time;
    }
}
