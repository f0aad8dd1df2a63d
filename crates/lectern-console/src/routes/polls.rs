//! Polls, roll calls, answers and results.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use lectern_station::{StationError, StationHandle};
use lectern_types::{ChairCommand, Command, CommandError, PollId, PollKind, PollRecord};

use crate::api::{AnswerRequest, PhaseRequest, PollIdText, PollRecordResponse, PollRequest};
use crate::body::JsonBody;
use crate::context::{
    Context, DurableResult, Routes, Station, execute_chair_command, execute_durably,
};
use crate::error::ApiError;

/// Tells a spreadsheet that the file is UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

pub(super) fn list_routes() -> Routes {
    vec![
        ("/api/polls", post(open_poll)),
        ("/api/polls/{id}", get(get_record)),
        ("/api/polls/{id}/phase", put(set_phase)),
        ("/api/polls/{id}/answer", put(answer_poll)),
        ("/api/polls/{id}/results.csv", get(get_csv)),
    ]
}

fn parse_poll_id(text: String) -> Result<PollId, ApiError> {
    let PollIdText(id) = text.try_into().map_err(ApiError::bad_request)?;
    Ok(id)
}

async fn open_poll(station: Station, JsonBody(request): JsonBody<PollRequest>) -> DurableResult {
    let options = request.options.iter().map(|option| option.trim().into());
    let command = ChairCommand::OpenPoll {
        kind: request.kind,
        question: request.question.trim().into(),
        options: options.collect(),
    };
    execute_chair_command(&station, command).await
}

async fn set_phase(
    station: Station,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<PhaseRequest>,
) -> DurableResult {
    let command = ChairCommand::SetPollPhase(parse_poll_id(id)?, request.phase);
    execute_chair_command(&station, command).await
}

async fn answer_poll(
    State(Context {
        station, classroom, ..
    }): State<Context>,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<AnswerRequest>,
) -> DurableResult {
    let id = parse_poll_id(id)?;
    let counts = match (request.option, request.counts) {
        (None, Some(counts)) => {
            match classroom.map(|classroom| classroom.context.records.clone()) {
                // A script may send the students' sum like any other answer.
                Some(records) if records.answers.is_vote_sum(id, &counts) => {
                    return records.send_answers().await;
                }
                _ => counts,
            }
        }
        (Some(option), None) => build_single_vote(&station, id, option)?,
        _ => {
            return Err(ApiError::bad_request(
                "the body must have either option or counts",
            ));
        }
    };
    execute_durably(&station, Command::AnswerPoll { id, counts }).await
}

fn build_single_vote(
    station: &StationHandle,
    id: PollId,
    option: usize,
) -> Result<Vec<u32>, ApiError> {
    let poll = station.get_state_view().poll.filter(|poll| poll.id == id);
    let poll = poll.ok_or(StationError::from(CommandError::NoSuchPoll))?;
    let mut counts = vec![0; poll.options.len()];
    *counts.get_mut(option).ok_or_else(|| {
        let last_index = poll.options.len().saturating_sub(1);
        ApiError::bad_request(format!(
            "option {option} is outside the range 0 to {last_index}"
        ))
    })? = 1;
    Ok(counts)
}

fn find_record(station: &StationHandle, id: String) -> Result<Arc<PollRecord>, ApiError> {
    let id = parse_poll_id(id)?;
    let mut records = station.get_state_view().poll_records.into_iter();
    records.find(|record| record.poll.id == id).ok_or_else(|| {
        let message = "this station has not presented during a poll with this ID";
        ApiError::new(StatusCode::NOT_FOUND, message)
    })
}

async fn get_record(
    station: Station,
    Path(id): Path<String>,
) -> Result<Json<PollRecordResponse>, ApiError> {
    let record = find_record(&station, id)?;
    Ok(Json(PollRecordResponse {
        answers: Some(record.answers.clone()),
        ..(&*record).into()
    }))
}

async fn get_csv(station: Station, Path(id): Path<String>) -> Result<impl IntoResponse, ApiError> {
    let record = find_record(&station, id)?;
    let stem = match record.poll.kind {
        PollKind::Poll => "poll",
        PollKind::RollCall => "roll-call",
    };
    let id = String::from(PollIdText(record.poll.id));
    let headers = [
        (header::CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (
            header::CONTENT_DISPOSITION,
            format!("attachment; filename=\"{stem}-{id}.csv\""),
        ),
    ];
    Ok((
        headers,
        format_csv(&record).expect("a vector accepts every write"),
    ))
}

/// Returns a row for each station, with the question and its votes for each option.
fn format_csv(record: &PollRecord) -> csv::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new()
        .terminator(csv::Terminator::CRLF)
        .quote_style(csv::QuoteStyle::NonNumeric)
        .from_writer(Vec::from(BYTE_ORDER_MARK));
    let options = record.poll.options.iter().map(|option| escape_cell(option));
    writer.write_record(
        ["Station".into(), "Question".into()]
            .into_iter()
            .chain(options),
    )?;
    for answer in &record.answers {
        let texts = [
            escape_cell(&answer.name),
            escape_cell(&record.poll.question),
        ];
        writer.write_record(
            texts
                .into_iter()
                .chain(answer.counts.iter().map(u32::to_string)),
        )?;
    }
    Ok(writer.into_inner().map_err(|error| error.into_error())?)
}

/// Puts an apostrophe before a text that a spreadsheet could read as a formula, a number, a date or
/// a truth value.
fn escape_cell(text: &str) -> String {
    const MONTHS: [&str; 12] = [
        "january",
        "february",
        "march",
        "april",
        "may",
        "june",
        "july",
        "august",
        "september",
        "october",
        "november",
        "december",
    ];
    let lowercase_text = text.trim_end().to_lowercase();
    let mut words = lowercase_text.split(|character: char| !character.is_alphabetic());
    let first_word = words.next().unwrap_or_default();
    let is_date = first_word.len() >= 3
        && MONTHS.iter().any(|month| month.starts_with(first_word))
        && text.contains(|character: char| character.is_ascii_digit());
    let is_plain =
        !first_word.is_empty() && !is_date && !["true", "false"].contains(&&*lowercase_text);
    match is_plain || text.is_empty() {
        true => text.to_owned(),
        false => format!("'{text}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_text_that_a_spreadsheet_would_convert_is_escaped() {
        for text in [
            "=1+1", "+32", "-x", "@a", "\t=1", " =1", "007", "1e5", "3/4", "TRUE", "Mar-3", "＝1",
        ] {
            assert_eq!(escape_cell(text), format!("'{text}"));
        }
        for text in ["", "Liège", "Campus 7", "東京", "Marseille 2", "May", "a=b"] {
            assert_eq!(escape_cell(text), text);
        }
    }
}
