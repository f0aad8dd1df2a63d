//! Disk access that never blocks the driver, and that lists a failed or stalled disk as a problem.

mod dated_file;
mod held_directory;
mod monitor;
mod state_directory;
mod state_file;
mod station_directory;
mod writer;

pub(crate) use dated_file::BOOT_ID;
pub use dated_file::{DatedContent, DatedFile, RestoreResult};
pub(crate) use held_directory::{HeldDirectory, get_file_id, is_backing_directory};
pub(crate) use monitor::{
    DiskMonitor, STALL_TIMEOUT, run_until_stalled, run_with_timeout, spawn_disk_thread,
};
pub(crate) use state_directory::{
    StateDirectory, create_private_directory, default_if_missing, lock_directory, remove_durably,
    sync_parent, write_atomically,
};
pub(crate) use state_file::StateFile;
pub(crate) use writer::DiskWriter;
pub use writer::{WriteId, WriteStatus};
