//! Selects the decodable frames of one grant and assigns them to files.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lectern_rtp::Timeline;
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame};

use crate::bitstream::read_picture_format;
use crate::file::{ClosedFile, RecordingFile};
use crate::matroska::Muxer;
use crate::repeater::ScreenRepeater;

/// A slide that a late joiner receives may be minutes old. It is recorded as no older than this.
const MAX_FRAME_AGE: Duration = Duration::from_secs(2);
/// A static screen is repeated up to this long before the present. A new slide that takes longer
/// to arrive is recorded late by the excess.
pub(crate) const REPETITION_DELAY: Duration = Duration::from_secs(1);
/// The longest reference chain that is retained for the start of a following file.
const MAX_CHAIN_FRAME_COUNT: usize = 1024;
/// A file is closed after this time without a write. The end of a turn can look like an outage.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The recording of one grant.
pub(crate) struct Recording {
    pub grant: GrantId,
    speaker_name: Arc<str>,
    timelines: [Timeline; MediaKind::ALL.len()],
    /// The frames of each stream from its last keyframe up to `pending_frames`.
    chains: [Vec<OutputFrame>; MediaKind::ALL.len()],
    pending_frames: Vec<OutputFrame>,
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
            speaker_name,
            timelines: MediaKind::ALL.map(Timeline::new),
            chains: Default::default(),
            pending_frames: Vec::new(),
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
        // A joiner may output a grant's first frames before it has learned the holder's name.
        self.speaker_name = speaker_name;
    }

    /// Records that the newest screen frame was still on the speaker's screen at `time`.
    pub(crate) fn confirm_screen(&mut self, time: LocalTime) {
        self.screen_confirmation_time = Some(time);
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

    /// Writes the queued frames and returns the number of bytes written.
    ///
    /// Matroska declares its tracks in the header, so a new source starts a new file, as does a
    /// write error. That file begins with each stream's reference chain and plays by itself.
    pub(crate) fn write_pending_frames(&mut self, directory: &Path) -> io::Result<u64> {
        let mut frames = self.chains[MediaKind::Video as usize..].concat();
        let chain_frame_count = frames.len();
        for frame in std::mem::take(&mut self.pending_frames) {
            if extend_chain(&mut self.chains[frame.kind as usize], &frame) {
                frames.push(frame);
            }
        }
        let new_frames = &frames[chain_frame_count..];
        let capture_times = new_frames.iter().map(|frame| frame.capture_time);
        let Some((start_time, end_time)) = capture_times.clone().min().zip(capture_times.max())
        else {
            self.close_idle_file();
            return Ok(0);
        };

        let (file, byte_count) = match self.take_file() {
            Some(file) if new_frames.iter().all(|frame| file.has_track(frame.kind)) => {
                file.append_frames(new_frames)?
            }
            _ => {
                let muxer = Muxer::new(&self.speaker_name, start_time, &frames)
                    .map_err(io::Error::other)?;
                let wall_time = SystemTime::now() - (end_time - start_time);
                RecordingFile::create(directory, &self.speaker_name, wall_time, muxer)?
                    .append_frames(&frames)?
            }
        };
        self.open_file = Some((file, Instant::now()));
        Ok(byte_count)
    }

    fn close_idle_file(&mut self) {
        if let Some((file, _)) = self
            .open_file
            .take_if(|(_, write_time)| write_time.elapsed() >= IDLE_TIMEOUT)
        {
            self.closed_file = file.close();
        }
    }

    fn take_file(&mut self) -> Option<RecordingFile> {
        match self.open_file.take() {
            Some((file, _)) => Some(file),
            None => self.closed_file.take()?.reopen(),
        }
    }
}

/// Adds `frame` to `chain` and returns `true`, unless a frame that it needs was not recorded.
fn extend_chain(chain: &mut Vec<OutputFrame>, frame: &OutputFrame) -> bool {
    let reference_index = frame.index.0.wrapping_sub(frame.reference_distance.into());
    let is_decodable = if frame.reference_distance == 0 {
        chain.clear();
        frame.kind == MediaKind::Audio || read_picture_format(&frame.data).is_some()
    } else {
        chain.len() < MAX_CHAIN_FRAME_COUNT
            && chain
                .iter()
                .any(|earlier| earlier.index.0 == reference_index)
    };
    if is_decodable {
        chain.push(frame.clone());
    }
    is_decodable
}
