//! When a transmitting station last heard the holders that have fallen silent.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{GrantId, Slot};

use super::{read_age, read_variant, write_age};
use crate::{ParseError, Reader};

/// The age of a grant's last packet. It does not describe the grant, so nobody can name it from this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GrantAge {
    /// The grant.
    pub grant: GrantId,
    /// Time since the last packet of the grant arrived.
    pub last_packet_age: Duration,
}

impl GrantAge {
    /// Reads up to one age per slot.
    pub(super) fn read_list(reader: &mut Reader<'_>) -> Result<Vec<Self>, ParseError> {
        let mut ages = Vec::new();
        while !reader.is_empty() && ages.len() < SLOT_COUNT {
            ages.push(Self {
                grant: GrantId {
                    slot: read_variant(reader, &Slot::ALL, "slot")?,
                    nonce: reader.read_u64()?,
                },
                last_packet_age: read_age(reader)?,
            });
        }
        Ok(ages)
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        body.put_u8(self.grant.slot.into());
        body.put_u64(self.grant.nonce);
        write_age(body, self.last_packet_age);
    }
}
