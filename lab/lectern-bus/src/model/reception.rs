//! What each station receives of one broadcast packet.

use lectern_trace::{MILLISECOND, Micros};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

/// The extra delay of a reordered packet.
pub const REORDER_DELAY: Micros = 10 * MILLISECOND;
const MAX_FLIPPED_BIT_COUNT: usize = 4;

/// The outcome of a packet at one station. It takes one byte, because a simulation keeps billions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reception(u8);

impl Reception {
    pub const NONE: Self = Self(0);

    pub fn new(is_duplicated: bool, is_corrupt: bool) -> Self {
        Self((1 + u8::from(is_duplicated)) << 1 | u8::from(is_corrupt))
    }

    fn get_copy_count(self) -> u8 {
        self.0 >> 1
    }

    pub fn is_corrupt(self) -> bool {
        self.0 & 1 != 0
    }
}

/// A packet that is due at the stations. Those that get it reordered get a second, later broadcast.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broadcast {
    /// The delivery time.
    pub time: Micros,
    pub(super) data: Vec<u8>,
    pub(super) receptions: Vec<Reception>,
}

impl Broadcast {
    /// Calls `deliver` with each copy that a station receives: none, one or two.
    ///
    /// `receiver_index` is the station's index, counted in a relay from the host's first station.
    #[inline]
    pub fn deliver_copies(&self, receiver_index: usize, mut deliver: impl FnMut(&[u8])) {
        let reception = self.receptions[receiver_index];
        for _ in 0..reception.get_copy_count() {
            if reception.is_corrupt() {
                deliver(&self.corrupt_packet(receiver_index));
            } else {
                deliver(&self.data);
            }
        }
    }

    /// Returns whether the receiver at `receiver_index` gets a corrupt copy.
    pub fn is_corrupt(&self, receiver_index: usize) -> bool {
        self.receptions[receiver_index].is_corrupt()
    }

    /// Returns the packet truncated or with flipped bits.
    #[cold]
    fn corrupt_packet(&self, receiver_index: usize) -> Vec<u8> {
        let seed = (self.time as u64) << 16 ^ receiver_index as u64;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut data = self.data.clone();
        if data.is_empty() || rng.random() {
            data.truncate(rng.random_range(0..data.len().max(1)));
            return data;
        }
        let bit_count = rng.random_range(1..=MAX_FLIPPED_BIT_COUNT);
        for bit_index in rand::seq::index::sample(&mut rng, 8 * data.len(), bit_count) {
            data[bit_index / 8] ^= 1 << (bit_index % 8);
        }
        data
    }
}
