//! The thread that enforces `--record-quota-mib`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use lectern_export::Quota;
use lectern_record::LogStore;
use nix::sys::statvfs::statvfs;

use crate::priority::lower_priority;

/// Shorter than the lifetime of a problem. Four full speakers write 15 MB in it.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// The first listing reads every file without an index whole.
const NICE_INCREMENT: i32 = 10;
const EXCESS_MESSAGE: &str = "the recordings exceed --record-quota-mib, and only pinned and recent \
    seminars are left; recording goes on, so raise the quota or unpin some";

/// The space that is left to the rest of the system, which may share a disk that is smaller than the quota.
const RESERVED_BYTES: u64 = 128 << 20;

/// Starts the thread, which runs until the result is dropped.
pub(super) fn start_quota_thread(
    mut quota: Quota,
    directory: PathBuf,
    store: LogStore,
) -> io::Result<SyncSender<()>> {
    let (stop_sender, stop_receiver) = sync_channel(0);
    let run_checks = move || {
        lower_priority(NICE_INCREMENT);
        // A directory without a problem is left alone until it is written, so that its disk can spin down.
        let mut checked_bytes = None;
        while stop_receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let written_bytes = Some(store.get_status().written_bytes);
            if checked_bytes != written_bytes {
                let problem = check_directory(&mut quota, &directory, &store);
                checked_bytes = written_bytes.filter(|_| problem.is_none());
                problem
                    .into_iter()
                    .for_each(|message| store.report_problem(message));
            }
        }
    };
    std::thread::Builder::new()
        .name("quota".into())
        .spawn(run_checks)?;
    Ok(stop_sender)
}

/// Enforces the quota and the reserve, and returns the problem.
fn check_directory(quota: &mut Quota, directory: &Path, store: &LogStore) -> Option<String> {
    let result = quota.enforce_limit(|turn| store.remove_turn(turn));
    let is_full = statvfs(directory)
        .is_ok_and(|disk| disk.blocks_available() * disk.fragment_size() < RESERVED_BYTES);
    store.set_paused(is_full);
    match result {
        _ if is_full => Some(format!(
            "recording is paused, because the disk of {directory:?} has under {} MiB free; free some, or lower --record-quota-mib",
            RESERVED_BYTES >> 20
        )),
        Ok(true) => None,
        Ok(false) => Some(EXCESS_MESSAGE.into()),
        Err(error) => Some(format!(
            "cannot enforce --record-quota-mib: {:#}",
            anyhow::Error::from(error)
        )),
    }
}
