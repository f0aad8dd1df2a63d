//! Builds a router from a list of routes.

use axum::body::to_bytes;
use axum::http::{StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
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
        .layer(map_response(convert_rejection))
        .layer(Extension(BodyLimit(max_body_bytes)))
        .with_state(state)
}

/// Turns the plain text in which axum's extractors refuse a request into an [`ApiError`].
async fn convert_rejection(response: Response) -> Response {
    let (status, content_type) = (
        response.status(),
        response.headers().get(header::CONTENT_TYPE),
    );
    let is_text = content_type.is_some_and(|value| value.as_bytes().starts_with(b"text/plain"));
    if !(status.is_client_error() && is_text) {
        return response;
    }
    let text = to_bytes(response.into_body(), usize::MAX).await;
    ApiError::new(status, String::from_utf8_lossy(&text.unwrap_or_default())).into_response()
}
