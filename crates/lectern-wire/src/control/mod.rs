//! Bodies of claim and control packets. `docs/protocol-arbitration.md` specifies every field.
//!
//! A later release may append to any body, block or field, and add field types.

mod announcement;
mod claim;
mod description;
mod short_grant;
mod table;
#[cfg(test)]
mod tests;

use bytes::BufMut;

pub use announcement::{Announcement, HolderPhase};
pub use claim::{Claim, ClaimRank, ClaimStage};
pub use description::{GrantDescription, PresenterState};
pub use short_grant::{
    Schedule, ShortBid, ShortGrantBody, Submission, TimeSlot, TimeSlotId, is_outside_arbitration,
};
pub use table::{RelayedGrant, SilentPresenter, TableEntry};

use crate::field::write_field;
use crate::state::SeminarPoint;
use crate::{PacketKind, ParseError, Reader};

const RELEASE_TYPE: u8 = 0;
const ANNOUNCEMENT_TYPE: u8 = 1;
const SCHEDULE_TYPE: u8 = 2;
/// In the byte that may follow the type of a release.
const UNATTENDED_FLAG: u8 = 1;
/// The type and the flags of a release, which its fields follow.
const RELEASE_HEADER_BYTES: usize = 2;
const END_FIELD: u8 = 2;

/// The body of a [`PacketKind::Control`] packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control<'a> {
    /// The grant in the header has ended.
    Release,
    /// The grant in the header is held.
    Announcement(Announcement<'a>),
    /// The grant in the header presents, and gives out time slots in a free slot.
    Schedule(Schedule),
}

impl<'a> Control<'a> {
    /// Parses a whole packet body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            RELEASE_TYPE => Ok(Self::Release),
            ANNOUNCEMENT_TYPE => Announcement::read(&mut reader).map(Self::Announcement),
            SCHEDULE_TYPE => Schedule::read(&mut reader).map(Self::Schedule),
            _ => Err(ParseError::Unsupported("control type")),
        }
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
            Self::Schedule(schedule) => {
                body.put_u8(SCHEDULE_TYPE);
                schedule.write(&mut body);
            }
        }
        body
    }
}

/// Returns whether a packet of `kind` is a [`Control::Release`].
pub fn is_release(kind: PacketKind, body: &[u8]) -> bool {
    kind == PacketKind::Control && body.first() == Some(&RELEASE_TYPE)
}

/// Returns whether a packet of `kind` is a [`Control::Release`] that its user asked for.
pub fn is_user_release(kind: PacketKind, body: &[u8]) -> bool {
    kind == PacketKind::Control
        && body.first() == Some(&RELEASE_TYPE)
        && body.get(1).is_none_or(|flags| flags & UNATTENDED_FLAG == 0)
}

/// Marks the `body` of a [`Control::Release`] as one that no user asked for.
pub fn mark_unattended_release(body: &mut Vec<u8>) {
    body.resize(body.len().max(RELEASE_HEADER_BYTES), 0);
    body[1] |= UNATTENDED_FLAG;
}

/// Returns the end of a seminar that a packet of `kind` states, if it is a [`Control::Release`].
pub fn read_released_end(
    kind: PacketKind,
    body: &[u8],
) -> Result<Option<SeminarPoint>, ParseError> {
    let fields = body
        .get(RELEASE_HEADER_BYTES..)
        .filter(|_| is_release(kind, body));
    let mut reader = Reader::new(fields.unwrap_or_default());
    while let Some((field_type, mut value)) = reader.read_field()? {
        if field_type == END_FIELD {
            return SeminarPoint::read(&mut value).map(Some);
        }
    }
    Ok(None)
}

/// Adds the `end` of a seminar to the `body` of a [`Control::Release`].
pub fn write_released_end(body: &mut Vec<u8>, end: SeminarPoint) {
    body.resize(body.len().max(RELEASE_HEADER_BYTES), 0);
    write_field(body, END_FIELD, |value| end.write(value));
}

/// Reads a one-byte index into `variants`. `field_name` names the field in the error.
fn read_variant<T: Copy>(
    reader: &mut Reader<'_>,
    variants: &[T],
    field_name: &'static str,
) -> Result<T, ParseError> {
    let variant = variants.get(usize::from(reader.read_u8()?));
    variant.copied().ok_or(ParseError::Unsupported(field_name))
}
