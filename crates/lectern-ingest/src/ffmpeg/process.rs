//! Starts ffmpeg so that it cannot outlive the station.

use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getpid, getppid};

use super::arguments::{COMMON_OPTIONS, split_arguments};
use crate::error::IngestError;

/// The largest pipe that Linux allows by default. A picture then takes few context switches.
const PIPE_BYTES: i32 = 1 << 20;

/// An ffmpeg process. It is killed when this value is dropped, or when the thread that started it ends.
pub(crate) struct Process(pub Child);

impl Process {
    /// Starts ffmpeg with its output and its log in pipes. It inherits `descriptors`.
    pub fn spawn(
        arguments: &[String],
        input: Stdio,
        descriptors: Vec<RawFd>,
    ) -> Result<Self, IngestError> {
        let mut command = Command::new("ffmpeg");
        command
            .args(split_arguments(COMMON_OPTIONS))
            .args(["-loglevel", "repeat+level+info"])
            .args(arguments)
            .env("AV_LOG_FORCE_NOCOLOR", "1")
            .stdin(input)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            // A terminal's Ctrl-C is for the station alone.
            .process_group(0);
        let parent_id = getpid();
        let prepare_child = move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            if getppid() != parent_id {
                return Err(io::ErrorKind::Interrupted.into());
            }
            for &descriptor in &descriptors {
                // SAFETY: the caller keeps `descriptors` open until `spawn` returns.
                let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
                fcntl(descriptor, FcntlArg::F_SETFD(FdFlag::empty()))?;
            }
            Ok(())
        };
        // SAFETY: `prepare_child` makes only async-signal-safe system calls and does not allocate.
        unsafe { command.pre_exec(prepare_child) };
        command
            .spawn()
            .map(Self)
            .map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => IngestError::MissingFfmpeg,
                _ => error.into(),
            })
    }

    /// Returns the lines of the log until the process exits.
    pub fn take_log(&mut self) -> impl Iterator<Item = String> + use<> {
        let log = self.0.stderr.take().expect("the log is taken once");
        let lines = BufReader::new(log).split(b'\n').map_while(Result::ok);
        lines.map(|line| String::from_utf8_lossy(&line).into_owned())
    }

    /// Returns whether a signal has suspended the process.
    pub fn is_suspended(&self) -> bool {
        let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        let status = waitid(Id::Pid(Pid::from_raw(self.0.id() as i32)), flags);
        matches!(status, Ok(WaitStatus::Stopped(..)))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub(crate) fn enlarge_pipe(pipe: &impl AsFd) {
    // A pipe of the default size works too.
    _ = fcntl(pipe, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES));
}

/// Waits up to `timeout` for `events` on `pipe`. Returns whether one occurred or the pipe is closed.
pub(crate) fn wait_for_pipe(pipe: &impl AsFd, events: PollFlags, timeout: Duration) -> bool {
    let timeout = PollTimeout::try_from(timeout).unwrap_or(PollTimeout::MAX);
    poll(&mut [PollFd::new(pipe.as_fd(), events)], timeout) == Ok(1)
}
