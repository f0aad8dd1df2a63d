//! Plain RTP, RTCP and SDP for studio equipment: Opus by RFC 7587 and H.264 by RFC 6184.
//!
//! The crate has no I/O and no clock. [`Depacketizer`] turns packets into frames, [`H264Analyzer`]
//! finds their dependencies, and [`OutputStream`] turns a slot's frames back into paced packets.

mod depacketizer;
mod h264;
mod output;
mod packetizer;
mod reorder;
mod sdp;
mod sps;
mod timeline;

use lectern_types::MediaKind;

pub use depacketizer::{Depacketizer, MAX_FRAME_BYTES, RtpError, RtpFrame};
pub use h264::{AccessUnit, H264Analyzer, H264Error, split_nal_units};
pub use output::{OutputConfig, OutputPacket, OutputStream};
pub use packetizer::Packetizer;
pub use sdp::{OUTPUT_PORT_COUNT, format_sdp, get_port_offset};
pub use sps::{find_nal_units, read_sps};
pub use timeline::{Position, Timeline};

/// Returns the RTP clock rate of `kind` in hertz.
pub const fn get_clock_rate(kind: MediaKind) -> u32 {
    match kind {
        MediaKind::Audio => 48_000,
        MediaKind::Video | MediaKind::Screen => 90_000,
    }
}

/// Returns the payload type with which a station outputs `kind`.
pub const fn get_payload_type(kind: MediaKind) -> u8 {
    match kind {
        MediaKind::Audio => 111,
        MediaKind::Video | MediaKind::Screen => 96,
    }
}

/// Converts `micros` to wrapping ticks of the RTP clock of `kind`.
pub fn convert_to_ticks(kind: MediaKind, micros: i64) -> u32 {
    (i128::from(micros) * i128::from(get_clock_rate(kind)) / 1_000_000) as u32
}
