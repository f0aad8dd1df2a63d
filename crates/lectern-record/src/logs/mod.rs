//! The lesson's logs on a disk.
//!
//! Each turn has a directory with the [segments](segments) of its three logs, and the [state] that says
//! which ranges are durable in them. Nothing needs sparse files, links, or files of 4 GiB.

pub(crate) mod cursor;
pub(crate) mod removal;
pub(crate) mod segments;
pub(crate) mod state;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_types::{GrantId, Layer, LogId, Slot, TurnId};
use rangemap::RangeSet;

use self::segments::SegmentFiles;

/// The subdirectory of a recording directory that has the logs.
pub const LOG_DIRECTORY_NAME: &str = ".lesson";

/// A turn whose logs changed more recently may still be repaired, and may repair other stations.
pub const RECENT_TURN_AGE: Duration = Duration::from_secs(24 * 3600);

/// Byte ranges of a turn's logs, indexed by [`Layer`].
pub type TurnRanges = [RangeSet<u64>; Layer::ALL.len()];

/// The paths below [`LOG_DIRECTORY_NAME`].
#[derive(Clone, Debug)]
pub(crate) struct LogDirectory {
    pub path: PathBuf,
}

impl LogDirectory {
    pub(crate) fn new(recording_directory: &Path) -> Self {
        Self {
            path: recording_directory.join(LOG_DIRECTORY_NAME),
        }
    }

    pub(crate) fn get_turn_path(&self, turn: TurnId) -> PathBuf {
        self.path.join(turn.to_string())
    }

    pub(crate) fn list_turns(&self) -> io::Result<Vec<TurnId>> {
        let mut turns = Vec::new();
        let entries = match self.path.read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(turns),
            result => result?,
        };
        for entry in entries {
            turns.extend(entry?.file_name().to_str().and_then(parse_turn_id));
        }
        Ok(turns)
    }
}

/// The parts of one log that a disk holds.
#[derive(Clone, Debug)]
pub struct StoredLog {
    /// The log.
    pub log: LogId,
    /// The held ranges, in order. None is empty, and no two touch.
    pub ranges: Vec<Range<u64>>,
    directory: LogDirectory,
}

impl StoredLog {
    /// Reads `range`, which is within one of [`Self::ranges`].
    pub fn read_bytes(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        SegmentFiles::new(self.directory.clone()).read_bytes(self.log, range.start, &mut bytes)?;
        Ok(bytes)
    }
}

/// Returns what a station that started with `recording_directory` would hold. It changes nothing.
pub fn read_stored_logs(recording_directory: &Path) -> io::Result<Vec<StoredLog>> {
    let directory = LogDirectory::new(recording_directory);
    let mut logs = Vec::new();
    for turn in directory.list_turns()? {
        let stored = state::read_state(&directory, turn)?;
        let Some(stored) = stored.filter(|stored| stored.has_segments(&directory, turn)) else {
            continue;
        };
        let layers = Layer::ALL.into_iter().zip(stored.state.held);
        logs.extend(layers.map(|(layer, ranges)| StoredLog {
            log: turn.get_log(layer),
            ranges: ranges.into_iter().collect(),
            directory: directory.clone(),
        }));
    }
    logs.retain(|stored| !stored.ranges.is_empty());
    logs.sort_by_key(|stored| stored.log);
    Ok(logs)
}

pub(crate) fn is_recent(write_time: SystemTime) -> bool {
    write_time + RECENT_TURN_AGE > SystemTime::now()
}

pub(crate) fn count_bytes(ranges: &TurnRanges) -> u64 {
    let ranges = ranges.iter().flat_map(RangeSet::iter);
    ranges.map(|range| range.end - range.start).sum()
}

/// Returns the parts of `ranges` that `other` lacks.
pub(crate) fn subtract_ranges(ranges: &RangeSet<u64>, other: &RangeSet<u64>) -> RangeSet<u64> {
    ranges.iter().flat_map(|range| other.gaps(range)).collect()
}

pub(crate) fn contains_range(ranges: &RangeSet<u64>, range: &Range<u64>) -> bool {
    ranges.gaps(range).next().is_none()
}

/// Reverses the `Display` form of [`TurnId`].
fn parse_turn_id(name: &str) -> Option<TurnId> {
    let [slot, nonce, epoch] = Vec::from_iter(name.split('-')).try_into().ok()?;
    let turn = TurnId {
        grant: GrantId {
            slot: Slot::try_from(slot.parse::<u8>().ok()?).ok()?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        },
        epoch: epoch.parse().ok()?,
    };
    (turn.to_string() == name).then_some(turn)
}
