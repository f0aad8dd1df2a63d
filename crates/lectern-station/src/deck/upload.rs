//! Receives the files of a deck into the state directory.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lectern_codec::SlideFiles;
use lectern_deck::{DeckError, MAX_DECK_BYTES, MAX_PAGE_COUNT};

use super::store::DeckDirectory;
use crate::StationError;

const MAX_NAME_BYTES: usize = 255;

/// One PDF file or a set of images that a client is sending. Dropping it removes the files.
///
/// Its methods wait for the disk.
pub struct DeckUpload {
    directory: DeckDirectory,
    names: Vec<String>,
    file: Option<File>,
    byte_count: u64,
}

impl DeckUpload {
    pub(super) fn new(directory: DeckDirectory) -> Self {
        Self {
            directory,
            names: Vec::new(),
            file: None,
            byte_count: 0,
        }
    }

    /// Starts the next file. Its `name` orders an image among the others.
    pub fn start_file(&mut self, name: &str) -> Result<(), StationError> {
        self.create_file(name).map_err(StationError::from_cause)
    }

    fn create_file(&mut self, name: &str) -> Result<()> {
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
        let directory = self.get_file_directory();
        let file = fs::create_dir_all(&directory)
            .and_then(|()| File::create_new(directory.join(base_name)));
        self.file = Some(file.with_context(|| self.describe_storage())?);
        self.names.push(base_name.to_owned());
        Ok(())
    }

    /// Appends `data` to the file that was started last.
    pub fn write_data(&mut self, data: &[u8]) -> Result<(), StationError> {
        self.byte_count += data.len() as u64;
        Self::check_size(self.byte_count)?;
        let file = self.file.as_mut().expect("a file has been started");
        file.write_all(data)
            .with_context(|| self.describe_storage())
            .map_err(StationError::from_cause)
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
        let directory = self.get_file_directory();
        let is_image = |name: &&String| SlideFiles::has_image_extension(Path::new(name));
        let other_name = self
            .names
            .iter()
            .find(|name| !is_image(name) && !is_system_file(name));
        let image_count = self.names.iter().filter(is_image).count();
        let (path, name) = match (&self.names[..], other_name) {
            ([name], Some(_)) => (directory.join(name), name.clone()),
            (_, Some(name)) => bail!("{name:?} is not an image; open one PDF file, or only images"),
            _ if image_count == 0 => bail!("the request has no PDF file and no image"),
            ([name], None) => (directory, name.clone()),
            _ => (directory, format!("{image_count} images")),
        };
        Ok((self.directory, path, name))
    }

    fn get_file_directory(&self) -> PathBuf {
        self.directory.get_path().join("files")
    }

    fn describe_storage(&self) -> String {
        format!(
            "cannot store the deck in {:?} (--state-directory)",
            self.directory.get_path()
        )
    }
}

/// File managers put these beside images, and selecting all files includes them.
fn is_system_file(name: &str) -> bool {
    name.starts_with("._") || [".DS_Store", "Thumbs.db", "desktop.ini"].contains(&name)
}
