//! Splits MPEG-TS and FLV into tracks, and writes each track as a stream of its own in the same container.
//!
//! ffmpeg fixes its list of streams when it starts, and one process couples its outputs. The station
//! therefore follows the tracks itself, and leaves every codec to one ffmpeg for each track.

mod continuity;
mod flv;
mod intra_refresh;
mod packet;
mod pes;
mod program_tables;
mod reference_chain;
mod ts_reader;
mod ts_writer;

pub use flv::FlvDemuxer;
pub(crate) use packet::{Container, TrackFormat};
pub use packet::{Demuxer, Packet};
pub use ts_reader::TransportStreamDemuxer;
pub(crate) use ts_reader::is_transport_stream;

/// Returns the bytes of `packet` in the stream that starts with the header of its format.
/// `origin_micros` is the time that is written as 0.
pub fn write_packet(packet: &Packet, origin_micros: i64) -> Vec<u8> {
    let time_micros = packet.decoding_micros.map(|time| time - origin_micros);
    match packet.format.container {
        Container::TransportStream => ts_writer::write_pes_packet(packet, time_micros),
        Container::Flv => flv::write_tag(packet.track, time_micros.unwrap_or(0), &packet.payload),
    }
}
