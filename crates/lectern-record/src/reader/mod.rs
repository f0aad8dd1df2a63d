//! Reads recordings, including those of 0.2.0, which have no index, no date and no events.

mod header;
mod scanner;
mod sectors;
mod start_time;

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_types::{Layer, MediaKind};

use self::sectors::SectorReader;
use crate::bitstream::convert_from_stored_form;
use crate::event::{Change, MIN_OUTAGE, RecordedEvent, RecordedId};
use crate::skip_frame::is_skip_frame;

/// A later timestamp is the result of damage. This is 30 days.
const MAX_TIME_MS: u64 = 30 * 86_400_000;

/// The most by which a power cut leaves the header's duration ahead of the frames.
const MAX_UNWRITTEN_MS: u64 = 2000;

/// Release 0.2.0 recorded a slide as no older than this.
const MAX_FRAME_AGE: Duration = Duration::from_secs(2);

/// A title that a speaker announced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownTitle {
    /// The first line of the description, which may be empty.
    pub text: String,
    /// Whether the speaker had the presenter role meanwhile.
    pub is_presenter: bool,
    /// The time from the start of the file until the next title.
    pub range_ms: Range<u64>,
}

/// What a list of seminars needs to know of a file. Times in ms count from `start_time`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileSummary {
    /// The name of the speaker's station.
    pub speaker_name: String,
    /// The titles that the speaker announced, in order.
    pub titles: Vec<ShownTitle>,
    /// Equal in all files of one turn. A file of 0.2.0 has none.
    pub turn_id: Option<u64>,
    /// Equal only in the copies of one file. A file of 0.2.0 has none.
    pub file_id: Option<u64>,
    /// The capture time of the first frame, or the turn's start if the file lacks its beginning.
    pub start_time: SystemTime,
    /// The speaker's 90 kHz clock at `start_time`. Files of format 2 have none.
    pub sender_clock: Option<u32>,
    /// The clocks of the other speakers that this one has heard.
    pub clock_offsets: Vec<ClockOffset>,
    /// The time until the last frame or the end of the turn.
    pub duration_ms: u64,
    /// The times during which nothing arrived from the speaker. They may overlap.
    pub outages_ms: Vec<Range<u64>>,
    /// Whether the file ends without the speaker's release, so that the turn may have continued.
    pub is_cut_off: bool,
    /// The time for which sound, pages and events are missing, in gaps of any length.
    pub missing_base_ms: u64,
    /// The size of the missing frames of the camera and the moving screen.
    pub missing_picture_bytes: u64,
    /// The IDs of the seminar that was running at its end. Files up to release 0.4.0 have none.
    pub seminar_ids: Vec<RecordedId>,
    /// The time at which the previous seminar ended, if a file of format 2 has it.
    pub previous_seminar_end_time: Option<SystemTime>,
    /// The time at which its own seminar ended, if that ended the file.
    pub seminar_end_time: Option<SystemTime>,
}

/// How the clock of another speaker relates to that of a file's speaker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockOffset {
    /// When it was measured, from the start of the file.
    pub time_ms: u64,
    /// The other speaker's turn.
    pub turn_id: u64,
    /// Its 90 kHz clock minus that of the file's speaker, modulo 2^32.
    pub ticks: u32,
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
    /// The time that is missing at the end of a file that was truncated or overwritten there.
    pub missing_end_ms: Option<u64>,
    /// Whether the file was read up to its index.
    has_index: bool,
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

impl FileContents {
    fn find_last_frame_ms(&self) -> Option<u64> {
        self.frames
            .iter()
            .flatten()
            .map(|frame| frame.time_ms)
            .max()
    }
}

impl StoredFrame {
    /// Reads the Opus packet or the encoded picture from the file that was indexed.
    pub fn read_data(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut data = vec![0; self.length as usize];
        file.read_exact_at(&mut data, self.offset)?;
        self.convert_data(data)
    }

    /// Like [`Self::read_data`], with zeros in place of unreadable sectors. Tell the user about those.
    pub fn read_damaged_data(&self, file: &File) -> io::Result<Vec<u8>> {
        let (mut data, mut reader) = (vec![0; self.length as usize], SectorReader(file));
        reader.seek(SeekFrom::Start(self.offset))?;
        reader.read_exact(&mut data)?;
        self.convert_data(data)
    }

    fn convert_data(&self, mut data: Vec<u8>) -> io::Result<Vec<u8>> {
        if self.kind != MediaKind::Audio {
            convert_from_stored_form(&mut data)
                .ok_or_else(|| io::Error::other("the file has changed"))?;
        }
        Ok(data)
    }
}

/// Indexes a whole file, skipping its damaged parts.
pub fn read_contents(source: impl Read + Seek) -> io::Result<FileContents> {
    let mut source = SectorReader(source);
    source.rewind()?;
    let header = header::read_header(&mut source).unwrap_or_default();
    let mut contents = scanner::scan_elements(source, 0)?;
    let missing_ms =
        (header.duration_ms).saturating_sub(contents.find_last_frame_ms().unwrap_or(0));
    let is_finished = header.cues_offset.is_some();
    if !contents.has_index && (is_finished || missing_ms > MAX_UNWRITTEN_MS) {
        contents.missing_end_ms = Some(missing_ms.min(MAX_TIME_MS));
    }
    contents.damaged_byte_count += u64::from(header.is_lost || is_finished && header.is_damaged);
    Ok(contents)
}

/// Returns whether a file still lacks the index that closing it adds. Only the header is read.
pub fn is_unfinished(path: &Path) -> io::Result<bool> {
    let header = header::read_header(SectorReader(File::open(path)?))?;
    Ok(header.turn_id.is_some() && header.cues_offset.is_none())
}

/// Returns the [`FileSummary::file_id`] of `file`. Only the header is read.
pub fn read_file_id(file: &File) -> io::Result<Option<u64>> {
    let mut source = SectorReader(file);
    source.rewind()?;
    Ok(header::read_header(source)?.file_id)
}

/// Summarizes a file. Only the header and the index of a finished file are read.
///
/// A file that is no recording, or has no frame, gives an error of the kind `InvalidData`.
pub fn read_summary(path: &Path) -> io::Result<FileSummary> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let header = header::read_header(SectorReader(&file))?;
    let cues_offset = header
        .cues_offset
        .filter(|&offset| offset < metadata.len() && !header.is_damaged);
    let trailer = cues_offset
        .map(|offset| scanner::scan_elements(SectorReader(&file), offset))
        .transpose()?;
    let trailer = trailer.filter(|trailer| {
        trailer.has_index && trailer.find_last_frame_ms().is_none() && !trailer.events.is_empty()
    });
    let has_trailer = trailer.is_some();
    let contents = trailer.map_or_else(|| read_contents(&file), Ok)?;
    let media_ms = match (has_trailer, contents.find_last_frame_ms()) {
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
        titles: Vec::new(),
        turn_id: header.turn_id,
        start_time: header.start_time.unwrap_or_else(|| {
            let [first_write, duration] =
                [contents.first_cluster_end_ms, media_ms].map(Duration::from_millis);
            start_time::estimate_start_time(path, &metadata, first_write, duration)
        }),
        file_id: header.file_id,
        sender_clock: None,
        clock_offsets: Vec::new(),
        duration_ms: media_ms,
        outages_ms: Vec::new(),
        is_cut_off: header.turn_id.is_some(),
        seminar_ids: Vec::new(),
        previous_seminar_end_time: None,
        seminar_end_time: None,
        missing_base_ms: 0,
        missing_picture_bytes: 0,
    };
    if header.turn_id.is_none() && !header.is_lost {
        summary.outages_ms = find_gaps(&file, &contents)?;
    }
    for event in contents.events {
        summary.apply_event(event);
    }
    if let Some(title) = summary.titles.last_mut() {
        title.range_ms.end = summary.duration_ms.max(title.range_ms.start);
    }
    Ok(summary)
}

impl FileSummary {
    fn apply_event(&mut self, RecordedEvent { time_ms, change }: RecordedEvent) {
        match change {
            Change::Speaker(speaker) => {
                self.is_cut_off = true;
                self.speaker_name = speaker.name;
                if let Some(title) = self.titles.last_mut() {
                    title.range_ms.end = time_ms.max(title.range_ms.start);
                }
                self.titles.push(ShownTitle {
                    text: speaker.title,
                    is_presenter: speaker.is_presenter,
                    range_ms: time_ms..time_ms,
                });
            }
            Change::Seminar(ids) => self.seminar_ids = ids,
            Change::SenderClock(ticks) => self.sender_clock = Some(ticks),
            Change::ClockOffset { turn_id, ticks } => self.clock_offsets.push(ClockOffset {
                time_ms,
                turn_id: turn_id.0,
                ticks,
            }),
            Change::Gap {
                layer: Layer::Base,
                duration_ms,
                ..
            } => self.missing_base_ms += duration_ms.min(MAX_TIME_MS),
            Change::Gap { byte_count, .. } => {
                self.missing_picture_bytes = self.missing_picture_bytes.saturating_add(byte_count);
            }
            Change::Outage { duration_ms } => {
                let end_ms = time_ms + duration_ms.min(MAX_TIME_MS);
                self.outages_ms.push(time_ms..end_ms);
                // The frame that ends it is in the next file if its codec is another.
                self.duration_ms = self.duration_ms.max(end_ms);
            }
            Change::End { is_cut_off } => {
                self.is_cut_off = is_cut_off;
                self.duration_ms = self.duration_ms.max(time_ms);
            }
            Change::PreviousSeminarEnd { unix_time_ms } => {
                self.previous_seminar_end_time = convert_to_system_time(unix_time_ms);
            }
            Change::SeminarEnd { unix_time_ms } => {
                self.seminar_end_time = convert_to_system_time(unix_time_ms);
            }
            Change::Scene(_) | Change::Page(_) | Change::Pointer(_) | Change::Focus(_) => {}
        }
    }
}

fn convert_to_system_time(unix_time_ms: u64) -> Option<SystemTime> {
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(unix_time_ms))
}

/// Returns the gaps in the audio and the camera during which no new slide arrived either.
fn find_gaps(file: &File, contents: &FileContents) -> io::Result<Vec<Range<u64>>> {
    let frames = contents.frames[..MediaKind::Screen as usize]
        .iter()
        .flatten();
    let mut times_ms: Vec<_> = frames.map(|frame| frame.time_ms).collect();
    times_ms.sort_unstable();
    let mut gaps = Vec::new();
    for gap in times_ms.windows(2).map(|pair| pair[0]..pair[1]) {
        if Duration::from_millis(gap.end - gap.start) > MIN_OUTAGE
            && !has_screen_change(file, &contents.frames[MediaKind::Screen as usize], &gap)?
        {
            gaps.push(gap);
        }
    }
    Ok(gaps)
}

/// Returns whether a picture arrived within `gap`. A static screen is repeated during an outage.
fn has_screen_change(file: &File, frames: &[StoredFrame], gap: &Range<u64>) -> io::Result<bool> {
    // A slide that is turned in an outage is recorded shortly before its end.
    let start_ms = gap.start + MIN_OUTAGE.as_millis() as u64;
    let end_ms = (gap.end).saturating_sub((MAX_FRAME_AGE + MIN_OUTAGE).as_millis() as u64);
    let first_index = frames.partition_point(|frame| frame.time_ms < start_ms);
    let read_picture = |frame: &StoredFrame| {
        let data = frame.read_damaged_data(file)?;
        io::Result::Ok((!is_skip_frame(&data)).then_some(data))
    };
    let keyframe = frames[..first_index]
        .iter()
        .rfind(|frame| frame.is_keyframe);
    let previous_picture = keyframe.map(read_picture).transpose()?.flatten();
    for frame in frames[first_index..]
        .iter()
        .take_while(|frame| frame.time_ms < end_ms)
    {
        let picture = read_picture(frame)?;
        if picture.is_some() && picture != previous_picture {
            return Ok(true);
        }
    }
    Ok(false)
}
