//! Finds the recordings in a directory.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_record::{is_unfinished, read_contents, read_file_id, read_summary};

use crate::ExportError;
use crate::grouping::group_files;
use crate::seminar::{Seminar, SeminarFile};

/// An unfinished file without a write for this long was left by a crash.
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(10);

/// The contents of a recording directory.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// The seminars, oldest first.
    pub seminars: Vec<Seminar>,
    /// One sentence for each Matroska file that is left out, with its name and the cause.
    pub warnings: Vec<String>,
}

/// Lists one directory, and remembers the summary of each file until that file changes.
pub struct Catalog {
    directory: PathBuf,
    files: HashMap<PathBuf, SeminarFile>,
    /// For each file that has a copy: the time of its last change, and whether it was damaged then.
    damage: HashMap<PathBuf, (SystemTime, bool)>,
}

impl Catalog {
    /// Creates a catalog without reading `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            files: HashMap::new(),
            damage: HashMap::new(),
        }
    }

    /// Lists the seminars. This blocks: a new or changed file that has no index is read whole.
    ///
    /// A growing file is read once. Until it is finished or replaced, only its duration follows it.
    pub fn list_seminars(&mut self) -> Result<Listing, ExportError> {
        let mut paths = (self.directory.read_dir())
            .and_then(|entries| {
                entries
                    .map(|entry| Ok(entry?.path()))
                    .collect::<io::Result<Vec<_>>>()
            })
            .map_err(ExportError::from_read(&self.directory))?;
        paths.retain(|path| has_extension(path, "mkv"));
        paths.sort();

        let mut cache = std::mem::take(&mut self.files);
        let (mut candidates, mut warnings) = (Vec::new(), Vec::new());
        for path in paths {
            match read_file(&path, cache.remove(&path)) {
                Ok(file) => {
                    candidates.push(file.clone());
                    self.files.insert(path, file);
                }
                Err(error) => warnings.push(format!("skipped {path:?}: {error}")),
            }
        }
        // A copy may lack the end of its original, and usually has a longer name.
        candidates.sort_by_key(|file| (Reverse(file.byte_count), file.path.as_os_str().len()));
        let mut files: Vec<SeminarFile> = Vec::new();
        for mut file in candidates {
            let Some(original) = files.iter_mut().find(|original| is_copy(&file, original)) else {
                files.push(file);
                continue;
            };
            if file.byte_count == original.byte_count
                && self.is_damaged(original)
                && !self.is_damaged(&file)
            {
                std::mem::swap(original, &mut file);
            }
            warnings.push(format!(
                "skipped {:?}: it is a copy of {:?}",
                file.path, original.path
            ));
        }
        self.damage.retain(|path, _| self.files.contains_key(path));
        Ok(Listing {
            seminars: group_files(files),
            warnings,
        })
    }

    /// Reads `file` whole, unless it is unchanged since the last call.
    fn is_damaged(&mut self, file: &SeminarFile) -> bool {
        if let Some(&(write_time, is_damaged)) = self.damage.get(&file.path)
            && write_time == file.write_time
        {
            return is_damaged;
        }
        let is_whole = (File::open(&file.path).and_then(read_contents)).is_ok_and(|contents| {
            contents.damaged_byte_count == 0 && contents.missing_end_ms.is_none()
        });
        (self.damage).insert(file.path.clone(), (file.write_time, !is_whole));
        !is_whole
    }
}

/// Summarizes the file at `path`. `previous` is its result from an earlier listing.
pub(crate) fn read_file(path: &Path, previous: Option<SeminarFile>) -> io::Result<SeminarFile> {
    let metadata = path.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    let (byte_count, write_time) = (metadata.len(), metadata.modified()?);
    let age = write_time
        .elapsed()
        .unwrap_or_else(|error| error.duration());
    let is_growing = age < MAX_WRITE_INTERVAL && is_unfinished(path)?;
    let summary = match previous {
        // Reading a growing file whole for each listing would compete with its recorder.
        Some(mut file)
            if is_growing
                && file.is_growing
                && read_file_id(&File::open(path)?)? == file.summary.file_id =>
        {
            let growth = write_time.duration_since(file.write_time);
            file.summary.duration_ms += growth.unwrap_or_default().as_millis() as u64;
            file.summary
        }
        Some(file)
            if !file.is_growing
                && (file.byte_count, file.write_time) == (byte_count, write_time) =>
        {
            file.summary
        }
        _ => read_summary(path)?,
    };
    Ok(SeminarFile {
        path: path.into(),
        byte_count,
        write_time,
        is_growing,
        summary,
    })
}

pub(crate) fn has_extension(path: &Path, expected: &str) -> bool {
    path.extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
}

/// A copy would double the speaker's voice. That of a file of 0.2.0 is known by its length and name.
fn is_copy(file: &SeminarFile, original: &SeminarFile) -> bool {
    let get_stem = |file: &SeminarFile| {
        file.path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned()
    };
    let (summary, original_summary) = (&file.summary, &original.summary);
    summary.turn_id == original_summary.turn_id
        && match summary.turn_id {
            Some(_) => summary.file_id == original_summary.file_id,
            None => {
                file.byte_count == original.byte_count
                    && get_stem(file).contains(&get_stem(original))
            }
        }
}
