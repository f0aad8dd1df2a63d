//! Soft state: source lists, pointer, focus areas, descriptions, questions and polls.
//!
//! Every holder repeats its state for as long as it holds its slot, so a late joiner and a
//! station that leaves a fade need no request. `docs/protocol-state.md` specifies the rules.

mod announcer;
mod budget;
mod carousel;
mod chair;
mod collector;
mod encoder;
mod expiry;
mod identity;
mod packet_times;
mod polls;
mod questions;
mod relay;
mod replies;
mod seminar;
mod soft_state;
mod speaker;
mod storage;
mod submission;
mod title;
mod undo;
mod validation;

pub use soft_state::{SoftState, StateCheckpoint};
pub use storage::WriteProgress;
