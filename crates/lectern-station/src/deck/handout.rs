//! Sends the open deck to every station as a file.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lectern_codec::SlideFiles;
use lectern_deck::{DeckSource, Isolation, Priority, Renderer};
use lectern_types::PictureSize;
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use super::fingerprint::{Fingerprint, read_fingerprint};
use crate::{OutgoingFile, StationError, StationHandle, build_file_name};

/// An image is decoded in full to check it, and then scaled to this size.
const CHECK_SIZE: PictureSize = PictureSize::new(16, 16);

impl StationHandle {
    /// Sends the PDF file of the deck `deck_id` as it is on air, or a ZIP file of its images. It blocks.
    pub fn send_deck(
        &self,
        deck_id: Option<&str>,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        // The copy of the specification keeps an upload's files, even if the deck is closed.
        let (spec, source, fingerprint) = {
            let driver = self.0.lock_driver();
            let deck = driver.inputs.deck.as_ref();
            let deck = deck.filter(|deck| deck_id.is_none_or(|id| id == deck.format_id()));
            let deck = deck.ok_or(StationError::NoDeck)?;
            (
                deck.spec.clone(),
                deck.source.clone(),
                deck.fingerprint.clone(),
            )
        };
        let (extension, file) = if source.is_directory() {
            (
                "zip",
                pack_images(&spec.path, &fingerprint, &self.0.decks.isolation),
            )
        } else {
            ("pdf", source.open_snapshot().map_err(Into::into))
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

/// Leaves out every file of `directory` that is not a slide. Fails unless each slide is whole and is the one on air.
fn pack_images(directory: &Path, expected: &Fingerprint, isolation: &Isolation) -> Result<File> {
    // The files on the disk are packed, so the deck's snapshot is not what must be checked.
    let mut renderer = Renderer::new(&DeckSource::read(directory)?, isolation, Priority::Urgent);
    for index in 0..renderer.read_summary()?.page_count {
        renderer.render_page(index, CHECK_SIZE)?;
    }
    let mut writer = ZipWriter::new(tempfile::tempfile()?);
    for path in SlideFiles::list(directory)?.paths {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        writer.start_file(name, SimpleFileOptions::default())?;
        io::copy(&mut File::open(&path)?, &mut writer)?;
    }
    ensure!(
        read_fingerprint(directory) == *expected,
        "its images differ from those on air; try again once the new ones have opened"
    );
    let mut file = writer.finish()?;
    file.rewind()?;
    Ok(file)
}
