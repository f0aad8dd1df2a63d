//! A UDP socket that reads datagrams in batches, each with its time of arrival in the kernel.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::{io, mem, ptr};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use super::Interface;
use super::arrival::{Arrival, Backlog, ClockReading, KernelMetadata, QUEUEING_TOLERANCE};
use crate::clock::{Micros, SECOND, read_host_clock};

const BATCH_LENGTH: usize = 12;
/// Holds any UDP datagram. The extra cache lines keep the buffers in different cache sets.
const BUFFER_BYTES: usize = 65_536 + 1_472;
/// Bounds one call, so that a flood cannot starve the timers.
const MAX_BATCH_COUNT: usize = 1024;

/// Room for a timestamp and a drop count with their headers, aligned as a `cmsghdr` must be.
type ControlBuffer = [libc::cmsghdr; 4];

/// A non-blocking UDP socket with kernel receive timestamps.
pub struct DatagramReceiver {
    socket: Socket,
    /// Zeroed pages that become resident only as far as datagrams fill them.
    buffers: Vec<u8>,
    backlog: Backlog,
    /// The drops of the sockets that this one replaced.
    pub(crate) previous_drop_count: u64,
}

impl DatagramReceiver {
    /// Binds `address`. A multicast group is joined, and other groups on its port are not received.
    pub fn bind(
        address: SocketAddr,
        interface: Option<&Interface>,
        buffer_bytes: u32,
    ) -> io::Result<Self> {
        let socket = Socket::new(
            Domain::for_address(address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        socket.set_recv_buffer_size(buffer_bytes as usize)?;
        socket.set_reuse_address(address.ip().is_multicast())?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        if let Some(interface) = interface {
            interface.restrict_socket(&socket, address.ip())?;
        }
        join_group(
            &socket,
            address.ip(),
            interface.map_or(0, |interface| interface.index),
        )?;
        socket.bind(&address.into())?;
        Ok(Self {
            socket,
            buffers: vec![0; BATCH_LENGTH * BUFFER_BYTES],
            backlog: Backlog::starting_at(ClockReading::read()),
            previous_drop_count: 0,
        })
    }

    /// Joins the multicast group `ip` on the interface that the routing table selects now.
    pub(crate) fn rejoin_group(&self, ip: IpAddr) {
        // This fails if the socket is already a member there, or if there is no route.
        _ = join_group(&self.socket, ip, 0);
    }

    /// Calls `handle_datagram(read_time, arrival_time, datagram)`, in host time, until the queue is empty.
    pub fn drain_queue(&mut self, mut handle_datagram: impl FnMut(Micros, Micros, &mut [u8])) {
        self.read_arrivals(|arrival, datagram| {
            handle_datagram(arrival.read_time, arrival.time, datagram)
        });
    }

    /// Calls `handle_datagram` until the queue is empty.
    pub(crate) fn read_arrivals(&mut self, mut handle_datagram: impl FnMut(Arrival, &mut [u8])) {
        let mut drain_time = None;
        for _ in 0..MAX_BATCH_COUNT {
            let mut entries = [Default::default(); BATCH_LENGTH];
            let start_time = read_host_clock();
            let count = self.receive_batch(&mut entries);
            let now = ClockReading::read();
            let buffers = self.buffers.chunks_exact_mut(BUFFER_BYTES);
            for (&(length, metadata), buffer) in entries[..count].iter().zip(buffers) {
                self.backlog.push_datagram(
                    metadata,
                    now,
                    &mut buffer[..length],
                    &mut handle_datagram,
                );
            }
            // If the process was paused around the system call, the queue may have filled again.
            if count < BATCH_LENGTH && now.host_time - start_time < QUEUEING_TOLERANCE {
                drain_time = Some(now);
                break;
            }
        }
        self.backlog.flush_datagrams(&mut handle_datagram);
        if let Some(now) = drain_time {
            self.backlog.restart_at(now);
        }
    }

    /// Fills `entries` with lengths and metadata, and returns their number.
    fn receive_batch(&mut self, entries: &mut [(usize, KernelMetadata); BATCH_LENGTH]) -> usize {
        type Batch<T> = [T; BATCH_LENGTH];
        // SAFETY: These C structures hold only integers and raw pointers, for which zero is valid.
        let (mut headers, mut vectors, mut messages) = unsafe {
            mem::zeroed::<(
                Batch<libc::mmsghdr>,
                Batch<libc::iovec>,
                Batch<ControlBuffer>,
            )>()
        };
        for (index, buffer) in self.buffers.chunks_exact_mut(BUFFER_BYTES).enumerate() {
            vectors[index].iov_base = buffer.as_mut_ptr().cast();
            vectors[index].iov_len = buffer.len();
            let header = &mut headers[index].msg_hdr;
            header.msg_iov = &raw mut vectors[index];
            header.msg_iovlen = 1;
            header.msg_control = (&raw mut messages[index]).cast();
            header.msg_controllen = size_of::<ControlBuffer>() as _;
        }
        // SAFETY: Each header points to its own live buffers of the stated lengths.
        let result = unsafe {
            let descriptor = self.socket.as_raw_fd();
            libc::recvmmsg(
                descriptor,
                headers.as_mut_ptr(),
                BATCH_LENGTH as _,
                0,
                ptr::null_mut(),
            )
        };
        // An unconnected, non-blocking socket fails only when its queue is empty.
        let count = usize::try_from(result).unwrap_or(0);
        for (index, entry) in entries[..count].iter_mut().enumerate() {
            let header = &headers[index];
            // SAFETY: The kernel has filled the header's control buffer, which is still alive.
            *entry = (header.msg_len as usize, unsafe {
                read_metadata(&header.msg_hdr)
            });
        }
        count
    }

    /// Returns the number of datagrams that the kernel dropped at this socket.
    pub fn get_drop_count(&self) -> u64 {
        let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: `values` is writable for `length` bytes. A failure leaves it zeroed.
        unsafe {
            let (descriptor, output) = (self.socket.as_raw_fd(), values.as_mut_ptr().cast());
            libc::getsockopt(
                descriptor,
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                output,
                &mut length,
            );
        }
        self.previous_drop_count + u64::from(values[libc::SK_MEMINFO_DROPS as usize])
    }

    /// Returns the size of the receive buffer that the kernel granted.
    pub fn get_buffer_bytes(&self) -> usize {
        self.socket.recv_buffer_size().unwrap_or(0)
    }
}

/// Reads the control messages of a received datagram. The kernel omits a drop count of zero.
///
/// # Safety
///
/// `header` must describe a live control buffer that the kernel has filled.
unsafe fn read_metadata(header: &libc::msghdr) -> KernelMetadata {
    let mut metadata = KernelMetadata::default();
    // SAFETY: The macros stay inside the buffer, and each payload has the type that its header names.
    unsafe {
        let mut next_message = libc::CMSG_FIRSTHDR(header);
        while let Some(message) = next_message.as_ref() {
            let data = libc::CMSG_DATA(next_message);
            match (message.cmsg_level, message.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    metadata.wall_time =
                        time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000;
                }
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                    metadata.drop_count = data.cast::<u32>().read_unaligned()
                }
                _ => {}
            }
            next_message = libc::CMSG_NXTHDR(header, next_message);
        }
    }
    metadata
}

impl AsFd for DatagramReceiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Joins `ip` if it is a multicast group, and excludes the groups that other sockets joined.
fn join_group(socket: &Socket, ip: IpAddr, interface_index: u32) -> io::Result<()> {
    match ip {
        IpAddr::V4(_) => socket.set_multicast_all_v4(false)?,
        IpAddr::V6(_) => socket.set_multicast_all_v6(false)?,
    }
    let result = match ip {
        _ if !ip.is_multicast() => Ok(()),
        IpAddr::V4(group) => {
            socket.join_multicast_v4_n(&group, &InterfaceIndexOrAddress::Index(interface_index))
        }
        IpAddr::V6(group) => socket.join_multicast_v6(&group, interface_index),
    };
    result.map_err(|error| {
        io::Error::other(format!("cannot join the group; check --interface: {error}"))
    })
}
