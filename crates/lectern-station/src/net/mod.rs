//! UDP sockets.

mod arrival;
mod interface;
mod receiver;
mod sender;

pub(crate) use arrival::Arrival;
pub use interface::Interface;
pub use receiver::DatagramReceiver;
pub(crate) use sender::{DatagramSender, IpHeader};
