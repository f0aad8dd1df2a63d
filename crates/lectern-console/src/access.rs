//! Access control for a local web interface: token, `Host` and origin checks.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use serde::Deserialize;
use subtle::ConstantTimeEq;

use crate::error::{ApiError, ConsoleError, MIN_TOKEN_LENGTH};

const MISSING_TOKEN_MESSAGE: &str = "the token is missing or wrong: open /?token=TOKEN or send the header \"Authorization: Bearer TOKEN\"";

/// Refuses requests from other origins, with a forged `Host` header, or without the token.
///
/// Without a token, `Host` must name the loopback interface, which defeats DNS rebinding. With a
/// token any host name is accepted, because a rebinding page has neither the token nor its cookie.
pub struct AccessGuard {
    token: Option<String>,
    /// Includes the port, because browsers share cookies between the ports of one host.
    cookie_name: String,
    missing_token_message: &'static str,
}

#[derive(Deserialize)]
struct TokenQuery {
    token: String,
}

impl AccessGuard {
    /// Creates the guard for a server bound to `address`, which needs `token` unless it is loopback.
    pub fn new(address: SocketAddr, token: Option<String>) -> Result<Self, ConsoleError> {
        match &token {
            None if !address.ip().is_loopback() => Err(ConsoleError::TokenRequired(address)),
            Some(token) if !is_valid_token(token) => Err(ConsoleError::InvalidToken),
            _ => Ok(Self {
                token,
                cookie_name: format!("lectern_token_{}", address.port()),
                missing_token_message: MISSING_TOKEN_MESSAGE,
            }),
        }
    }

    pub(crate) fn with_missing_token_message(self, missing_token_message: &'static str) -> Self {
        Self {
            missing_token_message,
            ..self
        }
    }

    /// Applies the guard to every route of `router`, WebSocket upgrades included.
    pub fn protect(self, router: Router) -> Router {
        router.layer(middleware::from_fn_with_state(
            Arc::new(self),
            check_request,
        ))
    }

    /// Checks the credentials, and returns a cookie to set if the query string held the token.
    fn check_token(&self, token: &str, request: &Request) -> Result<Option<HeaderValue>, ApiError> {
        let is_token = |candidate: &str| bool::from(candidate.as_bytes().ct_eq(token.as_bytes()));
        // A query string decodes the `+` of a pasted base64 token as a space.
        if Query::<TokenQuery>::try_from_uri(request.uri())
            .is_ok_and(|query| is_token(&query.token.replace(' ', "+")))
        {
            let cookie = format!(
                "{}={token}; Path=/; HttpOnly; SameSite=Lax",
                self.cookie_name
            );
            return Ok(HeaderValue::try_from(cookie).ok());
        }
        let bearer_token =
            get_header(request, "authorization").and_then(|value| value.strip_prefix("Bearer "));
        let cookie_tokens = list_cookie_values(request.headers(), &self.cookie_name);
        if cookie_tokens.chain(bearer_token).any(is_token) {
            return Ok(None);
        }
        Err(ApiError::new(
            StatusCode::UNAUTHORIZED,
            self.missing_token_message,
        ))
    }
}

async fn check_request(
    State(guard): State<Arc<AccessGuard>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let host = get_header(&request, "host").unwrap_or_default();
    if is_cross_origin(&request, host) {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "requests from another origin are refused",
        ));
    }
    let cookie = match &guard.token {
        Some(token) => guard.check_token(token, &request)?,
        None if is_loopback_host(host) => None,
        None => {
            let message =
                format!("the Host header {host:?} is neither localhost nor a loopback address");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
    };
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.extend(cookie.map(|cookie| (header::SET_COOKIE, cookie)));
    for (name, value) in [
        ("cache-control", "no-store"),
        ("content-security-policy", "frame-ancestors 'none'"),
        ("cross-origin-resource-policy", "same-origin"),
        ("referrer-policy", "same-origin"),
        ("x-content-type-options", "nosniff"),
    ] {
        headers
            .entry(name)
            .or_insert(HeaderValue::from_static(value));
    }
    Ok(response)
}

/// Returns the value of a header. A value that is not ASCII reads as empty, so it matches nothing.
fn get_header<'a>(request: &'a Request, name: &str) -> Option<&'a str> {
    Some(request.headers().get(name)?.to_str().unwrap_or_default())
}

pub(crate) fn list_cookie_values<'a>(
    headers: &'a HeaderMap,
    name: &'a str,
) -> impl Iterator<Item = &'a str> {
    // Another site of the host can set a cookie with any bytes.
    (headers.get_all(header::COOKIE).iter())
        .flat_map(|value| value.as_bytes().split(|&byte| byte == b';'))
        .filter_map(|cookie| str::from_utf8(cookie).ok())
        .filter_map(move |cookie| cookie.trim().strip_prefix(name)?.strip_prefix('='))
}

fn is_valid_token(token: &str) -> bool {
    token.len() >= MIN_TOKEN_LENGTH
        && token
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-._~+/=".contains(&byte))
}

fn is_loopback_host(host: &str) -> bool {
    !host.contains('@')
        && host.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host().trim_matches(['[', ']']);
            name.eq_ignore_ascii_case("localhost")
                || name
                    .parse()
                    .is_ok_and(|address: IpAddr| address.is_loopback())
        })
}

/// Returns whether a page of another origin made the request, other than by a link to `/`.
fn is_cross_origin(request: &Request, host: &str) -> bool {
    if let Some(origin) = get_header(request, "origin") {
        return !matches!(origin.split_once("://"), Some(("http" | "https", authority)) if authority.eq_ignore_ascii_case(host));
    }
    let is_link_to_root = request.method() == Method::GET
        && request.uri().path() == "/"
        && get_header(request, "sec-fetch-mode") == Some("navigate");
    !is_link_to_root
        && !matches!(
            get_header(request, "sec-fetch-site"),
            None | Some("same-origin" | "none")
        )
}
