//! The thread that makes the logs durable and writes the Matroska files.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use lectern_types::TurnId;

use crate::directory::probe_directory;
use crate::logs::removal::{delete_logs, load_removed_turns, write_marker};
use crate::logs::segments::SegmentFiles;
use crate::logs::state::{LogState, StoredState, read_state, read_write_time, write_state};
use crate::logs::{LogDirectory, count_bytes, is_recent};
use crate::store::{Commit, DELETION_MESSAGE, Exchange, LogStore, describe_error};
use crate::turn_files::TurnFiles;

/// The longest time between two checks of the timers and of the directory.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The delay from a failure to the next probe, which keeps a fault reported while nobody speaks.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The time between two searches for old logs whose files were deleted.
const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// The time at the exit for which files are brought up to date. The next start does the rest.
const MAX_EXIT_DURATION: Duration = Duration::from_secs(10);

/// A turn whose logs or files are changing.
struct ActiveTurn {
    /// That of the newest state on the disk.
    sequence: u64,
    held_bytes: u64,
    discard_count: u32,
    files: TurnFiles,
}

pub(crate) struct Worker {
    store: LogStore,
    directory: LogDirectory,
    segments: SegmentFiles,
    /// The device of the logs, while they are open.
    device: Option<u64>,
    turns: BTreeMap<TurnId, ActiveTurn>,
    /// Present while the latest disk operation has failed.
    probe_time: Option<Instant>,
    sweep_time: Instant,
    /// The turns whose commits are ignored.
    removed_turns: BTreeSet<TurnId>,
    /// Those of them whose logs still exist.
    pending_deletions: Vec<TurnId>,
}

impl Worker {
    /// Invalidates what a previous worker has opened.
    pub(crate) fn new(store: LogStore) -> Self {
        let directory = LogDirectory::new(&store.recording_directory);
        let mut worker = Self {
            store,
            segments: SegmentFiles::new(directory.clone()),
            directory,
            device: None,
            turns: BTreeMap::new(),
            probe_time: None,
            sweep_time: Instant::now(),
            removed_turns: BTreeSet::new(),
            pending_deletions: Vec::new(),
        };
        worker.close_logs();
        worker
    }

    /// Probes the directory and opens the logs unless they are open. Reports and returns the error.
    pub(crate) fn check_directory(&mut self) -> io::Result<()> {
        self.store.status.record_operation_start(None);
        self.probe_time = None;
        let result = (probe_directory(&self.store.recording_directory))
            .and_then(|()| self.device.map_or_else(|| self.open_logs(), |_| Ok(())));
        self.store.status.record_operation_end();
        result.inspect_err(|error| self.report_failure(error))
    }

    /// Runs until the store is closed, and then stores and writes what remains.
    pub(crate) fn run_until_closed(mut self) {
        let mut has_work = false;
        loop {
            let timeout = if has_work {
                Duration::ZERO
            } else {
                TICK_INTERVAL
            };
            let (is_open, is_failing) = (self.device.is_some(), self.probe_time.is_some());
            let is_ready = |exchange: &Exchange| {
                exchange.is_closed
                    || !is_failing
                        && (!exchange.commits.is_empty() || exchange.is_requested && !is_open)
            };
            let mut exchange = self.store.wait_for_change(timeout, is_ready);
            let (is_closed, is_requested) = (exchange.is_closed, exchange.is_requested);
            let (commits, failure) = (
                std::mem::take(&mut exchange.commits),
                exchange.failure.take(),
            );
            drop(exchange);

            self.check_logs(failure, is_requested);
            let commit_error = self.store_commits(commits);
            if self.device.is_some()
                && let Err(error) = self.remove_turns()
            {
                self.report_failure(&error);
            }
            if is_closed {
                let deadline = Instant::now() + MAX_EXIT_DURATION;
                while self.update_files(true) && Instant::now() < deadline {}
                self.close_logs();
                return self.store.status.set_exit_error(commit_error);
            }
            has_work = self.update_files(false);
        }
    }

    /// Closes the logs if they have vanished or another disk is mounted over them, and opens them when they are needed.
    fn check_logs(&mut self, failure: Option<(String, bool)>, is_requested: bool) {
        let now = Instant::now();
        self.store.status.record_operation_start(None);
        let metadata = self.directory.path.metadata();
        self.store.status.record_operation_end();
        let is_deleted = metadata.is_err() && !self.turns.is_empty();
        let has_vanished = failure
            .as_ref()
            .is_some_and(|(_, has_vanished)| *has_vanished);
        if self.device.is_some()
            && (has_vanished || metadata.ok().map(|data| data.dev()) != self.device)
        {
            self.close_logs();
        }
        let is_due =
            (self.probe_time).map_or(is_requested && self.device.is_none(), |time| time <= now);
        if is_due {
            _ = self.check_directory();
        }
        match failure {
            Some((message, true)) => self.report_problem(&message),
            Some((message, false)) => self.report_failure(&message),
            None if is_deleted => self.report_problem(&DELETION_MESSAGE),
            None => {}
        }
    }

    fn open_logs(&mut self) -> io::Result<()> {
        fs::create_dir_all(&self.directory.path)?;
        File::open(&self.store.recording_directory)?.sync_all()?;
        self.removed_turns = load_removed_turns(&self.directory)?;
        let mut stored_turns = Vec::new();
        for turn in self.directory.list_turns()? {
            self.store.status.record_operation_start(None);
            match self.open_turn(turn) {
                Ok(state) => stored_turns.extend(state.map(|state| (turn, state))),
                Err(error) => self.report_problem(&format!("the logs of turn {turn}: {error}")),
            }
        }
        self.device = Some(self.directory.path.metadata()?.dev());
        self.sweep_time = Instant::now();
        self.store.update_exchange(|exchange| {
            exchange.stored_turns = Some(stored_turns);
            exchange.removed_turns = self.removed_turns.iter().copied().collect();
        });
        Ok(())
    }

    /// Resumes the files of a stored turn, or removes its logs. Returns its state if it is recent.
    fn open_turn(&mut self, turn: TurnId) -> io::Result<Option<LogState>> {
        let turn_path = self.directory.get_turn_path(turn);
        let stored = read_state(&self.directory, turn)?;
        let Some(stored) = stored.filter(|stored| stored.has_segments(&self.directory, turn))
        else {
            // Its Matroska files stay, and no later ones replace them.
            return fs::remove_dir_all(turn_path).map(|()| None);
        };
        let active = self.load_turn(turn, stored.sequence, stored.state.clone())?;
        if !active.files.is_up_to_date() {
            self.turns.insert(turn, active);
        }
        Ok(self.is_turn_recent(turn).then_some(stored.state))
    }

    fn is_turn_recent(&self, turn: TurnId) -> bool {
        read_write_time(&self.directory, turn).is_none_or(is_recent)
    }

    /// Removes the requested turns, and between two seminars the old ones whose files were deleted.
    fn remove_turns(&mut self) -> io::Result<()> {
        let mut exchange = self.store.lock_exchange();
        let mut turns = std::mem::take(&mut exchange.removal_requests);
        let is_writer_informed = exchange.removed_turns.is_empty() || exchange.is_closed;
        drop(exchange);
        if self.turns.is_empty() && self.sweep_time <= Instant::now() {
            self.sweep_time = Instant::now() + SWEEP_INTERVAL;
            let old_turns = self.directory.list_turns()?.into_iter();
            turns.extend(old_turns.filter(|&turn| self.is_abandoned(turn).unwrap_or(false)));
        }
        while let Some(turn) = self.pending_deletions.pop_if(|_| is_writer_informed) {
            self.store.status.record_operation_start(None);
            delete_logs(&self.directory, turn)?;
        }
        for turn in turns {
            if self.removed_turns.insert(turn) {
                write_marker(&self.directory, turn);
                self.turns.remove(&turn);
                self.pending_deletions.push(turn);
                self.store.lock_exchange().removed_turns.push(turn);
            }
        }
        Ok(())
    }

    /// Returns whether `turn` repairs nobody any more, and the user has deleted or moved its files.
    fn is_abandoned(&self, turn: TurnId) -> io::Result<bool> {
        self.store.status.record_operation_start(None);
        if self.is_turn_recent(turn) {
            return Ok(false);
        }
        let stored = read_state(&self.directory, turn)?.unwrap_or_default();
        Ok((self.load_turn(turn, stored.sequence, stored.state)?.files).were_files_removed())
    }

    fn load_turn(&self, turn: TurnId, sequence: u64, state: LogState) -> io::Result<ActiveTurn> {
        let LogState {
            held,
            discard_count,
            ..
        } = state;
        let (turn_path, now) = (self.directory.get_turn_path(turn), Instant::now());
        Ok(ActiveTurn {
            sequence,
            held_bytes: count_bytes(&held),
            discard_count,
            files: TurnFiles::load(turn, turn_path, &self.store.recording_directory, held, now)?,
        })
    }

    fn close_logs(&mut self) {
        self.device = None;
        self.pending_deletions.clear();
        self.store.update_exchange(|exchange| {
            exchange.generation += 1;
            (exchange.stored_turns, exchange.failure) = (None, None);
            exchange.commits.clear();
        });
        for (_, mut active) in std::mem::take(&mut self.turns) {
            active.files.close_current_file();
        }
        self.segments.close_files();
    }

    /// Returns the error, if a commit was not stored.
    fn store_commits(&mut self, commits: BTreeMap<TurnId, Commit>) -> Option<String> {
        let generation = self.store.lock_exchange().generation;
        let start_time = commits.values().map(|commit| commit.start_time).min();
        let mut last_error = None;
        for (turn, commit) in commits
            .into_iter()
            .filter(|(_, commit)| commit.generation == generation)
        {
            if self.removed_turns.contains(&turn) {
                continue;
            }
            self.store.status.record_operation_start(start_time);
            if let Err(error) = self.synchronize_segments(turn, &commit) {
                // The kernel may have discarded the bytes, so only the stored states are true.
                self.close_logs();
                self.report_failure(&describe_error(&error));
                last_error = Some(error.to_string());
                break;
            }
            self.store.status.record_operation_start(start_time);
            if let Err(error) = self.store_state(turn, &commit.state) {
                self.report_failure(&error);
                last_error = Some(error.to_string());
                self.store
                    .update_exchange(|exchange| match exchange.commits.entry(turn) {
                        Entry::Occupied(newer) => newer.into_mut().absorb(Some(commit)),
                        Entry::Vacant(entry) => _ = entry.insert(commit),
                    });
            }
        }
        self.store.status.record_operation_end();
        last_error
    }

    fn synchronize_segments(&self, turn: TurnId, commit: &Commit) -> io::Result<()> {
        for segment in &commit.segments {
            File::open(segment.get_path(&self.directory))?.sync_data()?;
        }
        if commit.has_new_segment {
            File::open(self.directory.get_turn_path(turn))?.sync_all()?;
            File::open(&self.directory.path)?.sync_all()?;
        }
        Ok(())
    }

    fn store_state(&mut self, turn: TurnId, state: &LogState) -> io::Result<()> {
        if !self.turns.contains_key(&turn) {
            // The engine knows turns of which it holds no byte yet.
            if !self.directory.get_turn_path(turn).try_exists()? {
                fs::create_dir(self.directory.get_turn_path(turn))?;
            }
            let stored = read_state(&self.directory, turn)?.unwrap_or_default();
            let active = self.load_turn(turn, stored.sequence, stored.state)?;
            self.turns.insert(turn, active);
        }
        let active = self.turns.get_mut(&turn).expect("the turn was loaded");
        if active.discard_count < state.discard_count {
            active.files.require_rewrite(Instant::now())?;
        } else {
            // The engine starts without the logs of a turn that is not recent.
            active.files.keep_files_if_shrunk(&state.held)?;
        }
        active.discard_count = state.discard_count;
        let stored = StoredState {
            sequence: active.sequence + 1,
            state: state.clone(),
        };
        write_state(&self.directory, turn, &stored)?;
        active.sequence = stored.sequence;
        let held_bytes = count_bytes(&state.held);
        let old_held_bytes = std::mem::replace(&mut active.held_bytes, held_bytes);
        (self.store.status).record_write(held_bytes.saturating_sub(old_held_bytes));
        let now = Instant::now();
        if let Err(error) = active.files.set_held(now, &state.held, &mut self.segments) {
            active.files.handle_failure(now);
            self.report_failure(&error);
        }
        Ok(())
    }

    /// Runs one step of each turn, and returns whether any has more work.
    fn update_files(&mut self, is_exiting: bool) -> bool {
        let (mut has_work, mut failures) = (false, Vec::new());
        for (turn, ActiveTurn { files, .. }) in &mut self.turns {
            let (status, now) = (&self.store.status, Instant::now());
            status.record_operation_start(None);
            match files.run_step(now, &mut self.segments, status, is_exiting) {
                Ok(has_more) => has_work |= has_more,
                Err(error) => {
                    // The exit tries one rewrite in place of a failed file.
                    let had_current = files.handle_failure(now);
                    has_work |= is_exiting && had_current;
                    failures.push((*turn, error, is_exiting && !had_current));
                }
            }
        }
        self.store.status.record_operation_end();
        for (turn, error, is_final) in failures {
            self.report_failure(&describe_error(&error));
            if is_final {
                self.turns.remove(&turn);
            }
        }
        let now = Instant::now();
        (self.turns).retain(|_, active| !active.files.can_be_dropped(now));
        if !has_work {
            self.segments.close_files();
        }
        has_work
    }

    fn report_failure(&mut self, error: &dyn std::fmt::Display) {
        self.report_problem(error);
        self.probe_time
            .get_or_insert(Instant::now() + PROBE_INTERVAL);
    }

    fn report_problem(&self, cause: &dyn std::fmt::Display) {
        let directory = &self.store.recording_directory;
        let message = format!("cannot write a recording in {directory:?}: {cause}");
        self.store.status.record_failure(0, message);
    }
}
