//! Students' questions and hands. They stay on this station until its operator sends them.

use std::sync::{Mutex, MutexGuard, PoisonError};

use axum::http::StatusCode;
use lectern_station::StationHandle;
use lectern_types::limits::{MAX_NAME_BYTES, MAX_QUESTION_BYTES};
use lectern_types::{Command, OwnQuestion, QuestionId, QuestionStatus};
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
const DEFAULT_NAME: &str = "A student";

/// The body of a student's `POST /api/questions`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct StudentQuestionRequest {
    name: String,
    /// Empty text raises a hand.
    text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    /// The operator has not decided yet.
    Waiting,
    Declined,
    Sending,
    Queued,
    Dismissed,
}

#[derive(Clone, Serialize)]
pub(crate) struct StudentQuestion {
    id: u32,
    name: String,
    text: String,
    status: Status,
    #[serde(skip)]
    student: Student,
    /// The station's own question that carries this one on air.
    #[serde(skip)]
    sent_id: Option<QuestionId>,
}

impl StudentQuestion {
    fn is_open(&self) -> bool {
        !matches!(self.status, Status::Declined | Status::Dismissed)
    }

    fn format_for_air(&self) -> String {
        match self.text.as_str() {
            "" => format!("{} raises a hand.", self.name),
            text => format!("{}: {text}", self.name),
        }
    }
}

/// The questions, oldest first. The station is never called while they are locked.
#[derive(Default)]
pub(crate) struct QuestionInbox(Mutex<Vec<StudentQuestion>>);

impl QuestionInbox {
    /// Stores a question, or returns the student's open question that has the same text.
    pub(super) fn add_question(
        &self,
        student: Student,
        request: StudentQuestionRequest,
    ) -> Result<StudentQuestion, ApiError> {
        let name = normalize_text("name", &request.name, MAX_NAME_BYTES)?;
        let text = normalize_text("question", &request.text, MAX_TEXT_BYTES)?;
        let mut questions = self.lock();
        let list_open = || questions.iter().filter(|question| question.is_open());
        let list_own = || list_open().filter(|question| question.student.id == student.id);
        if let Some(question) = list_own().find(|question| question.text == text) {
            return Ok(question.clone());
        }
        let address_count = list_open()
            .filter(|question| question.student.address == student.address)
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
        if questions.len() >= MAX_STORED_COUNT {
            questions
                .extract_if(.., |question| !question.is_open())
                .next();
        }
        let name = if name.is_empty() {
            DEFAULT_NAME.into()
        } else {
            name
        };
        // A page that outlives a restart of the station must not refer to another question.
        let id = OsRng.unwrap_err().random();
        let question = StudentQuestion {
            id,
            name,
            text,
            status: Status::Waiting,
            student,
            sent_id: None,
        };
        questions.push(question.clone());
        Ok(question)
    }

    pub(super) fn list_own_questions(&self, student: StudentId) -> Vec<StudentQuestion> {
        self.lock()
            .iter()
            .filter(|question| question.student.id == student)
            .cloned()
            .collect()
    }

    /// Removes a question of `student`, from the presenter's queue too if it was sent.
    pub(super) fn withdraw_question(
        &self,
        station: &StationHandle,
        student: StudentId,
        id: u32,
    ) -> Result<(), ApiError> {
        let is_selected =
            |question: &mut StudentQuestion| question.id == id && question.student.id == student;
        let question = self.lock().extract_if(.., is_selected).next();
        let question = question.ok_or_else(|| {
            ApiError::new(StatusCode::NOT_FOUND, "you have no question with this ID")
        })?;
        if let Some(sent_id) = question.sent_id.filter(|_| question.is_open()) {
            discard_sent_question(station, sent_id);
        }
        Ok(())
    }

    pub fn list_waiting_questions(&self) -> Vec<StudentQuestion> {
        self.lock()
            .iter()
            .filter(|question| question.status == Status::Waiting)
            .cloned()
            .collect()
    }

    /// Asks a waiting question on air, under the student's name.
    pub fn send_question(&self, station: &StationHandle, id: u32) -> Result<(), ApiError> {
        let text = self.update_waiting_question(id, |question| question.format_for_air())?;
        station.execute_command(Command::AskQuestion(text.clone()))?;
        let own_questions = station.get_state_view().own_questions;
        let sent_id = own_questions
            .iter()
            .rfind(|own| own.question.text == text)
            .map(|own| own.question.id);
        let result = self.update_waiting_question(id, |question| {
            (question.status, question.sent_id) = (Status::Sending, sent_id)
        });
        // The student withdrew it in the meantime.
        if let (Err(_), Some(sent_id)) = (&result, sent_id) {
            discard_sent_question(station, sent_id);
        }
        result
    }

    pub fn decline_question(&self, id: u32) -> Result<(), ApiError> {
        self.update_waiting_question(id, |question| question.status = Status::Declined)
    }

    pub fn decline_all_questions(&self) {
        for question in self
            .lock()
            .iter_mut()
            .filter(|question| question.status == Status::Waiting)
        {
            question.status = Status::Declined;
        }
    }

    /// Follows the delivery of the questions that were sent.
    pub(super) fn update_statuses(&self, own_questions: &[OwnQuestion]) {
        for question in self
            .lock()
            .iter_mut()
            .filter(|question| question.sent_id.is_some())
        {
            // A question whose dismissal was undone has a new ID.
            let own = own_questions.iter().find(|own| {
                question
                    .sent_id
                    .is_some_and(|id| own.question.id.is_same_question(id))
            });
            question.sent_id = own.map(|own| own.question.id).or(question.sent_id);
            question.status = match own.map(|own| own.status) {
                Some(QuestionStatus::Sending | QuestionStatus::Stored) => Status::Sending,
                Some(QuestionStatus::Queued) => Status::Queued,
                Some(QuestionStatus::Dismissed) | None => Status::Dismissed,
            };
        }
    }

    fn update_waiting_question<T>(
        &self,
        id: u32,
        update: impl FnOnce(&mut StudentQuestion) -> T,
    ) -> Result<T, ApiError> {
        let mut questions = self.lock();
        let question = questions
            .iter_mut()
            .find(|question| question.id == id && question.status == Status::Waiting);
        question
            .map(update)
            .ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "no waiting question has this ID"))
    }

    fn lock(&self) -> MutexGuard<'_, Vec<StudentQuestion>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn discard_sent_question(station: &StationHandle, id: QuestionId) {
    if let Err(error) = station.execute_command(Command::DismissQuestion(id)) {
        tracing::debug!(%error, "cannot withdraw a student's question");
    }
}

/// Returns `text` on one line, with single spaces in place of control characters and runs of white space.
fn normalize_text(field: &str, text: &str, max_bytes: usize) -> Result<String, ApiError> {
    let words = text.split(|character: char| character.is_whitespace() || character.is_control());
    let text = words
        .filter(|word| !word.is_empty())
        .collect::<Vec<_>>()
        .join(" ");
    if text.len() > max_bytes {
        return Err(ApiError::bad_request(format!(
            "the {field} has {} bytes, above the limit of {max_bytes}",
            text.len()
        )));
    }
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
