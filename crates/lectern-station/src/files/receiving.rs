//! The thread that stores received files.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use lectern_files::FileStore;

use super::lock_mutex;
use crate::ProblemKind;
use crate::shared::Shared;

/// The interval at which packets are collected while a file is on air.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Opens the files directory and starts the thread, if the station has such a directory.
pub(crate) fn start_receiving(shared: &Arc<Shared>) -> Result<()> {
    let Some(directory) = &shared.files.directory else {
        return Ok(());
    };
    let store = FileStore::open(directory, shared.files.quota_bytes)
        .with_context(|| format!("cannot use --files-directory {directory:?}"))?;
    *lock_mutex(&shared.files.store_view) = store.get_view(shared.clock.read_time());
    let shared = shared.clone();
    thread::Builder::new()
        .name("file-store".into())
        .spawn(move || store_files(&shared, store))?;
    Ok(())
}

fn store_files(shared: &Shared, mut store: FileStore) {
    let mut problem = None;
    loop {
        let bodies = {
            let mut driver = shared.lock_driver();
            if driver.is_stopped {
                return;
            }
            match problem {
                Some(message) => driver.diagnosis.report_incident(
                    shared.clock.read_time(),
                    ProblemKind::Files,
                    message,
                ),
                None => driver.diagnosis.clear_problem(ProblemKind::Files),
            }
            driver.station.take_file_packets()
        };
        let interval = match bodies.is_empty() {
            true => IDLE_POLL_INTERVAL,
            false => ACTIVE_POLL_INTERVAL,
        };
        let has_more_work = store.run_step(shared.clock.read_time(), bodies);
        let view = store.get_view(shared.clock.read_time());
        problem = view.problem.clone();
        *lock_mutex(&shared.files.store_view) = view;
        if !has_more_work {
            thread::sleep(interval);
        }
    }
}
