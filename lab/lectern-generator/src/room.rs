//! The room behind the generated speaker.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::canvas::{Bounds, Canvas, Color, Fill, Point};
use super::choose_item;
use super::prose::Course;
use super::text::{TextStyle, Typeface};

const WALL_COLORS: [u32; 5] = [0xd9cdb8, 0xb9c7c9, 0xc9cfb4, 0xd6bfae, 0xbfc2d4];
const BOOK_COLORS: [u32; 7] = [
    0x7d2f2a, 0x2c4a6b, 0x35594a, 0xc2a15a, 0xd9d2c0, 0x3a3438, 0x9a5b32,
];
const WOOD_COLOR: Color = Color::from_hex(0x8a6240);

/// Draws a seminar room over the whole of a 1280x720 canvas.
pub(super) fn draw_room(canvas: &mut Canvas, rng: &mut ChaCha8Rng, course: &Course) {
    let wall_color = Color::from_hex(choose_item(rng, &WALL_COLORS));
    canvas.fill_rectangle([0.0, 0.0, 1280.0, 720.0], Fill::from_side_light(wall_color));
    canvas.fill_rectangle(
        [0.0, 560.0, 1280.0, 160.0],
        Fill::from_side_light(wall_color.darken_by(0.25)),
    );
    canvas.fill_rectangle(
        [0.0, 552.0, 1280.0, 12.0],
        Fill::Vertical(wall_color.lighten_by(0.4), wall_color.darken_by(0.4)),
    );
    let (board_left, shelf_left, plant_x) =
        choose_item(rng, &[(50.0, 930.0, 130.0), (770.0, 40.0, 1160.0)]);
    draw_blackboard(canvas, rng, course, board_left);
    draw_bookshelf(canvas, rng, shelf_left);
    draw_plant(canvas, rng, (plant_x, 650.0));
    canvas.apply_texture(0.035);
}

/// Fills a wooden rectangle that casts a soft shadow.
fn draw_wood_panel(canvas: &mut Canvas, bounds: Bounds) {
    let [left, top, width, height] = bounds;
    for offset in [3.0, 6.0, 9.0, 12.0, 15.0] {
        canvas.fill_rectangle(
            [left + offset, top + offset, width, height],
            Color::BLACK.with_opacity(0.05),
        );
    }
    canvas.fill_rectangle(bounds, Fill::from_side_light(WOOD_COLOR));
}

fn draw_blackboard(canvas: &mut Canvas, rng: &mut ChaCha8Rng, course: &Course, left: f32) {
    let chalk_color = Color::from_hex(0xc4d0c6);
    draw_wood_panel(canvas, [left, 80.0, 460.0, 350.0]);
    canvas.fill_rectangle(
        [left + 12.0, 92.0, 436.0, 326.0],
        Fill::from_side_light(Color::from_hex(0x2c4a3e)),
    );
    canvas.draw_text(
        (left + 32.0, 136.0),
        TextStyle::new(Typeface::Serif, 27.0, chalk_color),
        course.name,
    );
    for (index, label) in course.choose_labels(rng, 4).iter().enumerate() {
        let origin = (left + 32.0, 205.0 + 48.0 * index as f32);
        canvas.draw_text(
            origin,
            TextStyle::new(Typeface::Serif, 22.0, chalk_color),
            &format!("{}. {label}", index + 1),
        );
    }
    canvas.draw_polyline(
        &[
            (left + 240.0, 185.0),
            (left + 238.0, 370.0),
            (left + 420.0, 372.0),
        ],
        2.0,
        chalk_color,
    );
    let curve: [Point; 9] = std::array::from_fn(|index| {
        (
            left + 250.0 + 20.0 * index as f32,
            350.0 - 17.0 * index as f32 + rng.random_range(-16.0..16.0),
        )
    });
    canvas.draw_polyline(&curve, 2.5, Color::from_hex(0xe0d48a));
}

fn draw_bookshelf(canvas: &mut Canvas, rng: &mut ChaCha8Rng, left: f32) {
    draw_wood_panel(canvas, [left, 40.0, 310.0, 690.0]);
    for bottom in [175.0, 310.0, 445.0, 580.0, 715.0] {
        canvas.fill_rectangle(
            [left + 14.0, bottom - 121.0, 282.0, 121.0],
            Fill::Vertical(WOOD_COLOR.darken_by(0.75), WOOD_COLOR.darken_by(0.45)),
        );
        let mut x = left + 17.0;
        let end = left + rng.random_range(200.0..272.0);
        while x < end {
            let (width, height) = (rng.random_range(11.0..25.0), rng.random_range(76.0..112.0));
            let color = Color::from_hex(choose_item(rng, &BOOK_COLORS));
            canvas.fill_rectangle(
                [x, bottom - height, width, height],
                Fill::from_side_light(color),
            );
            canvas.fill_rectangle(
                [
                    x + 2.0,
                    bottom - 0.8 * height,
                    width - 4.0,
                    rng.random_range(3.0..16.0),
                ],
                color.lighten_by(0.35),
            );
            x += width + 1.0;
        }
    }
}

fn draw_plant(canvas: &mut Canvas, rng: &mut ChaCha8Rng, (x, y): Point) {
    for _ in 0..36 {
        let tip = (
            x + rng.random_range(-120.0..120.0),
            y - rng.random_range(70.0..230.0),
        );
        let middle = (x + 0.35 * (tip.0 - x), y + 0.7 * (tip.1 - y));
        let color = Color::from_hex(0x4c8a3c).darken_by(rng.random_range(0.0..0.5));
        canvas.fill_spline(
            &[
                (x, y + 30.0),
                (x, y + 30.0),
                (middle.0 - 13.0, middle.1),
                tip,
                tip,
                (middle.0 + 13.0, middle.1),
            ],
            Fill::from_side_light(color),
        );
    }
    canvas.fill_polygon(
        &[
            (x - 52.0, y),
            (x + 52.0, y),
            (x + 40.0, y + 80.0),
            (x - 40.0, y + 80.0),
        ],
        Fill::from_side_light(Color::from_hex(0xb0623c)),
    );
}
