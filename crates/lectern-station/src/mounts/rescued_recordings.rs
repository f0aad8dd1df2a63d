//! Keeps the frames that a stalled or failing recording disk did not take at the exit in the state directory,
//! or else in shared memory.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use lectern_record::{MIN_BACKLOG_DURATION, Recorder};
use nix::unistd::geteuid;
use ring::digest::{SHA256, digest};

use super::hidden_files::HiddenFiles;
use crate::ProblemKind;
use crate::disk::{StateDirectory, create_private_directory, get_file_id, spawn_disk_thread};
use crate::shared::Shared;

const DIRECTORY_NAME: &str = "rescued-recordings";
/// A tmpfs, which outlasts the process but not a reboot.
const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Writes the remaining frames. Fails unless the recording directory has taken them, or has refused only
/// those of the last [`MIN_BACKLOG_DURATION`] and the state directory has them.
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
        Ok(span) if span <= MIN_BACKLOG_DURATION && error.kind() != ErrorKind::TimedOut => {
            tracing::warn!(
                "{error}; its last frames are in the state directory until the next start"
            );
            return Ok(());
        }
        Ok(_) => "are in the state directory until the next start".into(),
        Err(state_error) => match rescue_to_memory(recorder) {
            Ok(path) => format!(
                "are in {path:?} until the next start, and a reboot deletes them, because the state directory fails too: {state_error}"
            ),
            Err(memory_error) => format!(
                "are not recorded, because the state directory fails too: {state_error}; and so does {SHARED_MEMORY_DIRECTORY}: {memory_error}"
            ),
        },
    };
    Err(anyhow!(
        "cannot finish the recording: {error}; the frames that waited for it {outcome}"
    ))
}

/// Writes the remaining frames to shared memory, and returns their directory.
fn rescue_to_memory(recorder: &mut Recorder) -> io::Result<PathBuf> {
    let path = build_memory_path(&std::path::absolute(recorder.get_directory())?);
    let directory = path.clone();
    recorder.rescue_backlog(move || {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        check_private_directory(&directory).map(|()| directory)
    })?;
    Ok(path)
}

/// Returns the directory in shared memory that belongs to the absolute recording directory `target`.
fn build_memory_path(target: &Path) -> PathBuf {
    let digest = digest(&SHA256, target.as_os_str().as_bytes());
    let hash = u64::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes"));
    Path::new(SHARED_MEMORY_DIRECTORY).join(format!("lectern-{}-{hash:016x}", geteuid()))
}

/// Every user can create `path`, and must neither read the frames nor add recordings.
fn check_private_directory(path: &Path) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    if metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o077 == 0 {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{path:?} is not a directory of this user with mode 0700"
    )))
}

/// Starts threads that move what an earlier process has rescued to `target`, until that succeeds.
pub(super) fn start_moving_recordings(shared: &Arc<Shared>, target: PathBuf) -> io::Result<()> {
    let memory_path = build_memory_path(&target);
    if check_private_directory(&memory_path).is_ok() {
        let find_source = move || {
            check_private_directory(&memory_path)
                .ok()
                .map(|()| memory_path.clone())
        };
        start_move(find_source, target.clone())?;
    }
    let shared = Arc::downgrade(shared);
    start_move(move || find_directory(&shared), target)
}

fn start_move(
    find_source: impl Fn() -> Option<PathBuf> + Send + 'static,
    target: PathBuf,
) -> io::Result<()> {
    spawn_disk_thread(move || {
        let mut has_warned = false;
        while let Some(source) = find_source() {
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
///
/// It looks at each directory once, because what appears there later is the rescue of this process.
fn find_directory(shared: &Weak<Shared>) -> Option<PathBuf> {
    let mut last_id = None;
    loop {
        let state = shared.upgrade()?.state_directory.clone();
        if let Ok(path) = state.lock_station_directory(false)
            && let Ok(id) = path.metadata().map(get_file_id)
            && let Ok(has_recordings) = path.join(DIRECTORY_NAME).try_exists()
            && last_id.replace(id) != Some(id)
            && has_recordings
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

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn symbolic_link_and_shared_directory_are_not_private() {
        let root = tempfile::tempdir().unwrap();
        let [path, link] = ["directory", "link"].map(|name| root.path().join(name));
        create_private_directory(&path).unwrap();
        symlink(&path, &link).unwrap();
        assert!(check_private_directory(&path).is_ok());
        assert!(check_private_directory(&link).is_err());
        fs::set_permissions(&path, Permissions::from_mode(0o777)).unwrap();
        assert!(check_private_directory(&path).is_err());
    }
}
