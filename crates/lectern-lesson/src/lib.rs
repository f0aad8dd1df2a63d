//! Stores a lesson's logs and repairs their gaps, with no request from any listener.
//!
//! [`LessonEngine`] has no I/O, clock or hidden randomness, so the daemon and the simulator run the
//! same code on different implementations of [`LessonStorage`]. `docs/protocol-lesson.md` specifies
//! the erasure code.

mod code;
mod decoder;
mod duty;
mod engine;
mod logs;
mod memory_storage;
mod scrubber;
mod sender;
mod storage;
mod turn;
mod verifier;

pub use duty::Duty;
pub use engine::{EngineSettings, EngineStatistics, LessonEngine};
pub use lectern_wire::lesson::repair::{SYMBOL_BYTES, Symbol};
pub use logs::{HeldChange, HeldSource};
pub use memory_storage::MemoryStorage;
pub use sender::RepairScope;
pub use storage::LessonStorage;
pub use turn::{LogState, RangeSet, TurnState};
