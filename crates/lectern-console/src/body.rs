//! Extraction of JSON request bodies.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use serde::de::DeserializeOwned;

use crate::error::ApiError;

/// Fits the largest description with every byte written as a six-character escape.
pub(crate) const MAX_BODY_BYTES: usize = 512 * 1024;
/// A client that sends its body more slowly would keep its connection and its buffer for ever.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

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

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let BodyLimit(limit) = *request
            .extensions()
            .get()
            .expect("the router adds the limit");
        let body = tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, state))
            .await
            .map_err(|_| {
                let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
                ApiError::new(StatusCode::REQUEST_TIMEOUT, message)
            })?
            .map_err(|rejection| {
                let message = format!(
                    "cannot read the request body, whose limit is {limit} bytes: {rejection}"
                );
                ApiError::new(rejection.status(), message)
            })?;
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

#[cfg(test)]
mod tests {
    use axum::body::Body;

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
