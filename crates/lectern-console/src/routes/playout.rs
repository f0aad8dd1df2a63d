//! The playout delay of this station.

use std::time::Duration;

use axum::routing::put;
use lectern_types::Command;
use serde::Deserialize;

use crate::body::JsonBody;
use crate::context::{CommandResult, Routes, Station, execute_command};

pub(super) fn list_routes() -> Routes {
    vec![("/api/playout-delay", put(set_playout_delay))]
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlayoutDelayRequest {
    playout_delay_ms: u64,
}

async fn set_playout_delay(
    station: Station,
    JsonBody(request): JsonBody<PlayoutDelayRequest>,
) -> CommandResult {
    let playout_delay = Duration::from_millis(request.playout_delay_ms);
    execute_command(&station, Command::SetPlayoutDelay(playout_delay))
}
