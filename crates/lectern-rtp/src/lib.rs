//! Plain RTP, RTCP and SDP for studio equipment: Opus by RFC 7587, H.264 by RFC 6184, and AV1
//! by the payload format of the Alliance for Open Media.
//!
//! The crate has no I/O and no clock. [`SourceSelector`] turns the datagrams on an input port into
//! frames, [`CaptureClock`] evens out their capture times, and [`OutputStream`] turns a slot's frames
//! back into paced packets.

mod assembler;
mod audio_stream;
mod av1;
mod capture_clock;
mod completeness;
mod depacketizer;
mod fault;
mod frame;
mod opus;
mod output;
mod packet;
mod packetizer;
mod payload;
mod picture_clock;
mod picture_stream;
mod reorder;
mod sdp;
mod selector;
mod source;
mod timeline;

use std::time::Duration;

use lectern_types::MediaKind;

pub use capture_clock::CaptureClock;
pub use depacketizer::Depacketizer;
pub use fault::InputFault;
pub use frame::{MAX_FRAME_BYTES, RtpFrame};
pub use opus::read_opus_duration;
pub use output::{OutputConfig, OutputPacket, OutputStream};
pub use packetizer::Packetizer;
pub use sdp::{OUTPUT_PORT_COUNT, StreamFormat, format_sdp, get_port_offset};
pub use selector::{ACTIVITY_TIMEOUT, SelectedFrame, SourceSelector};
pub use timeline::{Position, Timeline};

/// Returns the RTP clock rate of `kind` in hertz.
pub const fn get_clock_rate(kind: MediaKind) -> u32 {
    match kind {
        MediaKind::Audio => 48_000,
        MediaKind::Video | MediaKind::Screen => 90_000,
    }
}

/// The payload type with which a station outputs AV1.
pub const AV1_PAYLOAD_TYPE: u8 = 97;

/// Returns the payload type with which a station outputs `kind` as Opus or H.264.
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

/// Returns the time from one wrapping timestamp of `kind` to another, or zero if that is earlier.
pub fn measure_interval(kind: MediaKind, start_timestamp: u32, end_timestamp: u32) -> Duration {
    let ticks = end_timestamp.wrapping_sub(start_timestamp) as i32;
    convert_to_duration(kind, ticks.max(0) as u32)
}

fn convert_to_duration(kind: MediaKind, ticks: u32) -> Duration {
    Duration::from_secs(ticks.into()) / get_clock_rate(kind)
}
