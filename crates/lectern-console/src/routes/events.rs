//! `/api/events`: pushes the changed fields of `/api/state`, and renews the client's floor lease.

use axum::extract::{Query, State};
use axum::response::Response;
use axum::routing::get;
use serde::Deserialize;

use crate::context::{Context, Routes};
use crate::error::ApiError;
use crate::fanout::ViewerRequest;

pub(super) fn list_routes() -> Routes {
    vec![("/api/events", get(open_events))]
}

#[derive(Deserialize)]
struct EventsQuery {
    #[serde(default)]
    client_id: String,
}

async fn open_events(
    State(Context { lease, .. }): State<Context>,
    Query(EventsQuery { client_id }): Query<EventsQuery>,
    request: ViewerRequest,
) -> Result<Response, ApiError> {
    // Browsers answer pings even while they throttle the scripts of a hidden tab.
    request.send_events(move || lease.renew(&client_id))
}
