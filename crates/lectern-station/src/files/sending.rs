//! The thread that keeps the protocol supplied with the packets of a station's own files.

use std::thread;
use std::time::Duration;

use lectern_files::Spool;
use lectern_proto::TransferId;

use super::outgoing::{OutgoingFile, OutgoingState};
use crate::shared::Shared;
use crate::{StationError, StationHandle, lock_mutex};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The oldest finished or failed files leave the list beyond this length.
const MAX_LISTED_FILE_COUNT: usize = 64;
const UNCONFIRMED_ERROR: &str = "too little of it came back from the satellite to confirm that it was broadcast; \
     send it again with a longer repeat time, and stations continue from what they have";

impl StationHandle {
    pub(super) fn add_spool(
        &self,
        spool: Spool,
        repeat: Option<Duration>,
    ) -> Result<OutgoingFile, StationError> {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        outgoing.check_capacity()?;
        if outgoing.new_spools.is_none() {
            let shared = self.0.clone();
            thread::Builder::new()
                .name("file-sender".into())
                .spawn(move || encode_files(&shared))
                .map_err(|error| {
                    StationError::Unavailable(format!("cannot start a thread: {error}"))
                })?;
        }
        let new_spools = outgoing.new_spools.get_or_insert_default();
        let descriptor = spool.get_descriptor();
        let (id, progress) = self.0.access_driver(|driver| {
            if driver.is_stopping {
                return Err(StationError::Stopping);
            }
            let now = driver.clock.read_time();
            driver.reseed_station();
            let id = driver.station.add_file(now, descriptor.size_bytes, repeat);
            Ok((id, driver.station.get_file_progress(now, id)))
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
        new_spools.push((id, spool));
        if outgoing.files.len() >= MAX_LISTED_FILE_COUNT
            && let Some(index) = outgoing
                .files
                .iter()
                .position(|(_, file)| !file.is_active())
        {
            outgoing.files.remove(index);
        }
        outgoing.add_file(id, file.clone());
        drop(outgoing);
        while lock_mutex(&self.0.files.outgoing).is_write_pending() {
            thread::sleep(POLL_INTERVAL / 10);
        }
        Ok(file)
    }

    /// Stops sending the file with this [`OutgoingFile::id`], and removes it from the list.
    pub fn cancel_file(&self, id: &str) -> Result<(), StationError> {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        let index = outgoing.files.iter().position(|(_, file)| file.id == id);
        let index = index.ok_or(StationError::NotFound(
            "no outgoing file has this ID".into(),
        ))?;
        remove_transfer(&self.0, outgoing.files.remove(index).0);
        outgoing.exchange_state();
        Ok(())
    }

    /// Lists the transfers that the previous process left unfinished as failed.
    pub(crate) fn restore_transfers(&self) {
        let state_file = self.0.state_directory.open_file("transfers");
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        outgoing.state_file = Some(state_file);
        outgoing.exchange_state();
    }

    /// Stops sending every file. The next process reports them.
    pub(crate) fn cancel_files(&self) {
        let mut outgoing = lock_mutex(&self.0.files.outgoing);
        outgoing.state_file = None;
        for (id, _) in outgoing.files.drain(..) {
            remove_transfer(&self.0, id);
        }
    }
}

fn remove_transfer(shared: &Shared, id: TransferId) {
    shared.access_driver(|driver| driver.station.remove_file(driver.clock.read_time(), id));
}

fn fail_transfer(shared: &Shared, id: TransferId, spool: &Spool, message: String) {
    let name = &spool.get_descriptor().name;
    tracing::warn!("cannot send the file {name:?}: {message}");
    remove_transfer(shared, id);
    lock_mutex(&shared.files.outgoing).update_file(id, |file| {
        file.state = OutgoingState::Failed;
        file.error = Some(message);
    });
}

/// Runs until no file is left.
fn encode_files(shared: &Shared) {
    let mut spools = Vec::new();
    loop {
        {
            let mut outgoing = lock_mutex(&shared.files.outgoing);
            spools.append(outgoing.new_spools.get_or_insert_default());
            if spools.is_empty() {
                outgoing.new_spools = None;
                return;
            }
        }
        spools.retain_mut(|(id, spool)| supply_packets(shared, *id, spool));
        thread::sleep(POLL_INTERVAL);
    }
}

/// Returns whether the file is still being sent.
fn supply_packets(shared: &Shared, id: TransferId, spool: &mut Spool) -> bool {
    let (progress, is_unconfirmed, symbol_bytes) = {
        let driver = shared.lock_driver();
        let station = &driver.station;
        let progress = station.get_file_progress(driver.clock.read_time(), id);
        (
            progress,
            station.is_file_unconfirmed(id),
            station.get_file_symbol_bytes(),
        )
    };
    if is_unconfirmed {
        fail_transfer(shared, id, spool, UNCONFIRMED_ERROR.into());
        return false;
    }
    lock_mutex(&shared.files.outgoing).update_file(id, |file| file.apply_progress(progress));
    let Some(progress) = progress else {
        return false;
    };
    let read_packets = || spool.read_packets(progress.missing_packet_count, symbol_bytes);
    match shared
        .state_directory
        .get_monitor()
        .run_operation(read_packets)
    {
        Ok(bodies) if bodies.is_empty() => {}
        Ok(bodies) => shared.access_driver(|driver| driver.station.add_file_packets(id, bodies)),
        Err(error) => {
            let message = format!("cannot encode its copy in the state directory: {error:#}");
            fail_transfer(shared, id, spool, message);
            return false;
        }
    }
    true
}
