//! The port layout of the RTP output and its session description.

use std::net::SocketAddr;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{MediaKind, Slot};

use crate::get_payload_type;

/// High profile at level 5.1, whose decoders play whatever a station encodes.
const DEFAULT_PROFILE_LEVEL_ID: [u8; 3] = [100, 0, 51];
const PORTS_PER_SLOT: u16 = 6;
/// Number of consecutive ports that the RTP output uses.
pub const OUTPUT_PORT_COUNT: u16 = PORTS_PER_SLOT * SLOT_COUNT as u16;

/// Returns the offset of a stream's RTP port from the base port. RTCP uses the next port.
pub const fn get_port_offset(slot: Slot, kind: MediaKind) -> u16 {
    PORTS_PER_SLOT * slot.index() as u16 + 2 * kind as u16
}

/// Returns the SDP file for `streams` of `slot`, each with its `profile-level-id` if that is known.
/// `base_address` must leave [`OUTPUT_PORT_COUNT`] ports.
pub fn format_sdp(
    base_address: SocketAddr,
    multicast_ttl: u8,
    slot: Slot,
    streams: impl IntoIterator<Item = (MediaKind, Option<[u8; 3]>)>,
) -> String {
    let ip = base_address.ip();
    // The origin is a unicast address, and a private one is permitted (RFC 8866, section 5.2).
    let (family, origin) = if ip.is_ipv4() {
        ("IP4", "127.0.0.1")
    } else {
        ("IP6", "::1")
    };
    let time_to_live = if ip.is_ipv4() && ip.is_multicast() {
        format!("/{multicast_ttl}")
    } else {
        String::new()
    };
    let mut lines = vec![
        "v=0".to_owned(),
        format!("o=- {slot} 0 IN {family} {origin}"),
        format!("s=Lectern slot {slot}"),
        format!("c=IN {family} {ip}{time_to_live}"),
        "t=0 0".to_owned(),
    ];
    for (kind, profile_level_id) in streams {
        let [profile, constraints, level] = profile_level_id.unwrap_or(DEFAULT_PROFILE_LEVEL_ID);
        let h264_parameters = &*format!(
            "packetization-mode=1;profile-level-id={profile:02x}{constraints:02x}{level:02x}"
        );
        let port = base_address.port() + get_port_offset(slot, kind);
        let payload_type = get_payload_type(kind);
        let (medium, encoding, parameters, content) = match kind {
            MediaKind::Audio => ("audio", "opus/48000/2", "sprop-stereo=1", "main"),
            MediaKind::Video => ("video", "H264/90000", h264_parameters, "speaker"),
            MediaKind::Screen => ("video", "H264/90000", h264_parameters, "slides"),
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
