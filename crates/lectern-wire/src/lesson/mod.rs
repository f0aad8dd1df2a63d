//! The records of a lesson's logs, and the bodies of lesson packets.
//! `docs/protocol-lesson.md` specifies them.

mod event;
pub mod literal;
mod position;
pub mod record;
pub mod repair;

pub use position::{LogPosition, MAX_LOG_BYTES};
