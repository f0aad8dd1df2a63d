//! The operator's side of the classroom: its link, and the students' questions and answers.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{delete, get, post};
use qrcode::QrCode;
use qrcode::render::svg;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::QuestionIdText;
use crate::body::{JsonBody, NoFields};
use crate::classroom::{Classroom, parse_question_id};
use crate::context::{Context, DurableResponse, DurableResult, Routes};
use crate::error::ApiError;

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/classroom", get(get_classroom)),
        ("/api/classroom/answers", post(send_answers)),
        ("/api/classroom/qr", get(get_qr_code)),
        ("/api/classroom/questions", delete(decline_all_questions)),
        (
            "/api/classroom/questions/{id}",
            post(send_question).delete(decline_question),
        ),
    ]
}

/// The station's classroom. Extracting it refuses the request if there is none.
struct OpenClassroom(Arc<Classroom>);

impl FromRequestParts<Context> for OpenClassroom {
    type Rejection = ApiError;

    async fn from_request_parts(_: &mut Parts, context: &Context) -> Result<Self, ApiError> {
        let classroom = context.classroom.clone().map(Self);
        classroom.ok_or_else(|| {
            ApiError::new(
                StatusCode::CONFLICT,
                "this station has no classroom (--classroom)",
            )
        })
    }
}

async fn get_classroom(State(context): State<Context>) -> Json<Value> {
    let Some(classroom) = context.classroom else {
        return Json(Value::Null);
    };
    let records = &classroom.context.records;
    records.follow_station();
    let viewers = &classroom.context.fanout.viewers;
    Json(json!({
        "links": classroom.links.list_urls(),
        "is_self_signed": classroom.is_self_signed,
        "student_count": viewers.get_count(),
        "student_limit": viewers.capacity,
        "questions": records.questions.list_waiting_questions(),
        "sent_question_ids": Vec::from_iter(records.questions.list_sent_ids().into_iter().map(QuestionIdText)),
        "called_student": records.questions.find_called_student(),
        "answers": records.answers.get_tally(),
    }))
}

#[derive(Deserialize)]
struct QrQuery {
    /// An index into `links`.
    #[serde(default)]
    index: usize,
}

async fn get_qr_code(
    OpenClassroom(classroom): OpenClassroom,
    Query(QrQuery { index }): Query<QrQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let url = classroom.links.list_urls().into_iter().nth(index);
    let url = url.ok_or_else(|| {
        ApiError::new(
            StatusCode::NOT_FOUND,
            format!("no link has the index {index}"),
        )
    })?;
    let code = QrCode::new(url).map_err(|error| {
        ApiError::new(
            StatusCode::CONFLICT,
            format!("cannot encode the link: {error}"),
        )
    })?;
    Ok((
        [(header::CONTENT_TYPE, "image/svg+xml")],
        code.render::<svg::Color>().build(),
    ))
}

async fn send_question(
    OpenClassroom(classroom): OpenClassroom,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> DurableResult {
    let records = &classroom.context.records;
    records.send_question(parse_question_id(&id)?).await
}

async fn decline_question(
    OpenClassroom(classroom): OpenClassroom,
    Path(id): Path<String>,
    _: JsonBody<NoFields>,
) -> DurableResult {
    let records = &classroom.context.records;
    records
        .questions
        .decline_question(parse_question_id(&id)?)?;
    Ok(records.store_changes().await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclineRequest {
    /// The questions that the operator has seen. `None` selects all.
    ids: Option<Vec<u32>>,
}

async fn decline_all_questions(
    OpenClassroom(classroom): OpenClassroom,
    JsonBody(request): JsonBody<DeclineRequest>,
) -> DurableResponse {
    let records = &classroom.context.records;
    records.questions.decline_questions(request.ids.as_deref());
    records.store_changes().await
}

async fn send_answers(
    OpenClassroom(classroom): OpenClassroom,
    _: JsonBody<NoFields>,
) -> DurableResult {
    classroom.context.records.send_answers().await
}
