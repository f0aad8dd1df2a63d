//! Selects the decodable frames of one grant and assigns them to files.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lectern_rtp::Timeline;
use lectern_types::{FloorView, GrantId, LocalTime, MediaKind, OutputFrame, StateView};

use crate::chain::Chain;
use crate::element::SegmentInfo;
use crate::event::Change;
use crate::event_log::EventLog;
use crate::file::{ClosedFile, RecordingFile};
use crate::repeater::ScreenRepeater;
use crate::wall_clock::WallClock;

/// A slide that a late joiner receives may be minutes old. It is recorded as no older than this.
pub(crate) const MAX_FRAME_AGE: Duration = Duration::from_secs(2);
/// A static screen is repeated up to this long before the present. A new slide that takes longer
/// to arrive is recorded late by the excess.
pub(crate) const REPETITION_DELAY: Duration = Duration::from_secs(1);
/// A file is closed after this time without a write. The end of a turn can look like an outage.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The recording of one grant.
pub(crate) struct Recording {
    pub grant: GrantId,
    event_log: EventLog,
    speaker_name: Arc<str>,
    timelines: [Timeline; MediaKind::ALL.len()],
    /// The frames of each stream from its last keyframe up to `pending_frames`.
    chains: [Chain; MediaKind::ALL.len()],
    pending_frames: Vec<OutputFrame>,
    /// The number of frames that could not be recorded, and the cause.
    refusal: Option<(usize, String)>,
    screen_repeater: ScreenRepeater,
    /// The latest time at which the newest screen frame was known to be on the speaker's screen.
    screen_confirmation_time: Option<LocalTime>,
    /// The open file and the time of its last write.
    open_file: Option<(RecordingFile, Instant)>,
    /// The file to continue if the grant turns out not to have ended.
    closed_file: Option<ClosedFile>,
}

impl Recording {
    pub(crate) fn new(grant: GrantId, speaker_name: Arc<str>) -> Self {
        Self {
            grant,
            event_log: EventLog::default(),
            speaker_name,
            timelines: MediaKind::ALL.map(Timeline::new),
            chains: Default::default(),
            pending_frames: Vec::new(),
            refusal: None,
            screen_repeater: ScreenRepeater::default(),
            screen_confirmation_time: None,
            open_file: None,
            closed_file: None,
        }
    }

    /// Queues a frame that was output at `output_time`.
    pub(crate) fn add_frame(
        &mut self,
        output_time: LocalTime,
        speaker_name: Arc<str>,
        mut frame: OutputFrame,
    ) {
        let capture_time = frame.capture_time.max(output_time - MAX_FRAME_AGE);
        let timeline = &mut self.timelines[frame.kind as usize];
        frame.capture_time = timeline
            .append_frame(frame.grant, frame.rtp_timestamp, capture_time)
            .time;

        if frame.kind == MediaKind::Screen {
            self.screen_repeater
                .append_frame(frame, &mut self.pending_frames);
        } else {
            self.screen_repeater
                .repeat_until(output_time - REPETITION_DELAY, &mut self.pending_frames);
            self.pending_frames.push(frame);
        }
        // The repeater may have delayed a slide, and its scene starts when it is shown.
        if let Some(frame) = self.pending_frames.last() {
            self.event_log.handle_frame(output_time, frame);
        }
        // A joiner may output a grant's first frames before it has learned the holder's name.
        self.speaker_name = speaker_name;
    }

    /// Records what the station's views at `now` say about the speaker.
    pub(crate) fn handle_views(&mut self, now: LocalTime, (floor, state): &(FloorView, StateView)) {
        self.event_log.handle_views(now, self.grant, floor, state);
    }

    /// Records that the newest screen frame was still on the speaker's screen at `time`.
    pub(crate) fn confirm_screen(&mut self, time: LocalTime) {
        self.screen_confirmation_time = Some(time);
        self.event_log.handle_activity(time);
    }

    /// Queues the repetitions of a static screen up to its confirmation, but not beyond `max_time`.
    pub(crate) fn repeat_confirmed_screen(&mut self, max_time: LocalTime) {
        if let Some(time) = self.screen_confirmation_time {
            self.screen_repeater
                .repeat_until(time.min(max_time), &mut self.pending_frames);
        }
    }

    pub(crate) fn get_pending_frame_count(&self) -> usize {
        self.pending_frames.len()
    }

    /// Returns the number of frames that could not be recorded since the last call, and the cause.
    pub(crate) fn take_refusal(&mut self) -> Option<(usize, String)> {
        self.refusal.take()
    }

    /// Writes the queued frames and events, and returns the number of bytes written.
    ///
    /// Matroska declares its tracks in the header, so a new source starts a new file, as does a
    /// write error. That file begins with each stream's reference chain and plays by itself.
    pub(crate) fn write_pending_frames(
        &mut self,
        directory: &Path,
        wall_clock: &WallClock,
    ) -> io::Result<u64> {
        let picture_chains = &self.chains[MediaKind::Video as usize..];
        let mut frames: Vec<_> = picture_chains
            .iter()
            .flat_map(|chain| chain.frames.clone())
            .collect();
        let chain_frame_count = frames.len();
        self.move_decodable_frames(&mut frames);
        let new_frames = &frames[chain_frame_count..];
        let (initial_state, changes) = self.event_log.take_changes();
        if new_frames.is_empty() && changes.is_empty() {
            if self
                .open_file
                .as_ref()
                .is_some_and(|(_, time)| time.elapsed() >= IDLE_TIMEOUT)
            {
                self.close_file()?;
            }
            return Ok(0);
        }

        let (file, byte_count) = match self.take_file() {
            Some(file) if new_frames.iter().all(|frame| file.has_track(frame.kind)) => {
                file.append_batch(new_frames, changes)?
            }
            previous_file => {
                previous_file.map(RecordingFile::close).transpose()?;
                let Some(start_time) = new_frames.iter().map(|frame| frame.capture_time).min()
                else {
                    return Ok(0);
                };
                let info = SegmentInfo {
                    speaker_name: &self.speaker_name,
                    turn_id: self.grant.nonce,
                    start_time: wall_clock.convert_to_system_time(start_time),
                };
                let initial_changes = initial_state.into_iter().map(|change| (start_time, change));
                // An outage that ended with the first frame precedes this file.
                let changes = changes.into_iter().filter(|(time, change)| {
                    *time >= start_time || !matches!(change, Change::Outage { .. })
                });
                RecordingFile::create(directory, &info, start_time, &frames)?
                    .append_batch(&frames, initial_changes.chain(changes).collect())?
            }
        };
        self.open_file = Some((file, Instant::now()));
        Ok(byte_count)
    }

    /// Finishes the open file, which a later frame continues.
    pub(crate) fn close_file(&mut self) -> io::Result<()> {
        if let Some((file, _)) = self.open_file.take() {
            self.closed_file = Some(file.close()?);
        }
        Ok(())
    }

    /// Moves to `frames` each queued frame whose reference chain was recorded.
    fn move_decodable_frames(&mut self, frames: &mut Vec<OutputFrame>) {
        for frame in self.pending_frames.drain(..) {
            match self.chains[frame.kind as usize].append_frame(&frame) {
                Ok(true) => frames.push(frame),
                Ok(false) => {}
                Err(error) => {
                    let (kind, name) = (frame.kind.as_str(), &self.speaker_name);
                    let message = format!("cannot record the {kind} of {name:?}: {error}");
                    self.refusal.get_or_insert((0, message)).0 += 1;
                }
            }
        }
    }

    fn take_file(&mut self) -> Option<RecordingFile> {
        match self.open_file.take() {
            Some((file, _)) => Some(file),
            None => self.closed_file.take()?.reopen(),
        }
    }
}
