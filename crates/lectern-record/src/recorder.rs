//! The interface that isolates the live seminar from the disk.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use lectern_types::{FloorView, GrantId, LinkStats, LocalTime, OutputFrame, SlotState, StateView};

use crate::directory::is_invalid_path;
use crate::queue::{Batch, Message, Payload, Queue};
use crate::status::{RecordingStatus, SharedStatus};
use crate::writer::Writer;

/// The time without progress of the disk after which the remaining frames are given up at the exit.
const EXIT_STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// The same for the second disk, which has no backlog of its own and may be the same one.
const RESCUE_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time for which a stalled disk delays the start.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// A recording directory that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot record to directory {directory:?}")]
pub struct RecordError {
    directory: PathBuf,
    source: io::Error,
}

/// Records every frame that it is given. Dropping it writes the remaining frames, unless the disk stalls.
pub struct Recorder {
    directory: PathBuf,
    queue: Arc<Queue>,
    /// Is disconnected when the writer thread ends.
    probe_receiver: Option<Receiver<io::Result<()>>>,
    status: SharedStatus,
    /// What has been taken from the stalled writer.
    backlog: Option<Batch>,
}

impl Recorder {
    /// Starts the writer thread, which creates `directory` if necessary.
    ///
    /// A path that cannot be a directory is an error. A disk fault is retried, and reported by
    /// [`Self::get_status`].
    pub fn start(directory: &Path) -> Result<Self, RecordError> {
        let build_error = |source| RecordError {
            directory: directory.into(),
            source,
        };
        let queue = Arc::<Queue>::default();
        let writer_queue = queue.clone();
        let (probe_sender, probe_receiver) = sync_channel(1);
        let status = SharedStatus::default();
        let (writer_directory, writer_status) = (directory.to_owned(), status.clone());
        std::thread::Builder::new()
            .name("recorder".into())
            .spawn(move || {
                let run_writer = || {
                    let mut writer = Writer::new(writer_directory.clone(), writer_status.clone());
                    _ = probe_sender.try_send(writer.check_directory());
                    writer.process_queue(&writer_queue);
                };
                while catch_unwind(AssertUnwindSafe(run_writer)).is_err() {
                    let message = "the recorder failed, and continues in new files".into();
                    writer_status.record_failure(0, Some(message));
                }
            })
            .map_err(build_error)?;
        let first_probe = probe_receiver.recv_timeout(FIRST_PROBE_TIMEOUT);
        let recorder = Self {
            directory: directory.into(),
            queue,
            probe_receiver: Some(probe_receiver),
            status,
            backlog: None,
        };
        match first_probe {
            Ok(Err(error)) if is_invalid_path(&error) => Err(build_error(error)),
            _ => Ok(recorder),
        }
    }

    /// Queues a frame that the station output at `now`. Never waits for the disk.
    pub fn record_frame(&self, now: LocalTime, speaker_name: &Arc<str>, frame: &OutputFrame) {
        let payload = Payload::Frame {
            speaker_name: speaker_name.clone(),
            frame: frame.clone(),
        };
        self.enqueue_message(now, payload);
    }

    /// Queues an audio frame that was repaired at `now`, too late to be played.
    pub fn record_late_frame(&self, now: LocalTime, speaker_name: &Arc<str>, frame: &OutputFrame) {
        let payload = Payload::LateFrame {
            speaker_name: speaker_name.clone(),
            frame: frame.clone(),
        };
        self.enqueue_message(now, payload);
    }

    /// Has a file that starts before the stream of `keyframe` does list its track. The frame is not recorded.
    pub fn declare_track(&self, now: LocalTime, keyframe: OutputFrame) {
        self.enqueue_message(now, Payload::TrackDeclaration(keyframe));
    }

    /// Queues that the holder released `grant`. Call it before the views that lack the holder.
    pub fn record_release(&self, now: LocalTime, grant: GrantId) {
        self.enqueue_message(now, Payload::Release(grant));
    }

    /// Queues the seminar, the speakers, the pointer and the focus areas. Call it on every change.
    pub fn record_views(&self, now: LocalTime, floor: &FloorView, state: &StateView) {
        self.enqueue_message(
            now,
            Payload::Views(Arc::new((floor.clone(), state.clone()))),
        );
    }

    /// Extends each holder's static screen up to the time at which it was last known to be current.
    ///
    /// Call it at least every 0.5 s, after [`Self::record_frame`] for every frame that was output.
    pub fn confirm_screens(&self, now: LocalTime, floor: &FloorView, stats: &LinkStats) {
        for (slot_state, slot_stats) in floor.slots.iter().zip(&stats.slots) {
            if let (SlotState::Held(holder), Some(age_ms)) = (slot_state, slot_stats.screen_age_ms)
            {
                let payload = Payload::ScreenConfirmation {
                    grant: holder.grant,
                    time: now - Duration::from_millis(age_ms),
                };
                self.enqueue_message(now, payload);
            }
        }
    }

    /// Returns the directory that [`Self::start`] was given.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the counters and the latest error.
    pub fn get_status(&self) -> RecordingStatus {
        self.status.get_snapshot()
    }

    /// Writes the remaining frames and closes the files. Fails if the disk makes no progress,
    /// or has refused frames since it last worked.
    pub fn finish_recording(&mut self) -> io::Result<()> {
        self.queue.close_queue();
        let Some(receiver) = self.probe_receiver.take() else {
            return Ok(());
        };
        wait_for_writer(&receiver, &self.status, EXIT_STALL_TIMEOUT)?;
        (self.status.get_exit_error()).map_or(Ok(()), |message| Err(io::Error::other(message)))
    }

    /// After [`Self::finish_recording`] has failed, writes the frames that the disk has not taken to another directory, and
    /// returns the time that they span.
    ///
    /// `find_directory` may wait for its disk. Fails if that disk fails or makes no progress,
    /// and can then be called with another directory.
    pub fn rescue_backlog(
        &mut self,
        find_directory: impl FnOnce() -> io::Result<PathBuf> + Send + 'static,
    ) -> io::Result<Duration> {
        let backlog = (self
            .backlog
            .get_or_insert_with(|| self.queue.take_backlog()))
        .clone();
        let span = (backlog.messages.back().zip(backlog.messages.front()))
            .map_or(Duration::ZERO, |(last, first)| {
                last.output_time - first.output_time
            });
        let ((sender, receiver), status) = (sync_channel::<()>(0), SharedStatus::default());
        let writer_status = status.clone();
        let write_backlog = move || {
            let _sender = sender;
            Writer::new(find_directory()?, writer_status).process_backlog(backlog);
            Ok(())
        };
        let builder = std::thread::Builder::new().name("recorder".into());
        let thread = builder.spawn::<_, io::Result<()>>(write_backlog)?;
        wait_for_writer(&receiver, &status, RESCUE_STALL_TIMEOUT)?;
        (thread.join()).map_err(|_| io::Error::other("the recorder failed"))??;
        (status.get_exit_error()).map_or(Ok(span), |message| Err(io::Error::other(message)))
    }

    fn enqueue_message(&self, now: LocalTime, payload: Payload) {
        let dropped_frame_count = self.queue.push_message(Message {
            output_time: now,
            enqueue_time: Instant::now(),
            payload,
        });
        if dropped_frame_count > 0 {
            self.status.record_failure(dropped_frame_count, None);
        }
    }
}

/// Waits until `receiver` is disconnected. Fails once `status` has shown no progress for `timeout`.
fn wait_for_writer<T>(
    receiver: &Receiver<T>,
    status: &SharedStatus,
    timeout: Duration,
) -> io::Result<()> {
    let mut progress = (status.get_operation_count(), Instant::now());
    while !matches!(
        receiver.recv_timeout(PROGRESS_POLL_INTERVAL),
        Err(RecvTimeoutError::Disconnected)
    ) {
        let operation_count = status.get_operation_count();
        if operation_count != progress.0 {
            progress = (operation_count, Instant::now());
        } else if progress.1.elapsed() >= timeout {
            let message = format!("the disk has not responded for {timeout:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
    }
    Ok(())
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Err(error) = self.finish_recording() {
            tracing::error!("cannot finish the recording: {error}");
        }
    }
}
