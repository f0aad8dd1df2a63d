//! The WebSockets on which a browser sends its microphone, camera and screen.

mod capture;
mod capture_delay;
mod raw_message;

use axum::routing::get;

use crate::context::Routes;

pub(crate) fn list_routes() -> Routes {
    vec![("/api/capture/{kind}", get(capture::upgrade_connection))]
}
