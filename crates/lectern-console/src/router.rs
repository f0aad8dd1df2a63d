//! Builds a router from a list of routes.

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::MethodRouter;
use axum::{Extension, Router};

use crate::body::BodyLimit;
use crate::error::ApiError;

/// Paths and their handlers. Unlike a `Router`, the list can be enumerated by the access tests.
pub(crate) type Routes<S> = Vec<(&'static str, MethodRouter<S>)>;

/// Builds the router that serves `routes` with `state`.
pub(crate) fn build_router<S: Clone + Send + Sync + 'static>(
    routes: Routes<S>,
    state: S,
    max_body_bytes: usize,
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
        .layer(DefaultBodyLimit::max(max_body_bytes))
        .layer(Extension(BodyLimit(max_body_bytes)))
        .with_state(state)
}
