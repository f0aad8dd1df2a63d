//! Reports a directory whose disk is not mounted, and moves what was stored meanwhile to that disk.
//!
//! The station goes on writing under the empty mount point, because refusing would lose the seminar.

mod fstab;
mod hidden_files;
mod progress;
mod rescued_recordings;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use serde::{Deserialize, Serialize};

use self::fstab::read_configured_mount_points;
use self::hidden_files::HiddenFiles;
use self::progress::MoveProgress;
use self::rescued_recordings::start_moving_recordings;
use crate::disk::StateDirectory;
use crate::shared::Shared;
use crate::{ProblemKind, StationOptions, lock_mutex};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The mount point on which each directory was last seen, unless that is the root.
type MountPoints = BTreeMap<PathBuf, MountPoint>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct MountPoint {
    path: PathBuf,
    /// Whether files of the directory are under the mount point.
    has_hidden_files: bool,
}

struct WatchedDirectory {
    kind: ProblemKind,
    path: PathBuf,
    /// The directory, while it is on a file system that a disk may be mounted over.
    hidden_files: Option<HiddenFiles>,
    /// The limit on the size of the received files.
    quota_bytes: Option<u64>,
    problem: Option<String>,
}

/// The thread that watches the directories.
#[derive(Default)]
pub(crate) struct MountWatcher {
    stop_sender: Option<mpsc::Sender<()>>,
    progress: Arc<MoveProgress>,
}

impl MountWatcher {
    /// Waits for a last check, because no later process can reach what a mount has hidden.
    pub fn finish_moves(&self) -> anyhow::Result<()> {
        if let Some(sender) = &self.stop_sender {
            _ = sender.send(());
        }
        self.progress.wait_for_moves()
    }
}

/// Starts the thread, if the station has a recording directory or a files directory.
pub(crate) fn start_watching(
    shared: &Arc<Shared>,
    options: &StationOptions,
) -> io::Result<MountWatcher> {
    if let Some(path) = &options.record {
        start_moving_recordings(shared, std::path::absolute(path)?)?;
    }
    let mut directories = Vec::new();
    for (kind, path) in [
        (ProblemKind::Recording, &options.record),
        (ProblemKind::Files, &options.files_directory),
    ] {
        if let Some(path) = path {
            directories.push(WatchedDirectory {
                kind,
                path: std::path::absolute(path)?,
                hidden_files: None,
                quota_bytes: (kind == ProblemKind::Files).then_some(shared.files.quota_bytes),
                problem: None,
            });
        }
    }
    let mut watcher = MountWatcher::default();
    if !directories.is_empty() {
        let (state_directory, shared) = (shared.state_directory.clone(), Arc::downgrade(shared));
        let (progress, (stop_sender, stop_receiver)) = (watcher.progress.clone(), mpsc::channel());
        watcher.stop_sender = Some(stop_sender);
        let builder = thread::Builder::new().name("mounts".into());
        builder.spawn(move || {
            watch_directories(
                &shared,
                &state_directory,
                directories,
                &progress,
                &stop_receiver,
            );
            progress.set_pending(false);
        })?;
    }
    Ok(watcher)
}

/// Ends with one more check after `stop_receiver` has received a message.
fn watch_directories(
    shared: &Weak<Shared>,
    state_directory: &StateDirectory,
    mut directories: Vec<WatchedDirectory>,
    progress: &MoveProgress,
    stop_receiver: &mpsc::Receiver<()>,
) {
    let (mut file, mut is_stopping) = (state_directory.open_file("mounts"), false);
    let start_time = SystemTime::now();
    let (mut mount_points, mut stored_mount_points) = (MountPoints::new(), MountPoints::new());
    loop {
        while let Some(content) = file.take_content() {
            stored_mount_points =
                serde_json::from_slice(&content.unwrap_or_default()).unwrap_or_default();
            mount_points = stored_mount_points
                .clone()
                .into_iter()
                .chain(mount_points)
                .collect();
        }
        for directory in &mut directories {
            let problem = directory.check_mount(&mut mount_points, start_time, progress);
            let Some(shared) = shared.upgrade() else {
                return;
            };
            directory.report_problem(&shared, problem);
        }
        // A write would not wait for a predecessor of release 0.4.0, and would take another subdirectory.
        if mount_points != stored_mount_points && !state_directory.is_waiting_for_lock() {
            file.write_content(serde_json::to_vec(&mount_points).unwrap_or_default());
            stored_mount_points = mount_points.clone();
        }
        if is_stopping {
            return;
        }
        progress.set_pending(directories.iter().any(WatchedDirectory::has_files_to_move));
        is_stopping =
            stop_receiver.recv_timeout(CHECK_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout);
    }
}

impl WatchedDirectory {
    /// Returns whether a disk is expected that has not got the files under its mount point yet.
    fn has_files_to_move(&self) -> bool {
        (self.hidden_files.as_ref()).is_some_and(|files| files.min_write_time.is_none())
    }

    /// Updates `mount_points`, and returns the problem. `start_time` is that of this process.
    fn check_mount(
        &mut self,
        mount_points: &mut MountPoints,
        start_time: SystemTime,
        progress: &MoveProgress,
    ) -> Option<String> {
        let (real_path, mount_point, device) = locate_directory(&self.path)?;
        let last_mount_point = (mount_points.get(&self.path)).map(|last| last.path.clone());
        let mut expected_mount_points =
            (last_mount_point.into_iter()).chain(read_configured_mount_points());
        let missing_mount_point = expected_mount_points.find(|expected| {
            *expected != mount_point
                && expected.starts_with(&mount_point)
                && real_path.starts_with(expected)
        });
        if let Some(mount_point) = missing_mount_point {
            // A disk that has been detached hides nothing, and may fail every read.
            self.hidden_files.take_if(|files| {
                files.min_write_time.is_some()
                    && !(files.handle.metadata()).is_ok_and(|metadata| metadata.dev() == device)
            });
            self.hold_directory(device, None);
            let has_hidden_files =
                (self.hidden_files.as_ref()).is_some_and(|files| files.has_files(self.kind));
            if has_hidden_files || mount_points.contains_key(&self.path) {
                let path = mount_point.clone();
                mount_points.insert(
                    self.path.clone(),
                    MountPoint {
                        path,
                        has_hidden_files,
                    },
                );
            }
            return Some(format!(
                "no disk is mounted at {mount_point:?}, so {:?} is on the disk under it; mount it while \
                 the station runs, and the new files are moved there",
                self.path
            ));
        }
        let is_root = mount_point.parent().is_none();
        if !is_root {
            let has_hidden_files = (mount_points.get(&self.path))
                .is_some_and(|last| last.path == mount_point && last.has_hidden_files);
            let path = mount_point;
            mount_points.insert(
                self.path.clone(),
                MountPoint {
                    path,
                    has_hidden_files,
                },
            );
        }
        if let Some(hidden_files) = &self.hidden_files
            && (hidden_files.handle.metadata()).is_ok_and(|metadata| metadata.dev() != device)
        {
            progress.set_pending(true);
            match hidden_files.move_files(self.kind, &self.path, self.quota_bytes, progress) {
                Ok(true) => {
                    if let Some(last) = mount_points.get_mut(&self.path) {
                        last.has_hidden_files &= hidden_files.min_write_time.is_some();
                    }
                }
                Ok(false) => return None,
                Err(error) => {
                    let path = &self.path;
                    return Some(format!(
                        "cannot move the files under the mount point to {path:?}: {error:#}"
                    ));
                }
            }
        }
        // An open directory keeps its disk from being unmounted. The files directory is open anyway.
        match is_root || self.kind == ProblemKind::Files {
            true => self.hold_directory(device, Some(start_time)),
            false => self.hidden_files = None,
        }
        let last =
            (mount_points.get(&self.path)).filter(|last| last.has_hidden_files && !is_root)?;
        Some(format!(
            "files of {:?} are hidden under the disk at {:?}; stop the station, unmount the disk, \
             start the station and mount the disk, and they are moved there",
            self.path, last.path
        ))
    }

    /// Opens the directory, if it exists and is still on `device`.
    fn hold_directory(&mut self, device: u64, min_write_time: Option<SystemTime>) {
        if let Ok(handle) = File::open(&self.path)
            && handle
                .metadata()
                .is_ok_and(|metadata| metadata.dev() == device)
        {
            self.hidden_files = Some(HiddenFiles::new(handle, min_write_time));
        }
    }

    /// A fault of the directory itself takes precedence.
    fn report_problem(&mut self, shared: &Shared, problem: Option<String>) {
        if self.kind == ProblemKind::Files {
            *lock_mutex(&shared.files.mount_problem) = problem;
            return;
        }
        let previous_problem = std::mem::replace(&mut self.problem, problem);
        if previous_problem.is_none() && self.problem.is_none() {
            return;
        }
        let diagnosis = &mut shared.lock_driver().diagnosis;
        let listed = diagnosis
            .get_problems()
            .into_iter()
            .find(|other| other.kind == self.kind);
        if listed.is_none_or(|listed| Some(listed.message) == previous_problem) {
            match self.problem.clone() {
                Some(message) => {
                    diagnosis.report_incident(shared.clock.read_time(), self.kind, message)
                }
                None => diagnosis.clear_problem(self.kind),
            }
        }
    }
}

/// Returns `path` without symbolic links, and the mount point and the device of its file system.
///
/// The directory need not exist. A bind mount within one file system is no mount point.
fn locate_directory(path: &Path) -> Option<(PathBuf, PathBuf, u64)> {
    let (ancestor, real_ancestor) =
        (path.ancestors()).find_map(|ancestor| Some((ancestor, ancestor.canonicalize().ok()?)))?;
    let read_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let device = read_device(&real_ancestor)?;
    let same_device_ancestors =
        (real_ancestor.ancestors()).take_while(|path| read_device(path) == Some(device));
    let mount_point = same_device_ancestors.last()?.into();
    Some((
        real_ancestor.join(path.strip_prefix(ancestor).ok()?),
        mount_point,
        device,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detached_disk_is_released_although_its_mount_point_has_no_directory() {
        let root = tempfile::tempdir().unwrap();
        let mount_path = root.path().canonicalize().unwrap().join("disk");
        let (path, start_time) = (mount_path.join("files"), SystemTime::now());
        let detached_disk = File::open("/proc").unwrap();
        let mut directory = WatchedDirectory {
            kind: ProblemKind::Files,
            path: path.clone(),
            hidden_files: Some(HiddenFiles::new(detached_disk, Some(start_time))),
            quota_bytes: None,
            problem: None,
        };
        let mount_point = MountPoint {
            path: mount_path,
            has_hidden_files: false,
        };
        let mut mount_points = MountPoints::from([(path, mount_point)]);
        let problem =
            directory.check_mount(&mut mount_points, start_time, &MoveProgress::default());
        assert!(problem.unwrap().contains("no disk is mounted"));
        assert!(directory.hidden_files.is_none());
    }
}
