//! A frame that has been reassembled from RTP packets.

use bytes::Bytes;
use lectern_types::LocalTime;

use crate::packet::Packet;

/// Size of the largest access unit that is reassembled.
pub const MAX_FRAME_BYTES: usize = 4 << 20;

/// A whole frame.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RtpFrame {
    /// The synchronization source. It changes when the encoder restarts.
    pub ssrc: u32,
    /// The RTP timestamp.
    pub rtp_timestamp: u32,
    /// Arrival time of the frame's first packet.
    pub first_arrival_time: LocalTime,
    /// Arrival time of the packet that completed the frame.
    pub last_arrival_time: LocalTime,
    /// Whether frames may be missing between the previous frame and this one.
    pub follows_gap: bool,
    /// Whether silence or loss ended this H.264 frame, and nothing shows that it has its last slice.
    pub is_end_assumed: bool,
    /// One Opus packet, or one picture in the format of a [`PictureCodec`](lectern_types::PictureCodec).
    pub data: Bytes,
}

impl RtpFrame {
    /// Returns an empty frame with the header fields of its first packet.
    pub(crate) fn from_header(packet: &Packet) -> Self {
        Self {
            ssrc: packet.ssrc,
            rtp_timestamp: packet.rtp_timestamp,
            first_arrival_time: packet.arrival_time,
            last_arrival_time: packet.arrival_time,
            ..Self::default()
        }
    }
}
