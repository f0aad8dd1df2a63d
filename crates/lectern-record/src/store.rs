//! The interface through which one thread reads and writes the logs, while another makes them durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lectern_types::{LogId, TurnId};

use crate::logs::LogDirectory;
use crate::logs::segments::{SegmentFiles, SegmentId, list_segments, split_range};
use crate::logs::state::LogState;
use crate::status::{RecordingStatus, SharedStatus};

pub(crate) const DELETION_MESSAGE: &str = "its logs were deleted";

/// Returns whether `error` of an access to the logs means that they were deleted or truncated.
pub(crate) fn has_vanished(error: &io::Error) -> bool {
    error.kind() == ErrorKind::UnexpectedEof
        || error.raw_os_error() == Some(rustix::io::Errno::NOENT.raw_os_error())
}

/// Returns the message for `error` of an access to the logs.
pub(crate) fn describe_error(error: &io::Error) -> String {
    match has_vanished(error) {
        true => DELETION_MESSAGE.into(),
        false => error.to_string(),
    }
}

/// A state that waits for the recorder's thread.
pub(crate) struct Commit {
    pub state: LogState,
    /// The [`Exchange::generation`] of the logs that it describes.
    pub generation: u64,
    /// The segments that were written since the last state that is durable.
    pub segments: BTreeSet<SegmentId>,
    /// Whether one of `segments` is new.
    pub has_new_segment: bool,
    /// When the oldest of those writes happened.
    pub start_time: Instant,
}

/// What the two threads exchange. The lock is never held during a disk operation.
#[derive(Default)]
pub(crate) struct Exchange {
    /// Grows whenever what is known of the logs becomes invalid, as when their disk is replaced.
    pub generation: u64,
    /// The recent turns on the disk, from when the logs are opened until [`LogStore::open_logs`] takes them.
    pub stored_turns: Option<Vec<(TurnId, LogState)>>,
    /// Whether a writer waits for `stored_turns`.
    pub is_requested: bool,
    pub commits: BTreeMap<TurnId, Commit>,
    /// The error of an access to the logs, and whether they have to be opened again.
    pub failure: Option<(String, bool)>,
    /// The turns whose logs the recorder's thread is asked to remove.
    pub removal_requests: Vec<TurnId>,
    /// The removed turns of which the writer has not heard. Their logs are deleted after it has.
    pub removed_turns: Vec<TurnId>,
    pub is_closed: bool,
}

/// A handle to the logs of a [`Recorder`](crate::Recorder).
#[derive(Clone)]
pub struct LogStore {
    pub(crate) recording_directory: PathBuf,
    pub(crate) status: SharedStatus,
    exchange: Arc<(Mutex<Exchange>, Condvar)>,
    is_paused: Arc<AtomicBool>,
}

impl LogStore {
    pub(crate) fn new(recording_directory: &Path) -> Self {
        Self {
            recording_directory: recording_directory.into(),
            status: SharedStatus::default(),
            exchange: Arc::default(),
            is_paused: Arc::default(),
        }
    }

    /// Returns the logs and the recent turns in them, or `None` if the disk is not ready within `timeout`.
    ///
    /// It succeeds once, and again after [`LogFiles::is_valid`] has become `false`.
    pub fn open_logs(&self, timeout: Duration) -> Option<(LogFiles, Vec<(TurnId, LogState)>)> {
        self.update_exchange(|exchange| exchange.is_requested = true);
        let mut exchange =
            self.wait_for_change(timeout, |exchange| exchange.stored_turns.is_some());
        let turns = exchange.stored_turns.take()?;
        exchange.is_requested = false;
        let segments = (turns.iter()).flat_map(|(turn, state)| list_segments(*turn, &state.held));
        let files = LogFiles {
            store: self.clone(),
            generation: exchange.generation,
            files: SegmentFiles::new(LogDirectory::new(&self.recording_directory)),
            existing_segments: segments.map(|(segment, _)| segment).collect(),
            uncommitted: BTreeMap::new(),
        };
        Some((files, turns))
    }

    /// Counts frames that were not stored, because the disk was too slow or has failed.
    pub fn record_dropped_frames(&self, frame_count: usize) {
        self.status.record_dropped_frames(frame_count);
    }

    /// Reports `message` as a fault, and lets [`Self::open_logs`] succeed again.
    pub fn reopen_logs(&self, message: &str) {
        self.update_exchange(|exchange| exchange.failure = Some((message.into(), true)));
    }

    /// Has the logs of `turn` deleted within seconds. Its Matroska files are the caller's to delete.
    pub fn remove_turn(&self, turn: TurnId) {
        self.update_exchange(|exchange| exchange.removal_requests.push(turn));
    }

    /// Makes the writes to the logs fail as on a full disk, or stops doing so. The caller reports the cause.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
    }

    /// Returns the counters and the latest error.
    pub fn get_status(&self) -> RecordingStatus {
        let commit_time = (self.lock_exchange().commits.values())
            .map(|commit| commit.start_time)
            .min();
        self.status.get_snapshot(commit_time)
    }

    /// Reports `message` as a fault.
    pub fn report_problem(&self, message: String) {
        self.status.record_failure(0, message);
    }

    pub(crate) fn lock_exchange(&self) -> MutexGuard<'_, Exchange> {
        (self.exchange.0.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn update_exchange(&self, update: impl FnOnce(&mut Exchange)) {
        update(&mut self.lock_exchange());
        self.exchange.1.notify_all();
    }

    /// Locks the exchange once `is_ready` accepts it, or after `timeout`.
    pub(crate) fn wait_for_change(
        &self,
        timeout: Duration,
        is_ready: impl Fn(&Exchange) -> bool,
    ) -> MutexGuard<'_, Exchange> {
        let is_waiting = |exchange: &mut Exchange| !is_ready(exchange);
        let result =
            (self.exchange.1).wait_timeout_while(self.lock_exchange(), timeout, is_waiting);
        result.unwrap_or_else(PoisonError::into_inner).0
    }
}

/// Positioned access to the logs. It never synchronizes a file, and reports its errors as a fault.
pub struct LogFiles {
    store: LogStore,
    generation: u64,
    files: SegmentFiles,
    /// These are never created again, because a new file would have zeros in place of held bytes.
    existing_segments: BTreeSet<SegmentId>,
    /// The writes of each turn since its last commit. The states are placeholders.
    uncommitted: BTreeMap<TurnId, Commit>,
}

impl LogFiles {
    /// Returns `false` once the logs have to be opened again, and what they hold may have changed.
    pub fn is_valid(&self) -> bool {
        self.store.lock_exchange().generation == self.generation
    }

    /// Returns the directory that has the turns' directories.
    pub fn get_directory(&self) -> &Path {
        &self.files.directory.path
    }

    /// Reads bytes that were written, by this process or before it.
    pub fn read_bytes(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        (self.files.read_bytes(log, offset, buffer)).inspect_err(|error| self.report_error(error))
    }

    /// Writes `bytes` at `offset`. They count as held only once a committed state names them.
    pub fn write_bytes(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.store.is_paused.load(Ordering::Relaxed) {
            return Err(ErrorKind::StorageFull.into());
        }
        split_range(log, offset..offset + bytes.len() as u64)
            .try_for_each(|(segment, _)| self.prepare_segment(segment))
            .and_then(|()| self.files.write_bytes(log, offset, bytes))
            .inspect_err(|error| self.report_error(error))
    }

    /// Has the recorder's thread synchronize the turn's logs, store `state` and update its files. Never waits.
    pub fn commit_turn(&mut self, turn: TurnId, state: LogState) {
        let mut commit = self.uncommitted.remove(&turn).unwrap_or_default();
        (commit.state, commit.generation) = (state, self.generation);
        self.store.update_exchange(|exchange| {
            if exchange.generation == self.generation {
                commit.absorb(exchange.commits.remove(&turn));
                exchange.commits.insert(turn, commit);
            }
        });
    }

    /// Returns the turns that were removed since the last call. They must not be read or written any more.
    pub fn take_removed_turns(&mut self) -> Vec<TurnId> {
        let turns = std::mem::take(&mut self.store.lock_exchange().removed_turns);
        if !turns.is_empty() {
            self.close_files();
            (self.existing_segments).retain(|segment| !turns.contains(&segment.log.turn));
        }
        turns
    }

    /// Lets the disk be unmounted. The next access opens its file again.
    pub fn close_files(&mut self) {
        self.files.close_files();
    }

    /// Reports an error of the disk that has the logs.
    pub fn report_error(&self, error: &io::Error) {
        self.store.update_exchange(|exchange| {
            if exchange.generation == self.generation {
                let (_, had_vanished) = exchange.failure.take().unwrap_or_default();
                exchange.failure =
                    Some((describe_error(error), has_vanished(error) || had_vanished));
            }
        });
    }

    fn prepare_segment(&mut self, segment: SegmentId) -> io::Result<()> {
        let commit = self.uncommitted.entry(segment.log.turn).or_default();
        if !self.existing_segments.contains(&segment) {
            let directory = &self.files.directory;
            match fs::create_dir(directory.get_turn_path(segment.log.turn)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => result?,
            }
            (File::options().append(true).create(true)).open(segment.get_path(directory))?;
            self.existing_segments.insert(segment);
            commit.has_new_segment = true;
        }
        commit.segments.insert(segment);
        Ok(())
    }
}

impl Default for Commit {
    fn default() -> Self {
        Self {
            state: LogState::default(),
            generation: 0,
            segments: BTreeSet::new(),
            has_new_segment: false,
            start_time: Instant::now(),
        }
    }
}

impl Commit {
    /// Takes over the writes of an `earlier` commit that has not been stored.
    pub(crate) fn absorb(&mut self, earlier: Option<Self>) {
        if let Some(mut earlier) = earlier {
            self.segments.append(&mut earlier.segments);
            self.has_new_segment |= earlier.has_new_segment;
            self.start_time = earlier.start_time;
        }
    }
}
