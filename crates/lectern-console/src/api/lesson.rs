//! The `lesson` object of `GET /api/state`.

use lectern_station::{MissingBytes, StationStatus};
use lectern_types::RepairStatus;
use serde::{Deserialize, Serialize};

/// Whether the seminar is recorded, and what this station lacks of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LessonResponse {
    /// Whether this station has `--record`.
    pub is_recording: bool,
    /// Whether a station is sending repair, and so records every speaker.
    pub is_repaired: bool,
    /// The gaps in this station's logs of the newest seminar.
    pub missing_bytes: MissingBytes,
    /// From 0 to 1: how much of their repair has arrived.
    pub repair_progress: f64,
    /// What this station keeps of its own outage, or still owes.
    pub repair: RepairStatus,
}

impl LessonResponse {
    pub(super) fn new(status: &StationStatus) -> Self {
        let progress = status.recording.unwrap_or_default().lesson;
        Self {
            is_recording: status.recording.is_some(),
            is_repaired: status.is_lesson_repaired,
            missing_bytes: progress.missing_bytes,
            repair_progress: progress.repair_progress,
            repair: progress.repair,
        }
    }
}
