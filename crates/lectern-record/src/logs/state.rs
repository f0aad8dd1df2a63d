//! The record of which ranges a turn's segments hold.
//!
//! A state is written only after the bytes that it names are durable. It alternates between two
//! files, so a write that a crash tears leaves the previous state, also where a rename is not atomic.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use lectern_types::TurnId;
use serde::{Deserialize, Serialize};

use super::segments::list_segments;
use super::{LogDirectory, TurnRanges};

const FILE_COUNT: u64 = 2;

/// What a station holds of one turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogState {
    /// The ranges whose bytes are in the segments.
    pub held: TurnRanges,
    /// The number of times that the user has discarded held bytes. The files must then lose them too.
    #[serde(default)]
    pub discard_count: u32,
    /// What else the repair needs to know of the turn after a restart.
    pub repair: serde_json::Value,
}

/// A state and its position among those of its turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredState {
    pub sequence: u64,
    #[serde(flatten)]
    pub state: LogState,
}

impl StoredState {
    /// Returns `false` if a segment with held bytes was deleted or truncated.
    pub(crate) fn has_segments(&self, directory: &LogDirectory, turn: TurnId) -> bool {
        let mut segments = list_segments(turn, &self.state.held).into_iter();
        segments.all(
            |(segment, min_length)| match segment.get_path(directory).metadata() {
                Ok(metadata) => metadata.len() >= min_length,
                Err(error) => error.kind() != ErrorKind::NotFound,
            },
        )
    }
}

/// Returns the newest whole state of `turn`, if it has one.
pub(crate) fn read_state(
    directory: &LogDirectory,
    turn: TurnId,
) -> io::Result<Option<StoredState>> {
    let mut states = Vec::new();
    for sequence in 0..FILE_COUNT {
        match fs::read(get_path(directory, turn, sequence)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => states.extend(parse_state(&result?)),
        }
    }
    Ok(states.into_iter().max_by_key(|stored| stored.sequence))
}

/// Returns when a state of `turn` was last written.
pub(crate) fn read_write_time(directory: &LogDirectory, turn: TurnId) -> Option<SystemTime> {
    let paths = (0..FILE_COUNT).map(|sequence| get_path(directory, turn, sequence));
    (paths.filter_map(|path| path.metadata().ok()?.modified().ok())).max()
}

/// Durably writes `stored`, whose sequence follows that of the newest whole state.
pub(crate) fn write_state(
    directory: &LogDirectory,
    turn: TurnId,
    stored: &StoredState,
) -> io::Result<()> {
    let text = serde_json::to_string(stored)?;
    let line = format!("{:08x} {text}\n", crc32fast::hash(text.as_bytes()));
    let path = get_path(directory, turn, stored.sequence);
    // Overwriting in place needs no free space. A reader ignores what follows the line.
    let mut file = (File::options().write(true).create(true).truncate(false)).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all(line.as_bytes())?;
    file.sync_data()?;
    match is_new {
        true => File::open(directory.get_turn_path(turn))?.sync_all(),
        false => Ok(()),
    }
}

fn get_path(directory: &LogDirectory, turn: TurnId, sequence: u64) -> PathBuf {
    (directory.get_turn_path(turn)).join(format!("state-{}", sequence % FILE_COUNT))
}

fn parse_state(bytes: &[u8]) -> Option<StoredState> {
    let line = bytes.split(|&byte| byte == b'\n').next()?;
    let (checksum, text) = str::from_utf8(line).ok()?.split_once(' ')?;
    (u32::from_str_radix(checksum, 16).ok()? == crc32fast::hash(text.as_bytes()))
        .then(|| serde_json::from_str(text).ok())?
}
