//! The list of a station's own files.

use std::time::Duration;

use lectern_files::Spool;
use lectern_proto::{FileProgress, TransferId};
use serde::{Deserialize, Serialize};

use crate::StationError;
use crate::disk::{StateFile, WriteId, WriteStatus};

const MAX_ACTIVE_FILE_COUNT: usize = 16;
const RESTART_ERROR: &str = "the station restarted before the transfer had ended; \
     send the file again, and stations continue from what they have";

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
    /// Its copy could not be read or encoded, too little of it came back from the satellite, or the station restarted.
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

    fn is_interrupted(&self) -> bool {
        self.error.as_deref() == Some(RESTART_ERROR)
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
    /// Has the transfers that have not ended, so that the next process reports them.
    pub state_file: Option<StateFile>,
    /// The IDs in `state_file`.
    stored_ids: Vec<TransferId>,
    write_id: WriteId,
}

impl Outgoing {
    /// Lists the transfers of an earlier process as failed, and stores those that have not ended.
    pub fn exchange_state(&mut self) {
        let Some(state_file) = &mut self.state_file else {
            return;
        };
        while let Some(content) = state_file.take_content() {
            let stored_files: Vec<(u64, OutgoingFile)> =
                serde_json::from_slice(&content.unwrap_or_default()).unwrap_or_default();
            self.stored_ids = Vec::from_iter(stored_files.iter().map(|(id, _)| TransferId(*id)));
            for (id, mut file) in stored_files.into_iter().rev() {
                if self.files.iter().all(|(other, _)| other.0 != id) {
                    tracing::warn!("cannot send the file {:?}: {RESTART_ERROR}", file.name);
                    (file.state, file.error) = (OutgoingState::Failed, Some(RESTART_ERROR.into()));
                    self.files.insert(0, (TransferId(id), file));
                }
            }
        }
        let files =
            (self.files.iter()).filter(|(_, file)| file.is_active() || file.is_interrupted());
        let ids = Vec::from_iter(files.clone().map(|(id, _)| *id));
        if ids != self.stored_ids {
            let entries = Vec::from_iter(files.map(|(id, file)| (id.0, file)));
            let content = serde_json::to_vec(&entries).expect("the entries are valid JSON");
            (self.write_id, self.stored_ids) = (state_file.write_content(content), ids);
        }
    }

    /// Returns whether the newest write has neither ended nor stalled.
    pub fn is_write_pending(&self) -> bool {
        (self.state_file.as_ref())
            .is_some_and(|file| file.get_write_status(self.write_id) == WriteStatus::Pending)
    }

    /// Adds a transfer, in place of an earlier process's transfer of that file.
    pub fn add_file(&mut self, id: TransferId, file: OutgoingFile) {
        self.files.retain(|(_, old)| {
            !old.is_interrupted() || (&old.name, old.size_bytes) != (&file.name, file.size_bytes)
        });
        self.files.push((id, file));
        self.exchange_state();
    }

    pub fn list_files(&mut self) -> Vec<OutgoingFile> {
        self.exchange_state();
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
        self.exchange_state();
    }
}
