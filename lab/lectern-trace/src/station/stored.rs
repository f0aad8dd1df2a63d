//! The delta coding of a station log, which takes about six bytes per output frame.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FrameIndex, GrantId, MediaKind, Slot};
use serde::{Deserialize, Serialize};

use crate::{LogRecord, Micros, OutputRecord, StationEvent};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredRecord {
    /// The time since the previous record.
    pub time_delta: Micros,
    pub event: StoredEvent,
}

impl LogRecord for StoredRecord {
    const SIGNATURE: [u8; 6] = *b"LCTSTA";
}

/// The three output variants hold the result of [`StreamPositions::encode_step`] and the hash.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum StoredEvent {
    Audio(u64, [u8; 2]),
    Video(u64, [u8; 4]),
    Screen(u64, [u8; 4]),
    /// Any event, including the first output frame after a change of sender.
    Plain(StationEvent),
}

/// The grant and the frame indices last output in each slot.
#[derive(Debug, Default)]
pub(super) struct StreamPositions {
    nonces: [u64; SLOT_COUNT],
    indices: [[u32; MediaKind::ALL.len()]; SLOT_COUNT],
}

impl StreamPositions {
    /// Advances to `output`. Returns its index delta and its slot in one number, unless its sender is new.
    pub fn encode_step(&mut self, output: &OutputRecord) -> Option<u64> {
        let slot = output.grant.slot.index();
        let index = std::mem::replace(
            &mut self.indices[slot][output.kind as usize],
            output.index.0,
        );
        let nonce = std::mem::replace(&mut self.nonces[slot], output.grant.nonce);
        let delta = u64::from(output.index.0.wrapping_sub(index));
        (nonce == output.grant.nonce).then_some(delta * SLOT_COUNT as u64 + slot as u64)
    }

    /// Inverts [`Self::encode_step`].
    #[inline]
    pub fn decode_step(&mut self, kind: MediaKind, step: u64, hash: u32) -> StationEvent {
        let slot = Slot::ALL[step as usize % SLOT_COUNT];
        let index = &mut self.indices[slot.index()][kind as usize];
        *index = index.wrapping_add((step / SLOT_COUNT as u64) as u32);
        let nonce = self.nonces[slot.index()];
        StationEvent::Output(OutputRecord {
            grant: GrantId { slot, nonce },
            kind,
            index: FrameIndex(*index),
            hash,
        })
    }
}
