//! The four uplink sockets.
//!
//! Send times come from the kernel's receive timestamps, so a late read causes no queueing or collision.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use lectern_trace::{Micros, StationIndex, read_observer_clock};
use lectern_types::Slot;
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};

use super::StationAddress;
use crate::model::Sender;

const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Bounds the memory and the duration of one read of a flooded socket.
const MAX_BATCH_PACKET_COUNT: usize = 2048;
const BIND_ATTEMPT_COUNT: usize = 100;

/// A packet as it reached the bus.
pub(crate) struct UplinkPacket {
    pub send_time: Micros,
    pub sender: Sender,
    pub slot: Slot,
    pub data: Vec<u8>,
}

struct SlotSocket {
    socket: UdpSocket,
    /// Datagrams that the kernel dropped because the receive buffer was full.
    overflow_count: u32,
}

pub(super) struct Ingress {
    sockets: Vec<SlotSocket>,
    stations_by_source: HashMap<SocketAddr, StationIndex>,
    buffer: Vec<u8>,
    control_buffer: Vec<u8>,
}

impl Ingress {
    pub fn bind(
        address: SocketAddr,
        stations: &[StationAddress],
        first_station: StationIndex,
    ) -> io::Result<Self> {
        let mut stations_by_source = HashMap::new();
        for (station, index) in stations.iter().zip(first_station..) {
            let source = station.uplink_source;
            if let Some(other) = stations_by_source.insert(source, index) {
                let message =
                    format!("stations {other} and {index} share the uplink source {source}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        }
        let retry_count = if address.port() == 0 {
            BIND_ATTEMPT_COUNT
        } else {
            0
        };
        let sockets = (0..retry_count).fold(bind_slots(address), |result, _| {
            result.or_else(|_| bind_slots(address))
        })?;
        Ok(Self {
            sockets,
            stations_by_source,
            buffer: vec![0; MAX_DATAGRAM_BYTES],
            control_buffer: nix::cmsg_space!(TimeVal, u32),
        })
    }

    /// Returns the address of slot 0.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.sockets[0].socket.local_addr()
    }

    pub fn get_overflow_count(&self) -> u64 {
        self.sockets
            .iter()
            .map(|socket| u64::from(socket.overflow_count))
            .sum()
    }

    /// Returns the waiting packets of all slots, oldest first, without blocking.
    pub fn receive_packets(&mut self) -> io::Result<Vec<UplinkPacket>> {
        let wall_clock_offset = measure_wall_clock_offset();
        let mut packets = Vec::new();
        for slot in Slot::ALL {
            for _ in 0..MAX_BATCH_PACKET_COUNT {
                match self.receive_packet(slot, wall_clock_offset) {
                    Ok(packet) => packets.push(packet),
                    Err(Errno::EAGAIN) => break,
                    Err(error) => return Err(error.into()),
                }
            }
        }
        packets.sort_by_key(|packet| packet.send_time);
        Ok(packets)
    }

    fn receive_packet(
        &mut self,
        slot: Slot,
        wall_clock_offset: Micros,
    ) -> nix::Result<UplinkPacket> {
        let SlotSocket {
            socket,
            overflow_count,
        } = &mut self.sockets[slot.index()];
        let mut buffers = [IoSliceMut::new(&mut self.buffer)];
        let message = recvmsg::<SockaddrStorage>(
            socket.as_raw_fd(),
            &mut buffers,
            Some(&mut self.control_buffer),
            MsgFlags::MSG_DONTWAIT,
        )?;
        let mut send_time = read_observer_clock();
        for control in message.cmsgs()? {
            match control {
                ControlMessageOwned::ScmTimestamp(time) => {
                    send_time = send_time.min(time.num_microseconds() - wall_clock_offset);
                }
                ControlMessageOwned::RxqOvfl(count) => *overflow_count = count,
                _ => {}
            }
        }
        let source = message
            .address
            .and_then(convert_address)
            .ok_or(Errno::EAFNOSUPPORT)?;
        let station = self.stations_by_source.get(&source).copied();
        let byte_count = message.bytes;
        Ok(UplinkPacket {
            send_time,
            sender: station.map_or(Sender::Unregistered(source), Sender::Station),
            slot,
            data: self.buffer[..byte_count].to_vec(),
        })
    }
}

fn bind_slots(mut address: SocketAddr) -> io::Result<Vec<SlotSocket>> {
    let mut sockets = Vec::<SlotSocket>::new();
    for slot in Slot::ALL {
        if let Some(previous) = sockets.last() {
            let port = previous.socket.local_addr()?.port().checked_add(1);
            address.set_port(port.ok_or_else(|| {
                io::Error::other(format!("the uplink port of slot {slot} exceeds 65535"))
            })?);
        }
        let socket = UdpSocket::bind(address).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot bind uplink slot {slot} to {address}: {error}"),
            )
        })?;
        setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        sockets.push(SlotSocket {
            socket,
            overflow_count: 0,
        });
    }
    Ok(sockets)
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
