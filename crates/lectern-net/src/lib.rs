//! UDP sockets that follow their network interface and keep their multicast memberships.
//!
//! Linux ties a socket's device binding and its memberships to an interface index, and both end
//! silently when the interface is removed. The owner of a socket calls its `restore_*` method
//! periodically. That costs one system call unless the kernel has announced a change.

mod address;
mod interface;
mod membership;
mod receive_socket;
mod routing;

pub use address::{AddressError, MAX_SOURCE_COUNT, ReceiveAddress};
pub use interface::Interface;
pub use receive_socket::{ReceiveOptions, ReceiveSocket};
pub use routing::{ChangeMonitor, is_routed_to_loopback};
