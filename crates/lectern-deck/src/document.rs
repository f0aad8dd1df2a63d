//! The pages of a PDF file or of a directory of images, parsed in the calling process.

use std::path::{Path, PathBuf};

use lectern_codec::{ImageSnapshot, Picture, PictureSize, SlideFiles};
use serde::{Deserialize, Serialize};

use crate::pdf::PdfFile;
use crate::{DeckError, DeckSource, MAX_PAGE_COUNT};

/// An open deck. It has no limits on memory and time, so a station uses a [`crate::Renderer`] instead.
pub struct Document(Content);

enum Content {
    Pdf(PathBuf, PdfFile),
    Images(PathBuf, SlideFiles),
}

/// What is known about a deck once it is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeckSummary {
    /// The number of pages, which is at least 1.
    pub page_count: usize,
    /// Describes the files of a directory that are left out.
    pub warning: Option<String>,
}

/// The result of [`Document::render_page`].
pub struct RenderedPage {
    /// The page.
    pub picture: Picture,
    /// Names `picture`, so that another process can render it too.
    pub content_id: String,
    /// Describes content that is missing from `picture`.
    pub warning: Option<String>,
}

impl Document {
    /// Opens a PDF file or a directory of images.
    pub fn open(path: &Path) -> Result<Self, DeckError> {
        Self::from_source(&DeckSource::read(path)?)
    }

    /// Opens the deck of `source`.
    pub fn from_source(source: &DeckSource) -> Result<Self, DeckError> {
        let document = Self(if source.is_directory() {
            let snapshot =
                (source.snapshot.as_ref()).map(|file| ImageSnapshot::open(file.try_clone()?));
            let files = SlideFiles::from_snapshot(&source.path, snapshot.transpose()?)?;
            Content::Images(source.path.clone(), files)
        } else {
            Content::Pdf(source.path.clone(), PdfFile::open(source)?)
        });
        match document.get_page_count() {
            page_count if page_count > MAX_PAGE_COUNT => Err(DeckError::TooManyPages(page_count)),
            _ => Ok(document),
        }
    }

    /// Returns the number of pages, which is at least 1.
    pub fn get_page_count(&self) -> usize {
        match &self.0 {
            Content::Pdf(_, pdf) => pdf.get_page_count(),
            Content::Images(_, files) => files.get_page_count(),
        }
    }

    /// Returns the number of pages and what is left out.
    pub fn get_summary(&self) -> DeckSummary {
        DeckSummary {
            page_count: self.get_page_count(),
            warning: match &self.0 {
                Content::Pdf(..) => None,
                Content::Images(_, files) => files.describe_unsupported_files(),
            },
        }
    }

    /// Renders page `index` in proportion inside `bounds`. An image is never enlarged.
    pub fn render_page(
        &self,
        index: usize,
        bounds: PictureSize,
    ) -> Result<RenderedPage, DeckError> {
        if index >= self.get_page_count() {
            let number = index + 1;
            return Err(DeckError::Other(format!("the deck has no page {number}")));
        }
        let format_page_id = |path: &Path| format!("page:{bounds}:{index}:{}", path.display());
        Ok(match &self.0 {
            Content::Pdf(path, pdf) => {
                let (picture, warning) = pdf.render_page(index, bounds)?;
                RenderedPage {
                    picture,
                    content_id: format_page_id(path),
                    warning,
                }
            }
            Content::Images(path, files) => RenderedPage {
                picture: files.load_page(index, bounds)?,
                content_id: match files.find_page_path(index) {
                    Some(path) => format!("image:{bounds}:{}", path.display()),
                    None => format_page_id(path),
                },
                warning: None,
            },
        })
    }
}
