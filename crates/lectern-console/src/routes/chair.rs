//! The presenter's call, its requests to speakers and their countdowns, the reserved slot and the end.

use axum::extract::{Path, State};
use axum::routing::{MethodRouter, delete, put};
use lectern_types::{ChairCommand, Command, CountdownId};

use super::status::parse_slot;
use crate::api::{CallRequest, SpeakerRequest};
use crate::body::{JsonBody, NoFields};
use crate::context::{
    CommandResult, Context, DurableResult, Routes, Station, execute_chair_command, execute_command,
};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/call", put(call_on).delete(cancel_call)),
        (
            "/api/slots/{slot}/request",
            put(ask_speaker).delete(cancel_request),
        ),
        ("/api/countdowns/{id}", delete(decline_countdown)),
        ("/api/countdowns/{id}/shown", put(confirm_countdown)),
        (
            "/api/reserved-slot",
            build_switch_routes(ChairCommand::ReserveSlot),
        ),
        (
            "/api/seminar/end",
            build_switch_routes(ChairCommand::SetSeminarEnded),
        ),
    ]
}

/// `PUT` switches a setting on, and `DELETE` switches it off.
fn build_switch_routes(build_command: fn(bool) -> ChairCommand) -> MethodRouter<Context> {
    let build_handler = |is_on: bool| {
        move |station: Station, _: JsonBody<NoFields>| async move {
            execute_chair_command(&station, build_command(is_on)).await
        }
    };
    put(build_handler(true)).delete(build_handler(false))
}

async fn call_on(
    State(context): State<Context>,
    JsonBody(request): JsonBody<CallRequest>,
) -> DurableResult {
    let id = request.question.0;
    let response = execute_chair_command(&context.station, ChairCommand::CallOn(Some(id))).await?;
    // A call on the presenter's own hall ends before any view shows it.
    if let Some(classroom) = &context.classroom {
        classroom.context.records.questions.record_accepted_call(id);
    }
    Ok(response)
}

async fn cancel_call(station: Station, _: JsonBody<NoFields>) -> DurableResult {
    execute_chair_command(&station, ChairCommand::CallOn(None)).await
}

async fn ask_speaker(
    station: Station,
    Path(index): Path<String>,
    JsonBody(request): JsonBody<SpeakerRequest>,
) -> DurableResult {
    let command = ChairCommand::AskSpeaker(parse_slot(&index)?, Some(request.action));
    execute_chair_command(&station, command).await
}

async fn cancel_request(
    station: Station,
    Path(index): Path<String>,
    _: JsonBody<NoFields>,
) -> DurableResult {
    execute_chair_command(
        &station,
        ChairCommand::AskSpeaker(parse_slot(&index)?, None),
    )
    .await
}

async fn confirm_countdown(
    station: Station,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    execute_command(
        &station,
        Command::ConfirmCountdown(parse_countdown_id(&id)?),
    )
}

async fn decline_countdown(
    station: Station,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    execute_command(
        &station,
        Command::DeclineCountdown(parse_countdown_id(&id)?),
    )
}

fn parse_countdown_id(text: &str) -> Result<CountdownId, ApiError> {
    text.parse()
        .map(CountdownId)
        .map_err(|_| ApiError::bad_request(format!("the countdown ID {text:?} is not an integer")))
}
