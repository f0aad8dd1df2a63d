//! The handlers of the HTTP API.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRef, Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use lectern_codec::ScreenContent;
use lectern_station::{ScreenUpdate, StationHandle};
use lectern_types::{Command, MediaSet, Slot};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{
    Area, DescriptionRequest, FloorRequest, FocusRequest, Position, QuestionIdText,
    QuestionRequest, ReleasePresenterRequest, SourceChange, StateResponse,
};
use crate::body::{JsonBody, MAX_BODY_BYTES, NoFields};
use crate::error::ApiError;
use crate::lease::FloorLease;
use crate::live::build_live_router;

/// How long `GET /api/floor?wait=grant` waits.
const GRANT_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Polling costs less than a subscription, which would wake this thread for every frame.
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The state that all handlers share.
#[derive(Clone)]
pub(crate) struct Context {
    pub station: StationHandle,
    pub lease: FloorLease,
}

impl FromRef<Context> for StationHandle {
    fn from_ref(context: &Context) -> Self {
        context.station.clone()
    }
}

type Station = State<StationHandle>;

/// An accepted command answers with `{}`.
type CommandResult = Result<Json<Value>, ApiError>;

/// Builds the API routes. Only a loopback console may name directories of the host.
pub(crate) fn build_api_router(station: StationHandle, allows_directories: bool) -> Router {
    Router::new()
        .route("/api/state", get(get_state))
        .route("/api/status", get(get_status))
        .route(
            "/api/floor",
            get(get_floor)
                .post(request_floor)
                .patch(change_sources)
                .delete(release_floor),
        )
        .route(
            "/api/presenter",
            post(request_presenter).delete(release_presenter),
        )
        .route(
            "/api/screen",
            put(move |station, update| set_screen(station, update, allows_directories)),
        )
        .route("/api/pointer", put(set_pointer).delete(hide_pointer))
        .route("/api/focus", put(set_focus))
        .route("/api/description", put(set_description))
        .route("/api/questions", post(ask_question))
        .route("/api/questions/{id}", delete(dismiss_question))
        .route("/api/slots/{slot}/sdp", get(get_sdp))
        .route("/metrics", get(get_metrics))
        .merge(build_live_router())
        .method_not_allowed_fallback(async || {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "this path does not support the method",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(Context {
            station,
            lease: FloorLease::default(),
        })
}

fn execute_command(station: &StationHandle, command: Command) -> CommandResult {
    station.execute_command(command)?;
    Ok(Json(json!({})))
}

async fn get_state(station: Station) -> Json<StateResponse> {
    Json(StateResponse::read(&station))
}

async fn get_status(station: Station) -> impl IntoResponse {
    Json(station.get_status())
}

async fn get_metrics(station: Station) -> impl IntoResponse {
    (
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        station.render_metrics(),
    )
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
    State(Context { station, lease }): State<Context>,
    Query(query): Query<FloorQuery>,
    JsonBody(request): JsonBody<FloorRequest>,
) -> CommandResult {
    let media = request
        .media
        .unwrap_or(station.get_info().configured_inputs);
    let response = execute_command(&station, Command::RequestFloor(media))?;
    match query.client_id {
        Some(client_id) => lease.assign(client_id, move || {
            let result = station.execute_command(Command::ReleaseFloor);
            tracing::info!(
                ?result,
                "releasing the floor: the browser tab that requested it is gone"
            );
        }),
        None => lease.clear(),
    }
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
    State(Context { station, lease }): State<Context>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    lease.clear();
    execute_command(&station, Command::ReleaseFloor)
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

async fn set_screen(
    station: Station,
    JsonBody(update): JsonBody<ScreenUpdate>,
    allows_directories: bool,
) -> CommandResult {
    if !allows_directories
        && update
            .screen
            .as_ref()
            .is_some_and(|screen| matches!(screen.parse(), Ok(ScreenContent::Directory(_))))
    {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "a console with a token does not accept a directory as the screen; use --screen-input",
        ));
    }
    // Listing a directory can block, and this thread also forwards audio to browsers.
    tokio::task::spawn_blocking(move || station.set_screen(update))
        .await
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))??;
    Ok(Json(json!({})))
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
) -> CommandResult {
    execute_command(&station, Command::SetDescription(request.text))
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

#[derive(Deserialize)]
struct SdpQuery {
    /// Media kinds, separated by commas.
    media: Option<String>,
}

async fn get_sdp(
    station: Station,
    Path(index): Path<String>,
    Query(query): Query<SdpQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let slot = index
        .parse::<u8>()
        .ok()
        .and_then(|index| Slot::try_from(index).ok())
        .ok_or_else(|| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!("slot {index:?} is outside the range 0 to 3"),
            )
        })?;
    let media = query
        .media
        .map(|kinds| serde_json::from_value::<MediaSet>(kinds.split(',').collect()))
        .transpose()
        .map_err(|error| ApiError::bad_request(format!("invalid media parameter: {error}")))?;
    Ok((
        [(header::CONTENT_TYPE, "application/sdp")],
        station.get_sdp(slot, media)?,
    ))
}
