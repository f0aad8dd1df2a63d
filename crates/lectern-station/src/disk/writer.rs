//! Runs the newest of a series of writes on its own thread, and retries it until it succeeds.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::StateDirectory;
use super::monitor::{Operation, STALL_TIMEOUT, spawn_disk_thread};
use crate::lock_mutex;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a write that fails with [`io::ErrorKind::WouldBlock`], which stays pending until the stall timeout.
const BLOCKED_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Identifies a write. A later write of the same file has a greater ID, and the default one is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(u64);

/// The progress of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    /// It is queued or running.
    Pending,
    /// It, or a later write, survives a power loss.
    Stored,
    /// The disk has failed or stalled. The write is retried, and may still become `Stored`.
    Failed,
}

type Write = Box<dyn FnMut() -> io::Result<()> + Send>;

/// Its methods never wait for the disk. Its thread exists only while a write is not stored.
pub(crate) struct DiskWriter {
    pub(super) directory: StateDirectory,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    next_write: Option<Write>,
    submitted_id: WriteId,
    stored_id: WriteId,
    /// When the writes that are not stored count as failed. `None` if no thread runs.
    failure_time: Option<Instant>,
    /// Lists a thread that could not be started, until the next write starts one.
    failed_start: Option<Operation>,
}

impl DiskWriter {
    pub fn new(directory: StateDirectory) -> Self {
        let queue = Arc::default();
        Self { directory, queue }
    }

    /// Queues `write`, in place of any earlier one that has not started or has failed.
    pub fn submit_write(&self, write: impl FnMut() -> io::Result<()> + Send + 'static) -> WriteId {
        let mut queue = lock_mutex(&self.queue);
        queue.next_write = Some(Box::new(write));
        queue.submitted_id.0 += 1;
        if queue.failure_time.is_none() {
            let (directory, thread_queue) = (self.directory.clone(), self.queue.clone());
            let operation = directory.get_monitor().start_operation();
            let result =
                spawn_disk_thread(move || run_writes(&directory, &thread_queue, operation));
            queue.failure_time = result.is_ok().then(|| Instant::now() + STALL_TIMEOUT);
            let monitor = self.directory.get_monitor();
            queue.failed_start = result.err().map(|error| monitor.record_failure(&error));
        }
        queue.submitted_id
    }

    /// Returns the ID of a write that is not attempted, and that has failed until a later one is stored.
    pub fn skip_write(&self) -> WriteId {
        WriteId(lock_mutex(&self.queue).submitted_id.0 + 1)
    }

    pub fn get_write_status(&self, id: WriteId) -> WriteStatus {
        let queue = lock_mutex(&self.queue);
        match queue.failure_time {
            _ if id <= queue.stored_id => WriteStatus::Stored,
            Some(time) if Instant::now() < time => WriteStatus::Pending,
            _ => WriteStatus::Failed,
        }
    }
}

fn run_writes(directory: &StateDirectory, queue: &Mutex<Queue>, operation: Operation) {
    let mut failed_write = None;
    loop {
        let mut guard = lock_mutex(queue);
        let Some(mut write) = guard.next_write.take().or(failed_write.take()) else {
            guard.failure_time = None;
            return;
        };
        let id = guard.submitted_id;
        drop(guard);
        let error = write().err();
        if (error.as_ref()).is_some_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            failed_write = Some(write);
            directory.signal_completion();
            std::thread::sleep(BLOCKED_RETRY_INTERVAL);
            continue;
        }
        operation.record_attempt(error.as_ref());
        let mut guard = lock_mutex(queue);
        if error.is_none() {
            (guard.stored_id, guard.failure_time) = (id, Some(Instant::now() + STALL_TIMEOUT));
        } else {
            (failed_write, guard.failure_time) = (Some(write), Some(Instant::now()));
        }
        drop(guard);
        directory.signal_completion();
        if error.is_some() {
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
