//! Keeps the frames that a stalled recording disk did not take at the exit in the state directory.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use lectern_record::Recorder;

use super::hidden_files::HiddenFiles;
use crate::ProblemKind;
use crate::disk::{StateDirectory, create_private_directory, spawn_disk_thread};

const DIRECTORY_NAME: &str = "rescued-recordings";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Writes the remaining frames. Fails unless the recording directory has taken them.
pub(crate) fn finish_recording(recorder: &mut Recorder, state: &StateDirectory) -> Result<()> {
    let Err(error) = recorder.finish_recording() else {
        return Ok(());
    };
    let state = state.clone();
    let result = recorder.rescue_backlog(move || {
        let path = state.lock_station_directory(true)?.join(DIRECTORY_NAME);
        create_private_directory(&path).map(|()| path)
    });
    let outcome = match result {
        Ok(()) => "are in the state directory until the next start".into(),
        Err(error) => format!("are not recorded, because the state directory fails too: {error}"),
    };
    Err(anyhow!(
        "cannot finish the recording: {error}; the frames that waited for it {outcome}"
    ))
}

/// Starts a thread that moves what an earlier process has rescued to `target`, until that succeeds.
pub(super) fn start_moving_recordings(state: StateDirectory, target: PathBuf) -> io::Result<()> {
    spawn_disk_thread(move || {
        let mut has_warned = false;
        loop {
            let Some(source) = find_directory(&state) else {
                return;
            };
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

/// Waits while the state directory fails, or an exiting predecessor has it locked.
fn find_directory(state: &StateDirectory) -> Option<PathBuf> {
    loop {
        match state.lock_station_directory(false) {
            Ok(path) => return Some(path.join(DIRECTORY_NAME)).filter(|path| path.exists()),
            Err(error) if error.kind() == ErrorKind::NotFound && !state.is_waiting_for_lock() => {
                return None;
            }
            Err(_) => thread::sleep(RETRY_INTERVAL),
        }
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
