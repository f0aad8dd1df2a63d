//! The log of what the runner did.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use lectern_trace::{
    Micros, RUNNER_LOG_FILE_NAME, RunnerEvent, RunnerLogWriter, RunnerRecord, read_observer_clock,
};

/// The runner log, writable from any thread. Only [`Self::flush`] can block on the disk.
pub struct RunnerLog {
    queue: Sender<RunnerRecord>,
    output: Mutex<(Receiver<RunnerRecord>, RunnerLogWriter<File>)>,
}

impl RunnerLog {
    pub fn create(output_directory: &Path) -> Result<Self> {
        let file = File::create(output_directory.join(RUNNER_LOG_FILE_NAME))?;
        let (queue, records) = mpsc::channel();
        Ok(Self {
            queue,
            output: Mutex::new((records, RunnerLogWriter::new(file))),
        })
    }

    /// Logs `event` at the current time.
    pub fn record_event(&self, event: RunnerEvent) {
        self.record_event_at(read_observer_clock(), event);
    }

    pub fn record_event_at(&self, time: Micros, event: RunnerEvent) {
        self.queue
            .send(RunnerRecord { time, event })
            .expect("the log owns the receiver");
    }

    pub fn flush(&self) -> Result<()> {
        let (records, writer) = &mut *self.output.lock().unwrap_or_else(PoisonError::into_inner);
        records.try_iter().for_each(|record| writer.append(&record));
        writer.flush().context("cannot write the runner log")
    }
}
