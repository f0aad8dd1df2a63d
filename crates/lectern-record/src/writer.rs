//! The thread that performs every disk operation.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lectern_types::{FloorView, GrantId, LocalTime, MediaKind, OutputFrame, StateView};

use crate::directory::probe_directory;
use crate::event::Change;
use crate::queue::{Batch, Message, Payload, Queue};
use crate::reader::was_recorded_after_end;
use crate::recording::{FirstFile, MAX_FRAME_AGE, REPETITION_DELAY, Recording};
use crate::seminar_end::{MAX_END_REPORT_DELAY, SeminarEnd, SeminarEndDetector};
use crate::status::SharedStatus;
use crate::wall_clock::WallClock;

/// The delay of a grant's first write, so that the header lists all of its sources.
const FIRST_WRITE_DELAY: Duration = Duration::from_millis(1300);
/// The age of a turn's first audio frame that [`FIRST_WRITE_DELAY`] leaves of the 2 s that a kill may cost.
const MAX_FIRST_FRAME_AGE: Duration = Duration::from_millis(500);
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// The delay from a failure to the next probe, which keeps a fault reported while nobody speaks.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

struct ScheduledRecording {
    recording: Recording,
    write_time: Instant,
    /// The enqueue time of the oldest frame that is not on the disk.
    backlog_start_time: Option<Instant>,
    /// The output time of the oldest frame that `recording` holds, also after a write that left it there.
    held_start_time: Option<LocalTime>,
}

pub(crate) struct Writer {
    directory: PathBuf,
    status: SharedStatus,
    /// The newest turn of each slot, and those before it whose files are open, oldest first.
    recordings: Vec<ScheduledRecording>,
    /// Present while the latest disk operation has failed.
    probe_time: Option<Instant>,
    /// The output time of the oldest frame that the disk has refused since it last worked, and its error.
    write_failure: Option<(LocalTime, String)>,
    /// The output time and the enqueue time of the newest message.
    clock_sample: (LocalTime, Instant),
    wall_clock: WallClock,
    /// The station's newest views.
    views: Option<Arc<(FloorView, StateView)>>,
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
            write_failure: None,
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
        probe_directory(&self.directory).inspect_err(|error| _ = self.report_failure(0, error))
    }

    /// Runs until the queue is closed, and then writes the remaining frames.
    pub(crate) fn process_queue(mut self, queue: &Queue) {
        loop {
            self.status
                .set_backlog_start_time(self.get_backlog_start_time());
            let Some(messages) =
                queue.take_messages(self.compute_timeout(), self.find_unstored_start_time())
            else {
                break;
            };
            // The whole backlog goes into one write, so a slow disk gets fewer and larger writes.
            for message in messages {
                self.handle_message(message);
            }
            queue.set_writer_state(
                self.wall_clock.clone(),
                self.end_detector.get_later_grants(),
            );
            self.advance_time(self.estimate_time());
            for index in 0..self.recordings.len() {
                if self.recordings[index].write_time <= Instant::now() {
                    self.write_recording(index, REPETITION_DELAY);
                }
            }
            self.remove_replaced_recordings();
            if self.probe_time.is_some_and(|time| time <= Instant::now()) {
                _ = self.check_directory();
            }
            // A running station reports the dropped frames as a problem. An exiting one rescues them.
            if self.probe_time.is_none() && !queue.is_closed() {
                self.write_failure = None;
            }
        }
        self.end_files();
    }

    /// Writes the `messages` that another writer has not stored, whose streams start with `context`.
    pub(crate) fn process_backlog(mut self, Batch { context, messages }: Batch) {
        let Some(&Message {
            output_time,
            enqueue_time,
            ..
        }) = messages.front()
        else {
            return;
        };
        (self.wall_clock, self.end_detector) = (context.wall_clock, context.end_detector);
        let frames = context.frames.into_iter();
        let frames = frames.map(|(speaker_name, frame)| Payload::Frame {
            speaker_name,
            frame,
        });
        for payload in context.views.map(Payload::Views).into_iter().chain(frames) {
            self.handle_message(Message {
                output_time,
                enqueue_time,
                payload,
            });
        }
        for message in messages {
            self.handle_message(message);
        }
        self.end_files();
    }

    fn end_files(&mut self) {
        self.advance_time(LocalTime::from_micros(i64::MAX));
        for index in 0..self.recordings.len() {
            self.end_file(index);
        }
        let error = self.write_failure.take().map(|(_, message)| message);
        self.status.set_exit_error(error);
    }

    /// Forgets each turn that has a successor in its slot, once all of it is on the disk.
    fn remove_replaced_recordings(&mut self) {
        for index in (0..self.recordings.len()).rev() {
            let (entry, later_entries) = (&self.recordings[index], &self.recordings[index + 1..]);
            let slot = entry.recording.grant.slot;
            if entry.backlog_start_time.is_none()
                && entry.recording.is_idle()
                && (later_entries.iter()).any(|later| later.recording.grant.slot == slot)
            {
                self.recordings.remove(index);
            }
        }
    }

    /// Returns the present time on the station's clock.
    fn estimate_time(&self) -> LocalTime {
        self.clock_sample.0 + self.clock_sample.1.elapsed()
    }

    fn update_wall_clock(&mut self, output_time: LocalTime, age: Duration, turn_id: Option<u64>) {
        if self.wall_clock.needs_sample(output_time) {
            self.start_disk_operation();
        }
        self.wall_clock
            .handle_activity(output_time, age, turn_id, &self.directory);
        self.continue_seminar(output_time);
    }

    /// Dates the running seminar after its earlier files, if the clock is days behind them.
    fn continue_seminar(&mut self, now: LocalTime) {
        let seminar = self.views.as_ref().map(|views| &views.1.seminar);
        let id = seminar.and_then(|seminar| seminar.id.filter(|_| !seminar.is_over));
        let Some(id) = id.filter(|&id| self.wall_clock.needs_seminar_check(now, id)) else {
            return;
        };
        self.start_disk_operation();
        let previous_clock = self.wall_clock.clone();
        if self.wall_clock.continue_seminar(now, id, &self.directory) {
            // A file that was created before the ID was known has the wrong date.
            for index in 0..self.recordings.len() {
                if let Err(error) = self.recordings[index].recording.end_file() {
                    self.report_failure(0, &error);
                }
            }
            if let Err(error) =
                (self.wall_clock).redate_files(&previous_clock, now, &self.directory)
            {
                self.report_failure(0, &error);
            }
        }
    }

    fn advance_time(&mut self, now: LocalTime) {
        for entry in &mut self.recordings {
            entry.recording.release_frames(Some(now));
        }
        if let Some(end) = self.end_detector.take_due_end(now) {
            self.end_seminar(end);
        }
    }

    /// Ends every file. That of a turn that has ended stays unchanged, so its video stays current.
    fn end_seminar(&mut self, SeminarEnd { time, is_commanded }: SeminarEnd) {
        self.update_wall_clock(time, self.estimate_time() - time, None);
        let unix_time = self
            .wall_clock
            .convert_to_system_time(time)
            .duration_since(SystemTime::UNIX_EPOCH);
        let unix_time_ms = unix_time.unwrap_or_default().as_millis() as u64;
        let previous_end = Change::PreviousSeminarEnd {
            unix_time_ms,
            is_commanded,
        };
        for index in 0..self.recordings.len() {
            let recording = &mut self.recordings[index].recording;
            if is_commanded || time - recording.start_time > MAX_END_REPORT_DELAY {
                recording.is_suspended |=
                    is_commanded && self.end_detector.has_missed_seminar(time);
                recording.release_frames(None);
                recording
                    .event_log
                    .log_seminar_end(time, unix_time_ms, is_commanded);
                self.end_file(index);
            }
        }
        for ScheduledRecording { recording, .. } in &mut self.recordings {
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
        for entry in &mut self.recordings {
            entry.recording.handle_views(now, views);
        }
    }

    fn find_recording(&mut self, grant: GrantId) -> Option<&mut Recording> {
        let mut recordings = self.recordings.iter_mut().map(|entry| &mut entry.recording);
        recordings.find(|recording| recording.grant == grant)
    }

    fn compute_timeout(&self) -> Duration {
        let entries = self.recordings.iter();
        let due_times = entries.map(|entry| entry.write_time).chain(self.probe_time);
        due_times
            .min()
            .map_or(Duration::MAX, |time| time - Instant::now())
    }

    fn get_backlog_start_time(&self) -> Option<Instant> {
        let entries = self.recordings.iter();
        entries.filter_map(|entry| entry.backlog_start_time).min()
    }

    /// Returns the output time of the oldest frame that an exit would have to rescue.
    fn find_unstored_start_time(&self) -> Option<LocalTime> {
        let held_times = (self.recordings.iter()).filter_map(|entry| entry.held_start_time);
        let refused_time = self.write_failure.as_ref().map(|(time, _)| *time);
        held_times.chain(refused_time).min()
    }

    /// Publishes the backlog before an operation that may block. Later frames wait in the queue.
    fn start_disk_operation(&self) {
        let start_time = self.get_backlog_start_time().unwrap_or_else(Instant::now);
        self.status.record_operation_start(start_time);
    }

    fn handle_message(&mut self, message: Message) {
        self.clock_sample = (message.output_time, message.enqueue_time);
        self.advance_time(message.output_time);
        match message.payload {
            Payload::Frame {
                speaker_name,
                frame,
            } => {
                let first_write_delay = compute_first_write_delay(message.output_time, &frame);
                let recording =
                    self.prepare_recording(frame.grant, &speaker_name, first_write_delay);
                recording.add_frame(message.output_time, speaker_name, frame);
            }
            Payload::LateFrame {
                speaker_name,
                frame,
            } => {
                let recording =
                    self.prepare_recording(frame.grant, &speaker_name, FIRST_WRITE_DELAY);
                recording.add_late_frame(message.output_time, speaker_name, frame);
            }
            Payload::TrackDeclaration(keyframe) => {
                if let Some(recording) = self.find_recording(keyframe.grant) {
                    recording.declared_keyframe = Some(keyframe);
                }
            }
            Payload::ScreenConfirmation { grant, time } => {
                if let Some(recording) = self.find_recording(grant) {
                    recording.confirm_screen(time);
                }
            }
            Payload::Release(grant) => {
                if let Some(recording) = self.find_recording(grant) {
                    recording.release_frames(None);
                    recording.event_log.is_released = true;
                }
            }
            Payload::Views(views) => {
                let entries = self.recordings.iter();
                let playout_delay = entries
                    .map(|entry| entry.recording.event_log.playout_delay)
                    .max();
                self.end_detector.handle_state(
                    message.output_time,
                    &views.1,
                    playout_delay.unwrap_or_default(),
                );
                self.end_detector
                    .track_grants(message.output_time, &views.0, &views.1, |grant| {
                        was_recorded_after_end(&self.directory, grant.nonce, &views.1.seminar)
                    });
                // A station that has just started learns of an earlier end after its first frames,
                // and a presenter that has restarted repeats its end after its first frames.
                for ScheduledRecording { recording, .. } in &mut self.recordings {
                    let is_new = message.output_time - recording.start_time <= MAX_END_REPORT_DELAY
                        && !self.end_detector.is_end_pending();
                    recording.is_suspended |= (is_new
                        || self.end_detector.has_missed_seminar(message.output_time))
                        && self.end_detector.has_outlasted_seminar(recording.grant);
                }
                for grant in self.end_detector.get_later_grants().to_vec() {
                    self.previous_end = None;
                    if let Some(recording) = self.find_recording(grant) {
                        recording.is_suspended = false;
                    }
                }
                self.views = Some(views);
                self.continue_seminar(message.output_time);
                self.apply_views(message.output_time);
            }
        }
    }

    /// Returns the recording of `grant`, with the wall clock and the backlog updated for the newest message.
    fn prepare_recording(
        &mut self,
        grant: GrantId,
        speaker_name: &Arc<str>,
        first_write_delay: Duration,
    ) -> &mut Recording {
        let (output_time, enqueue_time) = self.clock_sample;
        self.update_wall_clock(output_time, enqueue_time.elapsed(), Some(grant.nonce));
        let entry = self.select_recording(grant, speaker_name, first_write_delay);
        entry.backlog_start_time.get_or_insert(enqueue_time);
        entry.held_start_time.get_or_insert(output_time);
        &mut entry.recording
    }

    /// Returns the recording of `grant`, which is added if it is new.
    fn select_recording(
        &mut self,
        grant: GrantId,
        speaker_name: &Arc<str>,
        first_write_delay: Duration,
    ) -> &mut ScheduledRecording {
        let mut entries = self.recordings.iter();
        if let Some(index) = entries.position(|entry| entry.recording.grant == grant) {
            return &mut self.recordings[index];
        }
        let mut recording = Recording::new(grant, speaker_name.clone(), self.clock_sample.0);
        recording.is_suspended = self.end_detector.has_outlasted_seminar(grant);
        let clock = Change::Clock(self.wall_clock.id);
        for change in self.previous_end.clone().into_iter().chain([clock]) {
            recording.event_log.set_state(recording.start_time, change);
        }
        if let Some(views) = &self.views {
            // The state precedes the first frame.
            recording.handle_views(self.clock_sample.0 - MAX_FRAME_AGE, views);
        }
        self.recordings.push(ScheduledRecording {
            recording,
            // After a stall the write is due at once, before the queue forgets these frames.
            write_time: self.clock_sample.1 + first_write_delay,
            backlog_start_time: None,
            held_start_time: None,
        });
        self.recordings.last_mut().expect("an entry was added")
    }

    /// Writes all of a turn's frames, and finishes its file.
    fn end_file(&mut self, index: usize) {
        self.recordings[index].recording.release_frames(None);
        self.write_recording(index, Duration::ZERO);
        // No later write belongs to this file, so a kept backlog uses up its attempts now.
        while self.recordings[index].recording.get_pending_frame_count() > 0 {
            self.write_recording(index, Duration::ZERO);
        }
        self.recordings[index].recording.first_file = FirstFile::NotAttempted;
        self.start_disk_operation();
        if let Err(error) = self.recordings[index].recording.end_file() {
            self.report_failure(0, &error);
        }
    }

    /// Writes a turn's frames, and its static screen up to `repetition_delay` before the present.
    fn write_recording(&mut self, index: usize, repetition_delay: Duration) {
        self.start_disk_operation();
        let now = self.estimate_time();
        let entry = &mut self.recordings[index];
        entry.write_time = Instant::now() + WRITE_INTERVAL;
        entry.backlog_start_time = None;
        let recording = &mut entry.recording;
        recording.repeat_confirmed_screen(now - repetition_delay);
        recording.release_new_sources();
        let frame_count = recording.get_pending_frame_count();
        let result = recording.write_pending_frames(&self.directory, &self.wall_clock);
        if let Some((frame_count, message)) = recording.take_refusal() {
            self.status.record_failure(frame_count, Some(message));
        }
        let (kept_count, held_start_time) =
            (recording.get_pending_frame_count(), entry.held_start_time);
        if kept_count == 0 {
            entry.held_start_time = recording.find_waiting_start_time();
        }
        match result {
            Ok(0) => {}
            Ok(byte_count) => {
                self.status.record_write(byte_count);
                self.probe_time = None;
            }
            Err(error) => {
                let dropped_count = frame_count.saturating_sub(kept_count);
                let message = self.report_failure(dropped_count, &error);
                if dropped_count > 0 {
                    // The repetitions of a static screen have no output time.
                    let time = held_start_time.unwrap_or(self.clock_sample.0);
                    let (start_time, _) = self.write_failure.get_or_insert((time, message));
                    *start_time = time.min(*start_time);
                }
            }
        }
    }

    /// Returns the message that it reports.
    fn report_failure(&mut self, dropped_frame_count: usize, error: &io::Error) -> String {
        let message = format!("cannot write a recording in {:?}: {error}", self.directory);
        // The station reports the status, except for the last writes before it exits.
        if dropped_frame_count > 0 && self.status.get_snapshot().error.as_ref() != Some(&message) {
            tracing::error!("{message}");
        }
        self.status
            .record_failure(dropped_frame_count, Some(message.clone()));
        self.probe_time = Some(Instant::now() + PROBE_INTERVAL);
        message
    }
}

/// Shortens [`FIRST_WRITE_DELAY`] by the time that audio has spent in a long playout buffer.
fn compute_first_write_delay(output_time: LocalTime, frame: &OutputFrame) -> Duration {
    let excess_age = (output_time - frame.capture_time).saturating_sub(MAX_FIRST_FRAME_AGE);
    match frame.kind {
        MediaKind::Audio => FIRST_WRITE_DELAY.saturating_sub(excess_age),
        MediaKind::Video | MediaKind::Screen => FIRST_WRITE_DELAY,
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use lectern_types::{FrameIndex, Holder, SeminarId, Slot, SlotState};

    use super::*;
    use crate::element::SegmentInfo;
    use crate::file::RecordingFile;
    use crate::queue::CAPACITY;
    use crate::{FileSummary, read_summary};

    const GRANT: GrantId = GrantId {
        slot: Slot::ALL[0],
        nonce: 1,
    };

    /// Returns 10 ms of Opus.
    fn build_frame(index: u32) -> OutputFrame {
        OutputFrame {
            grant: GRANT,
            kind: MediaKind::Audio,
            index: FrameIndex(index),
            reference_distance: 0,
            capture_time: LocalTime::from_micros(10_000 * i64::from(index)),
            rtp_timestamp: 480 * index,
            scene: Default::default(),
            codec: Default::default(),
            data: vec![0xf0, 0xff, 0xfe].into(),
        }
    }

    fn build_message(frame: OutputFrame) -> Message {
        Message {
            output_time: frame.capture_time,
            enqueue_time: Instant::now(),
            payload: Payload::Frame {
                speaker_name: "Namur".into(),
                frame,
            },
        }
    }

    /// Queues a whole turn, as during a stall, and then writes it. Returns the summaries in `directory`.
    fn record_turn(directory: &Path, frame_count: u32) -> Vec<FileSummary> {
        let (queue, speaker_name) = (Queue::default(), Arc::<str>::from("Namur"));
        let push_payload = |index, payload| {
            queue.push_message(Message {
                output_time: build_frame(index).capture_time,
                enqueue_time: Instant::now(),
                payload,
            })
        };
        let mut floor = FloorView::default();
        floor.slots[0] = SlotState::Held(Holder {
            grant: GRANT,
            name: speaker_name.clone(),
        });
        push_payload(0, Payload::Views((floor, StateView::default()).into()));
        for index in 0..frame_count {
            let (speaker_name, frame) = (speaker_name.clone(), build_frame(index));
            push_payload(
                index,
                Payload::Frame {
                    speaker_name,
                    frame,
                },
            );
        }
        push_payload(frame_count, Payload::Release(GRANT));
        push_payload(frame_count, Payload::Views(Arc::default()));
        queue.close_queue();
        Writer::new(directory.into(), SharedStatus::default()).process_queue(&queue);
        let entries = directory.read_dir().unwrap();
        Vec::from_iter(entries.map(|entry| read_summary(&entry.unwrap().path()).unwrap()))
    }

    #[test]
    fn speech_that_a_full_queue_dropped_before_the_release_is_an_outage() {
        let directory = tempfile::tempdir().unwrap();
        let summaries = record_turn(directory.path(), CAPACITY as u32 + 2000);
        let outages_ms = summaries[0].outages_ms.iter();
        let durations_s = outages_ms.map(|range| (range.end - range.start) / 1000);
        assert_eq!(Vec::from_iter(durations_s), [20]);
    }

    #[test]
    fn turn_continues_after_its_earlier_file_if_the_clock_is_days_behind_but_not_ahead() {
        let (now, offset) = (SystemTime::now(), Duration::from_secs(3 * 86_400));
        for (start_time, is_clock_behind) in [(now - offset, false), (now + offset, true)] {
            let directory = tempfile::tempdir().unwrap();
            let info = SegmentInfo {
                speaker_name: "Namur",
                turn_id: GRANT.nonce,
                start_time,
            };
            let frames = [build_frame(0)];
            let file =
                RecordingFile::create(directory.path(), &info, LocalTime::default(), &frames);
            file.unwrap().append_batch(&frames, Vec::new()).unwrap();
            let summaries = record_turn(directory.path(), 100);
            let delays = summaries
                .iter()
                .map(|summary| summary.start_time.duration_since(start_time));
            let mut delays_s = Vec::from_iter(delays.map(|delay| delay.unwrap().as_secs()));
            delays_s.sort_unstable();
            assert_eq!(delays_s[1] == 5, is_clock_behind, "{delays_s:?}");
        }
    }

    #[test]
    fn new_turn_continues_after_its_seminar_if_the_clock_is_days_behind() {
        let start_time = SystemTime::now() + Duration::from_secs(3 * 86_400);
        for (id, views_index, is_continued) in [(7, 0, true), (7, 50, true), (8, 0, false)] {
            let directory = tempfile::tempdir().unwrap();
            let info = SegmentInfo {
                speaker_name: "Namur",
                turn_id: GRANT.nonce + 1,
                start_time,
            };
            let (frames, time) = ([build_frame(0)], LocalTime::default());
            let file = RecordingFile::create(directory.path(), &info, time, &frames);
            let changes = vec![(time, Change::Seminar(vec![SeminarId(7)]))];
            file.unwrap().append_batch(&frames, changes).unwrap();
            let mut writer = Writer::new(directory.path().into(), SharedStatus::default());
            let mut state = StateView::default();
            state.seminar.id = Some(SeminarId(id));
            for index in 0..100 {
                if index == views_index {
                    writer.handle_message(Message {
                        payload: Payload::Views((FloorView::default(), state.clone()).into()),
                        ..build_message(build_frame(index))
                    });
                }
                writer.handle_message(build_message(build_frame(index)));
            }
            writer.end_files();
            let entries = directory.path().read_dir().unwrap();
            let mut summaries = entries.map(|entry| read_summary(&entry.unwrap().path()).unwrap());
            let summary = summaries.find(|summary| summary.turn_id == Some(GRANT.nonce));
            let delay = summary.unwrap().start_time.duration_since(start_time);
            assert_eq!(
                delay.ok().map(|delay| delay.as_secs()),
                is_continued.then_some(5),
                "seminar {id}"
            );
        }
    }

    #[test]
    fn file_from_before_the_id_was_known_moves_with_its_seminar() {
        let (directory, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let seminar_time = now + Duration::from_secs(3 * 86_400);
        // The second file has no ID either, but another process recorded it.
        let other_time = now - Duration::from_secs(20);
        for (start_time, ids) in [(seminar_time, vec![SeminarId(7)]), (other_time, vec![])] {
            let info = SegmentInfo {
                speaker_name: "Leuven",
                turn_id: GRANT.nonce + 1,
                start_time,
            };
            let (frames, time) = ([build_frame(0)], LocalTime::default());
            let file = RecordingFile::create(directory.path(), &info, time, &frames);
            let changes = vec![(time, Change::Seminar(ids))];
            file.unwrap().append_batch(&frames, changes).unwrap();
        }
        let mut writer = Writer::new(directory.path().into(), SharedStatus::default());
        let mut state = StateView::default();
        state.seminar.id = Some(SeminarId(7));
        for index in 0..300 {
            if index == 200 {
                writer.write_recording(0, Duration::ZERO);
                writer.handle_message(Message {
                    payload: Payload::Views((FloorView::default(), state.clone()).into()),
                    ..build_message(build_frame(index))
                });
            }
            writer.handle_message(build_message(build_frame(index)));
        }
        writer.end_files();

        let mut files = Vec::from_iter(directory.path().read_dir().unwrap().map(|entry| {
            let path = entry.unwrap().path();
            let start_time = read_summary(&path).unwrap().start_time;
            let date = humantime::format_rfc3339_seconds(start_time).to_string();
            assert!(path.to_str().unwrap().contains(&date.replace(':', "-")));
            let contents = crate::read_contents(std::fs::File::open(path).unwrap()).unwrap();
            assert_eq!(contents.damaged_byte_count, 0);
            (start_time, contents.frames[MediaKind::Audio as usize].len())
        }));
        files.sort_unstable();
        let add_delay = |delay_ms| seminar_time + Duration::from_millis(delay_ms);
        let expected = [
            (other_time, 1),
            (seminar_time, 1),
            (add_delay(5001), 199),
            (add_delay(6991), 101),
        ];
        assert_eq!(files, expected);
    }

    #[test]
    fn turn_that_waited_in_a_stall_is_written_before_the_next_batch_is_taken() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = Writer::new(directory.path().into(), SharedStatus::default());
        writer.handle_message(Message {
            enqueue_time: Instant::now() - 2 * FIRST_WRITE_DELAY,
            ..build_message(build_frame(0))
        });
        assert_eq!(writer.compute_timeout(), Duration::ZERO);
    }

    #[test]
    fn backlog_outlasts_a_failed_write() {
        let root = tempfile::tempdir().unwrap();
        let (directory, status) = (root.path().join("recordings"), SharedStatus::default());
        let mut writer = Writer::new(directory.clone(), status.clone());
        for frame in (0..1000).map(build_frame) {
            writer.handle_message(build_message(frame));
        }
        std::fs::write(&directory, "not a directory").unwrap();
        writer.write_recording(0, Duration::ZERO);
        std::fs::remove_file(&directory).unwrap();
        writer.end_files();
        let status = status.get_snapshot();
        assert_eq!((status.failure_count, status.dropped_frame_count), (1, 0));
        let path = directory
            .read_dir()
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        let contents = crate::read_contents(std::fs::File::open(path).unwrap()).unwrap();
        assert_eq!(contents.frames[MediaKind::Audio as usize].len(), 1000);
    }

    /// Records 10 s of a turn that the disk refuses, and then 1 s of the turn `nonce`. Returns the outages.
    fn record_after_refusal(nonce: u64) -> Vec<std::ops::Range<u64>> {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("recordings");
        let mut writer = Writer::new(directory.clone(), SharedStatus::default());
        std::fs::write(&directory, "not a directory").unwrap();
        for mut frame in (0..1100).map(build_frame) {
            let index = frame.index.0;
            if index >= 1000 {
                frame.grant.nonce = nonce;
            }
            writer.handle_message(build_message(frame));
            if index <= 1000 && index % 100 == 0 {
                writer.write_recording(0, Duration::ZERO);
            }
        }
        std::fs::remove_file(&directory).unwrap();
        writer.end_files();
        let entries = directory.read_dir().unwrap();
        let summaries = entries.map(|entry| read_summary(&entry.unwrap().path()).unwrap());
        Vec::from_iter(summaries.flat_map(|summary| summary.outages_ms))
    }

    #[test]
    fn start_of_a_turn_that_the_disk_refused_is_an_outage() {
        assert_eq!(
            record_after_refusal(GRANT.nonce).first(),
            Some(&(0..10_000))
        );
    }

    #[test]
    #[should_panic(expected = "the refused turn is no outage")]
    fn known_issue_turn_that_the_disk_refused_whole_is_no_outage() {
        let outages = record_after_refusal(GRANT.nonce + 1);
        assert!(!outages.is_empty(), "the refused turn is no outage");
    }

    #[test]
    fn speaker_who_went_on_air_after_the_end_is_rescued() {
        let [directory, rescue_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut floor, mut state) = (FloorView::default(), StateView::default());
        let presenter = GrantId {
            slot: Slot::ALL[1],
            nonce: 2,
        };
        (state.seminar.is_over, state.chair.is_ended, state.presenter) =
            (true, true, Some(presenter));
        let queue = Queue::default();
        for (index, grant) in [(0, presenter), (1000, GRANT)] {
            let name = "Namur".into();
            floor.slots[grant.slot.index()] = SlotState::Held(Holder { grant, name });
            queue.push_message(Message {
                payload: Payload::Views((floor.clone(), state.clone()).into()),
                ..build_message(build_frame(index))
            });
        }
        queue.close_queue();
        Writer::new(directory.path().into(), SharedStatus::default()).process_queue(&queue);
        queue.push_message(build_message(build_frame(1001)));
        Writer::new(rescue_directory.path().into(), SharedStatus::default())
            .process_backlog(queue.take_backlog());
        assert_eq!(rescue_directory.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn speaker_who_preceded_the_next_seminar_is_rescued_whole() {
        let [root, rescue_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let directory = root.path().join("recordings");
        std::fs::write(&directory, "not a directory").unwrap();
        let (mut floor, mut state) = (FloorView::default(), StateView::default());
        let presenter = GrantId {
            slot: Slot::ALL[1],
            nonce: 2,
        };
        let queue = Queue::default();
        for index in 0..2000 {
            if [0, 999, 1800].contains(&index) {
                let grant = if index == 0 { presenter } else { GRANT };
                let (name, is_over) = ("Namur".into(), index < 1800);
                floor.slots[grant.slot.index()] = SlotState::Held(Holder { grant, name });
                (state.seminar.is_over, state.chair.is_ended) = (is_over, is_over);
                state.presenter = Some(if is_over { presenter } else { GRANT });
                queue.push_message(Message {
                    payload: Payload::Views((floor.clone(), state.clone()).into()),
                    ..build_message(build_frame(index))
                });
            }
            if index >= 1000 {
                queue.push_message(build_message(build_frame(index)));
            }
        }
        queue.close_queue();
        Writer::new(directory, SharedStatus::default()).process_queue(&queue);
        Writer::new(rescue_directory.path().into(), SharedStatus::default())
            .process_backlog(queue.take_backlog());
        let entry = rescue_directory.path().read_dir().unwrap().next().unwrap();
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        let frames = crate::read_contents(file).unwrap().frames;
        assert_eq!(frames[MediaKind::Audio as usize].len(), 1000);
    }

    #[test]
    fn rescued_backlog_is_dated_by_the_clock_of_the_first_writer() {
        let [directory, rescue_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let create_writer =
            |directory: &Path| Writer::new(directory.into(), SharedStatus::default());
        let (queue, mut writer) = (Queue::default(), create_writer(directory.path()));
        // The system clock has stepped forward by an hour since this sample.
        let step = Duration::from_secs(3600);
        writer.update_wall_clock(LocalTime::default(), step, None);
        queue.push_message(build_message(build_frame(0)));
        queue.close_queue();
        writer.process_queue(&queue);
        queue.push_message(build_message(build_frame(1)));
        create_writer(rescue_directory.path()).process_backlog(queue.take_backlog());
        let path = rescue_directory
            .path()
            .read_dir()
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        assert!(read_summary(&path).unwrap().start_time + step / 2 < SystemTime::now());
    }
}
