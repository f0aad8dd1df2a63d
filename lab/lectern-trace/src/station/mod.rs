//! The station log: what one process was fed and what it output.

mod reader;
mod record;
mod seminar;
mod stored;
mod writer;

pub use reader::*;
pub use record::*;
pub use seminar::{AnswersSummary, RepliesSummary, SeminarSummary, Votes, pad_votes};
pub use writer::*;
