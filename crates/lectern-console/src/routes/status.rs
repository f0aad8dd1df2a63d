//! What the station shows and reports.

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use lectern_types::{MediaSet, Slot};
use serde::Deserialize;

use crate::api::StateResponse;
use crate::context::{Routes, Station};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/state", get(get_state)),
        ("/api/status", get(get_status)),
        ("/api/slots/{slot}/sdp", get(get_sdp)),
        ("/metrics", get(get_metrics)),
    ]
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
struct SdpQuery {
    /// Media kinds, separated by commas.
    media: Option<String>,
}

async fn get_sdp(
    station: Station,
    Path(index): Path<String>,
    Query(query): Query<SdpQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let slot = parse_slot(&index)?;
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

pub(super) fn parse_slot(index: &str) -> Result<Slot, ApiError> {
    let slot = index.parse::<u8>().ok();
    slot.and_then(|index| Slot::try_from(index).ok())
        .ok_or_else(|| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!("slot {index:?} is outside the range 0 to 3"),
            )
        })
}
