//! Samples a speaker's own state into the records of its base log.
//!
//! Stations see soft state at different instants, so only the speaker's samples are equal everywhere.

use std::sync::Arc;
use std::time::Duration;

use lectern_media::LogWriter;
use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_types::{Focus, GrantId, Layer, LocalTime, MediaSet, Pointer, SeminarId, StateView};
use lectern_wire::lesson::literal::append_release_literals;
use lectern_wire::lesson::record::{ClockSample, RecordContent, Status, TurnEnd};

use super::literals::LiteralQueue;
use super::requests::RequestList;

/// The shortest time between two samples of the state.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// How often an unchanged status and pointer are repeated, for a station that joins and gets no repair.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time without a record, so that a silent turn with a still screen has a known length.
const MAX_RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// Changed focus areas take at most this much of the log, so the largest ones cannot crowd out sound.
const FOCUS_BYTES_PER_SECOND: f64 = 2000.0;
/// Unchanged focus areas are repeated this many times less often than they may change.
const FOCUS_REPEAT_FACTOR: u32 = 20;
/// A release is control traffic, so it has room only for the end, a status and a few pointers.
const MAX_RELEASE_LITERAL_BYTES: usize = 256;

/// What the events say, apart from the clocks.
#[derive(Clone, Debug, Default)]
struct SpeakerState {
    status: Status,
    pointer: Option<Pointer>,
    focus: Focus,
}

/// The events of the turn that is on air.
#[derive(Debug)]
struct OpenTurn {
    logged: SpeakerState,
    start_time: LocalTime,
    /// Whether the turn has been in a seminar that had not ended.
    has_joined_seminar: bool,
    /// The length of the base log, and since when it has had that.
    log_growth: (u64, LocalTime),
    next_sample_time: LocalTime,
    repeat_time: LocalTime,
    /// When the newest focus areas were logged, and their share of the log as a time.
    focus_time: (LocalTime, Duration),
    /// `None` while the speaker is not the presenter.
    requests: Option<RequestList>,
    literals: LiteralQueue,
}

#[derive(Debug)]
pub(crate) struct EventWriter {
    current: SpeakerState,
    seminar_title: Arc<str>,
    own_description: Arc<str>,
    draft_id: Option<SeminarId>,
    /// A seminar that ended as a draft. One status names it as running, which dates the turn before its end.
    ended_draft_id: Option<SeminarId>,
    /// A reading of the wall clock, in Unix milliseconds.
    unix_time: Option<(LocalTime, u64)>,
    turn: Option<OpenTurn>,
    /// The last events of the newest ended turn, as literals. Its release carries them.
    end: Option<(GrantId, Vec<u8>)>,
}

impl EventWriter {
    pub fn new(name: &str) -> Self {
        let mut current = SpeakerState::default();
        current.status.name = name.into();
        Self {
            current,
            seminar_title: Arc::default(),
            own_description: Arc::default(),
            draft_id: None,
            ended_draft_id: None,
            unix_time: None,
            turn: None,
            end: None,
        }
    }

    pub fn set_unix_time(&mut self, now: LocalTime, unix_time_ms: u64) {
        self.unix_time = Some((now, unix_time_ms));
    }

    /// Takes the seminar and the presenter's overlay from a new `view`.
    pub fn handle_view(&mut self, now: LocalTime, view: &StateView) {
        if let Some(requests) = self.turn.as_mut().and_then(|turn| turn.requests.as_mut()) {
            requests.handle_view(now, &view.chair);
        }
        let overlay = view.unechoed_overlay.clone();
        (self.current.pointer, self.current.focus) =
            overlay.unwrap_or_else(|| (view.pointer, view.focus.clone()));
        self.current.status.seminar_id =
            (view.seminar.id.filter(|_| view.seminar.is_on_air)).map(|id| id.0);
        self.current.status.is_seminar_ended = view.seminar.is_ended && view.seminar.is_on_air;
        let draft_id = std::mem::replace(&mut self.draft_id, view.seminar.draft_id);
        if draft_id.is_some() && draft_id == view.seminar.ended_id && self.turn.is_some() {
            self.ended_draft_id = draft_id;
        }
        self.seminar_title = view.title.clone();
        self.own_description = view.own_description.clone();
    }

    /// Appends what has changed or is due to be repeated. The first call of a turn opens it.
    pub fn write_changes(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        log: &mut LogWriter,
        sources: MediaSet,
        is_presenter: bool,
        sample_clocks: impl FnOnce() -> Vec<ClockSample>,
    ) {
        if (self.turn.as_ref()).is_some_and(|turn| now < turn.next_sample_time) {
            return;
        }
        let SpeakerState {
            mut status,
            pointer,
            focus,
        } = self.sample_state(sources, is_presenter);
        if let Some(id) = self.ended_draft_id.take().filter(|_| self.turn.is_some()) {
            (status.seminar_id, status.is_seminar_ended) = (Some(id.0), false);
        }
        let turn = self.turn.get_or_insert_with(|| OpenTurn {
            logged: SpeakerState::default(),
            start_time: now,
            has_joined_seminar: false,
            log_growth: (0, now),
            next_sample_time: now,
            repeat_time: now,
            focus_time: (now, Duration::ZERO),
            requests: None,
            literals: LiteralQueue::default(),
        });
        turn.next_sample_time = now + SAMPLE_INTERVAL;
        turn.has_joined_seminar |= status.seminar_id.is_some() && !status.is_seminar_ended;
        status.has_outlasted_seminar = turn.has_joined_seminar && status.is_seminar_ended;
        let log_bytes = log.get_end(Layer::Base).offset;
        if log_bytes != turn.log_growth.0 {
            turn.log_growth = (log_bytes, now);
        }
        let is_log_idle = now + 2 * SAMPLE_INTERVAL >= turn.log_growth.1 + MAX_RECORD_INTERVAL;
        let mut append_event = |content| {
            let entry = log.append_record(Layer::Base, now, content);
            let position = entry.position;
            let bytes = entry
                .record
                .encode(position.get_log(grant), position.offset);
            turn.literals.push_record(position, &bytes);
            bytes.len()
        };
        let is_repeat_due = now >= turn.repeat_time;
        if is_repeat_due {
            turn.repeat_time = now + REPEAT_INTERVAL;
        }
        if is_repeat_due || status != turn.logged.status {
            let unix_time = self.unix_time;
            append_event(RecordContent::Status(Status {
                unix_time_ms: unix_time.map(|(time, ms)| ms + (now - time).as_millis() as u64),
                turn_age_ms: (now - turn.start_time).as_millis() as u32,
                clock_samples: sample_clocks(),
                ..status.clone()
            }));
            turn.logged.status = status;
        }
        turn.requests = is_presenter.then(|| turn.requests.take().unwrap_or(RequestList::new(now)));
        if let Some(requests) = turn.requests.as_ref().filter(|_| is_repeat_due) {
            append_event(RecordContent::Requests(requests.build_history(now)));
        }
        if pointer != turn.logged.pointer || is_log_idle || (is_repeat_due && pointer.is_some()) {
            append_event(RecordContent::Pointer(pointer));
            turn.logged.pointer = pointer;
        }
        let (focus_time, focus_share) = turn.focus_time;
        let is_focus_due = match focus == turn.logged.focus {
            false => now >= focus_time + focus_share,
            true => {
                !focus.rectangles.is_empty()
                    && is_repeat_due
                    && now >= focus_time + focus_share * FOCUS_REPEAT_FACTOR
            }
        };
        if is_focus_due {
            let byte_count = append_event(RecordContent::Focus(focus.clone()));
            let share = Duration::from_secs_f64(byte_count as f64 / FOCUS_BYTES_PER_SECOND);
            (turn.focus_time, turn.logged.focus) = ((now, share), focus);
        }
    }

    pub fn is_turn_open(&self) -> bool {
        self.turn.is_some()
    }

    /// Appends the last record of the open turn. A grant that only sent files has no turn.
    pub fn write_end(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        log: &mut LogWriter,
        is_released: bool,
    ) {
        let Some(mut turn) = self.turn.take() else {
            return;
        };
        let (logged, current) = (&turn.logged.status, &self.current.status);
        let end = TurnEnd {
            is_released,
            is_seminar_ended: logged.is_seminar_ended
                || (current.is_seminar_ended && current.seminar_id == logged.seminar_id),
            screen_log_bytes: log.get_end(Layer::Screen).offset,
            camera_log_bytes: log.get_end(Layer::Camera).offset,
        };
        let entry = log.append_record(Layer::Base, now, RecordContent::End(end));
        let position = entry.position;
        let bytes = entry
            .record
            .encode(position.get_log(grant), position.offset);
        turn.literals.push_record(position, &bytes);
        let mut literals = Vec::new();
        turn.literals
            .write_parts(&mut literals, MAX_RELEASE_LITERAL_BYTES);
        self.end = Some((grant, literals));
    }

    /// Adds the last events of the turn of `grant` to the `body` of its release.
    pub fn add_end_to_release(&self, grant: GrantId, body: &mut Vec<u8>) {
        if let Some((_, literals)) = self.end.as_ref().filter(|end| end.0 == grant) {
            append_release_literals(body, literals);
        }
    }

    /// Returns the body of a packet with events, if one is due in a slot of `rate_kbps`.
    pub fn poll_body(&mut self, now: LocalTime, rate_kbps: u32) -> Option<Vec<u8>> {
        self.turn.as_mut()?.literals.poll_body(now, rate_kbps)
    }

    fn sample_state(&self, sources: MediaSet, is_presenter: bool) -> SpeakerState {
        let mut state = self.current.clone();
        let title = match is_presenter {
            true => &self.seminar_title,
            false => {
                (state.pointer, state.focus) = Default::default();
                &self.own_description
            }
        };
        let title = &title[..title.floor_char_boundary(MAX_TITLE_BYTES)];
        state.status.title = title.lines().next().unwrap_or_default().into();
        (state.status.sources, state.status.is_presenter) = (sources, is_presenter);
        state
    }
}
