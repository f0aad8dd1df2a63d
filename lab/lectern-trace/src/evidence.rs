//! The layout of an output directory, and the same logs in memory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use crate::{LogError, LogReader, LogRecord, ProcessId, StationIndex};

/// The name of the scenario's copy in an output directory.
pub const SCENARIO_FILE_NAME: &str = "scenario.toml";
/// The name of the run's network key, in hexadecimal.
pub const KEY_FILE_NAME: &str = "network.key";
/// The name of the bus log.
pub const BUS_LOG_FILE_NAME: &str = "bus.trace";
/// The name of the runner log.
pub const RUNNER_LOG_FILE_NAME: &str = "runner.trace";
/// The name of the subdirectory with the station logs.
pub const STATION_DIRECTORY_NAME: &str = "stations";
/// The name of the subdirectory with the observer logs.
pub const OBSERVER_DIRECTORY_NAME: &str = "observers";
/// The name of the subdirectory with a directory of recordings for each station.
pub const RECORDING_DIRECTORY_NAME: &str = "recordings";

/// Creates `directory` and its subdirectories, and removes the station and observer logs of an earlier run.
pub fn prepare_output_directory(directory: &Path) -> io::Result<()> {
    for name in [STATION_DIRECTORY_NAME, OBSERVER_DIRECTORY_NAME] {
        let subdirectory = directory.join(name);
        fs::create_dir_all(&subdirectory)?;
        for (_, _, path) in list_logs(&subdirectory)? {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// Returns the path of the log of `process` in the output directory `directory`.
pub fn get_station_log_path(directory: &Path, process: ProcessId) -> PathBuf {
    let name = format!("station-{}-{}.trace", process.station, process.generation);
    directory.join(STATION_DIRECTORY_NAME).join(name)
}

/// Returns the path of an observer log of `station`. `label`, such as `rtp`, tells its logs apart.
pub fn get_observer_log_path(directory: &Path, station: StationIndex, label: &str) -> PathBuf {
    let name = format!("station-{station}-{label}.trace");
    directory.join(OBSERVER_DIRECTORY_NAME).join(name)
}

/// Returns the directory to which `station` records.
pub fn get_recording_directory(directory: &Path, station: StationIndex) -> PathBuf {
    let name = format!("station-{station}");
    directory.join(RECORDING_DIRECTORY_NAME).join(name)
}

/// Returns the paths of the entries of `directory`, which has none if it does not exist.
fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}

fn list_recordings(directory: &Path) -> io::Result<BTreeMap<StationIndex, Vec<PathBuf>>> {
    let list_files = |path: PathBuf| {
        let station = path
            .file_name()?
            .to_str()?
            .strip_prefix("station-")?
            .parse()
            .ok()?;
        let is_matroska = |path: &PathBuf| path.extension().is_some_and(|suffix| suffix == "mkv");
        let paths =
            list_entries(&path).map(|paths| paths.into_iter().filter(is_matroska).collect());
        Some(paths.map(|paths| (station, paths)))
    };
    list_entries(directory)?
        .into_iter()
        .filter_map(list_files)
        .collect()
}

/// Returns the station, the suffix and the path of each `station-N-SUFFIX.trace`, sorted.
fn list_logs(directory: &Path) -> io::Result<Vec<(StationIndex, String, PathBuf)>> {
    let parse_name = |path: PathBuf| {
        let stem = path.file_name()?.to_str()?.strip_suffix(".trace")?;
        let (station, suffix) = stem.strip_prefix("station-")?.split_once('-')?;
        Some((station.parse().ok()?, suffix.to_owned(), path.clone()))
    };
    let mut logs = Vec::from_iter(list_entries(directory)?.into_iter().filter_map(parse_name));
    logs.sort();
    Ok(logs)
}

/// The storage of one log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogSource {
    /// A file.
    File(PathBuf),
    /// The output of a writer over a `Vec<u8>`.
    Memory(Vec<u8>),
}

impl LogSource {
    /// Opens the log's bytes.
    pub fn open(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        Ok(match self {
            Self::File(path) => Box::new(BufReader::with_capacity(1 << 16, File::open(path)?)),
            Self::Memory(bytes) => Box::new(bytes.as_slice()),
        })
    }

    /// Opens a bus, runner or observer log.
    pub fn read_records<T: LogRecord>(
        &self,
    ) -> Result<LogReader<T, Box<dyn Read + Send + '_>>, LogError> {
        LogReader::new(self.open()?)
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        io::copy(&mut self.open()?, &mut File::create(path)?).map(drop)
    }
}

/// Everything that the checker reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The network key in hexadecimal.
    pub network_key: String,
    /// The bus log.
    pub bus_log: LogSource,
    /// The runner log.
    pub runner_log: LogSource,
    /// The log of each process.
    pub station_logs: BTreeMap<ProcessId, LogSource>,
    /// The observer logs, each with the station that it describes.
    pub observer_logs: Vec<(StationIndex, LogSource)>,
    /// The files of each station that recorded.
    pub recordings: BTreeMap<StationIndex, Vec<PathBuf>>,
}

impl Evidence {
    /// Reads the key and lists the logs of the output directory `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let station_logs = list_logs(&directory.join(STATION_DIRECTORY_NAME))?
            .into_iter()
            .filter_map(|(station, suffix, path)| {
                let generation = suffix.parse().ok()?;
                Some((
                    ProcessId {
                        station,
                        generation,
                    },
                    LogSource::File(path),
                ))
            });
        let observer_logs = list_logs(&directory.join(OBSERVER_DIRECTORY_NAME))?
            .into_iter()
            .map(|(station, _, path)| (station, LogSource::File(path)));
        Ok(Self {
            network_key: fs::read_to_string(directory.join(KEY_FILE_NAME)).map_err(|error| {
                io::Error::new(error.kind(), format!("{KEY_FILE_NAME}: {error}"))
            })?,
            bus_log: LogSource::File(directory.join(BUS_LOG_FILE_NAME)),
            runner_log: LogSource::File(directory.join(RUNNER_LOG_FILE_NAME)),
            station_logs: station_logs.collect(),
            observer_logs: observer_logs.collect(),
            recordings: list_recordings(&directory.join(RECORDING_DIRECTORY_NAME))?,
        })
    }

    /// Writes the key and the logs to `directory`, which must not be the one they are read from.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        prepare_output_directory(directory)?;
        fs::write(directory.join(KEY_FILE_NAME), &self.network_key)?;
        self.bus_log.save(&directory.join(BUS_LOG_FILE_NAME))?;
        self.runner_log
            .save(&directory.join(RUNNER_LOG_FILE_NAME))?;
        for (&process, log) in &self.station_logs {
            log.save(&get_station_log_path(directory, process))?;
        }
        for (index, (station, log)) in self.observer_logs.iter().enumerate() {
            log.save(&get_observer_log_path(
                directory,
                *station,
                &index.to_string(),
            ))?;
        }
        Ok(())
    }
}
