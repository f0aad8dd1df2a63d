//! The bid, the schedule and the submission. `docs/protocol-short-grants.md` specifies every field.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::Slot;

use super::SCHEDULE_TYPE;
use crate::field::write_block;
use crate::{Header, PacketKind, ParseError, Reader};

/// The first byte of a claim that is a [`ShortBid`].
const SHORT_BID_STAGE: u8 = 3;

/// The random number by which a bid, its time slot and its submission refer to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TimeSlotId(pub u32);

/// A request for time slots, sent as a [`PacketKind::Claim`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShortBid {
    /// One ID for each body that the sender has.
    pub ids: Vec<TimeSlotId>,
}

/// One entry of a [`Schedule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeSlot {
    /// The ID from the bid.
    pub id: TimeSlotId,
    /// The time from the schedule's nominal arrival until the time slot starts.
    pub offset: Duration,
}

/// The next time slots, which the presenter sends in its own slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// The free slot of the time slots.
    pub slot: Slot,
    /// The time from the schedule's nominal arrival for which no station may bid.
    pub busy_duration: Duration,
    /// The time slots that have not started.
    pub time_slots: Vec<TimeSlot>,
}

/// The body of a [`PacketKind::Submission`] packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission<'a> {
    /// The ID of the time slot.
    pub id: TimeSlotId,
    /// Soft state for the presenter.
    pub body: &'a [u8],
}

/// The body of any packet of short grants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShortGrantBody<'a> {
    /// A station asks for time slots.
    Bid(ShortBid),
    /// The presenter grants time slots.
    Schedule(Schedule),
    /// A station uses its time slot.
    Submission(Submission<'a>),
}

impl<'a> ShortGrantBody<'a> {
    /// Parses a whole packet body. Returns `None` if the packet is no part of short grants.
    #[inline]
    pub fn parse(header: &Header, body: &'a [u8]) -> Result<Option<Self>, ParseError> {
        Ok(Some(match (header.kind, body) {
            (PacketKind::Claim, [SHORT_BID_STAGE, rest @ ..]) => {
                Self::Bid(ShortBid::read(&mut Reader::new(rest))?)
            }
            (PacketKind::Control, [SCHEDULE_TYPE, rest @ ..]) => {
                Self::Schedule(Schedule::read(&mut Reader::new(rest))?)
            }
            (PacketKind::Submission, _) => {
                Self::Submission(Submission::read(&mut Reader::new(body))?)
            }
            _ => return Ok(None),
        }))
    }
}

/// Returns whether the packet says nothing about its slot's holder or claimants: a short bid, a
/// submission, or a later release's packet from a station that does not hold the slot.
pub fn is_outside_arbitration(header: &Header, body: &[u8]) -> bool {
    match header.kind {
        PacketKind::Claim => body.first() == Some(&SHORT_BID_STAGE),
        kind => kind == PacketKind::Submission || kind.is_unknown_contention(),
    }
}

impl ShortBid {
    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let ids = read_list(reader, |reader| reader.read_u32().map(TimeSlotId))?;
        Ok(Self { ids })
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = vec![SHORT_BID_STAGE];
        write_block(&mut body, |block| {
            self.ids.iter().for_each(|id| block.put_u32(id.0))
        });
        body
    }
}

impl Schedule {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let slot = Slot::ALL.get(usize::from(reader.read_u8()?));
        Ok(Self {
            slot: *slot.ok_or(ParseError::Unsupported("slot"))?,
            busy_duration: read_millis(reader)?,
            time_slots: read_list(reader, |reader| {
                Ok(TimeSlot {
                    id: TimeSlotId(reader.read_u32()?),
                    offset: read_millis(reader)?,
                })
            })?,
        })
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        body.put_u8(self.slot.into());
        write_millis(body, self.busy_duration);
        write_block(body, |block| {
            for time_slot in &self.time_slots {
                block.put_u32(time_slot.id.0);
                write_millis(block, time_slot.offset);
            }
        });
    }
}

impl<'a> Submission<'a> {
    fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        Ok(Self {
            id: TimeSlotId(reader.read_u32()?),
            body: reader.read_block()?.read_remaining(),
        })
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = self.id.0.to_be_bytes().to_vec();
        write_block(&mut body, |block| block.put_slice(self.body));
        body
    }
}

/// Reads a block that consists of whole elements.
fn read_list<T>(
    reader: &mut Reader<'_>,
    read_element: impl Fn(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<Vec<T>, ParseError> {
    let mut block = reader.read_block()?;
    std::iter::from_fn(|| (!block.is_empty()).then(|| read_element(&mut block))).collect()
}

fn read_millis(reader: &mut Reader<'_>) -> Result<Duration, ParseError> {
    Ok(Duration::from_millis(reader.read_u16()?.into()))
}

fn write_millis(body: &mut Vec<u8>, duration: Duration) {
    body.put_u16(duration.as_millis().try_into().unwrap_or(u16::MAX));
}
