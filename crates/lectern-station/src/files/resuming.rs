//! Continues the transfers that the previous process left unfinished.

use std::sync::Arc;

use anyhow::Result;
use lectern_proto::TransferId;

use super::copies::{StoredCopy, remove_unused_copies};
use super::outgoing::{RESTART_ERROR, STATE_FILE_NAME, StoredTransfer};
use super::sending::{ActiveTransfer, fail_transfer, start_sender};
use crate::disk::spawn_disk_thread;
use crate::shared::Shared;
use crate::{StationError, lock_mutex};

impl Shared {
    /// Starts to read the stored transfers.
    pub fn restore_transfers(self: &Arc<Self>) {
        let state_file = self.state_directory.open_file(STATE_FILE_NAME);
        lock_mutex(&self.files.outgoing).state_file = Some(state_file);
        self.resume_transfers();
    }

    /// Starts to resume the transfers that have been read since the last call. It does not wait for the disk.
    pub fn resume_transfers(self: &Arc<Self>) {
        let Some(transfers) = lock_mutex(&self.files.outgoing).take_restored_transfers() else {
            return;
        };
        let (shared, ids) = (
            self.clone(),
            Vec::from_iter(transfers.iter().map(|it| it.0)),
        );
        let result = spawn_disk_thread(move || {
            // Most stations have no such directory, and a leftover only takes space.
            _ = remove_unused_copies(&shared.state_directory);
            for (id, transfer) in transfers {
                if let Err(error) = resume_transfer(&shared, id, transfer) {
                    fail_resumption(&shared, id, error);
                }
            }
        });
        if let Err(error) = result {
            ids.into_iter()
                .for_each(|id| fail_resumption(self, id, &error));
        }
    }
}

fn fail_resumption(shared: &Shared, id: TransferId, cause: impl std::fmt::Display) {
    tracing::warn!("cannot resume the transfer {:016x}: {cause:#}", id.0);
    fail_transfer(shared, id, RESTART_ERROR.into());
}

fn resume_transfer(shared: &Arc<Shared>, id: TransferId, transfer: StoredTransfer) -> Result<()> {
    let (file, Some(resumption)) = (transfer.file, transfer.resumption) else {
        anyhow::bail!("it has no copy");
    };
    let (spool, mut copy) = StoredCopy::reopen(&shared.state_directory, &file.name, &resumption)?;
    let mut outgoing = lock_mutex(&shared.files.outgoing);
    if outgoing.is_stopped || outgoing.find_transfer(id).is_none() {
        copy.is_kept = outgoing.is_stopped;
        return Ok(());
    }
    start_sender(shared, &mut outgoing)?;
    copy.is_kept = true;
    let result = shared.access_driver(|driver| {
        driver.check_can_transmit()?;
        driver.reseed_station();
        let now = driver.clock.read_time();
        (driver.station).resume_file(now, id, file.size_bytes, resumption.checkpoint);
        Ok::<_, StationError>(())
    });
    if result.is_ok() {
        tracing::info!("sending the file {:?} again after a restart", file.name);
        (outgoing.new_transfers.get_or_insert_default()).push(ActiveTransfer {
            id,
            spool,
            copy,
            max_symbol_bytes: resumption.symbol_bytes,
        });
    }
    Ok(())
}
