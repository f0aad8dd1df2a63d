//! Starts ffmpeg so that it cannot outlive the station.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use lectern_types::{MediaKind, MediaSet};
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getpid, getppid};

use crate::arguments::{
    COMMON_OPTIONS, build_input_arguments, get_stream_specifier, split_arguments,
};
use crate::location::get_content_name;
use crate::{IngestError, Location, LogParser};

/// The largest pipe that Linux allows by default. A picture then takes few context switches.
const PIPE_BYTES: i32 = 1 << 20;

/// An ffmpeg process. It is killed when this value is dropped, or when the thread that started it ends.
pub(crate) struct Process(pub Child);

impl Process {
    /// Starts ffmpeg with its log in a pipe. It inherits `descriptors`.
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
            .stdout(Stdio::null())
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

/// Opens a regular file. Opening a FIFO could block forever.
pub(crate) fn open_file(path: &Path) -> Result<File, IngestError> {
    let result = path
        .metadata()
        .and_then(|metadata| match metadata.is_file() {
            true => File::open(path),
            false => Err(io::Error::other("it is not a regular file")),
        });
    result.map_err(|error| IngestError::UnreadableFile(path.into(), error))
}

/// Checks that ffmpeg is installed, that a port is free, and that a file or a device can supply
/// `kind`. It waits for ffmpeg, which takes about 0.1 s. A device need not be plugged in yet.
pub fn check_location(location: &Location, kind: MediaKind) -> Result<(), IngestError> {
    if !location.can_supply(kind) {
        let content = get_content_name(kind);
        return Err(IngestError::MissingMedium(location.to_string(), content));
    }
    let binding = match location {
        Location::File(path) => return check_file(location, path, kind),
        Location::Srt(address) => UdpSocket::bind(address).map(drop),
        Location::Rtmp(address, _) => TcpListener::bind(address).map(drop),
        _ => Ok(()),
    };
    binding.map_err(|error| IngestError::Bind(location.to_string(), error))?;
    Process::spawn(&["-version".into()], Stdio::null(), Vec::new()).map(drop)
}

fn check_file(location: &Location, path: &Path, kind: MediaKind) -> Result<(), IngestError> {
    let clip_media = MediaSet::from_iter([MediaKind::Screen]);
    let mut arguments = build_input_arguments(location, clip_media);
    let stream = get_stream_specifier(kind);
    arguments.extend(split_arguments(&format!(
        "-map {stream} -frames 1 -abort_on empty_output -f null -"
    )));
    let mut process = Process::spawn(&arguments, open_file(path)?.into(), Vec::new())?;
    let mut log = LogParser::default();
    process
        .take_log()
        .for_each(|line| _ = log.parse_line(&line));
    let status = process.0.wait()?;
    let cause = match (log.missing_kind, log.last_error) {
        _ if status.success() => return Ok(()),
        (Some(_), _) => format!("it has no {}", get_content_name(kind)),
        (None, error) => error.unwrap_or_else(|| format!("ffmpeg ended with {status}")),
    };
    Err(IngestError::InvalidFile(path.into(), cause))
}
