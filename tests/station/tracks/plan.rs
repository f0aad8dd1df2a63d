//! What an encoder sends. Each second has its own brightness and pitch, by which a receiver identifies it.

use std::ops::Range;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub const SOUND: usize = 0;
pub const PICTURE: usize = 1;
pub const FIRST_LUMA: usize = 30;
pub const LUMA_STEP: usize = 10;

pub fn get_frequency(second: usize) -> f32 {
    400.0 + 200.0 * second as f32
}

/// Seconds with continuous timestamps.
#[derive(Clone, Debug)]
pub struct Segment {
    pub seconds: Range<usize>,
    pub first_timestamp_s: f64,
    /// By track, the time in which it is not sent.
    pub gaps_s: [Range<f64>; 2],
    /// Whether the encoder stops before this segment and starts again.
    pub is_restart: bool,
    pub has_other_codecs: bool,
    pub picture_rate: f64,
}

impl Segment {
    pub fn new(seconds: Range<usize>) -> Self {
        Self {
            seconds,
            first_timestamp_s: 5000.0,
            gaps_s: [0.0..0.0, 0.0..0.0],
            is_restart: false,
            has_other_codecs: false,
            picture_rate: 30.0,
        }
    }

    pub fn with_gap(mut self, track: usize, gap_s: Range<f64>) -> Self {
        self.gaps_s[track] = gap_s;
        self
    }

    /// Returns the part of `second` in which `track` is sent.
    pub fn get_coverage(&self, track: usize, second: usize) -> f64 {
        let (gap, start) = (&self.gaps_s[track], second as f64);
        1.0 - (gap.end.min(start + 1.0) - gap.start.max(start)).max(0.0)
    }

    pub fn has_track(&self, track: usize) -> bool {
        self.seconds
            .clone()
            .any(|second| self.get_coverage(track, second) > 0.0)
    }

    /// Returns the ffmpeg filters that generate the pictures, without their gap.
    pub fn build_picture_source(&self) -> String {
        let (start, duration, rate) = (self.seconds.start, self.seconds.len(), self.picture_rate);
        format!(
            "color=s=160x96:r={rate}:d={duration},\
             geq=lum={FIRST_LUMA}+{LUMA_STEP}*floor(T+{start}.001):cb=128:cr=128,format=yuv420p"
        )
    }
}

/// Returns 16 s in which one track starts late, the other pauses, the timestamps step, the first
/// pauses, the encoder restarts with other codecs and the other track ends. Consecutive seeds swap
/// the tracks and the direction of the step.
pub fn draw_segments(seed: u64) -> Vec<Segment> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (track, other_track) = (seed as usize % 2, (seed as usize + 1) % 2);
    let steps_s = [[-0.7, -6.0, -3600.0], [11.0, 60.0, 3600.0]][track];
    let step_s = *steps_s.choose(&mut random).unwrap();
    let mut draw_time = |seconds: Range<u8>| {
        f64::from(random.random_range(seconds)) + random.random_range(0.3..0.7)
    };
    vec![
        Segment::new(0..6)
            .with_gap(track, 0.0..draw_time(0..2))
            .with_gap(other_track, draw_time(2..4)..draw_time(4..6)),
        Segment {
            first_timestamp_s: 5006.0 + step_s,
            ..Segment::new(6..12).with_gap(track, draw_time(7..9)..draw_time(9..11))
        },
        Segment {
            is_restart: true,
            has_other_codecs: true,
            first_timestamp_s: 10.0,
            ..Segment::new(12..16).with_gap(other_track, draw_time(14..15)..16.0)
        },
    ]
}
