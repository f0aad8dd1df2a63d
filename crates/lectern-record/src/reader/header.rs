//! Reads the elements before the first cluster.

use std::io::{self, Read};
use std::time::{Duration, SystemTime};

use webm_iterable::WebmIterator;
use webm_iterable::matroska_spec::{Master, MatroskaSpec as Element};

use crate::checksum::parse_checksum;
use crate::element::{DATE_ORIGIN, MUXING_APP, element_id, serialize_ebml_header};
use crate::event::EVENT_SIGNATURE;

const MAX_HEADER_BYTES: usize = 1 << 16;
/// A recording has events within this many bytes after a damaged header.
const MAX_EVENT_OFFSET: u64 = 4 << 20;

#[derive(Default)]
pub(crate) struct Header {
    pub speaker_name: String,
    pub duration_ms: u64,
    /// Missing in a file of 0.2.0.
    pub turn_id: Option<u64>,
    /// Missing in a file of 0.2.0.
    pub file_id: Option<u64>,
    /// Missing in a file of 0.2.0.
    pub start_time: Option<SystemTime>,
    /// The file offset of the Cues of a finished file.
    pub cues_offset: Option<u64>,
    /// Whether Info differs from its checksum, as it may while the file is being written.
    pub is_damaged: bool,
    /// Whether none of the header is readable, in a file whose events show that it is a recording.
    pub is_lost: bool,
}

/// Returns an error of the kind `InvalidData` unless `source` starts like a recording.
pub(crate) fn read_header(source: impl Read) -> io::Result<Header> {
    let (mut source, mut bytes) = (source.take(MAX_HEADER_BYTES as u64), Vec::new());
    source.read_to_end(&mut bytes)?;
    if let Some(header) = parse_header(&bytes) {
        return Ok(header);
    }
    source.set_limit(MAX_EVENT_OFFSET);
    source.read_to_end(&mut bytes)?;
    if memchr::memmem::find(&bytes, EVENT_SIGNATURE).is_none() {
        let message = "it is not a recording of Lectern, or its header is damaged";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(Header {
        speaker_name: "unknown".into(),
        is_lost: true,
        ..Header::default()
    })
}

fn parse_header(bytes: &[u8]) -> Option<Header> {
    // The iterator allocates whatever size an element claims, and only the segment may be large.
    bytes
        .strip_prefix(&serialize_ebml_header().ok()?[..])?
        .strip_prefix(&element_id::SEGMENT.to_be_bytes())?;
    let mut iterator = WebmIterator::new(bytes, &[]);
    iterator.set_max_allowable_tag_size(None);
    let mut header = Header::default();
    let (mut is_recording, mut is_cues_entry, mut segment_offset) = (false, false, 0);
    let mut info_offset = 0;
    while let Some(Ok(element)) = iterator.next() {
        match element {
            Element::Segment(Master::Start) => {
                iterator.set_max_allowable_tag_size(Some(MAX_HEADER_BYTES))
            }
            Element::SeekHead(Master::Start) => {
                segment_offset = iterator.last_emitted_tag_offset() as u64;
            }
            Element::Info(Master::Start) => info_offset = iterator.last_emitted_tag_offset(),
            Element::Void(data) => {
                if let Some(checksum) = parse_checksum(&data) {
                    let info = bytes.get(info_offset..iterator.last_emitted_tag_offset())?;
                    header.is_damaged = crc32fast::hash(info) != checksum;
                }
            }
            Element::SeekID(id) => is_cues_entry = id == element_id::CUES.to_be_bytes(),
            Element::SeekPosition(position) if is_cues_entry => {
                header.cues_offset = position.checked_add(segment_offset);
            }
            Element::SegmentUID(id) => {
                header.turn_id = id.first_chunk().copied().map(u64::from_be_bytes);
                header.file_id = id.last_chunk().copied().map(u64::from_be_bytes);
            }
            Element::DateUTC(date_ns) => {
                let unix_ns = date_ns.saturating_add(DATE_ORIGIN.as_nanos() as i64).max(0);
                header.start_time =
                    Some(SystemTime::UNIX_EPOCH + Duration::from_nanos(unix_ns as u64));
            }
            Element::Title(title) => header.speaker_name = title,
            Element::MuxingApp(name) => is_recording = name == MUXING_APP,
            Element::Duration(duration_ms) => header.duration_ms = duration_ms as u64,
            Element::Tracks(Master::Start) => return is_recording.then_some(header),
            _ => {}
        }
    }
    None
}
