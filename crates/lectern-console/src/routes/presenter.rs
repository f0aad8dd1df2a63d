//! The presenter role, and what its holder announces.

use axum::Json;
use axum::routing::{get, post, put};
use lectern_types::Command;
use serde_json::{Value, json};

use crate::api::{
    Area, DescriptionRequest, FocusRequest, Position, PresenterRequest, ReleasePresenterRequest,
    SeminarIdText,
};
use crate::body::{JsonBody, NoFields};
use crate::context::{
    CommandResult, DurableResult, Routes, Station, execute_command, execute_durably,
};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        (
            "/api/presenter",
            post(request_presenter).delete(release_presenter),
        ),
        ("/api/seminars", get(list_seminars)),
        ("/api/pointer", put(set_pointer).delete(hide_pointer)),
        ("/api/focus", put(set_focus)),
        ("/api/description", put(set_description)),
    ]
}

async fn request_presenter(
    station: Station,
    JsonBody(request): JsonBody<PresenterRequest>,
) -> CommandResult {
    if let Some(choice) = request.seminar {
        _ = execute_command(&station, Command::ChooseSeminar(choice.0))?;
    }
    execute_command(&station, Command::RequestPresenter)
}

async fn list_seminars(station: Station) -> Json<Value> {
    let seminars = station.list_unended_seminars().into_iter().map(|seminar| {
        json!({
            "id": SeminarIdText(seminar.id),
            "title": seminar.title,
            "off_air_s": seminar.off_air_duration.as_secs(),
            "is_default": seminar.is_default,
        })
    });
    Json(json!({ "seminars": seminars.collect::<Value>() }))
}

async fn release_presenter(
    station: Station,
    JsonBody(request): JsonBody<ReleasePresenterRequest>,
) -> CommandResult {
    execute_command(
        &station,
        request
            .to_slot
            .map_or(Command::ReleasePresenter, Command::HandOverPresenter),
    )
}

async fn set_pointer(station: Station, JsonBody(request): JsonBody<Position>) -> CommandResult {
    let position = Some(request.to_point().map_err(ApiError::bad_request)?);
    execute_command(
        &station,
        Command::SetPointer {
            position,
            scene: request.scene,
        },
    )
}

async fn hide_pointer(station: Station, _: JsonBody<NoFields>) -> CommandResult {
    execute_command(
        &station,
        Command::SetPointer {
            position: None,
            scene: None,
        },
    )
}

async fn set_focus(station: Station, JsonBody(request): JsonBody<FocusRequest>) -> CommandResult {
    let areas = request
        .areas
        .iter()
        .map(Area::to_focus_area)
        .collect::<Result<_, _>>()
        .map_err(ApiError::bad_request)?;
    execute_command(
        &station,
        Command::SetFocus {
            areas,
            scene: request.scene,
        },
    )
}

async fn set_description(
    station: Station,
    JsonBody(request): JsonBody<DescriptionRequest>,
) -> DurableResult {
    execute_durably(&station, Command::SetDescription(request.text)).await
}
