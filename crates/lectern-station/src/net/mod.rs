//! UDP sockets.

mod arrival;
mod overflow;
mod receiver;
mod sender;

pub(crate) use arrival::Arrival;
pub use receiver::DatagramReceiver;
pub(crate) use sender::{DatagramSender, IpHeader, SendOptions};
