//! The threads of the HTTP servers.

use std::io;
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A thread that runs asynchronous tasks. Dropping it cancels them.
pub(crate) struct RuntimeThread {
    pub handle: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl RuntimeThread {
    /// Starts a thread whose nice value is `nice_increment` above that of the calling thread.
    pub fn spawn(name: String, nice_increment: i32) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        thread::Builder::new().name(name).spawn(move || {
            // Linux keeps one nice value per thread.
            if let Err(error) = rustix::process::nice(nice_increment) {
                tracing::warn!(%error, "cannot lower the priority of a server thread");
            }
            runtime.block_on(stop_receiver).ok();
        })?;
        Ok(Self {
            handle,
            _stop_sender: stop_sender,
        })
    }
}
