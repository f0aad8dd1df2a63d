//! The JSON bodies of the HTTP API, for the server and for Rust clients.

mod geometry;
mod id;
mod request;
mod state;

pub use geometry::*;
pub use id::*;
pub use request::*;
pub use state::*;
