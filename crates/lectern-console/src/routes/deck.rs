//! The station's own deck: upload, page turns and previews.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Json;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::multipart::MultipartError;
use axum::extract::{DefaultBodyLimit, FromRequest, Multipart, Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use futures_util::{StreamExt, TryFutureExt};
use lectern_station::{DeckUpload, DeckView};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;

use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Context, Routes, Station, run_blocking};
use crate::error::ApiError;
use crate::upload::{
    UploadPermit, describe_body_error, is_form, read_part, update_upload, write_body,
};

const DEFAULT_NAME: &str = "deck.pdf";
/// The parser of a form buffers everything that precedes the data of a file.
const MAX_FORM_HEADER_BYTES: usize = 1 << 20;

pub(super) fn list_routes() -> Routes {
    // `DeckUpload` has its own limit, and the body goes to the disk as it arrives.
    let upload_route = put(open_deck).layer(DefaultBodyLimit::disable());
    vec![
        ("/api/deck", upload_route.get(get_deck).delete(close_deck)),
        ("/api/deck/page", put(turn_page)),
        ("/api/deck/pages/{page}", get(get_preview)),
    ]
}

#[derive(Deserialize)]
struct UploadQuery {
    name: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageRequest {
    page: usize,
}

#[derive(Deserialize)]
struct PreviewQuery {
    deck_id: Option<String>,
    width: Option<u32>,
}

async fn get_deck(station: Station) -> Json<Option<DeckView>> {
    Json(station.get_deck())
}

async fn open_deck(
    State(Context {
        station, deck_work, ..
    }): State<Context>,
    Query(query): Query<UploadQuery>,
    request: Request,
) -> Result<Json<DeckView>, ApiError> {
    DeckUpload::check_size(request.body().size_hint().lower())?;
    let (permit, upload_station) = (UploadPermit::acquire()?, station.clone());
    let upload = permit
        .run_blocking(move || upload_station.start_upload())
        .await?;
    let upload = if is_form(&request) {
        receive_form(&permit, upload, request).await?
    } else {
        let name = query.name.unwrap_or_else(|| DEFAULT_NAME.into());
        receive_file(&permit, upload, name, request.into_body()).await?
    };
    // A client that leaves drops this future, and with it the receiver.
    let (sender, _receiver) = oneshot::channel::<()>();
    let open_upload = move || station.open_upload(upload, || sender.is_closed());
    Ok(Json(deck_work.run_load(open_upload).await?))
}

async fn receive_file(
    permit: &UploadPermit,
    upload: DeckUpload,
    name: String,
    mut body: Body,
) -> Result<DeckUpload, ApiError> {
    let upload = update_upload(permit, upload, move |upload| upload.start_file(&name)).await?;
    write_body(permit, upload, &mut body, DeckUpload::write_data).await
}

async fn receive_form(
    permit: &UploadPermit,
    mut upload: DeckUpload,
    request: Request,
) -> Result<DeckUpload, ApiError> {
    // The bytes that the parser has read since it last returned a field or data.
    let unparsed_bytes = Arc::new(AtomicUsize::new(0));
    let counter = unparsed_bytes.clone();
    let count_bytes = move |part: Result<Bytes, axum::Error>| {
        let length = part.as_ref().map_or(0, Bytes::len);
        match counter.fetch_add(length, Ordering::Relaxed) > MAX_FORM_HEADER_BYTES {
            true => Err(axum::Error::new(format!(
                "the form has no file within {MAX_FORM_HEADER_BYTES} bytes; check its boundary"
            ))),
            false => part,
        }
    };
    let request = request.map(|body| Body::from_stream(body.into_data_stream().map(count_bytes)));
    let mut form = Multipart::from_request(request, &())
        .await
        .map_err(describe_body_error)?;
    while let Some(mut field) = read_part(form.next_field().map_err(describe_form_error)).await? {
        unparsed_bytes.store(0, Ordering::Relaxed);
        let name = field.file_name().unwrap_or_default().to_owned();
        upload = update_upload(permit, upload, move |upload| upload.start_file(&name)).await?;
        while let Some(data) = read_part(field.chunk().map_err(describe_form_error)).await? {
            unparsed_bytes.store(0, Ordering::Relaxed);
            upload = update_upload(permit, upload, move |upload| upload.write_data(&data)).await?;
        }
    }
    Ok(upload)
}

/// The error's own text names no cause.
fn describe_form_error(error: MultipartError) -> String {
    anyhow::Error::from(error).root_cause().to_string()
}

async fn close_deck(State(station): Station, _: JsonBody<NoFields>) -> CommandResult {
    run_blocking(move || station.close_upload()).await?;
    Ok(Json(json!({})))
}

async fn turn_page(station: Station, JsonBody(request): JsonBody<PageRequest>) -> CommandResult {
    station.turn_page(request.page)?;
    Ok(Json(json!({})))
}

async fn get_preview(
    State(Context {
        station, deck_work, ..
    }): State<Context>,
    Path(page): Path<usize>,
    Query(query): Query<PreviewQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let is_thumbnail = query.width.is_some();
    let render_preview =
        move || station.render_preview(query.deck_id.as_deref(), page, query.width);
    Ok((
        [(CONTENT_TYPE, "image/jpeg")],
        deck_work.run_preview(is_thumbnail, render_preview).await?,
    ))
}
