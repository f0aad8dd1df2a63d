//! Selects the decodable frames of one grant and assigns them to files.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lectern_rtp::Timeline;
use lectern_types::{
    FloorView, GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec, StateView,
};

use crate::chain::Chain;
use crate::element::SegmentInfo;
use crate::event::Change;
use crate::event_log::{EventLog, MIN_OUTAGE};
use crate::file::{ClosedFile, RecordingFile};
use crate::reorder::ReorderQueue;
use crate::repeater::ScreenRepeater;
use crate::wall_clock::WallClock;

/// A slide that a late joiner receives may be minutes old. It is recorded as no older than this.
pub(crate) const MAX_FRAME_AGE: Duration = Duration::from_secs(2);
/// The same for the reference chain of a camera or a moving screen, and for delayed audio.
const MAX_CHAIN_AGE: Duration = Duration::from_secs(10);
/// A static screen is repeated up to this long before the present. A new slide that takes longer
/// to arrive is recorded late by the excess.
pub(crate) const REPETITION_DELAY: Duration = Duration::from_secs(1);
/// A file is closed after this time without a write. The end of a turn can look like an outage.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Frames that span more than this have waited in a stall. A stall can end with an error, as when
/// the disk is detached, so they are kept for further attempts.
pub const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(3);
const MAX_BACKLOG_RETRY_COUNT: u32 = 4;

/// The state of a turn's first file in a seminar. The loss before a later file shows in the end of its predecessor.
#[derive(Clone, Copy)]
pub(crate) enum FirstFile {
    NotAttempted,
    /// The disk has refused the frames from this capture time on.
    Refused(LocalTime),
    Written,
}

/// The recording of one grant.
pub(crate) struct Recording {
    pub grant: GrantId,
    /// The output time of the first frame.
    pub start_time: LocalTime,
    /// Whether the frames only maintain the reference chains, because the presenter ended the seminar.
    pub is_suspended: bool,
    pub event_log: EventLog,
    /// Gives a new file the track of a stream that has no frame yet.
    pub declared_keyframe: Option<OutputFrame>,
    pub first_file: FirstFile,
    reorder_queue: ReorderQueue,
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
    /// The failed writes of the backlog in `pending_frames`.
    retry_count: u32,
}

impl Recording {
    pub(crate) fn new(grant: GrantId, speaker_name: Arc<str>, start_time: LocalTime) -> Self {
        Self {
            grant,
            start_time,
            is_suspended: false,
            event_log: EventLog::default(),
            declared_keyframe: None,
            first_file: FirstFile::NotAttempted,
            reorder_queue: ReorderQueue::default(),
            speaker_name,
            timelines: MediaKind::ALL.map(Timeline::new),
            chains: Default::default(),
            pending_frames: Vec::new(),
            refusal: None,
            screen_repeater: ScreenRepeater::default(),
            screen_confirmation_time: None,
            open_file: None,
            closed_file: None,
            retry_count: 0,
        }
    }

    /// Queues a frame that was output at `output_time`.
    pub(crate) fn add_frame(
        &mut self,
        output_time: LocalTime,
        speaker_name: Arc<str>,
        frame: OutputFrame,
    ) {
        self.reorder_queue.push_frame(output_time, frame);
        // A joiner may output a grant's first frames before it has learned the holder's name.
        self.speaker_name = speaker_name;
    }

    /// Queues an audio frame that arrived at `now`, after its playout deadline.
    pub(crate) fn add_late_frame(
        &mut self,
        now: LocalTime,
        speaker_name: Arc<str>,
        frame: OutputFrame,
    ) {
        // If the playout delay is below the channel delay, every frame is late, also the first.
        let output_time = match self.event_log.playout_delay {
            Duration::ZERO => now,
            playout_delay => frame.capture_time + playout_delay,
        };
        self.reorder_queue.insert_late_frame(output_time, frame);
        self.speaker_name = speaker_name;
    }

    /// Prepares for writing the frames that wait for no repair at `now`, or with `None` all frames.
    pub(crate) fn release_frames(&mut self, now: Option<LocalTime>) {
        while let Some((output_time, frame)) = self.reorder_queue.pop_frame(now) {
            self.append_frame(output_time, frame);
        }
    }

    fn append_frame(&mut self, output_time: LocalTime, mut frame: OutputFrame) {
        let capture_time = frame.capture_time.max(output_time - MAX_CHAIN_AGE);
        let timeline = &mut self.timelines[frame.kind as usize];
        frame.capture_time = timeline
            .append_frame(frame.grant, frame.rtp_timestamp, capture_time)
            .time;

        if frame.kind == MediaKind::Screen {
            let max_age = match frame.codec {
                PictureCodec::H264 => MAX_FRAME_AGE,
                PictureCodec::Av1 => MAX_CHAIN_AGE,
            };
            self.screen_repeater.append_frame(
                frame,
                output_time - max_age,
                &mut self.pending_frames,
            );
        } else {
            self.screen_repeater
                .repeat_until(output_time - REPETITION_DELAY, &mut self.pending_frames);
            self.pending_frames.push(frame);
        }
        // The repeater may have delayed a slide, and its scene starts when it is shown.
        if let Some(frame) = self.pending_frames.last() {
            self.event_log.handle_frame(output_time, frame);
        }
    }

    /// Records what the station's views at `now` say about the speaker.
    pub(crate) fn handle_views(&mut self, now: LocalTime, (floor, state): &(FloorView, StateView)) {
        if self.is_suspended && !state.seminar.is_over {
            self.is_suspended = false;
            self.move_decodable_frames(&mut Vec::new());
            self.event_log.take_changes(None);
        }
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
            let waiting_times = self
                .reorder_queue
                .iter_frames()
                .map(|frame| frame.capture_time);
            self.screen_repeater.repeat_until(
                waiting_times.fold(time.min(max_time), LocalTime::min),
                &mut self.pending_frames,
            );
        }
    }

    /// Returns whether the file is closed and no frame waits for it.
    pub(crate) fn is_idle(&self) -> bool {
        self.open_file.is_none()
            && self.pending_frames.is_empty()
            && self.reorder_queue.iter_frames().next().is_none()
    }

    /// Returns the output time of the oldest frame that waits for a repair.
    pub(crate) fn find_waiting_start_time(&self) -> Option<LocalTime> {
        self.reorder_queue.find_oldest_output_time()
    }

    pub(crate) fn get_pending_frame_count(&self) -> usize {
        self.pending_frames.len()
    }

    /// Returns the number of frames that could not be recorded since the last call, and the cause.
    pub(crate) fn take_refusal(&mut self) -> Option<(usize, String)> {
        self.refusal.take()
    }

    /// Prepares for writing the frames that wait for a repair, if a new file would lack the track of one.
    pub(crate) fn release_new_sources(&mut self) {
        if self.open_file.is_none() && self.is_new_source_waiting() {
            self.release_frames(None);
        }
    }

    /// Writes the queued frames and events, and returns the number of bytes written.
    ///
    /// Matroska declares its tracks in the header, so a new source or codec starts a new file, as
    /// does a write error. That file begins with each stream's reference chain and plays by itself.
    pub(crate) fn write_pending_frames(
        &mut self,
        directory: &Path,
        wall_clock: &WallClock,
    ) -> io::Result<u64> {
        let backlog =
            (self.retry_count < MAX_BACKLOG_RETRY_COUNT && self.has_backlog()).then(|| {
                (
                    self.pending_frames.clone(),
                    self.chains.clone(),
                    self.event_log.clone(),
                )
            });
        let result = self.write_batches(directory, wall_clock);
        match backlog.filter(|_| result.is_err()) {
            Some(backlog) => {
                (self.pending_frames, self.chains, self.event_log) = backlog;
                self.retry_count += 1;
            }
            None => self.retry_count = 0,
        }
        result
    }

    /// A backlog with a change of codec does not count, because a part of it may be written before an error.
    fn has_backlog(&self) -> bool {
        let times = self.pending_frames.iter().map(|frame| frame.capture_time);
        let span = times.clone().max().zip(times.min());
        span.is_some_and(|(newest, oldest)| newest - oldest > MIN_BACKLOG_DURATION)
            && self.find_codec_change().is_none()
    }

    fn write_batches(&mut self, directory: &Path, wall_clock: &WallClock) -> io::Result<u64> {
        let mut byte_count = 0;
        while let Some(index) = self.find_codec_change() {
            let later_frames = self.pending_frames.split_off(index);
            let end_time = later_frames.iter().map(|frame| frame.capture_time).min();
            let result = self.write_batch(directory, wall_clock, end_time);
            self.chains[later_frames[0].kind as usize] = Chain::default();
            self.pending_frames = later_frames;
            self.end_file()?;
            byte_count += result?;
        }
        Ok(byte_count + self.write_batch(directory, wall_clock, None)?)
    }

    /// Returns whether a header written now would lack the track of a frame that waits for a repair.
    fn is_new_source_waiting(&self) -> bool {
        self.reorder_queue.iter_frames().any(|waiting| {
            self.chains[waiting.kind as usize].frames.is_empty()
                && self
                    .pending_frames
                    .iter()
                    .all(|frame| frame.kind != waiting.kind)
        })
    }

    /// Returns the index of the first pending keyframe whose codec is not that of its stream so far.
    fn find_codec_change(&self) -> Option<usize> {
        let mut codecs = self.chains.each_ref().map(Chain::get_codec);
        self.pending_frames.iter().position(|frame| {
            frame.reference_distance == 0
                && *codecs[frame.kind as usize].get_or_insert(frame.codec) != frame.codec
        })
    }

    /// `end_time` is the start of the next file, which gets the events from then on.
    fn write_batch(
        &mut self,
        directory: &Path,
        wall_clock: &WallClock,
        end_time: Option<LocalTime>,
    ) -> io::Result<u64> {
        let picture_chains = &self.chains[MediaKind::Video as usize..];
        let mut frames: Vec<_> = picture_chains
            .iter()
            .flat_map(|chain| chain.frames.clone())
            .collect();
        let chain_frame_count = frames.len();
        self.move_decodable_frames(&mut frames);
        let new_frames = &frames[chain_frame_count..];
        let (initial_state, changes) = self.event_log.take_changes(end_time);
        if self.is_suspended || (new_frames.is_empty() && changes.is_empty()) {
            if self
                .open_file
                .as_ref()
                .is_some_and(|(_, time)| time.elapsed() >= IDLE_TIMEOUT)
            {
                self.close_file()?;
            }
            return Ok(0);
        }

        let find_first_frame = |kind| new_frames.iter().find(|frame| frame.kind == kind);
        let is_declaration_wrong = (self.declared_keyframe)
            .take_if(|keyframe| find_first_frame(keyframe.kind).is_some())
            .is_some_and(|keyframe| {
                find_first_frame(keyframe.kind).is_some_and(|frame| frame.codec != keyframe.codec)
            });
        let (file, byte_count) = match self.take_file() {
            Some(file)
                if new_frames.iter().all(|frame| file.has_track(frame.kind))
                    && !is_declaration_wrong
                    && !file.has_disk_changed() =>
            {
                file.append_batch(new_frames, changes)?
            }
            previous_file => {
                previous_file.map(RecordingFile::close).transpose()?;
                let Some(frame_time) = new_frames.iter().map(|frame| frame.capture_time).min()
                else {
                    return Ok(0);
                };
                let start_time = self.start_file(frame_time);
                let outage = (start_time < frame_time).then(|| Change::Outage {
                    duration_ms: (frame_time - start_time).as_millis() as u64,
                });
                let info = SegmentInfo {
                    speaker_name: &self.speaker_name,
                    turn_id: self.grant.nonce,
                    start_time: wall_clock.convert_to_system_time(start_time),
                };
                let initial_changes = initial_state
                    .into_iter()
                    .chain(outage)
                    .map(|change| (start_time, change));
                // An outage that ended with the first frame precedes this file.
                let changes = changes.into_iter().filter(|(time, change)| {
                    *time >= frame_time || !matches!(change, Change::Outage { .. })
                });
                // The file has an audio track even if this batch is too short to have an audio frame.
                let audio_frames = &self.chains[MediaKind::Audio as usize].frames[..];
                RecordingFile::create(
                    directory,
                    &info,
                    start_time,
                    &[&frames, audio_frames, self.declared_keyframe.as_slice()].concat(),
                )?
                .append_batch(&frames, initial_changes.chain(changes).collect())?
            }
        };
        self.open_file = Some((file, Instant::now()));
        self.first_file = FirstFile::Written;
        Ok(byte_count)
    }

    /// Returns the start of a new file whose first frame has `frame_time`. It includes the turn's start if the disk refused that.
    fn start_file(&mut self, frame_time: LocalTime) -> LocalTime {
        match self.first_file {
            FirstFile::NotAttempted => self.first_file = FirstFile::Refused(frame_time),
            FirstFile::Refused(time) if frame_time - time > MIN_OUTAGE => return time,
            _ => {}
        }
        frame_time
    }

    /// Finishes the open file, which a later frame continues.
    pub(crate) fn close_file(&mut self) -> io::Result<()> {
        if let Some((file, _)) = self.open_file.take() {
            self.closed_file = Some(file.close()?);
        }
        Ok(())
    }

    /// Finishes the file for good, so that a later frame starts a new one.
    pub(crate) fn end_file(&mut self) -> io::Result<()> {
        let result = self.close_file();
        self.closed_file = None;
        result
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
