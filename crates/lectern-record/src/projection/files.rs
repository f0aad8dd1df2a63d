//! Assigns the decodable frames and the events of one turn to Matroska files.
//!
//! Matroska declares its tracks in the header, so a new source or codec starts a new file. That file
//! begins with each stream's reference chain, and plays by itself.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::mem::discriminant;
use std::path::PathBuf;

use lectern_types::{LocalTime, MediaKind, OutputFrame, PictureCodec};
use lectern_wire::WireTime;

use super::clock::SpeakerClock;
use crate::element::SegmentInfo;
use crate::event::{Change, RecordedId};
use crate::file::{Draft, RecordingFile, TimedChange};

pub(crate) struct FileSequence {
    /// Where new files are created.
    directory: PathBuf,
    turn_id: u64,
    clock: SpeakerClock,
    /// Whether frames only maintain the reference chains, because the seminar has ended.
    pub is_suspended: bool,
    /// The frames of each stream from its last keyframe up to `pending_frames`.
    chains: [Vec<OutputFrame>; MediaKind::ALL.len()],
    /// The codec of each stream's newest frame.
    codecs: [Option<PictureCodec>; MediaKind::ALL.len()],
    pending_frames: Vec<OutputFrame>,
    pending_changes: Vec<TimedChange>,
    /// The newest change of each state.
    state: Vec<Change>,
    /// The value of `state` before `pending_changes`.
    written_state: Vec<Change>,
    /// The newest offsets of other turns' clocks, and when they were measured.
    clock_offsets: (LocalTime, Vec<(u64, u32)>),
    /// The turns whose clock offset the current file has.
    offset_turn_ids: BTreeSet<u64>,
    file: Option<RecordingFile>,
    /// The files that have not been moved to the recording directory.
    drafts: Vec<Draft>,
    pub written_bytes: u64,
}

impl FileSequence {
    pub(crate) fn new(directory: PathBuf, turn_id: u64, clock: SpeakerClock) -> Self {
        Self {
            directory,
            turn_id,
            clock,
            is_suspended: false,
            chains: Default::default(),
            codecs: Default::default(),
            pending_frames: Vec::new(),
            pending_changes: Vec::new(),
            state: Vec::new(),
            written_state: Vec::new(),
            clock_offsets: Default::default(),
            offset_turn_ids: BTreeSet::new(),
            file: None,
            drafts: Vec::new(),
            written_bytes: 0,
        }
    }

    /// Returns whether the next write has to create a file.
    pub(crate) fn needs_header(&self) -> bool {
        !(self.file.as_ref()).is_some_and(|file| file.can_append(&self.pending_frames))
    }

    pub(crate) fn add_frame(&mut self, frame: OutputFrame) -> io::Result<()> {
        let index = frame.kind as usize;
        if (self.codecs[index].replace(frame.codec)).is_some_and(|codec| codec != frame.codec) {
            self.end_file()?;
            self.chains[index].clear();
        }
        self.pending_frames.push(frame);
        Ok(())
    }

    /// Adds `change`, unless it repeats a state.
    pub(crate) fn add_change(&mut self, time: LocalTime, change: Change) {
        if change.is_state() {
            if self.state.contains(&change) {
                return;
            }
            (self.state).retain(|other| discriminant(other) != discriminant(&change));
            self.state.push(change.clone());
        }
        self.pending_changes.push((time, change));
    }

    /// Sets the clocks of other turns, relative to the speaker's. Each file gets one offset for each turn.
    pub(crate) fn set_clock_offsets(&mut self, time: LocalTime, offsets: Vec<(u64, u32)>) {
        self.clock_offsets = (time, offsets);
    }

    /// Writes the added frames and events.
    pub(crate) fn write_pending(&mut self) -> io::Result<()> {
        if self.is_suspended {
            self.pending_changes.clear();
        } else if !self.needs_header() {
            self.append_batch(0, Vec::new())?;
        } else if self.pending_frames.is_empty() {
            // The next file starts with the state, and says what is missing before it.
            (self.pending_changes).retain(|(_, change)| !change.is_state());
        } else {
            self.close_file()?;
            self.start_file()?;
        }
        self.written_state.clone_from(&self.state);
        for frame in self.pending_frames.drain(..) {
            let chain = &mut self.chains[frame.kind as usize];
            if frame.reference_distance == 0 {
                chain.clear();
            }
            chain.push(frame);
        }
        Ok(())
    }

    /// Gives the current file its index. A later frame continues it.
    pub(crate) fn close_file(&mut self) -> io::Result<()> {
        self.file.as_mut().map_or(Ok(()), RecordingFile::close)
    }

    /// Writes what was added and finishes the file, so that a later frame starts a new one.
    pub(crate) fn end_file(&mut self) -> io::Result<()> {
        self.write_pending()?;
        self.close_file()?;
        self.file = None;
        Ok(())
    }

    /// Returns the files that were created since the last call, which are durable.
    pub(crate) fn take_drafts(&mut self) -> io::Result<Vec<Draft>> {
        if let Some(file) = self.file.as_mut().filter(|_| !self.drafts.is_empty()) {
            file.synchronize()?;
        }
        Ok(std::mem::take(&mut self.drafts))
    }

    /// Notes that the file with `file_id` has been moved to `path`.
    pub(crate) fn set_path(&mut self, file_id: u64, path: PathBuf) {
        if let Some(file) = self.file.as_mut().filter(|file| file.get_id() == file_id) {
            file.path = path;
        }
    }

    fn start_file(&mut self) -> io::Result<()> {
        let frame_times = self.pending_frames.iter().map(|frame| frame.capture_time);
        let outage_times = (self.pending_changes.iter())
            .filter(|(_, change)| matches!(change, Change::Outage { .. }))
            .map(|(time, _)| *time);
        let start_time = frame_times.chain(outage_times).min().unwrap_or_default();
        let speaker_name = self.state.iter().find_map(|change| match change {
            Change::Speaker(speaker) => Some(speaker.name.clone()),
            _ => None,
        });
        let info = SegmentInfo {
            speaker_name: speaker_name.unwrap_or_default(),
            turn_id: self.turn_id,
            file_id: RandomState::new().hash_one(()),
            start_time: self.clock.convert_to_system_time(start_time),
        };
        let chain_frames = self.chains[MediaKind::Video as usize..].concat();
        let chain_frame_count = chain_frames.len();
        self.pending_frames.splice(..0, chain_frames);
        // The file has an audio track even if this batch is too short to have an audio frame.
        let audio_frames = &self.chains[MediaKind::Audio as usize][..];
        let track_frames = [&self.pending_frames, audio_frames].concat();
        let (file, draft) =
            RecordingFile::create(&self.directory, info, start_time, &track_frames)?;
        self.file = Some(file);
        self.drafts.push(draft);
        self.offset_turn_ids.clear();
        let clock = Change::SenderClock(WireTime::from(start_time).0);
        let changes = self.written_state.iter().cloned().chain([clock]);
        let changes = changes.map(|change| (start_time, change)).collect();
        self.append_batch(chain_frame_count, changes)
    }

    /// Appends `changes` and what is pending, and then forgets the first `chain_frame_count` frames.
    fn append_batch(
        &mut self,
        chain_frame_count: usize,
        mut changes: Vec<TimedChange>,
    ) -> io::Result<()> {
        changes.append(&mut self.pending_changes);
        let (time, offsets) = &self.clock_offsets;
        for &(turn_id, ticks) in offsets {
            if self.offset_turn_ids.insert(turn_id) {
                let turn_id = RecordedId(turn_id);
                changes.push((*time, Change::ClockOffset { turn_id, ticks }));
            }
        }
        if let Some(file) = &mut self.file
            && !(self.pending_frames.is_empty() && changes.is_empty())
        {
            self.written_bytes += file.append_batch(&self.pending_frames, changes)?;
        }
        self.pending_frames.drain(..chain_frame_count);
        Ok(())
    }
}
