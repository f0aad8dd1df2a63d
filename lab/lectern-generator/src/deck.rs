//! Generated PDF decks.

use image::ExtendedColorType;
use image::codecs::jpeg::JpegEncoder;
use lectern_picture::PictureSize;
use pdf_writer::{Content, Filter, Finish, Name, Pdf, Rect, Ref, Str};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::document::Document;
use crate::film::Film;
use crate::prose::Course;
use crate::text::{TEXT_COLOR, TextStyle, Typeface};
use crate::{choose_item, create_rng};

/// The page in points, at two pixels of a Full HD screen each.
const PAGE_BOX: Rect = Rect {
    x1: 0.0,
    y1: 0.0,
    x2: 960.0,
    y2: 540.0,
};
/// Standard fonts, which need no embedding.
const BODY_FONT: Name = Name(b"Helvetica");
const TITLE_FONT: Name = Name(b"Helvetica-Bold");
const CODE_FONT: Name = Name(b"Courier");
const IMAGE_NAME: Name = Name(b"Image");
const IMAGE_SIZE: PictureSize = PictureSize::FULL_HD;
const ACCENT_COLORS: [[f32; 3]; 4] = [
    [0.11, 0.31, 0.54],
    [0.66, 0.17, 0.13],
    [0.1, 0.42, 0.24],
    [0.42, 0.2, 0.56],
];
const BLACK: [f32; 3] = [0.0; 3];

/// The content of a generated deck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DeckKind {
    /// A title, bullet points and a bar chart on each page
    Ordinary,
    /// Small source code, a scanned text and a photograph, in turn
    Dense,
}

/// Returns a PDF file of `page_count` different pages, which `seed` determines.
pub fn create_deck(kind: DeckKind, seed: u64, page_count: usize) -> Vec<u8> {
    let mut pdf = Pdf::new();
    let mut next_id = Ref::new(1);
    let (catalog_id, tree_id) = (next_id.bump(), next_id.bump());
    let fonts = [BODY_FONT, TITLE_FONT, CODE_FONT].map(|name| (name, next_id.bump()));
    for (name, id) in fonts {
        pdf.type1_font(id)
            .base_font(name)
            .encoding_predefined(Name(b"WinAnsiEncoding"));
    }
    let page_ids: Vec<Ref> = (0..page_count).map(|_| next_id.bump()).collect();
    for (index, &page_id) in page_ids.iter().enumerate() {
        let (content, jpeg) = draw_page(kind, seed, index);
        let (content_id, image_id) = (next_id.bump(), next_id.bump());
        pdf.stream(content_id, &content.finish());
        let mut page = pdf.page(page_id);
        page.parent(tree_id)
            .media_box(PAGE_BOX)
            .contents(content_id);
        let mut resources = page.resources();
        resources.fonts().pairs(fonts);
        resources
            .x_objects()
            .pairs(jpeg.iter().map(|_| (IMAGE_NAME, image_id)));
        resources.finish();
        page.finish();
        if let Some(jpeg) = jpeg {
            let mut image = pdf.image_xobject(image_id, &jpeg);
            image.filter(Filter::DctDecode);
            image
                .width(IMAGE_SIZE.width as i32)
                .height(IMAGE_SIZE.height as i32);
            image.bits_per_component(8).color_space().device_rgb();
        }
    }
    pdf.catalog(catalog_id).pages(tree_id);
    pdf.pages(tree_id).kids(page_ids).count(page_count as i32);
    pdf.finish()
}

/// Returns the page's content, and the JPEG image that it refers to.
fn draw_page(kind: DeckKind, seed: u64, index: usize) -> (Content, Option<Vec<u8>>) {
    let course = Course::from_seed(seed);
    let rng = &mut create_rng(seed, "deck", index as u64);
    let accent_color = choose_item(rng, &ACCENT_COLORS);
    let mut content = Content::new();
    let jpeg = match (kind, index % 3) {
        (DeckKind::Ordinary, _) => {
            draw_bullet_points(&mut content, &course, rng);
            draw_bar_chart(&mut content, accent_color, rng);
            None
        }
        (DeckKind::Dense, 0) => {
            draw_code(&mut content, &course, rng);
            None
        }
        (DeckKind::Dense, 1) => {
            let text = Document::new(IMAGE_SIZE, rng.random()).render(0);
            Some(encode_with_grain(text.to_rgb(), [0.95, 0.93, 0.87], rng))
        }
        (DeckKind::Dense, _) => {
            let landscape = Film::new(IMAGE_SIZE, rng.random()).render(0.0);
            Some(encode_with_grain(landscape.to_rgb(), [1.0; 3], rng))
        }
    };
    if jpeg.is_some() {
        content
            .save_state()
            .transform([PAGE_BOX.x2, 0.0, 0.0, PAGE_BOX.y2, 0.0, 0.0]);
        content.x_object(IMAGE_NAME).restore_state();
    } else {
        draw_text(
            &mut content,
            (TITLE_FONT, 26.0, accent_color),
            (40.0, 495.0),
            &course.generate_title(rng),
        );
    }
    let footer = format!("{}, page {}", course.name, index + 1);
    draw_text(
        &mut content,
        (BODY_FONT, 11.0, BLACK),
        (40.0, 14.0),
        &footer,
    );
    (content, jpeg)
}

fn draw_text(
    content: &mut Content,
    (font, size, [red, green, blue]): (Name, f32, [f32; 3]),
    (x, y): (f32, f32),
    text: &str,
) {
    content.set_fill_rgb(red, green, blue);
    content.begin_text().set_font(font, size).next_line(x, y);
    content.show(Str(text.as_bytes())).end_text();
}

fn draw_bullet_points(content: &mut Content, course: &Course, rng: &mut ChaCha8Rng) {
    const WRAPPING_STYLE: TextStyle = TextStyle::new(Typeface::Sans, 20.0, TEXT_COLOR);
    let sentence_count = rng.random_range(3..6);
    let mut baseline = 435.0;
    for sentence in course.generate_sentences(rng, sentence_count) {
        content
            .set_fill_gray(0.3)
            .rect(42.0, baseline + 3.0, 6.0, 6.0)
            .fill_nonzero();
        for line in WRAPPING_STYLE.wrap_lines(&sentence, 510.0) {
            draw_text(content, (BODY_FONT, 19.0, BLACK), (60.0, baseline), &line);
            baseline -= 24.0;
        }
        baseline -= 14.0;
    }
}

fn draw_bar_chart(content: &mut Content, [red, green, blue]: [f32; 3], rng: &mut ChaCha8Rng) {
    for index in 0..6_u8 {
        let (left, value) = (
            625.0 + 50.0 * f32::from(index),
            rng.random_range(10..100_u8),
        );
        let height = 3.0 * f32::from(value);
        content
            .set_fill_rgb(red, green, blue)
            .rect(left, 110.0, 36.0, height)
            .fill_nonzero();
        draw_text(
            content,
            (BODY_FONT, 14.0, BLACK),
            (left + 10.0, 116.0 + height),
            &value.to_string(),
        );
    }
    content.move_to(612.0, 110.0).line_to(924.0, 110.0).stroke();
}

/// Draws two columns of 36 lines.
fn draw_code(content: &mut Content, course: &Course, rng: &mut ChaCha8Rng) {
    for index in 0..72_u8 {
        let names = course
            .choose_labels(rng, 3)
            .join(",")
            .to_lowercase()
            .replace(' ', "_");
        let (name, arguments) = names.split_once(',').expect("there are three labels");
        let number = rng.random_range(0..4096);
        let statement = match rng.random_range(0..4) {
            0 => format!("let {name} = compute({arguments}) * {number};"),
            1 => format!("if {name}[{number}] >= limit({arguments}) {{"),
            2 => format!("    {name}.update(&[{arguments}], {number:#x})?;"),
            _ => format!("}} // {name}: at most {number} of {arguments}"),
        };
        let line = format!("{:3} {statement:.66}", index + 1);
        let origin = (
            40.0 + 450.0 * f32::from(index / 36),
            468.0 - 12.3 * f32::from(index % 36),
        );
        draw_text(
            content,
            (CODE_FONT, 10.5, choose_item(rng, &ACCENT_COLORS)),
            origin,
            &line,
        );
    }
}

/// Multiplies the channels by `tint`, adds sensor noise, and returns a JPEG image.
fn encode_with_grain(mut rgb: Vec<u8>, tint: [f32; 3], rng: &mut ChaCha8Rng) -> Vec<u8> {
    for pixel in rgb.as_chunks_mut::<3>().0 {
        let noise = rng.random_range(-5.0..5.0);
        for (channel, factor) in pixel.iter_mut().zip(tint) {
            *channel = (f32::from(*channel) * factor + noise) as u8;
        }
    }
    let mut jpeg = Vec::new();
    JpegEncoder::new_with_quality(&mut jpeg, 80)
        .encode(
            &rgb,
            IMAGE_SIZE.width,
            IMAGE_SIZE.height,
            ExtendedColorType::Rgb8,
        )
        .expect("rgb has IMAGE_SIZE pixels");
    jpeg
}
