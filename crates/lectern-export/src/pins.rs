//! The seminars that a user keeps from the quota.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::error::{ExportError, Result};
use crate::seminar::Seminar;

const FILE_NAME: &str = "pinned.json";

/// The pins of one recording directory.
pub(crate) struct Pins {
    path: PathBuf,
    keys: BTreeSet<String>,
}

impl Pins {
    /// A damaged file is an error, so that nothing is deleted because of it.
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let keys = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        Ok(Self {
            keys: keys.map_err(ExportError::from_read(&path))?,
            path,
        })
    }

    pub(crate) fn is_pinned(&self, seminar: &Seminar) -> bool {
        iter_keys(seminar).any(|key| self.keys.contains(&key))
    }

    /// Returns once the change is durable.
    pub(crate) fn set_pinned(&mut self, seminar: &Seminar, is_pinned: bool) -> Result<()> {
        for key in iter_keys(seminar) {
            match is_pinned {
                true => self.keys.insert(key),
                false => self.keys.remove(&key),
            };
        }
        self.store_keys()
            .map_err(ExportError::from_write(&self.path))
    }

    fn store_keys(&self) -> io::Result<()> {
        let temporary_path = self.path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec_pretty(&self.keys)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.path)?;
        File::open(self.path.parent().unwrap_or(Path::new(".")))?.sync_all()
    }
}

/// Returns names for the files of `seminar` that outlast their repair, and the growth of the seminar.
fn iter_keys(seminar: &Seminar) -> impl Iterator<Item = String> {
    seminar.files.iter().map(|file| {
        match (file.summary.seminar_ids.first(), file.summary.turn_id) {
            (Some(id), _) => format!("seminar {:016x}", id.0),
            (None, Some(id)) => format!("turn {id:016x}"),
            (None, None) => format!(
                "file {}",
                file.path.file_name().unwrap_or_default().display()
            ),
        }
    })
}
