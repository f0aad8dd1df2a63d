//! Lets the exit wait for the files that are being moved from under a mount point.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::lock_mutex;

/// The time without progress of the disks after which the exit gives the files up.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct MoveProgress {
    state: Mutex<State>,
    changes: Condvar,
}

#[derive(Default)]
struct State {
    /// Whether files may have to be moved.
    is_pending: bool,
    step_count: u64,
}

impl MoveProgress {
    pub fn set_pending(&self, is_pending: bool) {
        lock_mutex(&self.state).is_pending = is_pending;
        self.changes.notify_all();
    }

    pub fn record_step(&self) {
        lock_mutex(&self.state).step_count += 1;
    }

    /// Waits until no move is pending. Fails after [`STALL_TIMEOUT`] without a step.
    pub fn wait_for_moves(&self) -> Result<()> {
        let mut state = lock_mutex(&self.state);
        while state.is_pending {
            let step_count = state.step_count;
            let result =
                (self.changes).wait_timeout_while(state, STALL_TIMEOUT, |state| state.is_pending);
            state = result.unwrap_or_else(PoisonError::into_inner).0;
            ensure!(
                !state.is_pending || state.step_count != step_count,
                "a disk has not responded for {STALL_TIMEOUT:?}, so files may remain under its mount point"
            );
        }
        Ok(())
    }
}
