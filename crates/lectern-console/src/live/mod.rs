//! The WebSocket endpoints of the browser client.

mod capture;
mod capture_clock;
mod events;
mod stream;

use axum::Router;
use axum::extract::WebSocketUpgrade;
use axum::routing::get;

use crate::routes::Context;

/// Builds the WebSocket routes.
pub(crate) fn build_live_router() -> Router<Context> {
    Router::new()
        .route("/api/events", get(events::upgrade_connection))
        .route(
            "/api/streams/{grant}/{kind}",
            get(stream::upgrade_connection),
        )
        .route("/api/capture/{kind}", get(capture::upgrade_connection))
}

/// Shrinks the input buffers of a socket on which the client sends only control frames.
fn limit_input(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    const MAX_INPUT_BYTES: usize = 1024;
    upgrade
        .read_buffer_size(MAX_INPUT_BYTES)
        .max_frame_size(MAX_INPUT_BYTES)
        .max_message_size(MAX_INPUT_BYTES)
}
