//! PDF files: `hayro` parses and checks them, and poppler draws their pages.

mod content;
mod fonts;
mod glyphs;
mod images;
mod layers;
mod poppler;

use std::collections::VecDeque;
use std::fs::File;
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use flate2::bufread::ZlibDecoder;
use hayro_interpret::hayro_syntax::object::dict::keys::{CONTENTS, COUNT, PAGES};
use hayro_interpret::hayro_syntax::object::{Array, Dict, Stream};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::hayro_syntax::{Filter, LoadPdfError, Pdf};
use lectern_codec::{Picture, PictureSize};

use crate::DeckError;
use crate::source::{DeckSource, read_memory_file};
use fonts::find_missing_font;
use glyphs::describe_missing_glyphs;
use images::has_damaged_image;
use layers::build_layer_update;
use poppler::PageProcess;

/// While pages are requested in order, this many later ones are drawn during the caller's encoding.
const PREFETCH_PAGE_COUNT: usize = 2;
/// The signatures of ZIP (pptx, odp, key) and of Microsoft's compound files (ppt, encrypted pptx).
const OFFICE_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
/// The header and the end-of-file marker must be this near to their ends of the file.
const MARKER_RANGE_BYTES: usize = 1024;

/// Returns whether the regular file at `path` is meant as a PDF or is an office file, and so is no clip.
pub fn is_document_file(path: &Path) -> bool {
    let mut signature = [0; 4];
    _ = File::open(path).and_then(|mut file| file.read_exact(&mut signature));
    path.extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("pdf"))
        || signature == *b"%PDF"
        || OFFICE_SIGNATURES.contains(&&signature[..])
}

pub(crate) struct PdfFile {
    source: DeckSource,
    pdf: Pdf,
    prefetch: Mutex<Prefetch>,
}

#[derive(Default)]
struct Prefetch {
    /// The index after that of the last request.
    next_index: Option<usize>,
    /// The processes of that page and of those that follow it.
    processes: VecDeque<PageProcess>,
}

impl PdfFile {
    pub fn open(source: &DeckSource) -> Result<Self, DeckError> {
        let data = read_memory_file(&source.open_snapshot()?)?;
        check_markers(&data)?;
        let pdf = Pdf::new(data).map_err(|error| match error {
            LoadPdfError::Decryption(_) => DeckError::Encrypted,
            LoadPdfError::Invalid => DeckError::Damaged("its structure cannot be read".into()),
        })?;
        // The parser leaves out the pages that it cannot read.
        let page_count = pdf.pages().len();
        let expected_count = read_declared_page_count(&pdf).unwrap_or(page_count);
        if page_count == 0 || page_count < expected_count {
            return Err(DeckError::Damaged(format!(
                "{page_count} of its {expected_count} pages can be read"
            )));
        }
        let data: &[u8] = pdf.data().as_ref();
        let source = match build_layer_update(&pdf, data) {
            Some(update) => DeckSource::from_content(data.chain(&*update), source.path.clone())?,
            None => source.clone(),
        };
        Ok(Self {
            source,
            pdf,
            prefetch: Mutex::default(),
        })
    }

    pub fn get_page_count(&self) -> usize {
        self.pdf.pages().len()
    }

    /// Returns the picture, and a description of the content that it lacks.
    pub fn render_page(
        &self,
        index: usize,
        bounds: PictureSize,
    ) -> Result<(Picture, Option<String>), DeckError> {
        let page = &self.pdf.pages()[index];
        let process = self.start_processes(index, bounds)?;
        let streams = list_content_streams(page);
        let is_damaged = !streams
            .iter()
            .all(|stream| stream.as_ref().is_some_and(is_intact));
        if (is_damaged && page.typed_operations().next().is_none())
            || (!streams.is_empty() && page.page_stream().is_none())
        {
            return Err(DeckError::Damaged(
                "the page's content cannot be read".into(),
            ));
        }
        let check_page = || match is_damaged || has_damaged_image(page) {
            true => Some("its content is damaged, and parts may be missing".into()),
            false => check_text(page),
        };
        // A fault of the check must not cost a page that poppler can draw.
        let warning = catch_unwind(AssertUnwindSafe(check_page))
            .unwrap_or_else(|_| Some("its fonts cannot be checked".into()));
        let (picture, drawing_warning) = process.read_picture()?;
        let warnings = warning.into_iter().chain(drawing_warning);
        Ok((
            picture,
            warnings.reduce(|first, second| format!("{first}; also, {second}")),
        ))
    }

    /// Returns the process that draws page `index`, and starts those of the next pages if they are likely.
    fn start_processes(&self, index: usize, bounds: PictureSize) -> Result<PageProcess, DeckError> {
        let get_size = |index: usize| fit_page(&self.pdf.pages()[index], bounds);
        let spawn_process = |index| PageProcess::spawn(&self.source, index, get_size(index));
        let mut prefetch = self.prefetch.lock().unwrap_or_else(PoisonError::into_inner);
        let process = match prefetch.processes.pop_front() {
            Some(process) if (process.index, process.size) == (index, get_size(index)) => process,
            _ => {
                prefetch.processes.clear();
                spawn_process(index)?
            }
        };
        if prefetch.next_index.replace(index + 1) == Some(index) {
            let indices = (index + 1..self.get_page_count()).take(PREFETCH_PAGE_COUNT);
            let indices = indices.skip(prefetch.processes.len());
            (prefetch.processes).extend(indices.map_while(|index| spawn_process(index).ok()));
        }
        Ok(process)
    }
}

/// Returns the largest size inside `bounds` that has the proportions of `page`.
fn fit_page(page: &Page, bounds: PictureSize) -> PictureSize {
    let (width, height) = page.render_dimensions();
    let factor = (bounds.width as f32 / width).min(bounds.height as f32 / height);
    // Even sides need no padding. This distorts the page by at most one pixel.
    let scale_side =
        |side: f32, bound: u32| (2 * (side * factor / 2.0).round() as u32).clamp(2, bound & !1);
    PictureSize::new(
        scale_side(width, bounds.width),
        scale_side(height, bounds.height),
    )
}

/// Describes the glyphs and the font that `page` lacks, with the remedy.
fn check_text(page: &Page) -> Option<String> {
    let font = find_missing_font(page)
        .map(|name| format!("the font {name:?} is missing and is replaced by another"));
    let causes = font.into_iter().chain(describe_missing_glyphs(page));
    let cause = causes.reduce(|font, glyphs| format!("{font}, and {glyphs}"))?;
    Some(format!(
        "{cause}; export the PDF with its fonts embedded, or install them on the station"
    ))
}

/// Refuses other formats, and a truncated file, of which the parser would show parts as if whole.
fn check_markers(data: &[u8]) -> Result<(), DeckError> {
    let contains =
        |range: &[u8], marker: &[u8]| range.windows(marker.len()).any(|bytes| bytes == marker);
    let padding_length = data.iter().rev().take_while(|&&byte| byte == 0).count();
    let content = data[..data.len() - padding_length].trim_ascii_end();
    if data.is_empty() {
        Err(DeckError::EmptyFile)
    } else if OFFICE_SIGNATURES
        .iter()
        .any(|signature| data.starts_with(signature))
    {
        Err(DeckError::OfficeFile)
    } else if !contains(&data[..data.len().min(MARKER_RANGE_BYTES)], b"%PDF-") {
        Err(DeckError::UnknownFormat)
    } else if !contains(
        &content[content.len().saturating_sub(MARKER_RANGE_BYTES)..],
        b"%%EOF",
    ) {
        Err(DeckError::Damaged("its end is missing".into()))
    } else {
        Ok(())
    }
}

fn read_declared_page_count(pdf: &Pdf) -> Option<usize> {
    let catalog: Dict = pdf.xref().get(pdf.xref().root_id())?;
    catalog.get::<Dict>(PAGES)?.get(COUNT)
}

/// Lists the page's content streams, with `None` for one that is missing. A blank page may have none.
fn list_content_streams<'a>(page: &Page<'a>) -> Vec<Option<Stream<'a>>> {
    match page.raw().get::<Array>(CONTENTS) {
        Some(array) => {
            let mut streams: Vec<_> = array.iter().map(Some).collect();
            streams.resize(array.raw_iter().count(), None);
            streams
        }
        None => Vec::from_iter(
            page.raw()
                .get_ref(CONTENTS)
                .map(|_| page.raw().get(CONTENTS)),
        ),
    }
}

/// Verifies the checksum of a compressed stream. poppler ignores it.
fn is_intact(stream: &Stream) -> bool {
    let data = stream.raw_data();
    stream.filters().first() != Some(&Filter::FlateDecode)
        || data.is_empty()
        || std::io::copy(&mut ZlibDecoder::new(&*data), &mut std::io::sink()).is_ok()
}
