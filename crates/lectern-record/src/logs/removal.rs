//! Deletes the logs of a turn, and keeps repair from bringing them back.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use lectern_types::TurnId;

use super::state::read_write_time;
use super::{LogDirectory, is_recent, parse_turn_id};
use crate::file::TEMPORARY_SUFFIX;

/// The end of the name of an empty file that says that a turn was removed.
const MARKER_SUFFIX: &str = ".removed";

/// The space that the logs of one turn take.
#[derive(Clone, Copy, Debug)]
pub struct LogUsage {
    /// The turn.
    pub turn: TurnId,
    /// The length of its files, except those of a replacement that is being written.
    pub byte_count: u64,
    /// The time of their last change.
    pub write_time: SystemTime,
}

/// Returns the usage of each turn in `recording_directory` that is not being removed.
pub fn measure_logs(recording_directory: &Path) -> io::Result<Vec<LogUsage>> {
    let directory = LogDirectory::new(recording_directory);
    let mut usages = Vec::new();
    for turn in directory.list_turns()? {
        let Some(write_time) = read_write_time(&directory, turn) else {
            continue;
        };
        let entries = directory
            .get_turn_path(turn)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        let lengths = entries
            .filter(|entry| {
                !entry
                    .file_name()
                    .to_string_lossy()
                    .ends_with(TEMPORARY_SUFFIX)
            })
            .filter_map(|entry| Some(entry.metadata().ok()?.len()));
        if !get_marker_path(&directory, turn).exists() {
            usages.push(LogUsage {
                turn,
                byte_count: lengths.sum(),
                write_time,
            });
        }
    }
    Ok(usages)
}

/// Notes that `turn` is removed. A full disk may refuse that, and must still get its space back.
pub(crate) fn write_marker(directory: &LogDirectory, turn: TurnId) {
    _ = File::create(get_marker_path(directory, turn));
}

/// Deletes the logs of `turn`, which nobody reads or writes any more.
pub(crate) fn delete_logs(directory: &LogDirectory, turn: TurnId) -> io::Result<()> {
    match fs::remove_dir_all(directory.get_turn_path(turn)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Finishes the interrupted removals, and returns the removed turns that a station may still repair.
pub(crate) fn load_removed_turns(directory: &LogDirectory) -> io::Result<BTreeSet<TurnId>> {
    let mut turns = BTreeSet::new();
    for entry in directory.path.read_dir()? {
        let (entry, parse_name) = (entry?, |name: &str| {
            parse_turn_id(name.strip_suffix(MARKER_SUFFIX)?)
        });
        if let Some(turn) = entry.file_name().to_str().and_then(parse_name) {
            delete_logs(directory, turn)?;
            match is_recent(entry.metadata()?.modified()?) {
                true => _ = turns.insert(turn),
                false => fs::remove_file(entry.path())?,
            }
        }
    }
    Ok(turns)
}

fn get_marker_path(directory: &LogDirectory, turn: TurnId) -> PathBuf {
    directory.path.join(format!("{turn}{MARKER_SUFFIX}"))
}
