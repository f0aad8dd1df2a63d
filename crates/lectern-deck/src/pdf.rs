//! Opens and renders PDF files with `hayro`.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use flate2::bufread::ZlibDecoder;
use hayro::hayro_interpret::{InterpreterSettings, InterpreterWarning};
use hayro::hayro_syntax::object::dict::keys::{CONTENTS, COUNT, PAGES};
use hayro::hayro_syntax::object::{Array, Dict, Stream};
use hayro::hayro_syntax::page::Page;
use hayro::hayro_syntax::{Filter, LoadPdfError, Pdf};
use hayro::vello_cpu::color::palette::css::WHITE;
use hayro::{PixmapSettings, RenderCache, RenderSettings};
use lectern_codec::{Picture, PictureSize};

use crate::fonts::resolve_font;
use crate::{DeckError, MAX_DECK_BYTES};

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

pub(crate) struct PdfFile(Pdf);

impl PdfFile {
    pub fn open(path: &Path) -> Result<Self, DeckError> {
        let metadata = path.metadata()?;
        if !metadata.is_file() {
            return Err(DeckError::UnknownFormat);
        }
        if metadata.len() > MAX_DECK_BYTES {
            return Err(DeckError::TooLarge);
        }
        let data = std::fs::read(path)?;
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
        Ok(Self(pdf))
    }

    pub fn get_page_count(&self) -> usize {
        self.0.pages().len()
    }

    /// Returns the picture, and a description of the content that it lacks.
    pub fn render_page(
        &self,
        index: usize,
        bounds: PictureSize,
    ) -> Result<(Picture, Option<String>), DeckError> {
        let page = &self.0.pages()[index];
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
        let (width, height) = page.render_dimensions();
        let factor = (bounds.width as f32 / width).min(bounds.height as f32 / height);
        // Even sides need no padding. This distorts the page by at most one pixel.
        let scale_side =
            |side: f32, bound: u32| (2 * (side * factor / 2.0).round() as u32).clamp(2, bound & !1);
        let size = PictureSize::new(
            scale_side(width, bounds.width),
            scale_side(height, bounds.height),
        );
        // `hayro` truncates the scaled sides, so rounding errors must be upward.
        let get_scale = |pixel_count: u32, side: f32| (pixel_count as f32 + 0.002) / side;
        let warning = Arc::new(OnceLock::new());
        if is_damaged {
            _ = warning.set("its content is damaged, and parts may be missing".to_owned());
        }
        // A cache for the whole deck would grow with it, and make a picture depend on earlier pages.
        let pixmap = hayro::render(
            page,
            &RenderCache::new(),
            &create_interpreter_settings(&warning),
            &RenderSettings::default(),
            &PixmapSettings {
                x_scale: get_scale(size.width, width),
                y_scale: get_scale(size.height, height),
                bg_color: WHITE,
            },
        );
        if PictureSize::new(pixmap.width().into(), pixmap.height().into()) != size {
            return Err(DeckError::Damaged(format!(
                "the page measures {width} by {height} points"
            )));
        }
        Ok((
            Picture::from_rgba(size, pixmap.data_as_u8_slice()),
            warning.get().cloned(),
        ))
    }
}

/// Returns settings that store the first description of missing content in `warning`.
fn create_interpreter_settings(warning: &Arc<OnceLock<String>>) -> InterpreterSettings {
    let (font_warning, content_warning) = (warning.clone(), warning.clone());
    InterpreterSettings {
        font_resolver: Arc::new(move |query| Some(resolve_font(query, &font_warning))),
        warning_sink: Arc::new(move |cause| {
            let message = match cause {
                InterpreterWarning::ImageDecodeFailure => "an image is damaged and is left out",
                InterpreterWarning::UnsupportedFont => "a font cannot be read and is replaced",
                _ => return,
            };
            _ = content_warning.set(message.into());
        }),
        ..InterpreterSettings::default()
    }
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

/// Verifies the checksum of a compressed stream. `hayro` keeps what precedes an error without a warning.
fn is_intact(stream: &Stream) -> bool {
    let data = stream.raw_data();
    stream.filters().first() != Some(&Filter::FlateDecode)
        || data.is_empty()
        || std::io::copy(&mut ZlibDecoder::new(&*data), &mut std::io::sink()).is_ok()
}
