//! One recording on the timeline of its seminar.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use lectern_record::{Change, FileContents, RecordedEvent, Speaker, StoredFrame, read_contents};
use lectern_types::{Focus, MediaKind, Pointer, SceneId};

use crate::error::{ExportError, Result};
use crate::seminar::{Seminar, SeminarFile, format_duration};

/// The first picture is shown from this long before its time, so that a turn starts in one layout.
const PICTURE_LOOKAHEAD_MS: u64 = 3000;
/// A camera without a frame for this long is off.
const CAMERA_TIMEOUT_MS: u64 = 2000;
/// The longest overlap of two files of one turn. It exceeds the longest playout delay.
const MAX_FILE_OVERLAP_MS: u64 = 6000;
/// An audio frame this near to one of another file of its turn is a second recording of it.
const MAX_DUPLICATE_OFFSET_MS: u64 = 100;
/// Consecutive files of one station have fewer such frames.
const MIN_DUPLICATE_COUNT: usize = 50;
/// The furthest that a B-frame precedes the frames on which it depends.
const MAX_REORDER_MS: u64 = 500;

/// What a viewer knew of a turn.
#[derive(Clone, Default)]
pub(crate) struct TurnState {
    /// A file of 0.2.0 has none.
    pub speaker: Option<Arc<Speaker>>,
    pub scene: Option<SceneId>,
    /// The page of a deck, counted from 1.
    pub page: Option<u32>,
    pub pointer: Option<Pointer>,
    pub focus: Focus,
}

/// All times are in ms from the start of the seminar.
pub(crate) struct Turn {
    pub path: PathBuf,
    /// It stays open, because repair may replace the file at `path`.
    file: File,
    pub speaker_name: String,
    /// The time during which the turn is shown.
    pub span_ms: Range<u64>,
    /// The start of the first file of this turn.
    pub first_start_ms: u64,
    pub outages_ms: Vec<Range<u64>>,
    pub frames: [Vec<StoredFrame>; MediaKind::ALL.len()],
    /// Each state and its start, the first at 0.
    pub states: Vec<(u64, TurnState)>,
    /// What the file lacks.
    warnings: Vec<String>,
    /// Set by the first frame that could be indexed but not read.
    read_warning: OnceLock<String>,
    id: Option<u64>,
}

impl Turn {
    /// Indexes `file`, and ends the one among `earlier_turns` that it continues.
    pub(crate) fn load(
        seminar: &Seminar,
        file: &SeminarFile,
        earlier_turns: &mut [Turn],
    ) -> Result<Self> {
        let (mut contents, handle) = File::open(&file.path)
            .and_then(|handle| Ok((read_contents(&handle)?, handle)))
            .map_err(ExportError::from_read(&file.path))?;
        let span_ms = seminar.get_span_ms(file);
        for frame in contents.frames.iter_mut().flatten() {
            frame.time_ms += span_ms.start;
        }
        let summary = &file.summary;
        let mut warnings = Vec::from_iter(describe_damage(&file.path, &contents));
        for turn in earlier_turns.iter() {
            // A file with a damaged header has no turn ID.
            let is_same_turn = match (turn.id, summary.turn_id) {
                (Some(id), Some(other_id)) => id == other_id,
                (id, other_id) => id != other_id && turn.speaker_name == summary.speaker_name,
            };
            if is_same_turn
                && turn.remove_known_audio(&mut contents.frames[MediaKind::Audio as usize])
            {
                warnings.push(format!(
                    "{:?} records the same turn as {:?}, so its sound only fills the gaps of that file",
                    file.path, turn.path
                ));
            }
        }
        // A file that overlaps an earlier one of its turn is shown in its place.
        let overlapped_turn = earlier_turns.iter().find(|turn| {
            turn.id.is_some() && turn.id == summary.turn_id && turn.span_ms.contains(&span_ms.start)
        });
        let first_start_ms = overlapped_turn.map_or(span_ms.start, |turn| turn.first_start_ms);
        let predecessor = earlier_turns.iter_mut().rfind(|turn| {
            (turn.id, &turn.speaker_name) == (summary.turn_id, &summary.speaker_name)
                && turn.span_ms.end.abs_diff(span_ms.start) < MAX_FILE_OVERLAP_MS
                && turn.span_ms.end < span_ms.end
                && !summary.outages_ms.iter().any(|outage| outage.start == 0)
        });
        Ok(Self {
            path: file.path.clone(),
            file: handle,
            speaker_name: summary.speaker_name.clone(),
            first_start_ms: predecessor.map_or(first_start_ms, |turn| {
                turn.span_ms.end = span_ms.start;
                turn.first_start_ms
            }),
            outages_ms: seminar.list_outages_ms(file),
            frames: contents.frames,
            states: replay_events(contents.events, span_ms.start),
            warnings,
            read_warning: OnceLock::new(),
            id: summary.turn_id,
            span_ms,
        })
    }

    /// Removes the `frames` for whose times this file has audio, and returns whether there were any.
    fn remove_known_audio(&self, frames: &mut Vec<StoredFrame>) -> bool {
        let own_frames = &self.frames[MediaKind::Audio as usize];
        let is_known = |frame: &StoredFrame| {
            let index = find_frame_index(own_frames, frame.time_ms + MAX_DUPLICATE_OFFSET_MS);
            (own_frames.get(index))
                .is_some_and(|own| own.time_ms.abs_diff(frame.time_ms) <= MAX_DUPLICATE_OFFSET_MS)
        };
        let is_duplicate =
            frames.iter().filter(|frame| is_known(frame)).count() >= MIN_DUPLICATE_COUNT;
        frames.retain(|frame| !(is_duplicate && is_known(frame)));
        is_duplicate
    }

    /// Returns whether both files are known to record one turn.
    pub(crate) fn is_same_turn(&self, other: &Self) -> bool {
        self.id.is_some() && self.id == other.id
    }

    /// Returns the states from the one at `time_ms` on.
    pub(crate) fn get_states_from(&self, time_ms: u64) -> &[(u64, TurnState)] {
        &self.states[self
            .states
            .partition_point(|(start_ms, _)| *start_ms <= time_ms)
            - 1..]
    }

    pub(crate) fn get_speaker(&self, time_ms: u64) -> Option<&Speaker> {
        self.get_states_from(time_ms)[0].1.speaker.as_deref()
    }

    /// Returns the scene at `time_ms`, or the first one if that is later.
    pub(crate) fn find_scene(&self, time_ms: u64) -> Option<SceneId> {
        (self.get_states_from(time_ms).iter()).find_map(|(_, state)| state.scene)
    }

    /// Returns the page of a deck that the screen shows at `time_ms`, or shows first if that is later.
    pub(crate) fn find_page(&self, time_ms: u64) -> Option<u32> {
        let mut states = self.get_states_from(time_ms).iter();
        states.find(|(_, state)| state.scene.is_some())?.1.page
    }

    pub(crate) fn is_in_outage(&self, time_ms: u64) -> bool {
        self.outages_ms.iter().any(|range| range.contains(&time_ms))
    }

    /// Returns whether the screen marks its scenes. An RTP input and a file of 0.2.0 do not.
    pub(crate) fn has_scene_changes(&self) -> bool {
        self.list_scene_changes_ms(&self.span_ms).next().is_some()
    }

    pub(crate) fn list_scene_changes_ms(&self, range_ms: &Range<u64>) -> impl Iterator<Item = u64> {
        let pairs = self
            .get_states_from(range_ms.start.saturating_sub(1))
            .windows(2);
        pairs
            .take_while(|pair| pair[1].0 < range_ms.end)
            .filter(|pair| pair[0].1.scene.is_some() && pair[0].1.scene != pair[1].1.scene)
            .map(|pair| pair[1].0)
    }

    /// Returns the size of the picture that a viewer saw at `time_ms`, if any.
    pub(crate) fn find_picture_size(&self, kind: MediaKind, time_ms: u64) -> Option<(u16, u16)> {
        let frames = &self.frames[kind as usize];
        let index = find_frame_index(frames, time_ms);
        let frame_ms = frames.get(index)?.time_ms;
        let is_current = kind == MediaKind::Screen
            || time_ms < frame_ms + CAMERA_TIMEOUT_MS
            || self.is_in_outage(time_ms);
        let is_visible = is_current
            && frame_ms <= time_ms + PICTURE_LOOKAHEAD_MS
            && self
                .get_speaker(time_ms)
                .is_none_or(|speaker| speaker.sources.contains(kind));
        is_visible.then(|| frames[find_keyframe_index(frames, time_ms)].picture_size)
    }

    /// Returns the frames that a decoder needs for the pictures of `range_ms`.
    pub(crate) fn select_frames(&self, kind: MediaKind, range_ms: &Range<u64>) -> &[StoredFrame] {
        let frames = &self.frames[kind as usize];
        let first_index = find_keyframe_index(frames, range_ms.start);
        let last_index = find_frame_index(frames, range_ms.end + MAX_REORDER_MS);
        &frames[first_index..=last_index.max(first_index)]
    }

    pub(crate) fn read_frames(&self, frames: &[StoredFrame]) -> Result<Vec<Vec<u8>>> {
        let read_frame = |frame: &StoredFrame| {
            frame.read_data(&self.file).or_else(|error| {
                let path = &self.path;
                (self.read_warning)
                    .get_or_init(|| format!("the video lacks parts of {path:?}: {error}"));
                frame.read_damaged_data(&self.file)
            })
        };
        let frames: std::io::Result<_> = frames.iter().map(read_frame).collect();
        frames.map_err(ExportError::from_read(&self.path))
    }

    /// Returns what the file lacks, and what could not be read of it.
    pub(crate) fn into_warnings(self) -> impl Iterator<Item = String> {
        (self.warnings.into_iter()).chain(self.read_warning.into_inner())
    }
}

fn describe_damage(path: &Path, contents: &FileContents) -> Option<String> {
    let missing_end = (contents.missing_end_ms).map(|duration_ms| {
        format!(
            "its end is missing or damaged, and {} are lost there",
            format_duration(duration_ms)
        )
    });
    match (contents.damaged_byte_count, missing_end) {
        (0, missing_end) => Some(format!("{path:?} is incomplete: {}", missing_end?)),
        (count, None) => Some(format!("skipped {count} damaged bytes of {path:?}")),
        (count, Some(end)) => Some(format!("skipped {count} damaged bytes of {path:?}; {end}")),
    }
}

/// Returns the index of the last frame up to `time_ms`, give or take the reordering, or else 0.
fn find_frame_index(frames: &[StoredFrame], time_ms: u64) -> usize {
    frames
        .partition_point(|frame| frame.time_ms <= time_ms)
        .saturating_sub(1)
}

fn find_keyframe_index(frames: &[StoredFrame], time_ms: u64) -> usize {
    frames[..=find_frame_index(frames, time_ms)]
        .iter()
        .rposition(|frame| frame.is_keyframe && frame.time_ms <= time_ms)
        .unwrap_or(0)
}

fn replay_events(mut events: Vec<RecordedEvent>, start_ms: u64) -> Vec<(u64, TurnState)> {
    events.sort_by_key(|event| event.time_ms);
    let mut state = TurnState::default();
    let mut states = vec![(0, state.clone())];
    for event in events {
        match event.change {
            Change::Speaker(speaker) => state.speaker = Some(speaker.into()),
            Change::Scene(scene) => state.scene = Some(scene),
            Change::Page(page) => state.page = page,
            Change::Pointer(pointer) => state.pointer = pointer,
            Change::Focus(focus) => state.focus = focus,
            Change::Outage { .. }
            | Change::Seminar(_)
            | Change::Gap { .. }
            | Change::SenderClock(_)
            | Change::ClockOffset { .. }
            | Change::End { .. }
            | Change::PreviousSeminarEnd { .. }
            | Change::SeminarEnd { .. } => continue,
        }
        states.push((start_ms + event.time_ms, state.clone()));
    }
    states
}
