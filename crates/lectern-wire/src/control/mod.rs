//! Bodies of claim and control packets. `docs/protocol-arbitration.md` specifies every field.

mod age_report;
mod announcement;
mod claim;
mod table;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::BufMut;

pub use age_report::GrantAge;
pub use announcement::{Announcement, GrantDescription, HolderPhase, PresenterState};
pub use claim::{Claim, ClaimPriority, ClaimStage};
pub use table::{RelayedGrant, TableEntry};

use crate::{Header, PacketKind, ParseError, Reader};

const RELEASE_TYPE: u8 = 0;
const ANNOUNCEMENT_TYPE: u8 = 1;
const AGE_REPORT_TYPE: u8 = 2;

/// The body of a [`PacketKind::Control`] packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control<'a> {
    /// The grant in the header has ended.
    Release,
    /// The grant in the header is held.
    Announcement(Announcement<'a>),
    /// Other grants have fallen silent. The sender holds or reserves the slot in the header.
    AgeReport(Vec<GrantAge>),
}

impl<'a> Control<'a> {
    /// Parses a whole packet body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        let control = match reader.read_u8()? {
            RELEASE_TYPE => Self::Release,
            ANNOUNCEMENT_TYPE => Self::Announcement(Announcement::read(&mut reader)?),
            AGE_REPORT_TYPE => Self::AgeReport(GrantAge::read_list(&mut reader)?),
            _ => return Err(ParseError::Invalid("control type")),
        };
        reader.finish()?;
        Ok(control)
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = Vec::new();
        match self {
            Self::Release => body.put_u8(RELEASE_TYPE),
            Self::Announcement(announcement) => {
                body.put_u8(ANNOUNCEMENT_TYPE);
                announcement.write(&mut body);
            }
            Self::AgeReport(ages) => {
                body.put_u8(AGE_REPORT_TYPE);
                ages.iter().for_each(|age| age.write(&mut body));
            }
        }
        body
    }
}

/// Returns whether the packet is a [`Control::Release`].
pub fn is_release(header: &Header, body: &[u8]) -> bool {
    header.kind == PacketKind::Control && body == [RELEASE_TYPE]
}

/// Reads two bytes of milliseconds.
fn read_age(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(reader.read_u16()?.into()))
}

fn write_age(body: &mut Vec<u8>, age: Duration) {
    body.put_u16(age.as_millis().try_into().unwrap_or(u16::MAX));
}

/// Reads a one-byte index into `variants`. `field_name` names the field in the error.
fn read_variant<T: Copy>(
    reader: &mut Reader<'_>,
    variants: &[T],
    field_name: &'static str,
) -> Result<T, ParseError> {
    let variant = variants.get(usize::from(reader.read_u8()?));
    variant.copied().ok_or(ParseError::Invalid(field_name))
}
