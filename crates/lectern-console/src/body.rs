//! Extraction of JSON request bodies.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures_util::StreamExt;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::error::ApiError;
use crate::upload::describe_body_error;

/// Fits the largest description with every byte written as a six-character escape.
pub(crate) const MAX_BODY_BYTES: usize = 512 * 1024;
/// A client that sends its body more slowly would keep its connection and its buffer for ever.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Every connection may buffer a body of this size, which fits every command without a long text or list.
const MAX_SMALL_BODY_BYTES: usize = 8 * 1024;
const MAX_LARGE_BODY_COUNT: usize = 32;

/// The bodies above [`MAX_SMALL_BODY_BYTES`] that are arriving.
static LARGE_BODIES: Semaphore = Semaphore::const_new(MAX_LARGE_BODY_COUNT);

/// The limit of the listener, as an extension of every request.
#[derive(Clone, Copy)]
pub(crate) struct BodyLimit(pub usize);

/// The body of a command without parameters.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoFields {}

/// A JSON body of any content type. An absent body reads as `{}`.
pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let BodyLimit(limit) = *request
            .extensions()
            .get()
            .expect("the router adds the limit");
        let body = tokio::time::timeout(BODY_TIMEOUT, read_body(request.into_body(), limit))
            .await
            .map_err(|_| {
                let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
                ApiError::new(StatusCode::REQUEST_TIMEOUT, message)
            })??;
        let json = match body
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(&body)
            .trim_ascii()
        {
            [] => b"{}",
            json => json,
        };
        serde_json::from_slice(json)
            .map(Self)
            .map_err(|error| ApiError::bad_request(format!("invalid JSON body: {error}")))
    }
}

async fn read_body(body: Body, max_bytes: usize) -> Result<Vec<u8>, ApiError> {
    let (mut parts, mut bytes, mut permit) = (body.into_data_stream(), Vec::new(), None);
    while let Some(part) = parts.next().await {
        bytes.extend_from_slice(&part.map_err(describe_body_error)?);
        if bytes.len() > max_bytes {
            let message = format!("cannot read the request body, whose limit is {max_bytes} bytes");
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        if bytes.len() > MAX_SMALL_BODY_BYTES && permit.is_none() {
            permit = Some(LARGE_BODIES.try_acquire().map_err(|_| {
                ApiError::from_limit(format!(
                    "receiving {MAX_LARGE_BODY_COUNT} bodies of over {MAX_SMALL_BODY_BYTES} bytes"
                ))
            })?);
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use axum::body::Bytes;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn body_that_never_ends_is_refused() {
        let body = Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>());
        let request = Request::builder().extension(BodyLimit(10)).body(body);
        let extraction = JsonBody::<NoFields>::from_request(request.unwrap(), &());
        let result = tokio::time::timeout(2 * BODY_TIMEOUT, extraction).await;
        let error = result.expect("the request is still open").err().unwrap();
        assert_eq!(error.status, StatusCode::REQUEST_TIMEOUT);
    }
}
