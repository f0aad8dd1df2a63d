//! Everything that a student can request. A route that is not listed here does not exist for students.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRef, Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get};
use lectern_station::StationHandle;
use lectern_types::PollId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::answers::VoteResponse;
use super::questions::{StudentQuestionRequest, parse_question_id};
use super::records::ClassroomRecords;
use super::student::{Student, StudentId};
use crate::api::PollIdText;
use crate::body::JsonBody;
use crate::context::{DurableResponse, DurableResult};
use crate::download::{Downloads, download_file};
use crate::error::ApiError;
use crate::fanout::{Fanout, ViewerRequest};
use crate::rate_limit::RateLimiter;
use crate::router::Routes;

/// Fits the longest question and name with every byte written as a six-character escape.
pub(super) const MAX_BODY_BYTES: usize = 4096;

#[derive(Clone)]
pub(crate) struct StudentContext {
    pub station: StationHandle,
    pub fanout: Arc<Fanout>,
    pub records: Arc<ClassroomRecords>,
    downloads: Arc<Downloads>,
    limiters: Arc<(RateLimiter<IpAddr>, RateLimiter<StudentId>)>,
}

impl FromRef<StudentContext> for Arc<Fanout> {
    fn from_ref(context: &StudentContext) -> Self {
        context.fanout.clone()
    }
}

impl FromRef<StudentContext> for Arc<Downloads> {
    fn from_ref(context: &StudentContext) -> Self {
        context.downloads.clone()
    }
}

impl FromRef<StudentContext> for StationHandle {
    fn from_ref(context: &StudentContext) -> Self {
        context.station.clone()
    }
}

impl StudentContext {
    pub(super) fn new(
        station: StationHandle,
        fanout: Arc<Fanout>,
        records: Arc<ClassroomRecords>,
        max_download_count: usize,
    ) -> Self {
        // An address may be a whole hall that answers a poll at once.
        let by_address = RateLimiter::new(1200, Duration::from_millis(50));
        let by_student = RateLimiter::new(10, Duration::from_secs(2));
        Self {
            downloads: Downloads::new(max_download_count, Some(fanout.clone())),
            station,
            fanout,
            records,
            limiters: Arc::new((by_address, by_student)),
        }
    }

    /// Parses a poll ID, and reads the state, which brings the ballot box up to date.
    async fn prepare_poll(&self, id: String) -> Result<PollId, ApiError> {
        let PollIdText(id) = id.try_into().map_err(ApiError::bad_request)?;
        self.fanout.read_state().await?;
        Ok(id)
    }

    /// Counts a command of `student`, and refuses it if the student or its address sends too many.
    fn check_command_rate(&self, student: Student) -> Result<(), ApiError> {
        let (by_address, by_student) = &*self.limiters;
        // One student's refused commands must not use up the allowance of a shared address.
        if by_student.try_acquire(student.id) && by_address.try_acquire(student.address) {
            return Ok(());
        }
        Err(ApiError::new(
            StatusCode::TOO_MANY_REQUESTS,
            "too many commands; wait a few seconds",
        ))
    }
}

type Context = State<StudentContext>;

pub(crate) fn list_routes() -> Routes<StudentContext> {
    let routes = vec![
        ("/api/state", get(get_state)),
        ("/api/events", get(open_events)),
        ("/api/files/received/{name}", get(download_file)),
        ("/api/questions", get(list_questions).post(ask_question)),
        ("/api/questions/{id}", delete(withdraw_question)),
        ("/api/polls/{id}/answer", get(get_answer).put(answer_poll)),
    ];
    [routes, crate::fanout::list_routes()].concat()
}

async fn get_state(context: Context) -> Result<impl IntoResponse, ApiError> {
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        context.fanout.read_state().await?,
    ))
}

async fn open_events(request: ViewerRequest) -> Result<Response, ApiError> {
    request.send_events(|| {})
}

async fn list_questions(context: Context, student: Student) -> Result<Json<Value>, ApiError> {
    // Reading the state also updates the statuses.
    context.fanout.read_state().await?;
    Ok(Json(
        json!({"questions": context.records.questions.list_own_questions(student.id)}),
    ))
}

async fn ask_question(
    context: Context,
    student: Student,
    JsonBody(request): JsonBody<StudentQuestionRequest>,
) -> DurableResult {
    context.check_command_rate(student)?;
    if !context.station.get_info().can_transmit {
        let message = "this campus is receive-only, so no question can reach the speaker";
        return Err(ApiError::new(StatusCode::CONFLICT, message));
    }
    context.fanout.read_state().await?;
    let question = context.records.questions.add_question(student, request)?;
    Ok(DurableResponse {
        body: json!(question),
        ..context.records.store_changes().await
    })
}

async fn withdraw_question(
    context: Context,
    student: Student,
    Path(id): Path<String>,
) -> DurableResult {
    context.check_command_rate(student)?;
    let (records, id) = (context.records.clone(), parse_question_id(&id)?);
    let withdrawal = async move { records.withdraw_question(student.id, id).await };
    context.fanout.run_task(withdrawal).await?
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct VoteRequest {
    option: usize,
}

async fn get_answer(
    context: Context,
    student: Student,
    Path(id): Path<String>,
) -> Result<Json<VoteResponse>, ApiError> {
    let id = context.prepare_poll(id).await?;
    Ok(Json(context.records.answers.get_vote(student.id, id)?))
}

async fn answer_poll(
    context: Context,
    student: Student,
    Path(id): Path<String>,
    JsonBody(VoteRequest { option }): JsonBody<VoteRequest>,
) -> DurableResult {
    context.check_command_rate(student)?;
    let id = context.prepare_poll(id).await?;
    let page_count = context.fanout.viewers.count_connections(student.address);
    context
        .records
        .answers
        .cast_vote(student, id, option, page_count)?;
    Ok(context.records.store_changes().await)
}
