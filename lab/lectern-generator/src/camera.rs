//! A generated camera scene: a speaker who talks, sways and gestures, with sensor noise.

use std::f64::consts::TAU;
use std::time::Duration;

use lectern_picture::{Picture, PictureSize};
use rand::Rng;

use super::canvas::Canvas;
use super::create_rng;
use super::layer::Layer;
use super::prose::Course;
use super::room::draw_room;
use super::speaker::Speaker;

/// The room is resampled through this size, because the camera is focused on the speaker.
const DEFOCUS_SIZE: PictureSize = PictureSize::new(480, 270);
const NOISE_TABLE_LENGTH: usize = 1 << 16;
const BLINK_INTERVAL_S: f64 = 3.7;
const BLINK_DURATION_S: f64 = 0.24;

/// The pre-rendered parts of one camera scene.
pub struct CameraScene {
    seed: u64,
    room: Picture,
    speaker: Speaker,
    /// Shifts the motion in time, so that speakers do not move in unison.
    time_offset_s: f64,
    /// Luma noise with a standard deviation of 1.4 levels.
    noise_table: Vec<i8>,
}

impl CameraScene {
    /// The size of every picture.
    pub const SIZE: PictureSize = PictureSize::new(1280, 720);

    /// Draws the speaker and the room that `seed` selects.
    pub fn new(seed: u64) -> Self {
        let rng = &mut create_rng(seed, "camera", 0);
        let mut canvas = Canvas::new(Self::SIZE, 1.0);
        draw_room(&mut canvas, rng, &Course::from_seed(seed));
        Self {
            seed,
            room: canvas.to_picture().resize(DEFOCUS_SIZE).resize(Self::SIZE),
            speaker: Speaker::new(rng),
            time_offset_s: rng.random_range(0.0..1000.0),
            noise_table: (0..NOISE_TABLE_LENGTH)
                .map(|_| rng.random::<u8>().count_ones() as i8 - 4)
                .collect(),
        }
    }

    /// Renders the scene at `offset` from its start.
    pub fn render(&self, offset: Duration) -> Picture {
        let time_s = self.time_offset_s + offset.as_secs_f64();
        // Two sines with an irrational frequency ratio give motion from -1 to 1 that never repeats.
        let oscillate = |hertz: f64| {
            (0.6 * (TAU * hertz * time_s).sin() + 0.4 * (TAU * hertz * 5_f64.sqrt() * time_s).sin())
                as f32
        };
        let mut picture = self.room.clone();

        let (waist_x, lean) = (640.0 + 45.0 * oscillate(0.07), 0.08 * oscillate(0.26));
        let torso_top = 345.0 + 5.0 * oscillate(0.27);
        draw_leaning(
            &mut picture,
            &self.speaker.torso,
            torso_top,
            (waist_x, 720.0),
            lean,
        );

        let neck = (waist_x + lean * (680.0 - torso_top), torso_top + 40.0);
        let (head_top, tilt) = (
            torso_top - 245.0 + 6.0 * oscillate(0.61),
            lean + 0.07 * oscillate(0.37),
        );
        let eye_opening = (2.0 * (time_s % BLINK_INTERVAL_S) / BLINK_DURATION_S - 1.0)
            .abs()
            .min(1.0) as f32;
        let mouth_opening = (0.35 + 0.6 * oscillate(1.9) + 0.3 * oscillate(0.23)).clamp(0.0, 1.0);
        let expression = self
            .speaker
            .draw_expression(eye_opening, mouth_opening, oscillate(0.13));
        for layer in [&self.speaker.head, &expression] {
            draw_leaning(&mut picture, layer, head_top, neck, tilt);
        }

        for (arm, (side, hertz)) in self.speaker.arms.iter().zip([(-1.0, 0.33), (1.0, 0.43)]) {
            let elbow = (waist_x + side * 205.0, 800.0);
            draw_leaning(
                &mut picture,
                arm,
                540.0 + 85.0 * oscillate(hertz),
                elbow,
                0.25 * oscillate(1.6 * hertz) - side * 0.12,
            );
        }
        self.add_sensor_noise(&mut picture, offset);
        picture
    }

    fn add_sensor_noise(&self, picture: &mut Picture, offset: Duration) {
        let mut rng = create_rng(self.seed, "sensor", offset.as_micros() as u64);
        for row in picture.planes[0].iter_rows_mut() {
            let noise = &self.noise_table[rng.random_range(0..NOISE_TABLE_LENGTH - row.len())..];
            for (sample, &deviation) in row.iter_mut().zip(noise) {
                *sample = sample.saturating_add_signed(deviation);
            }
        }
    }
}

/// Draws `layer` with its center line through `pivot`, moved right by `lean` per pixel above it.
fn draw_leaning(picture: &mut Picture, layer: &Layer, top: f32, pivot: (f32, f32), lean: f32) {
    let left = pivot.0 - layer.get_size().width as f32 / 2.0;
    layer.draw_onto(picture, top, |y| left + lean * (pivot.1 - y));
}
