//! The satellite channel: a seeded model with no I/O, and a real-time emulator built on it.
//!
//! Packets are opaque. Nothing here parses, numbers or timestamps what a station receives.

mod emulator;
pub mod model;
pub mod terminal;

pub use emulator::{Bus, BusConfig, BusStats, Delivery, StationAddress};
