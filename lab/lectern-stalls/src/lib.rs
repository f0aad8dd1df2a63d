//! Measures stalls: the time for which a thread was ready and not run, or its core was stolen.
//!
//! A [`StallMonitor`] samples the kernel's counters for the threads of one process and its descendants. A thread that
//! blocks or computes has no stall, and neither has one that waits behind another thread of the same frame's path.
//! The monitor needs no privilege. See `journal/stall-rule.md`.

mod cores;
mod history;
mod monitor;
mod procfs;
mod sampler;

pub use history::{Process, Stall};
pub use monitor::StallMonitor;
