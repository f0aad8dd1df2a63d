//! Makes ffmpeg decode each picture of a transport stream as soon as its last packet arrives.
//!
//! A video PES packet has no length, so ffmpeg's demuxer holds it until the next one starts, and
//! its parser then holds the picture until the one after that. A muxer pads the last transport
//! packet of a picture, which reveals its end two frame intervals sooner. There, the next picture's
//! access unit delimiter is inserted in a PES packet of its own, which releases both.

use std::collections::VecDeque;

const PACKET_BYTES: usize = 188;
const SYNC_BYTE: u8 = 0x47;
const H264_DELIMITER: &[u8] = &[0, 0, 0, 1, 0x09, 0xf0];
const H265_DELIMITER: &[u8] = &[0, 0, 0, 1, 0x46, 0x01, 0x50];
/// Pictures that must have padding only at their end before it is relied on.
const MIN_PICTURE_COUNT: u32 = 4;
/// 100 ms at 90 kHz.
const MAX_INTERVAL_TICKS: u64 = 9000;
const TIMESTAMP_MASK: u64 = (1 << 33) - 1;

/// Returns whether `datagram` has a sync byte at the start of each whole transport packet.
pub(crate) fn is_transport_stream(datagram: &[u8]) -> bool {
    let packets = datagram.as_chunks::<PACKET_BYTES>().0;
    !packets.is_empty() && packets.iter().all(|packet| packet[0] == SYNC_BYTE)
}

/// Copies a transport stream, and inserts a delimiter after each H.264 or H.265 picture.
///
/// A stream that reorders pictures, lacks delimiters or pads within a picture is copied unchanged.
#[derive(Default)]
pub struct FrameFlusher {
    partial_packet: Vec<u8>,
    video: Option<VideoStream>,
}

struct VideoStream {
    packet_id: u16,
    is_suitable: bool,
    picture_count: u32,
    /// The newest picture, unless its end has been seen.
    open_picture: Option<PictureStart>,
    timestamp: u64,
    /// The last two differences of timestamps.
    intervals: [u64; 2],
    continuity_counter: u8,
}

#[derive(Clone, Copy)]
struct PictureStart {
    stream_id: u8,
    timestamp: u64,
    delimiter: &'static [u8],
}

impl FrameFlusher {
    /// Appends the whole transport packets that `bytes` completes to `output`.
    pub fn relay_bytes(&mut self, bytes: &[u8], output: &mut VecDeque<u8>) {
        let mut data = std::mem::take(&mut self.partial_packet);
        data.extend(bytes);
        let mut rest = data.as_slice();
        while let Some((packet, following)) = rest.split_first_chunk::<PACKET_BYTES>() {
            if packet[0] != SYNC_BYTE {
                rest = &rest[1..];
                continue;
            }
            output.extend(packet);
            output.extend(self.inspect_packet(packet).unwrap_or_default());
            rest = following;
        }
        self.partial_packet = rest.to_vec();
    }

    /// Returns the packets to insert after `packet`.
    fn inspect_packet(&mut self, packet: &[u8; PACKET_BYTES]) -> Option<Vec<u8>> {
        let packet_id = u16::from_be_bytes([packet[1] & 0x1f, packet[2]]);
        let is_start = packet[1] & 0x40 != 0;
        let (adaptation_field, payload) = match packet[3] & 0x30 {
            0x10 => (None, &packet[4..]),
            0x30 => {
                let (field, payload) = packet[5..].split_at_checked(packet[4].into())?;
                (Some(field), payload)
            }
            _ => return None,
        };
        let start = is_start.then(|| parse_picture_start(payload)).flatten();
        if self.video.is_none() {
            self.video = Some(VideoStream {
                packet_id,
                is_suitable: true,
                picture_count: 0,
                open_picture: None,
                timestamp: start?.timestamp,
                intervals: [0; 2],
                continuity_counter: 0,
            });
        }
        let video = self
            .video
            .as_mut()
            .filter(|video| video.packet_id == packet_id)?;
        let counter = packet[3] & 0x0f;
        let is_continuous = counter == (video.continuity_counter + 1) & 0x0f;
        video.continuity_counter = counter;
        if is_start {
            video.start_picture(start);
        } else if video.open_picture.is_none() && is_continuous && video.picture_count > 0 {
            video.is_suitable = false;
        } else if !is_continuous {
            // The lost packets may include the start of this picture.
            (video.open_picture, video.picture_count) = (None, 0);
        }
        let picture = video
            .open_picture
            .take_if(|_| adaptation_field.is_some_and(has_padding))?;
        (video.is_suitable && video.picture_count > MIN_PICTURE_COUNT).then(|| {
            // ffmpeg outputs one PES packet per transport packet, so an empty one ends the picture's.
            [
                video.build_packet(&[0]),
                video.build_packet(&video.build_delimiter(picture)),
            ]
            .concat()
        })
    }
}

impl VideoStream {
    fn start_picture(&mut self, start: Option<PictureStart>) {
        self.open_picture = start;
        let Some(start) = start else {
            self.picture_count = 0;
            return;
        };
        let interval = start.timestamp.wrapping_sub(self.timestamp) & TIMESTAMP_MASK;
        self.intervals = [interval, self.intervals[0]];
        self.timestamp = start.timestamp;
        self.picture_count = self.picture_count.saturating_add(1);
    }

    /// ffmpeg gives the next picture this PES packet's timestamp, so that has to be predicted.
    fn build_delimiter(&self, picture: PictureStart) -> Vec<u8> {
        let interval = self
            .intervals
            .into_iter()
            .fold(MAX_INTERVAL_TICKS, u64::min);
        let timestamp = (picture.timestamp + interval) & TIMESTAMP_MASK;
        let length = 8 + picture.delimiter.len() as u8;
        let mut payload = vec![0, 0, 1, picture.stream_id, 0, length, 0x80, 0x80, 5];
        payload.push(0x21 | (timestamp >> 29) as u8);
        for shift in [15, 0] {
            payload.extend(((timestamp >> shift << 1) as u16 | 1).to_be_bytes());
        }
        payload.extend(picture.delimiter);
        payload
    }

    /// Returns a transport packet that starts a PES packet with `payload`.
    fn build_packet(&self, payload: &[u8]) -> Vec<u8> {
        let [id_high, id_low] = self.packet_id.to_be_bytes();
        let field_length = (PACKET_BYTES - 5 - payload.len()) as u8;
        // The discontinuity flag lets the packet repeat the counter, so that later packets keep theirs.
        let control = 0x30 | self.continuity_counter;
        let mut packet = vec![
            SYNC_BYTE,
            0x40 | id_high,
            id_low,
            control,
            field_length,
            0x80,
        ];
        packet.resize(PACKET_BYTES - payload.len(), 0xff);
        packet.extend(payload);
        packet
    }
}

/// Parses a video PES header that has only a presentation timestamp and precedes a delimiter.
fn parse_picture_start(payload: &[u8]) -> Option<PictureStart> {
    let &[
        0,
        0,
        1,
        stream_id @ 0xe0..=0xef,
        _,
        _,
        _,
        0x80..=0xbf,
        length,
        ref rest @ ..,
    ] = payload
    else {
        return None;
    };
    let (fields, data) = rest.split_at_checked(length.into())?;
    let [top, middle_high, middle_low, high, low] = fields.first_chunk()?.map(u64::from);
    let timestamp =
        (top & 0x0e) << 29 | middle_high << 22 | middle_low >> 1 << 15 | high << 7 | low >> 1;
    let delimiter = [H264_DELIMITER, H265_DELIMITER]
        .into_iter()
        .find(|delimiter| data.starts_with(&delimiter[..5]))?;
    Some(PictureStart {
        stream_id,
        timestamp,
        delimiter,
    })
}

/// Returns whether an adaptation field is longer than its flags and its clock reference require.
fn has_padding(field: &[u8]) -> bool {
    match field.first() {
        None | Some(0) => true,
        Some(flags) if flags & 0x0f != 0 => false,
        Some(flags) => field.len() > 1 + 6 * usize::from(flags & 0x10 != 0),
    }
}
