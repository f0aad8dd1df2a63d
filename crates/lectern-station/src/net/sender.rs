//! A UDP socket that sends to a range of ports and never blocks.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use socket2::{Domain, Socket, Type};

use super::Interface;
use crate::StationOptions;

/// Crosses a campus's routers, and stays below 32, the conventional boundary of a site.
const DEFAULT_UPLINK_TTL: u8 = 16;
/// The RTP output is not encrypted, so it crosses no router unless the operator says so.
const DEFAULT_RTP_OUTPUT_TTL: u8 = 1;
/// AF41, the class of multimedia conferencing in RFC 4594.
const DEFAULT_DSCP: u8 = 34;

/// The IP header fields of the packets that a station sends.
#[derive(Clone, Copy)]
pub(crate) struct IpHeader {
    pub multicast_ttl: u8,
    pub dscp: u8,
}

impl IpHeader {
    pub fn for_uplink(options: &StationOptions) -> Self {
        Self::from_options(options, DEFAULT_UPLINK_TTL)
    }

    pub fn for_rtp_output(options: &StationOptions) -> Self {
        Self::from_options(options, DEFAULT_RTP_OUTPUT_TTL)
    }

    fn from_options(options: &StationOptions, default_multicast_ttl: u8) -> Self {
        Self {
            multicast_ttl: options.multicast_ttl.unwrap_or(default_multicast_ttl),
            dscp: options.dscp.unwrap_or(DEFAULT_DSCP),
        }
    }

    fn apply_to(self, socket: &Socket, destination: SocketAddr) -> io::Result<()> {
        // The two low bits of the traffic class are for congestion notification.
        let traffic_class = u32::from(self.dscp) << 2;
        if destination.is_ipv4() {
            socket.set_multicast_ttl_v4(self.multicast_ttl.into())?;
            socket.set_tos_v4(traffic_class)
        } else {
            socket.set_multicast_hops_v6(self.multicast_ttl.into())?;
            socket.set_tclass_v6(traffic_class)
        }
    }
}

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
        ip_header: IpHeader,
    ) -> io::Result<Self> {
        let socket = Socket::new(
            Domain::for_address(base_address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        ip_header.apply_to(&socket, base_address)?;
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
