//! The times in the names of files, which have a file's start only to the second.

use std::fs::{File, Metadata};
use std::io::{Cursor, Read};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_types::{SeminarId, SeminarStatus};

use super::header::read_header;
use super::{FileSummary, read_contents, read_summary};
use crate::event::Change;

/// The mean time from the last frame to the last write.
const LAST_WRITE_DELAY: Duration = Duration::from_millis(250);
const NAME_RESOLUTION: Duration = Duration::from_secs(1);
/// The longest recording, and the most by which a clock is taken to be behind one.
const MAX_OVERLAP: Duration = Duration::from_secs(24 * 3600);
/// The files among which an earlier process has left the turns that are still on air.
const RECENT_FILE_COUNT: usize = 16;
/// The length that is searched for a file's first events. It exceeds a first write, except after a stall.
const MAX_FIRST_WRITE_BYTES: u64 = 4 << 20;

/// Returns the files that have a time in their names, oldest first.
fn list_files(directory: &Path) -> Vec<(SystemTime, PathBuf)> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let paths = entries.map(|entry| entry.path());
    let mut files = Vec::from_iter(paths.filter_map(|path| Some((parse_file_name(&path)?, path))));
    files.sort();
    files
}

/// Returns the end of the recording at `path`, and its turn ID.
fn read_end(path: &Path) -> Option<(SystemTime, Option<u64>)> {
    let file = path.is_file().then(|| File::open(path))?;
    let header = file.and_then(read_header).ok()?;
    let start_time = header.start_time.filter(|_| !header.is_damaged)?;
    let duration = MAX_OVERLAP.min(Duration::from_millis(header.duration_ms));
    Some((start_time + duration, header.turn_id))
}

/// Returns the newest [`RECENT_FILE_COUNT`] elements of [`list_files`], newest first.
fn list_recent_files(directory: &Path) -> impl Iterator<Item = (SystemTime, PathBuf)> {
    list_files(directory)
        .into_iter()
        .rev()
        .take(RECENT_FILE_COUNT)
}

/// Returns the path and the end of the newest recent recording of `turn_id`.
fn find_newest_turn_file(directory: &Path, turn_id: u64) -> Option<(PathBuf, SystemTime)> {
    list_recent_files(directory).find_map(|(_, path)| {
        let (end_time, id) = read_end(&path)?;
        (id == Some(turn_id)).then_some((path, end_time))
    })
}

/// Returns the end of an earlier recording of `turn_id`, if `time` is over [`MAX_OVERLAP`] before it.
///
/// A much later `time` may be right, because a speaker can stay on air for days.
pub(crate) fn find_distant_turn_end(
    directory: &Path,
    turn_id: u64,
    time: SystemTime,
) -> Option<SystemTime> {
    let (_, end_time) = find_newest_turn_file(directory, turn_id)?;
    (time + MAX_OVERLAP < end_time).then_some(end_time)
}

/// Returns the clock ID of the newest recording of `turn_id`.
pub(crate) fn find_clock_id(directory: &Path, turn_id: u64) -> Option<u32> {
    let (path, _) = find_newest_turn_file(directory, turn_id)?;
    // The summary of a file that a kill has left without an index would read all of it.
    let (mut source, mut bytes) = (
        File::open(path).ok()?.take(MAX_FIRST_WRITE_BYTES),
        Vec::new(),
    );
    source.read_to_end(&mut bytes).ok()?;
    let events = read_contents(Cursor::new(bytes)).ok()?.events;
    events.into_iter().find_map(|event| match event.change {
        Change::Clock(id) => Some(id),
        _ => None,
    })
}

/// Returns whether the recording of `turn_id` went on last after the end of `seminar`.
///
/// A file does not say whose end it follows. That is another seminar's if no file names `seminar`.
pub(crate) fn was_recorded_after_end(
    directory: &Path,
    turn_id: u64,
    seminar: &SeminarStatus,
) -> bool {
    let mut summaries = list_recent_files(directory)
        .filter(|(_, path)| read_end(path).is_some_and(|(_, id)| id == Some(turn_id)))
        .filter_map(|(_, path)| read_summary(&path).ok());
    let find_answer = |summary: FileSummary| {
        // Files up to release 0.4.0 name no seminar, and the file after a restart names no end.
        if summary.clock_id.is_none()
            || summary.seminar_end_time.is_some()
            || !summary.seminar_ids.is_empty()
        {
            return Some(false);
        }
        summary.previous_seminar_end_time.map(|_| true)
    };
    let has_file = |id| {
        let ids = Vec::from_iter(seminar.merged_ids.into_iter().flatten().chain([id]));
        (list_recent_files(directory).filter_map(|(_, path)| read_summary(&path).ok()))
            .any(|summary| summary.seminar_ids.iter().any(|id| ids.contains(id)))
    };
    summaries.find_map(find_answer).unwrap_or(false) && seminar.id.is_none_or(has_file)
}

/// Returns the end of the newest recording of the seminar `id`, if it starts over [`MAX_OVERLAP`] after `time`.
pub(crate) fn find_distant_seminar_end(
    directory: &Path,
    id: SeminarId,
    time: SystemTime,
) -> Option<SystemTime> {
    let summary = list_recent_files(directory)
        .filter(|(name_time, path)| time + MAX_OVERLAP < *name_time && path.is_file())
        .filter_map(|(_, path)| read_summary(&path).ok())
        .find(|summary| summary.seminar_ids.contains(&id))?;
    Some(summary.start_time + Duration::from_millis(summary.duration_ms))
}

/// Returns the files that the process `clock_id` has dated within `times` since it last knew a seminar.
pub(crate) fn list_unassigned_files(
    directory: &Path,
    clock_id: u32,
    times: RangeInclusive<SystemTime>,
) -> Vec<PathBuf> {
    let files = list_files(directory).into_iter().rev();
    files
        .filter(|(name_time, path)| times.contains(name_time) && path.is_file())
        .filter_map(|(_, path)| Some((read_summary(&path).ok()?, path)))
        .filter(|(summary, _)| summary.clock_id == Some(clock_id))
        .take_while(|(summary, _)| {
            summary.seminar_ids.is_empty() && summary.seminar_end_time.is_none()
        })
        .map(|(_, path)| path)
        .collect()
}

/// Returns the end of the recordings in `directory` that one starting at `time` could overlap.
pub(crate) fn find_overlap_end(directory: &Path, time: SystemTime) -> Option<SystemTime> {
    let mut end_time = time;
    for (name_time, path) in list_files(directory) {
        if name_time + MAX_OVERLAP > time
            && name_time < end_time + MAX_OVERLAP
            && let Some((file_end_time, _)) = read_end(&path)
        {
            end_time = end_time.max(file_end_time);
        }
    }
    (end_time > time).then_some(end_time)
}

/// Refines the time in the file's name with its creation time, or else its modification time.
///
/// Copying a file loses the first and may lose the second. `first_write` is the span of its first
/// cluster.
pub(super) fn estimate_start_time(
    path: &Path,
    metadata: &Metadata,
    first_write: Duration,
    duration: Duration,
) -> SystemTime {
    let subtract = |time: std::io::Result<SystemTime>, span| time.ok()?.checked_sub(span);
    let from_creation = subtract(metadata.created(), first_write);
    let from_modification = subtract(metadata.modified(), duration + LAST_WRITE_DELAY);
    let Some(name_time) = parse_file_name(path) else {
        return from_modification.map_or(SystemTime::UNIX_EPOCH, |time| {
            time.max(SystemTime::UNIX_EPOCH)
        });
    };
    let end_time = name_time + NAME_RESOLUTION;
    [from_creation, from_modification]
        .into_iter()
        .flatten()
        .find(|time| (name_time - LAST_WRITE_DELAY..end_time + LAST_WRITE_DELAY).contains(time))
        .map_or(name_time + NAME_RESOLUTION / 2, |time| {
            time.clamp(name_time, end_time)
        })
}

/// Parses the start of a name such as `2027-01-08T09-30-00Z_Leuven.mkv`.
fn parse_file_name(path: &Path) -> Option<SystemTime> {
    let name = path.file_name()?.to_string_lossy();
    let (date, time) = name.get(.."2027-01-08T09-30-00Z".len())?.split_once('T')?;
    humantime::parse_rfc3339(&format!("{date}T{}", time.replace('-', ":"))).ok()
}
