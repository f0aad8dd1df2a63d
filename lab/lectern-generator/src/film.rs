//! A generated film: a tracking shot along a lake, with parallax, waves and swaying trees.

use std::f32::consts::TAU;

use lectern_picture::{Picture, PictureSize};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::canvas::{Canvas, Color, Fill, Point};
use super::layer::Layer;
use super::{choose_item, create_rng};

/// Each strip of scenery repeats after this many design units.
const PERIOD: f32 = 2560.0;
/// Pixels by which repetitions overlap, which hides the samples that interpolation consumes.
const OVERLAP: u32 = 4;
const FOLIAGE_COLORS: [u32; 5] = [0x2f5d2a, 0x477a30, 0x6b8f35, 0x27503a, 0xa58a2e];

/// The position, motion and artwork of one strip of scenery, in design units.
struct Strip {
    top: f32,
    height: f32,
    /// Leftward movement per step.
    speed: f64,
    /// The amplitude and the vertical wavelength of the horizontal oscillation.
    wave: (f32, f32),
    texture_strength: f32,
    draw: fn(&mut Canvas, &mut ChaCha8Rng),
}

/// The strips from back to front.
const STRIPS: [Strip; 5] = [
    Strip {
        top: -4.0,
        height: 560.0,
        speed: 0.7,
        wave: (0.0, 1.0),
        texture_strength: 0.01,
        draw: draw_sky,
    },
    Strip {
        top: 190.0,
        height: 520.0,
        speed: 1.9,
        wave: (0.0, 1.0),
        texture_strength: 0.12,
        draw: draw_mountains,
    },
    Strip {
        top: 470.0,
        height: 290.0,
        speed: 4.3,
        wave: (0.0, 1.0),
        texture_strength: 0.16,
        draw: draw_hills,
    },
    Strip {
        top: 740.0,
        height: 350.0,
        speed: 7.1,
        wave: (9.0, 37.0),
        texture_strength: 0.08,
        draw: draw_lake,
    },
    Strip {
        top: 560.0,
        height: 530.0,
        speed: 13.7,
        wave: (7.0, 260.0),
        texture_strength: 0.25,
        draw: draw_shore,
    },
];

/// The pre-rendered scenery of one film.
pub(super) struct Film {
    size: PictureSize,
    scale: f32,
    layers: [Layer; 5],
}

impl Film {
    pub fn new(size: PictureSize, seed: u64) -> Self {
        let rng = &mut create_rng(seed, "film", 0);
        let scale = size.height as f32 / 1080.0;
        let layers = STRIPS.each_ref().map(|strip| {
            let strip_size = PictureSize::new(
                (PERIOD * scale) as u32 + OVERLAP,
                (strip.height * scale) as u32 + OVERLAP,
            );
            let mut canvas = Canvas::new(strip_size, scale);
            (strip.draw)(&mut canvas, rng);
            canvas.apply_texture(strip.texture_strength);
            Layer::from(canvas)
        });
        Self {
            size,
            scale,
            layers,
        }
    }

    /// Renders the film after `step_count` steps of 100 ms.
    pub fn render(&self, step_count: f64) -> Picture {
        let mut picture = Picture::new(self.size);
        let wave_phase = (step_count % 17.0) as f32 / 17.0;
        for (strip, layer) in STRIPS.iter().zip(&self.layers) {
            let period = (layer.get_size().width - OVERLAP) as f32;
            let (amplitude, wavelength) = (strip.wave.0 * self.scale, strip.wave.1 * self.scale);
            let distance = step_count * strip.speed * f64::from(self.scale);
            let mut left = -((distance % f64::from(period)) as f32) - amplitude;
            while left - amplitude < self.size.width as f32 {
                layer.draw_onto(&mut picture, strip.top * self.scale, |y| {
                    left + amplitude * (TAU * (y / wavelength + wave_phase)).sin()
                });
                left += period;
            }
        }
        picture
    }
}

/// Fills an ellipse, and its repetition if it crosses an end of the strip.
fn fill_periodic_ellipse(canvas: &mut Canvas, center: Point, radii: Point, color: Color) {
    for x in [center.0 - PERIOD, center.0, center.0 + PERIOD] {
        if x + radii.0 > 0.0 && x - radii.0 < PERIOD + 16.0 {
            canvas.fill_ellipse((x, center.1), radii, color);
        }
    }
}

/// Fills the area below a periodic fractal ridge line around `mean_y`.
fn fill_ridge(canvas: &mut Canvas, rng: &mut ChaCha8Rng, mean_y: f32, amplitude: f32, fill: Fill) {
    let harmonics = [2.0, 3.0, 5.0, 9.0, 17.0, 31.0, 67.0]
        .map(|frequency: f32| (frequency, rng.random_range(0.0..TAU)));
    let get_y = |x: f32| {
        let terms = harmonics
            .iter()
            .map(|(frequency, phase)| (TAU * frequency * x / PERIOD + phase).sin() / frequency);
        mean_y + amplitude * terms.sum::<f32>()
    };
    let mut points: Vec<Point> = (0..=360)
        .map(|index| index as f32 * 8.0)
        .map(|x| (x, get_y(x)))
        .collect();
    points.extend([(2880.0, 600.0), (0.0, 600.0)]);
    canvas.fill_polygon(&points, fill);
}

/// Draws a tree crown as `cluster_count` leaf clusters that are lighter toward the top left.
fn draw_crown(
    canvas: &mut Canvas,
    rng: &mut ChaCha8Rng,
    center: Point,
    radius: f32,
    cluster_count: u32,
) {
    let color = Color::from_hex(choose_item(rng, &FOLIAGE_COLORS));
    let cluster_radius = 1.7 * radius / (cluster_count as f32).sqrt();
    for _ in 0..cluster_count {
        let (angle, distance) = (rng.random_range(0.0..TAU), rng.random::<f32>().sqrt());
        let (x, y) = (distance * angle.cos(), distance * angle.sin());
        let shaded = color
            .lighten_by(0.15)
            .darken_by(0.25 + 0.15 * (x + y) + rng.random_range(0.0..0.2));
        fill_periodic_ellipse(
            canvas,
            (center.0 + radius * x, center.1 + radius * y),
            (cluster_radius, 0.8 * cluster_radius),
            shaded,
        );
    }
}

fn draw_sky(canvas: &mut Canvas, rng: &mut ChaCha8Rng) {
    canvas.fill_rectangle(
        [0.0, 0.0, 2.0 * PERIOD, 600.0],
        Fill::Vertical(Color::from_hex(0x3f7fcb), Color::from_hex(0xdbe8f0)),
    );
    for _ in 0..9 {
        let (x, y) = (rng.random_range(0.0..PERIOD), rng.random_range(50.0..280.0));
        for _ in 0..40 {
            let center = (
                x + rng.random_range(-150.0..150.0),
                y + rng.random_range(-24.0..24.0),
            );
            fill_periodic_ellipse(
                canvas,
                center,
                (rng.random_range(30.0..100.0), rng.random_range(8.0..26.0)),
                Color::WHITE.with_opacity(0.14),
            );
        }
    }
}

fn draw_mountains(canvas: &mut Canvas, rng: &mut ChaCha8Rng) {
    fill_ridge(
        canvas,
        rng,
        170.0,
        140.0,
        Fill::Vertical(Color::from_hex(0xc5cfdf), Color::from_hex(0x4a6088)),
    );
    fill_ridge(
        canvas,
        rng,
        270.0,
        100.0,
        Fill::Vertical(Color::from_hex(0x66788c), Color::from_hex(0x3c5a58)),
    );
}

fn draw_hills(canvas: &mut Canvas, rng: &mut ChaCha8Rng) {
    fill_ridge(
        canvas,
        rng,
        100.0,
        60.0,
        Fill::Vertical(Color::from_hex(0x8aa653), Color::from_hex(0x35562b)),
    );
    for index in 0..170 {
        let center = (rng.random_range(0.0..PERIOD), 135.0 + 0.7 * index as f32);
        let radius = rng.random_range(10.0..22.0);
        draw_crown(canvas, rng, center, radius, 12);
    }
}

fn draw_lake(canvas: &mut Canvas, rng: &mut ChaCha8Rng) {
    canvas.fill_rectangle(
        [0.0, 0.0, 2.0 * PERIOD, 600.0],
        Fill::Vertical(Color::from_hex(0x5d8fa8), Color::from_hex(0x0c2c50)),
    );
    for _ in 0..900 {
        let center = (rng.random_range(0.0..PERIOD), rng.random_range(4.0..340.0));
        let color = choose_item(rng, &[Color::WHITE, Color::from_hex(0x0c2c40)]).with_opacity(0.2);
        fill_periodic_ellipse(
            canvas,
            center,
            (rng.random_range(14.0..60.0), 1.5 + center.1 / 130.0),
            color,
        );
    }
}

fn draw_shore(canvas: &mut Canvas, rng: &mut ChaCha8Rng) {
    fill_ridge(
        canvas,
        rng,
        440.0,
        30.0,
        Fill::Vertical(Color::from_hex(0x6c8a3a), Color::from_hex(0x2c421c)),
    );
    for index in 0..5 {
        let center = (
            index as f32 * 500.0 + rng.random_range(80.0..400.0),
            rng.random_range(150.0..270.0),
        );
        canvas.draw_polyline(
            &[center, (center.0 + 6.0, 380.0), (center.0 - 4.0, 490.0)],
            22.0,
            Fill::from_side_light(Color::from_hex(0x54402c)),
        );
        let radius = rng.random_range(95.0..130.0);
        draw_crown(canvas, rng, center, radius, 320);
    }
}
