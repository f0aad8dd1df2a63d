//! Past seminars and their videos.

use std::fs::File;
use std::path::PathBuf;
use std::thread;
use std::time::UNIX_EPOCH;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post, put};
use lectern_export::{Archive, ExportError, Listing, Seminar, VideoState, compute_revision};
use lectern_station::{OutgoingFile, StationError, build_file_name};
use serde::Deserialize;
use serde_json::{Value, json};

use super::files::parse_repeat;
use crate::body::{JsonBody, NoFields};
use crate::context::{CommandResult, Context, Routes};
use crate::download::{Disk, DownloadRequest};
use crate::error::ApiError;
use crate::upload::UploadPermit;

/// The first listing reads every file without an index whole, and yields to the station meanwhile.
const LISTING_NICE_INCREMENT: i32 = 10;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/recordings", get(list_seminars)),
        ("/api/recordings/{id}", get(get_seminar)),
        (
            "/api/recordings/{id}/export",
            post(start_export).delete(cancel_export),
        ),
        (
            "/api/recordings/{id}/pin",
            put(pin_seminar).delete(unpin_seminar),
        ),
        ("/api/recordings/{id}/video", get(download_video)),
        ("/api/recordings/{id}/send", post(send_video)),
    ]
}

impl From<ExportError> for ApiError {
    fn from(error: ExportError) -> Self {
        let message = format!("{:#}", anyhow::Error::from(error));
        Self::new(StatusCode::CONFLICT, message)
    }
}

/// Runs `operation` with a current listing, on a thread of low priority. Requests take turns.
async fn access_archive<T: Send + 'static>(
    context: &Context,
    operation: impl FnOnce(&mut Archive, Listing) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let message = "this station records nothing: start it with --record DIRECTORY";
    let archive = context.archive.clone();
    let archive = archive.ok_or_else(|| ApiError::new(StatusCode::CONFLICT, message))?;
    let mut archive = archive.lock_owned().await;
    let (sender, receiver) = tokio::sync::oneshot::channel();
    thread::Builder::new()
        .name("archive".into())
        .spawn(move || {
            _ = rustix::process::nice(LISTING_NICE_INCREMENT);
            let listing = archive.list_seminars().map_err(ApiError::from);
            _ = sender.send(listing.and_then(|listing| operation(&mut archive, listing)));
        })?;
    receiver.await.map_err(std::io::Error::other)?
}

async fn access_seminar<T: Send + 'static>(
    context: &Context,
    id: String,
    operation: impl FnOnce(&mut Archive, &Seminar) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    access_archive(context, move |archive, listing| {
        let seminar = listing
            .seminars
            .iter()
            .find(|seminar| seminar.get_id() == id);
        let message = format!("no recorded seminar has the ID {id:?}");
        operation(
            archive,
            seminar.ok_or(ApiError::new(StatusCode::NOT_FOUND, message))?,
        )
    })
    .await
}

async fn list_seminars(State(context): State<Context>) -> CommandResult {
    access_archive(&context, |archive, listing| {
        let seminars = (listing.seminars.iter().rev())
            .map(|seminar| describe_seminar(archive, seminar, &archive.get_video_state(seminar)));
        let seminars = Value::from_iter(seminars);
        Ok(Json(
            json!({"seminars": seminars, "warnings": listing.warnings, "quota_mib": archive.quota_mib}),
        ))
    })
    .await
}

async fn get_seminar(State(context): State<Context>, Path(id): Path<String>) -> CommandResult {
    access_seminar(&context, id, |archive, seminar| {
        let video = archive.get_video_state(seminar);
        let mut body = describe_seminar(archive, seminar, &video);
        body["outages"] = describe_outages(seminar);
        if let VideoState::Ready { report, .. } = video {
            body["video"]["chapters"] = json!(report.chapters);
        }
        Ok(Json(body))
    })
    .await
}

fn describe_seminar(archive: &Archive, seminar: &Seminar, video: &VideoState) -> Value {
    let start_time = seminar.start_time.duration_since(UNIX_EPOCH);
    json!({
        "id": seminar.get_id(),
        "time_s": start_time.unwrap_or_default().as_secs(),
        "duration_ms": seminar.duration_ms,
        "title": seminar.title,
        "speakers": seminar.list_speakers(),
        "size_bytes": seminar.count_bytes(),
        "recording": seminar.is_growing(),
        "pinned": archive.is_pinned(seminar),
        "lost_ms": seminar.compute_lost_ms(),
        "missing_sound_ms": seminar.compute_missing_sound_ms(),
        "missing_picture_bytes": seminar.compute_missing_picture_bytes(),
        "outage_count": seminar.outages.len(),
        "cut_off": seminar.is_cut_off(),
        "video": match video {
            VideoState::Missing => json!({"state": "missing"}),
            VideoState::Outdated => json!({"state": "outdated"}),
            VideoState::Exporting(progress) => json!({"state": "exporting", "progress": progress}),
            VideoState::Failed(error) => json!({"state": "failed", "error": error}),
            VideoState::Ready { byte_count, revision, report, .. } => json!({
                "state": "ready",
                "name": format_video_name(&seminar.get_id(), &seminar.title),
                "url": format!("/api/recordings/{}/video?revision={revision}", seminar.get_id()),
                "size_bytes": byte_count,
                "duration_ms": report.video_ms,
                "warnings": report.warnings,
            }),
        },
    })
}

fn describe_outages(seminar: &Seminar) -> Value {
    Value::from_iter(seminar.outages.iter().map(|outage| {
        let range = &outage.range_ms;
        json!({
            "speaker": outage.speaker_name,
            "duration_ms": range.end - range.start,
            "video_start_ms": seminar.convert_to_video_ms(range.start),
            "video_end_ms": seminar.convert_to_video_ms(range.end),
        })
    }))
}

async fn start_export(
    State(context): State<Context>,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    access_seminar(&context, id, |archive, seminar| {
        Ok(archive.start_export(seminar)?)
    })
    .await?;
    Ok(Json(json!({})))
}

async fn cancel_export(
    State(context): State<Context>,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    // The seminar's files may have been deleted since its export started.
    access_archive(&context, move |archive, _| {
        archive.cancel_export(&id);
        Ok(Json(json!({})))
    })
    .await
}

async fn pin_seminar(
    State(context): State<Context>,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    set_pinned(&context, id, true).await
}

async fn unpin_seminar(
    State(context): State<Context>,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> CommandResult {
    set_pinned(&context, id, false).await
}

async fn set_pinned(context: &Context, id: String, is_pinned: bool) -> CommandResult {
    access_seminar(context, id, move |archive, seminar| {
        archive.set_pinned(seminar, is_pinned)?;
        Ok(Json(json!({})))
    })
    .await
}

#[derive(Deserialize)]
struct VideoQuery {
    /// Keeps a player from joining ranges of two videos.
    revision: Option<u64>,
}

async fn download_video(
    State(context): State<Context>,
    Path(id): Path<String>,
    Query(query): Query<VideoQuery>,
    request: DownloadRequest,
) -> Result<Response, ApiError> {
    let (name, path) = find_video(&context, id, query.revision).await?;
    let open_file = move || {
        let file = File::open(path)?;
        // The video may have been made again while this request waited.
        let revision = compute_revision(&file.metadata()?);
        if query.revision.is_some_and(|expected| expected != revision) {
            return Err(ApiError::new(
                StatusCode::CONFLICT,
                "the video has been made again",
            ));
        }
        Ok(file)
    };
    request
        .serve_file(Disk::Recordings, &name, "video/mp4", open_file)
        .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SendRequest {
    repeat_s: Option<f64>,
}

async fn send_video(
    State(context): State<Context>,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<SendRequest>,
) -> Result<Json<OutgoingFile>, ApiError> {
    let repeat = parse_repeat(request.repeat_s)?;
    let (name, path) = find_video(&context, id, None).await?;
    let send_file = move || match File::open(&path) {
        Ok(file) => context.station.send_file(&name, file, repeat),
        Err(error) => Err(StationError::NotFound(format!(
            "cannot open {path:?}: {error}"
        ))),
    };
    Ok(Json(
        UploadPermit::acquire()?.run_blocking(send_file).await?,
    ))
}

/// Returns the name for users and the path of the video, if it covers the whole seminar.
async fn find_video(
    context: &Context,
    id: String,
    revision: Option<u64>,
) -> Result<(String, PathBuf), ApiError> {
    access_seminar(context, id, move |archive, seminar| {
        let is_current = |actual| revision.is_none_or(|expected| expected == actual);
        let reason = match archive.get_video_state(seminar) {
            VideoState::Ready { path, revision, .. } if is_current(revision) => {
                return Ok((format_video_name(&seminar.get_id(), &seminar.title), path));
            }
            VideoState::Ready { .. } => {
                "has grown or been exported again since that video was made"
            }
            VideoState::Outdated => "has grown since that video was made",
            VideoState::Exporting(_) => "is still being exported",
            VideoState::Missing | VideoState::Failed(_) => "has no video yet",
        };
        let message = format!("the seminar {} {reason}", seminar.get_id());
        Err(ApiError::new(StatusCode::CONFLICT, message))
    })
    .await
}

/// Returns a name such as `2027-01-08 Fourier series.mp4`, or the ID if there is no title.
fn format_video_name(id: &str, title: &str) -> String {
    match id.split_once('T') {
        Some((date, _)) if !title.is_empty() => build_file_name(&format!("{date} {title}"), "mp4"),
        _ => format!("{id}.mp4"),
    }
}
