//! The state that the threads of one [`Ingest`](crate::Ingest) share.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind, MediaSet};

use crate::location::get_content_name;
use crate::{Location, Sink};

/// The longest time for which a thread does not notice that it must stop.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A medium without a frame for this long is reported.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that opening a source takes, and for which a failure is reported.
const REPORT_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct Shared {
    pub location: Location,
    pub media: MediaSet,
    pub sink: Arc<dyn Sink>,
    pub is_stopped: AtomicBool,
    start_time: LocalTime,
    status: Mutex<Status>,
}

#[derive(Default)]
pub(crate) struct Status {
    /// The later of the arrival and the capture time of each medium's newest frame.
    pub frame_times: [Option<LocalTime>; MediaKind::ALL.len()],
    /// When the newest datagram of a transport stream arrived.
    pub datagram_time: Option<LocalTime>,
    /// The requested media that the current sender does not have.
    pub missing_media: MediaSet,
    /// Whether a clip has been decoded to its end.
    pub is_finished: bool,
    failure: Option<(LocalTime, String)>,
}

impl Shared {
    pub fn new(location: Location, media: MediaSet, sink: Arc<dyn Sink>) -> Self {
        Self {
            location,
            media,
            start_time: sink.read_time(),
            sink,
            is_stopped: AtomicBool::new(false),
            status: Mutex::default(),
        }
    }

    pub fn lock_status(&self) -> MutexGuard<'_, Status> {
        lock_mutex(&self.status)
    }

    pub fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }

    /// Returns early, with `false`, if the ingest is stopped.
    pub fn wait_until(&self, time: LocalTime) -> bool {
        while self.is_running() {
            match time - self.sink.read_time() {
                Duration::ZERO => return true,
                remaining => thread::sleep(remaining.min(POLL_INTERVAL)),
            }
        }
        false
    }

    pub fn report_failure(&self, message: impl std::fmt::Display) {
        let message = format!("{}: {message}", self.location);
        self.lock_status().failure = Some((self.sink.read_time(), message));
    }

    /// Returns whether a live source has no current frame of `kind`.
    pub fn is_stalled(&self, kind: MediaKind) -> bool {
        let deadline = match self.lock_status().frame_times[kind as usize] {
            Some(time) => time + STALL_TIMEOUT,
            None => self.start_time + REPORT_DURATION,
        };
        !self.location.is_file() && self.sink.read_time() > deadline
    }

    pub fn get_failure(&self) -> Option<String> {
        let (time, message) = self.lock_status().failure.clone()?;
        (self.sink.read_time() - time < REPORT_DURATION).then_some(message)
    }

    pub fn get_problem(&self, kind: MediaKind) -> Option<String> {
        let (location, content) = (&self.location, get_content_name(kind));
        if self.lock_status().missing_media.contains(kind) {
            return Some(format!("{location} has no {content}"));
        }
        let stall = || format!("no {content} is arriving from {location}");
        self.get_failure()
            .or_else(|| self.is_stalled(kind).then(stall))
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new()
        .name(format!("ingest-{name}"))
        .spawn(function)
}
