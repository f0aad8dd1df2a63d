//! The state that the threads of one [`Ingest`](crate::Ingest) share.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind, MediaSet};

use crate::location::Location;
use crate::selection::Selection;
use crate::sink::Sink;
use crate::timing::Timeline;
use crate::track::Track;

/// The longest time for which a thread does not notice that it must stop.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest time from one start of ffmpeg to the next after a failure.
pub(crate) const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the expected time to the next frame, so that one pause does not hide the next.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(1500);
/// A medium whose next frame is overdue by this much is reported.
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
    timeline: Mutex<Timeline>,
    selections: [Mutex<Selection>; MediaKind::ALL.len()],
}

#[derive(Default)]
struct Status {
    /// The time of each medium's newest frame, and the interval before it.
    frames: [Option<(LocalTime, Duration)>; MediaKind::ALL.len()],
    /// By track, whether the source declares that it has none.
    is_missing: [bool; 2],
    /// By track, the time and the message of the newest failure.
    failures: [Option<(LocalTime, String)>; 2],
}

impl Shared {
    pub fn new(location: Location, media: MediaSet, sink: Arc<dyn Sink>) -> Self {
        Self {
            location,
            media,
            start_time: sink.read_time(),
            selections: MediaKind::ALL.map(|_| Mutex::new(Selection::new(sink.read_time()))),
            sink,
            is_stopped: AtomicBool::new(false),
            status: Mutex::default(),
            timeline: Mutex::default(),
        }
    }

    pub fn lock_timeline(&self) -> MutexGuard<'_, Timeline> {
        lock_mutex(&self.timeline)
    }

    /// A frame is delivered under this lock, so that none follows the end of its selection.
    pub fn lock_selection(&self, kind: MediaKind) -> MutexGuard<'_, Selection> {
        lock_mutex(&self.selections[kind as usize])
    }

    /// Converts a time of the source with the current offset, or returns the current time without one.
    pub fn get_capture_time(&self, track: Track, time_micros: i64) -> LocalTime {
        match self.lock_timeline().get_offset(track) {
            Some(offset) => LocalTime::from_micros(time_micros + offset),
            None => self.sink.read_time(),
        }
    }

    fn lock_status(&self) -> MutexGuard<'_, Status> {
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

    pub fn record_frame(&self, kind: MediaKind, capture_time: LocalTime) {
        let time = capture_time.max(self.sink.read_time());
        let frame = &mut self.lock_status().frames[kind as usize];
        let interval = frame.map_or(Duration::MAX, |(previous_time, _)| time - previous_time);
        *frame = Some((time, interval.min(MAX_FRAME_INTERVAL)));
    }

    /// Returns the later of the delivery time and the capture time of the newest frame of `kind`.
    pub fn get_frame_time(&self, kind: MediaKind) -> Option<LocalTime> {
        Some(self.lock_status().frames[kind as usize]?.0)
    }

    pub fn set_track_missing(&self, track: Track, is_missing: bool) {
        self.lock_status().is_missing[track as usize] = is_missing;
    }

    pub fn lacks_track(&self, track: Track) -> bool {
        self.lock_status().is_missing[track as usize]
    }

    pub fn report_failure(&self, tracks: &[Track], message: impl std::fmt::Display) {
        let failure = (
            self.sink.read_time(),
            format!("{}: {message}", self.location),
        );
        for &track in tracks {
            self.lock_status().failures[track as usize] = Some(failure.clone());
        }
    }

    /// Calls `attempt` until it succeeds or the ingest is stopped, and reports its errors for `tracks`.
    pub fn retry_until_success(
        &self,
        tracks: &[Track],
        mut attempt: impl FnMut() -> Result<(), String>,
    ) {
        while self.is_running() {
            let start_time = self.sink.read_time();
            match attempt() {
                Ok(()) => return,
                Err(message) => self.report_failure(tracks, message),
            }
            self.wait_until(start_time + RESTART_INTERVAL);
        }
    }

    /// Returns whether a live source has no current frame of `kind`.
    pub fn is_stalled(&self, kind: MediaKind) -> bool {
        let deadline = match self.lock_status().frames[kind as usize] {
            Some((time, interval)) => time + interval + STALL_TIMEOUT,
            None => self.start_time + REPORT_DURATION,
        };
        !self.location.is_file() && self.sink.read_time() > deadline
    }

    pub fn get_failure(&self, track: Track) -> Option<String> {
        let (time, message) = self.lock_status().failures[track as usize].clone()?;
        (self.sink.read_time() - time < REPORT_DURATION).then_some(message)
    }

    pub fn get_problem(&self, kind: MediaKind) -> Option<String> {
        let track = Track::from(kind);
        let (location, name) = (&self.location, track.get_name());
        let describe_absence = || format!("{location} has no {name}");
        let describe_stall = || format!("no {name} is arriving from {location}");
        self.get_failure(track)
            .or_else(|| self.lacks_track(track).then(describe_absence))
            .or_else(|| self.is_stalled(kind).then(describe_stall))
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
