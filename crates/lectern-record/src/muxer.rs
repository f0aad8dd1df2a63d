//! Lays out a Matroska file that is valid after every append, and indexed once it is finished.
//!
//! The segment has space for a SeekHead, then Info, Tracks, and clusters alternating with events.
//! A checksum follows Info and each cluster and batch of events.
//! Finishing appends Cues and a summary, and only then writes the SeekHead and the segment's size.

use std::io;
use std::time::SystemTime;

use lectern_rtp::{get_clock_rate, read_opus_duration};
use lectern_types::{MediaKind, MediaSet};
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Element};

use crate::checksum::serialize_checksum;
use crate::element::{
    Block, SegmentInfo, build_cue_point, build_info, build_seek_head, build_simple_block,
    build_track_entry, element_id, serialize_ebml_header, serialize_element,
};
use crate::event::{RecordedEvent, build_event_element};

/// The longest span of one cluster. Block timestamps are signed 16-bit offsets from its start.
const MAX_CLUSTER_MS: u64 = 5000;
/// How far a late block may precede the timestamp of its cluster.
const MAX_NEGATIVE_OFFSET_MS: u64 = 30_000;
/// Audio gets a cue point after this time without one, such as while the camera is off.
const AUDIO_CUE_INTERVAL_MS: u64 = 7000;
/// The space for the SeekHead, which is also the segment position of Info.
const SEEK_HEAD_BYTES: usize = 96;
/// The marker of an eight-byte element size, and the value that means an unknown size.
const SIZE_MARKER: u64 = 1 << 56;
const UNKNOWN_SIZE: u64 = SIZE_MARKER - 1;

/// The serialization state of one file.
#[derive(Default)]
pub(crate) struct Muxer {
    tracks: MediaSet,
    /// The lowest unused decoding timestamp of each track.
    next_timestamps_ms: [u64; MediaKind::ALL.len()],
    /// The timestamp of each track's last frame that had to be delayed at the start of the file.
    lead_in_ends_ms: [u64; MediaKind::ALL.len()],
    cluster_ms: u64,
    duration_ms: u64,
    duration_offset: u64,
    /// The Info element up to the value of the duration.
    info_prefix: Vec<u8>,
    tracks_position: u64,
    /// The length of the segment's data.
    end_position: u64,
    /// The time, the track and the cluster position of each cue point.
    cue_points: Vec<(u64, MediaKind, u64)>,
    summary: Vec<RecordedEvent>,
}

impl Muxer {
    /// Returns a muxer and the header, with one track for each stream with a keyframe in `blocks`.
    pub(crate) fn new(info: &SegmentInfo, blocks: &[Block<'_>]) -> io::Result<(Self, Vec<u8>)> {
        // Some players show the first video track, and others the one with the default flag.
        let has_screen = blocks.iter().any(|block| block.kind == MediaKind::Screen);
        let (kinds, entries): (Vec<_>, Vec<_>) =
            [MediaKind::Screen, MediaKind::Video, MediaKind::Audio]
                .into_iter()
                .filter_map(|kind| {
                    let is_default = kind != MediaKind::Video || !has_screen;
                    let entry = blocks
                        .iter()
                        .filter(|block| block.kind == kind)
                        .find_map(|block| build_track_entry(block, is_default))?;
                    Some((kind, entry))
                })
                .unzip();
        let mut muxer = Self {
            tracks: kinds.into(),
            end_position: SEEK_HEAD_BYTES as u64,
            ..Self::default()
        };
        let mut bytes = serialize_unfinished_prefix()?;
        let info = build_info(info);
        muxer.info_prefix = serialize_element(&info)?;
        muxer
            .info_prefix
            .truncate(muxer.info_prefix.len() - size_of::<f64>());
        muxer.duration_offset = (bytes.len() + muxer.info_prefix.len()) as u64;
        muxer.append_element(&info, &mut bytes)?;
        muxer.tracks_position = muxer.end_position;
        muxer.append_element(&Element::Tracks(Master::Full(entries)), &mut bytes)?;
        Ok((muxer, bytes))
    }

    pub(crate) fn has_track(&self, kind: MediaKind) -> bool {
        self.tracks.contains(kind)
    }

    /// Appends to `bytes` the `blocks`, which are in decoding order within each track, and `events`.
    pub(crate) fn serialize_batch(
        &mut self,
        blocks: &[Block<'_>],
        events: &[RecordedEvent],
        bytes: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut blocks: Vec<_> = blocks
            .iter()
            .map(|&block| self.assign_timestamps(block))
            .collect();
        blocks.sort_by_key(|(decode_ms, _)| *decode_ms);
        for cluster in
            blocks.chunk_by(|first, second| first.0 / MAX_CLUSTER_MS == second.0 / MAX_CLUSTER_MS)
        {
            let first_ms = cluster[0].0;
            self.cluster_ms = self
                .cluster_ms
                .clamp(first_ms, first_ms + MAX_NEGATIVE_OFFSET_MS);
            let mut children = vec![Element::Timestamp(self.cluster_ms)];
            for (_, block) in cluster {
                children.push(build_simple_block(block, self.cluster_ms));
                self.add_cue_point(block);
            }
            self.append_element(&Element::Cluster(Master::Full(children)), bytes)?;
        }
        if !events.is_empty() {
            self.append_element(&build_event_element(events)?, bytes)?;
            let summary_events = events.iter().filter(|event| event.change.is_in_summary());
            self.summary.extend(summary_events.cloned());
        }
        Ok(())
    }

    /// Returns the file offset and the current value of the header's duration field, with its checksum.
    pub(crate) fn get_duration_field(&self) -> (u64, Vec<u8>) {
        let duration = (self.duration_ms.max(1) as f64).to_be_bytes();
        let checksum = serialize_checksum(&[&self.info_prefix[..], &duration].concat());
        (self.duration_offset, [&duration[..], &checksum].concat())
    }

    /// Returns the bytes that finish the file: those to append, and those that replace its start.
    pub(crate) fn serialize_index(&mut self) -> io::Result<(Vec<u8>, Vec<u8>)> {
        self.cue_points.sort_unstable();
        let cue_points = self.cue_points.iter();
        let cue_points =
            cue_points.map(|&(time_ms, kind, position)| build_cue_point(time_ms, kind, position));
        let mut trailer = serialize_element(&Element::Cues(Master::Full(cue_points.collect())))?;
        trailer.extend(serialize_element(&build_event_element(&self.summary)?)?);
        trailer.extend(serialize_checksum(&trailer));
        let seek_head = serialize_element(&build_seek_head([
            (element_id::INFO, SEEK_HEAD_BYTES as u64),
            (element_id::TRACKS, self.tracks_position),
            (element_id::CUES, self.end_position),
        ]))?;
        let prefix = serialize_prefix(self.end_position + trailer.len() as u64, &seek_head)?;
        Ok((trailer, prefix))
    }

    fn append_element(&mut self, element: &Element, bytes: &mut Vec<u8>) -> io::Result<()> {
        let mut element_bytes = serialize_element(element)?;
        element_bytes.extend(serialize_checksum(&element_bytes));
        self.end_position += element_bytes.len() as u64;
        bytes.extend(element_bytes);
        Ok(())
    }

    /// Returns the decoding timestamp, which differs from the presentation time for a B-frame.
    fn assign_timestamps<'a>(&mut self, mut block: Block<'a>) -> (u64, Block<'a>) {
        let next_timestamp_ms = &mut self.next_timestamps_ms[block.kind as usize];
        let decode_ms = block.time_ms.max(*next_timestamp_ms);
        *next_timestamp_ms = decode_ms + 1;
        // A reference chain from before the start of the file is presented at 1 ms per frame.
        let lead_in_end_ms = &mut self.lead_in_ends_ms[block.kind as usize];
        if block.time_ms <= *lead_in_end_ms {
            (block.time_ms, *lead_in_end_ms) = (decode_ms, decode_ms);
        }
        let audio_ticks = (block.kind == MediaKind::Audio).then(|| read_opus_duration(block.data));
        let block_ms = audio_ticks.flatten().map_or(1, |ticks| {
            u64::from(1000 * ticks / get_clock_rate(block.kind))
        });
        self.duration_ms = self.duration_ms.max(decode_ms + block_ms);
        (decode_ms, block)
    }

    fn add_cue_point(&mut self, block: &Block<'_>) {
        let is_seek_target = match block.kind {
            MediaKind::Audio => match self.cue_points.last() {
                Some(&(time_ms, ..)) => block.time_ms >= time_ms + AUDIO_CUE_INTERVAL_MS,
                None => self.tracks.iter().eq([MediaKind::Audio]),
            },
            MediaKind::Video | MediaKind::Screen => block.is_keyframe,
        };
        if is_seek_target {
            self.cue_points
                .push((block.time_ms, block.kind, self.end_position));
        }
    }
}

/// Returns the start of a file that has no index.
pub(crate) fn serialize_unfinished_prefix() -> io::Result<Vec<u8>> {
    serialize_prefix(UNKNOWN_SIZE, &[])
}

/// Returns the bytes before Info. They are within one disk sector, which is replaced atomically.
fn serialize_prefix(segment_size: u64, seek_head: &[u8]) -> io::Result<Vec<u8>> {
    const VOID_HEADER_BYTES: usize = 2;
    let mut bytes = serialize_ebml_header()?;
    bytes.extend(element_id::SEGMENT.to_be_bytes());
    bytes.extend((SIZE_MARKER | segment_size).to_be_bytes());
    bytes.extend(seek_head);
    let padding = vec![0; SEEK_HEAD_BYTES - seek_head.len() - VOID_HEADER_BYTES];
    bytes.extend(serialize_element(&Element::Void(padding))?);
    Ok(bytes)
}

/// Returns a Matroska file of `blocks`, which are in decoding order and start with a keyframe.
pub fn serialize_clip(blocks: &[Block<'_>]) -> io::Result<Vec<u8>> {
    let info = SegmentInfo {
        speaker_name: "clip".into(),
        turn_id: 0,
        file_id: 0,
        start_time: SystemTime::UNIX_EPOCH,
    };
    let (mut muxer, mut bytes) = Muxer::new(&info, blocks)?;
    muxer.serialize_batch(blocks, &[], &mut bytes)?;
    Ok(bytes)
}
