//! Keeps a recording directory within a size, by deleting its oldest seminars.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_record::{LogUsage, RECENT_TURN_AGE, measure_logs};
use lectern_types::TurnId;

use crate::archive::VIDEO_DIRECTORY_NAME;
use crate::catalog::has_extension;
use crate::error::{ExportError, Result};
use crate::pins::Pins;
use crate::{Catalog, Seminar};

/// A speaker owes repair for at most this time, plus half the length of its seminar.
const MAX_OWED_TIME: Duration = Duration::from_secs(20 * 60);

/// The limit on the recordings, the logs and the videos of one directory.
pub struct Quota {
    directory: PathBuf,
    max_bytes: u64,
    /// A repairer owes every lesson for [`RECENT_TURN_AGE`].
    is_repairer: bool,
    catalog: Catalog,
}

impl Quota {
    /// Does not read `directory`.
    pub fn new(directory: &Path, max_bytes: u64, is_repairer: bool) -> Self {
        Self {
            directory: directory.into(),
            max_bytes,
            is_repairer,
            catalog: Catalog::new(directory),
        }
    }

    /// Deletes seminars, oldest first, until the rest fit, and returns whether they do.
    ///
    /// It keeps the one that was written last, pinned ones, and those whose repair may still be owed.
    /// `remove_logs` has the logs of a turn deleted.
    pub fn enforce_limit(&mut self, mut remove_logs: impl FnMut(TurnId)) -> Result<bool> {
        let read_error = ExportError::from_read(&self.directory);
        let mut logs = measure_logs(&self.directory).map_err(&read_error)?;
        let recordings = list_files(&self.directory, |path| has_extension(path, "mkv"));
        let videos = list_files(&self.directory.join(VIDEO_DIRECTORY_NAME), |_| true);
        let (recordings, videos) = (
            recordings.map_err(&read_error)?,
            videos.map_err(&read_error)?,
        );
        let mut used_bytes: u64 = (recordings.iter().chain(&videos).map(|(_, length)| *length))
            .chain(logs.iter().map(|log| log.byte_count))
            .sum();
        if used_bytes <= self.max_bytes {
            return Ok(true);
        }
        let mut seminars = self.catalog.list_seminars()?.seminars;
        let mut kept_count = 0;
        loop {
            // These are the logs of a seminar that was just deleted, or whose files the user deleted.
            let turn_ids = BTreeSet::from_iter(seminars.iter().flat_map(iter_turn_ids));
            let is_unused = |log: &mut LogUsage| {
                !turn_ids.contains(&log.turn.grant.nonce) && !self.is_owed(log.write_time, 0)
            };
            for log in logs.extract_if(.., is_unused) {
                remove_logs(log.turn);
                used_bytes = used_bytes.saturating_sub(log.byte_count);
            }
            if used_bytes <= self.max_bytes || kept_count == seminars.len() {
                return Ok(used_bytes <= self.max_bytes);
            }
            let get_write_time = |seminar| find_write_time(seminar, &logs);
            let (seminar, write_time) =
                (&seminars[kept_count], get_write_time(&seminars[kept_count]));
            if seminars
                .iter()
                .all(|other| get_write_time(other) <= write_time)
                || self.is_owed(write_time, seminar.duration_ms)
                || Pins::load(&self.directory)?.is_pinned(seminar)
            {
                kept_count += 1;
            } else {
                let freed_bytes = delete_seminar(&seminars.remove(kept_count), &videos)?;
                used_bytes = used_bytes.saturating_sub(freed_bytes);
            }
        }
    }

    fn is_owed(&self, write_time: SystemTime, duration_ms: u64) -> bool {
        let min_age = match self.is_repairer {
            true => RECENT_TURN_AGE,
            false => MAX_OWED_TIME + Duration::from_millis(duration_ms / 2),
        };
        write_time + min_age > SystemTime::now()
    }
}

fn iter_turn_ids(seminar: &Seminar) -> impl Iterator<Item = u64> {
    seminar.files.iter().filter_map(|file| file.summary.turn_id)
}

/// Returns the time of the last change of the seminar's files, or of the `logs` that they come from.
fn find_write_time(seminar: &Seminar, logs: &[LogUsage]) -> SystemTime {
    let logs =
        (logs.iter()).filter(|log| iter_turn_ids(seminar).any(|id| id == log.turn.grant.nonce));
    let file_times = seminar.files.iter().map(|file| file.write_time);
    (file_times.chain(logs.map(|log| log.write_time))).fold(SystemTime::UNIX_EPOCH, Ord::max)
}

/// Deletes the seminar's files and those of `videos` that belong to it, and returns their length.
fn delete_seminar(seminar: &Seminar, videos: &[(PathBuf, u64)]) -> Result<u64> {
    let prefix = format!("{}_", seminar.get_id());
    let videos = videos
        .iter()
        .map(|(path, length)| (path, *length))
        .filter(|(path, _)| {
            (path.file_name()).is_some_and(|name| name.to_string_lossy().starts_with(&prefix))
        });
    let mut freed_bytes = 0;
    for (path, length) in videos.chain(
        seminar
            .files
            .iter()
            .map(|file| (&file.path, file.byte_count)),
    ) {
        fs::remove_file(path).map_err(ExportError::from_write(path))?;
        freed_bytes += length;
    }
    tracing::info!(
        "deleted the seminar {} {:?} to stay within the quota",
        seminar.get_id(),
        seminar.title
    );
    Ok(freed_bytes)
}

/// Returns the path and the length of each regular file in `directory` that `is_selected` accepts.
fn list_files(
    directory: &Path,
    is_selected: impl Fn(&Path) -> bool,
) -> io::Result<Vec<(PathBuf, u64)>> {
    let entries = match directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?.flatten(),
    };
    let files = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        is_selected(&entry.path()).then(|| (entry.path(), metadata.len()))
    });
    Ok(files.collect())
}
