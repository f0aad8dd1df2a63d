//! Disk access that never blocks the driver, and that lists a failed or stalled disk as a problem.

mod dated_file;
mod monitor;
mod state_directory;
mod state_file;
mod writer;

pub use dated_file::{DatedContent, DatedFile};
pub(crate) use monitor::DiskMonitor;
pub(crate) use state_directory::StateDirectory;
pub use state_file::StateFile;
pub use writer::{WriteId, WriteStatus};
