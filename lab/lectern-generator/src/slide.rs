//! Generated lecture slides.

use lectern_picture::{Picture, PictureSize};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::canvas::{Canvas, Color};
use super::figure::{FIGURE_WIDTH, draw_figure};
use super::prose::Course;
use super::text::{TEXT_COLOR, TextStyle, Typeface};
use super::{choose_item, create_rng};

const DESIGN_SIZE: PictureSize = PictureSize::FULL_HD;
const MARGIN: f32 = 90.0;
const COLUMN_GAP: f32 = 70.0;
const TEXT_WIDTH: f32 = 1920.0 - 2.0 * MARGIN - COLUMN_GAP - FIGURE_WIDTH;
const ACCENT_COLORS: [u32; 6] = [0x1d4e89, 0x1b6b5a, 0x7a2e3b, 0x4b3f8f, 0x2f4858, 0x8a4b14];
/// Bullets are added until they have this many characters. The value makes the mean slide 72 kB as
/// an OpenH264 screen-mode keyframe at quantizer 30.
const MIN_BULLET_CHARACTER_COUNT: usize = 441;

/// Renders slide `slide_index` of the deck for `seed`, centered in a picture of `size`.
pub(super) fn render_slide(size: PictureSize, seed: u64, slide_index: u64) -> Picture {
    let course = Course::from_seed(seed);
    let accent = Color::from_hex(choose_item(
        &mut create_rng(seed, "deck", 0),
        &ACCENT_COLORS,
    ));
    let rng = &mut create_rng(seed, "slide", slide_index);

    let scale = DESIGN_SIZE.get_fit_factor(size);
    let mut canvas = Canvas::new(size, scale);
    canvas.transform = canvas.transform.post_translate(
        (size.width as f32 - 1920.0 * scale) / 2.0,
        (size.height as f32 - 1080.0 * scale) / 2.0,
    );
    canvas.fill_background(Color::WHITE);
    canvas.fill_rectangle([0.0, 0.0, 1920.0, 150.0], accent);
    canvas.draw_text(
        (MARGIN, 98.0),
        TextStyle::new(Typeface::Bold, 64.0, Color::WHITE),
        &course.generate_title(rng),
    );

    let (text_left, figure_left) = if rng.random_bool(0.6) {
        (MARGIN, MARGIN + TEXT_WIDTH + COLUMN_GAP)
    } else {
        (MARGIN + FIGURE_WIDTH + COLUMN_GAP, MARGIN)
    };
    draw_bullets(&mut canvas, rng, &course, text_left, accent);
    draw_footer(&mut canvas, &course, slide_index, accent);
    canvas.transform = canvas
        .transform
        .pre_translate(figure_left, rng.random_range(230..270) as f32);
    draw_figure(&mut canvas, rng, &course, accent);
    canvas.to_picture()
}

fn draw_bullets(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    course: &Course,
    left: f32,
    accent: Color,
) {
    let style = TextStyle::new(Typeface::Sans, 40.0, TEXT_COLOR);
    let mut baseline = rng.random_range(212.0..236.0);
    let mut character_count = 0;
    for sentence in course.generate_sentences(rng, 10) {
        if character_count >= MIN_BULLET_CHARACTER_COUNT || baseline > 940.0 {
            break;
        }
        character_count += sentence.len();
        canvas.fill_ellipse((left + 9.0, baseline - 12.0), (8.0, 8.0), accent);
        for line in style.wrap_lines(&sentence, TEXT_WIDTH - 40.0) {
            canvas.draw_text((left + 40.0, baseline), style, &line);
            baseline += 46.0;
        }
        baseline += 16.0;
    }
}

fn draw_footer(canvas: &mut Canvas, course: &Course, slide_index: u64, accent: Color) {
    let style = TextStyle::new(Typeface::Sans, 26.0, TEXT_COLOR.lighten_by(0.35));
    let number = slide_index.wrapping_add(1).to_string();
    canvas.fill_rectangle(
        [MARGIN, 1006.0, 1920.0 - 2.0 * MARGIN, 2.0],
        accent.lighten_by(0.5),
    );
    canvas.draw_text((MARGIN, 1048.0), style, course.name);
    canvas.draw_text(
        (1920.0 - MARGIN - style.measure_width(&number), 1048.0),
        style,
        &number,
    );
}
