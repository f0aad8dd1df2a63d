//! A seeded generator whose state can be hashed, which the model checker requires.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::timing::MAX_DITHER;

/// Draws each value from a new ChaCha stream of one seed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Random {
    seed: [u8; 32],
    stream_index: u64,
}

impl Random {
    /// Creates a generator whose values depend only on `seed`.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            stream_index: 0,
        }
    }

    /// Returns a generator that is independent of all earlier ones.
    pub fn fork_generator(&mut self) -> ChaCha8Rng {
        self.stream_index += 1;
        let mut generator = ChaCha8Rng::from_seed(self.seed);
        generator.set_stream(self.stream_index);
        generator
    }

    /// Returns 64 uniform bits.
    pub fn draw_nonce(&mut self) -> u64 {
        self.fork_generator().random()
    }

    /// Returns an addition to a packet interval, so that two senders don't collide repeatedly.
    pub fn draw_dither(&mut self) -> Duration {
        self.draw_duration(MAX_DITHER)
    }

    /// Returns a uniform duration from zero to `limit`.
    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        self.fork_generator().random_range(Duration::ZERO..=limit)
    }
}
