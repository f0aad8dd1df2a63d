//! The artwork of the generated speaker, as separately movable layers.

use lectern_picture::PictureSize;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::canvas::{Canvas, Color, Fill, Point};
use super::choose_item;
use super::layer::Layer;

const SKIN_COLORS: [u32; 5] = [0xe9bd9c, 0xd6a077, 0xb57d55, 0x8d5a3b, 0x6e452e];
const HAIR_COLORS: [u32; 5] = [0x231b18, 0x3d2a1e, 0x5e3d24, 0x8b8682, 0x2c2422];
const JACKET_COLORS: [u32; 6] = [0x3c5278, 0x6b4a3a, 0x55606a, 0x7a3a48, 0x3d6660, 0x8a7448];
const SHIRT_COLORS: [u32; 3] = [0xe9e6df, 0xc5d6e8, 0xe6d5c0];

/// One person. In every layer, x = 0 is the vertical center line.
pub(super) struct Speaker {
    pub torso: Layer,
    pub head: Layer,
    /// The forearms on the left and on the right of the picture.
    pub arms: [Layer; 2],
    skin_color: Color,
}

impl Speaker {
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        let [skin_color, hair_color, jacket_color, shirt_color] = [
            &SKIN_COLORS[..],
            &HAIR_COLORS,
            &JACKET_COLORS,
            &SHIRT_COLORS,
        ]
        .map(|colors| Color::from_hex(choose_item(rng, colors)));
        Self {
            torso: draw_torso(skin_color, jacket_color, shirt_color),
            head: draw_head(rng, skin_color, hair_color),
            arms: [-1.0, 1.0].map(|side| draw_arm(side, skin_color, jacket_color, shirt_color)),
            skin_color,
        }
    }

    /// Draws the eyes and the mouth, aligned with the top of the head layer.
    ///
    /// `eye_opening` and `mouth_opening` range from 0 to 1, and `gaze` from -1 (left) to 1.
    pub fn draw_expression(&self, eye_opening: f32, mouth_opening: f32, gaze: f32) -> Layer {
        let mut canvas = create_centered_canvas(128, 272);
        for x in [-36.0, 36.0] {
            let height = 7.5 * eye_opening;
            canvas.fill_ellipse((x, 160.0), (16.0, height), Color::from_hex(0xe8e2da));
            canvas.fill_ellipse(
                (x + 4.0 * gaze, 160.0),
                (7.5, height),
                Color::from_hex(0x4a3422),
            );
            canvas.fill_ellipse((x + 4.0 * gaze, 160.0), (3.5, height / 2.0), Color::BLACK);
            canvas.fill_ellipse(
                (x + 4.0 * gaze - 2.5, 158.0),
                (1.6, height / 5.0),
                Color::WHITE,
            );
            let eyelid = [
                (x - 17.0, 160.0),
                (x - 8.0, 160.5 - height),
                (x + 8.0, 160.5 - height),
                (x + 17.0, 160.0),
            ];
            canvas.draw_polyline(&eyelid, 2.4, self.skin_color.darken_by(0.7));
        }
        let (half_width, gap) = (33.0 - 5.0 * mouth_opening, 17.0 * mouth_opening);
        let lip_color = self.skin_color.mix_with(Color::from_hex(0x8c3434), 0.55);
        canvas.fill_spline(
            &mirror_outline(&[
                (9.0, 226.0),
                (half_width, 230.0),
                (half_width, 230.0),
                (16.0, 247.0 + gap),
            ]),
            lip_color,
        );
        canvas.fill_spline(
            &mirror_outline(&[(9.0, 234.0), (half_width, 230.0), (13.0, 237.0 + gap)]),
            Color::from_hex(0x3a1618),
        );
        canvas.fill_ellipse((0.0, 235.0), (16.0, gap / 5.0), Color::from_hex(0xe8e2da));
        canvas.into()
    }
}

fn create_centered_canvas(width: u32, height: u32) -> Canvas {
    let mut canvas = Canvas::new(PictureSize::new(width, height), 1.0);
    canvas.transform = canvas.transform.post_translate(width as f32 / 2.0, 0.0);
    canvas
}

/// Completes the right half of a symmetric outline, given from top to bottom.
fn mirror_outline(right_half: &[Point]) -> Vec<Point> {
    right_half
        .iter()
        .copied()
        .chain(right_half.iter().rev().map(|&(x, y)| (-x, y)))
        .collect()
}

/// Reflects `points` about the center line if `side` is -1.
fn reflect_points<const N: usize>(side: f32, points: [Point; N]) -> [Point; N] {
    points.map(|(x, y)| (side * x, y))
}

fn draw_torso(skin_color: Color, jacket_color: Color, shirt_color: Color) -> Layer {
    let mut canvas = create_centered_canvas(540, 420);
    canvas.fill_spline(
        &mirror_outline(&[
            (40.0, 50.0),
            (110.0, 88.0),
            (215.0, 108.0),
            (250.0, 300.0),
            (265.0, 560.0),
        ]),
        Fill::from_side_light(jacket_color),
    );
    for side in [-1.0, 1.0] {
        let lapel = [
            (52.0, 62.0),
            (112.0, 140.0),
            (90.0, 158.0),
            (106.0, 180.0),
            (0.0, 400.0),
        ];
        canvas.fill_polygon(&reflect_points(side, lapel), jacket_color.darken_by(0.3));
        canvas.draw_polyline(
            &reflect_points(side, [(168.0, 220.0), (172.0, 300.0), (164.0, 420.0)]),
            6.0,
            Color::BLACK.with_opacity(0.25),
        );
    }
    canvas.apply_texture(0.25);
    canvas.fill_polygon(
        &mirror_outline(&[(54.0, 62.0), (52.0, 180.0), (0.0, 370.0)]),
        Fill::from_side_light(shirt_color),
    );
    canvas.fill_polygon(
        &mirror_outline(&[(42.0, 2.0), (46.0, 72.0), (0.0, 132.0)]),
        Fill::Vertical(skin_color.darken_by(0.5), skin_color.darken_by(0.08)),
    );
    for side in [-1.0, 1.0] {
        canvas.fill_polygon(
            &reflect_points(
                side,
                [
                    (46.0, 54.0),
                    (64.0, 80.0),
                    (44.0, 152.0),
                    (0.0, 128.0),
                    (36.0, 88.0),
                ],
            ),
            shirt_color.lighten_by(0.25),
        );
    }
    for y in [170.0, 225.0, 280.0] {
        canvas.fill_ellipse((0.0, y), (4.0, 4.0), shirt_color.darken_by(0.45));
    }
    canvas.apply_texture(0.03);
    canvas.into()
}

fn draw_head(rng: &mut ChaCha8Rng, skin_color: Color, hair_color: Color) -> Layer {
    let mut canvas = create_centered_canvas(280, 350);
    let hair_bottom = choose_item(rng, &[170.0, 190.0, 290.0, 340.0]);
    for side in [-1.0, 1.0] {
        let back_hair = [
            (-60.0, 20.0),
            (78.0, 14.0),
            (120.0, 140.0),
            (70.0 + hair_bottom / 6.0, hair_bottom),
            (50.0, hair_bottom),
            (50.0, 150.0),
        ];
        canvas.fill_spline(
            &reflect_points(side, back_hair),
            hair_color.darken_by(0.15 + 0.15 * side),
        );
    }
    canvas.apply_texture(0.3);
    for side in [-1.0, 1.0] {
        canvas.fill_ellipse(
            (side * 88.0, 176.0),
            (12.0, 25.0),
            skin_color.darken_by(0.2 + 0.13 * side),
        );
    }
    canvas.fill_spline(
        &mirror_outline(&[(76.0, 44.0), (92.0, 150.0), (82.0, 240.0), (32.0, 296.0)]),
        Fill::from_side_light(skin_color),
    );
    draw_face_relief(&mut canvas, skin_color, hair_color);
    draw_fringe(&mut canvas, rng, hair_color);
    if rng.random_bool(0.4) {
        for side in [-1.0, 1.0] {
            let rim = [
                (0.0, 154.0),
                (11.0, 153.0),
                (16.0, 144.0),
                (60.0, 144.0),
                (64.0, 152.0),
                (88.0, 150.0),
                (64.0, 152.0),
                (58.0, 179.0),
                (19.0, 180.0),
                (11.0, 153.0),
            ];
            canvas.draw_polyline(&reflect_points(side, rim), 3.0, Color::from_hex(0x26221f));
        }
    }
    canvas.apply_texture(0.04);
    canvas.into()
}

/// Draws the eyebrows, the nose and the shading of the eye sockets and cheeks.
fn draw_face_relief(canvas: &mut Canvas, skin_color: Color, hair_color: Color) {
    let shadow_color = skin_color.darken_by(0.55);
    for side in [-1.0, 1.0] {
        for radius in [12.0, 16.0, 20.0, 24.0, 28.0] {
            canvas.fill_ellipse(
                (side * 36.0, 157.0),
                (radius, 0.6 * radius),
                shadow_color.with_opacity(0.06),
            );
            canvas.fill_ellipse(
                (side * 50.0, 203.0),
                (radius, 0.8 * radius),
                Color::from_hex(0xc8584c).with_opacity(0.03),
            );
        }
        canvas.fill_spline(
            &reflect_points(
                side,
                [
                    (12.0, 134.0),
                    (46.0, 125.0),
                    (68.0, 142.0),
                    (44.0, 134.0),
                    (14.0, 142.0),
                ],
            ),
            hair_color,
        );
        canvas.fill_ellipse((side * 9.0, 206.0), (5.0, 2.6), shadow_color);
    }
    canvas.fill_spline(
        &[
            (5.0, 155.0),
            (24.0, 208.0),
            (0.0, 216.0),
            (-22.0, 207.0),
            (10.0, 203.0),
        ],
        shadow_color.with_opacity(0.3),
    );
    canvas.fill_ellipse((-2.0, 186.0), (4.5, 16.0), Color::WHITE.with_opacity(0.1));
}

/// Draws strands of hair from a parting toward both temples.
fn draw_fringe(canvas: &mut Canvas, rng: &mut ChaCha8Rng, hair_color: Color) {
    let parting_x = rng.random_range(-35.0..35.0);
    for _ in 0..260 {
        let (side, depth) = (choose_item(rng, &[-1.0, 1.0]), rng.random::<f32>());
        let root = (parting_x, 24.0 + 48.0 * depth);
        let tip = (
            side * (103.0 - 20.0 * depth),
            rng.random_range(115.0..155.0),
        );
        let strand: [Point; 8] = std::array::from_fn(|index| {
            let (sine, cosine) = (index as f32 / 7.0 * std::f32::consts::FRAC_PI_2).sin_cos();
            (
                root.0 + (tip.0 - root.0) * sine,
                tip.1 + (root.1 - tip.1) * cosine,
            )
        });
        canvas.draw_polyline(
            &strand,
            2.5,
            hair_color
                .lighten_by(0.12)
                .darken_by(rng.random_range(0.0..0.4) + 0.1 * (side + 1.0)),
        );
    }
}

fn draw_arm(side: f32, skin_color: Color, jacket_color: Color, shirt_color: Color) -> Layer {
    let mut canvas = create_centered_canvas(160, 360);
    canvas.fill_polygon(
        &mirror_outline(&[(38.0, 158.0), (58.0, 360.0)]),
        Fill::from_side_light(jacket_color.lighten_by(0.05)),
    );
    canvas.apply_texture(0.25);
    for (x, tip_y) in [(-24.0, 24.0), (-7.0, 14.0), (10.0, 20.0), (26.0, 40.0)] {
        canvas.draw_polyline(
            &reflect_points(side, [(x, 90.0), (1.3 * x, tip_y + 28.0), (1.4 * x, tip_y)]),
            16.0,
            Fill::from_side_light(skin_color),
        );
    }
    canvas.draw_polyline(
        &reflect_points(side, [(-18.0, 126.0), (-46.0, 102.0), (-60.0, 76.0)]),
        19.0,
        skin_color.darken_by(0.1 - 0.1 * side),
    );
    canvas.fill_spline(
        &mirror_outline(&[(36.0, 66.0), (38.0, 118.0), (24.0, 146.0), (28.0, 168.0)]),
        Fill::from_side_light(skin_color),
    );
    canvas.fill_rectangle(
        [-34.0, 150.0, 68.0, 18.0],
        Fill::from_side_light(shirt_color),
    );
    canvas.apply_texture(0.04);
    canvas.into()
}
