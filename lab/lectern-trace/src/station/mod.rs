//! The station log: what one process was fed and what it output.

mod reader;
mod record;
mod stored;
mod writer;

pub use reader::*;
pub use record::*;
pub use writer::*;
