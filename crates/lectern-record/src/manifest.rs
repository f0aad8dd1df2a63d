//! The list of the Matroska files that a station has made of one turn, and their replacement.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::file::{Draft, iter_file_names};
use crate::{RecordedId, read_file_id};

const FILE_NAME: &str = "files.json";

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    name: String,
    id: RecordedId,
}

#[derive(Default, Serialize, Deserialize)]
struct Content {
    files: Vec<Entry>,
    /// The held bytes of the logs when the files were last finished with all of them.
    log_bytes: u64,
}

/// Only a listed file that still has its name and its ID is ever replaced or deleted.
pub(crate) struct Manifest {
    turn_path: PathBuf,
    recording_directory: PathBuf,
    content: Content,
}

impl Manifest {
    /// A missing or damaged manifest lists no file.
    pub(crate) fn load(turn_path: PathBuf, recording_directory: &Path) -> io::Result<Self> {
        let bytes = match fs::read(turn_path.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        Ok(Self {
            turn_path,
            recording_directory: recording_directory.into(),
            content: serde_json::from_slice(&bytes).unwrap_or_default(),
        })
    }

    pub(crate) fn get_log_bytes(&self) -> u64 {
        self.content.log_bytes
    }

    /// Records that the files are finished, and have everything in `log_bytes` of held bytes.
    pub(crate) fn set_log_bytes(&mut self, log_bytes: u64) -> io::Result<()> {
        if self.content.log_bytes != log_bytes {
            self.content.log_bytes = log_bytes;
            self.store_content()?;
        }
        Ok(())
    }

    /// Forgets the listed files, so that no later one replaces them.
    pub(crate) fn forget_files(&mut self) -> io::Result<()> {
        self.content = Content::default();
        self.store_content()
    }

    /// Returns whether any listed name exists in the recording directory.
    pub(crate) fn has_files(&self) -> bool {
        (self.content.files.iter()).any(|entry| self.get_path(entry).try_exists().unwrap_or(true))
    }

    /// Moves the durable `drafts` to the recording directory, and returns the ID and the path of each.
    ///
    /// With `is_replacement`, they take the place of the listed files. A crash leaves each moment of
    /// the turn in at least one file, and every file listed.
    pub(crate) fn publish_drafts(
        &mut self,
        drafts: Vec<Draft>,
        is_replacement: bool,
    ) -> io::Result<Vec<(u64, PathBuf)>> {
        let old_entries = self.content.files.iter().filter(|_| is_replacement);
        let mut replaced = Vec::from_iter(old_entries.filter(|entry| self.is_own(entry)).cloned());
        let mut entries: Vec<Entry> = Vec::new();
        for draft in &drafts {
            let is_free = |name: &String| {
                entries.iter().all(|entry| entry.name != *name)
                    && (replaced.iter().any(|entry| entry.name == *name)
                        || self
                            .recording_directory
                            .join(name)
                            .symlink_metadata()
                            .is_err())
            };
            let name = iter_file_names(&draft.info).find(is_free);
            entries.push(Entry {
                name: name.expect("the names never end"),
                id: RecordedId(draft.info.file_id),
            });
        }
        self.content.files.extend(entries.iter().cloned());
        self.content.log_bytes = 0;
        self.store_content()?;

        let (mut paths, has_predecessor) = (Vec::new(), !replaced.is_empty());
        for (draft, entry) in drafts.into_iter().zip(&entries) {
            let path = self.get_path(entry);
            draft.path.persist(&path)?;
            replaced.retain(|old| old.name != entry.name);
            match has_predecessor {
                true => tracing::info!(?path, "replaced a recording"),
                false => tracing::info!(?path, "started a recording"),
            }
            paths.push((entry.id.0, path));
        }
        File::open(&self.recording_directory)?.sync_all()?;
        for entry in &replaced {
            fs::remove_file(self.get_path(entry))?;
        }
        if is_replacement {
            self.content.files = entries;
        }
        Ok(paths)
    }

    fn get_path(&self, entry: &Entry) -> PathBuf {
        let name = Path::new(&entry.name).file_name();
        self.recording_directory.join(name.unwrap_or_default())
    }

    fn is_own(&self, entry: &Entry) -> bool {
        let id = File::open(self.get_path(entry)).and_then(|file| read_file_id(&file));
        id.is_ok_and(|id| id == Some(entry.id.0))
    }

    fn store_content(&self) -> io::Result<()> {
        let temporary_path = self.turn_path.join(format!("{FILE_NAME}.new"));
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(&self.content)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, self.turn_path.join(FILE_NAME))?;
        File::open(&self.turn_path)?.sync_all()
    }
}
