//! The station's own screen content.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::put;
use lectern_codec::ScreenContent;
use lectern_station::ScreenUpdate;
use serde_json::json;

use crate::body::JsonBody;
use crate::context::{CommandResult, Context, Routes, run_blocking};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![("/api/screen", put(set_screen))]
}

async fn set_screen(
    State(context): State<Context>,
    JsonBody(update): JsonBody<ScreenUpdate>,
) -> CommandResult {
    if !context.allows_host_paths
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
    run_blocking(move || context.station.set_screen(update)).await?;
    Ok(Json(json!({})))
}
