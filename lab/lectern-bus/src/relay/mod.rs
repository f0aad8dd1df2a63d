//! The bus across hosts, over unicast UDP.
//!
//! One [`Hub`] models the four slots. The relay on each host forwards its stations' packets to the
//! hub, receives every packet's fate well before its delivery time, and applies its own stations'
//! losses. The channel delay hides the transit time and the retransmissions between the hosts.

mod client;
mod clock;
mod connection;
mod history;
mod hub;
mod message;
mod outage;
mod repeater;
mod server;
mod stream;
mod upstream;

pub(crate) use client::HubClient;
pub use client::RelayStatus;
pub use hub::{Hub, HubConfig};
pub use repeater::Repeater;
pub use upstream::{RelayConfig, query_hub};
