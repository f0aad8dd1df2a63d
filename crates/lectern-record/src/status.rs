//! The health of the recorder, which its thread shares with the station.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A fault that lasts is reported again within this time.
const ERROR_LIFETIME: Duration = Duration::from_secs(5);

/// The health of a [`Recorder`](crate::Recorder).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordingStatus {
    /// Bytes written to the logs and the Matroska files.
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
    error_time: Option<Instant>,
    operation_count: u64,
    /// The error of the disk, if the thread has ended with a state that it could not store.
    exit_error: Option<String>,
}

/// The lock is never held during a disk operation.
#[derive(Clone, Default)]
pub(crate) struct SharedStatus(Arc<Mutex<State>>);

impl SharedStatus {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `commit_time` is that of the oldest write that waits for the recorder's thread.
    pub(crate) fn get_snapshot(&self, commit_time: Option<Instant>) -> RecordingStatus {
        let state = self.lock_state();
        let start_time = state
            .backlog_start_time
            .into_iter()
            .chain(commit_time)
            .min();
        RecordingStatus {
            backlog: start_time.map_or(Duration::ZERO, |time| time.elapsed()),
            ..state.status.clone()
        }
    }

    pub(crate) fn record_write(&self, byte_count: u64) {
        self.lock_state().status.written_bytes += byte_count;
    }

    pub(crate) fn record_failure(&self, dropped_frame_count: usize, error: String) {
        let State {
            status, error_time, ..
        } = &mut *self.lock_state();
        *error_time = Some(Instant::now());
        status.dropped_frame_count += dropped_frame_count as u64;
        status.failure_count += 1;
        status.error = Some(error);
    }

    /// Counts a failure that a recent error has caused, or else a slow disk.
    pub(crate) fn record_dropped_frames(&self, frame_count: usize) {
        let mut state = self.lock_state();
        if (state.error_time).is_none_or(|time| time.elapsed() > ERROR_LIFETIME) {
            state.status.error = None;
        }
        state.status.dropped_frame_count += frame_count as u64;
        state.status.failure_count += 1;
    }

    /// Returns a number that grows as long as the disk makes progress.
    pub(crate) fn get_operation_count(&self) -> u64 {
        self.lock_state().operation_count
    }

    /// Publishes the backlog before an operation that may block. By default it starts now.
    pub(crate) fn record_operation_start(&self, backlog_start_time: Option<Instant>) {
        let mut state = self.lock_state();
        state.operation_count += 1;
        state.backlog_start_time = backlog_start_time.or_else(|| Some(Instant::now()));
    }

    pub(crate) fn set_exit_error(&self, error: Option<String>) {
        self.lock_state().exit_error = error;
    }

    pub(crate) fn get_exit_error(&self) -> Option<String> {
        self.lock_state().exit_error.clone()
    }

    pub(crate) fn record_operation_end(&self) {
        self.lock_state().backlog_start_time = None;
    }
}
