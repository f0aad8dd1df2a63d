//! The WebSocket endpoints of the browser client.

mod capture;
mod capture_clock;
mod events;
mod stream;

use axum::extract::WebSocketUpgrade;
use axum::routing::get;

use crate::context::Routes;

pub(crate) fn list_routes() -> Routes {
    vec![
        ("/api/events", get(events::upgrade_connection)),
        (
            "/api/streams/{grant}/{kind}",
            get(stream::upgrade_connection),
        ),
        ("/api/capture/{kind}", get(capture::upgrade_connection)),
    ]
}

/// Shrinks the input buffers of a socket on which the client sends only control frames.
fn limit_input(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    const MAX_INPUT_BYTES: usize = 1024;
    upgrade
        .read_buffer_size(MAX_INPUT_BYTES)
        .max_frame_size(MAX_INPUT_BYTES)
        .max_message_size(MAX_INPUT_BYTES)
}
