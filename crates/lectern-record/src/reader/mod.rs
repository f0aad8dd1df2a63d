//! Reads recordings, including those of 0.2.0, which have no index, no date and no events.

mod header;
mod scanner;
mod start_time;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_types::MediaKind;

use crate::bitstream::convert_from_stored_form;
use crate::event::{Change, RecordedEvent};
use crate::event_log::MIN_OUTAGE;

/// A later timestamp is the result of damage. This is 30 days.
const MAX_TIME_MS: u64 = 30 * 86_400_000;

/// What a list of seminars needs to know of a file. Times in ms count from `start_time`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileSummary {
    /// The name of the speaker's station.
    pub speaker_name: String,
    /// The last title that the speaker announced, which may be empty.
    pub title: String,
    /// Whether the speaker had the presenter role at any time.
    pub was_presenter: bool,
    /// Equal in all files of one turn. A file of 0.2.0 has none.
    pub turn_id: Option<u64>,
    /// The capture time of the first frame.
    pub start_time: SystemTime,
    /// The time until the last frame or the end of the turn.
    pub duration_ms: u64,
    /// The times during which nothing arrived from the speaker. They may overlap.
    pub outages_ms: Vec<Range<u64>>,
    /// Whether the file ends without the speaker's release, so that the turn may have continued.
    pub is_cut_off: bool,
    /// The time at which the previous seminar ended, if the recording process saw that.
    pub previous_seminar_end_time: Option<SystemTime>,
    /// The time at which its own seminar ended, if that ended the file.
    pub seminar_end_time: Option<SystemTime>,
}

/// The index of a file.
#[derive(Debug, Default)]
pub struct FileContents {
    /// The frames that have their reference chain, in decoding order, indexed by [`MediaKind`].
    pub frames: [Vec<StoredFrame>; MediaKind::ALL.len()],
    /// The events in the order of their detection. A file of 0.2.0 has none.
    pub events: Vec<RecordedEvent>,
    /// The length of the unreadable parts, except an incomplete last write.
    pub damaged_byte_count: u64,
    /// The time of the newest frame in the first cluster.
    first_cluster_end_ms: u64,
}

/// The location of a frame in its file.
#[derive(Clone, Copy, Debug)]
pub struct StoredFrame {
    /// The presentation time from the start of the file.
    pub time_ms: u64,
    /// Whether it depends on no other frame.
    pub is_keyframe: bool,
    /// The width and the height of a keyframe's picture in square pixels, and otherwise zero.
    pub picture_size: (u16, u16),
    kind: MediaKind,
    offset: u64,
    length: u32,
}

impl StoredFrame {
    /// Reads the Opus packet or the encoded picture from the file that was indexed.
    pub fn read_data(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut data = vec![0; self.length as usize];
        file.read_exact_at(&mut data, self.offset)?;
        if self.kind != MediaKind::Audio {
            convert_from_stored_form(&mut data)
                .ok_or_else(|| io::Error::other("the file has changed"))?;
        }
        Ok(data)
    }
}

/// Indexes a whole file, skipping its damaged parts.
pub fn read_contents(source: impl Read + Seek) -> io::Result<FileContents> {
    scanner::scan_elements(source, 0)
}

/// Returns whether a file still lacks the index that closing it adds. Only the header is read.
pub fn is_unfinished(path: &Path) -> io::Result<bool> {
    let header = header::read_header(File::open(path)?)?;
    Ok(header.turn_id.is_some() && header.cues_offset.is_none())
}

/// Summarizes a file. Only the header and the index of a finished file are read.
///
/// A file that is no recording, or has no frame, gives an error of the kind `InvalidData`.
pub fn read_summary(path: &Path) -> io::Result<FileSummary> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let header = header::read_header(&file)?;
    let cues_offset = header.cues_offset.filter(|&offset| offset < metadata.len());
    let trailer = cues_offset
        .map(|offset| scanner::scan_elements(&file, offset))
        .transpose()?;
    let trailer = trailer.filter(|trailer| !trailer.events.is_empty());
    let has_trailer = trailer.is_some();
    let contents = trailer.map_or_else(|| read_contents(&file), Ok)?;
    let last_frame_ms = contents
        .frames
        .iter()
        .flatten()
        .map(|frame| frame.time_ms)
        .max();
    let media_ms = match (has_trailer, last_frame_ms) {
        (true, _) => header.duration_ms.min(MAX_TIME_MS),
        (false, Some(time_ms)) => time_ms + 1,
        (false, None) => {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "it has no whole frame",
            ));
        }
    };
    let mut summary = FileSummary {
        speaker_name: header.speaker_name,
        title: String::new(),
        was_presenter: false,
        turn_id: header.turn_id,
        start_time: header.start_time.unwrap_or_else(|| {
            let [first_write, duration] =
                [contents.first_cluster_end_ms, media_ms].map(Duration::from_millis);
            start_time::estimate_start_time(path, &metadata, first_write, duration)
        }),
        duration_ms: media_ms,
        outages_ms: Vec::new(),
        is_cut_off: header.turn_id.is_some(),
        previous_seminar_end_time: None,
        seminar_end_time: None,
    };
    if header.turn_id.is_none() {
        summary.outages_ms = find_gaps(&contents);
    }
    for event in contents.events {
        summary.apply_event(event);
    }
    Ok(summary)
}

impl FileSummary {
    fn apply_event(&mut self, RecordedEvent { time_ms, change }: RecordedEvent) {
        match change {
            Change::Speaker(speaker) => {
                self.is_cut_off = true;
                self.was_presenter |= speaker.is_presenter;
                self.speaker_name = speaker.name;
                if !speaker.title.is_empty() {
                    self.title = speaker.title;
                }
            }
            Change::Outage { duration_ms } => {
                let end_ms = time_ms + duration_ms.min(MAX_TIME_MS);
                self.outages_ms.push(time_ms..end_ms);
            }
            Change::End { is_cut_off } => {
                self.is_cut_off = is_cut_off;
                self.duration_ms = self.duration_ms.max(time_ms);
            }
            Change::PreviousSeminarEnd { unix_time_ms } => {
                self.previous_seminar_end_time = convert_unix_time(unix_time_ms)
            }
            Change::SeminarEnd { unix_time_ms } => {
                self.seminar_end_time = convert_unix_time(unix_time_ms)
            }
            Change::Scene(_) | Change::Pointer(_) | Change::Focus(_) => {}
        }
    }
}

fn convert_unix_time(unix_time_ms: u64) -> Option<SystemTime> {
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(unix_time_ms))
}

/// Returns the gaps in the audio and the camera. A static screen is repeated during an outage.
fn find_gaps(contents: &FileContents) -> Vec<Range<u64>> {
    let frames = contents.frames[..MediaKind::Screen as usize]
        .iter()
        .flatten();
    let mut times_ms: Vec<_> = frames.map(|frame| frame.time_ms).collect();
    times_ms.sort_unstable();
    let gaps = times_ms.windows(2).map(|pair| pair[0]..pair[1]);
    gaps.filter(|gap| Duration::from_millis(gap.end - gap.start) > MIN_OUTAGE)
        .collect()
}
