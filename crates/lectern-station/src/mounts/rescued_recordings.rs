//! Moves the recordings that a release of format 2 rescued to the state directory at its exit.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::hidden_files::HiddenFiles;
use crate::ProblemKind;
use crate::disk::spawn_disk_thread;
use crate::shared::Shared;

const DIRECTORY_NAME: &str = "rescued-recordings";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Starts a thread that moves the rescued recordings to `target`, until that succeeds.
pub(super) fn start_moving_recordings(shared: &Arc<Shared>, target: PathBuf) -> io::Result<()> {
    let shared = Arc::downgrade(shared);
    spawn_disk_thread(move || {
        let mut has_warned = false;
        while let Some(source) = find_directory(&shared) {
            match move_recordings(&source, &target) {
                Ok(true) => return,
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!("cannot move {source:?} to {target:?} yet: {error:#}");
                }
                _ => {}
            }
            thread::sleep(RETRY_INTERVAL);
        }
    })
}

/// Waits until a state disk has rescued recordings, or the station stops. The disk may be late, failing or locked.
fn find_directory(shared: &Weak<Shared>) -> Option<PathBuf> {
    loop {
        let state = shared.upgrade()?.state_directory.clone();
        if let Ok(path) = state.lock_station_directory(false)
            && path.join(DIRECTORY_NAME).exists()
        {
            return Some(path.join(DIRECTORY_NAME));
        }
        drop(state);
        thread::sleep(RETRY_INTERVAL);
    }
}

/// Returns whether every recording has reached `target`.
fn move_recordings(source: &Path, target: &Path) -> Result<bool> {
    let (files, progress) = (
        HiddenFiles::new(File::open(source)?, None),
        Default::default(),
    );
    let is_complete = files.move_files(ProblemKind::Recording, target, None, &progress)?;
    if is_complete {
        fs::remove_dir(source)?;
    }
    Ok(is_complete)
}
