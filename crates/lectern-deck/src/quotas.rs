//! The largest deck, and the resources that rendering may use.

use std::time::Duration;

/// The size limit of a PDF file, and of a set of uploaded images.
pub const MAX_DECK_BYTES: u64 = 256 << 20;
/// The limit of a deck's pages.
pub const MAX_PAGE_COUNT: usize = 2000;
pub(crate) const MAX_MEMORY_BYTES: u64 = 1 << 30;
/// The CPU time for opening a deck or for rendering one page.
pub(crate) const MAX_CPU_TIME: Duration = Duration::from_secs(10);
/// Ends a worker that is blocked, as by a lost network drive.
pub(crate) const MAX_WALL_TIME: Duration = Duration::from_secs(60);
