//! The picture that stands for a page until it has been rendered.

use lectern_codec::PictureSize;
use pdf_writer::{Content, Name, Pdf, Rect, Ref, Str};

use crate::{DeckError, DeckSource};

/// The size of a placeholder, in pixels and in points.
pub const PLACEHOLDER_SIZE: PictureSize = PictureSize::new(1280, 720);
const FONT_SIZE: f32 = 56.0;
/// The mean width of the text's characters, as a fraction of the font size.
const CHARACTER_WIDTH: f32 = 0.42;

impl DeckSource {
    /// Returns a deck whose only page says that the page `page_index` of another is not ready.
    pub fn create_placeholder(page_index: usize) -> Result<Self, DeckError> {
        let text = format!("Slide {} is not ready yet", page_index + 1);
        let (width, height) = (
            PLACEHOLDER_SIZE.width as f32,
            PLACEHOLDER_SIZE.height as f32,
        );
        let text_width = text.len() as f32 * CHARACTER_WIDTH * FONT_SIZE;
        let mut content = Content::new();
        (content.set_fill_gray(0.2).rect(0.0, 0.0, width, height)).fill_nonzero();
        (content.set_fill_gray(1.0).begin_text())
            .set_font(Name(b"F"), FONT_SIZE)
            .next_line((width - text_width) / 2.0, height / 2.0 - FONT_SIZE / 3.0)
            .show(Str(text.as_bytes()))
            .end_text();
        let [catalog_id, tree_id, page_id, content_id, font_id] = [1, 2, 3, 4, 5].map(Ref::new);
        let mut pdf = Pdf::new();
        pdf.catalog(catalog_id).pages(tree_id);
        pdf.pages(tree_id).kids([page_id]).count(1);
        (pdf.page(page_id).parent(tree_id).contents(content_id))
            .media_box(Rect::new(0.0, 0.0, width, height))
            .resources()
            .fonts()
            .pair(Name(b"F"), font_id);
        pdf.type1_font(font_id).base_font(Name(b"Helvetica"));
        pdf.stream(content_id, &content.finish());
        Self::from_content(&pdf.finish()[..], "placeholder".into())
    }
}
