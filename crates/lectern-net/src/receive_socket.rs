//! A UDP socket that keeps receiving when its interface is replaced or its group's route moves.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::interface::find_interface_name;
use crate::membership::{join_group, leave_group};
use crate::routing::{LOOPBACK_INDEX, find_route_interface};
use crate::{ChangeMonitor, Interface, ReceiveAddress};

/// A membership that has delivered a datagram within this time is not renewed.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(500);
/// Well below `net.ipv4.igmp_max_memberships`, whose default is 20.
const MAX_MEMBERSHIP_COUNT: usize = 8;

/// The parameters of a [`ReceiveSocket`].
#[derive(Clone, Debug)]
pub struct ReceiveOptions {
    /// Where to receive. A multicast group is joined, and other groups on its port are not received.
    pub address: ReceiveAddress,
    /// The only interface to use. The default is that of the IPv6 scope ID, or else the route's.
    pub interface: Option<Interface>,
    /// The receive buffer to request.
    pub buffer_bytes: usize,
    /// Whether the group also stays joined on the interfaces that its route has left. The consumer
    /// must then discard duplicate datagrams.
    pub keeps_previous_routes: bool,
    /// Whether the group is never joined on the loopback interface, because this process sends to it.
    pub excludes_loopback: bool,
    /// Sets the owner's options on each new socket, before it is bound.
    pub configure_socket: fn(&Socket) -> io::Result<()>,
}

impl ReceiveOptions {
    /// Returns the options of a blocking socket that follows the routing table.
    pub fn new(address: ReceiveAddress, buffer_bytes: usize) -> Self {
        Self {
            address,
            interface: None,
            buffer_bytes,
            keeps_previous_routes: false,
            excludes_loopback: false,
            configure_socket: |_| Ok(()),
        }
    }
}

/// A bound UDP socket with its multicast memberships.
#[derive(Debug)]
pub struct ReceiveSocket {
    socket: UdpSocket,
    options: ReceiveOptions,
    /// The interfaces on which the group is joined, newest first.
    member_indexes: Vec<u32>,
    /// `None` if the socket depends on no interface.
    monitor: Option<ChangeMonitor>,
    is_interface_stale: bool,
    is_membership_stale: bool,
}

impl ReceiveSocket {
    /// Binds the address of `options`, and joins it if it is a multicast group.
    pub fn bind(mut options: ReceiveOptions) -> io::Result<Self> {
        let destination = options.address.destination;
        let is_multicast = destination.ip().is_multicast();
        options.interface = Interface::select_for(destination, options.interface.as_ref())?;
        let monitor = (is_multicast || options.interface.is_some()).then(ChangeMonitor::open);
        let socket = Socket::new(Domain::for_address(destination), Type::DGRAM, None)?;
        socket.set_recv_buffer_size(options.buffer_bytes)?;
        socket.set_reuse_address(is_multicast)?;
        match destination {
            SocketAddr::V4(_) => socket.set_multicast_all_v4(false)?,
            SocketAddr::V6(_) => socket.set_multicast_all_v6(false)?,
        }
        (options.configure_socket)(&socket)?;
        if let Some(interface) = &options.interface {
            interface.bind_socket(&socket)?;
        }
        socket.bind(&Interface::remove_scope_id(destination).into())?;
        let mut receiver = Self {
            socket: socket.into(),
            options,
            member_indexes: Vec::new(),
            monitor: monitor.transpose()?,
            is_interface_stale: false,
            is_membership_stale: false,
        };
        receiver.renew_memberships()?;
        Ok(receiver)
    }

    /// Returns the current socket, which [`Self::restore_socket`] can replace.
    pub fn get_socket(&self) -> &UdpSocket {
        &self.socket
    }

    /// Returns the only interface that the socket uses, unless it follows the routing table.
    pub fn get_interface(&self) -> Option<&Interface> {
        self.options.interface.as_ref()
    }

    /// Adapts to the changes of this host's interfaces and routes, and returns whether that has
    /// replaced the socket. `silence` is the time since the last datagram. After an error the
    /// socket stays usable, and the next call tries again.
    pub fn restore_socket(&mut self, silence: Duration) -> io::Result<bool> {
        if (self.monitor.as_mut()).is_some_and(ChangeMonitor::take_change) {
            (self.is_interface_stale, self.is_membership_stale) = (true, true);
        }
        if let Some(interface) = self.get_interface().filter(|_| self.is_interface_stale)
            && let Some(replacement) = interface.find_replacement()?
        {
            let mut options = self.options.clone();
            options.address.destination = Interface::remove_scope_id(options.address.destination);
            options.interface = Some(replacement.clone());
            *self = Self::bind(options)?;
            let address = &self.options.address;
            tracing::info!("receiving {address} on interface {replacement} again");
            return Ok(true);
        }
        self.is_interface_stale = false;
        if self.is_membership_stale && silence >= RENEWAL_TIMEOUT {
            self.renew_memberships()?;
            self.is_membership_stale = false;
        }
        Ok(false)
    }

    /// An interface can lose its memberships and keep its index, as when it returns from another
    /// network namespace. The socket still lists them, so each is left before it is joined again.
    fn renew_memberships(&mut self) -> io::Result<()> {
        let address = &self.options.address;
        let group = address.destination.ip();
        if !group.is_multicast() {
            return Ok(());
        }
        let mut indexes = std::mem::take(&mut self.member_indexes);
        for &index in &indexes {
            leave_group(&self.socket, group, index);
        }
        let result = self.select_interface_index().and_then(|index| {
            join_group(&self.socket, address, index)?;
            self.member_indexes.push(index);
            Ok(())
        });
        if result.is_err() || self.options.keeps_previous_routes {
            indexes.retain(|&index| {
                !self.member_indexes.contains(&index) && find_interface_name(index).is_some()
            });
            indexes.truncate(MAX_MEMBERSHIP_COUNT - 1);
            indexes.retain(|&index| join_group(&self.socket, address, index).is_ok());
            self.member_indexes.extend(indexes);
        }
        result.map_err(|error| {
            let message = format!("cannot join the multicast group {group}: {error}");
            io::Error::new(error.kind(), message)
        })
    }

    fn select_interface_index(&self) -> io::Result<u32> {
        let index = match self.get_interface() {
            Some(interface) => interface.index,
            None => {
                find_route_interface(self.options.address.destination.ip()).map_err(|error| {
                    io::Error::new(
                        error.kind(),
                        format!("no interface has a route to it: {error}"),
                    )
                })?
            }
        };
        if index == LOOPBACK_INDEX && self.options.excludes_loopback {
            return Err(io::Error::other(
                "the loopback interface would return this station's own packets as echoes",
            ));
        }
        Ok(index)
    }
}
