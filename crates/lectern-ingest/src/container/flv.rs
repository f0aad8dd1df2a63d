//! FLV, the container of RTMP, with the codecs of Enhanced RTMP.

use std::sync::Arc;

use lectern_types::LocalTime;

use super::packet::{Container, Demuxer, Packet, TrackFormat};
use crate::track::Track;

/// The file header and the size field that follows it.
const FILE_HEADER_BYTES: usize = 13;
const TAG_HEADER_BYTES: usize = 11;
const TAG_TRAILER_BYTES: usize = 4;
/// By track.
const TAG_TYPES: [u8; 2] = [8, 9];
const FILE_HEADER_FLAGS: [u8; 2] = [4, 1];

/// Reads the stream of one RTMP publisher.
#[derive(Default)]
pub struct FlvDemuxer {
    buffer: Vec<u8>,
    has_file_header: bool,
    /// The codec and the format of each track.
    formats: [Option<(CodecId, Arc<TrackFormat>)>; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum CodecId {
    /// For sound it includes the rate and the channel count.
    Legacy(u8),
    FourCc([u8; 4]),
}

impl Demuxer for FlvDemuxer {
    fn push_bytes(&mut self, now: LocalTime, bytes: &[u8]) -> Vec<Packet> {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.extend(bytes);
        if !self.has_file_header && buffer.len() >= FILE_HEADER_BYTES {
            buffer.drain(..FILE_HEADER_BYTES);
            self.has_file_header = true;
        }
        let (mut packets, mut rest) = (Vec::new(), buffer.as_slice());
        while let Some((header, body)) = rest.split_first_chunk::<TAG_HEADER_BYTES>()
            && let length = u32::from_be_bytes([0, header[1], header[2], header[3]]) as usize
            && let Some(following) = body.get(length + TAG_TRAILER_BYTES..)
        {
            packets.extend(self.read_tag(now, header, &body[..length]));
            rest = following;
        }
        buffer.drain(..buffer.len() - rest.len());
        self.buffer = buffer;
        packets
    }

    /// A publisher may add a track at any time without declaring it.
    fn lacks_track(&self, _: Track) -> bool {
        false
    }
}

impl FlvDemuxer {
    fn read_tag(
        &mut self,
        now: LocalTime,
        header: &[u8; TAG_HEADER_BYTES],
        payload: &[u8],
    ) -> Option<Packet> {
        let has_tag_type = |&track: &Track| TAG_TYPES[track as usize] == header[0];
        let track = Track::ALL.into_iter().find(has_tag_type)?;
        let (codec, is_configuration) = identify_payload(track, payload)?;
        let current = &mut self.formats[track as usize];
        if is_configuration {
            let format = build_format(track, codec, Some(payload));
            current.take_if(|(_, old_format)| old_format.header != format.header);
            current.get_or_insert((codec, format));
            return None;
        }
        current.take_if(|(old_codec, _)| *old_codec != codec);
        let (_, format) = current.get_or_insert_with(|| (codec, build_format(track, codec, None)));
        let time_ms = u32::from_be_bytes([header[7], header[4], header[5], header[6]]);
        Some(Packet {
            track,
            format: format.clone(),
            first_arrival_time: now,
            arrival_time: now,
            decoding_micros: Some(i64::from(time_ms) * 1000),
            composition_micros: read_composition_ms(track, payload) * 1000,
            is_keyframe: track == Track::Sound || payload[0] & 0x70 == 0x10,
            starts_refresh: false,
            follows_step: false,
            needs_new_decoder: false,
            is_hidden: false,
            is_provisional: false,
            payload: payload.into(),
        })
    }
}

/// Returns the codec of a tag, and whether the tag is its sequence header. Returns `None` for a
/// command, for metadata and for the further tracks of a multitrack stream.
fn identify_payload(track: Track, payload: &[u8]) -> Option<(CodecId, bool)> {
    const ENHANCED_SOUND: u8 = 9;
    const AAC: u8 = 10;
    const COMMAND_FRAME: u8 = 5;
    const H264: u8 = 7;
    const MPEG4: u8 = 9;
    const H265: u8 = 12;
    let (&flags, rest) = payload.split_first()?;
    let is_configuration = *rest.first()? == 0;
    match (track, flags >> 4, flags & 0x0f) {
        (Track::Sound, ENHANCED_SOUND, packet_type) | (Track::Picture, 8.., packet_type) => {
            let codec = CodecId::FourCc(*rest.first_chunk()?);
            (packet_type <= 3).then_some((codec, packet_type == 0))
        }
        (Track::Sound, AAC, _) => Some((CodecId::Legacy(AAC << 4), is_configuration)),
        (Track::Sound, ..) => Some((CodecId::Legacy(flags), false)),
        (Track::Picture, COMMAND_FRAME, _) => None,
        (Track::Picture, _, H265) => Some((CodecId::FourCc(*b"hvc1"), is_configuration)),
        (Track::Picture, _, id @ (H264 | MPEG4)) => Some((CodecId::Legacy(id), is_configuration)),
        (Track::Picture, _, id) => Some((CodecId::Legacy(id), false)),
    }
}

/// Returns the presentation time of a tag minus its decoding time.
fn read_composition_ms(track: Track, payload: &[u8]) -> i64 {
    match (track, payload[0] & 0x8f, &payload[1..]) {
        // H.264, MPEG-4 and H.265, and the coded frames of Enhanced RTMP.
        (Track::Picture, 7 | 9 | 12, &[_, high, middle, low, ..])
        | (Track::Picture, 0x81, &[b'a' | b'h', b'v', b'c', b'1', high, middle, low, ..]) => {
            (i32::from_be_bytes([high, middle, low, 0]) >> 8).into()
        }
        _ => 0,
    }
}

fn build_format(track: Track, codec: CodecId, configuration: Option<&[u8]>) -> Arc<TrackFormat> {
    let mut header = b"FLV\x01".to_vec();
    header.extend([FILE_HEADER_FLAGS[track as usize], 0, 0, 0, 9, 0, 0, 0, 0]);
    header.extend(configuration.map_or(Vec::new(), |payload| write_tag(track, 0, payload)));
    Arc::new(TrackFormat {
        container: Container::Flv,
        header,
        is_framed: track == Track::Picture,
        failure_hint: describe_requirement(codec),
    })
}

/// Names the version of ffmpeg that `codec` needs, unless every version reads it.
fn describe_requirement(codec: CodecId) -> Option<String> {
    let CodecId::FourCc(code) = codec else {
        return None;
    };
    let (name, version) = match &code {
        b"hvc1" => ("H.265", "6.1"),
        b"av01" => ("AV1", "6.1"),
        b"vp09" => ("VP9", "6.1"),
        b"Opus" => ("Opus", "8.0"),
        b"fLaC" => ("FLAC", "8.0"),
        b"ac-3" | b"ec-3" => ("AC-3", "8.0"),
        _ => return None,
    };
    Some(format!(
        "the encoder sends {name}, which ffmpeg reads from RTMP only since version {version}; \
         send H.264 and AAC, or use SRT"
    ))
}

pub(super) fn write_tag(track: Track, time_micros: i64, payload: &[u8]) -> Vec<u8> {
    let mut tag = (payload.len() as u32).to_be_bytes().to_vec();
    tag[0] = TAG_TYPES[track as usize];
    tag.extend(((time_micros / 1000) as u32).rotate_left(8).to_be_bytes());
    tag.extend([0; 3]);
    tag.extend(payload);
    tag.extend((tag.len() as u32).to_be_bytes());
    tag
}
