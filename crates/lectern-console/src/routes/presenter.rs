//! The presenter role, and what its holder announces.

use axum::routing::{post, put};
use lectern_types::Command;

use crate::api::{Area, DescriptionRequest, FocusRequest, Position, ReleasePresenterRequest};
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
        ("/api/pointer", put(set_pointer).delete(hide_pointer)),
        ("/api/focus", put(set_focus)),
        ("/api/description", put(set_description)),
    ]
}

async fn request_presenter(station: Station, _: JsonBody<NoFields>) -> CommandResult {
    execute_command(&station, Command::RequestPresenter)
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
