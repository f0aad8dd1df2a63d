//! Streams a request body to the disk.

use std::future::poll_fn;
use std::pin::Pin;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use lectern_station::StationError;

use crate::context::run_blocking;
use crate::error::ApiError;

/// Passes each part of `body` to `write_data` as it arrives.
pub(crate) async fn write_body<T: Send + 'static>(
    mut upload: T,
    mut body: &mut Body,
    write_data: fn(&mut T, &[u8]) -> Result<(), StationError>,
) -> Result<T, ApiError> {
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        let data = frame.map_err(describe_body_error)?.into_data();
        let data = data.unwrap_or_default();
        upload = update_upload(upload, move |upload| write_data(upload, &data)).await?;
    }
    Ok(upload)
}

/// Reads the rest of `body`. A client that is still sending would see a reset and not the response.
pub(crate) async fn discard_body(mut body: Body) {
    while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {}
}

/// Applies `operation`, which waits for the disk, to `upload` on another thread.
pub(crate) async fn update_upload<T: Send + 'static>(
    mut upload: T,
    operation: impl FnOnce(&mut T) -> Result<(), StationError> + Send + 'static,
) -> Result<T, ApiError> {
    run_blocking(move || operation(&mut upload).map(|()| upload)).await
}

/// Returns whether the body of `request` is an HTML form with files.
pub(crate) fn is_form(request: &Request) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"multipart/form-data"))
}

pub(crate) fn describe_body_error(error: impl std::fmt::Display) -> ApiError {
    ApiError::bad_request(format!("cannot read the request body: {error}"))
}
