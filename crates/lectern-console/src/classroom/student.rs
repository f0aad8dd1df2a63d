//! Tells students apart. They share one token and have no accounts.

use std::convert::Infallible;
use std::net::IpAddr;

use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use serde::{Deserialize, Serialize};

use crate::access::list_cookie_values;
use crate::listener::ClientAddress;

const COOKIE_NAME: &str = "lectern_student";
const COOKIE_LIFETIME_S: u32 = 24 * 3600;

/// A browser, or an address whose requests have no cookie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum StudentId {
    Cookie(u128),
    Address(IpAddr),
}

/// The sender of a request. A client can make up any number of IDs, so limits apply to its address too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Student {
    pub id: StudentId,
    pub address: IpAddr,
}

impl<S: Sync> FromRequestParts<S> for Student {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let address = ClientAddress::read(parts);
        let id = read_cookie(&parts.headers).map_or(StudentId::Address(address), StudentId::Cookie);
        Ok(Self { id, address })
    }
}

pub(crate) fn read_cookie(headers: &HeaderMap) -> Option<u128> {
    list_cookie_values(headers, COOKIE_NAME).find_map(|value| u128::from_str_radix(value, 16).ok())
}

/// Gives a random ID to each browser that loads the page without one, and renews the cookie at every request.
pub(super) async fn assign_student_id(request: Request, next: Next) -> Response {
    let is_page = request.uri().path() == "/";
    let id =
        read_cookie(request.headers()).or_else(|| is_page.then(|| OsRng.unwrap_err().random()));
    let mut response = next.run(request).await;
    if let Some(id) = id {
        let cookie = format!(
            "{COOKIE_NAME}={id:x}; Path=/; Max-Age={COOKIE_LIFETIME_S}; HttpOnly; SameSite=Lax"
        );
        let cookie = HeaderValue::try_from(cookie).expect("the cookie is visible ASCII");
        response.headers_mut().append(header::SET_COOKIE, cookie);
    }
    response
}
