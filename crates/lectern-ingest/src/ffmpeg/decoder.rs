//! One ffmpeg process that decodes one track, and the detection of its failures.

use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::process::{ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lectern_types::MediaKind;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::poll::PollFlags;

use super::arguments::{AlphaHandling, OutputFormat, build_output_arguments};
use super::frames::{Frame, FrameReader};
use super::log::LogParser;
use super::process::{Process, enlarge_pipe, wait_for_pipe};
use crate::error::IngestError;
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::track::Track;

/// A process whose output stops for this long, although it has input, is hung.
const HANG_TIMEOUT: Duration = Duration::from_secs(3);
/// The same before its first frame, which may wait for a keyframe.
const START_TIMEOUT: Duration = Duration::from_secs(12);
/// The packets that a working decoder may hold, by track.
pub(crate) const MAX_HELD_PACKET_COUNTS: [u32; 2] = [3, 17];
/// A longer time between two checks is a pause of the station, and not of the process.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Why a process is no longer used.
#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Stopped,
    Exited(ExitStatus),
    Hung,
}

impl Outcome {
    /// Returns whether ffmpeg chose to exit, with or without an error.
    pub fn has_exit_code(self) -> bool {
        matches!(self, Self::Exited(status) if status.code().is_some())
    }

    pub fn is_success(self) -> bool {
        match self {
            Self::Stopped => true,
            Self::Exited(status) => status.success(),
            Self::Hung => false,
        }
    }

    /// `last_error` is from the log of the process.
    pub fn describe_failure(self, last_error: Option<String>) -> String {
        match self {
            Self::Exited(status) => {
                let cause = last_error.filter(|_| self.has_exit_code());
                let cause = cause.unwrap_or_else(|| status.to_string());
                format!("ffmpeg ended and is being restarted: {cause}")
            }
            _ => "ffmpeg stopped decoding and is being restarted".into(),
        }
    }
}

#[derive(Default)]
struct Progress {
    frame_count: AtomicU64,
    /// Whether the consumer has a frame, and so holds the process up.
    is_delivering: AtomicBool,
    /// The intra refreshes that have started in the input.
    refresh_count: AtomicU64,
}

pub(crate) struct Decoder {
    process: Process,
    track: Track,
    log_thread: JoinHandle<LogParser>,
    frame_thread: JoinHandle<()>,
    progress: Arc<Progress>,
    check_time: Instant,
    checked_frame_count: u64,
    /// The packets written since the newest frame. `None` if the process reads its source itself.
    held_packet_count: Option<u32>,
    /// For how long a frame has been due.
    idle_duration: Duration,
}

impl Decoder {
    /// Decodes `format` from the input that `arguments` open. `handle_frame` runs on a thread of its
    /// own, and may block.
    pub fn spawn(
        mut arguments: Vec<String>,
        input: Stdio,
        format: OutputFormat,
        mut handle_frame: impl FnMut(Frame) + Send + 'static,
    ) -> Result<Self, IngestError> {
        let kind = format.kind;
        let (index, index_writer) = io::pipe()?;
        arguments.extend(build_output_arguments(format, index_writer.as_raw_fd()));
        let mut process = Process::spawn(&arguments, input, vec![index_writer.as_raw_fd()])?;
        if let Some(pipe) = &process.0.stdin {
            fcntl(pipe, FcntlArg::F_SETFL(OFlag::O_NONBLOCK)).map_err(io::Error::from)?;
        }
        let media = process.0.stdout.take().expect("the output is a pipe");
        if kind != MediaKind::Audio {
            enlarge_pipe(&media);
        }
        let (lines, (format_sender, formats)) = (process.take_log(), mpsc::channel());
        let progress = Arc::<Progress>::default();
        let log_progress = progress.clone();
        let log_thread = spawn_thread("log", move || {
            let mut log = LogParser::default();
            for line in lines {
                log.refresh_count = log_progress.refresh_count.load(Ordering::Relaxed);
                let picture_format = log.parse_line(&line);
                if log.has_alpha && format.alpha == AlphaHandling::Stop {
                    // The frame reader ends without a format, and ffmpeg when its pipes close.
                    break;
                }
                if let Some(picture_format) = picture_format {
                    _ = format_sender.send(picture_format);
                }
            }
            log
        })?;
        let mut reader = FrameReader::new(kind.into(), index, media, formats);
        let thread_progress = progress.clone();
        let frame_thread = spawn_thread("frames", move || {
            while let Some(frame) = reader.read_frame() {
                thread_progress.frame_count.fetch_add(1, Ordering::Relaxed);
                thread_progress.is_delivering.store(true, Ordering::Relaxed);
                handle_frame(frame);
                thread_progress
                    .is_delivering
                    .store(false, Ordering::Relaxed);
            }
        })?;
        Ok(Self {
            held_packet_count: process.0.stdin.as_ref().map(|_| 0),
            process,
            track: kind.into(),
            log_thread,
            frame_thread,
            progress,
            check_time: Instant::now(),
            checked_frame_count: 0,
            idle_duration: Duration::ZERO,
        })
    }

    /// Writes one packet to a process whose input is a pipe. It waits while that pipe is full.
    pub fn write_packet(&mut self, shared: &Shared, mut bytes: &[u8]) -> Result<(), Outcome> {
        self.held_packet_count = self.held_packet_count.map(|count| count.saturating_add(1));
        while let Some(pipe) = &mut self.process.0.stdin
            && !bytes.is_empty()
        {
            match pipe.write(bytes) {
                Ok(length) => bytes = &bytes[length..],
                Err(error) => {
                    match error.kind() {
                        io::ErrorKind::WouldBlock => {
                            _ = wait_for_pipe(pipe, PollFlags::POLLOUT, POLL_INTERVAL)
                        }
                        _ => std::thread::sleep(POLL_INTERVAL),
                    }
                    self.check_progress(shared, true)?;
                }
            }
        }
        Ok(())
    }

    /// Records that the packet which was just written starts an intra refresh.
    pub fn record_refresh(&self) {
        self.progress.refresh_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns an error if the process must be replaced or the ingest is stopped.
    pub fn check_health(&mut self, shared: &Shared) -> Result<(), Outcome> {
        let max_count = MAX_HELD_PACKET_COUNTS[self.track as usize];
        self.check_progress(
            shared,
            self.held_packet_count.is_none_or(|count| count > max_count),
        )
    }

    pub fn is_delivering(&self) -> bool {
        self.progress.is_delivering.load(Ordering::Relaxed)
    }

    pub fn has_frames(&self) -> bool {
        self.checked_frame_count > 0
    }

    /// Returns for how long the process has had input without decoding its first frame.
    pub fn get_start_delay(&self) -> Duration {
        match self.checked_frame_count {
            0 => self.idle_duration,
            _ => Duration::ZERO,
        }
    }

    /// Ends the input, and waits until the process has failed or all of its frames are delivered.
    pub fn wait_for_outcome(&mut self, shared: &Shared) -> Outcome {
        (self.process.0.stdin, self.held_packet_count) = (None, None);
        let start_time = Instant::now();
        loop {
            match self.check_health(shared) {
                // A live track's successor is waiting, so the first checks are frequent.
                Ok(()) => std::thread::sleep((start_time.elapsed() / 4).min(POLL_INTERVAL)),
                Err(outcome) => return outcome,
            }
        }
    }

    /// Ends the process and returns what it logged.
    pub fn finish(self) -> LogParser {
        drop(self.process);
        _ = self.frame_thread.join();
        self.log_thread.join().unwrap_or_default()
    }

    fn check_progress(&mut self, shared: &Shared, has_input: bool) -> Result<(), Outcome> {
        if !shared.is_running() {
            return Err(Outcome::Stopped);
        }
        if self.frame_thread.is_finished()
            && let Ok(Some(status)) = self.process.0.try_wait()
        {
            return Err(Outcome::Exited(status));
        }
        let elapsed = std::mem::replace(&mut self.check_time, Instant::now()).elapsed();
        let frame_count = self.progress.frame_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.checked_frame_count, frame_count) != frame_count {
            self.held_packet_count = self.held_packet_count.map(|_| 0);
            self.idle_duration = Duration::ZERO;
        } else if has_input && !self.is_delivering() {
            self.idle_duration += elapsed.min(MAX_CHECK_INTERVAL);
        }
        let timeout = if frame_count == 0 {
            START_TIMEOUT
        } else {
            HANG_TIMEOUT
        };
        match self.idle_duration > timeout || self.process.is_suspended() {
            true => Err(Outcome::Hung),
            false => Ok(()),
        }
    }
}
