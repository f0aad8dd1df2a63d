//! The directories of a run's stations, which outlive their processes.

use std::path::{Path, PathBuf};
use std::{fs, io};

use lectern_record::{LOG_DIRECTORY_NAME, read_stored_logs};
use lectern_trace::scenario::Disk;
use lectern_trace::{StationIndex, StoredRange, get_recording_directory};

/// The directories of all stations.
pub struct Disks {
    /// Has a subdirectory for each station.
    root: tempfile::TempDir,
    /// The run's output directory, if the stations record.
    output_directory: Option<PathBuf>,
}

impl Disks {
    pub fn create(output_directory: Option<PathBuf>) -> io::Result<Self> {
        Ok(Self {
            root: tempfile::tempdir()?,
            output_directory,
        })
    }

    pub fn get_state_directory(&self, station_index: usize) -> PathBuf {
        self.get_directory(station_index, "state")
    }

    pub fn get_files_directory(&self, station_index: usize) -> PathBuf {
        self.get_directory(station_index, "files")
    }

    /// Returns the value of `--record`, if the stations record.
    pub fn get_recording_directory(&self, station_index: usize) -> Option<PathBuf> {
        let directory = self.output_directory.as_ref()?;
        Some(get_recording_directory(
            directory,
            station_index as StationIndex,
        ))
    }

    /// Copies the station's state and lesson logs for [`Disk::Saved`].
    pub fn save_state(&self, station_index: usize) -> io::Result<()> {
        let sources = self.list_replaceable_directories(station_index);
        (self.iter_saved_directories(station_index).zip(sources))
            .try_for_each(|(target, source)| replace_directory(&target, Some(&source)))
    }

    /// Gives a station that has no process the state and the lesson logs of `disk`.
    pub fn prepare_state(&self, station_index: usize, disk: Disk) -> io::Result<()> {
        let sources = match disk {
            Disk::Empty => Vec::new(),
            Disk::Saved => self.iter_saved_directories(station_index).collect(),
            Disk::CopyOf(index) if index != station_index => {
                self.list_replaceable_directories(index)
            }
            Disk::Own | Disk::CopyOf(_) => {
                return fs::create_dir_all(self.get_state_directory(station_index));
            }
        };
        let mut sources = sources.iter().map(PathBuf::as_path);
        (self.list_replaceable_directories(station_index).iter())
            .try_for_each(|target| replace_directory(target, sources.next()))
    }

    /// Hashes the lesson logs of a station that has no process, if the stations record.
    pub fn read_lesson(&self, station_index: usize) -> Option<io::Result<Vec<StoredRange>>> {
        let logs = read_stored_logs(&self.get_recording_directory(station_index)?);
        Some(logs.map(|logs| {
            let ranges = (logs.iter())
                .flat_map(|stored| stored.ranges.iter().map(move |range| (stored, range)));
            ranges
                .flat_map(|(stored, range)| {
                    StoredRange::read(stored.log, range.clone(), |part| stored.read_bytes(part))
                })
                .collect()
        }))
    }

    /// The Matroska files stay, as evidence of what earlier processes recorded.
    fn list_replaceable_directories(&self, station_index: usize) -> Vec<PathBuf> {
        let recording_directory = self.get_recording_directory(station_index);
        let log_directory = recording_directory.map(|directory| directory.join(LOG_DIRECTORY_NAME));
        Vec::from_iter(
            [self.get_state_directory(station_index)]
                .into_iter()
                .chain(log_directory),
        )
    }

    fn iter_saved_directories(&self, station_index: usize) -> impl Iterator<Item = PathBuf> {
        (["saved-state", "saved-lesson"].map(|name| self.get_directory(station_index, name)))
            .into_iter()
    }

    fn get_directory(&self, station_index: usize, name: &str) -> PathBuf {
        self.root.path().join(station_index.to_string()).join(name)
    }
}

/// Makes `target` a copy of `source`, or empty. A running station may remove entries meanwhile.
fn replace_directory(target: &Path, source: Option<&Path>) -> io::Result<()> {
    ignore_missing_entry(fs::remove_dir_all(target))?;
    fs::create_dir_all(target)?;
    let Some(source) = source.filter(|source| source.exists()) else {
        return Ok(());
    };
    let mut entries: Vec<_> = source.read_dir()?.collect::<io::Result<_>>()?;
    // A turn's state lists the bytes of its logs, so it must not be newer than their copies.
    entries.sort_by_key(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"state"));
    entries.into_iter().try_for_each(|entry| {
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        ignore_missing_entry(if source.is_dir() {
            replace_directory(&target, Some(&source))
        } else {
            fs::copy(source, target).map(drop)
        })
    })
}

fn ignore_missing_entry(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_finds_the_selected_state() {
        let disks = Disks::create(None).unwrap();
        let get_path = |index| disks.get_state_directory(index).join("deck/page");
        for (index, text) in [(0, "old"), (1, "other")] {
            fs::create_dir_all(get_path(index).parent().unwrap()).unwrap();
            fs::write(get_path(index), text).unwrap();
        }
        disks.save_state(0).unwrap();
        fs::write(get_path(0), "new").unwrap();
        for (disk, expected) in [
            (Disk::Own, Some("new")),
            (Disk::CopyOf(0), Some("new")),
            (Disk::Saved, Some("old")),
            (Disk::CopyOf(1), Some("other")),
            (Disk::Empty, None),
            (Disk::CopyOf(2), None),
        ] {
            disks.prepare_state(0, disk).unwrap();
            assert_eq!(fs::read_to_string(get_path(0)).ok().as_deref(), expected);
        }
    }
}
