//! What the renderers of a deck read.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use lectern_codec::{ImageSnapshot, SlideFiles};
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::{DeckError, MAX_DECK_BYTES};

/// A directory of images or one image, with or without a snapshot, or a snapshot of a PDF file.
///
/// The snapshot is in memory, so neither a later change of the file nor its disk affects the deck.
#[derive(Clone)]
pub struct DeckSource {
    pub(crate) path: PathBuf,
    pub(crate) snapshot: Option<Arc<File>>,
    pub(crate) has_images: bool,
}

impl DeckSource {
    /// Copies the file at `path` without parsing it, or refers to the directory or the image at `path`.
    pub fn read(path: &Path) -> Result<Self, DeckError> {
        let (metadata, path) = (path.metadata()?, std::path::absolute(path)?);
        if metadata.is_dir() || metadata.is_file() && SlideFiles::requires_deck(&path) {
            Ok(Self {
                path,
                snapshot: None,
                has_images: true,
            })
        } else if !metadata.is_file() {
            Err(DeckError::UnknownFormat)
        } else if metadata.len() > MAX_DECK_BYTES {
            Err(DeckError::TooLarge)
        } else {
            Self::from_content(File::open(&path)?.take(MAX_DECK_BYTES), path)
        }
    }

    pub(crate) fn from_content(mut content: impl Read, path: PathBuf) -> Result<Self, DeckError> {
        let mut file = create_memory_file()?;
        io::copy(&mut content, &mut file)?;
        let snapshot = Some(Arc::new(file));
        Ok(Self {
            path,
            snapshot,
            has_images: false,
        })
    }

    /// Adds a snapshot of any images. If they exceed [`MAX_DECK_BYTES`] together, or one cannot be read
    /// before `deadline`, they stay on their disk, and the renderer names any error.
    pub fn copy_images(mut self, deadline: Instant) -> Result<Self, DeckError> {
        if self.has_images {
            let mut file = create_memory_file()?;
            let result =
                ImageSnapshot::write_images(&self.path, MAX_DECK_BYTES, deadline, &mut file);
            self.snapshot = result.ok().map(|()| file.into());
        }
        Ok(self)
    }

    /// Returns whether the deck is a directory of images, or one image.
    pub fn is_directory(&self) -> bool {
        self.has_images
    }

    /// Opens the snapshot, with its own file position.
    pub fn open_snapshot(&self) -> io::Result<File> {
        let file = self.snapshot.as_ref().ok_or(io::ErrorKind::IsADirectory)?;
        File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
    }
}

pub(crate) fn create_memory_file() -> io::Result<File> {
    Ok(memfd_create("lectern-deck", MFdFlags::MFD_CLOEXEC)?.into())
}

/// Reads all of `file`, wherever its position is.
pub(crate) fn read_memory_file(file: &File) -> io::Result<Vec<u8>> {
    let mut data = vec![0; file.metadata()?.len() as usize];
    std::os::unix::fs::FileExt::read_exact_at(file, &mut data, 0)?;
    Ok(data)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn images_stay_on_their_disk_after_the_deadline() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("1.png"), "content").unwrap();
        for (timeout_s, has_snapshot) in [(0, false), (600, true)] {
            let deadline = Instant::now() + Duration::from_secs(timeout_s);
            let source = DeckSource::read(directory.path()).unwrap();
            let source = source.copy_images(deadline).unwrap();
            assert_eq!(source.snapshot.is_some(), has_snapshot);
        }
    }
}
