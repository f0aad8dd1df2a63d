//! A station's HTTP API and its embedded browser console.

mod access;
pub mod api;
mod assets;
mod body;
mod context;
mod error;
mod fanout;
mod lease;
mod limits;
mod listener;
mod live;
mod pool;
mod router;
mod routes;
mod runtime;
mod server;

pub use access::AccessGuard;
pub use error::ConsoleError;
pub use server::{Console, ConsoleConfig, start_console};
