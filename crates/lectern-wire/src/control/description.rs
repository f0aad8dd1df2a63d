//! The description of a grant, which announcements and table entries share.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::limits::MAX_NAME_BYTES;
use lectern_types::{SeminarId, Slot};
use serde::{Deserialize, Serialize};

use crate::field::{write_block, write_varint};
use crate::{ParseError, Reader};

const MAX_U24: u128 = (1 << 24) - 1;
/// The offered slot of a presenter that offers the role to nobody.
const NO_SLOT: u8 = u8::MAX;
/// In the byte of the name's length, if a seminar ID follows the name.
const SEMINAR_FLAG: u8 = 0x80;

/// A holder's relation to the presenter role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PresenterState {
    /// The holder neither has nor requests the role.
    Idle,
    /// The holder requests the role.
    Requesting {
        /// The greater value wins, then the greater slot index.
        priority: u32,
    },
    /// The holder has the role.
    Presenting {
        /// Time since the holder last verified that no other station has the role.
        verified_age: Duration,
        /// The slot whose holder is offered the role.
        offered_slot: Option<Slot>,
    },
}

/// The state of a grant, as its holder announces it and other holders relay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GrantDescription<'a> {
    /// Time since the holder last verified that no other station holds the slot.
    pub verified_age: Duration,
    /// The holder's minimum time from sending a packet to receiving its echo.
    pub channel_delay: Duration,
    /// A wrapping count of the changes of `presenter_state`.
    pub presenter_version: u16,
    /// The holder's relation to the presenter role.
    pub presenter_state: PresenterState,
    /// The holder's display name, at most [`MAX_NAME_BYTES`] long.
    pub name: &'a str,
    /// The seminar in which the holder speaks.
    pub seminar_id: Option<SeminarId>,
}

impl<'a> GrantDescription<'a> {
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        let reader = &mut reader.read_block()?;
        let verified_age = read_age(reader)?;
        let channel_delay = Duration::from_micros(reader.read_u24()?.into());
        let presenter_version = reader.read_u16()?;
        let presenter_state = PresenterState::read(reader)?;
        let length_byte = reader.read_u8()?;
        let name_length = usize::from(length_byte & !SEMINAR_FLAG);
        if name_length > MAX_NAME_BYTES {
            return Err(ParseError::Invalid("name length"));
        }
        let name = reader.read_text(name_length)?;
        let seminar_id = (length_byte & SEMINAR_FLAG != 0).then(|| reader.read_u64());
        Ok(Self {
            seminar_id: seminar_id.transpose()?.map(SeminarId),
            verified_age,
            channel_delay,
            presenter_version,
            presenter_state,
            name,
        })
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        write_block(body, |body| {
            write_age(body, self.verified_age);
            body.put_uint(self.channel_delay.as_micros().min(MAX_U24) as u64, 3);
            body.put_u16(self.presenter_version);
            self.presenter_state.write(body);
            body.put_u8(self.name.len() as u8 | self.seminar_id.map_or(0, |_| SEMINAR_FLAG));
            body.put_slice(self.name.as_bytes());
            if let Some(id) = self.seminar_id {
                body.put_u64(id.0);
            }
        });
    }
}

impl PresenterState {
    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(match reader.read_u8()? {
            0 => Self::Idle,
            1 => Self::Requesting {
                priority: reader.read_u32()?,
            },
            2 => Self::Presenting {
                verified_age: read_age(reader)?,
                offered_slot: Slot::ALL.get(usize::from(reader.read_u8()?)).copied(),
            },
            _ => return Err(ParseError::Unsupported("presenter state")),
        })
    }

    fn write(self, body: &mut Vec<u8>) {
        match self {
            Self::Idle => body.put_u8(0),
            Self::Requesting { priority } => {
                body.put_u8(1);
                body.put_u32(priority);
            }
            Self::Presenting {
                verified_age,
                offered_slot,
            } => {
                body.put_u8(2);
                write_age(body, verified_age);
                body.put_u8(offered_slot.map_or(NO_SLOT, u8::from));
            }
        }
    }
}

fn read_age(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(
        reader.read_varint()?.min(u32::MAX.into()),
    ))
}

/// Writes `age` in milliseconds, saturating at 49 days.
fn write_age(body: &mut Vec<u8>, age: Duration) {
    write_varint(body, age.as_millis().min(u32::MAX.into()) as u64);
}
