//! The protocol's part of file transfers: which packet is next, and when a slot is held for it.

mod outbox;
mod repeat_clock;
mod slot_request;

pub(crate) use outbox::Outbox;
pub use outbox::{FileProgress, TransferCheckpoint, TransferId};
pub(crate) use slot_request::{Backlog, SlotRequest};
