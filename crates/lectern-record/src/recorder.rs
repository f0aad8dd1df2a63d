//! The queue that isolates the live seminar from the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lectern_types::{FloorView, LinkStats, LocalTime, OutputFrame, SlotState, StateView};

use crate::directory::is_invalid_path;
use crate::status::{RecordingStatus, SharedStatus};
use crate::writer::{Message, Payload, Writer};

/// Frames that may wait for the disk: about 30 s of four full senders, or 50 MB.
const QUEUE_CAPACITY: usize = 16_384;
/// The longest time for which a stalled disk delays the start.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// A recording directory that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot record to directory {directory:?}")]
pub struct RecordError {
    directory: PathBuf,
    source: io::Error,
}

/// Records every frame that it is given. Dropping it writes the remaining frames.
pub struct Recorder {
    writer: Option<(SyncSender<Message>, JoinHandle<()>)>,
    status: SharedStatus,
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
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        let (probe_sender, probe_receiver) = sync_channel(1);
        let status = SharedStatus::default();
        let mut writer = Writer::new(directory.into(), status.clone());
        let thread = std::thread::Builder::new()
            .name("recorder".into())
            .spawn(move || {
                _ = probe_sender.send(writer.check_directory());
                writer.process_queue(&receiver);
            })
            .map_err(build_error)?;
        match probe_receiver.recv_timeout(FIRST_PROBE_TIMEOUT) {
            Ok(Err(error)) if is_invalid_path(&error) => Err(build_error(error)),
            _ => Ok(Self {
                writer: Some((sender, thread)),
                status,
            }),
        }
    }

    /// Queues a frame that the station output at `now`. Never waits for the disk.
    pub fn record_frame(&self, now: LocalTime, speaker_name: &Arc<str>, frame: &OutputFrame) {
        let payload = Payload::Frame {
            speaker_name: speaker_name.clone(),
            frame: frame.clone(),
        };
        self.enqueue_frame(now, payload);
    }

    /// Queues an audio frame that was repaired at `now`, too late to be played.
    pub fn record_late_frame(&self, now: LocalTime, frame: &OutputFrame) {
        self.enqueue_frame(now, Payload::LateFrame(frame.clone()));
    }

    fn enqueue_frame(&self, now: LocalTime, payload: Payload) {
        if !self.enqueue_message(now, payload) {
            self.status.record_failure(1, None);
        }
    }

    /// Queues the seminar, the speakers, the pointer and the focus areas. Call it on every change.
    pub fn record_views(&self, now: LocalTime, floor: &FloorView, state: &StateView) {
        self.enqueue_message(
            now,
            Payload::Views(Box::new((floor.clone(), state.clone()))),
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

    /// Returns the counters and the latest error.
    pub fn get_status(&self) -> RecordingStatus {
        self.status.get_snapshot()
    }

    /// Returns `false` if the queue is full.
    fn enqueue_message(&self, now: LocalTime, payload: Payload) -> bool {
        let message = Message {
            output_time: now,
            enqueue_time: Instant::now(),
            payload,
        };
        self.writer
            .as_ref()
            .is_some_and(|(sender, _)| sender.try_send(message).is_ok())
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
