//! The station's own deck: upload, page turns and previews.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, FromRequest, Multipart, Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use lectern_station::{DeckUpload, DeckView};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;

use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Context, Routes, Station, run_blocking};
use crate::error::ApiError;
use crate::upload::{describe_body_error, is_form, read_part, update_upload, write_body};

const DEFAULT_NAME: &str = "deck.pdf";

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
    let upload_station = station.clone();
    let upload = run_blocking(move || upload_station.start_upload()).await?;
    let upload = if is_form(&request) {
        receive_form(upload, request).await?
    } else {
        let name = query.name.unwrap_or_else(|| DEFAULT_NAME.into());
        receive_file(upload, name, request.into_body()).await?
    };
    // A client that leaves drops this future, and with it the receiver.
    let (sender, _receiver) = oneshot::channel::<()>();
    let open_upload = move || station.open_upload(upload, || sender.is_closed());
    Ok(Json(deck_work.run_load(open_upload).await?))
}

async fn receive_file(
    upload: DeckUpload,
    name: String,
    mut body: Body,
) -> Result<DeckUpload, ApiError> {
    let upload = update_upload(upload, move |upload| upload.start_file(&name)).await?;
    write_body(upload, &mut body, DeckUpload::write_data).await
}

async fn receive_form(mut upload: DeckUpload, request: Request) -> Result<DeckUpload, ApiError> {
    let mut form = Multipart::from_request(request, &())
        .await
        .map_err(describe_body_error)?;
    while let Some(mut field) = read_part(form.next_field()).await? {
        let name = field.file_name().unwrap_or_default().to_owned();
        upload = update_upload(upload, move |upload| upload.start_file(&name)).await?;
        while let Some(data) = read_part(field.chunk()).await? {
            upload = update_upload(upload, move |upload| upload.write_data(&data)).await?;
        }
    }
    Ok(upload)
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
