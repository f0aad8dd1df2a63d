//! The observation of a station's files directory.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::PathBuf;

use crate::scenario::GeneratedFile;
use crate::{RunnerEvent, StationIndex};

/// The files directory of one station. It outlives the station's processes.
#[derive(Debug)]
pub struct FileObserver {
    station: StationIndex,
    directory: tempfile::TempDir,
    known_names: BTreeSet<OsString>,
}

impl FileObserver {
    /// Creates a temporary directory, which is removed with the result.
    pub fn create(station: StationIndex) -> io::Result<Self> {
        Ok(Self {
            station,
            directory: tempfile::tempdir()?,
            known_names: BTreeSet::new(),
        })
    }

    /// Returns the directory.
    pub fn get_path(&self) -> PathBuf {
        self.directory.path().into()
    }

    /// Reads each visible entry that is new, and returns its [`RunnerEvent::FileStored`].
    pub fn poll_events(&mut self) -> Vec<RunnerEvent> {
        let entries = self
            .directory
            .path()
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        let names: BTreeSet<_> = entries.map(|entry| entry.file_name()).collect();
        (names.into_iter())
            .filter(|name| !name.as_encoded_bytes().starts_with(b"."))
            .filter(|name| self.known_names.insert(name.clone()))
            .map(|name| RunnerEvent::FileStored {
                station: self.station,
                file: GeneratedFile::identify(&self.directory.path().join(&name)),
                name: name.to_string_lossy().into(),
            })
            .collect()
    }
}
