//! Indexes the frames and events of a file that may be truncated, damaged or still growing.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use lectern_rtp::read_opus_duration;
use lectern_types::{MediaKind, PictureCodec};

use super::{FileContents, MAX_TIME_MS, StoredFrame};
use crate::bitstream::{convert_from_stored_form, read_picture_format};
use crate::checksum::parse_checksum;
use crate::element::{element_id, get_track_number};
use crate::event::parse_events;

/// No frame and no batch of events is larger.
const MAX_ELEMENT_BYTES: u64 = 32 << 20;
const ONE_BYTE_MARKER: u64 = 0x80;
const KEYFRAME_FLAG: u8 = 0x80;

struct Scanner<R> {
    source: BufReader<R>,
    offset: u64,
    data: Vec<u8>,
    /// The end offset of the latest cluster.
    cluster_end: u64,
    cluster_count: u64,
    /// The timestamp of the latest cluster, once it has been read.
    cluster_ms: Option<u64>,
    /// Whether each track's next delta frame has its reference chain.
    has_chain: [bool; MediaKind::ALL.len()],
    /// The codec of each track's first keyframe.
    codecs: [Option<PictureCodec>; MediaKind::ALL.len()],
    /// The part that the next checksum covers.
    part: Part,
    contents: FileContents,
}

/// A run of elements, and the lengths of the contents before it.
#[derive(Default)]
struct Part {
    offset: u64,
    is_info: bool,
    hasher: crc32fast::Hasher,
    frame_counts: [usize; MediaKind::ALL.len()],
    event_count: usize,
}

/// Reads from `offset`, the start of an element outside a cluster, to the end of `source`.
pub(super) fn scan_elements(source: impl Read + Seek, offset: u64) -> io::Result<FileContents> {
    let mut scanner = Scanner {
        source: BufReader::with_capacity(1 << 16, source),
        offset,
        data: Vec::new(),
        cluster_end: 0,
        cluster_count: 0,
        cluster_ms: None,
        has_chain: Default::default(),
        codecs: Default::default(),
        part: Part::default(),
        contents: FileContents::default(),
    };
    scanner.source.seek(SeekFrom::Start(offset))?;
    loop {
        let element_offset = scanner.offset;
        match scanner.read_element() {
            // The summary that follows repeats earlier events.
            Ok(()) if scanner.contents.has_index && scanner.cluster_count > 0 => {
                return Ok(scanner.contents);
            }
            Ok(()) => continue,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {}
            // The damage may have begun inside the preceding frame.
            Err(error) if is_damage(&error) => {
                for frames in &mut scanner.contents.frames {
                    frames.pop_if(|frame| frame.offset + u64::from(frame.length) == element_offset);
                }
            }
            Err(error) => return Err(error),
        }
        match scanner.find_cluster(element_offset + 1) {
            // Nothing follows an incomplete last write.
            Err(error) if is_damage(&error) => return Ok(scanner.contents),
            result => result?,
        }
        scanner.contents.damaged_byte_count += scanner.offset - element_offset;
    }
}

fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData
    )
}

impl<R: Read + Seek> Scanner<R> {
    /// Enters a segment or a cluster, or consumes any other element.
    fn read_element(&mut self) -> io::Result<()> {
        let is_in_cluster = self.offset < self.cluster_end;
        let element_offset = self.offset;
        let (id, id_length) = self.read_variable_integer()?;
        let (size, size_length) = self.read_variable_integer()?;
        if id_length == 4 {
            self.start_part(element_offset);
            self.part.is_info = id == u64::from(element_id::INFO);
        }
        let preceding_checksum = self.part.hasher.clone().finalize();
        for (value, length) in [(id, id_length), (size, size_length)] {
            self.part.hasher.update(&value.to_be_bytes()[8 - length..]);
        }
        let size = size ^ (1 << (7 * size_length));
        let end_offset = self.offset + size;
        let is_valid = match (id as u32, is_in_cluster) {
            (element_id::SEGMENT, false) => return Ok(()),
            (element_id::CLUSTER, _) => {
                (self.cluster_end, self.cluster_ms) = (end_offset, None);
                self.cluster_count += 1;
                return Ok(());
            }
            (element_id::TIMESTAMP | element_id::SIMPLE_BLOCK, true) => {
                end_offset <= self.cluster_end
            }
            (element_id::VOID, _) => true,
            _ => !is_in_cluster && id_length == 4 && self.is_other_element_expected(id),
        };
        if !is_valid || size > MAX_ELEMENT_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.data.resize(size as usize, 0);
        self.source.read_exact(&mut self.data)?;
        self.offset = end_offset;
        self.part.hasher.update(&self.data);
        match id as u32 {
            element_id::VOID => {
                if let Some(checksum) = parse_checksum(&self.data) {
                    self.end_part(checksum == preceding_checksum);
                    return Ok(());
                }
                let events = parse_events(&self.data).filter(|event| event.time_ms <= MAX_TIME_MS);
                self.contents.events.extend(events);
            }
            element_id::TIMESTAMP => {
                let bytes = self.data.iter();
                self.cluster_ms = Some(bytes.fold(0, |value, &byte| value << 8 | u64::from(byte)));
            }
            element_id::SIMPLE_BLOCK => self.index_block().ok_or(io::ErrorKind::InvalidData)?,
            element_id::CUES => self.contents.has_index = true,
            _ => {}
        }
        Ok(())
    }

    fn start_part(&mut self, offset: u64) {
        self.part = Part {
            offset,
            is_info: false,
            hasher: crc32fast::Hasher::new(),
            frame_counts: self.contents.frames.each_ref().map(Vec::len),
            event_count: self.contents.events.len(),
        };
    }

    /// Discards the frames and the events of a part that is not `is_intact`.
    fn end_part(&mut self, is_intact: bool) {
        if !is_intact {
            self.contents.events.truncate(self.part.event_count);
            for (frames, count) in self.contents.frames.iter_mut().zip(self.part.frame_counts) {
                frames.truncate(count);
            }
            self.has_chain = Default::default();
        }
        // The Info of a growing file changes while it is read, so the header parser judges it.
        if !is_intact && !self.part.is_info {
            self.contents.damaged_byte_count += self.offset - self.part.offset;
        }
        self.start_part(self.offset);
    }

    /// Only the Cues follow the first cluster.
    fn is_other_element_expected(&self, id: u64) -> bool {
        self.cluster_count == 0 || id == u64::from(element_id::CUES)
    }

    /// Returns the integer with its length marker, and its length.
    fn read_variable_integer(&mut self) -> io::Result<(u64, usize)> {
        let mut bytes = [0; 8];
        self.source.read_exact(&mut bytes[..1])?;
        let length = bytes[0].leading_zeros() as usize + 1;
        self.source
            .read_exact(bytes.get_mut(1..length).ok_or(io::ErrorKind::InvalidData)?)?;
        self.offset += length as u64;
        Ok((u64::from_be_bytes(bytes) >> (64 - 8 * length), length))
    }

    /// Returns `None` if the block in `self.data` is damaged.
    fn index_block(&mut self) -> Option<()> {
        // `SimpleBlock::try_from` panics on a short block. A recording's track number has one byte.
        let header @ [track, offset_high, offset_low, flags] = *self.data.first_chunk()?;
        let data = &mut self.data;
        data.drain(..header.len());
        let kind = MediaKind::ALL
            .into_iter()
            .find(|&kind| u64::from(track) == ONE_BYTE_MARKER | get_track_number(kind))?;
        let offset_ms = i16::from_be_bytes([offset_high, offset_low]);
        let time_ms = self.cluster_ms?.checked_add_signed(offset_ms.into())?;
        let (is_keyframe, length) = (flags & KEYFRAME_FLAG != 0, data.len());
        let mut picture_size = (0, 0);
        if kind == MediaKind::Audio {
            // Release 0.2.0 recorded any codec as Opus. The other tracks of such a file are valid.
            if read_opus_duration(data).is_none() {
                self.contents.damaged_byte_count += length as u64;
                return Some(());
            }
        } else {
            let codec = convert_from_stored_form(data)?;
            // Earlier releases wrote no checksums. No NAL unit has a zeroed sector's run of zeros.
            if codec == PictureCodec::H264 && data.as_chunks().0.contains(&[0; 128]) {
                return None;
            }
            let track_codec = &mut self.codecs[kind as usize];
            if track_codec.is_some_and(|expected| expected != codec) {
                return None;
            }
            if is_keyframe {
                let format = read_picture_format(data)?;
                *track_codec = Some(codec);
                picture_size = (
                    format.display_width.try_into().ok()?,
                    format.height.try_into().ok()?,
                );
            }
        }
        if time_ms > MAX_TIME_MS {
            return None;
        }
        if self.cluster_count == 1 {
            self.contents.first_cluster_end_ms = time_ms;
        }
        self.has_chain[kind as usize] |= is_keyframe;
        if self.has_chain[kind as usize] {
            self.contents.frames[kind as usize].push(StoredFrame {
                time_ms,
                is_keyframe,
                picture_size,
                kind,
                offset: self.offset - length as u64,
                length: length as u32,
            });
        }
        Some(())
    }

    /// Moves to the first cluster ID at or after `offset`.
    fn find_cluster(&mut self, offset: u64) -> io::Result<()> {
        self.offset = self.source.seek(SeekFrom::Start(offset))?;
        self.has_chain = Default::default();
        let mut window = 0_u32;
        while window != element_id::CLUSTER {
            let mut byte = [0];
            self.source.read_exact(&mut byte)?;
            window = window << 8 | u32::from(byte[0]);
            self.offset += 1;
        }
        self.offset -= size_of_val(&window) as u64;
        self.source.seek_relative(-(size_of_val(&window) as i64))
    }
}
