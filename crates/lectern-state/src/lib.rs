//! Soft state: source lists, pointer, focus areas, descriptions, and the seminars with their questions and polls.
//!
//! Every holder repeats its state for as long as it holds its slot, so a late joiner and a
//! station that leaves a fade need no request. `docs/protocol-state.md` specifies the transport,
//! and `docs/protocol-seminars.md` the seminars.

mod announcer;
mod budget;
mod carousel;
mod chair;
mod collector;
mod encoder;
mod own_answers;
mod own_questions;
mod poll_records;
mod relay;
mod seminar;
mod soft_state;
mod speaker;
mod storage;
mod stored;
mod submission;
mod undo;
mod validation;

pub use seminar::merge_state;
pub use soft_state::{SoftState, StateCheckpoint};
pub use storage::WriteProgress;
