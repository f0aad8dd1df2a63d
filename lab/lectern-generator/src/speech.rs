//! A formant synthesizer that produces speech-like syllables.

use std::f32::consts::{PI, TAU};

use lectern_codec::SAMPLE_RATE;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{choose_item, create_rng};

const SAMPLE_PERIOD_S: f32 = 1.0 / SAMPLE_RATE as f32;
/// The first three formant frequencies of five vowels, in hertz.
const VOWEL_FORMANTS: [[f32; 3]; 5] = [
    [730.0, 1090.0, 2440.0],
    [530.0, 1840.0, 2480.0],
    [300.0, 2250.0, 3000.0],
    [570.0, 840.0, 2410.0],
    [320.0, 870.0, 2240.0],
];
const FORMANT_BANDWIDTH_HZ: f32 = 110.0;
/// The fraction of the distance to their targets that pitch and formants move in each sample.
const GLIDE_RATE: f32 = 0.0008;
/// The amplitude of the room noise, which also makes every encoded frame unique.
const ROOM_NOISE_AMPLITUDE: f32 = 0.001;

/// One syllable, or a pause if `loudness` is 0.
#[derive(Default)]
struct Syllable {
    duration_s: f32,
    loudness: f32,
    pitch_hz: f32,
    formants_hz: [f32; 3],
    has_fricative: bool,
}

/// A two-pole band-pass filter with a gain of about 1 at its center frequency.
struct Resonator {
    frequency_hz: f32,
    history: [f32; 2],
}

impl Resonator {
    fn filter_sample(&mut self, input: f32) -> f32 {
        let radius = 1.0 - PI * FORMANT_BANDWIDTH_HZ * SAMPLE_PERIOD_S;
        let (sine, cosine) = (TAU * self.frequency_hz * SAMPLE_PERIOD_S).sin_cos();
        let output = 2.0 * (1.0 - radius) * sine * input + 2.0 * radius * cosine * self.history[0]
            - radius * radius * self.history[1];
        self.history = [output, self.history[0]];
        output
    }
}

/// An endless voice.
pub struct SpeechSynthesizer {
    rng: ChaCha8Rng,
    base_pitch_hz: f32,
    pitch_hz: f32,
    /// The position in the glottal cycle, from 0 to 1.
    phase: f32,
    resonators: [Resonator; 3],
    syllable: Syllable,
    elapsed_s: f32,
}

impl SpeechSynthesizer {
    /// Creates the voice that `seed` selects.
    pub fn new(seed: u64) -> Self {
        let mut rng = create_rng(seed, "speech", 0);
        let base_pitch_hz = rng.random_range(95.0..220.0);
        Self {
            rng,
            base_pitch_hz,
            pitch_hz: base_pitch_hz,
            phase: 0.0,
            resonators: VOWEL_FORMANTS[0].map(|frequency_hz| Resonator {
                frequency_hz,
                history: [0.0; 2],
            }),
            syllable: Syllable::default(),
            elapsed_s: 0.0,
        }
    }

    /// Returns the next sample, from -1 to 1.
    pub fn generate_sample(&mut self) -> f32 {
        if self.elapsed_s >= self.syllable.duration_s {
            self.start_syllable();
        }
        let progress = self.elapsed_s / self.syllable.duration_s;
        self.elapsed_s += SAMPLE_PERIOD_S;
        self.pitch_hz += GLIDE_RATE * (self.syllable.pitch_hz - self.pitch_hz);
        self.phase = (self.phase + self.pitch_hz * SAMPLE_PERIOD_S).fract();

        let excitation = (2.0 * self.phase - 1.0) * self.syllable.loudness * (PI * progress).sin();
        let mut sample = 0.0;
        for (resonator, target_hz) in self.resonators.iter_mut().zip(self.syllable.formants_hz) {
            resonator.frequency_hz += GLIDE_RATE * (target_hz - resonator.frequency_hz);
            sample += resonator.filter_sample(excitation);
        }
        let is_fricative = self.syllable.has_fricative && progress < 0.25;
        let fricative_amplitude = if is_fricative {
            0.03 * self.syllable.loudness * (4.0 * PI * progress).sin()
        } else {
            0.0
        };
        sample + (ROOM_NOISE_AMPLITUDE + fricative_amplitude) * self.rng.random_range(-1.0..1.0)
    }

    fn start_syllable(&mut self) {
        let rng = &mut self.rng;
        let is_pause = self.syllable.loudness > 0.0 && rng.random_bool(0.1);
        self.elapsed_s = 0.0;
        self.syllable = Syllable {
            duration_s: rng.random_range(if is_pause { 0.2..0.5 } else { 0.12..0.3 }),
            loudness: if is_pause {
                0.0
            } else {
                rng.random_range(0.4..0.8)
            },
            pitch_hz: self.base_pitch_hz * rng.random_range(0.85..1.25),
            formants_hz: choose_item(rng, &VOWEL_FORMANTS),
            has_fricative: rng.random_bool(0.35),
        };
    }
}
