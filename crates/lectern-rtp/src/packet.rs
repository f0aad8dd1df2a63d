//! The fields of an RTP packet that reception needs.

use std::ops::RangeInclusive;

use lectern_types::LocalTime;
use rtp_types::RtpPacket;

use crate::InputFault;

/// Values of the second byte that mark RTCP on a shared port (RFC 5761).
const RTCP_PACKET_TYPES: RangeInclusive<u8> = 192..=223;

pub(crate) struct Packet {
    pub ssrc: u32,
    pub payload_type: u8,
    pub sequence: u16,
    pub rtp_timestamp: u32,
    pub has_marker: bool,
    pub arrival_time: LocalTime,
    /// The payload without the CSRC list, the header extension and the padding.
    pub payload: Vec<u8>,
}

impl Packet {
    /// Returns `None` for RTCP.
    pub fn parse(arrival_time: LocalTime, datagram: &[u8]) -> Result<Option<Self>, InputFault> {
        if matches!(datagram, [_, packet_type, ..] if RTCP_PACKET_TYPES.contains(packet_type)) {
            return Ok(None);
        }
        let packet = RtpPacket::parse(datagram).map_err(|_| InputFault::NotRtp)?;
        Ok(Some(Self {
            ssrc: packet.ssrc(),
            payload_type: packet.payload_type(),
            sequence: packet.sequence_number(),
            rtp_timestamp: packet.timestamp(),
            has_marker: packet.marker_bit(),
            arrival_time,
            payload: packet.payload().to_vec(),
        }))
    }

    /// Returns a packet that only occupies this packet's sequence number.
    pub fn to_placeholder(&self) -> Self {
        Self {
            has_marker: false,
            payload: Vec::new(),
            ..*self
        }
    }
}
