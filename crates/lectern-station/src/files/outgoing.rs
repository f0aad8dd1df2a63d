//! The list of a station's own files, and its state file.

use std::time::Duration;

use lectern_proto::{FileProgress, TransferCheckpoint, TransferId};
use serde::{Deserialize, Serialize};

use super::sending::ActiveTransfer;
use crate::StationError;
use crate::disk::{StateFile, WriteId, WriteStatus};

const MAX_ACTIVE_FILE_COUNT: usize = 16;
/// The oldest finished or failed files leave the list beyond this length.
const MAX_LISTED_FILE_COUNT: usize = 64;
pub(super) const STATE_FILE_NAME: &str = "transfers";
pub(super) const RESTART_ERROR: &str = "the station restarted, and its copy of the file is missing or damaged; \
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

/// What the next process needs to continue a transfer.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Resumption {
    pub copy_name: String,
    pub hash: [u8; 32],
    /// A station that has stored this transfer ignores it, even if its user has removed the file.
    pub transfer_nonce: u32,
    pub symbol_bytes: usize,
    pub checkpoint: TransferCheckpoint,
}

/// An entry of the list and of the state file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredTransfer {
    #[serde(flatten)]
    pub file: OutgoingFile,
    /// `None` once the transfer has ended, and in the state file of release 0.4.0.
    pub resumption: Option<Resumption>,
}

pub(super) fn parse_transfers(content: &[u8]) -> Vec<(u64, StoredTransfer)> {
    serde_json::from_slice(content).unwrap_or_default()
}

/// A thread that needs this lock and the driver's takes this one first.
#[derive(Default)]
pub(super) struct Outgoing {
    pub transfers: Vec<(TransferId, StoredTransfer)>,
    /// The transfers that the thread has not taken yet. It is `Some` while the thread runs.
    pub new_transfers: Option<Vec<ActiveTransfer>>,
    /// Has the transfers that have not ended, so that the next process continues them.
    pub state_file: Option<StateFile>,
    /// Whether the process is exiting, so that the copies belong to the next one.
    pub is_stopped: bool,
    /// The transfers of an earlier process that have been read and not taken. `None` if nothing was read.
    restored_transfers: Option<Vec<(TransferId, StoredTransfer)>>,
    /// The IDs in `state_file`.
    stored_ids: Vec<TransferId>,
    write_id: WriteId,
}

impl Outgoing {
    /// Lists the transfers of an earlier process, and stores the list if one has begun or ended.
    pub fn exchange_state(&mut self) {
        while let Some(content) = self.state_file.as_mut().and_then(StateFile::take_content) {
            let stored_transfers = parse_transfers(&content.unwrap_or_default());
            self.stored_ids = Vec::from_iter(stored_transfers.iter().map(|it| TransferId(it.0)));
            let mut new_transfers = Vec::new();
            for (id, mut transfer) in stored_transfers {
                if self.find_transfer(TransferId(id)).is_none() {
                    (transfer.file.state, transfer.file.error) = (OutgoingState::Waiting, None);
                    new_transfers.push((TransferId(id), transfer));
                }
            }
            self.transfers.splice(..0, new_transfers.clone());
            (self.restored_transfers.get_or_insert_default()).extend(new_transfers);
        }
        let ids = self.iter_unfinished().map(|(id, _)| id);
        if ids.ne(&self.stored_ids) {
            self.store_transfers();
        }
    }

    /// Starts to store the unfinished transfers with their current progress.
    pub fn store_transfers(&mut self) {
        let Some(state_file) = &self.state_file else {
            return;
        };
        let entries = Vec::from_iter(self.iter_unfinished().map(|(id, entry)| (id.0, entry)));
        let content = serde_json::to_vec(&entries).expect("the entries are valid JSON");
        let ids = Vec::from_iter(entries.iter().map(|(id, _)| TransferId(*id)));
        (self.write_id, self.stored_ids) = (state_file.write_content(content), ids);
    }

    pub fn take_restored_transfers(&mut self) -> Option<Vec<(TransferId, StoredTransfer)>> {
        self.exchange_state();
        self.restored_transfers.take()
    }

    fn iter_unfinished(&self) -> impl Iterator<Item = &(TransferId, StoredTransfer)> {
        (self.transfers.iter()).filter(|(_, it)| it.file.is_active() || it.file.is_interrupted())
    }

    /// Returns whether the newest write has neither ended nor stalled.
    pub fn is_write_pending(&self) -> bool {
        (self.state_file.as_ref())
            .is_some_and(|file| file.get_write_status(self.write_id) == WriteStatus::Pending)
    }

    /// Adds a transfer, in place of one of that file that could not be resumed.
    pub fn add_transfer(&mut self, id: TransferId, transfer: StoredTransfer) {
        let file = &transfer.file;
        self.transfers
            .retain(|(_, StoredTransfer { file: old, .. })| {
                !old.is_interrupted()
                    || (&old.name, old.size_bytes) != (&file.name, file.size_bytes)
            });
        if self.transfers.len() >= MAX_LISTED_FILE_COUNT
            && let Some(index) = (self.transfers.iter()).position(|(_, it)| !it.file.is_active())
        {
            self.transfers.remove(index);
        }
        self.transfers.push((id, transfer));
        self.exchange_state();
    }

    pub fn list_files(&self) -> Vec<OutgoingFile> {
        (self.transfers.iter().map(|(_, it)| it.file.clone())).collect()
    }

    pub fn check_capacity(&self) -> Result<(), StationError> {
        let active_files = self.transfers.iter().filter(|(_, it)| it.file.is_active());
        if active_files.count() >= MAX_ACTIVE_FILE_COUNT {
            return Err(StationError::Unavailable(format!(
                "this station is already sending {MAX_ACTIVE_FILE_COUNT} files; wait or cancel one"
            )));
        }
        Ok(())
    }

    pub fn find_transfer(&mut self, id: TransferId) -> Option<&mut StoredTransfer> {
        let entry = self.transfers.iter_mut().find(|(other, _)| *other == id);
        entry.map(|(_, transfer)| transfer)
    }

    pub fn update_transfer(&mut self, id: TransferId, update: impl FnOnce(&mut StoredTransfer)) {
        if !self.is_stopped {
            self.find_transfer(id).map(update);
            self.exchange_state();
        }
    }
}
