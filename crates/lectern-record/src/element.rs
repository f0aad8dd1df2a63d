//! Builds and serializes the Matroska elements of RFC 9559 that a recording has.

use std::borrow::Cow;
use std::io;
use std::time::{Duration, SystemTime};

use lectern_rtp::get_clock_rate;
use lectern_types::MediaKind;
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Element, SimpleBlock};
use webm_iterable::{WebmWriter, WriteOptions};

use crate::bitstream::{
    OPUS_CHANNEL_COUNT, build_opus_header, convert_to_stored_form, read_picture_format,
};

/// The IDs of the elements that are located by their bytes.
pub(crate) mod element_id {
    pub const SEGMENT: u32 = 0x1853_8067;
    pub const INFO: u32 = 0x1549_a966;
    pub const TRACKS: u32 = 0x1654_ae6b;
    pub const CLUSTER: u32 = 0x1f43_b675;
    pub const CUES: u32 = 0x1c53_bb6b;
    pub const TIMESTAMP: u32 = 0xe7;
    pub const SIMPLE_BLOCK: u32 = 0xa3;
    pub const VOID: u32 = 0xec;
}

pub(crate) const MUXING_APP: &str = "Lectern";
/// The origin of `DateUTC`, 2001-01-01, as a Unix time.
pub(crate) const DATE_ORIGIN: Duration = Duration::from_secs(978_307_200);
const NANOSECONDS_PER_TICK: u64 = 1_000_000;
/// The time that an Opus decoder needs to converge after a seek (RFC 7845, section 4.6).
const OPUS_SEEK_PREROLL_NS: u64 = 80_000_000;
const VIDEO_TRACK_TYPE: u64 = 1;
const AUDIO_TRACK_TYPE: u64 = 2;

/// One Opus packet or encoded picture on the timeline of a file.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    /// The track.
    pub kind: MediaKind,
    /// The presentation time.
    pub time_ms: u64,
    /// Whether it depends on no other block.
    pub is_keyframe: bool,
    /// The packet or the picture.
    pub data: &'a [u8],
}

/// What identifies a file.
#[derive(Clone)]
pub(crate) struct SegmentInfo {
    pub speaker_name: String,
    /// Equal in all files of a turn.
    pub turn_id: u64,
    /// Random, so that only the copies of a file share it.
    pub file_id: u64,
    pub start_time: SystemTime,
}

pub(crate) fn serialize_ebml_header() -> io::Result<Vec<u8>> {
    let mut writer = WebmWriter::new(Vec::new());
    let header = Element::Ebml(Master::Full(vec![
        Element::DocType("matroska".into()),
        Element::DocTypeVersion(4),
        Element::DocTypeReadVersion(2),
    ]));
    writer.write(&header).map_err(io::Error::other)?;
    Ok(std::mem::take(writer.get_mut()))
}

/// Serializes one child of the segment.
pub(crate) fn serialize_element(element: &Element) -> io::Result<Vec<u8>> {
    // The writer accepts an element only inside its parent, whose header is then removed.
    const SEGMENT_HEADER_BYTES: usize = 12;
    let mut writer = WebmWriter::new(Vec::new());
    let options = WriteOptions::is_unknown_sized_element();
    writer
        .write_advanced(&Element::Segment(Master::Start), options)
        .and_then(|()| writer.write(element))
        .map_err(io::Error::other)?;
    Ok(writer.get_mut().split_off(SEGMENT_HEADER_BYTES))
}

/// Returns the Info element. Its last bytes are the value of the duration.
pub(crate) fn build_info(info: &SegmentInfo) -> Element {
    let unix_time = info
        .start_time
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default();
    let unix_ns = i64::try_from(unix_time.as_nanos()).unwrap_or(i64::MAX);
    let date_ns = unix_ns - DATE_ORIGIN.as_nanos() as i64;
    Element::Info(Master::Full(vec![
        Element::SegmentUID([info.turn_id.to_be_bytes(), info.file_id.to_be_bytes()].concat()),
        Element::TimestampScale(NANOSECONDS_PER_TICK),
        Element::DateUTC(date_ns),
        Element::Title(info.speaker_name.clone()),
        Element::MuxingApp(MUXING_APP.into()),
        Element::WritingApp(format!("{MUXING_APP} {}", env!("CARGO_PKG_VERSION"))),
        Element::Duration(1.0),
    ]))
}

/// Returns a SeekHead for pairs of an element ID and a segment position.
pub(crate) fn build_seek_head(positions: [(u32, u64); 3]) -> Element {
    let entries = positions.map(|(id, position)| {
        Element::Seek(Master::Full(vec![
            Element::SeekID(id.to_be_bytes().into()),
            Element::SeekPosition(position),
        ]))
    });
    Element::SeekHead(Master::Full(entries.into()))
}

pub(crate) fn build_cue_point(time_ms: u64, kind: MediaKind, cluster_position: u64) -> Element {
    Element::CuePoint(Master::Full(vec![
        Element::CueTime(time_ms),
        Element::CueTrackPositions(Master::Full(vec![
            Element::CueTrack(get_track_number(kind)),
            Element::CueClusterPosition(cluster_position),
        ])),
    ]))
}

pub(crate) fn get_track_number(kind: MediaKind) -> u64 {
    kind as u64 + 1
}

/// Returns the entry of the track of `block`, or `None` if it is a picture without a format.
pub(crate) fn build_track_entry(block: &Block<'_>, is_default: bool) -> Option<Element> {
    let mut children = vec![
        Element::TrackNumber(get_track_number(block.kind)),
        Element::TrackUID(get_track_number(block.kind)),
        Element::FlagDefault(is_default.into()),
        Element::FlagLacing(0),
        Element::Name(block.kind.as_str().into()),
        Element::Language("und".into()),
    ];
    if block.kind == MediaKind::Audio {
        children.extend([
            Element::TrackType(AUDIO_TRACK_TYPE),
            Element::CodecID("A_OPUS".into()),
            Element::CodecPrivate(build_opus_header()),
            Element::CodecDelay(0), // Equal to the pre-skip
            Element::SeekPreRoll(OPUS_SEEK_PREROLL_NS),
            Element::Audio(Master::Full(vec![
                Element::SamplingFrequency(get_clock_rate(block.kind).into()),
                Element::Channels(OPUS_CHANNEL_COUNT.into()),
            ])),
        ]);
    } else {
        let format = read_picture_format(block.data)?;
        let mut sizes = vec![
            Element::PixelWidth(format.width.into()),
            Element::PixelHeight(format.height.into()),
        ];
        if format.display_width != format.width {
            sizes.push(Element::DisplayWidth(format.display_width.into()));
            sizes.push(Element::DisplayHeight(format.height.into()));
        }
        children.extend([
            Element::TrackType(VIDEO_TRACK_TYPE),
            Element::CodecID(format.codec_id.into()),
            Element::CodecPrivate(format.decoder_configuration),
            Element::Video(Master::Full(sizes)),
        ]);
    }
    Some(Element::TrackEntry(Master::Full(children)))
}

pub(crate) fn build_simple_block(block: &Block<'_>, cluster_ms: u64) -> Element {
    let offset_ms = block.time_ms.wrapping_sub(cluster_ms) as i16;
    let data = match block.kind {
        MediaKind::Audio => Cow::from(block.data),
        MediaKind::Video | MediaKind::Screen => convert_to_stored_form(block.data).into(),
    };
    let track_number = get_track_number(block.kind);
    SimpleBlock::new_uncheked(
        &data,
        track_number,
        offset_ms,
        false,
        None,
        false,
        block.is_keyframe,
    )
    .into()
}
