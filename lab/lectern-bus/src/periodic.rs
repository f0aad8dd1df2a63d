//! A thread that calls a function at a fixed interval.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The interval at which the emulator, a relay and the hub read their sockets.
pub(crate) const STEP_INTERVAL: Duration = Duration::from_millis(5);

/// Dropping it waits until the thread has ended.
pub(crate) struct PeriodicThread {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl PeriodicThread {
    pub fn spawn(
        name: &str,
        interval: Duration,
        mut run_step: impl FnMut() + Send + 'static,
    ) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                run_step();
            }
        })?;
        Ok(Self {
            stop_sender,
            thread: Some(thread),
        })
    }
}

impl Drop for PeriodicThread {
    fn drop(&mut self) {
        // Both calls fail only after a panic, which the thread has already reported.
        _ = self.stop_sender.send(());
        _ = self.thread.take().map(JoinHandle::join);
    }
}
