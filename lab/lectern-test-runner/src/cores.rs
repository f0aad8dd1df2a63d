//! The cores of a test.

use std::fs::File;
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use crate::Message;

/// The environment variable with the number of cores in the runner's pool.
pub const CORE_COUNT_VARIABLE: &str = "LECTERN_TEST_CORE_COUNT";

/// Cores that other tests may use again when this value is dropped.
#[must_use]
pub struct CoreReservation {
    _locks: Vec<File>,
}

/// Lists the cores in the affinity mask of this process.
pub fn list_allowed_cores() -> Vec<usize> {
    let mask = sched_getaffinity(Pid::this()).unwrap();
    Vec::from_iter((0..CpuSet::count()).filter(|&core| mask.is_set(core) == Ok(true)))
}

/// Returns the largest number of cores that a test can reserve.
pub fn get_core_count() -> usize {
    match std::env::var(CORE_COUNT_VARIABLE) {
        Ok(text) => text.parse().unwrap(),
        Err(_) => std::thread::available_parallelism().unwrap().get(),
    }
}

/// Gives the calling test `core_count` cores, or all cores of a smaller host. Call it before any other work.
///
/// If the runner gave the process fewer cores, the process exits here and is started again with enough.
/// Under `cargo test`, the call waits until the tests beside it have left that many cores unreserved.
pub fn reserve_cores(core_count: usize) -> CoreReservation {
    if widen_affinity(core_count) {
        return CoreReservation { _locks: Vec::new() };
    }
    lock_cores(core_count.min(get_core_count()))
}

/// Does what [`reserve_cores`] does under the runner, for a test that may hold a smaller reservation.
///
/// Returns `false` under `cargo test`, where the test may already run on every core.
pub fn widen_affinity(core_count: usize) -> bool {
    let has_runner = Message::CoreCount(core_count).send();
    if has_runner && list_allowed_cores().len() < core_count.min(get_core_count()) {
        std::process::exit(1);
    }
    has_runner
}

fn lock_cores(core_count: usize) -> CoreReservation {
    // Only the holder of this lock collects cores, so partial reservations cannot deadlock.
    let queue_lock = open_lock_file("queue");
    queue_lock.lock().unwrap();
    let mut locks = Vec::new();
    loop {
        let files = (0..get_core_count()).map(|index| open_lock_file(&index.to_string()));
        let free_files = files.filter(|file| file.try_lock().is_ok());
        locks.extend(free_files.take(core_count - locks.len()));
        if locks.len() == core_count {
            return CoreReservation { _locks: locks };
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn open_lock_file(name: &str) -> File {
    let executable = std::env::current_exe().unwrap();
    File::create(executable.with_file_name(format!("core-{name}.lock"))).unwrap()
}
