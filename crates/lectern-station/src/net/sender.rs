//! A UDP socket that sends to a range of ports and never blocks.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use lectern_net::{ChangeMonitor, Interface};
use socket2::{Domain, Socket, Type};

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

/// The parameters of a [`DatagramSender`].
#[derive(Clone)]
pub(crate) struct SendOptions {
    pub base_address: SocketAddr,
    pub source_address: Option<SocketAddr>,
    /// The only interface to use. The default is that of an IPv6 scope ID, or else the route's.
    pub interface: Option<Interface>,
    pub ip_header: IpHeader,
    /// Whether the kernel copies multicast packets to this host's members of the group.
    pub has_multicast_loop: bool,
}

impl SendOptions {
    pub fn new(base_address: SocketAddr, ip_header: IpHeader) -> Self {
        Self {
            base_address,
            source_address: None,
            interface: None,
            ip_header,
            has_multicast_loop: true,
        }
    }

    fn open_socket(&self) -> io::Result<UdpSocket> {
        let domain = Domain::for_address(self.base_address);
        let socket = Socket::new(domain, Type::DGRAM.nonblocking(), None)?;
        self.ip_header.apply_to(&socket, self.base_address)?;
        match self.base_address {
            SocketAddr::V4(_) => socket.set_multicast_loop_v4(self.has_multicast_loop)?,
            SocketAddr::V6(_) => socket.set_multicast_loop_v6(self.has_multicast_loop)?,
        }
        if let Some(interface) = &self.interface {
            interface.bind_socket(&socket)?;
        }
        if let Some(address) = self.source_address {
            socket.bind(&Interface::remove_scope_id(address).into())?;
        }
        Ok(socket.into())
    }
}

pub(crate) struct DatagramSender {
    socket: UdpSocket,
    options: SendOptions,
    /// `None` if the socket is restricted to no interface.
    monitor: Option<ChangeMonitor>,
    is_interface_stale: bool,
    last_error: Option<io::Error>,
}

impl DatagramSender {
    pub fn open(mut options: SendOptions) -> io::Result<Self> {
        options.interface =
            Interface::select_for(options.base_address, options.interface.as_ref())?;
        if let Some(address @ SocketAddr::V6(source)) = options.source_address
            && source.scope_id() != 0
        {
            options.interface = Interface::select_for(address, options.interface.as_ref())?;
        }
        let monitor = options.interface.is_some().then(ChangeMonitor::open);
        Ok(Self {
            socket: options.open_socket()?,
            options,
            monitor: monitor.transpose()?,
            is_interface_stale: false,
            last_error: None,
        })
    }

    pub fn get_base_address(&self) -> SocketAddr {
        self.options.base_address
    }

    /// Opens the socket again if its interface was replaced. After an error, the next call retries.
    pub fn restore_socket(&mut self) -> io::Result<()> {
        self.is_interface_stale |= (self.monitor.as_mut()).is_some_and(ChangeMonitor::take_change);
        if let Some(interface) =
            (self.options.interface.as_ref()).filter(|_| self.is_interface_stale)
            && let Some(replacement) = interface.find_replacement()?
        {
            let options = SendOptions {
                interface: Some(replacement),
                ..self.options.clone()
            };
            (self.socket, self.options) = (options.open_socket()?, options);
        }
        self.is_interface_stale = false;
        Ok(())
    }

    /// Sends `datagram` to the base port plus `port_offset`. A failure is a lost packet.
    pub fn send_datagram(&mut self, port_offset: u16, datagram: &[u8]) {
        let mut address = Interface::remove_scope_id(self.options.base_address);
        address.set_port(address.port() + port_offset);
        if let Err(error) = self.socket.send_to(datagram, address) {
            self.last_error = Some(error);
        }
    }

    /// Describes the newest failure since the last call.
    pub fn take_failure(&mut self) -> Option<String> {
        let error = self.last_error.take()?;
        Some(format!(
            "cannot send to {}: {error}",
            self.options.base_address
        ))
    }
}
