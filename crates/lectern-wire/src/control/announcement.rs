//! What a holder repeats about its own grant.

use std::time::Duration;

use bytes::BufMut;

use super::{GrantDescription, TableEntry, read_variant};
use crate::field::write_field;
use crate::{ParseError, Reader};

const TABLE_ENTRY_FIELD: u8 = 1;
const REQUEST_AGE_FIELD: u8 = 2;

/// What a holder sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HolderPhase {
    /// All media.
    OnAir,
    /// The reduced-rate stream. The echo of this packet counts towards a lease.
    Confirming,
    /// The reduced-rate stream, while the holder receives nothing. The echo of this packet doesn't count.
    NoEcho,
}

/// A holder's periodic control packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement<'a> {
    /// What the sender sends.
    pub phase: HolderPhase,
    /// The sender's grant.
    pub description: GrantDescription<'a>,
    /// Time since the sender began its current request for the presenter role.
    pub request_age: Option<Duration>,
    /// The sender's records of the other slots. Most announcements have none.
    pub table: Vec<TableEntry<'a>>,
}

impl<'a> Announcement<'a> {
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        const PHASES: [HolderPhase; 3] = [
            HolderPhase::OnAir,
            HolderPhase::Confirming,
            HolderPhase::NoEcho,
        ];
        let phase = read_variant(reader, &PHASES, "holder phase")?;
        let description = GrantDescription::read(reader)?;
        let (mut table, mut request_age) = (Vec::new(), None);
        while let Some((field_type, mut value)) = reader.read_field()? {
            match field_type {
                TABLE_ENTRY_FIELD => table.extend(TableEntry::read(&mut value)?),
                REQUEST_AGE_FIELD => {
                    request_age = Some(Duration::from_millis(value.read_u16()?.into()));
                }
                _ => {}
            }
        }
        Ok(Self {
            phase,
            description,
            request_age,
            table,
        })
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        body.put_u8(self.phase as u8);
        self.description.write(body);
        if let Some(age) = self.request_age {
            let age_ms = age.as_millis().try_into().unwrap_or(u16::MAX);
            write_field(body, REQUEST_AGE_FIELD, |value| value.put_u16(age_ms));
        }
        for entry in &self.table {
            write_field(body, TABLE_ENTRY_FIELD, |value| entry.write(value));
        }
    }
}
