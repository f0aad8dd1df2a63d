//! The operator's HTTP API, with one module per subject.

mod floor;
mod presenter;
mod questions;
mod screen;
mod status;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;

use crate::body::MAX_BODY_BYTES;
use crate::context::Routes;
use crate::error::ApiError;

/// Lists every route of the operator's API.
pub(crate) fn list_routes() -> Routes {
    [
        floor::list_routes(),
        presenter::list_routes(),
        questions::list_routes(),
        screen::list_routes(),
        status::list_routes(),
        crate::live::list_routes(),
    ]
    .concat()
}

/// Builds the router that serves `routes` with `state`.
pub(crate) fn build_router<S: Clone + Send + Sync + 'static>(
    routes: Routes<S>,
    state: S,
) -> Router {
    routes
        .into_iter()
        .fold(Router::new(), |router, (path, handlers)| {
            router.route(path, handlers)
        })
        .method_not_allowed_fallback(async || {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "this path does not support the method",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}
