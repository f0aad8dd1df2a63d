//! Soft state: source lists, pointer, focus areas, descriptions and questions.
//!
//! Every holder repeats its state for as long as it holds its slot, so a late joiner and a
//! station that leaves a fade need no request. `docs/protocol-state.md` specifies the rules.

mod announcer;
mod budget;
mod carousel;
mod collector;
mod encoder;
mod expiry;
mod questions;
mod soft_state;
mod title;
mod validation;

pub use soft_state::SoftState;
