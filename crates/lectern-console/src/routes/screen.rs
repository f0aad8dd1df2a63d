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
    let content = update.screen.as_ref().map(|screen| screen.parse());
    let is_path = matches!(content, Some(Ok(ScreenContent::Directory(_))));
    if is_path && !context.allows_host_paths {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "a console with a token does not accept a directory as the screen; use --screen-input",
        ));
    }
    // Without `screen`, the open deck is read again.
    let reads_deck = is_path || content.is_none();
    let set_screen = move || context.station.set_screen(update);
    match reads_deck {
        true => context.deck_work.run_load(set_screen).await?,
        false => run_blocking(set_screen).await?,
    }
    Ok(Json(json!({})))
}
