//! Plain data types shared by every Lectern crate.

mod command;
mod event;
mod floor;
mod id;
pub mod limits;
mod media;
mod screen;
mod state;
mod stats;
mod time;

pub use command::*;
pub use event::*;
pub use floor::*;
pub use id::*;
pub use media::*;
pub use screen::*;
pub use state::*;
pub use stats::*;
pub use time::*;
