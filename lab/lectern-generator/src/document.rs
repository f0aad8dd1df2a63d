//! A generated text document that scrolls without end.

use lectern_picture::{Picture, PictureSize};
use rand::Rng;

use super::canvas::{Canvas, Color};
use super::create_rng;
use super::prose::Course;
use super::text::{TEXT_COLOR, TextStyle, Typeface};

/// The size of the page, which repeats vertically.
const PAGE_DESIGN_SIZE: PictureSize = PictureSize::new(1920, 4320);
const MARGIN: f32 = 330.0;
const LINE_SPACING: f32 = 56.0;
const HEADING_STYLE: TextStyle = TextStyle::new(Typeface::Bold, 46.0, Color::from_hex(0x1d4e89));
const BODY_STYLE: TextStyle = TextStyle::new(Typeface::Serif, 34.0, TEXT_COLOR);

/// A rendered page, and the size of the window that shows part of it.
pub(super) struct Document {
    page: Picture,
    window_size: PictureSize,
}

impl Document {
    pub fn new(window_size: PictureSize, seed: u64) -> Self {
        let course = Course::from_seed(seed);
        let rng = &mut create_rng(seed, "document", 0);
        let scale = window_size.width as f32 / PAGE_DESIGN_SIZE.width as f32;
        let mut canvas = Canvas::new(PAGE_DESIGN_SIZE.scale_by(scale), scale);
        canvas.fill_background(Color::WHITE);
        let last_baseline = PAGE_DESIGN_SIZE.height as f32 - 20.0;
        let mut baseline = 90.0;
        while baseline + 3.0 * LINE_SPACING < last_baseline {
            canvas.draw_text(
                (MARGIN, baseline),
                HEADING_STYLE,
                &course.generate_title(rng),
            );
            baseline += 1.4 * LINE_SPACING;
            let sentence_count = rng.random_range(4..9);
            let paragraph = course.generate_sentences(rng, sentence_count).join(" ");
            for line in
                BODY_STYLE.wrap_lines(&paragraph, PAGE_DESIGN_SIZE.width as f32 - 2.0 * MARGIN)
            {
                if baseline < last_baseline {
                    canvas.draw_text((MARGIN, baseline), BODY_STYLE, &line);
                }
                baseline += LINE_SPACING;
            }
            baseline += LINE_SPACING;
        }
        Self {
            page: canvas.to_picture(),
            window_size,
        }
    }

    /// Renders the window scrolled down by `scroll_offset` design units.
    pub fn render(&self, scroll_offset: u64) -> Picture {
        let page_offset = (scroll_offset % u64::from(PAGE_DESIGN_SIZE.height)) as u32;
        let chroma_offset =
            (page_offset * self.window_size.width / PAGE_DESIGN_SIZE.width / 2) as usize;
        let mut picture = Picture::new(self.window_size);
        let first_rows = [2 * chroma_offset, chroma_offset, chroma_offset];
        for ((plane, page), first_row) in picture
            .planes
            .iter_mut()
            .zip(&self.page.planes)
            .zip(first_rows)
        {
            for (row_index, row) in plane.iter_rows_mut().enumerate() {
                row.copy_from_slice(
                    page.get_row((first_row + row_index) % page.size.height as usize),
                );
            }
        }
        picture
    }
}
