//! The thread that stores received files.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use lectern_files::FileStore;
use lectern_record::{is_invalid_path, probe_directory};

use crate::shared::Shared;
use crate::{ProblemKind, lock_mutex};

/// The interval at which packets are collected while a file is on air.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time on air whose symbols a power loss can take.
const SYNC_INTERVAL: Duration = Duration::from_millis(200);
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time for which a stalled disk delays the start of the station.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Starts the thread, if the station has a files directory.
///
/// A path that cannot be a directory is an error. A disk fault is a problem, and is retried.
pub(crate) fn start_receiving(shared: &Arc<Shared>) -> Result<()> {
    let Some(directory) = &shared.files.directory else {
        return Ok(());
    };
    let (probe_sender, probe_receiver) = mpsc::sync_channel(1);
    let (thread_shared, thread_directory) = (shared.clone(), directory.clone());
    thread::Builder::new()
        .name("file-store".into())
        .spawn(move || {
            let monitor = &thread_shared.files.monitor;
            _ = probe_sender.send(monitor.run_operation(|| probe_directory(&thread_directory)));
            if let Some(store) = open_store(&thread_shared, &thread_directory) {
                store_files(&thread_shared, store);
            }
        })?;
    match probe_receiver.recv_timeout(PROBE_TIMEOUT) {
        Ok(Err(error)) if is_invalid_path(&error) => {
            Err(error).with_context(|| format!("cannot use --files-directory {directory:?}"))
        }
        _ => Ok(()),
    }
}

/// Returns `None` if the station stops first.
fn open_store(shared: &Shared, directory: &Path) -> Option<FileStore> {
    loop {
        let open_store = || FileStore::open(directory, shared.files.quota_bytes);
        let error = match shared.files.monitor.run_operation(open_store) {
            Ok(store) => return Some(store),
            Err(error) => error,
        };
        let problem = shared.files.monitor.describe_fault(error);
        take_packets(shared, Some(problem))?;
        thread::sleep(OPEN_RETRY_INTERVAL);
    }
}

fn store_files(shared: &Shared, mut store: FileStore) {
    let mut problem = None;
    let mut sync_time = shared.clock.read_time();
    while let Some(bodies) = take_packets(shared, problem) {
        let interval = match bodies.is_empty() {
            true => IDLE_POLL_INTERVAL,
            false => ACTIVE_POLL_INTERVAL,
        };
        let run_step = || store.run_step(shared.clock.read_time(), bodies);
        let has_more_work = shared.files.monitor.run_operation(run_step);
        let now = shared.clock.read_time();
        if now >= sync_time {
            (shared.files.monitor).run_operation(|| store.sync_symbols(now));
            // The interval starts after the call, so that a slow disk keeps time for its other users.
            sync_time = shared.clock.read_time() + SYNC_INTERVAL;
        }
        let view = store.get_view(shared.clock.read_time());
        problem = (view.problem.clone()).or(lock_mutex(&shared.files.mount_problem).clone());
        *lock_mutex(&shared.files.store_view) = view;
        if !has_more_work {
            thread::sleep(interval);
        }
    }
}

/// Reports or clears `problem`, and returns the new packet bodies unless the station has stopped.
fn take_packets(shared: &Shared, problem: Option<String>) -> Option<Vec<Vec<u8>>> {
    let mut driver = shared.lock_driver();
    let now = shared.clock.read_time();
    match problem {
        Some(message) => (driver.diagnosis).report_incident(now, ProblemKind::Files, message),
        None if shared.files.monitor.is_stalled() => {}
        None => driver.diagnosis.clear_problem(ProblemKind::Files),
    }
    (!driver.is_stopped).then(|| driver.station.take_file_packets())
}
