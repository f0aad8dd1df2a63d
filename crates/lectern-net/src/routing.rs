//! Reads the kernel's routing table, and its announcements of changes, through rtnetlink.

use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAttribute, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Socket, Type};

/// `LOOPBACK_IFINDEX`, which is the same in every network namespace.
pub(crate) const LOOPBACK_INDEX: u32 = 1;

const MONITORED_GROUPS: [u32; 7] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_IPV4_IFADDR,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_IFADDR,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV6_RULE,
];

/// Detects changes of this host's interfaces, addresses and routes.
#[derive(Debug)]
pub struct ChangeMonitor(Socket);

impl ChangeMonitor {
    /// Subscribes to the kernel's announcements.
    pub fn open() -> io::Result<Self> {
        let socket = open_netlink_socket()?;
        // One queued announcement is as good as many, and an overflow counts as one.
        socket.set_recv_buffer_size(0)?;
        let group_mask = MONITORED_GROUPS.map(|group| 1 << (group - 1)).iter().sum();
        bind(socket.as_raw_fd(), &NetlinkAddr::new(0, group_mask))?;
        Ok(Self(socket))
    }

    /// Returns whether anything has changed since the last call.
    pub fn take_change(&mut self) -> bool {
        let mut has_changed = false;
        loop {
            match self.0.read(&mut [0]) {
                Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return has_changed,
                _ => has_changed = true,
            }
        }
    }
}

/// Returns whether the routing table delivers packets for `ip` to this host itself.
pub fn is_routed_to_loopback(ip: IpAddr) -> bool {
    find_route_interface(ip).is_ok_and(|index| index == LOOPBACK_INDEX)
}

/// Returns the index of the interface that the routing table selects for `ip`.
pub(crate) fn find_route_interface(ip: IpAddr) -> io::Result<u32> {
    let mut route = RouteMessage::default();
    (
        route.header.address_family,
        route.header.destination_prefix_length,
    ) = match ip {
        IpAddr::V4(_) => (AddressFamily::Inet, 32),
        IpAddr::V6(_) => (AddressFamily::Inet6, 128),
    };
    route.attributes = vec![RouteAttribute::Destination(ip.into())];
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(route));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut buffer = [0; 4096];
    request.serialize(&mut buffer);
    let mut socket = open_netlink_socket()?;
    // The kernel queues its reply before `send` returns.
    socket.send(&buffer[..request.buffer_len()])?;
    let length = socket.read(&mut buffer)?;
    let reply = NetlinkMessage::deserialize(&buffer[..length]).map_err(io::Error::other)?;
    let attributes = match reply.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => route.attributes,
        NetlinkPayload::Error(error) => return Err(error.to_io()),
        _ => Vec::new(),
    };
    let index = attributes.iter().find_map(|attribute| match attribute {
        RouteAttribute::Oif(index) => Some(*index),
        _ => None,
    });
    index.ok_or(io::ErrorKind::NetworkUnreachable.into())
}

fn open_netlink_socket() -> io::Result<Socket> {
    Socket::new(
        libc::AF_NETLINK.into(),
        Type::DGRAM.nonblocking(),
        Some(libc::NETLINK_ROUTE.into()),
    )
}
