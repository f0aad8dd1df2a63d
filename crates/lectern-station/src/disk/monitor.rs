//! Tracks the operations on one directory, so that a failed or stalled one becomes a problem.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::time::Duration;

use crate::priority::reset_thread_policy;
use crate::{ProblemKind, lock_mutex};

/// An operation that takes longer has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The health checks that span [`STALL_TIMEOUT`]. Unlike a clock, they stop while the process is paused.
const STALL_CHECK_COUNT: u32 = 5;
/// A task that has timed out keeps its thread until the disk responds, so none starts beside this many.
const MAX_OPERATION_COUNT: usize = 64;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const STALL_MESSAGE: &str = "the disk is too slow or does not respond";

#[derive(Clone)]
pub(crate) struct DiskMonitor(Arc<Inner>);

struct Inner {
    problem_kind: ProblemKind,
    /// What a message says before the cause.
    context: String,
    operations: Mutex<Operations>,
    changes: Condvar,
}

#[derive(Default)]
struct Operations {
    next_id: u64,
    by_id: BTreeMap<u64, OperationRecord>,
}

#[derive(Default)]
struct OperationRecord {
    check_count: u32,
    /// The error of the last attempt of an operation that is retried.
    error: Option<String>,
}

impl OperationRecord {
    fn is_stalled(&self) -> bool {
        self.check_count >= STALL_CHECK_COUNT
    }

    fn find_fault(&self) -> Option<&str> {
        (self.error.as_deref()).or(self.is_stalled().then_some(STALL_MESSAGE))
    }
}

/// An operation, which ends when this is dropped.
pub(crate) struct Operation {
    monitor: DiskMonitor,
    id: u64,
}

impl DiskMonitor {
    pub fn new(problem_kind: ProblemKind, context: String) -> Self {
        Self(Arc::new(Inner {
            problem_kind,
            context,
            operations: Mutex::default(),
            changes: Condvar::new(),
        }))
    }

    pub fn describe_fault(&self, cause: impl std::fmt::Display) -> String {
        format!("{}: {cause:#}", self.0.context)
    }

    #[must_use]
    pub fn start_operation(&self) -> Operation {
        self.update_operations(|operations| {
            operations.next_id += 1;
            let (monitor, id) = (self.clone(), operations.next_id);
            operations.by_id.insert(id, OperationRecord::default());
            Operation { monitor, id }
        })
    }

    /// Lists `error` as a fault until the result is dropped.
    #[must_use]
    pub fn record_failure(&self, error: &io::Error) -> Operation {
        let operation = self.start_operation();
        operation.record_attempt(Some(error));
        operation
    }

    /// Runs `task` as one operation, on the calling thread.
    pub fn run_operation<T>(&self, task: impl FnOnce() -> T) -> T {
        let _operation = self.start_operation();
        task()
    }

    /// Runs `task` as one operation, like [`run_with_timeout`].
    pub fn run_with_timeout<T: Send + 'static>(
        &self,
        timeout: Duration,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        if lock_mutex(&self.0.operations).by_id.len() >= MAX_OPERATION_COUNT {
            return Err(io::Error::new(io::ErrorKind::TimedOut, STALL_MESSAGE));
        }
        let operation = self.start_operation();
        run_with_timeout(timeout, move || (task(), drop(operation)).0)
    }

    /// Returns the current problem, if any. Call it once in each health check.
    pub fn check_operations(&self) -> Option<(ProblemKind, String)> {
        self.update_operations(|operations| {
            for record in operations.by_id.values_mut() {
                record.check_count = record.check_count.saturating_add(1);
            }
            let cause = (operations.by_id.values()).find_map(OperationRecord::find_fault)?;
            Some((self.0.problem_kind, self.describe_fault(cause)))
        })
    }

    pub fn is_stalled(&self) -> bool {
        (lock_mutex(&self.0.operations).by_id.values()).any(OperationRecord::is_stalled)
    }

    /// Waits until every operation has ended or one has a fault, for at most [`STALL_TIMEOUT`].
    pub fn wait_for_operations(&self) {
        let is_busy = |operations: &mut Operations| {
            let mut records = operations.by_id.values();
            records.len() > 0 && records.all(|record| record.find_fault().is_none())
        };
        let operations = lock_mutex(&self.0.operations);
        drop((self.0.changes).wait_timeout_while(operations, STALL_TIMEOUT, is_busy));
    }

    fn update_operations<T>(&self, update: impl FnOnce(&mut Operations) -> T) -> T {
        let result = update(&mut lock_mutex(&self.0.operations));
        self.0.changes.notify_all();
        result
    }
}

impl Operation {
    /// Records the result of an attempt, and starts to time the next one.
    pub fn record_attempt(&self, error: Option<&io::Error>) {
        let record = OperationRecord {
            check_count: 0,
            error: error.map(io::Error::to_string),
        };
        (self.monitor).update_operations(|operations| operations.by_id.insert(self.id, record));
    }
}

impl Drop for Operation {
    fn drop(&mut self) {
        (self.monitor).update_operations(|operations| operations.by_id.remove(&self.id));
    }
}

/// Runs `task` on a new thread, and waits for its result. After `timeout`, the task goes on alone.
pub(crate) fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    task: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = mpsc::channel();
    spawn_disk_thread(move || _ = sender.send(task()))?;
    (receiver.recv_timeout(timeout))
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, STALL_MESSAGE))
}

/// Runs `task` on a new thread, and waits for its result until `monitor` has stalled.
///
/// A result that comes later is passed to `handle_late_result`.
pub(crate) fn run_until_stalled<T: Send + 'static>(
    monitor: &DiskMonitor,
    task: impl FnOnce() -> T + Send + 'static,
    handle_late_result: impl FnOnce(T) + Send + 'static,
) -> io::Result<Option<T>> {
    let (sender, receiver) = mpsc::sync_channel(0);
    spawn_disk_thread(move || {
        if let Err(mpsc::SendError(result)) = sender.send(task()) {
            handle_late_result(result);
        }
    })?;
    loop {
        match receiver.recv_timeout(STALL_POLL_INTERVAL) {
            Err(mpsc::RecvTimeoutError::Timeout) if !monitor.is_stalled() => {}
            result => return Ok(result.ok()),
        }
    }
}

pub(crate) fn spawn_disk_thread(task: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let builder = std::thread::Builder::new().name("disk".into());
    let thread = builder.spawn(|| {
        reset_thread_policy();
        task();
    });
    thread.map(drop)
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    #[test]
    fn tasks_that_have_timed_out_occupy_a_bounded_number_of_threads() {
        let monitor = DiskMonitor::new(ProblemKind::StateDirectory, String::new());
        let disk = Arc::new(RwLock::new(()));
        let _stall = disk.write();
        for _ in 0..3 * MAX_OPERATION_COUNT {
            let disk = disk.clone();
            let result = monitor.run_with_timeout(Duration::ZERO, move || drop(disk.read()));
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        }
        assert_eq!(Arc::strong_count(&disk), 1 + MAX_OPERATION_COUNT);
    }
}
