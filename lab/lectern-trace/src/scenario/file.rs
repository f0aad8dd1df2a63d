//! The files of `send_file`, and the observation of a station's files directory.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::{Action, Scenario};
use crate::{RunnerEvent, StationIndex};

const CHUNK_BYTES: usize = 1 << 16;

/// A file whose name and content follow from two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GeneratedFile {
    /// The size.
    pub bytes: u64,
    /// Tells files of equal size apart.
    pub content: u64,
}

impl GeneratedFile {
    /// Returns the name under which it is sent.
    pub fn get_name(self) -> String {
        format!("file-{}-{}.bin", self.content, self.bytes)
    }

    /// Iterates over the content.
    pub fn iter_chunks(self) -> impl Iterator<Item = Vec<u8>> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.bytes);
        rng.set_stream(self.content);
        (0..self.bytes).step_by(CHUNK_BYTES).map(move |offset| {
            let mut chunk = vec![0; CHUNK_BYTES.min((self.bytes - offset) as usize)];
            rng.fill_bytes(&mut chunk);
            chunk
        })
    }

    /// Returns the file that `path` names, if it has that file's content.
    fn identify(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let (content, bytes) = name
            .strip_prefix("file-")?
            .strip_suffix(".bin")?
            .split_once('-')?;
        let generated = Self {
            bytes: bytes.parse().ok()?,
            content: content.parse().ok()?,
        };
        let mut file = File::open(path).ok()?;
        let mut buffer = vec![0; CHUNK_BYTES];
        let is_equal = file.metadata().ok()?.len() == generated.bytes
            && generated.iter_chunks().all(|chunk| {
                let buffer = &mut buffer[..chunk.len()];
                file.read_exact(buffer).is_ok() && *buffer == chunk
            });
        is_equal.then_some(generated)
    }
}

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

impl Scenario {
    /// Returns whether any station sends a file, so that all stations need a files directory.
    pub fn has_files(&self) -> bool {
        let mut events = self.events.iter();
        events.any(|event| matches!(event.action, Action::SendFile { .. }))
    }
}
