//! Text layout and drawing.

use std::sync::LazyLock;

use ab_glyph::{Font, FontRef, OutlinedGlyph, ScaleFont};

use super::canvas::{Canvas, Color, Point};

/// The color of body text.
pub(super) const TEXT_COLOR: Color = Color::from_hex(0x20242c);

/// One of the embedded fonts.
#[derive(Clone, Copy)]
pub(super) enum Typeface {
    Sans,
    Bold,
    Serif,
}

impl Typeface {
    fn get_font(self) -> &'static FontRef<'static> {
        static FONTS: LazyLock<[FontRef<'static>; 3]> = LazyLock::new(|| {
            [
                dejavu::sans::regular(),
                dejavu::sans::bold(),
                dejavu::serif::regular(),
            ]
            .map(|data| FontRef::try_from_slice(data).expect("the embedded font is valid"))
        });
        &FONTS[self as usize]
    }
}

/// A typeface, a line height in design units and a color.
#[derive(Clone, Copy)]
pub(super) struct TextStyle {
    typeface: Typeface,
    height: f32,
    color: Color,
}

impl TextStyle {
    pub const fn new(typeface: Typeface, height: f32, color: Color) -> Self {
        Self {
            typeface,
            height,
            color,
        }
    }

    pub fn measure_width(self, text: &str) -> f32 {
        let font = self.typeface.get_font().as_scaled(self.height);
        text.chars()
            .map(|character| font.h_advance(font.glyph_id(character)))
            .sum()
    }

    /// Breaks `text` at spaces into lines no wider than `max_width`.
    pub fn wrap_lines(self, text: &str, max_width: f32) -> Vec<String> {
        let mut lines: Vec<String> = Vec::new();
        for word in text.split(' ') {
            match lines.last_mut() {
                Some(line) if self.measure_width(&format!("{line} {word}")) <= max_width => {
                    line.extend([" ", word])
                }
                _ => lines.push(word.to_owned()),
            }
        }
        lines
    }
}

impl Canvas {
    /// Draws one line of text whose baseline starts at `origin`.
    pub fn draw_text(&mut self, origin: Point, style: TextStyle, text: &str) {
        let transform = self.transform;
        let font = style
            .typeface
            .get_font()
            .as_scaled(style.height * transform.sx);
        let mut position = ab_glyph::point(
            origin.0 * transform.sx + transform.tx,
            (origin.1 * transform.sy + transform.ty).round(),
        );
        for character in text.chars() {
            let glyph = font
                .glyph_id(character)
                .with_scale_and_position(font.scale(), position);
            position.x += font.h_advance(glyph.id);
            if let Some(outline) = font.outline_glyph(glyph) {
                self.draw_glyph(&outline, style.color);
            }
        }
    }

    /// Draws one line of text whose baseline is centered on `center`.
    pub fn draw_centered_text(&mut self, center: Point, style: TextStyle, text: &str) {
        self.draw_text(
            (center.0 - style.measure_width(text) / 2.0, center.1),
            style,
            text,
        );
    }

    fn draw_glyph(&mut self, outline: &OutlinedGlyph, color: Color) {
        let size = self.get_size();
        let corner = outline.px_bounds().min;
        let pixels = self.pixmap.data_mut().as_chunks_mut::<4>().0;
        outline.draw(|x, y, coverage| {
            let (x, y) = (
                x.wrapping_add_signed(corner.x as i32),
                y.wrapping_add_signed(corner.y as i32),
            );
            if x < size.width && y < size.height && coverage > 0.0 {
                let pixel = &mut pixels[(y * size.width + x) as usize];
                *pixel = Color(*pixel).mix_with(color, coverage.min(1.0)).0;
            }
        });
    }
}
