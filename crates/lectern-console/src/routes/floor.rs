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
use serde_json::json;

use crate::api::{FloorRequest, SourceChange, StateResponse};
use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Context, Routes, Station, execute_command};
use crate::error::ApiError;
use crate::lease::FloorLease;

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
    /// For `POST` and `PATCH`: the `/api/events` connection whose end releases the floor.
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
    while station.get_floor_view().floor_status.grant().is_none() || station.is_file_only() {
        tokio::time::sleep(GRANT_POLL_INTERVAL).await;
    }
}

async fn request_floor(
    State(Context { station, lease, .. }): State<Context>,
    Query(query): Query<FloorQuery>,
    JsonBody(request): JsonBody<FloorRequest>,
) -> CommandResult {
    let default_media = station.get_default_media();
    let change = SourceChange {
        media: request.media,
        add: request.add,
        ..SourceChange::default()
    };
    let select_media =
        |current: Option<_>| Some(change.apply(current.unwrap_or_default(), default_media));
    // A request that a countdown ended has left its owners behind.
    if station.get_requested_media().is_none() {
        lease.clear();
        // A console repeats a request with `add`, so this one is its user's new choice.
        if query.client_id.is_some() && request.add.is_none() {
            station.supersede_earlier_request();
        }
    }
    station.update_floor_request(request.mute_screen_sound, request.captured, select_media)?;
    add_lease_owner(station, &lease, query.client_id);
    Ok(Json(json!({})))
}

fn add_lease_owner(station: StationHandle, lease: &FloorLease, client_id: Option<String>) {
    if client_id.is_some() {
        station.enable_choice_storage();
    }
    // The lease drops the closure when the client is gone, or at once if it has no ID.
    let floor_client = station.register_floor_client();
    lease.add_owner(client_id, move || {
        drop(floor_client);
        let result = station.release_floor_unattended();
        tracing::info!(
            ?result,
            "releasing the floor: every browser tab that requested it is gone"
        );
    });
}

/// Changes the sources of the current request. Only a client that gives its ID becomes an owner.
async fn change_sources(
    State(Context { station, lease, .. }): State<Context>,
    Query(query): Query<FloorQuery>,
    JsonBody(change): JsonBody<SourceChange>,
) -> CommandResult {
    let default_media = station.get_default_media();
    let select_media = |current: Option<_>| Some(change.apply(current?, default_media));
    let mutes_screen_sound = change.mute_screen_sound.unwrap_or_default();
    let captured_media = change.captured.unwrap_or_default();
    if !station.update_floor_request(mutes_screen_sound, captured_media, select_media)? {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "this station has not requested the floor",
        ));
    }
    if query.client_id.is_some() {
        add_lease_owner(station, &lease, query.client_id);
    }
    Ok(Json(json!({})))
}

async fn release_floor(
    State(Context { station, lease, .. }): State<Context>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    lease.clear();
    execute_command(&station, Command::ReleaseFloor)
}
