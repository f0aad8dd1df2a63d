//! Stores and repairs the lesson of a station that records.
//!
//! The driver passes the protocol's lesson inputs through a bounded [queue](exchange) to the lesson
//! thread, which runs the engine on the [disk](storage) and returns repair packets. The recorder's
//! thread makes the logs durable and writes the Matroska files. The driver waits for neither.

mod commands;
mod exchange;
mod progress;
mod quota;
mod rescue;
mod storage;
mod worker;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lectern_export::Quota;
use lectern_proto::Station;
use lectern_record::{Recorder, RecordingStatus};
use lectern_types::{ChunkOrigin, LessonInput, LocalTime};
use nix::sys::eventfd::EventFd;

use self::exchange::SharedExchange;
pub use self::progress::{LessonProgress, MissingBytes};
use self::quota::start_quota_thread;
use crate::clock::{Clock, read_host_clock};
use crate::disk::{StateDirectory, spawn_disk_thread};
use crate::{EventSink, StationOptions};

/// The time at the exit for which the lesson thread may write its queue.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The driver's end of the lesson thread.
pub(crate) struct LessonService {
    recorder: Recorder,
    exchange: SharedExchange,
    /// Is disconnected when the thread ends.
    exit_receiver: Receiver<()>,
    _quota_thread: Option<SyncSender<()>>,
}

impl LessonService {
    /// Starts the threads. `waker` makes the driver call [`Self::exchange_data`].
    pub fn start(
        directory: &Path,
        clock: Clock,
        waker: Arc<EventFd>,
        is_traced: bool,
        options: &StationOptions,
        state_directory: &StateDirectory,
    ) -> Result<Self> {
        let (recorder, is_repairer) = (Recorder::start(directory)?, options.repair == Some(true));
        let quota_thread = options.record_quota_mib.map(|quota_mib| {
            let quota = Quota::new(directory, quota_mib << 20, is_repairer);
            start_quota_thread(quota, directory.into(), recorder.get_store().clone())
                .context("cannot start the quota thread")
        });
        let exchange = SharedExchange::default();
        let context = worker::Context {
            store: recorder.get_store().clone(),
            exchange: exchange.clone(),
            clock,
            waker,
            is_traced,
            is_repairer,
            last_layer: options.record_content.unwrap_or_default().get_last_layer(),
        };
        let (exit_sender, exit_receiver) = sync_channel(0);
        let run_thread = move || {
            let _exit_sender = exit_sender;
            context.run_until_closed();
        };
        let builder = std::thread::Builder::new().name("lesson".into());
        (builder.spawn(run_thread)).context("cannot start the lesson thread")?;
        let (state, queue, store) = (
            state_directory.clone(),
            exchange.clone(),
            recorder.get_store().clone(),
        );
        spawn_disk_thread(move || rescue::replay_inputs(&state, &queue, &store))
            .context("cannot start the thread for rescued frames")?;
        Ok(Self {
            recorder,
            exchange,
            exit_receiver,
            _quota_thread: quota_thread.transpose()?,
        })
    }

    /// Gives `station` the repair packets that are ready, and unless it `is_stopping`, has it take a slot for them.
    pub fn supply_repair_packets(&self, now: LocalTime, station: &mut Station, is_stopping: bool) {
        let mut exchange = self.exchange.lock();
        station.set_repair_pending(now, exchange.progress.repair.is_pending && !is_stopping);
        (exchange.repair_bodies.drain(..)).for_each(|body| station.push_repair_packet(body));
        exchange.repair_demand = station.get_repair_demand();
    }

    /// Queues the lesson inputs of `station`, whose checkpoint is current, and traces what became held.
    pub fn exchange_data(&self, station: &mut Station, sink: &mut Option<Box<dyn EventSink>>) {
        let inputs = Vec::from_iter(std::iter::from_fn(|| station.poll_lesson_input()));
        if let Some(sink) = sink {
            for input in &inputs {
                if let LessonInput::Chunk(chunk) = input
                    && chunk.origin == ChunkOrigin::Captured
                {
                    sink.record_lesson_chunk(read_host_clock(), chunk);
                }
            }
        }
        let dropped_count = self
            .exchange
            .push_inputs(inputs, station.get_repair_demand());
        if dropped_count > 0 {
            (self.recorder.get_store()).record_dropped_frames(dropped_count);
        }
        if let Some(sink) = sink {
            self.trace_held_ranges(sink.as_mut());
        }
    }

    /// Returns the health of the disk.
    pub fn get_status(&self) -> RecordingStatus {
        let mut status = self.recorder.get_status();
        status.backlog = status.backlog.max(self.exchange.lock().get_backlog());
        status
    }

    /// Returns what the current or last seminar lacks.
    pub fn get_progress(&self) -> LessonProgress {
        self.exchange.lock().progress
    }

    /// Stores what has been queued, and finishes the files. What the disk does not take goes to
    /// the `state` directory. Fails unless that is only what a reported fault refused.
    pub fn finish_recording(
        mut self,
        sink: &mut Option<Box<dyn EventSink>>,
        state: &StateDirectory,
    ) -> Result<()> {
        self.exchange.close();
        let is_stalled =
            self.exit_receiver.recv_timeout(EXIT_TIMEOUT) == Err(RecvTimeoutError::Timeout);
        if let Some(sink) = sink {
            self.trace_held_ranges(sink.as_mut());
        }
        let result = self.recorder.finish_recording().and_then(|()| {
            match is_stalled || self.exchange.lock().has_chunks() {
                true => Err(io::Error::other("the disk is stalled or has failed")),
                false => Ok(()),
            }
        });
        let exchange = self.exchange.lock();
        if result.is_ok() && exchange.refusal_time.is_none() {
            return Ok(());
        }
        let inputs = exchange.list_unstored_inputs();
        drop(exchange);
        let outcome = match rescue::write_inputs(state, inputs) {
            Ok(()) => "are in the state directory until the next start".into(),
            Err(error) => {
                format!("are not recorded, because the state directory fails too: {error}")
            }
        };
        if let Err(error) = result {
            bail!("cannot finish the recording: {error}; the frames that waited for it {outcome}");
        }
        tracing::warn!("the last frames that the recording disk refused {outcome}");
        Ok(())
    }

    fn trace_held_ranges(&self, sink: &mut dyn EventSink) {
        let ranges = std::mem::take(&mut self.exchange.lock().held_ranges);
        for (time, log, range) in ranges {
            sink.record_lesson_range(time, log, range);
        }
    }
}

impl Drop for LessonService {
    fn drop(&mut self) {
        self.exchange.close();
    }
}
