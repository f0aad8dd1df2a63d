//! Copies growing logs to other hosts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use lectern_trace::{
    ProcessId, RUNNER_LOG_FILE_NAME, STATION_DIRECTORY_NAME, StationEvent, StationIndex,
    StationLogReader, StationLogWriter, get_station_log_path,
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
    /// Returns what was appended to the runner log and those of `stations` since the previous call.
    pub fn read_chunks(&mut self, directory: &Path, stations: &[usize]) -> io::Result<Vec<Chunk>> {
        let processes = stations
            .iter()
            .flat_map(|&index| iter_processes(directory, index));
        let mut chunks = Vec::new();
        for log in processes.map(LogId::Station).chain([LogId::Runner]) {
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

/// Returns each log of the station `index` without what it received of the media.
pub fn summarize_logs(directory: &Path, index: usize) -> anyhow::Result<Vec<Chunk>> {
    let summarize_log = |process| {
        let log = LogId::Station(process);
        let mut writer = StationLogWriter::new(Vec::new());
        for record in StationLogReader::new(BufReader::new(File::open(log.get_path(directory))?))? {
            let record = record?;
            if !matches!(
                record.event,
                StationEvent::Output(_)
                    | StationEvent::Pointer(_)
                    | StationEvent::Heartbeat { .. }
                    | StationEvent::LessonRanges(..)
            ) {
                writer.append(record.time, record.event);
            }
        }
        let bytes = writer.finish()?;
        Ok(Chunk { log, bytes })
    };
    iter_processes(directory, index)
        .map(summarize_log)
        .collect()
}

fn iter_processes(directory: &Path, index: usize) -> impl Iterator<Item = ProcessId> {
    let station = index as StationIndex;
    (0..)
        .map(move |generation| ProcessId {
            station,
            generation,
        })
        .take_while(|&process| get_station_log_path(directory, process).exists())
}
