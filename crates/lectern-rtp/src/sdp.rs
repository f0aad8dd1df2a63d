//! The port layout of the RTP output and its session description.

use std::net::SocketAddr;

use lectern_picture::av1::read_sequence_header;
use lectern_picture::h264::read_profile_level_id;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{MediaKind, OutputFrame, PictureCodec, Slot};

use crate::{AV1_PAYLOAD_TYPE, get_payload_type};

/// High profile at level 5.1, whose decoders play whatever a station encodes.
const DEFAULT_PROFILE_LEVEL_ID: [u8; 3] = [100, 0, 51];
/// Main profile at level 5.1, main tier.
const DEFAULT_AV1_PARAMETERS: [u8; 3] = [0, 13, 0];
const PORTS_PER_SLOT: u16 = 6;
/// Number of consecutive ports that the RTP output uses.
pub const OUTPUT_PORT_COUNT: u16 = PORTS_PER_SLOT * SLOT_COUNT as u16;

/// Returns the offset of a stream's RTP port from the base port. RTCP uses the next port.
pub const fn get_port_offset(slot: Slot, kind: MediaKind) -> u16 {
    PORTS_PER_SLOT * slot.index() as u16 + 2 * kind as u16
}

/// What the newest keyframe of a stream says about its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamFormat {
    /// The `profile-level-id` (RFC 6184, section 8.1).
    H264([u8; 3]),
    /// The `profile`, the `level-idx` and the `tier`.
    Av1([u8; 3]),
}

impl StreamFormat {
    pub(crate) fn from_keyframe(keyframe: &OutputFrame) -> Option<Self> {
        match keyframe.codec {
            PictureCodec::H264 => read_profile_level_id(&keyframe.data).map(Self::H264),
            PictureCodec::Av1 => read_sequence_header(&keyframe.data)
                .map(|header| Self::Av1([header.profile, header.level_index, header.tier])),
        }
    }
}

/// Returns the SDP file for `streams` of `slot`, each with its format if that is known. With
/// `has_av1`, pictures have a payload type for each codec, and the current one is preferred.
/// `base_address` must leave [`OUTPUT_PORT_COUNT`] ports.
pub fn format_sdp(
    base_address: SocketAddr,
    multicast_ttl: u8,
    slot: Slot,
    has_av1: bool,
    streams: impl IntoIterator<Item = (MediaKind, Option<StreamFormat>)>,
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
    for (kind, format) in streams {
        let port = base_address.port() + get_port_offset(slot, kind);
        let (medium, content) = match kind {
            MediaKind::Audio => ("audio", "main"),
            MediaKind::Video => ("video", "speaker"),
            MediaKind::Screen => ("video", "slides"),
        };
        let payloads = list_payloads(kind, format, has_av1);
        let payload_types: Vec<_> = payloads
            .iter()
            .map(|payload| payload.0.to_string())
            .collect();
        lines.push(format!(
            "m={medium} {port} RTP/AVP {}",
            payload_types.join(" ")
        ));
        for (payload_type, encoding, parameters) in payloads {
            lines.push(format!("a=rtpmap:{payload_type} {encoding}"));
            lines.push(format!("a=fmtp:{payload_type} {parameters}"));
        }
        lines.push(format!("a=content:{content}"));
    }
    lines.join("\r\n") + "\r\n"
}

/// Lists the payload types of a stream with their encodings and format parameters. The current
/// codec is first, because ffmpeg ignores the others.
fn list_payloads(
    kind: MediaKind,
    format: Option<StreamFormat>,
    has_av1: bool,
) -> Vec<(u8, &'static str, String)> {
    if kind == MediaKind::Audio {
        return vec![(
            get_payload_type(kind),
            "opus/48000/2",
            "sprop-stereo=1".into(),
        )];
    }
    let [profile, constraints, level] = match format {
        Some(StreamFormat::H264(profile_level_id)) => profile_level_id,
        _ => DEFAULT_PROFILE_LEVEL_ID,
    };
    let parameters =
        format!("packetization-mode=1;profile-level-id={profile:02x}{constraints:02x}{level:02x}");
    let mut payloads = vec![(get_payload_type(kind), "H264/90000", parameters)];
    if has_av1 {
        let (index, [profile, level_index, tier]) = match format {
            Some(StreamFormat::Av1(parameters)) => (0, parameters),
            _ => (1, DEFAULT_AV1_PARAMETERS),
        };
        let parameters = format!("profile={profile};level-idx={level_index};tier={tier}");
        payloads.insert(index, (AV1_PAYLOAD_TYPE, "AV1/90000", parameters));
    }
    payloads
}
