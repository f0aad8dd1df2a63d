//! Receives the files of a deck into the state directory.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use lectern_codec::SlideFiles;
use lectern_deck::{DeckError, MAX_DECK_BYTES, MAX_PAGE_COUNT};
use lectern_files::{create_with_free_name, make_name_portable};

use super::store::DeckDirectory;
use crate::StationError;
use crate::disk::DiskMonitor;

const MAX_NAME_BYTES: usize = 255;

/// One PDF file or a set of images that a client is sending. Dropping it removes the files.
///
/// Its methods wait for the disk. It keeps no file open, so that dropping it does not.
pub struct DeckUpload {
    directory: DeckDirectory,
    names: Vec<String>,
    /// The name of each file on the disk, which every file system accepts and tells from the others.
    stored_names: Vec<String>,
    monitor: DiskMonitor,
    byte_count: u64,
}

impl DeckUpload {
    pub(super) fn new(directory: DeckDirectory, monitor: DiskMonitor) -> Self {
        Self {
            directory,
            names: Vec::new(),
            stored_names: Vec::new(),
            monitor,
            byte_count: 0,
        }
    }

    /// Starts the next file. Its `name` orders an image among the others.
    pub fn start_file(&mut self, name: &str) -> Result<(), StationError> {
        self.add_name(name).map_err(StationError::from_cause)?;
        let name = make_name_portable(self.names.last().expect("the name has been added"));
        let create_file = |name: &str| {
            let lowercase_name = name.to_lowercase();
            match (self.stored_names.iter()).any(|other| other.to_lowercase() == lowercase_name) {
                true => Err(io::ErrorKind::AlreadyExists.into()),
                false => File::create_new(self.directory.get_upload_path().join(name)).map(drop),
            }
        };
        let stored_name = self.access_disk(|| create_with_free_name(&name, create_file))?;
        self.stored_names.push(stored_name);
        Ok(())
    }

    fn access_disk<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> Result<T, StationError> {
        (self.monitor.run_operation(operation))
            .map_err(|error| StationError::Unavailable(self.monitor.describe_fault(error)))
    }

    fn add_name(&mut self, name: &str) -> Result<()> {
        let base_name = name.rsplit(['/', '\\']).next().unwrap_or_default();
        ensure!(
            !matches!(base_name, "" | "." | "..")
                && base_name.len() <= MAX_NAME_BYTES
                && !name.contains(char::is_control),
            "the file name {name:?} is empty, has a control character or is longer than {MAX_NAME_BYTES} bytes"
        );
        ensure!(
            self.names.len() < MAX_PAGE_COUNT,
            "a deck has at most {MAX_PAGE_COUNT} files"
        );
        ensure!(
            !self.names.iter().any(|known| known == base_name),
            "two files are named {base_name:?}"
        );
        self.names.push(base_name.to_owned());
        Ok(())
    }

    /// Appends `data` to the file that was started last.
    pub fn write_data(&mut self, data: &[u8]) -> Result<(), StationError> {
        self.byte_count += data.len() as u64;
        Self::check_size(self.byte_count)?;
        let name = self.stored_names.last().expect("a file has been started");
        let path = self.directory.get_upload_path().join(name);
        self.access_disk(|| File::options().append(true).open(path)?.write_all(data))
    }

    /// Refuses a deck of `byte_count` bytes if that is above the limit.
    pub fn check_size(byte_count: u64) -> Result<(), StationError> {
        if byte_count > MAX_DECK_BYTES {
            return Err(StationError::TooLarge(format!(
                "cannot open the deck: {}",
                DeckError::TooLarge
            )));
        }
        Ok(())
    }

    /// Returns the storage, the path of the deck in it, and the deck's name.
    pub(super) fn finish(self) -> Result<(DeckDirectory, PathBuf, String)> {
        let directory = self.directory.get_upload_path();
        let is_image = |name: &&String| SlideFiles::has_image_extension(Path::new(name));
        let other_name = self
            .names
            .iter()
            .find(|name| !is_image(name) && !is_system_file(name));
        let image_count = self.names.iter().filter(is_image).count();
        let (path, name) = match (&self.names[..], other_name) {
            ([name], Some(_)) => (directory.join(&self.stored_names[0]), name.clone()),
            (_, Some(name)) => bail!("{name:?} is not an image; open one PDF file, or only images"),
            _ if image_count == 0 => bail!("the request has no PDF file and no image"),
            ([name], None) => (directory, name.clone()),
            _ => (directory, format!("{image_count} images")),
        };
        Ok((self.directory, path, name))
    }
}

/// File managers put these beside images, and selecting all files includes them.
fn is_system_file(name: &str) -> bool {
    name.starts_with("._") || [".DS_Store", "Thumbs.db", "desktop.ini"].contains(&name)
}
