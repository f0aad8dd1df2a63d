//! The interface that isolates the live seminar from the disk.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use crate::directory::is_invalid_path;
use crate::status::RecordingStatus;
use crate::store::LogStore;
use crate::worker::Worker;

/// The time without progress of the disk after which the remaining bytes are given up at the exit.
const EXIT_STALL_TIMEOUT: Duration = Duration::from_secs(15);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time for which a stalled disk delays the start.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Transcoding and rewriting yield the processor to the protocol, the viewers and the encoders.
const NICE_INCREMENT: i32 = 5;
/// The delay after a panic of the thread, whose cause may be in the stored logs.
const RESTART_DELAY: Duration = Duration::from_secs(2);

/// A recording directory that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot record to directory {directory:?}")]
pub struct RecordError {
    directory: PathBuf,
    source: io::Error,
}

/// Owns the thread that makes the logs of a directory durable, and writes their Matroska files.
///
/// Dropping it finishes what has been committed, unless the disk stalls.
pub struct Recorder {
    store: LogStore,
    /// Is disconnected when the thread ends.
    probe_receiver: Option<Receiver<io::Result<()>>>,
}

impl Recorder {
    /// Starts the thread, which creates `directory` if necessary.
    ///
    /// A path that cannot be a directory is an error. A disk fault is retried, and reported by
    /// [`Self::get_status`].
    pub fn start(directory: &Path) -> Result<Self, RecordError> {
        let build_error = |source| RecordError {
            directory: directory.into(),
            source,
        };
        let (store, (probe_sender, probe_receiver)) = (LogStore::new(directory), sync_channel(1));
        let thread_store = store.clone();
        let run_thread = move || {
            _ = rustix::process::nice(NICE_INCREMENT);
            let run_worker = || {
                let mut worker = Worker::new(thread_store.clone());
                _ = probe_sender.try_send(worker.check_directory());
                worker.run_until_closed();
            };
            while catch_unwind(AssertUnwindSafe(run_worker)).is_err() {
                let message = "the recorder failed, and starts again".to_owned();
                thread_store.status.record_failure(0, message.clone());
                if thread_store.lock_exchange().is_closed {
                    return thread_store.status.set_exit_error(Some(message));
                }
                std::thread::sleep(RESTART_DELAY);
            }
        };
        let builder = std::thread::Builder::new().name("recorder".into());
        builder.spawn(run_thread).map_err(build_error)?;
        let first_probe = probe_receiver.recv_timeout(FIRST_PROBE_TIMEOUT);
        let recorder = Self {
            store,
            probe_receiver: Some(probe_receiver),
        };
        match first_probe {
            Ok(Err(error)) if is_invalid_path(&error) => Err(build_error(error)),
            _ => Ok(recorder),
        }
    }

    /// Returns the handle through which the logs are written.
    pub fn get_store(&self) -> &LogStore {
        &self.store
    }

    /// Returns the counters and the latest error.
    pub fn get_status(&self) -> RecordingStatus {
        self.store.get_status()
    }

    /// Stores the committed states and finishes the files. Fails if the disk makes no progress, or refuses a state.
    pub fn finish_recording(&mut self) -> io::Result<()> {
        (self.store).update_exchange(|exchange| exchange.is_closed = true);
        let Some(receiver) = self.probe_receiver.take() else {
            return Ok(());
        };
        let status = &self.store.status;
        let mut progress = (status.get_operation_count(), Instant::now());
        while !matches!(
            receiver.recv_timeout(PROGRESS_POLL_INTERVAL),
            Err(RecvTimeoutError::Disconnected)
        ) {
            let operation_count = status.get_operation_count();
            if operation_count != progress.0 {
                progress = (operation_count, Instant::now());
            } else if progress.1.elapsed() >= EXIT_STALL_TIMEOUT {
                let message = format!("the disk has not responded for {EXIT_STALL_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
        }
        (status.get_exit_error()).map_or(Ok(()), |message| Err(io::Error::other(message)))
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Err(error) = self.finish_recording() {
            tracing::error!("cannot finish the recording: {error}");
        }
    }
}
