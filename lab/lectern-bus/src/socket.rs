//! A UDP socket that reports when each datagram reached the host, however late it is read.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use lectern_trace::{Micros, read_observer_clock};
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Bounds the memory and the duration of one read of a flooded socket.
const MAX_BATCH_LENGTH: usize = 2048;

pub(crate) struct ReceivedDatagram {
    pub arrival_time: Micros,
    pub source: SocketAddr,
    pub data: Vec<u8>,
}

pub(crate) struct TimestampedSocket {
    pub socket: UdpSocket,
    /// Datagrams that the kernel dropped because the receive buffer was full.
    pub overflow_count: u32,
    buffer: Vec<u8>,
    control_buffer: Vec<u8>,
}

impl TimestampedSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind {address}: {error}"))
        })?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBuf, &SOCKET_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        Ok(Self {
            socket,
            overflow_count: 0,
            buffer: vec![0; MAX_DATAGRAM_BYTES],
            control_buffer: nix::cmsg_space!(TimeVal, u32),
        })
    }

    /// Returns the waiting datagrams without blocking.
    pub fn receive_datagrams(&mut self) -> Vec<ReceivedDatagram> {
        let wall_clock_offset = measure_wall_clock_offset();
        std::iter::from_fn(|| self.receive_datagram(wall_clock_offset))
            .take(MAX_BATCH_LENGTH)
            .collect()
    }

    /// A failed read means an empty queue, or an ICMP error for an earlier send. Neither loses a datagram.
    fn receive_datagram(&mut self, wall_clock_offset: Micros) -> Option<ReceivedDatagram> {
        let mut buffers = [IoSliceMut::new(&mut self.buffer)];
        let (descriptor, control_buffer) =
            (self.socket.as_raw_fd(), Some(&mut self.control_buffer[..]));
        let message = recvmsg::<SockaddrStorage>(
            descriptor,
            &mut buffers,
            control_buffer,
            MsgFlags::MSG_DONTWAIT,
        )
        .ok()?;
        let mut arrival_time = read_observer_clock();
        for control in message.cmsgs().ok()? {
            match control {
                ControlMessageOwned::ScmTimestamp(time) => {
                    arrival_time = arrival_time.min(time.num_microseconds() - wall_clock_offset);
                }
                ControlMessageOwned::RxqOvfl(count) => self.overflow_count = count,
                _ => {}
            }
        }
        let (source, byte_count) = (convert_address(message.address?)?, message.bytes);
        Some(ReceivedDatagram {
            arrival_time,
            source,
            data: self.buffer[..byte_count].to_vec(),
        })
    }
}

/// Returns the wall clock minus the observer clock. Preemption between the two reads only lowers a sample.
fn measure_wall_clock_offset() -> Micros {
    let read_offset = || {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        wall_time.as_micros() as Micros - read_observer_clock()
    };
    read_offset().max(read_offset())
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|&address| address.into());
    ipv4_address.or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}
