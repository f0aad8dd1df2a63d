//! Sends the open deck to every station as a file.

use axum::Json;
use axum::extract::State;
use axum::routing::post;
use lectern_station::OutgoingFile;
use serde::Deserialize;

use super::files::parse_repeat;
use crate::body::JsonBody;
use crate::context::{Context, Routes};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![("/api/deck/send", post(send_deck))]
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HandoutRequest {
    deck_id: Option<String>,
    repeat_s: Option<f64>,
}

async fn send_deck(
    State(Context {
        station, deck_work, ..
    }): State<Context>,
    JsonBody(request): JsonBody<HandoutRequest>,
) -> Result<Json<OutgoingFile>, ApiError> {
    let repeat = parse_repeat(request.repeat_s)?;
    let send_deck = move || station.send_deck(request.deck_id.as_deref(), repeat);
    Ok(Json(deck_work.run_load(send_deck).await?))
}
