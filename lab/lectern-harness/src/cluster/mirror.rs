//! Copies growing logs to other hosts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use lectern_trace::{
    ProcessId, RUNNER_LOG_FILE_NAME, STATION_DIRECTORY_NAME, StationIndex, get_station_log_path,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum LogId {
    Runner,
    Station(ProcessId),
}

impl LogId {
    fn get_path(self, directory: &Path) -> PathBuf {
        match self {
            Self::Runner => directory.join(RUNNER_LOG_FILE_NAME),
            Self::Station(process) => get_station_log_path(directory, process),
        }
    }
}

/// The next bytes of a log.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    log: LogId,
    bytes: Vec<u8>,
}

impl Chunk {
    pub fn append_to_mirror(&self, mirror_directory: &Path) -> io::Result<()> {
        fs::create_dir_all(mirror_directory.join(STATION_DIRECTORY_NAME))?;
        File::options()
            .create(true)
            .append(true)
            .open(self.log.get_path(mirror_directory))?
            .write_all(&self.bytes)
    }
}

/// The read offset in each local log.
#[derive(Default)]
pub struct LogTail(BTreeMap<LogId, u64>);

impl LogTail {
    /// Returns what was appended to the logs that concern `speakers` since the previous call.
    pub fn read_chunks(&mut self, directory: &Path, speakers: &[usize]) -> io::Result<Vec<Chunk>> {
        let station_logs = speakers.iter().flat_map(|&index| {
            let station = index as StationIndex;
            (0..)
                .map(move |generation| {
                    LogId::Station(ProcessId {
                        station,
                        generation,
                    })
                })
                .take_while(|log| log.get_path(directory).exists())
        });
        let mut chunks = Vec::new();
        for log in station_logs.chain(speakers.first().map(|_| LogId::Runner)) {
            let offset = self.0.entry(log).or_default();
            let mut file = File::open(log.get_path(directory))?;
            let mut bytes = Vec::new();
            file.seek(SeekFrom::Start(*offset))?;
            *offset += file.read_to_end(&mut bytes)? as u64;
            if !bytes.is_empty() {
                chunks.push(Chunk { log, bytes });
            }
        }
        Ok(chunks)
    }
}
