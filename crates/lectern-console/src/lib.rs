//! A station's HTTP API and its embedded browser console.

mod access;
pub mod api;
mod assets;
mod body;
mod context;
mod error;
mod lease;
mod live;
mod routes;
mod server;

pub use access::AccessGuard;
pub use error::ConsoleError;
pub use server::{Console, ConsoleConfig, start_console};
