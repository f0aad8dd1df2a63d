//! Requests for a slot.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use lectern_station::StationHandle;
use lectern_types::Command;
use serde::Deserialize;

use crate::api::{FloorRequest, SourceChange, StateResponse};
use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Context, Routes, Station, execute_command};
use crate::error::ApiError;

/// How long `GET /api/floor?wait=grant` waits.
const GRANT_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Polling costs less than a subscription, which would wake this thread for every frame.
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn list_routes() -> Routes {
    vec![(
        "/api/floor",
        get(get_floor)
            .post(request_floor)
            .patch(change_sources)
            .delete(release_floor),
    )]
}

#[derive(Deserialize)]
struct FloorQuery {
    /// For `GET`: `grant` delays the response until this station holds a slot.
    wait: Option<String>,
    /// For `POST`: the `/api/events` connection whose end releases the floor.
    client_id: Option<String>,
}

async fn get_floor(
    station: Station,
    Query(query): Query<FloorQuery>,
) -> Result<Response, ApiError> {
    match query.wait.as_deref() {
        None => {}
        Some("grant") => {
            let wait = tokio::time::timeout(GRANT_WAIT_TIMEOUT, wait_for_grant(&station));
            if wait.await.is_err() {
                return Ok(StatusCode::NO_CONTENT.into_response());
            }
        }
        Some(value) => {
            return Err(ApiError::bad_request(format!(
                "wait is {value:?}, expected \"grant\""
            )));
        }
    }
    Ok(Json(StateResponse::read(&station).own).into_response())
}

async fn wait_for_grant(station: &StationHandle) {
    while station.get_floor_view().floor_status.grant().is_none() {
        tokio::time::sleep(GRANT_POLL_INTERVAL).await;
    }
}

async fn request_floor(
    State(Context { station, lease, .. }): State<Context>,
    Query(query): Query<FloorQuery>,
    JsonBody(request): JsonBody<FloorRequest>,
) -> CommandResult {
    let media = request
        .media
        .unwrap_or(station.get_info().configured_inputs);
    let response = execute_command(&station, Command::RequestFloor(media))?;
    lease.add_owner(query.client_id, move || {
        let result = station.execute_command(Command::ReleaseFloor);
        tracing::info!(
            ?result,
            "releasing the floor: every browser tab that requested it is gone"
        );
    });
    Ok(response)
}

/// Changes the sources of the current request and leaves its lease alone.
async fn change_sources(
    station: Station,
    JsonBody(change): JsonBody<SourceChange>,
) -> CommandResult {
    let current = station.get_requested_media().ok_or_else(|| {
        ApiError::new(
            StatusCode::CONFLICT,
            "this station has not requested the floor",
        )
    })?;
    let media = change.apply(current, station.get_info().configured_inputs);
    execute_command(&station, Command::RequestFloor(media))
}

async fn release_floor(
    State(Context { station, lease, .. }): State<Context>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    lease.clear();
    execute_command(&station, Command::ReleaseFloor)
}
