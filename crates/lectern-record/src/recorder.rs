//! The thread that isolates the live seminar from the disk.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{LocalTime, OutputFrame};

use crate::recording::Recording;

/// Frames that may wait for the disk: about 30 s of four full senders, or 50 MB.
const QUEUE_CAPACITY: usize = 16_384;
/// The delay of a grant's first write, so that the header lists all of its sources.
const FIRST_WRITE_DELAY: Duration = Duration::from_millis(1300);
const WRITE_INTERVAL: Duration = Duration::from_millis(500);

/// A recording directory that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot record to directory {directory:?}")]
pub struct RecordError {
    directory: PathBuf,
    source: std::io::Error,
}

/// The health of a [`Recorder`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordingStatus {
    /// Bytes synchronized to the disk.
    pub written_bytes: u64,
    /// Frames that were not recorded because the disk was too slow or failed.
    pub dropped_frame_count: u64,
    /// The write error that caused the latest drop, or `None` if the disk was too slow.
    pub error: Option<String>,
}

#[derive(Clone, Default)]
struct SharedStatus(Arc<Mutex<RecordingStatus>>);

impl SharedStatus {
    fn lock(&self) -> MutexGuard<'_, RecordingStatus> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn record_drop(&self, frame_count: usize, error: Option<String>) {
        let mut status = self.lock();
        status.dropped_frame_count += frame_count as u64;
        status.error = error;
    }
}

struct QueuedFrame {
    output_time: LocalTime,
    speaker_name: Arc<str>,
    frame: OutputFrame,
}

/// Records every frame that it is given. Dropping it writes the remaining frames.
pub struct Recorder {
    writer: Option<(SyncSender<QueuedFrame>, JoinHandle<()>)>,
    status: SharedStatus,
}

impl Recorder {
    /// Creates `directory` if necessary, verifies that it is writable and starts the writer thread.
    pub fn start(directory: &Path) -> Result<Self, RecordError> {
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        let status = SharedStatus::default();
        let writer = Writer {
            directory: directory.into(),
            status: status.clone(),
        };
        let thread = std::fs::create_dir_all(directory)
            .and_then(|()| tempfile::tempfile_in(directory))
            .and_then(|_| {
                std::thread::Builder::new()
                    .name("recorder".into())
                    .spawn(move || writer.process_queue(&receiver))
            })
            .map_err(|source| RecordError {
                directory: directory.into(),
                source,
            })?;
        Ok(Self {
            writer: Some((sender, thread)),
            status,
        })
    }

    /// Queues a frame that the station output at `now`. Never waits for the disk.
    pub fn record_frame(&self, now: LocalTime, speaker_name: &Arc<str>, frame: &OutputFrame) {
        let queued_frame = QueuedFrame {
            output_time: now,
            speaker_name: speaker_name.clone(),
            frame: frame.clone(),
        };
        if self
            .writer
            .as_ref()
            .is_some_and(|(sender, _)| sender.try_send(queued_frame).is_err())
        {
            self.status.record_drop(1, None);
        }
    }

    /// Returns the counters and the current error.
    pub fn get_status(&self) -> RecordingStatus {
        self.status.lock().clone()
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            if thread.join().is_err() {
                tracing::error!("the recorder thread panicked");
            }
        }
    }
}

struct Writer {
    directory: PathBuf,
    status: SharedStatus,
}

impl Writer {
    fn process_queue(&self, receiver: &Receiver<QueuedFrame>) {
        let mut recordings: [Option<(Instant, Recording)>; SLOT_COUNT] = Default::default();
        loop {
            let next_write_time = recordings
                .iter()
                .flatten()
                .map(|(write_time, _)| *write_time)
                .min();
            let timeout =
                next_write_time.map_or(Duration::MAX, |write_time| write_time - Instant::now());
            let first_frame = match receiver.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => break,
                result => result.ok(),
            };
            // The whole backlog goes into one write, so a slow disk gets fewer and larger writes.
            for QueuedFrame {
                output_time,
                speaker_name,
                frame,
            } in first_frame.into_iter().chain(receiver.try_iter())
            {
                let entry = &mut recordings[frame.grant.slot.index()];
                if let Some((_, mut ended)) =
                    entry.take_if(|(_, recording)| recording.grant != frame.grant)
                {
                    self.write_recording(&mut ended);
                }
                let (_, recording) = entry.get_or_insert_with(|| {
                    (
                        Instant::now() + FIRST_WRITE_DELAY,
                        Recording::new(frame.grant, speaker_name.clone()),
                    )
                });
                recording.add_frame(output_time, speaker_name, frame);
            }
            for (write_time, recording) in recordings.iter_mut().flatten() {
                if *write_time <= Instant::now() {
                    *write_time = Instant::now() + WRITE_INTERVAL;
                    self.write_recording(recording);
                }
            }
        }
        for (_, recording) in recordings.iter_mut().flatten() {
            self.write_recording(recording);
        }
    }

    fn write_recording(&self, recording: &mut Recording) {
        let frame_count = recording.get_pending_frame_count();
        match recording.write_pending_frames(&self.directory) {
            Ok(byte_count) => self.status.lock().written_bytes += byte_count,
            Err(error) => {
                let message = format!("cannot write a recording in {:?}: {error}", self.directory);
                if self.status.lock().error.as_ref() != Some(&message) {
                    tracing::error!("{message}");
                }
                self.status.record_drop(frame_count, Some(message));
            }
        }
    }
}
