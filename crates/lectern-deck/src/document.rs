//! The pages of a PDF file or of a directory of images, parsed in the calling process.

use std::path::{Path, PathBuf};

use lectern_codec::{Picture, PictureSize, SlideFiles, load_image};
use serde::{Deserialize, Serialize};

use crate::pdf::PdfFile;
use crate::{DeckError, DeckSource, MAX_PAGE_COUNT};

/// An open deck. It has no limits on memory and time, so a station uses a [`crate::Renderer`] instead.
pub struct Document(Content);

enum Content {
    Pdf(PathBuf, PdfFile),
    Images(SlideFiles),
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
            Content::Images(SlideFiles::list(&source.path)?)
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
            Content::Images(files) => files.paths.len(),
        }
    }

    /// Returns the number of pages and what is left out.
    pub fn get_summary(&self) -> DeckSummary {
        DeckSummary {
            page_count: self.get_page_count(),
            warning: match &self.0 {
                Content::Pdf(..) => None,
                Content::Images(files) => files.describe_unsupported_files(),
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
        Ok(match &self.0 {
            Content::Pdf(path, pdf) => {
                let (picture, warning) = pdf.render_page(index, bounds)?;
                RenderedPage {
                    picture,
                    content_id: format!("page:{bounds}:{index}:{}", path.display()),
                    warning,
                }
            }
            Content::Images(files) => RenderedPage {
                picture: load_image(&files.paths[index], bounds)?,
                content_id: format!("image:{bounds}:{}", files.paths[index].display()),
                warning: None,
            },
        })
    }
}
