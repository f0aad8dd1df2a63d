//! Slot, grant and source identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::SLOT_COUNT;

/// One of the four uplink slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Slot(u8);

/// A slot index outside the range 0 to 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("slot {0} is outside the range 0 to 3")]
pub struct InvalidSlot(pub u8);

impl Slot {
    /// Every slot, in index order.
    pub const ALL: [Self; SLOT_COUNT] = [Self(0), Self(1), Self(2), Self(3)];

    /// Returns the index, from 0 to 3.
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl TryFrom<u8> for Slot {
    type Error = InvalidSlot;

    fn try_from(index: u8) -> Result<Self, InvalidSlot> {
        Self::ALL
            .get(usize::from(index))
            .copied()
            .ok_or(InvalidSlot(index))
    }
}

impl From<Slot> for u8 {
    fn from(slot: Slot) -> Self {
        slot.0
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The identity of a sender: its claim on one slot, and the grant that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GrantId {
    /// The slot in which the grant's packets are sent.
    pub slot: Slot,
    /// Random bits, never reused: they select the grant's encryption subkey.
    pub nonce: u64,
}

impl fmt::Display for GrantId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.slot, self.nonce)
    }
}

/// An RTP synchronization source. It has a meaning only inside its grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SourceId(pub u32);

/// The identifier by which a station is counted once. It outlasts the station's processes.
///
/// It has 48 bits. Values below [`Self::MIN_RANDOM`] are reserved for indices into a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StationId(pub u64);

impl StationId {
    /// The length of the on-air form.
    pub const BYTE_COUNT: usize = 6;
    /// The lowest ID that [`Self::from_random_bits`] returns.
    pub const MIN_RANDOM: Self = Self(1 << 47);

    /// Returns the ID that random `bits`, or the bits of a hash, select.
    pub fn from_random_bits(bits: u64) -> Self {
        Self(bits >> 16 | Self::MIN_RANDOM.0)
    }
}
