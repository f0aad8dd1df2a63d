//! What the handlers of the operator's API share.

use axum::Json;
use axum::extract::{FromRef, State};
use axum::routing::MethodRouter;
use lectern_station::StationHandle;
use lectern_types::Command;
use serde_json::{Value, json};

use crate::error::ApiError;
use crate::lease::FloorLease;

/// The state of every handler.
#[derive(Clone)]
pub(crate) struct Context {
    pub station: StationHandle,
    pub lease: FloorLease,
    /// Whether requests may name files of the host, which only a console without a token allows.
    pub allows_host_paths: bool,
}

impl FromRef<Context> for StationHandle {
    fn from_ref(context: &Context) -> Self {
        context.station.clone()
    }
}

/// Paths and their handlers. Unlike a `Router`, the list can be enumerated by the access tests.
pub(crate) type Routes<S = Context> = Vec<(&'static str, MethodRouter<S>)>;

pub(crate) type Station = State<StationHandle>;

/// An accepted command answers with `{}`.
pub(crate) type CommandResult = Result<Json<Value>, ApiError>;

pub(crate) fn execute_command(station: &StationHandle, command: Command) -> CommandResult {
    station.execute_command(command)?;
    Ok(Json(json!({})))
}
