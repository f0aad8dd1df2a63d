//! What the renderers of a deck read.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lectern_codec::SlideFiles;
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::{DeckError, MAX_DECK_BYTES};

/// A directory of images, one image, or a snapshot of a PDF file.
///
/// The snapshot is in memory, so neither a later change of the file nor its disk affects the deck.
#[derive(Clone)]
pub struct DeckSource {
    pub(crate) path: PathBuf,
    pub(crate) snapshot: Option<Arc<File>>,
}

impl DeckSource {
    /// Copies the file at `path` without parsing it, or refers to the directory or the image at `path`.
    pub fn read(path: &Path) -> Result<Self, DeckError> {
        let (metadata, path) = (path.metadata()?, std::path::absolute(path)?);
        if metadata.is_dir() || metadata.is_file() && SlideFiles::requires_deck(&path) {
            let snapshot = None;
            Ok(Self { path, snapshot })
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
        Ok(Self { path, snapshot })
    }

    /// Returns whether the deck is a directory of images, or one image.
    pub fn is_directory(&self) -> bool {
        self.snapshot.is_none()
    }

    /// Opens the snapshot of a PDF file, with its own file position.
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
