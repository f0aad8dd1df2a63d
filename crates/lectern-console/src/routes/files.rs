//! Sending files to every station, and downloading the received ones.

use std::time::Duration;

use axum::Json;
use axum::body::HttpBody;
use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::EXPECT;
use axum::routing::{delete, get, post};
use lectern_station::{FileUpload, FilesView, OutgoingFile};
use serde::Deserialize;
use serde_json::json;

use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Routes, Station, run_blocking};
use crate::download::download_file;
use crate::error::ApiError;
use crate::upload::{UploadPermit, discard_body, is_form, write_body};

const MAX_REPEAT_S: f64 = 7.0 * 24.0 * 3600.0;

pub(super) fn list_routes() -> Routes {
    // `FileUpload` has its own limit, and the body goes to the disk as it arrives.
    let upload_route = post(send_file).layer(DefaultBodyLimit::disable());
    vec![
        ("/api/files", upload_route.get(get_files)),
        ("/api/files/outgoing/{id}", delete(cancel_file)),
        ("/api/files/received/{name}", get(download_file)),
    ]
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UploadQuery {
    /// The access check has read it.
    #[serde(rename = "token")]
    _token: Option<String>,
    name: String,
    repeat_s: Option<f64>,
}

/// Converts the `repeat_s` of a request.
pub(crate) fn parse_repeat(repeat_s: Option<f64>) -> Result<Option<Duration>, ApiError> {
    match repeat_s {
        Some(seconds) if !(0.0..=MAX_REPEAT_S).contains(&seconds) => Err(ApiError::bad_request(
            format!("repeat_s is {seconds}, outside the range from 0 to {MAX_REPEAT_S}"),
        )),
        _ => Ok(repeat_s.map(Duration::from_secs_f64)),
    }
}

async fn get_files(station: Station) -> Json<FilesView> {
    Json(station.get_files())
}

async fn send_file(
    State(station): Station,
    query: Result<Query<UploadQuery>, QueryRejection>,
    request: Request,
) -> Result<Json<OutgoingFile>, ApiError> {
    let size_bytes = request.body().size_hint().lower();
    FileUpload::check_size(size_bytes)?;
    let mut is_client_sending = !request.headers().contains_key(EXPECT);
    let is_form = is_form(&request);
    let mut body = request.into_body();
    let receive_file = async {
        let Query(query) =
            query.map_err(|rejection| ApiError::bad_request(rejection.body_text()))?;
        let repeat = parse_repeat(query.repeat_s)?;
        if is_form {
            return Err(ApiError::bad_request(
                "the body is a multipart form, expected the file itself (curl --upload-file)",
            ));
        }
        let (permit, upload_station) = (UploadPermit::acquire()?, station.clone());
        let upload = permit.run_blocking(move || {
            let upload = upload_station.start_file_upload(&query.name)?;
            upload.check_space(size_bytes).map(|()| upload)
        });
        let upload = upload.await?;
        is_client_sending = true;
        let upload = write_body(&permit, upload, &mut body, FileUpload::write_data).await?;
        permit
            .run_blocking(move || station.send_file_upload(upload, repeat))
            .await
    };
    let result = receive_file.await;
    let is_too_large = |error: &ApiError| error.status == StatusCode::PAYLOAD_TOO_LARGE;
    if is_client_sending && result.as_ref().is_err_and(|error| !is_too_large(error)) {
        discard_body(body).await;
    }
    result.map(Json)
}

async fn cancel_file(
    station: Station,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    run_blocking(move || station.cancel_file(&id)).await?;
    Ok(Json(json!({})))
}
