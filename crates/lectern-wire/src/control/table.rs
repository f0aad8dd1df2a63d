//! What a holder relays about the other slots.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::Slot;

use super::GrantDescription;
use crate::field::write_field;
use crate::{ParseError, Reader};

const CERTAIN_FLAG: u8 = 1 << 0;
const POSSIBLE_WINNER_FLAG: u8 = 1 << 1;
const SILENT_RESERVER_FLAG: u8 = 1 << 2;
const RELEASED_NONCE_FIELD: u8 = 1;
const GRANT_FIELD: u8 = 2;
const RESERVER_NONCE_FIELD: u8 = 3;
const SILENT_PRESENTER_FIELD: u8 = 4;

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

/// A presenter that has fallen silent without a release, and whose slot is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SilentPresenter {
    /// The nonce of its grant.
    pub nonce: u64,
    /// Time since its last announcement arrived.
    pub age: Duration,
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
    /// Whether the sender, as a claimant, would still wait for a reserver that fell silent.
    pub has_silent_reserver: bool,
    /// The nonce of that reserver, unless there are several.
    pub reserver_nonce: Option<u64>,
    /// The nonce of a recently released grant.
    pub released_nonce: Option<u64>,
    /// The current grant.
    pub grant: Option<RelayedGrant<'a>>,
    /// The presenter for which the slot is kept.
    pub silent_presenter: Option<SilentPresenter>,
}

impl<'a> TableEntry<'a> {
    /// Returns `None` for a slot that this release does not have.
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Option<Self>, ParseError> {
        let [slot_index, flags] = reader.read_array()?;
        let Some(&slot) = Slot::ALL.get(usize::from(slot_index)) else {
            return Ok(None);
        };
        let mut entry = Self {
            slot,
            is_certain: flags & CERTAIN_FLAG != 0,
            has_possible_winner: flags & POSSIBLE_WINNER_FLAG != 0,
            has_silent_reserver: flags & SILENT_RESERVER_FLAG != 0,
            reserver_nonce: None,
            released_nonce: None,
            grant: None,
            silent_presenter: None,
        };
        while let Some((field_type, mut value)) = reader.read_field()? {
            match field_type {
                RELEASED_NONCE_FIELD => entry.released_nonce = Some(value.read_u64()?),
                GRANT_FIELD => entry.grant = Some(RelayedGrant::read(&mut value)?),
                RESERVER_NONCE_FIELD => entry.reserver_nonce = Some(value.read_u64()?),
                SILENT_PRESENTER_FIELD => {
                    entry.silent_presenter = Some(SilentPresenter {
                        nonce: value.read_u64()?,
                        age: Duration::from_millis(value.read_u32()?.into()),
                    });
                }
                _ => {}
            }
        }
        Ok(Some(entry))
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        let select_flag = |is_set, flag| if is_set { flag } else { 0 };
        body.put_u8(self.slot.into());
        body.put_u8(
            select_flag(self.is_certain, CERTAIN_FLAG)
                | select_flag(self.has_possible_winner, POSSIBLE_WINNER_FLAG)
                | select_flag(self.has_silent_reserver, SILENT_RESERVER_FLAG),
        );
        if let Some(nonce) = self.released_nonce {
            write_field(body, RELEASED_NONCE_FIELD, |value| value.put_u64(nonce));
        }
        if let Some(grant) = &self.grant {
            write_field(body, GRANT_FIELD, |value| grant.write(value));
        }
        if let Some(nonce) = self.reserver_nonce {
            write_field(body, RESERVER_NONCE_FIELD, |value| value.put_u64(nonce));
        }
        if let Some(SilentPresenter { nonce, age }) = self.silent_presenter {
            write_field(body, SILENT_PRESENTER_FIELD, |value| {
                value.put_u64(nonce);
                value.put_u32(age.as_millis().try_into().unwrap_or(u32::MAX));
            });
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

/// Reads two bytes of milliseconds.
fn read_age(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(reader.read_u16()?.into()))
}

fn write_age(body: &mut Vec<u8>, age: Duration) {
    body.put_u16(age.as_millis().try_into().unwrap_or(u16::MAX));
}
