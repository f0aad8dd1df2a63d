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

use crate::{PacketKind, ParseError, Reader};

const RELEASE_TYPE: u8 = 0;
const ANNOUNCEMENT_TYPE: u8 = 1;
const SCHEDULE_TYPE: u8 = 2;
/// In the byte that may follow the type of a release.
const UNATTENDED_FLAG: u8 = 1;
const ENDING_FLAG: u8 = 2;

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

/// Marks the `body` of a [`Control::Release`] as one that no user asked for, so that it ends no seminar.
pub fn mark_unattended_release(body: &mut Vec<u8>) {
    set_release_flag(body, UNATTENDED_FLAG);
}

/// Returns whether a packet of `kind` is a [`Control::Release`] of a presenter that has ended its seminar.
pub fn is_ending_release(kind: PacketKind, body: &[u8]) -> bool {
    kind == PacketKind::Control
        && matches!(body, [RELEASE_TYPE, flags, ..] if flags & ENDING_FLAG != 0)
}

/// Marks the `body` of a [`Control::Release`] as that of a presenter that has ended its seminar.
pub fn mark_ending_release(body: &mut Vec<u8>) {
    set_release_flag(body, ENDING_FLAG);
}

fn set_release_flag(body: &mut Vec<u8>, flag: u8) {
    body.resize(2, 0);
    body[1] |= flag;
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
