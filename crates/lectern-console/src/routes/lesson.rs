//! This station's part in the repair of the lesson.

use axum::Json;
use axum::routing::{delete, put};
use lectern_types::LessonCommand;
use serde_json::json;

use crate::context::{CommandResult, Routes, Station, run_blocking};

pub(super) fn list_routes() -> Routes {
    let create_handler = |command| move |station: Station| execute_lesson_command(station, command);
    let kept = put(create_handler(LessonCommand::DeliverKept))
        .delete(create_handler(LessonCommand::DiscardKept));
    vec![
        ("/api/lesson/kept", kept),
        (
            "/api/lesson/repair",
            delete(create_handler(LessonCommand::StopRepair)),
        ),
    ]
}

async fn execute_lesson_command(station: Station, command: LessonCommand) -> CommandResult {
    run_blocking(move || station.execute_lesson_command(command)).await?;
    Ok(Json(json!({})))
}
