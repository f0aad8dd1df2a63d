//! The process in which a station exports a seminar.
//!
//! A thread of idle priority inside the station could be starved while it holds a lock of the
//! allocator or the address space, and so stall the live media. The worker prints one JSON
//! [`Message`] per line, and cancels the export when its standard input ends.

use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, thread};

use serde::{Deserialize, Serialize};

use crate::catalog::read_file;
use crate::error::{ExportError, Result};
use crate::ffmpeg::WORKSPACE_PREFIX;
use crate::render::sync_directory_entry;
use crate::{ExportJob, ExportOptions, Seminar};

/// The subcommand of the station's program that calls [`run_worker`].
pub const WORKER_SUBCOMMAND: &str = "export-worker";
/// About 8 minutes of recording one speaker with a moving screen.
const RESERVED_DISK_MB: u64 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    Progress(f64),
    Error(String),
    Finished,
}

/// A worker process. Dropping it cancels the export, without waiting.
pub(crate) struct Worker {
    last_message: Arc<Mutex<Message>>,
    _stdin: Option<ChildStdin>,
}

impl Worker {
    pub(crate) fn spawn(program: &Path, seminar: &Seminar, output: &Path) -> io::Result<Self> {
        let mut child = Command::new(program)
            .args([WORKER_SUBCOMMAND, "--"])
            .arg(output)
            .args(seminar.files.iter().map(|file| &file.path))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let last_message = Arc::new(Mutex::new(Message::Progress(0.0)));
        let worker = Self {
            last_message: last_message.clone(),
            _stdin: child.stdin.take(),
        };
        let builder = thread::Builder::new().name("export".into());
        builder.spawn(move || receive_messages(child, &last_message))?;
        Ok(worker)
    }

    pub(crate) fn get_last_message(&self) -> Message {
        let message = self.last_message.lock();
        message.unwrap_or_else(PoisonError::into_inner).clone()
    }
}

fn receive_messages(mut child: Child, last_message: &Mutex<Message>) {
    let lock_message = || last_message.lock().unwrap_or_else(PoisonError::into_inner);
    let stdout = child.stdout.take().expect("the output is piped");
    let lines = BufReader::new(stdout).lines().map_while(io::Result::ok);
    for message in lines.filter_map(|line| serde_json::from_str(&line).ok()) {
        *lock_message() = message;
    }
    let status = child.wait();
    if let message @ Message::Progress(_) = &mut *lock_message() {
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        *message = Message::Error(format!("the export process ended early ({status})"));
    }
}

/// Exports `files`, the turns of one seminar in order, to `output` with the resources that a station leaves.
pub fn run_worker(output: &Path, files: &[PathBuf]) -> io::Result<()> {
    print_message(&match export_files(output, files) {
        Ok(()) => Message::Finished,
        Err(error) => Message::Error(format!("{:#}", anyhow::Error::from(error))),
    })
}

pub(crate) fn get_report_path(video_path: &Path) -> PathBuf {
    video_path.with_extension("json")
}

fn print_message(message: &Message) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(message)?)
}

fn export_files(output: &Path, paths: &[PathBuf]) -> Result<()> {
    lower_priority().map_err(ExportError::Worker)?;
    let stdin_reader = thread::Builder::new()
        .spawn(|| io::copy(&mut io::stdin(), &mut io::sink()))
        .map_err(ExportError::Worker)?;
    let directory = output.parent().unwrap_or(output);
    let _lock = lock_directory(directory).map_err(ExportError::from_write(directory))?;
    check_free_space(directory)?;
    let files = (paths.iter())
        .map(|path| read_file(path, None).map_err(ExportError::from_read(path)))
        .collect::<Result<_>>()?;
    let options = ExportOptions {
        output: output.into(),
        may_overwrite: true,
    };
    let job = ExportJob::start(Seminar::new(files), options)?;
    while !job.is_finished() {
        check_free_space(directory)?;
        let progress = Message::Progress(job.get_progress());
        if stdin_reader.is_finished() || print_message(&progress).is_err() {
            return Err(ExportError::Cancelled);
        }
        thread::sleep(POLL_INTERVAL);
    }
    let report = job.wait_for_result()?;
    let report_path = get_report_path(output);
    (serde_json::to_vec(&report).map_err(io::Error::from))
        .and_then(|json| fs::write(&report_path, json))
        .and_then(|()| fs::File::open(&report_path)?.sync_all())
        .and_then(|()| sync_directory_entry(&report_path))
        .map_err(ExportError::from_write(&report_path))
}

/// Applies to the threads and processes that start later. The idle policy also covers the disk.
fn lower_priority() -> io::Result<()> {
    // Without memory, the kernel then ends the export and not the station. A container may refuse.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` is a valid `sched_param`, and process ID 0 selects the calling thread.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Creates `directory`, waits for a cancelled export to leave it, and deletes what a killed one left.
fn lock_directory(directory: &Path) -> io::Result<fs::File> {
    fs::create_dir_all(directory)?;
    let lock = fs::File::create(directory.join(".lock"))?;
    lock.lock()?;
    for entry in directory.read_dir()?.flatten() {
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(WORKSPACE_PREFIX)
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
    Ok(lock)
}

fn check_free_space(directory: &Path) -> Result<()> {
    let disk = rustix::fs::statvfs(directory)
        .map_err(|error| ExportError::Write(directory.into(), error.into()))?;
    if disk.f_bavail.saturating_mul(disk.f_frsize) < RESERVED_DISK_MB * 1_000_000 {
        return Err(ExportError::DiskFull(directory.into(), RESERVED_DISK_MB));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_system_without_free_space_is_refused() {
        let error = check_free_space(Path::new("/proc")).unwrap_err();
        assert!(
            error.to_string().contains("too full for the video"),
            "{error}"
        );
    }
}
