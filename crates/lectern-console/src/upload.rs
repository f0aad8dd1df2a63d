//! Streams a request body to the disk.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use lectern_station::StationError;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::context::run_blocking;
use crate::error::ApiError;

/// An upload that sends nothing for this long is ended, and its files are removed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// As many files as a station sends at once, and as many decks as it opens.
const MAX_UPLOAD_COUNT: usize = 20;

static UPLOADS: Semaphore = Semaphore::const_new(MAX_UPLOAD_COUNT);

/// The right to copy one file or deck to the disk, which takes a thread, descriptors and buffers.
#[derive(Clone)]
pub(crate) struct UploadPermit {
    _permit: Arc<SemaphorePermit<'static>>,
}

impl UploadPermit {
    pub fn acquire() -> Result<Self, ApiError> {
        let permit = UPLOADS.try_acquire().map_err(|_| {
            ApiError::from_limit(format!("copying {MAX_UPLOAD_COUNT} files or decks"))
        })?;
        Ok(Self {
            _permit: permit.into(),
        })
    }

    /// Like [`run_blocking`]. The permit lasts until `operation` ends, even if the client has left.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T, StationError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.clone();
        run_blocking(move || (operation(), drop(permit)).0).await
    }
}

/// Waits for `part` of a request body, for at most [`IDLE_TIMEOUT`].
pub(crate) async fn read_part<T>(
    part: impl Future<Output = Result<T, impl std::fmt::Display>>,
) -> Result<T, ApiError> {
    let result = tokio::time::timeout(IDLE_TIMEOUT, part)
        .await
        .map_err(|_| {
            let message = format!(
                "the request body has stalled for {} s",
                IDLE_TIMEOUT.as_secs()
            );
            ApiError::new(StatusCode::REQUEST_TIMEOUT, message)
        })?;
    result.map_err(describe_body_error)
}

async fn read_data(mut body: &mut Body) -> Result<Option<Bytes>, ApiError> {
    let frame = poll_fn(|context| {
        Pin::new(&mut body)
            .poll_frame(context)
            .map(Option::transpose)
    });
    let frame = read_part(frame).await?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Passes each part of `body` to `write_data` as it arrives.
pub(crate) async fn write_body<T: Send + 'static>(
    permit: &UploadPermit,
    mut upload: T,
    body: &mut Body,
    write_data: fn(&mut T, &[u8]) -> Result<(), StationError>,
) -> Result<T, ApiError> {
    while let Some(data) = read_data(body).await? {
        upload = update_upload(permit, upload, move |upload| write_data(upload, &data)).await?;
    }
    Ok(upload)
}

/// Reads the rest of `body`. A client that is still sending would see a reset and not the response.
pub(crate) async fn discard_body(mut body: Body) {
    while let Ok(Some(_)) = read_data(&mut body).await {}
}

/// Applies `operation`, which waits for the disk, to `upload` on another thread.
pub(crate) async fn update_upload<T: Send + 'static>(
    permit: &UploadPermit,
    mut upload: T,
    operation: impl FnOnce(&mut T) -> Result<(), StationError> + Send + 'static,
) -> Result<T, ApiError> {
    permit
        .run_blocking(move || operation(&mut upload).map(|()| upload))
        .await
}

/// Returns whether the body of `request` is an HTML form with files.
pub(crate) fn is_form(request: &Request) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"multipart/form-data"))
}

pub(crate) fn describe_body_error(error: impl std::fmt::Display) -> ApiError {
    ApiError::bad_request(format!("cannot read the request body: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_is_refused() {
        let mut body = Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>());
        let permit = UploadPermit::acquire().unwrap();
        let upload = write_body(&permit, (), &mut body, |_, _| Ok(()));
        let result = tokio::time::timeout(2 * IDLE_TIMEOUT, upload).await;
        let error = result.expect("the upload has no timeout").unwrap_err();
        assert_eq!(error.status, StatusCode::REQUEST_TIMEOUT);
    }
}
