//! Sends the open deck to every station as a file.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use lectern_codec::SlideFiles;
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::{OutgoingFile, StationError, StationHandle, build_file_name};

impl StationHandle {
    /// Sends the PDF file of the deck `deck_id`, or a ZIP file of its images. It blocks.
    pub fn send_deck(
        &self,
        deck_id: Option<&str>,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        // The copy of the specification keeps an upload's files, even if the deck is closed.
        let spec = {
            let driver = self.0.lock_driver();
            let deck = driver.inputs.deck.as_ref();
            let deck = deck.filter(|deck| deck_id.is_none_or(|id| id == deck.format_id()));
            deck.ok_or(StationError::NoDeck)?.spec.clone()
        };
        let (extension, file) = match spec.path.is_dir() {
            true => ("zip", pack_images(&spec.path)),
            false => ("pdf", File::open(&spec.path).map_err(Into::into)),
        };
        let title = match spec.name.rsplit_once('.') {
            Some((stem, suffix)) if suffix.eq_ignore_ascii_case(extension) => stem,
            _ => &spec.name,
        };
        let name = build_file_name(title, extension);
        let file = file.with_context(|| format!("cannot hand out {:?}", spec.name));
        self.send_file(&name, file.map_err(StationError::from_cause)?, repeat)
    }
}

/// Leaves out every file of `directory` that is not a slide.
fn pack_images(directory: &Path) -> Result<File> {
    let mut writer = ZipWriter::new(tempfile::tempfile()?);
    for path in SlideFiles::list(directory)?.paths {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        writer.start_file(name, SimpleFileOptions::default())?;
        io::copy(&mut File::open(&path)?, &mut writer)?;
    }
    let mut file = writer.finish()?;
    file.rewind()?;
    Ok(file)
}
