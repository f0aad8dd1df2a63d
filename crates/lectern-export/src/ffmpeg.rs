//! Runs ffmpeg in a temporary directory, so that no name of a user's file reaches its parsers.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};
use tempfile::TempDir;

use crate::error::{ExportError, Result};

pub(crate) const WORKSPACE_PREFIX: &str = ".lectern-export-";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The exit code of ffmpeg after a signal that it handles, such as SIGTERM.
const INTERRUPTED_EXIT_CODE: i32 = 255;
const REPORTED_LINE_COUNT: usize = 3;
/// The errors that are faults of the disk, and never of a recording.
const DISK_ERRORS: [i32; 5] = [
    libc::ENOSPC,
    libc::EDQUOT,
    libc::EFBIG,
    libc::EROFS,
    libc::EIO,
];

/// The temporary files and the cancellation flag of one export.
pub(crate) struct Workspace<'a> {
    directory: TempDir,
    is_cancelled: &'a AtomicBool,
}

/// A running ffmpeg, which is killed when it is dropped.
pub(crate) struct Process {
    pub child: Child,
    log: File,
}

impl<'a> Workspace<'a> {
    /// Creates a hidden directory beside `output`, on a disk that has room for a video.
    pub(crate) fn create(output: &Path, is_cancelled: &'a AtomicBool) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix(WORKSPACE_PREFIX)
            .tempdir_in(output.parent().unwrap_or(output))
            // The error's own message names the temporary directory.
            .map_err(|error| ExportError::Write(output.into(), error.kind().into()))?;
        Ok(Self {
            directory,
            is_cancelled,
        })
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn write_file(
        &self,
        name: &str,
        data: std::io::Result<impl AsRef<[u8]>>,
    ) -> Result<()> {
        let path = self.get_path(name);
        data.and_then(|data| std::fs::write(&path, data))
            .map_err(ExportError::from_write(&path))
    }

    /// Frees the space of a file. The file is deleted with the directory if this fails.
    pub(crate) fn remove_file(&self, name: &str) {
        _ = std::fs::remove_file(self.get_path(name));
    }

    pub(crate) fn check_cancellation(&self) -> Result<()> {
        match self.is_cancelled.load(Ordering::Relaxed) {
            true => Err(ExportError::Cancelled),
            false => Ok(()),
        }
    }

    /// Starts ffmpeg with piped input and output. `arguments` are separated by whitespace.
    pub(crate) fn spawn_ffmpeg(&self, arguments: &str) -> Result<Process> {
        // The log is in memory, so that it can name a fault of the disk.
        let log = memfd_create("ffmpeg-log", MemfdFlags::CLOEXEC);
        let log = File::from(log.map_err(|error| ExportError::Spawn(error.into()))?);
        let child = Command::new("ffmpeg")
            .args("-nostdin -y -v error -max_error_rate 1".split(' '))
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log.try_clone().map_err(ExportError::Spawn)?)
            .spawn()
            .map_err(ExportError::Spawn)?;
        Ok(Process { child, log })
    }

    /// Closes the input of `process` and waits for its success. Returns the errors that it ignored.
    pub(crate) fn wait_for_exit(&self, mut process: Process) -> Result<String> {
        process.child.stdin = None;
        let status = loop {
            let status = process.child.try_wait().map_err(ExportError::Spawn)?;
            self.check_cancellation()?;
            match status {
                Some(status) => break status,
                None => std::thread::sleep(POLL_INTERVAL),
            }
        };
        if status
            .code()
            .is_none_or(|code| code == INTERRUPTED_EXIT_CODE)
        {
            return Err(ExportError::FfmpegKilled(status));
        }
        let mut log = Vec::new();
        _ = process
            .log
            .rewind()
            .and_then(|()| process.log.read_to_end(&mut log));
        let log = String::from_utf8_lossy(&log);
        // ffmpeg reports success although it could not write the end of a file.
        if let Some(error) = find_disk_error(&log) {
            return Err(ExportError::Write(self.directory.path().into(), error));
        }
        if status.success() {
            return Ok(log.into());
        }
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(REPORTED_LINE_COUNT)..].join("; ");
        Err(ExportError::Ffmpeg(format!("{last_lines} ({status})")))
    }

    pub(crate) fn run_ffmpeg(&self, arguments: &str) -> Result<String> {
        self.wait_for_exit(self.spawn_ffmpeg(arguments)?)
    }
}

fn find_disk_error(log: &str) -> Option<io::Error> {
    let mut errors = DISK_ERRORS.into_iter().map(io::Error::from_raw_os_error);
    errors.find(|error| {
        let message = error.to_string();
        log.contains(message.split(" (os error").next().unwrap_or(&message))
    })
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
