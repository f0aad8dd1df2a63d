//! What a test tells the `run_tests` program: the cores that it needs, and a verdict other than passed or failed.
//!
//! The same calls work under `cargo test`, which pins nothing and prints the verdicts as notices.

mod cores;
mod message;

pub use cores::{
    CORE_COUNT_VARIABLE, CoreReservation, get_core_count, list_allowed_cores, reserve_cores,
    widen_affinity,
};
pub use message::{MESSAGE_FILE_VARIABLE, Message, report_invalid, report_notice, report_skipped};
