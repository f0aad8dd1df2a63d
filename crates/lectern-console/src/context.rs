//! What the handlers of the operator's API share.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use lectern_export::Archive;
use lectern_station::{StationError, StationHandle};
use lectern_types::{ChairCommand, Command};
use serde_json::{Value, json};

use crate::classroom::Classroom;
use crate::deck_work::DeckWork;
use crate::download::Downloads;
use crate::error::ApiError;
use crate::fanout::Fanout;
use crate::lease::FloorLease;

/// The state of every handler.
#[derive(Clone)]
pub(crate) struct Context {
    pub station: StationHandle,
    pub lease: FloorLease,
    pub deck_work: DeckWork,
    pub fanout: Arc<Fanout>,
    pub classroom: Option<Arc<Classroom>>,
    pub archive: Option<Arc<tokio::sync::Mutex<Archive>>>,
    pub downloads: Arc<Downloads>,
    /// Whether requests may name files of the host, which only a console without a token allows.
    pub allows_host_paths: bool,
}

impl FromRef<Context> for StationHandle {
    fn from_ref(context: &Context) -> Self {
        context.station.clone()
    }
}

impl FromRef<Context> for Arc<Fanout> {
    fn from_ref(context: &Context) -> Self {
        context.fanout.clone()
    }
}

impl FromRef<Context> for Arc<Downloads> {
    fn from_ref(context: &Context) -> Self {
        context.downloads.clone()
    }
}

pub(crate) type Routes = crate::router::Routes<Context>;

pub(crate) type Station = State<StationHandle>;

/// An accepted command answers with `{}`.
pub(crate) type CommandResult = Result<Json<Value>, ApiError>;

/// Runs `operation` on another thread, because the console's own also receives captured audio.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, StationError> + Send + 'static,
) -> Result<T, ApiError> {
    let result = tokio::task::spawn_blocking(operation).await;
    Ok(result.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))??)
}

pub(crate) fn execute_command(station: &StationHandle, command: Command) -> CommandResult {
    station.execute_command(command)?;
    Ok(Json(json!({})))
}

/// The response to a command whose effect outlasts a restart. It has `"is_stored": false` if the disk has failed.
pub(crate) struct DurableResponse {
    /// A JSON object.
    pub body: Value,
    pub is_stored: bool,
}

pub(crate) type DurableResult = Result<DurableResponse, ApiError>;

impl DurableResponse {
    pub fn new(is_stored: bool) -> Self {
        let body = json!({});
        Self { body, is_stored }
    }
}

impl IntoResponse for DurableResponse {
    fn into_response(mut self) -> Response {
        if !self.is_stored {
            self.body["is_stored"] = false.into();
        }
        Json(self.body).into_response()
    }
}

/// Responds only once the effect of `command` survives a power loss or the disk has failed, and the state shows it.
pub(crate) async fn execute_durably(station: &StationHandle, command: Command) -> DurableResult {
    station.execute_command(command)?;
    Ok(DurableResponse::new(station.wait_until_stored().await))
}

pub(crate) async fn execute_chair_command(
    station: &StationHandle,
    command: ChairCommand,
) -> DurableResult {
    execute_durably(station, Command::Chair(command)).await
}
