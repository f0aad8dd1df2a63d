//! Serializes frames as a Matroska segment of unknown size, which needs no finalization.

use std::borrow::Cow;
use std::time::Duration;

use lectern_rtp::get_clock_rate;
use lectern_types::{LocalTime, MediaKind, MediaSet, OutputFrame};
use webm_iterable::errors::TagWriterError;
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Element, SimpleBlock};
use webm_iterable::{WebmWriter, WriteOptions};

use crate::bitstream::{
    OPUS_CHANNEL_COUNT, build_opus_header, convert_to_length_prefixed, read_picture_format,
};

const NANOSECONDS_PER_TICK: u64 = 1_000_000;
const VIDEO_TRACK_TYPE: u64 = 1;
const AUDIO_TRACK_TYPE: u64 = 2;
/// The longest span of one cluster. Block timestamps are signed 16-bit offsets from its start.
const MAX_CLUSTER_MS: u64 = 5000;

/// The serialization state of one file.
pub(crate) struct Muxer {
    writer: WebmWriter<Vec<u8>>,
    tracks: MediaSet,
    start_time: LocalTime,
    /// The lowest unused timestamp of each track.
    next_timestamps_ms: [u64; MediaKind::ALL.len()],
    duration_offset: u64,
}

impl Muxer {
    /// Serializes the header, with one track for each stream that has a keyframe in `frames`.
    pub(crate) fn new(
        title: &str,
        start_time: LocalTime,
        frames: &[OutputFrame],
    ) -> Result<Self, TagWriterError> {
        let mut writer = WebmWriter::new(Vec::new());
        writer.write(&Element::Ebml(Master::Full(vec![
            Element::DocType("matroska".into()),
            Element::DocTypeVersion(4),
            Element::DocTypeReadVersion(2),
        ])))?;
        writer.write_advanced(
            &Element::Segment(Master::Start),
            WriteOptions::is_unknown_sized_element(),
        )?;
        writer.write(&Element::Info(Master::Full(vec![
            Element::TimestampScale(NANOSECONDS_PER_TICK),
            Element::Title(title.into()),
            Element::MuxingApp("Lectern".into()),
            Element::WritingApp(concat!("Lectern ", env!("CARGO_PKG_VERSION")).into()),
            Element::Duration(1.0),
        ])))?;
        let duration_offset = (writer.get_ref().len() - size_of::<f64>()) as u64;

        // Some players show the first video track, and others the one with the default flag.
        let has_screen = frames.iter().any(|frame| frame.kind == MediaKind::Screen);
        let (kinds, entries): (Vec<_>, Vec<_>) =
            [MediaKind::Screen, MediaKind::Video, MediaKind::Audio]
                .into_iter()
                .filter_map(|kind| {
                    let is_default = kind != MediaKind::Video || !has_screen;
                    Some((
                        kind,
                        frames
                            .iter()
                            .filter(|frame| frame.kind == kind)
                            .find_map(|frame| build_track_entry(frame, is_default))?,
                    ))
                })
                .unzip();
        writer.write(&Element::Tracks(Master::Full(entries)))?;
        Ok(Self {
            writer,
            tracks: kinds.into(),
            start_time,
            next_timestamps_ms: Default::default(),
            duration_offset,
        })
    }

    pub(crate) fn has_track(&self, kind: MediaKind) -> bool {
        self.tracks.contains(kind)
    }

    /// Returns the bytes to append to the file for `frames`, which are in order within each stream.
    pub(crate) fn serialize_frames(
        &mut self,
        frames: &[OutputFrame],
    ) -> Result<Vec<u8>, TagWriterError> {
        let mut blocks: Vec<_> = frames
            .iter()
            .map(|frame| self.assign_timestamps(frame))
            .collect();
        blocks.sort_by_key(|block| block.decode_ms);
        for cluster in blocks.chunk_by(|first, second| {
            first.decode_ms / MAX_CLUSTER_MS == second.decode_ms / MAX_CLUSTER_MS
        }) {
            let cluster_ms = cluster[0].decode_ms;
            let mut children = vec![Element::Timestamp(cluster_ms)];
            children.extend(cluster.iter().map(|block| build_block(block, cluster_ms)));
            self.writer
                .write(&Element::Cluster(Master::Full(children)))?;
        }
        Ok(std::mem::take(self.writer.get_mut()))
    }

    /// Returns the file offset and the current value of the header's duration field.
    pub(crate) fn get_duration_field(&self) -> (u64, [u8; 8]) {
        let duration_ms = self.next_timestamps_ms.into_iter().fold(1, u64::max);
        (self.duration_offset, (duration_ms as f64).to_be_bytes())
    }

    fn assign_timestamps<'a>(&mut self, frame: &'a OutputFrame) -> TimedFrame<'a> {
        let offset_ms =
            (frame.capture_time - self.start_time + Duration::from_micros(500)).as_millis() as u64;
        let next_timestamp_ms = &mut self.next_timestamps_ms[frame.kind as usize];
        let decode_ms = offset_ms.max(*next_timestamp_ms);
        *next_timestamp_ms = decode_ms + 1;
        // A reference chain from before the start of the file is presented at 1 ms per frame.
        let presentation_ms = if offset_ms == 0 { decode_ms } else { offset_ms };
        TimedFrame {
            frame,
            decode_ms,
            presentation_ms,
        }
    }
}

/// A frame on the file's timeline. The two timestamps differ for a B-frame.
struct TimedFrame<'a> {
    frame: &'a OutputFrame,
    decode_ms: u64,
    presentation_ms: u64,
}

fn get_track_number(kind: MediaKind) -> u64 {
    kind as u64 + 1
}

fn build_track_entry(frame: &OutputFrame, is_default: bool) -> Option<Element> {
    let mut children = vec![
        Element::TrackNumber(get_track_number(frame.kind)),
        Element::TrackUID(get_track_number(frame.kind)),
        Element::FlagDefault(is_default.into()),
        Element::Name(frame.kind.as_str().into()),
        Element::Language("und".into()),
    ];
    children.extend(if frame.kind == MediaKind::Audio {
        [
            Element::TrackType(AUDIO_TRACK_TYPE),
            Element::CodecID("A_OPUS".into()),
            Element::CodecPrivate(build_opus_header()),
            Element::Audio(Master::Full(vec![
                Element::SamplingFrequency(get_clock_rate(frame.kind).into()),
                Element::Channels(OPUS_CHANNEL_COUNT.into()),
            ])),
        ]
    } else {
        let format = read_picture_format(&frame.data)?;
        [
            Element::TrackType(VIDEO_TRACK_TYPE),
            Element::CodecID("V_MPEG4/ISO/AVC".into()),
            Element::CodecPrivate(format.decoder_configuration),
            Element::Video(Master::Full(vec![
                Element::PixelWidth(format.width.into()),
                Element::PixelHeight(format.height.into()),
            ])),
        ]
    });
    Some(Element::TrackEntry(Master::Full(children)))
}

fn build_block(block: &TimedFrame<'_>, cluster_ms: u64) -> Element {
    let frame = block.frame;
    let offset_ms = block.presentation_ms.wrapping_sub(cluster_ms) as i16;
    let data = match frame.kind {
        MediaKind::Audio => Cow::from(&*frame.data),
        MediaKind::Video | MediaKind::Screen => convert_to_length_prefixed(&frame.data).into(),
    };
    let is_keyframe = frame.reference_distance == 0;
    SimpleBlock::new_uncheked(
        &data,
        get_track_number(frame.kind),
        offset_ms,
        false,
        None,
        false,
        is_keyframe,
    )
    .into()
}
