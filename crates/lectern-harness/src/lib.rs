//! Plays scenarios on real processes.

mod address;
mod http;
mod process;

pub use address::{PortAllocator, draw_loopback_address};
pub use http::{HttpClient, HttpResponse};
pub use process::{ChildProcess, ProcessGroup, Signal};
