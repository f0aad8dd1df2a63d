//! Joins and leaves multicast groups with the protocol-independent options of RFC 3678.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use socket2::SockAddr;

use crate::ReceiveAddress;

/// Joins the group of `address`, for its sources or for any, on the interface `interface_index`.
pub(crate) fn join_group(
    socket: &UdpSocket,
    address: &ReceiveAddress,
    interface_index: u32,
) -> io::Result<()> {
    let group = address.destination.ip();
    if address.get_sources().is_empty() {
        let request = build_group_request(group, interface_index);
        return set_option(socket, group, libc::MCAST_JOIN_GROUP, &request);
    }
    let result = address.get_sources().iter().try_for_each(|&source| {
        let request = libc::group_source_req {
            gsr_interface: interface_index,
            gsr_group: convert_address(group),
            gsr_source: convert_address(source),
        };
        set_option(socket, group, libc::MCAST_JOIN_SOURCE_GROUP, &request)
    });
    result.inspect_err(|_| leave_group(socket, group, interface_index))
}

/// Ends the membership on `interface_index`, if there is one. The interface may have been removed.
pub(crate) fn leave_group(socket: &UdpSocket, group: IpAddr, interface_index: u32) {
    let request = build_group_request(group, interface_index);
    _ = set_option(socket, group, libc::MCAST_LEAVE_GROUP, &request);
}

fn build_group_request(group: IpAddr, interface_index: u32) -> libc::group_req {
    libc::group_req {
        gr_interface: interface_index,
        gr_group: convert_address(group),
    }
}

fn convert_address(ip: IpAddr) -> libc::sockaddr_storage {
    let mut storage = SockAddr::from(SocketAddr::new(ip, 0)).as_storage();
    // SAFETY: `sockaddr_storage` is this platform's type for any socket address.
    *unsafe { storage.view_as() }
}

fn set_option<T>(
    socket: &UdpSocket,
    group: IpAddr,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let level = match group {
        IpAddr::V4(_) => libc::IPPROTO_IP,
        IpAddr::V6(_) => libc::IPPROTO_IPV6,
    };
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as _);
    // SAFETY: `pointer` is readable for `length` bytes.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
