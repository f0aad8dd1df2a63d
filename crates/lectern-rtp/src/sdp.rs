//! The port layout of the RTP output and its session description.

use std::net::SocketAddr;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{MediaKind, MediaSet, Slot};

use crate::get_payload_type;

const PORTS_PER_SLOT: u16 = 6;
/// Number of consecutive ports that the RTP output uses.
pub const OUTPUT_PORT_COUNT: u16 = PORTS_PER_SLOT * SLOT_COUNT as u16;

/// Returns the offset of a stream's RTP port from the base port. RTCP uses the next port.
pub const fn get_port_offset(slot: Slot, kind: MediaKind) -> u16 {
    PORTS_PER_SLOT * slot.index() as u16 + 2 * kind as u16
}

/// Returns the SDP file for `media` of `slot`. `base_address` must leave [`OUTPUT_PORT_COUNT`] ports.
pub fn format_sdp(base_address: SocketAddr, slot: Slot, media: MediaSet) -> String {
    let ip = base_address.ip();
    let family = if ip.is_ipv4() { "IP4" } else { "IP6" };
    let time_to_live = if ip.is_ipv4() && ip.is_multicast() {
        "/1"
    } else {
        ""
    };
    let mut lines = vec![
        "v=0".to_owned(),
        format!("o=- {slot} 0 IN {family} {ip}"),
        format!("s=Lectern slot {slot}"),
        format!("c=IN {family} {ip}{time_to_live}"),
        "t=0 0".to_owned(),
    ];
    for kind in media.iter() {
        let port = base_address.port() + get_port_offset(slot, kind);
        let payload_type = get_payload_type(kind);
        let (medium, encoding, parameters, content) = match kind {
            MediaKind::Audio => ("audio", "opus/48000/2", "sprop-stereo=1", "main"),
            MediaKind::Video => ("video", "H264/90000", "packetization-mode=1", "speaker"),
            MediaKind::Screen => ("video", "H264/90000", "packetization-mode=1", "slides"),
        };
        lines.extend([
            format!("m={medium} {port} RTP/AVP {payload_type}"),
            format!("a=rtpmap:{payload_type} {encoding}"),
            format!("a=fmtp:{payload_type} {parameters}"),
            format!("a=content:{content}"),
        ]);
    }
    lines.join("\r\n") + "\r\n"
}
