//! The list of a station's own files.

use std::time::Duration;

use lectern_files::Spool;
use lectern_proto::{FileProgress, TransferId};
use serde::{Deserialize, Serialize};

use crate::StationError;

const MAX_ACTIVE_FILE_COUNT: usize = 16;

/// The phase of an [`OutgoingFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutgoingState {
    /// It has no slot and no spare capacity at present.
    Waiting,
    /// Its first pass is on air.
    Sending,
    /// It is on air for the stations that missed a part.
    Repeating,
    /// Its repeat time is over, and enough of it came back from the satellite.
    Finished,
    /// Its copy could not be read or encoded, or too little of it came back from the satellite.
    Failed,
}

/// A file that this station sends or has sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutgoingFile {
    /// The ID that cancels it.
    pub id: String,
    /// The name under which stations store it.
    pub name: String,
    /// The size.
    pub size_bytes: u64,
    /// The phase.
    pub state: OutgoingState,
    /// The progress of the first pass, up to `size_bytes`.
    pub sent_bytes: u64,
    /// The time on air that is left after the first pass, once that is known.
    pub repeat_left_s: Option<u64>,
    /// Why it failed.
    pub error: Option<String>,
}

impl OutgoingFile {
    pub(crate) fn is_active(&self) -> bool {
        !matches!(self.state, OutgoingState::Finished | OutgoingState::Failed)
    }

    /// `progress` is `None` once the protocol has sent the file.
    pub(super) fn apply_progress(&mut self, progress: Option<FileProgress>) {
        self.state = match progress {
            None => OutgoingState::Finished,
            Some(progress) if !progress.is_on_air => OutgoingState::Waiting,
            Some(progress) if progress.is_repeating => OutgoingState::Repeating,
            Some(_) => OutgoingState::Sending,
        };
        self.sent_bytes = progress.map_or(self.size_bytes, |progress| progress.sent_bytes);
        let remaining = progress.map_or(Some(Duration::ZERO), |progress| progress.remaining_repeat);
        self.repeat_left_s = remaining.map(|duration| duration.as_secs_f64().ceil() as u64);
    }
}

/// A thread that needs this lock and the driver's takes this one first.
#[derive(Default)]
pub(super) struct Outgoing {
    pub files: Vec<(TransferId, OutgoingFile)>,
    /// The spools that the thread has not taken yet. It is `Some` while the thread runs.
    pub new_spools: Option<Vec<(TransferId, Spool)>>,
}

impl Outgoing {
    pub fn list_files(&self) -> Vec<OutgoingFile> {
        self.files.iter().map(|(_, file)| file.clone()).collect()
    }

    pub fn check_capacity(&self) -> Result<(), StationError> {
        let active_files = self.files.iter().filter(|(_, file)| file.is_active());
        if active_files.count() >= MAX_ACTIVE_FILE_COUNT {
            return Err(StationError::Unavailable(format!(
                "this station is already sending {MAX_ACTIVE_FILE_COUNT} files; wait or cancel one"
            )));
        }
        Ok(())
    }

    pub fn update_file(&mut self, id: TransferId, update: impl FnOnce(&mut OutgoingFile)) {
        if let Some((_, file)) = self.files.iter_mut().find(|(other, _)| *other == id) {
            update(file);
        }
    }
}
