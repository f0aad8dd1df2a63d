//! Questions and raised hands.

use axum::extract::Path;
use axum::routing::{delete, post};
use lectern_types::{ChairCommand, Command};

use crate::api::{ClearRequest, QuestionIdText, QuestionRequest, ReplyRequest};
use crate::body::{JsonBody, NoFields};
use crate::context::{DurableResult, Routes, Station, execute_chair_command, execute_durably};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/questions", post(ask_question).delete(clear_questions)),
        ("/api/questions/undo", post(undo_dismissal)),
        ("/api/questions/{id}/reply", post(reply_to_question)),
        ("/api/questions/{id}", delete(dismiss_question)),
    ]
}

async fn ask_question(
    station: Station,
    JsonBody(request): JsonBody<QuestionRequest>,
) -> DurableResult {
    execute_durably(&station, Command::AskQuestion(request.text)).await
}

async fn dismiss_question(
    station: Station,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> DurableResult {
    let QuestionIdText(id) = id.try_into().map_err(ApiError::bad_request)?;
    execute_durably(&station, Command::DismissQuestion(id)).await
}

async fn reply_to_question(
    station: Station,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<ReplyRequest>,
) -> DurableResult {
    let QuestionIdText(id) = id.try_into().map_err(ApiError::bad_request)?;
    execute_chair_command(&station, ChairCommand::ReplyToQuestion(id, request.text)).await
}

async fn clear_questions(
    station: Station,
    JsonBody(request): JsonBody<ClearRequest>,
) -> DurableResult {
    let ids = request.ids.map(|ids| ids.iter().map(|id| id.0).collect());
    execute_chair_command(&station, ChairCommand::ClearQuestions(ids)).await
}

async fn undo_dismissal(station: Station, _: JsonBody<NoFields>) -> DurableResult {
    execute_chair_command(&station, ChairCommand::UndoDismissal).await
}
