//! A budget of CPU cores shared by all test threads and processes, as one lock file per core.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

/// Cores that return to the budget when this value is dropped.
#[must_use]
pub struct CoreReservation(Vec<File>);

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

/// Waits for `core_count` free cores, or for all cores on a smaller host.
///
/// A test reserves once, before it starts any real-time process.
pub fn reserve_cores(core_count: usize) -> CoreReservation {
    // Only the holder of this lock collects cores, so partial reservations cannot deadlock.
    let queue_lock = open_lock_file("queue");
    queue_lock.lock().unwrap();
    let required_count = core_count.min(get_core_count());
    let mut locks = Vec::new();
    loop {
        let files = (0..get_core_count()).map(|index| open_lock_file(&index.to_string()));
        let missing_count = required_count - locks.len();
        locks.extend(
            files
                .filter(|file| file.try_lock().is_ok())
                .take(missing_count),
        );
        if locks.len() == required_count {
            return CoreReservation(locks);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn open_lock_file(name: &str) -> File {
    File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("core-{name}.lock"))).unwrap()
}
