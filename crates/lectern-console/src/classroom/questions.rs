//! Students' questions and hands. They stay on this station until its operator sends them.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use lectern_station::{StationError, StationHandle};
use lectern_types::limits::{MAX_NAME_BYTES, MAX_QUESTION_BYTES};
use lectern_types::{CommandError, QuestionId, QuestionStatus, SeminarId, StateView};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use serde::{Deserialize, Serialize};

use super::student::{Student, StudentId};
use crate::error::ApiError;

/// Leaves room for the longest name in a question on air.
const MAX_TEXT_BYTES: usize = 400;
const _: () = assert!(MAX_NAME_BYTES + ": ".len() + MAX_TEXT_BYTES <= MAX_QUESTION_BYTES);
const MAX_OPEN_COUNT_PER_STUDENT: usize = 3;
/// A whole hall may be behind one address.
const MAX_OPEN_COUNT_PER_ADDRESS: usize = 50;
const MAX_OPEN_COUNT: usize = 600;
/// Closed questions are forgotten, oldest first, beyond this many in all.
const MAX_STORED_COUNT: usize = 2 * MAX_OPEN_COUNT;
/// A campus that is on air accepts a call at once, so its student is told for this long instead.
const CALL_DURATION: Duration = Duration::from_secs(30);
const DEFAULT_NAME: &str = "A student";

/// The body of a student's `POST /api/questions`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct StudentQuestionRequest {
    name: String,
    /// Empty text raises a hand.
    text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    /// The operator has not decided yet.
    Waiting,
    Declined,
    Sending,
    Queued,
    Dismissed,
    Stored,
}

/// A question as its student and the operator see it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StudentQuestion {
    id: u32,
    name: String,
    text: String,
    status: Status,
    /// Whether the presenter calls on it.
    called: bool,
    reply: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct InboxEntry {
    question: StudentQuestion,
    student: Student,
    /// The station's own question that carries this one on air.
    sent_id: Option<QuestionId>,
    /// Its seminar. One that was asked while nobody presented has none until the next presenter.
    #[serde(default)]
    seminar_id: Option<SeminarId>,
}

impl InboxEntry {
    fn is_open(&self) -> bool {
        !matches!(self.question.status, Status::Declined | Status::Dismissed)
    }

    fn is_waiting(&self) -> bool {
        self.question.status == Status::Waiting
    }

    /// A hand stays a hand, which has no text, so that the presenter can call on it.
    fn format_for_air(&self) -> String {
        match self.question.text.as_str() {
            "" => String::new(),
            text => format!("{}: {text}", self.question.name),
        }
    }

    fn is_shown_in(&self, seminar_id: Option<SeminarId>) -> bool {
        self.seminar_id.is_none_or(|id| Some(id) == seminar_id)
    }

    /// Gives the question the seminar `presented_id` if it has none, and closes it at the end of its seminar.
    fn follow_seminar(&mut self, view: &StateView, presented_id: Option<SeminarId>) -> bool {
        let old_state = (self.question.status, self.seminar_id);
        // The station moves a sent question with the entries of a presenter that missed an end.
        let mut own_ids = view.own_questions.iter().map(|own| own.question.id);
        let is_moved = own_ids.any(|id| {
            self.sent_id
                .is_some_and(|sent_id| sent_id.is_same_question(id))
        });
        self.seminar_id = presented_id
            .filter(|_| is_moved)
            .or(self.seminar_id)
            .or(presented_id);
        if self.is_waiting()
            && self.seminar_id.is_some()
            && self.seminar_id == view.seminar.ended_id
        {
            self.question.status = Status::Dismissed;
        }
        (self.question.status, self.seminar_id) != old_state
    }

    fn decline(&mut self) {
        self.question.status = Status::Declined;
    }

    /// Follows the delivery of a question that was sent, and returns whether anything changed.
    fn follow_view(&mut self, view: &StateView) -> bool {
        let Some(sent_id) = &mut self.sent_id else {
            return false;
        };
        // A question whose dismissal was undone has a new ID, and the station may have forgotten it.
        let own_statuses = view
            .own_questions
            .iter()
            .map(|own| (own.question.id, own.status));
        let queued_statuses = view
            .questions
            .iter()
            .map(|question| (question.id, QuestionStatus::Queued));
        let found = own_statuses
            .chain(queued_statuses)
            .find(|(id, _)| id.is_same_question(*sent_id));
        let status;
        (*sent_id, status) = found.unwrap_or((*sent_id, QuestionStatus::Dismissed));
        let (old_question, question) = (self.question.clone(), &mut self.question);
        question.status = match status {
            QuestionStatus::Sending => Status::Sending,
            QuestionStatus::Queued => Status::Queued,
            QuestionStatus::Dismissed => Status::Dismissed,
            QuestionStatus::Stored => Status::Stored,
        };
        question.called = view.chair.called_id == Some(*sent_id);
        let mut replies = view.replies.iter();
        if let Some(reply) = replies.find(|reply| reply.question.id.is_same_question(*sent_id)) {
            question.reply = Some(reply.text.clone());
        }
        *question != old_question
    }
}

/// The station is never called while the inbox is locked.
#[derive(Default)]
pub(crate) struct QuestionInbox(Mutex<Inbox>);

#[derive(Default)]
struct Inbox {
    /// Oldest first.
    entries: Vec<InboxEntry>,
    /// The last question that was called while this station was on air, and the time of that call.
    accepted_call: Option<(QuestionId, Instant)>,
    /// The newest withdrawn questions, which an older file that appears later must not bring back.
    withdrawn_ids: VecDeque<u32>,
    is_seminar_ended: bool,
    /// The seminar whose questions are shown.
    shown_seminar_id: Option<SeminarId>,
    /// Whether a presenter is on air in a seminar that has not ended.
    is_presented: bool,
}

impl Inbox {
    fn iter_shown_entries(&self) -> impl Iterator<Item = &InboxEntry> {
        (self.entries.iter()).filter(|entry| entry.is_shown_in(self.shown_seminar_id))
    }

    fn is_called(&self, entry: &InboxEntry) -> bool {
        let call = self
            .accepted_call
            .filter(|(_, time)| time.elapsed() < CALL_DURATION);
        entry.question.called || call.is_some_and(|(id, _)| entry.sent_id == Some(id))
    }
}

impl QuestionInbox {
    /// Stores a question, or returns the student's open question that has the same text.
    pub(super) fn add_question(
        &self,
        student: Student,
        request: StudentQuestionRequest,
    ) -> Result<StudentQuestion, ApiError> {
        let name = normalize_text("the name", &request.name, MAX_NAME_BYTES)?;
        let text = normalize_text("the question", &request.text, MAX_TEXT_BYTES)?;
        let mut inbox = self.lock();
        if inbox.is_seminar_ended {
            return Err(StationError::from(CommandError::SeminarEnded).into());
        }
        let shown_id = inbox.shown_seminar_id;
        let seminar_id = shown_id.filter(|_| inbox.is_presented);
        let list_open = || inbox.iter_shown_entries().filter(|entry| entry.is_open());
        let list_own = || list_open().filter(|entry| entry.student.id == student.id);
        if let Some(entry) = list_own().find(|entry| entry.question.text == text) {
            return Ok(entry.question.clone());
        }
        let address_count = list_open()
            .filter(|entry| entry.student.address == student.address)
            .count();
        for (count, limit, scope) in [
            (list_own().count(), MAX_OPEN_COUNT_PER_STUDENT, "you have"),
            (
                address_count,
                MAX_OPEN_COUNT_PER_ADDRESS,
                "your network address has",
            ),
            (list_open().count(), MAX_OPEN_COUNT, "this classroom has"),
        ] {
            if count >= limit {
                let message = format!("{scope} {limit} open questions, which is the limit");
                return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
            }
        }
        let entries = &mut inbox.entries;
        if entries.len() >= MAX_STORED_COUNT {
            entries
                .extract_if(.., |entry| !entry.is_open() || !entry.is_shown_in(shown_id))
                .next();
        }
        let question = StudentQuestion {
            // A page that outlives the station's disk must not refer to another question.
            id: OsRng.unwrap_err().random(),
            name: if name.is_empty() {
                DEFAULT_NAME.into()
            } else {
                name
            },
            text,
            status: Status::Waiting,
            called: false,
            reply: None,
        };
        entries.push(InboxEntry {
            question: question.clone(),
            student,
            sent_id: None,
            seminar_id,
        });
        Ok(question)
    }

    pub(super) fn list_own_questions(&self, student: StudentId) -> Vec<StudentQuestion> {
        self.list_questions(|entry| entry.student.id == student)
    }

    pub fn list_waiting_questions(&self) -> Vec<StudentQuestion> {
        self.list_questions(InboxEntry::is_waiting)
    }

    /// Returns the name of the student on whom the presenter calls.
    pub fn find_called_student(&self) -> Option<String> {
        let inbox = self.lock();
        let entries = || inbox.iter_shown_entries();
        let entry = entries().find(|entry| entry.question.called);
        let entry = entry.or_else(|| entries().find(|entry| inbox.is_called(entry)))?;
        Some(entry.question.name.clone())
    }

    /// Records that the presenter has called on the question `id` while this station is on air.
    pub fn record_accepted_call(&self, id: QuestionId) {
        self.lock().accepted_call = Some((id, Instant::now()));
    }

    /// Returns the IDs under which the station has sent the students' open questions.
    pub fn list_sent_ids(&self) -> Vec<QuestionId> {
        let inbox = self.lock();
        let entries = inbox.iter_shown_entries().filter(|entry| entry.is_open());
        entries.filter_map(|entry| entry.sent_id).collect()
    }

    /// Removes a question of `student`, from the presenter's queue too if it was sent.
    pub(super) fn withdraw_question(
        &self,
        station: &StationHandle,
        student: StudentId,
        id: u32,
    ) -> Result<(), ApiError> {
        let is_selected =
            |entry: &InboxEntry| entry.question.id == id && entry.student.id == student;
        let entry = self
            .lock()
            .entries
            .iter()
            .find(|entry| is_selected(entry))
            .cloned();
        let entry = entry.ok_or_else(|| {
            ApiError::new(StatusCode::NOT_FOUND, "you have no question with this ID")
        })?;
        // A closed question is withdrawn too, because the presenter's undo would restore it.
        match entry
            .sent_id
            .map(|id| station.withdraw_student_question(id))
        {
            None | Some(Ok(()) | Err(StationError::ReceiveOnly)) => {}
            Some(Err(error)) => return Err(error.into()),
        }
        self.remove_question(id);
        Ok(())
    }

    fn remove_question(&self, id: u32) {
        let mut inbox = self.lock();
        inbox.entries.retain(|entry| entry.question.id != id);
        inbox.withdrawn_ids.push_front(id);
        inbox.withdrawn_ids.truncate(MAX_STORED_COUNT);
    }

    /// Asks a waiting question on air, under the student's name. No withdrawal may run meanwhile.
    pub(super) fn send_question(&self, station: &StationHandle, id: u32) -> Result<(), ApiError> {
        let text = self.update_waiting_question(id, |entry| entry.format_for_air())?;
        let sent_id = Some(station.ask_student_question(text)?);
        self.update_waiting_question(id, |entry| {
            (entry.question.status, entry.sent_id) = (Status::Sending, sent_id)
        })
    }

    pub fn decline_question(&self, id: u32) -> Result<(), ApiError> {
        self.update_waiting_question(id, InboxEntry::decline)
    }

    /// Declines the waiting questions that `ids` lists, or all of them.
    pub fn decline_questions(&self, ids: Option<&[u32]>) {
        let mut inbox = self.lock();
        let shown_id = inbox.shown_seminar_id;
        for entry in &mut inbox.entries {
            if entry.is_waiting()
                && entry.is_shown_in(shown_id)
                && ids.is_none_or(|ids| ids.contains(&entry.question.id))
            {
                entry.decline();
            }
        }
    }

    /// Follows the sent questions and the end of the seminar, and returns whether any question changed.
    pub(super) fn follow_view(&self, view: &StateView) -> bool {
        let (mut inbox, mut is_changed) = (self.lock(), false);
        let (seminar, has_presenter) = (view.seminar, view.presenter.is_some());
        let was_presented =
            std::mem::replace(&mut inbox.is_presented, has_presenter && !seminar.is_ended);
        // A seminar that is ended in its first seconds gets its ID only with the end.
        let presented_id = seminar
            .id
            .filter(|_| inbox.is_presented || was_presented && has_presenter);
        (inbox.is_seminar_ended, inbox.shown_seminar_id) = (seminar.is_closed, seminar.id);
        for entry in &mut inbox.entries {
            is_changed |= entry.follow_seminar(view, presented_id);
            is_changed |= entry.is_shown_in(seminar.id) && entry.follow_view(view);
        }
        is_changed
    }

    pub(super) fn clone_entries(&self) -> Vec<InboxEntry> {
        self.lock().entries.clone()
    }

    /// Puts the questions from before a restart before those that have been asked since.
    pub(super) fn restore_entries(&self, mut entries: Vec<InboxEntry>) {
        let mut inbox = self.lock();
        entries.retain(|InboxEntry { question, .. }| {
            !inbox.withdrawn_ids.contains(&question.id)
                && (inbox.entries.iter()).all(|entry| entry.question.id != question.id)
        });
        // An earlier release kept no seminar for a closed question. No seminar has the ID 0.
        for entry in entries.iter_mut().filter(|entry| !entry.is_open()) {
            entry.seminar_id.get_or_insert(SeminarId(0));
        }
        inbox.entries.splice(..0, entries);
    }

    fn list_questions(&self, is_selected: impl Fn(&InboxEntry) -> bool) -> Vec<StudentQuestion> {
        let inbox = self.lock();
        let entries = inbox
            .iter_shown_entries()
            .filter(|entry| is_selected(entry));
        let get_question = |entry: &InboxEntry| StudentQuestion {
            called: inbox.is_called(entry),
            ..entry.question.clone()
        };
        entries.map(get_question).collect()
    }

    fn update_waiting_question<T>(
        &self,
        id: u32,
        update: impl FnOnce(&mut InboxEntry) -> T,
    ) -> Result<T, ApiError> {
        let mut inbox = self.lock();
        let shown_id = inbox.shown_seminar_id;
        let entry = (inbox.entries.iter_mut()).find(|entry| {
            entry.question.id == id && entry.is_waiting() && entry.is_shown_in(shown_id)
        });
        entry
            .map(update)
            .ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "no waiting question has this ID"))
    }

    fn lock(&self) -> MutexGuard<'_, Inbox> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns `text` on one line, with single spaces in place of control characters and runs of white space.
fn normalize_text(subject: &str, text: &str, max_bytes: usize) -> Result<String, ApiError> {
    let words = text.split(|character: char| character.is_whitespace() || character.is_control());
    let text = words
        .filter(|word| !word.is_empty())
        .collect::<Vec<_>>()
        .join(" ");
    lectern_types::check_text_length(subject, &text, max_bytes).map_err(ApiError::bad_request)?;
    Ok(text)
}

pub(crate) fn parse_question_id(text: &str) -> Result<u32, ApiError> {
    text.parse().map_err(|_| {
        ApiError::new(
            StatusCode::NOT_FOUND,
            format!("{text:?} is not the ID of a student's question"),
        )
    })
}

#[cfg(test)]
mod tests;
