//! Tracks the operations on one directory, so that a failed or stalled one becomes a problem.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::time::Duration;

use crate::lock_mutex;
use crate::priority::drop_real_time_priority;

/// An operation that takes longer has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The health checks that span [`STALL_TIMEOUT`]. Unlike a clock, they stop while the process is paused.
const STALL_CHECK_COUNT: u32 = 5;
const STALL_MESSAGE: &str = "the disk does not respond";

#[derive(Clone, Default)]
pub(crate) struct DiskMonitor(Arc<(Mutex<Operations>, Condvar)>);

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

/// An operation, which ends when this is dropped.
pub(crate) struct Operation {
    monitor: DiskMonitor,
    id: u64,
}

impl DiskMonitor {
    #[must_use]
    pub fn start_operation(&self) -> Operation {
        let mut operations = lock_mutex(&self.0.0);
        operations.next_id += 1;
        let (monitor, id) = (self.clone(), operations.next_id);
        operations.by_id.insert(id, OperationRecord::default());
        Operation { monitor, id }
    }

    /// Returns the cause of the current fault, if any. Call it once in each health check.
    pub fn check_operations(&self) -> Option<String> {
        let mut operations = lock_mutex(&self.0.0);
        let causes = operations.by_id.values_mut().map(|record| {
            record.check_count = record.check_count.saturating_add(1);
            let is_stalled = record.check_count >= STALL_CHECK_COUNT;
            (record.error.clone()).or(is_stalled.then(|| STALL_MESSAGE.into()))
        });
        causes.fold(None, Option::or)
    }

    /// Waits until every operation has ended or failed, for at most [`STALL_TIMEOUT`].
    pub fn wait_for_operations(&self) {
        let (operations, changes) = &*self.0;
        drop(
            changes.wait_timeout_while(lock_mutex(operations), STALL_TIMEOUT, |operations| {
                (operations.by_id.values()).any(|record| record.error.is_none())
            }),
        );
    }
}

impl Operation {
    /// Records the result of an attempt, and starts to time the next one.
    pub fn record_attempt(&self, error: Option<&io::Error>) {
        let record = OperationRecord {
            check_count: 0,
            error: error.map(io::Error::to_string),
        };
        let (operations, changes) = &*self.monitor.0;
        lock_mutex(operations).by_id.insert(self.id, record);
        changes.notify_all();
    }
}

impl Drop for Operation {
    fn drop(&mut self) {
        let (operations, changes) = &*self.monitor.0;
        lock_mutex(operations).by_id.remove(&self.id);
        changes.notify_all();
    }
}

/// Runs `task` on a new thread, and waits for its result. After `timeout`, the task goes on alone.
#[allow(dead_code)]
pub(crate) fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    task: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = mpsc::channel();
    spawn_disk_thread(move || _ = sender.send(task()))?;
    (receiver.recv_timeout(timeout))
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, STALL_MESSAGE))
}

pub(super) fn spawn_disk_thread(task: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let builder = std::thread::Builder::new().name("disk".into());
    let thread = builder.spawn(|| {
        drop_real_time_priority();
        task();
    });
    thread.map(drop)
}
