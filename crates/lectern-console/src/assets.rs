//! The browser client, embedded in the binary.

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::IntoResponse;
use include_dir::{Dir, include_dir};

use crate::error::{ApiError, ConsoleError};

static CLIENT_FILES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/client");

/// Serves `page` at `/`, and the client's other files at their paths. Only `frame_ancestor` may embed it.
pub(crate) fn build_asset_router(
    page: &'static str,
    frame_ancestor: Option<&str>,
) -> Result<Router, ConsoleError> {
    let ancestor = frame_ancestor.map(parse_origin).transpose()?;
    let policy = format!(
        "default-src 'self'; media-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors {}",
        ancestor.as_deref().unwrap_or("'none'")
    );
    let policy = HeaderValue::try_from(policy).expect("a parsed origin is visible ASCII");
    Ok(Router::new().fallback(move |method, uri| get_asset(method, uri, page, policy.clone())))
}

fn parse_origin(text: &str) -> Result<String, ConsoleError> {
    text.parse::<Uri>()
        .ok()
        .and_then(|uri| Some(format!("{}://{}", uri.scheme()?, uri.authority()?)))
        .filter(|origin| !origin.contains(['*', ';', ',']))
        .ok_or_else(|| ConsoleError::InvalidFrameAncestor(text.to_owned()))
}

async fn get_asset(
    method: Method,
    uri: Uri,
    page: &str,
    policy: HeaderValue,
) -> Result<impl IntoResponse, ApiError> {
    let path = match uri.path().trim_start_matches('/') {
        "" => page,
        path => path,
    };
    let file = CLIENT_FILES
        .get_file(path)
        .filter(|_| path == page || !path.ends_with(".html"))
        .filter(|_| matches!(method, Method::GET | Method::HEAD))
        .ok_or_else(|| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!("no route matches {method} {}", uri.path()),
            )
        })?;
    let content_type = match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, HeaderValue::from_static(content_type)),
        (header::CONTENT_SECURITY_POLICY, policy),
    ];
    let body = match (path == page).then(|| file.contents_utf8()).flatten() {
        Some(text) => Body::from(expand_includes(text)),
        None => Body::from(file.contents()),
    };
    Ok((headers, body))
}

/// Replaces each line of `page` that reads `<!-- include PATH -->` with the client's file at `PATH`.
fn expand_includes(page: &str) -> String {
    let find_included_text = |line: &str| {
        let path = line
            .trim()
            .strip_prefix("<!-- include ")?
            .strip_suffix(" -->")?;
        CLIENT_FILES.get_file(path)?.contents_utf8()
    };
    page.split_inclusive('\n')
        .map(|line| find_included_text(line).unwrap_or(line))
        .collect()
}
