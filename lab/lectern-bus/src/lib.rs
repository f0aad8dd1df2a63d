//! The satellite channel: a seeded model with no I/O, a real-time emulator, and relays to other hosts.
//!
//! Packets are opaque. Nothing here parses, numbers or timestamps what a station receives.

mod emulator;
pub mod model;
mod periodic;
mod relay;
mod socket;
pub mod terminal;

pub use emulator::{Bus, BusConfig, BusStats, Delivery, StationAddress};
pub use relay::{Hub, HubConfig, RelayConfig, RelayStatus, Repeater, query_hub};
