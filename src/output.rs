//! The log and the standard output, neither of which may stop or block a service.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::signal::{SigSet, SigmaskHow};
use tracing::Level;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::writer::{BoxMakeWriter, MakeWriter};
use tracing_subscriber::prelude::*;

/// Writes that can wait for a blocked stream. The queue is allocated in full.
const QUEUE_CAPACITY: usize = 1024;
/// Time for which a blocked stream can delay the exit.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// A stream that its own thread writes. Text is dropped if the queue is full or the write fails.
pub struct QueuedStream {
    writer: NonBlocking,
    guard: Option<WorkerGuard>,
}

impl QueuedStream {
    pub fn open(stream: impl Write + Send + 'static) -> Self {
        // The thread inherits the mask, so it never takes a signal for which another one waits.
        let previous_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK);
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(QUEUE_CAPACITY)
            .thread_name("output")
            .finish(stream);
        previous_mask
            .and_then(|mask| mask.thread_set_mask())
            .expect("SIG_SETMASK is a valid operation");
        Self {
            writer,
            guard: Some(guard),
        }
    }

    pub fn print_line(&self, line: &str) {
        write_line(self.writer.clone(), line);
    }
}

impl Drop for QueuedStream {
    /// Waits until the queue is written, for at most [`FLUSH_TIMEOUT`].
    fn drop(&mut self) {
        // If the queue is full, the guard calls `println!`, which can itself block or panic.
        let (sender, receiver) = mpsc::channel::<()>();
        let guard = self.guard.take();
        _ = thread::Builder::new().spawn(move || drop((guard, sender)));
        _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

/// Standard error. A service queues its lines; any other command waits for each write.
pub struct Log {
    command_line_level: Option<Level>,
    queue: Option<QueuedStream>,
}

impl Log {
    pub fn open(command_line_level: Option<Level>, is_service: bool) -> Self {
        Self {
            command_line_level,
            queue: is_service.then(|| QueuedStream::open(io::stderr())),
        }
    }

    /// Directs `tracing` events here. `configured_level` applies if there is no `--log-level`.
    pub fn install_subscriber(&self, configured_level: Option<Level>) {
        let level = self.command_line_level.or(configured_level);
        tracing_subscriber::fmt()
            .with_max_level(level.unwrap_or(Level::INFO))
            .with_target(false)
            .with_ansi(io::stderr().is_terminal())
            // A failed write would be reported with `eprintln!`, which panics.
            .log_internal_errors(false)
            .with_writer(self.create_writer())
            .finish()
            // The parser warns about every packet of a damaged stream, which would flood the log.
            .with(filter_fn(|metadata| {
                !metadata.target().starts_with("mpeg2ts_reader")
            }))
            .init();
    }

    /// Writes `error` after the lines that are already logged.
    pub fn print_error(&self, error: &anyhow::Error) {
        let line = format!("error: {error:#}");
        write_line(self.create_writer().make_writer(), &line);
    }

    fn create_writer(&self) -> BoxMakeWriter {
        match &self.queue {
            Some(queue) => BoxMakeWriter::new(queue.writer.clone()),
            None => BoxMakeWriter::new(io::stderr),
        }
    }
}

/// Uses a single write, so that a full queue drops the whole line.
fn write_line(mut writer: impl Write, line: &str) {
    _ = writer.write_all(format!("{line}\n").as_bytes());
}
