//! A UDP socket that sends to a range of ports and never blocks.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use socket2::{Domain, Socket, Type};

use super::Interface;

pub(crate) struct DatagramSender {
    socket: UdpSocket,
    pub base_address: SocketAddr,
    last_error: Option<io::Error>,
}

impl DatagramSender {
    pub fn open(
        base_address: SocketAddr,
        source_address: Option<SocketAddr>,
        interface: Option<&Interface>,
    ) -> io::Result<Self> {
        let socket = Socket::new(
            Domain::for_address(base_address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        if let Some(interface) = interface {
            interface.restrict_socket(&socket, base_address.ip())?;
        }
        if let Some(address) = source_address {
            socket.bind(&address.into())?;
        }
        Ok(Self {
            socket: socket.into(),
            base_address,
            last_error: None,
        })
    }

    /// Sends `datagram` to the base port plus `port_offset`. A failure is a lost packet.
    pub fn send_datagram(&mut self, port_offset: u16, datagram: &[u8]) {
        let mut address = self.base_address;
        address.set_port(address.port() + port_offset);
        if let Err(error) = self.socket.send_to(datagram, address) {
            self.last_error = Some(error);
        }
    }

    /// Describes the newest failure since the last call.
    pub fn take_failure(&mut self) -> Option<String> {
        let error = self.last_error.take()?;
        Some(format!("cannot send to {}: {error}", self.base_address))
    }
}
