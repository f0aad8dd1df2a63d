//! The directories of a run's stations, which outlive their processes.

use std::path::{Path, PathBuf};
use std::{fs, io};

use lectern_trace::scenario::Disk;

/// A temporary directory with a subdirectory for each station.
pub struct Disks(tempfile::TempDir);

impl Disks {
    pub fn create() -> io::Result<Self> {
        tempfile::tempdir().map(Self)
    }

    pub fn get_state_directory(&self, station_index: usize) -> PathBuf {
        self.get_directory(station_index, "state")
    }

    pub fn get_files_directory(&self, station_index: usize) -> PathBuf {
        self.get_directory(station_index, "files")
    }

    /// Copies the station's state directory for [`Disk::Saved`].
    pub fn save_state(&self, station_index: usize) -> io::Result<()> {
        let source = self.get_state_directory(station_index);
        replace_directory(&self.get_directory(station_index, "saved"), Some(&source))
    }

    /// Gives a station that has no process the state directory of `disk`.
    pub fn prepare_state(&self, station_index: usize, disk: Disk) -> io::Result<()> {
        let target = self.get_state_directory(station_index);
        let source = match disk {
            Disk::Empty => None,
            Disk::Saved => Some(self.get_directory(station_index, "saved")),
            Disk::CopyOf(index) if index != station_index => Some(self.get_state_directory(index)),
            Disk::Own | Disk::CopyOf(_) => return fs::create_dir_all(target),
        };
        replace_directory(&target, source.as_deref())
    }

    fn get_directory(&self, station_index: usize, name: &str) -> PathBuf {
        self.0.path().join(station_index.to_string()).join(name)
    }
}

/// Makes `target` a copy of `source`, or empty. A running station may remove entries meanwhile.
fn replace_directory(target: &Path, source: Option<&Path>) -> io::Result<()> {
    ignore_missing_entry(fs::remove_dir_all(target))?;
    fs::create_dir_all(target)?;
    let Some(source) = source.filter(|source| source.exists()) else {
        return Ok(());
    };
    source.read_dir()?.try_for_each(|entry| {
        let entry = entry?;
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
        let disks = Disks::create().unwrap();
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
