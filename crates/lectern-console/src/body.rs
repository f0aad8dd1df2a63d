//! Extraction of JSON request bodies.

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use serde::de::DeserializeOwned;

use crate::error::ApiError;

/// Fits the largest description with every byte written as a six-character escape.
pub(crate) const MAX_BODY_BYTES: usize = 512 * 1024;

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
        let body = Bytes::from_request(request, state)
            .await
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
