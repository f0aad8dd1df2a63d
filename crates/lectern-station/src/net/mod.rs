//! UDP sockets.

mod arrival;
mod interface;
mod receiver;
mod sender;

pub(crate) use arrival::Arrival;
pub use interface::Interface;
pub use receiver::DatagramReceiver;
pub(crate) use sender::DatagramSender;

/// Holds about 0.9 s of a full channel, where `net.core.rmem_max` allows it.
pub(crate) const DEFAULT_RECEIVE_BUFFER_BYTES: u32 = 2 << 20;
