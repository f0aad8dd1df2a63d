//! Indexes the log of a process that may transmit: its input frames and the roles it reported.

use std::collections::BTreeMap;

use lectern_trace::{
    AnswersSummary, AppendedRecord, Digest, InputRecord, LogError, LogSource, Micros,
    RepliesSummary, SeminarSummary, StationEvent, StationLogReader,
};
use lectern_types::{
    FloorStatus, FloorView, GrantId, MediaKind, PresenterStatus, QuestionId, SpeakerAction,
};

use super::placeholder::{PageTurn, Placeholders};
use super::uploads::Uploads;
use super::{Frame, StudioStream};
use crate::time_set::FOREVER;
use crate::timeline::Timeline;

/// The number of newest frames of a grant among which a PSNR record finds its frame.
const PSNR_SEARCH_DEPTH: usize = 4096;

/// What one process was fed, and what it reported about itself.
#[derive(Debug, Default)]
pub struct Sender {
    pub floor: Timeline<FloorView>,
    pub floor_status: Timeline<FloorStatus>,
    /// The grant under which the process presents.
    pub presenting_grant: Timeline<Option<GrantId>>,
    /// The question queue that the process shows.
    pub questions: Timeline<Vec<(QuestionId, Digest)>>,
    /// The ID and the text of each question that the process accepted from its user, in order.
    pub own_questions: Vec<(QuestionId, Digest)>,
    /// The own questions that it found on its disk.
    pub stored_questions: Vec<(QuestionId, Digest)>,
    /// The description that it announced when it first held a slot.
    pub first_description: Option<Digest>,
    /// The rectangles and the labels that it announced when it first presented.
    pub first_focus: Option<(Digest, Digest)>,
    /// The own questions that it does not show as dismissed.
    pub open_own_questions: Timeline<Vec<(QuestionId, Digest)>>,
    /// The own questions that a presenter restored, each with the time at which it was first shown.
    pub restored_questions: Vec<(Micros, (QuestionId, Digest))>,
    /// The poll and the own answer that the process shows.
    pub seminar: Timeline<SeminarSummary>,
    /// The title and the replies that the process shows.
    pub replies: Timeline<RepliesSummary>,
    /// Each change of the answers that the process shows as a present or former presenter.
    pub answers: Vec<(Micros, AnswersSummary)>,
    /// The countdowns with which the process complied.
    pub expired_countdowns: Vec<(Micros, SpeakerAction)>,
    /// The capture times of new screen pictures.
    pub screen_changes: Vec<Micros>,
    pub placeholders: Placeholders,
    /// The capture time of every frame, sent or not, by `MediaKind`.
    pub capture_times: [Vec<Micros>; MediaKind::ALL.len()],
    /// The capture times of the frames that were not encoded, by `MediaKind`.
    pub skipped_times: [Vec<Micros>; MediaKind::ALL.len()],
    /// The accepted frames, until [`super::Source`] takes them.
    pub frames: BTreeMap<(GrantId, MediaKind), Vec<Frame>>,
    /// The records that it appended to the lesson's logs.
    pub appended_records: Vec<(Micros, AppendedRecord)>,
    studio_streams: [Option<StudioStream>; MediaKind::ALL.len()],
    last_grant: Option<GrantId>,
    /// Whether the next input frame is AV1, by `MediaKind`.
    is_av1: [bool; MediaKind::ALL.len()],
}

impl Sender {
    pub fn read(
        log: &LogSource,
        origin: Micros,
        studio_streams: [Option<StudioStream>; MediaKind::ALL.len()],
    ) -> Result<Self, LogError> {
        let mut sender = Self {
            studio_streams,
            ..Self::default()
        };
        for record in StationLogReader::new(log.open()?)? {
            let record = record?;
            sender.apply_event(record.time - origin, record.event, origin);
        }
        let [_, video, screen] = std::mem::take(&mut sender.studio_streams);
        if let Some(stream) = video {
            sender.capture_times[MediaKind::Video as usize] = stream.handover_times;
        }
        if let Some(stream) = screen {
            sender.screen_changes = stream.handover_times;
        }
        sender.screen_changes.sort();
        sender
            .capture_times
            .iter_mut()
            .for_each(|times| times.sort());
        Ok(sender)
    }

    /// Makes each turn a screen change at the time of its command, whatever the process logged.
    /// It replaces the change that the process logged while it handled the command.
    pub fn add_page_turns(&mut self, turns: &[PageTurn]) {
        self.screen_changes
            .extend(self.placeholders.match_turns(turns));
        self.screen_changes.sort();
        for PageTurn { span: turn, .. } in turns {
            let index = self
                .screen_changes
                .partition_point(|&time| time < turn.start);
            match self.screen_changes.get_mut(index) {
                Some(time) if *time <= turn.end => *time = turn.start,
                _ => self.screen_changes.insert(index, turn.start),
            }
        }
    }

    /// Adds the pictures of video files, which the process does not log unless it encodes them.
    pub fn add_uploads(&mut self, uploads: &Uploads) {
        let video_index = MediaKind::Video as usize;
        for (times, uploaded_times) in [
            (&mut self.screen_changes, &uploads.screen_changes),
            (
                &mut self.capture_times[video_index],
                &uploads.skipped_camera_times,
            ),
            (
                &mut self.skipped_times[video_index],
                &uploads.skipped_camera_times,
            ),
        ] {
            times.extend(uploaded_times);
            times.sort();
        }
    }

    /// Moves the own questions that it showed before `first_use_time` to `stored_questions`.
    pub fn separate_stored_questions(&mut self, first_use_time: Option<Micros>) {
        let window = -FOREVER..first_use_time.unwrap_or(FOREVER);
        let lists = &self.open_own_questions;
        let is_stored = |own: &mut _| {
            lists
                .iter_segments(&window)
                .any(|(_, list)| list.contains(own))
        };
        self.stored_questions = self.own_questions.extract_if(.., is_stored).collect();
    }

    fn apply_event(&mut self, time: Micros, event: StationEvent, origin: Micros) {
        match event {
            StationEvent::Input(input) => self.add_input(time, input.capture_time - origin, &input),
            StationEvent::SkippedCapture { kind, capture_time } => {
                self.capture_times[kind as usize].push(capture_time - origin);
                self.skipped_times[kind as usize].push(capture_time - origin);
            }
            StationEvent::ScreenChange {
                capture_time,
                descriptor,
            } if !self
                .placeholders
                .absorb_change(capture_time - origin, &descriptor) =>
            {
                self.screen_changes.push(capture_time - origin)
            }
            StationEvent::Psnr {
                kind,
                rtp_timestamp,
                psnr_db,
            } => {
                if self.studio_streams[kind as usize].is_none()
                    && let Some(frame) = self.find_recent_frame(kind, rtp_timestamp)
                {
                    frame.psnr_db = Some(psnr_db);
                }
            }
            StationEvent::ChromaPsnr {
                kind,
                rtp_timestamp,
                psnr_db,
            } => {
                if let Some(frame) = self.find_recent_frame(kind, rtp_timestamp) {
                    frame.chroma_psnr_db = Some(psnr_db);
                }
            }
            StationEvent::Codec { kind, is_av1 } => self.is_av1[kind as usize] = is_av1,
            StationEvent::Floor(view) => {
                let is_presenting = view.presenter_status == PresenterStatus::Presenting;
                // A grant that is won and given up at one instant still ends its predecessor's lease.
                let get_grant = |time| self.floor_status.get_value(time).grant();
                let is_instant = get_grant(time).is_some_and(|grant| {
                    ![get_grant(time - 1), view.floor_status.grant()].contains(&Some(grant))
                });
                self.floor_status
                    .set_value(time + Micros::from(is_instant), view.floor_status);
                self.presenting_grant
                    .set_value(time, view.floor_status.grant().filter(|_| is_presenting));
                self.floor.set_value(time, *view);
            }
            StationEvent::State(state) => {
                let own_grant = self.floor_status.get_value(time).grant();
                let own_holder = state
                    .holders
                    .iter()
                    .flatten()
                    .find(|holder| Some(holder.grant) == own_grant);
                self.first_description = self
                    .first_description
                    .or(own_holder.map(|holder| holder.description));
                if own_grant.is_some() && state.presenter == own_grant {
                    self.first_focus
                        .get_or_insert((state.rectangles, state.labels));
                }
                self.questions.set_value(time, state.questions);
                for &question in &state.own_questions {
                    self.add_own_question(time, question);
                }
                self.open_own_questions.set_value(time, state.own_questions);
            }
            StationEvent::Seminar(seminar) => self.seminar.set_value(time, *seminar),
            StationEvent::Replies(replies) => self.replies.set_value(time, *replies),
            StationEvent::Answers(answers) => self.answers.push((time, *answers)),
            StationEvent::LessonRecord(record) => self.appended_records.push((time, *record)),
            StationEvent::CountdownExpired(action) => self.expired_countdowns.push((time, action)),
            _ => {}
        }
    }

    fn add_own_question(&mut self, time: Micros, question: (QuestionId, Digest)) {
        let mut earlier_ids = self.own_questions.iter().map(|earlier| earlier.0);
        match earlier_ids.find(|&id| id.is_same_question(question.0)) {
            None => self.own_questions.push(question),
            Some(id) if id == question.0 => {}
            Some(_)
                if self
                    .restored_questions
                    .iter()
                    .any(|entry| entry.1 == question) => {}
            Some(_) => self.restored_questions.push((time, question)),
        }
    }

    fn add_input(&mut self, input_time: Micros, capture_time: Micros, input: &InputRecord) {
        self.capture_times[input.kind as usize].push(capture_time);
        if let Some((grant, index)) = input.assignment {
            self.last_grant = Some(grant);
            let mut frame = Frame {
                capture_time,
                input_time,
                index,
                rtp_timestamp: input.rtp_timestamp,
                hash: input.hash,
                byte_count: input.byte_count,
                reference_distance: input.reference_distance,
                psnr_db: None,
                chroma_psnr_db: None,
                is_av1: self.is_av1[input.kind as usize],
            };
            if let Some(stream) = &mut self.studio_streams[input.kind as usize] {
                stream.retime_frame(input.kind, &mut frame);
            }
            self.frames
                .entry((grant, input.kind))
                .or_default()
                .push(frame);
        }
    }

    fn find_recent_frame(&mut self, kind: MediaKind, rtp_timestamp: u32) -> Option<&mut Frame> {
        let frames = self.frames.get_mut(&(self.last_grant?, kind))?;
        frames
            .iter_mut()
            .rev()
            .take(PSNR_SEARCH_DEPTH)
            .find(|frame| frame.rtp_timestamp == rtp_timestamp)
    }
}
