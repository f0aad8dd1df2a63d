//! The thread that performs every disk operation.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorView, GrantId, LocalTime, OutputFrame, StateView};

use crate::directory::probe_directory;
use crate::event::Change;
use crate::recording::{MAX_FRAME_AGE, REPETITION_DELAY, Recording};
use crate::seminar_end::{SeminarEnd, SeminarEndDetector};
use crate::status::SharedStatus;
use crate::wall_clock::WallClock;

/// The delay of a grant's first write, so that the header lists all of its sources.
const FIRST_WRITE_DELAY: Duration = Duration::from_millis(1300);
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// The delay from a failure to the next probe, which keeps a fault reported while nobody speaks.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// After an outage, a station may receive the next seminar for this long before it learns that the
/// previous one ended.
const MAX_END_REPORT_DELAY: Duration = Duration::from_secs(5);

/// An element of the queue. `output_time` and `enqueue_time` are one instant on two clocks.
pub(crate) struct Message {
    pub output_time: LocalTime,
    pub enqueue_time: Instant,
    pub payload: Payload,
}

pub(crate) enum Payload {
    Frame {
        speaker_name: Arc<str>,
        frame: OutputFrame,
    },
    LateFrame(OutputFrame),
    /// The newest screen frame of `grant` was still on the speaker's screen at `time`.
    ScreenConfirmation {
        grant: GrantId,
        time: LocalTime,
    },
    Views(Box<(FloorView, StateView)>),
}

struct ScheduledRecording {
    recording: Recording,
    write_time: Instant,
    /// The enqueue time of the oldest frame that is not on the disk.
    backlog_start_time: Option<Instant>,
}

pub(crate) struct Writer {
    directory: PathBuf,
    status: SharedStatus,
    recordings: [Option<ScheduledRecording>; SLOT_COUNT],
    /// Present while the latest disk operation has failed.
    probe_time: Option<Instant>,
    /// The output time and the enqueue time of the newest message.
    clock_sample: (LocalTime, Instant),
    wall_clock: WallClock,
    /// The station's newest views.
    views: Option<Box<(FloorView, StateView)>>,
    end_detector: SeminarEndDetector,
    /// The event with which every file starts once a seminar has ended.
    previous_end: Option<Change>,
}

impl Writer {
    pub(crate) fn new(directory: PathBuf, status: SharedStatus) -> Self {
        Self {
            directory,
            status,
            recordings: Default::default(),
            probe_time: None,
            clock_sample: (LocalTime::default(), Instant::now()),
            wall_clock: WallClock::default(),
            views: None,
            end_detector: SeminarEndDetector::default(),
            previous_end: None,
        }
    }

    /// Probes the directory, and reports and returns the error.
    pub(crate) fn check_directory(&mut self) -> io::Result<()> {
        self.start_disk_operation();
        self.probe_time = None;
        probe_directory(&self.directory).inspect_err(|error| self.report_failure(0, error))
    }

    /// Runs until the queue is disconnected, and then writes the remaining frames.
    pub(crate) fn process_queue(mut self, receiver: &Receiver<Message>) {
        loop {
            self.status
                .set_backlog_start_time(self.get_backlog_start_time());
            let first_message = match receiver.recv_timeout(self.compute_timeout()) {
                Err(RecvTimeoutError::Disconnected) => break,
                result => result.ok(),
            };
            // The whole backlog goes into one write, so a slow disk gets fewer and larger writes.
            for message in first_message.into_iter().chain(receiver.try_iter()) {
                self.handle_message(message);
            }
            self.advance_time(self.estimate_time());
            for slot_index in 0..SLOT_COUNT {
                if self.recordings[slot_index]
                    .as_ref()
                    .is_some_and(|entry| entry.write_time <= Instant::now())
                {
                    self.write_recording(slot_index, REPETITION_DELAY);
                }
            }
            if self.probe_time.is_some_and(|time| time <= Instant::now()) {
                _ = self.check_directory();
            }
        }
        self.advance_time(LocalTime::from_micros(i64::MAX));
        for slot_index in 0..SLOT_COUNT {
            self.end_file(slot_index);
        }
    }

    /// Returns the present time on the station's clock.
    fn estimate_time(&self) -> LocalTime {
        self.clock_sample.0 + self.clock_sample.1.elapsed()
    }

    fn advance_time(&mut self, now: LocalTime) {
        for entry in self.recordings.iter_mut().flatten() {
            entry.recording.release_frames(Some(now));
        }
        if let Some(end) = self.end_detector.take_due_end(now) {
            self.end_seminar(end);
        }
    }

    /// Ends every file. That of a turn that has ended stays unchanged, so its video stays current.
    fn end_seminar(&mut self, SeminarEnd { time, is_commanded }: SeminarEnd) {
        self.wall_clock
            .handle_activity(time, self.estimate_time() - time);
        let unix_time = self
            .wall_clock
            .convert_to_system_time(time)
            .duration_since(SystemTime::UNIX_EPOCH);
        let unix_time_ms = unix_time.unwrap_or_default().as_millis() as u64;
        let previous_end = Change::PreviousSeminarEnd { unix_time_ms };
        for slot_index in 0..SLOT_COUNT {
            if let Some(ScheduledRecording { recording, .. }) = &mut self.recordings[slot_index]
                && (is_commanded || time - recording.start_time > MAX_END_REPORT_DELAY)
            {
                recording.release_frames(None);
                recording.event_log.log_seminar_end(time, unix_time_ms);
                self.end_file(slot_index);
            }
        }
        for ScheduledRecording { recording, .. } in self.recordings.iter_mut().flatten() {
            recording.is_suspended = is_commanded;
            recording.event_log.set_state(time, previous_end.clone());
        }
        self.previous_end = Some(previous_end);
        self.apply_views(time);
    }

    /// Passes on the newest views, unless they follow an end that the files have not reached.
    fn apply_views(&mut self, now: LocalTime) {
        let Some(views) = self
            .views
            .as_ref()
            .filter(|_| !self.end_detector.is_end_pending())
        else {
            return;
        };
        for entry in self.recordings.iter_mut().flatten() {
            entry.recording.handle_views(now, views);
        }
    }

    fn find_recording(&mut self, grant: GrantId) -> Option<&mut Recording> {
        let entry = self.recordings[grant.slot.index()].as_mut()?;
        (entry.recording.grant == grant).then_some(&mut entry.recording)
    }

    fn compute_timeout(&self) -> Duration {
        let entries = self.recordings.iter().flatten();
        let due_times = entries.map(|entry| entry.write_time).chain(self.probe_time);
        due_times
            .min()
            .map_or(Duration::MAX, |time| time - Instant::now())
    }

    fn get_backlog_start_time(&self) -> Option<Instant> {
        let entries = self.recordings.iter().flatten();
        entries.filter_map(|entry| entry.backlog_start_time).min()
    }

    /// Publishes the backlog before an operation that may block. Later frames wait in the queue.
    fn start_disk_operation(&self) {
        let start_time = self.get_backlog_start_time().unwrap_or_else(Instant::now);
        self.status.set_backlog_start_time(Some(start_time));
    }

    fn handle_message(&mut self, message: Message) {
        self.clock_sample = (message.output_time, message.enqueue_time);
        self.advance_time(message.output_time);
        match message.payload {
            Payload::Frame {
                speaker_name,
                frame,
            } => {
                self.wall_clock
                    .handle_activity(message.output_time, message.enqueue_time.elapsed());
                let entry = self.select_recording(frame.grant, &speaker_name);
                entry.backlog_start_time.get_or_insert(message.enqueue_time);
                entry
                    .recording
                    .add_frame(message.output_time, speaker_name, frame);
            }
            Payload::LateFrame(frame) => {
                if let Some(recording) = self.find_recording(frame.grant) {
                    recording.add_late_frame(frame);
                }
            }
            Payload::ScreenConfirmation { grant, time } => {
                if let Some(recording) = self.find_recording(grant) {
                    recording.confirm_screen(time);
                }
            }
            Payload::Views(views) => {
                let entries = self.recordings.iter().flatten();
                let playout_delay = entries
                    .map(|entry| entry.recording.event_log.playout_delay)
                    .max();
                self.end_detector.handle_state(
                    message.output_time,
                    &views.1,
                    playout_delay.unwrap_or_default(),
                );
                self.views = Some(views);
                self.apply_views(message.output_time);
            }
        }
    }

    /// Returns the recording of `grant`, which replaces that of an earlier grant of its slot.
    fn select_recording(
        &mut self,
        grant: GrantId,
        speaker_name: &Arc<str>,
    ) -> &mut ScheduledRecording {
        let slot_index = grant.slot.index();
        if self.recordings[slot_index]
            .as_ref()
            .is_some_and(|entry| entry.recording.grant != grant)
        {
            self.end_file(slot_index);
            self.recordings[slot_index] = None;
        }
        self.recordings[slot_index].get_or_insert_with(|| {
            let mut recording = Recording::new(grant, speaker_name.clone(), self.clock_sample.0);
            if let Some(change) = self.previous_end.clone() {
                recording.event_log.set_state(recording.start_time, change);
            }
            if let Some(views) = &self.views {
                // The state precedes the first frame.
                recording.handle_views(self.clock_sample.0 - MAX_FRAME_AGE, views);
            }
            ScheduledRecording {
                recording,
                write_time: Instant::now() + FIRST_WRITE_DELAY,
                backlog_start_time: None,
            }
        })
    }

    /// Writes all of a slot's frames, and finishes its file.
    fn end_file(&mut self, slot_index: usize) {
        if let Some(entry) = &mut self.recordings[slot_index] {
            entry.recording.release_frames(None);
        }
        self.write_recording(slot_index, Duration::ZERO);
        if let Some(entry) = &mut self.recordings[slot_index]
            && let Err(error) = entry.recording.end_file()
        {
            self.report_failure(0, &error);
        }
    }

    /// Writes a slot's frames, and its static screen up to `repetition_delay` before the present.
    fn write_recording(&mut self, slot_index: usize, repetition_delay: Duration) {
        self.start_disk_operation();
        let now = self.estimate_time();
        let Some(entry) = &mut self.recordings[slot_index] else {
            return;
        };
        entry.write_time = Instant::now() + WRITE_INTERVAL;
        entry.backlog_start_time = None;
        let recording = &mut entry.recording;
        recording.repeat_confirmed_screen(now - repetition_delay);
        let frame_count = recording.get_pending_frame_count();
        let result = recording.write_pending_frames(&self.directory, &self.wall_clock);
        if let Some((frame_count, message)) = recording.take_refusal() {
            self.status.record_failure(frame_count, Some(message));
        }
        match result {
            Ok(0) => {}
            Ok(byte_count) => {
                self.status.record_write(byte_count);
                self.probe_time = None;
            }
            Err(error) => self.report_failure(frame_count, &error),
        }
    }

    fn report_failure(&mut self, dropped_frame_count: usize, error: &io::Error) {
        let message = format!("cannot write a recording in {:?}: {error}", self.directory);
        // The station reports the status, except for the last writes before it exits.
        if dropped_frame_count > 0 && self.status.get_snapshot().error.as_ref() != Some(&message) {
            tracing::error!("{message}");
        }
        self.status
            .record_failure(dropped_frame_count, Some(message));
        self.probe_time = Some(Instant::now() + PROBE_INTERVAL);
    }
}
