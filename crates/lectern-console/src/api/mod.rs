//! The JSON bodies of the HTTP API, for the server and for Rust clients.

mod chair;
mod geometry;
mod id;
mod lesson;
mod poll;
mod request;
mod state;

pub use chair::*;
pub use geometry::*;
pub use id::*;
pub use lesson::*;
pub use poll::*;
pub use request::*;
pub use state::*;
