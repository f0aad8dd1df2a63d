//! The request for a slot.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use super::read_variant;
use crate::{ParseError, Reader};

/// In the byte that may follow the rank.
const INELIGIBLE_FLAG: u8 = 1;

/// How far a claim has progressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClaimStage {
    /// The sender receives nothing and is testing its link. Other claimants don't yield to it.
    Probe,
    /// The single first packet of an attempt.
    Bid,
    /// The sender received its echo and repeats the claim until it wins or withdraws.
    Reservation,
}

/// The order of competing claims: the greater value wins, compared field by field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimRank {
    /// One more than the number of grants that began during the request, or 0 on a failing link.
    pub priority: u16,
    /// Random bits, fixed for the whole request.
    pub tie_breaker: u16,
}

/// The body of a [`PacketKind::Claim`](crate::PacketKind::Claim) packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    /// How far the claim has progressed.
    pub stage: ClaimStage,
    /// The rank among competing claims.
    pub rank: ClaimRank,
    /// Whether the sender will not win with this reservation's echo, because a lease may outlast it.
    pub is_ineligible: bool,
}

impl Claim {
    /// Parses a whole packet body.
    pub fn parse(body: &[u8]) -> Result<Self, ParseError> {
        const STAGES: [ClaimStage; 3] =
            [ClaimStage::Probe, ClaimStage::Bid, ClaimStage::Reservation];
        let mut reader = Reader::new(body);
        let stage = read_variant(&mut reader, &STAGES, "claim stage")?;
        let rank = ClaimRank {
            priority: reader.read_u16()?,
            tie_breaker: reader.read_u16()?,
        };
        let flags = reader.read_u8().unwrap_or(0);
        Ok(Self {
            stage,
            rank,
            is_ineligible: flags & INELIGIBLE_FLAG != 0,
        })
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = vec![self.stage as u8];
        body.put_u16(self.rank.priority);
        body.put_u16(self.rank.tie_breaker);
        body.extend(self.is_ineligible.then_some(INELIGIBLE_FLAG));
        body
    }
}
