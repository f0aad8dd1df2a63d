//! The writer that the daemon and the simulator share.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use lectern_types::{
    Event, FrameIndex, GrantId, HolderState, InputFrame, LogChunk, LogId, MediaKind, OutputFrame,
    PictureCodec, Question, QuestionStatus, StateView,
};

use super::stored::{StoredEvent, StoredRecord, StreamPositions};
use crate::lesson::PendingRanges;
use crate::{
    Digest, HolderSummary, InputRecord, LogWriter, MILLISECOND, Micros, OutputRecord, Psnr,
    RepliesSummary, SeminarSummary, StateSummary, StationEvent, hash_content, truncate_hash,
};

/// The period at which a running station calls [`StationLogWriter::record_heartbeat`].
pub const HEARTBEAT_INTERVAL: Micros = 500 * MILLISECOND;

/// Writes a station log. Every `now` and `capture_time` is on the observer clock.
///
/// Heartbeats, floor changes and accepted input frames are written at once, since other stations
/// are judged against them. SIGKILL loses at most the output since the last heartbeat.
#[derive(Debug)]
pub struct StationLogWriter<W> {
    log: LogWriter<StoredRecord, W>,
    time: Micros,
    positions: StreamPositions,
    state: StateView,
    /// Whether the last input frame was AV1, by `MediaKind`.
    is_av1: [bool; MediaKind::ALL.len()],
    held_ranges: PendingRanges,
}

impl<W: Write> StationLogWriter<W> {
    /// Starts a log on `output`: an unbuffered file, or a `Vec<u8>`.
    pub fn new(output: W) -> Self {
        Self {
            log: LogWriter::new(output),
            time: 0,
            positions: StreamPositions::default(),
            state: StateView::default(),
            is_av1: Default::default(),
            held_ranges: PendingRanges::default(),
        }
    }

    /// Records an event of the state machine. For a frame, `now` is the time of the hand-over.
    pub fn record_event(&mut self, now: Micros, event: &Event) {
        match event {
            Event::Frame(frame) => self.record_output(now, frame),
            Event::FloorChanged(view) => {
                self.append(now, StationEvent::Floor(view.clone()));
                self.log.write_block();
            }
            Event::StateChanged(view) => self.record_state(now, view),
            &Event::CountdownExpired(action) => {
                self.append(now, StationEvent::CountdownExpired(action));
                self.log.write_block();
            }
            Event::LateFrame(_) | Event::KeyframeRequired(_) | Event::MediaRatesChanged(_) => {}
        }
    }

    /// Records an encoded frame before any of its packets is sent.
    /// `assignment` is `None` if the state machine ignored or refused the frame.
    pub fn record_input(
        &mut self,
        now: Micros,
        kind: MediaKind,
        capture_time: Micros,
        frame: &InputFrame,
        assignment: Option<(GrantId, FrameIndex)>,
    ) {
        let is_av1 = frame.codec == PictureCodec::Av1;
        if std::mem::replace(&mut self.is_av1[kind as usize], is_av1) != is_av1 {
            self.append(now, StationEvent::Codec { kind, is_av1 });
        }
        let input = InputRecord {
            kind,
            capture_time,
            rtp_timestamp: frame.rtp_timestamp,
            reference_distance: frame.reference_distance,
            byte_count: frame.data.len() as u32,
            hash: hash_content(&frame.data),
            assignment,
        };
        self.append(now, StationEvent::Input(input));
        if assignment.is_some() {
            self.log.write_block();
        }
    }

    /// Records an audio or video frame that was captured and not encoded. It counts as lost.
    pub fn record_skipped_capture(&mut self, now: Micros, kind: MediaKind, capture_time: Micros) {
        self.append(now, StationEvent::SkippedCapture { kind, capture_time });
    }

    /// Records a screen capture that differs from the previous one, whether or not it is encoded.
    /// Screen frames with this `capture_time` or a later one show the change.
    pub fn record_screen_change(&mut self, now: Micros, capture_time: Micros, descriptor: &str) {
        let descriptor = descriptor.into();
        self.append(
            now,
            StationEvent::ScreenChange {
                capture_time,
                descriptor,
            },
        );
    }

    /// Records the PSNR of the input frame with `rtp_timestamp`, after that frame.
    pub fn record_psnr(&mut self, now: Micros, kind: MediaKind, rtp_timestamp: u32, psnr: Psnr) {
        self.append(
            now,
            StationEvent::Psnr {
                kind,
                rtp_timestamp,
                psnr_db: psnr.luma_db as f32,
            },
        );
        self.append(
            now,
            StationEvent::ChromaPsnr {
                kind,
                rtp_timestamp,
                psnr_db: psnr.chroma_db as f32,
            },
        );
    }

    /// Records a captured `chunk` of the station's own log, before any packet carries it.
    pub fn record_lesson_chunk(&mut self, now: Micros, chunk: &LogChunk) {
        self.append(now, StationEvent::LessonRecord(Box::new(chunk.into())));
        self.log.write_block();
    }

    /// Notes that the station has held `range` of `log` since `time`. The next heartbeat logs it.
    pub fn record_lesson_range(&mut self, time: Micros, log: LogId, range: Range<u64>) {
        self.held_ranges.add_range(time, log, range);
    }

    /// Records that the process is running, and flushes. Returns the first I/O error so far.
    pub fn record_heartbeat(&mut self, now: Micros, local_drop_count: u64) -> io::Result<()> {
        for (log, ranges) in self.held_ranges.take_ranges(now) {
            self.append(now, StationEvent::LessonRanges(log, ranges));
        }
        self.append(now, StationEvent::Heartbeat { local_drop_count });
        self.log.flush()
    }

    /// Buffers an event in the form in which the reader returns it.
    pub fn append(&mut self, now: Micros, event: StationEvent) {
        let compact_event = match &event {
            StationEvent::Output(output) => self.compact_output(output),
            _ => None,
        };
        self.log.append(&StoredRecord {
            time_delta: now - std::mem::replace(&mut self.time, now),
            event: compact_event.unwrap_or(StoredEvent::Plain(event)),
        });
    }

    /// Flushes and returns the output.
    pub fn finish(self) -> io::Result<W> {
        self.log.finish()
    }

    fn compact_output(&mut self, output: &OutputRecord) -> Option<StoredEvent> {
        let step = self.positions.encode_step(output)?;
        Some(match output.kind {
            MediaKind::Audio => StoredEvent::Audio(step, (output.hash as u16).to_le_bytes()),
            MediaKind::Video => StoredEvent::Video(step, output.hash.to_le_bytes()),
            MediaKind::Screen => StoredEvent::Screen(step, output.hash.to_le_bytes()),
        })
    }

    fn record_output(&mut self, now: Micros, frame: &OutputFrame) {
        let output = OutputRecord {
            grant: frame.grant,
            kind: frame.kind,
            index: frame.index,
            hash: truncate_hash(frame.kind, hash_content(&frame.data)),
        };
        self.append(now, StationEvent::Output(output));
    }

    fn record_state(&mut self, now: Micros, view: &StateView) {
        if !is_summary_unchanged(&self.state, view) {
            self.append(now, StationEvent::State(Box::new(summarize_state(view))));
        }
        if view.pointer != self.state.pointer {
            self.append(now, StationEvent::Pointer(view.pointer));
        }
        for record in &view.poll_records {
            if !self.state.poll_records.contains(record) {
                self.append(now, StationEvent::Answers(Box::new((&**record).into())));
                self.log.write_block();
            }
        }
        let seminar = SeminarSummary::from(view);
        if seminar != SeminarSummary::from(&self.state) {
            self.append(now, StationEvent::Seminar(Box::new(seminar)));
            self.log.write_block();
        }
        if view.title != self.state.title || !is_same_value(&view.replies, &self.state.replies) {
            self.append(
                now,
                StationEvent::Replies(Box::new(RepliesSummary::from(view))),
            );
            self.log.write_block();
        }
        self.state = view.clone();
    }
}

/// Compares addresses first, so that a pointer move does not read a 64 kB description.
fn is_same_value<T: PartialEq + ?Sized>(old: &Arc<T>, new: &Arc<T>) -> bool {
    Arc::ptr_eq(old, new) || old == new
}

fn is_summary_unchanged(old: &StateView, new: &StateView) -> bool {
    let is_same_holder = |pair: (&Option<HolderState>, &Option<HolderState>)| match pair {
        (Some(old), Some(new)) => {
            (old.grant, old.sources) == (new.grant, new.sources)
                && is_same_value(&old.description, &new.description)
        }
        (old, new) => old.is_none() && new.is_none(),
    };
    (old.presenter, old.focus.scene) == (new.presenter, new.focus.scene)
        && old.holders.iter().zip(&new.holders).all(is_same_holder)
        && is_same_value(&old.focus.rectangles, &new.focus.rectangles)
        && is_same_value(&old.focus.labels, &new.focus.labels)
        && is_same_value(&old.questions, &new.questions)
        && old.own_questions == new.own_questions
}

fn summarize_state(view: &StateView) -> StateSummary {
    let summarize_holder = |holder: &HolderState| HolderSummary {
        grant: holder.grant,
        sources: holder.sources,
        description: Digest::from_text(&holder.description),
    };
    let summarize_question = |question: &Question| (question.id, Digest::from_text(&question.text));
    StateSummary {
        holders: view
            .holders
            .each_ref()
            .map(|holder| holder.as_ref().map(summarize_holder)),
        presenter: view.presenter,
        rectangles: Digest::from_rectangles(view.focus.rectangles.iter().copied()),
        labels: Digest::from_parts(view.focus.labels.iter()),
        focus_scene: view.focus.scene,
        questions: view.questions.iter().map(summarize_question).collect(),
        own_questions: view
            .own_questions
            .iter()
            .filter(|own| own.status != QuestionStatus::Dismissed)
            .map(|own| summarize_question(&own.question))
            .collect(),
    }
}
