//! A UDP socket that reads datagrams in batches, each with its time of arrival in the kernel.

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{io, mem, ptr};

use lectern_net::{Interface, ReceiveOptions, ReceiveSocket};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockRef, Socket};

use super::arrival::{Arrival, Backlog, ClockReading, KernelMetadata, QUEUEING_TOLERANCE};
use super::overflow::{OverflowCounter, QueueSample};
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
    socket: ReceiveSocket,
    /// Zeroed pages that become resident only as far as datagrams fill them.
    buffers: Vec<u8>,
    backlog: Backlog,
    overflows: OverflowCounter,
    last_arrival_time: Micros,
}

impl DatagramReceiver {
    /// Binds `address`. A multicast group is joined, and other groups on its port are not received.
    pub fn bind(
        address: SocketAddr,
        interface: Option<&Interface>,
        buffer_bytes: u32,
    ) -> io::Result<Self> {
        Self::open(ReceiveOptions {
            interface: interface.cloned(),
            ..ReceiveOptions::new(address.into(), buffer_bytes as usize)
        })
    }

    pub(crate) fn open(options: ReceiveOptions) -> io::Result<Self> {
        Ok(Self {
            socket: ReceiveSocket::bind(ReceiveOptions {
                configure_socket,
                ..options
            })?,
            buffers: vec![0; BATCH_LENGTH * BUFFER_BYTES],
            backlog: Backlog::starting_at(ClockReading::read()),
            overflows: OverflowCounter::default(),
            last_arrival_time: read_host_clock(),
        })
    }

    pub(crate) fn get_interface(&self) -> Option<&Interface> {
        self.socket.get_interface()
    }

    /// Follows a change of the interface or the route, and returns whether that replaced the socket.
    pub(crate) fn restore_socket(&mut self) -> io::Result<bool> {
        let silence_micros = (read_host_clock() - self.last_arrival_time).max(0);
        let silence = Duration::from_micros(silence_micros.cast_unsigned());
        let is_replaced = self.socket.restore_socket(silence)?;
        if is_replaced {
            self.overflows.restart_counting();
        }
        Ok(is_replaced)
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
            (self.overflows).record_sample(QueueSample::read(self.socket.get_socket()));
            let count = self.receive_batch(&mut entries);
            let now = ClockReading::read();
            let buffers = self.buffers.chunks_exact_mut(BUFFER_BYTES);
            for (&(length, metadata), buffer) in entries[..count].iter().zip(buffers) {
                self.last_arrival_time = now.host_time;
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
            let descriptor = self.as_fd().as_raw_fd();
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
            let (wall_time, drop_count) = unsafe { read_metadata(&header.msg_hdr) };
            let length = header.msg_len as usize;
            let metadata = KernelMetadata {
                wall_time,
                follows_overflow: self.overflows.record_datagram(length, drop_count),
            };
            *entry = (length, metadata);
        }
        count
    }

    /// Returns the number of datagrams that found the receive buffer full, as of the last read.
    pub fn get_drop_count(&self) -> u64 {
        self.overflows.overflow_count
    }

    /// Returns the size of the receive buffer that the kernel granted.
    pub fn get_buffer_bytes(&self) -> usize {
        SockRef::from(self).recv_buffer_size().unwrap_or(0)
    }
}

/// Returns the wall time and the drop count of a received datagram. The kernel omits a count of zero.
///
/// # Safety
///
/// `header` must describe a live control buffer that the kernel has filled.
unsafe fn read_metadata(header: &libc::msghdr) -> (Micros, u32) {
    let (mut wall_time, mut drop_count) = (0, 0);
    // SAFETY: The macros stay inside the buffer, and each payload has the type that its header names.
    unsafe {
        let mut next_message = libc::CMSG_FIRSTHDR(header);
        while let Some(message) = next_message.as_ref() {
            let data = libc::CMSG_DATA(next_message);
            match (message.cmsg_level, message.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    wall_time = time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000;
                }
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                    drop_count = data.cast::<u32>().read_unaligned()
                }
                _ => {}
            }
            next_message = libc::CMSG_NXTHDR(header, next_message);
        }
    }
    (wall_time, drop_count)
}

impl AsFd for DatagramReceiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.get_socket().as_fd()
    }
}

fn configure_socket(socket: &Socket) -> io::Result<()> {
    setsockopt(socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(socket, sockopt::RxqOvfl, &1)?;
    socket.set_nonblocking(true)
}
