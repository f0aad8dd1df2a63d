//! What a holder relays about the other slots.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::Slot;

use super::{GrantDescription, read_age, write_age};
use crate::{ParseError, Reader};

const SLOT_MASK: u8 = 0b11;
const CERTAIN_FLAG: u8 = 1 << 2;
const RELEASED_FLAG: u8 = 1 << 3;
const GRANT_FLAG: u8 = 1 << 4;
const POSSIBLE_WINNER_FLAG: u8 = 1 << 5;
const ENTRY_MASK: u8 = SLOT_MASK | CERTAIN_FLAG | RELEASED_FLAG | GRANT_FLAG | POSSIBLE_WINNER_FLAG;

/// Another station's grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayedGrant<'a> {
    /// The nonce of the grant.
    pub nonce: u64,
    /// Time since the last packet of the grant arrived.
    pub last_packet_age: Duration,
    /// The part of `last_packet_age` that a reception gap cannot explain.
    pub verified_silence: Duration,
    /// The state that the grant's holder last announced.
    pub description: GrantDescription<'a>,
}

/// The sender's record of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableEntry<'a> {
    /// The slot.
    pub slot: Slot,
    /// Whether the sender can exclude a grant or lease that it has not heard of.
    pub is_certain: bool,
    /// Whether a claimant may have won the slot in packets that the sender lost at random.
    pub has_possible_winner: bool,
    /// The nonce of a recently released grant.
    pub released_nonce: Option<u64>,
    /// The current grant.
    pub grant: Option<RelayedGrant<'a>>,
}

impl<'a> TableEntry<'a> {
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        let flags = reader.read_u8()?;
        if flags & !ENTRY_MASK != 0 {
            return Err(ParseError::Invalid("table entry flag"));
        }
        let has_flag = |flag| flags & flag != 0;
        Ok(Self {
            slot: Slot::ALL[usize::from(flags & SLOT_MASK)],
            is_certain: has_flag(CERTAIN_FLAG),
            has_possible_winner: has_flag(POSSIBLE_WINNER_FLAG),
            released_nonce: has_flag(RELEASED_FLAG)
                .then(|| reader.read_u64())
                .transpose()?,
            grant: has_flag(GRANT_FLAG)
                .then(|| RelayedGrant::read(reader))
                .transpose()?,
        })
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        let select_flag = |is_set, flag| if is_set { flag } else { 0 };
        body.put_u8(
            u8::from(self.slot)
                | select_flag(self.is_certain, CERTAIN_FLAG)
                | select_flag(self.has_possible_winner, POSSIBLE_WINNER_FLAG)
                | select_flag(self.released_nonce.is_some(), RELEASED_FLAG)
                | select_flag(self.grant.is_some(), GRANT_FLAG),
        );
        if let Some(nonce) = self.released_nonce {
            body.put_u64(nonce);
        }
        if let Some(grant) = &self.grant {
            grant.write(body);
        }
    }
}

impl<'a> RelayedGrant<'a> {
    fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        Ok(Self {
            nonce: reader.read_u64()?,
            last_packet_age: read_age(reader)?,
            verified_silence: read_age(reader)?,
            description: GrantDescription::read(reader)?,
        })
    }

    fn write(&self, body: &mut Vec<u8>) {
        body.put_u64(self.nonce);
        write_age(body, self.last_packet_age);
        write_age(body, self.verified_silence);
        self.description.write(body);
    }
}
