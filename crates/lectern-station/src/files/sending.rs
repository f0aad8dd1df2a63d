//! The thread that keeps the protocol supplied with the packets of a station's own files.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lectern_files::Spool;
use lectern_proto::TransferId;

use super::copies::StoredCopy;
use super::outgoing::{Outgoing, OutgoingFile, OutgoingState, Resumption, StoredTransfer};
use crate::shared::Shared;
use crate::{StationError, StationHandle, lock_mutex};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The period of storing the progress. A crash adds at most this much to a transfer.
const STORE_INTERVAL: Duration = Duration::from_secs(10);
const UNCONFIRMED_ERROR: &str = "too little of it came back from the satellite to confirm that it was broadcast; \
     send it again with a longer repeat time, and stations continue from what they have";

/// A file that the protocol is sending.
pub(super) struct ActiveTransfer {
    pub id: TransferId,
    pub spool: Spool,
    pub copy: StoredCopy,
    /// A resumed transfer keeps small symbols, because the progress counts those.
    pub max_symbol_bytes: usize,
}

impl StationHandle {
    pub(super) fn add_spool(
        &self,
        spool: Spool,
        copy: StoredCopy,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        outgoing.check_capacity()?;
        start_sender(&self.0, &mut outgoing)?;
        let descriptor = spool.get_descriptor();
        let (id, progress) = self.0.access_driver(|driver| {
            driver.check_can_transmit()?;
            let now = driver.clock.read_time();
            driver.reseed_station();
            let id = driver.station.add_file(now, descriptor.size_bytes, repeat);
            Ok::<_, StationError>((id, driver.station.get_file_progress(now, id)))
        })?;
        tracing::info!("sending the file {:?}", descriptor.name);
        let mut file = OutgoingFile {
            id: format!("{:016x}", id.0),
            name: descriptor.name.clone(),
            size_bytes: descriptor.size_bytes,
            state: OutgoingState::Waiting,
            sent_bytes: 0,
            repeat_left_s: None,
            error: None,
        };
        file.apply_progress(progress);
        let resumption = progress.map(|progress| Resumption {
            copy_name: copy.name.clone(),
            hash: descriptor.hash,
            transfer_nonce: descriptor.transfer_nonce,
            symbol_bytes: descriptor.symbol_bytes.into(),
            checkpoint: progress.checkpoint,
        });
        (outgoing.new_transfers.get_or_insert_default()).push(ActiveTransfer {
            id,
            spool,
            copy,
            max_symbol_bytes: usize::MAX,
        });
        let transfer = StoredTransfer {
            file: file.clone(),
            resumption,
        };
        outgoing.add_transfer(id, transfer);
        drop(outgoing);
        self.wait_for_transfer_list();
        Ok(file)
    }

    /// Stops sending the file with this [`OutgoingFile::id`], and removes it from the list. It waits
    /// for the disk, so that a restart does not resume the file.
    pub fn cancel_file(&self, id: &str) -> Result<(), StationError> {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        if outgoing.is_stopped {
            return Err(StationError::Stopping);
        }
        let index = (outgoing.transfers.iter()).position(|(_, it)| it.file.id == id);
        let index = index.ok_or(StationError::NotFound(
            "no outgoing file has this ID".into(),
        ))?;
        remove_transfer(&self.0, outgoing.transfers.remove(index).0);
        outgoing.exchange_state();
        drop(outgoing);
        self.wait_for_transfer_list();
        Ok(())
    }

    fn wait_for_transfer_list(&self) {
        while lock_mutex(&self.0.files.outgoing).is_write_pending() {
            thread::sleep(POLL_INTERVAL / 10);
        }
    }

    /// Stops sending every file. The next process continues them.
    pub(crate) fn suspend_transfers(&self) {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        outgoing.exchange_state();
        if outgoing.new_transfers.is_some() {
            outgoing.store_transfers();
        }
        (outgoing.state_file, outgoing.is_stopped) = (None, true);
        for &(id, _) in &outgoing.transfers {
            remove_transfer(&self.0, id);
        }
    }
}

/// Starts the thread unless it runs.
pub(super) fn start_sender(
    shared: &Arc<Shared>,
    outgoing: &mut Outgoing,
) -> Result<(), StationError> {
    if outgoing.new_transfers.is_none() {
        let shared = shared.clone();
        thread::Builder::new()
            .name("file-sender".into())
            .spawn(move || encode_files(&shared))
            .map_err(|error| {
                StationError::Unavailable(format!("cannot start a thread: {error}"))
            })?;
        outgoing.new_transfers = Some(Vec::new());
    }
    Ok(())
}

fn remove_transfer(shared: &Shared, id: TransferId) {
    shared.access_driver(|driver| driver.station.remove_file(driver.clock.read_time(), id));
}

pub(super) fn fail_transfer(shared: &Shared, id: TransferId, message: String) {
    remove_transfer(shared, id);
    lock_mutex(&shared.files.outgoing).update_transfer(id, |transfer| {
        tracing::warn!("cannot send the file {:?}: {message}", transfer.file.name);
        transfer.file.state = OutgoingState::Failed;
        (transfer.file.error, transfer.resumption) = (Some(message), None);
    });
}

/// Runs until no file is left.
fn encode_files(shared: &Shared) {
    let (mut transfers, mut store_time) = (Vec::new(), Instant::now());
    loop {
        {
            let mut outgoing = lock_mutex(&shared.files.outgoing);
            transfers.append(outgoing.new_transfers.get_or_insert_default());
            if transfers.is_empty() {
                outgoing.new_transfers = None;
                return;
            }
            if store_time.elapsed() >= STORE_INTERVAL {
                store_time = Instant::now();
                outgoing.store_transfers();
            }
        }
        for mut transfer in std::mem::take(&mut transfers) {
            match supply_packets(shared, &mut transfer) {
                Ok(true) => transfers.push(transfer),
                result => end_transfer(shared, transfer, result.err()),
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Removes the copy, unless the process is exiting, and then lists the transfer as ended.
fn end_transfer(shared: &Shared, mut transfer: ActiveTransfer, error: Option<String>) {
    let id = transfer.id;
    transfer.copy.is_kept = lock_mutex(&shared.files.outgoing).is_stopped;
    (shared.state_directory.get_monitor()).run_operation(|| drop(transfer));
    match error {
        Some(message) => fail_transfer(shared, id, message),
        None => lock_mutex(&shared.files.outgoing).update_transfer(id, |transfer| {
            transfer.file.apply_progress(None);
            transfer.resumption = None;
        }),
    }
}

/// Returns whether the file is still being sent, or why it has failed.
fn supply_packets(shared: &Shared, transfer: &mut ActiveTransfer) -> Result<bool, String> {
    let ActiveTransfer {
        id, ref mut spool, ..
    } = *transfer;
    let (progress, symbol_bytes) = {
        let driver = shared.lock_driver();
        let station = &driver.station;
        if station.is_file_unconfirmed(id) {
            return Err(UNCONFIRMED_ERROR.into());
        }
        let progress = station.get_file_progress(driver.clock.read_time(), id);
        (
            progress,
            station
                .get_file_symbol_bytes()
                .min(transfer.max_symbol_bytes),
        )
    };
    let Some(progress) = progress else {
        return Ok(false);
    };
    lock_mutex(&shared.files.outgoing).update_transfer(id, |transfer| {
        transfer.file.apply_progress(Some(progress));
        if let Some(resumption) = &mut transfer.resumption {
            resumption.symbol_bytes = spool.get_descriptor().symbol_bytes.into();
            resumption.checkpoint = progress.checkpoint;
        }
    });
    let read_packets = || spool.read_packets(progress.missing_packet_count, symbol_bytes);
    let bodies = (shared
        .state_directory
        .get_monitor()
        .run_operation(read_packets))
    .map_err(|error| format!("cannot encode its copy in the state directory: {error:#}"))?;
    if !bodies.is_empty() {
        shared.access_driver(|driver| driver.station.add_file_packets(id, bodies));
    }
    Ok(true)
}
