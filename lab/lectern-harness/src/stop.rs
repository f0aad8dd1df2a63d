//! Ends periodic threads.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

/// Ends a periodic thread when its sender is dropped.
pub struct StopSignal(Receiver<()>);

impl StopSignal {
    pub fn new() -> (Sender<()>, Self) {
        let (sender, receiver) = mpsc::channel();
        (sender, Self(receiver))
    }

    /// Waits for `interval`, and returns whether the thread should continue.
    pub fn wait_interval(&self, interval: Duration) -> bool {
        self.0.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
    }
}
