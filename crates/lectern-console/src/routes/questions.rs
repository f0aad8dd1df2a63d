//! Questions and raised hands.

use axum::extract::Path;
use axum::routing::{delete, post};
use lectern_types::Command;

use crate::api::{QuestionIdText, QuestionRequest};
use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Routes, Station, execute_command};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/questions", post(ask_question)),
        ("/api/questions/{id}", delete(dismiss_question)),
    ]
}

async fn ask_question(
    station: Station,
    JsonBody(request): JsonBody<QuestionRequest>,
) -> CommandResult {
    execute_command(&station, Command::AskQuestion(request.text))
}

async fn dismiss_question(
    station: Station,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    let QuestionIdText(id) = id.try_into().map_err(ApiError::bad_request)?;
    execute_command(&station, Command::DismissQuestion(id))
}
