//! Charts, diagrams and tables for generated slides.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::canvas::{Canvas, Color, Point};
use super::choose_item;
use super::prose::Course;
use super::text::{TEXT_COLOR, TextStyle, Typeface};

/// The width of every figure in design units.
pub(super) const FIGURE_WIDTH: f32 = 740.0;
const PLOT_LEFT: f32 = 64.0;
const PLOT_WIDTH: f32 = FIGURE_WIDTH - PLOT_LEFT;
const PLOT_BOTTOM: f32 = 560.0;
const PLOT_HEIGHT: f32 = 500.0;
const LABEL_STYLE: TextStyle = TextStyle::new(Typeface::Sans, 28.0, TEXT_COLOR);
const GRID_COLOR: Color = Color::from_hex(0xd5d9e0);
const SECOND_SERIES_COLOR: Color = Color::from_hex(0xe08a1e);

type DrawFunction = fn(&mut Canvas, &mut ChaCha8Rng, &[String], [Color; 2]);

/// Draws a random figure and its caption, with the top left corner at the origin.
pub(super) fn draw_figure(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    course: &Course,
    accent: Color,
) {
    let kinds: [DrawFunction; 5] = [
        draw_bar_chart,
        draw_line_chart,
        draw_scatter_plot,
        draw_flow_diagram,
        draw_table,
    ];
    let labels = course.choose_labels(rng, 6);
    choose_item(rng, &kinds)(canvas, rng, &labels, [accent, SECOND_SERIES_COLOR]);
    let caption_style = TextStyle::new(Typeface::Serif, 28.0, TEXT_COLOR.lighten_by(0.2));
    canvas.draw_centered_text(
        (FIGURE_WIDTH / 2.0, 670.0),
        caption_style,
        &course.generate_title(rng),
    );
}

/// Maps fractions of the two axes to design coordinates.
fn map_to_plot(x: f32, y: f32) -> Point {
    (
        PLOT_LEFT + x * PLOT_WIDTH,
        PLOT_BOTTOM - y.clamp(0.0, 1.0) * PLOT_HEIGHT,
    )
}

fn draw_axes(canvas: &mut Canvas, rng: &mut ChaCha8Rng, labels: &[String], colors: [Color; 2]) {
    let (x_step, y_step) = (
        choose_item(rng, &[1, 2, 5, 12]),
        choose_item(rng, &[2, 5, 20, 50]),
    );
    for index in 0..=5 {
        let (left, y) = map_to_plot(0.0, index as f32 / 5.0);
        canvas.fill_rectangle([left, y - 1.0, PLOT_WIDTH, 2.0], GRID_COLOR);
        canvas.draw_centered_text((26.0, y + 9.0), LABEL_STYLE, &(index * y_step).to_string());
        let (x, bottom) = map_to_plot((index as f32 + 0.5) / 6.0, 0.0);
        canvas.draw_centered_text(
            (x, bottom + 38.0),
            LABEL_STYLE,
            &((index + 1) * x_step).to_string(),
        );
    }
    canvas.draw_polyline(
        &[
            map_to_plot(0.0, 1.0),
            map_to_plot(0.0, 0.0),
            map_to_plot(1.0, 0.0),
        ],
        3.0,
        TEXT_COLOR,
    );
    for ((label, color), left) in labels.iter().zip(colors).zip([130.0, 430.0]) {
        canvas.fill_rectangle([left, 4.0, 24.0, 24.0], color);
        canvas.draw_text((left + 36.0, 26.0), LABEL_STYLE, label);
    }
}

fn draw_bar_chart(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    labels: &[String],
    colors: [Color; 2],
) {
    draw_axes(canvas, rng, labels, colors);
    for group_index in 0..6 {
        for (color, offset) in colors.into_iter().zip([-42.0, 2.0]) {
            let (x, top) = map_to_plot(
                (group_index as f32 + 0.5) / 6.0,
                rng.random_range(0.15..0.95),
            );
            canvas.fill_rectangle([x + offset, top, 40.0, PLOT_BOTTOM - top - 1.0], color);
        }
    }
}

fn draw_line_chart(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    labels: &[String],
    colors: [Color; 2],
) {
    draw_axes(canvas, rng, labels, colors);
    for color in colors {
        let mut value: f32 = rng.random_range(0.2..0.7);
        let points: [Point; 12] = std::array::from_fn(|index| {
            value = (value + rng.random_range(-0.11..0.13)).clamp(0.05, 0.95);
            map_to_plot((index as f32 + 0.5) / 12.0, value)
        });
        canvas.draw_polyline(&points, 4.0, color);
        for point in points {
            canvas.fill_ellipse(point, (7.0, 7.0), color);
        }
    }
}

fn draw_scatter_plot(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    labels: &[String],
    colors: [Color; 2],
) {
    draw_axes(canvas, rng, labels, colors);
    for color in colors {
        let (first, last) = (rng.random_range(0.15..0.85), rng.random_range(0.15..0.85));
        canvas.draw_polyline(
            &[map_to_plot(0.0, first), map_to_plot(1.0, last)],
            3.0,
            color,
        );
        for _ in 0..20 {
            let x = rng.random_range(0.03..0.97);
            let y = first + (last - first) * x + rng.random_range(-0.13..0.13);
            canvas.fill_ellipse(map_to_plot(x, y), (7.0, 7.0), color.with_opacity(0.8));
        }
    }
}

fn draw_flow_diagram(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    labels: &[String],
    colors: [Color; 2],
) {
    let get_center = |index: usize| {
        (
            150.0 + 440.0 * (index % 2) as f32,
            70.0 + 230.0 * (index / 2) as f32,
        )
    };
    for (index, label) in labels.iter().enumerate() {
        let (x, y) = get_center(index);
        let color = choose_item(rng, &colors);
        canvas.fill_rectangle([x - 148.0, y - 52.0, 296.0, 104.0], color);
        canvas.fill_rectangle([x - 145.0, y - 49.0, 290.0, 98.0], color.lighten_by(0.85));
        canvas.draw_centered_text(
            (x, y + 11.0),
            TextStyle::new(Typeface::Bold, 34.0, TEXT_COLOR),
            label,
        );
        if index % 2 == 0 {
            draw_arrow(canvas, (x + 154.0, y), (x + 286.0, y));
        }
        if index + 2 < labels.len() {
            let target = get_center((index + 2) ^ usize::from(rng.random_bool(0.4)));
            draw_arrow(
                canvas,
                (x, y + 58.0),
                (target.0 + (x - target.0) * 0.15, target.1 - 60.0),
            );
        }
    }
}

fn draw_arrow(canvas: &mut Canvas, start: Point, tip: Point) {
    let length = ((tip.0 - start.0).powi(2) + (tip.1 - start.1).powi(2)).sqrt();
    let (x, y) = (
        10.0 * (tip.0 - start.0) / length,
        10.0 * (tip.1 - start.1) / length,
    );
    let base = (tip.0 - 2.0 * x, tip.1 - 2.0 * y);
    canvas.draw_polyline(&[start, base], 4.0, TEXT_COLOR);
    canvas.fill_polygon(
        &[tip, (base.0 - y, base.1 + x), (base.0 + y, base.1 - x)],
        TEXT_COLOR,
    );
}

fn draw_table(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    labels: &[String],
    [accent, _]: [Color; 2],
) {
    let columns = [("Mean", 350.0), ("Median", 500.0), ("Range", 655.0)];
    canvas.fill_rectangle([0.0, 0.0, FIGURE_WIDTH, 84.0], accent);
    for (heading, x) in columns {
        canvas.draw_centered_text(
            (x, 52.0),
            TextStyle::new(Typeface::Bold, 30.0, Color::WHITE),
            heading,
        );
    }
    for (row_index, label) in labels.iter().enumerate() {
        let top = 84.0 * (row_index + 1) as f32;
        if row_index % 2 == 1 {
            canvas.fill_rectangle([0.0, top, FIGURE_WIDTH, 84.0], accent.lighten_by(0.9));
        }
        canvas.draw_text((20.0, top + 52.0), LABEL_STYLE, label);
        for (_, x) in columns {
            canvas.draw_centered_text(
                (x, top + 52.0),
                LABEL_STYLE,
                &format!("{:.1}", rng.random_range(10.0..99.0)),
            );
        }
    }
}
