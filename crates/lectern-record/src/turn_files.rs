//! Keeps the Matroska files of one turn as whole as its logs.
//!
//! One projection follows the logs. When repair has filled gaps that it has passed, a second one starts
//! from the beginning, and replaces the first one's files once it has caught up.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lectern_types::{Layer, TurnId};

use crate::file::TEMPORARY_SUFFIX;
use crate::logs::segments::SegmentFiles;
use crate::logs::{TurnRanges, contains_range, count_bytes, subtract_ranges};
use crate::manifest::Manifest;
use crate::projection::{LogView, Projection};
use crate::status::SharedStatus;

/// How long a gap is waited for, and a turn's first write delayed so that its header lists all sources.
/// With the channel's delay and the commit interval, it stays under the 2 s that a kill may cost.
const SETTLING_TIME: Duration = Duration::from_millis(900);
/// A file is closed after this time without new bytes. The end of a turn can look like an outage.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time without new bytes, a turn's projection is dropped.
const RETENTION_TIME: Duration = Duration::from_secs(600);
/// Rewrites are at least this far apart, and this fraction of the turn's length. That bounds their
/// average write rate at this multiple of the stream's.
const MIN_REWRITE_INTERVAL: Duration = Duration::from_secs(2);
const REWRITE_INTERVAL_DIVISOR: u32 = 10;

type LogEnds = [u64; Layer::ALL.len()];

pub(crate) struct TurnFiles {
    turn: TurnId,
    turn_path: PathBuf,
    manifest: Manifest,
    held: TurnRanges,
    /// The time of the last change of `held`.
    change_time: Instant,
    settled_ends: LogEnds,
    /// The later ends of `held`, and their times.
    unsettled_ends: VecDeque<(Instant, LogEnds)>,
    /// The projection whose files are in the recording directory.
    current: Option<Projection>,
    /// The projection that is catching up.
    successor: Option<Projection>,
    /// Whether `current` has finished its file since the last change.
    is_closed: bool,
    /// The long gaps that the published files have.
    outages: TurnRanges,
    /// No rewrite starts earlier, except the last one of a whole turn.
    min_rewrite_time: Instant,
}

impl TurnFiles {
    /// `held` is what an earlier process has stored, if anything.
    pub(crate) fn load(
        turn: TurnId,
        turn_path: PathBuf,
        recording_directory: &Path,
        held: TurnRanges,
        now: Instant,
    ) -> io::Result<Self> {
        Ok(Self {
            turn,
            manifest: Manifest::load(turn_path.clone(), recording_directory)?,
            turn_path,
            settled_ends: get_ends(&held),
            held,
            change_time: now,
            unsettled_ends: VecDeque::new(),
            current: None,
            successor: None,
            is_closed: false,
            outages: Default::default(),
            min_rewrite_time: now + SETTLING_TIME,
        })
    }

    /// Returns whether the files have all held bytes, and are finished.
    pub(crate) fn is_up_to_date(&self) -> bool {
        count_bytes(&self.held) <= self.manifest.get_log_bytes()
    }

    /// Returns whether the user has deleted or moved all of the turn's files.
    pub(crate) fn were_files_removed(&self) -> bool {
        self.is_up_to_date() && !self.manifest.has_files()
    }

    /// Returns whether this object has nothing to do unless more bytes arrive.
    pub(crate) fn can_be_dropped(&self, now: Instant) -> bool {
        let is_expired = now > self.change_time + RETENTION_TIME;
        self.is_up_to_date()
            && (self.current.as_ref())
                .is_none_or(|current| is_expired || current.are_logs_whole(&self.held))
    }

    pub(crate) fn set_held(
        &mut self,
        now: Instant,
        held: &TurnRanges,
        files: &mut SegmentFiles,
    ) -> io::Result<()> {
        if *held == self.held {
            return Ok(());
        }
        let base = Layer::Base as usize;
        let new_ranges = subtract_ranges(&held[base], &self.held[base]);
        self.held.clone_from(held);
        (self.change_time, self.is_closed) = (now, false);
        self.unsettled_ends.push_back((now, get_ends(held)));
        let mut logs = LogView {
            files,
            held,
            settled_ends: self.settled_ends,
        };
        let projections = self.current.iter_mut().chain(&mut self.successor);
        for projection in projections {
            projection.add_late_slides(&mut logs, &new_ranges)?;
        }
        Ok(())
    }

    /// Does a bounded amount of work, and returns whether more is ready. With `is_exiting`, nothing is waited for.
    pub(crate) fn run_step(
        &mut self,
        now: Instant,
        files: &mut SegmentFiles,
        status: &SharedStatus,
        is_exiting: bool,
    ) -> io::Result<bool> {
        let is_settled = |(time, _): &mut (Instant, _)| is_exiting || *time + SETTLING_TIME <= now;
        while let Some((_, ends)) = self.unsettled_ends.pop_front_if(is_settled) {
            self.settled_ends = ends;
        }
        if self.advance_current(now, files, status, is_exiting)? {
            return Ok(true);
        }
        if self.successor.is_none() && self.is_rewrite_due(now, is_exiting) {
            self.start_successor(now, files)?;
        }
        self.advance_successor(now, files, status)
    }

    /// Drops the projections after an error. The published files stay until a new one replaces them.
    ///
    /// Returns whether there was a current one.
    pub(crate) fn handle_failure(&mut self, now: Instant) -> bool {
        let had_current = self.current.is_some();
        let interval = (self.successor.take()).map_or(MIN_REWRITE_INTERVAL, |successor| {
            compute_rewrite_interval(&successor)
        });
        self.min_rewrite_time = now + interval;
        self.close_current_file();
        had_current
    }

    /// Has the files replaced at once, also after a restart, because they have bytes that were discarded.
    pub(crate) fn require_rewrite(&mut self, now: Instant) -> io::Result<()> {
        self.close_current_file();
        (self.successor, self.min_rewrite_time) = (None, now);
        self.manifest.set_log_bytes(0)
    }

    /// Leaves the files for good if `held` lacks bytes that they may have. New ones then start beside them.
    pub(crate) fn keep_files_if_shrunk(&mut self, held: &TurnRanges) -> io::Result<()> {
        let mut layers = self.held.iter().zip(held);
        if layers.any(|(old, new)| old.iter().any(|range| !contains_range(new, range))) {
            self.close_current_file();
            self.successor = None;
            self.manifest.forget_files()?;
        }
        Ok(())
    }

    /// Drops the current projection, and gives its file an index if the disk allows it.
    pub(crate) fn close_current_file(&mut self) {
        if let Some(mut current) = self.current.take() {
            _ = current.files.close_file();
        }
    }

    fn advance_current(
        &mut self,
        now: Instant,
        files: &mut SegmentFiles,
        status: &SharedStatus,
        is_exiting: bool,
    ) -> io::Result<bool> {
        let Some(current) = self.current.as_mut().filter(|_| !self.is_closed) else {
            return Ok(false);
        };
        let has_more = current.write_batch(&mut LogView {
            files,
            held: &self.held,
            settled_ends: self.settled_ends,
        })?;
        self.is_closed = !has_more && (is_exiting || self.change_time + IDLE_TIMEOUT <= now);
        if self.is_closed {
            current.close_file(&self.held)?;
        }
        publish_files(current, &mut self.manifest, false)?;
        if self.is_closed && !current.is_outdated(&self.held) {
            self.manifest.set_log_bytes(count_bytes(&self.held))?;
        }
        for (outages, new_outages) in self.outages.iter_mut().zip(&mut current.outages) {
            outages.extend(std::mem::take(new_outages));
        }
        status.record_write(std::mem::take(&mut current.files.written_bytes));
        if let Some((frame_count, message)) = current.refusal.take() {
            status.record_failure(frame_count, message);
        }
        Ok(has_more)
    }

    fn is_rewrite_due(&self, now: Instant, is_exiting: bool) -> bool {
        let is_allowed = self.min_rewrite_time <= now;
        let Some(current) = &self.current else {
            return (is_allowed || is_exiting) && !self.is_up_to_date();
        };
        // A fade's repair waits for the turn's end, and an outage's only until one log has it whole.
        let is_quiet = self.change_time + compute_rewrite_interval(current) <= now;
        let has_repaired_outage = (self.outages.iter().zip(&self.held))
            .any(|(outages, held)| outages.iter().any(|range| contains_range(held, range)));
        let is_due = is_allowed && has_repaired_outage
            || self.is_closed && (is_exiting || is_quiet || current.are_logs_whole(&self.held));
        is_due && current.is_outdated(&self.held)
    }

    fn start_successor(&mut self, now: Instant, files: &mut SegmentFiles) -> io::Result<()> {
        self.min_rewrite_time = now + SETTLING_TIME;
        // A kill leaves the files of an unfinished rewrite.
        for entry in self.turn_path.read_dir()? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(TEMPORARY_SUFFIX) {
                std::fs::remove_file(path)?;
            }
        }
        // A rewrite that cannot finish must not take the last space from the logs.
        let disk = rustix::fs::statvfs(&self.turn_path)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < count_bytes(&self.held) {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        let mut logs = LogView {
            files,
            held: &self.held,
            settled_ends: self.settled_ends,
        };
        self.successor = Projection::new(self.turn, self.turn_path.clone(), &mut logs)?;
        if self.successor.is_none() && self.change_time + IDLE_TIMEOUT <= now {
            // Without a status the turn gets no file, until more bytes arrive.
            self.manifest.set_log_bytes(count_bytes(&self.held))?;
        }
        Ok(())
    }

    fn advance_successor(
        &mut self,
        now: Instant,
        files: &mut SegmentFiles,
        status: &SharedStatus,
    ) -> io::Result<bool> {
        let Some(successor) = &mut self.successor else {
            return Ok(false);
        };
        let has_more = successor.write_batch(&mut LogView {
            files,
            held: &self.held,
            settled_ends: self.settled_ends,
        })?;
        status.record_write(std::mem::take(&mut successor.files.written_bytes));
        if !has_more {
            // A finished file is not replaced by one without an index.
            if self.is_closed {
                successor.close_file(&self.held)?;
            }
            publish_files(successor, &mut self.manifest, true)?;
            if self.current.is_some() {
                successor.refusal = None;
                self.min_rewrite_time = now + compute_rewrite_interval(successor);
            }
            for (outages, held) in self.outages.iter_mut().zip(&self.held) {
                let open_ranges = outages.iter().filter(|range| !contains_range(held, range));
                *outages = open_ranges.cloned().collect();
            }
            (self.current, self.is_closed) = (self.successor.take(), false);
        }
        Ok(true)
    }
}

fn publish_files(
    projection: &mut Projection,
    manifest: &mut Manifest,
    is_replacement: bool,
) -> io::Result<()> {
    let drafts = projection.files.take_drafts()?;
    if is_replacement || !drafts.is_empty() {
        for (file_id, path) in manifest.publish_drafts(drafts, is_replacement)? {
            projection.files.set_path(file_id, path);
        }
    }
    Ok(())
}

fn compute_rewrite_interval(projection: &Projection) -> Duration {
    (projection.get_duration() / REWRITE_INTERVAL_DIVISOR).max(MIN_REWRITE_INTERVAL)
}

fn get_ends(held: &TurnRanges) -> LogEnds {
    held.each_ref()
        .map(|ranges| ranges.last().map_or(0, |range| range.end))
}
