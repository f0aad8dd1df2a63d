//! Finds a network interface by name, address or IPv6 scope ID, and again after it is replaced.

use std::net::{IpAddr, SocketAddr};
use std::{fmt, io};

use ipnet::IpNet;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{if_indextoname, if_nametoindex};
use nix::sys::socket::SockaddrStorage;
use socket2::Socket;

/// A network interface of this host.
#[derive(Clone, Debug)]
pub struct Interface {
    name: String,
    pub(crate) index: u32,
    /// The address by which the user selected the interface.
    selected_ip: Option<IpAddr>,
    /// The directly connected subnets of this host, and whether each is on this interface.
    subnets: Vec<(IpNet, bool)>,
}

impl Interface {
    /// Finds the interface with the given name or IP address.
    pub fn find(name_or_address: &str) -> io::Result<Self> {
        let entries = Vec::from_iter(getifaddrs()?);
        let selected_ip = name_or_address.parse::<IpAddr>().ok();
        let entry = entries.iter().find(|entry| match selected_ip {
            Some(_) => entry.address.and_then(get_ip_address) == selected_ip,
            None => entry.interface_name == name_or_address,
        });
        let entry = entry.ok_or_else(|| {
            let mut names: Vec<_> = entries.iter().map(|entry| &*entry.interface_name).collect();
            names.sort_unstable();
            names.dedup();
            io::Error::other(format!(
                "{name_or_address:?} does not exist; this host has {}",
                names.join(", ")
            ))
        })?;
        let name = get_device_name(entry);
        let subnets = entries
            .iter()
            .filter_map(|entry| Some((get_subnet(entry)?, get_device_name(entry) == name)));
        Ok(Self {
            name: name.to_owned(),
            index: if_nametoindex(name)?,
            selected_ip,
            subnets: subnets.collect(),
        })
    }

    /// Returns the interface to which a socket for `address` is restricted: that of its IPv6 scope
    /// ID, or else `preferred`, unless `address` is directly connected only to another one.
    pub fn select_for(address: SocketAddr, preferred: Option<&Self>) -> io::Result<Option<Self>> {
        let scope_id = match address {
            SocketAddr::V6(address) if address.scope_id() != 0 => address.scope_id(),
            _ => return Ok(preferred.filter(|it| it.is_used_for(address.ip())).cloned()),
        };
        let interface = match preferred {
            Some(interface) if interface.index != scope_id => {
                return Err(io::Error::other(format!(
                    "the scope ID {scope_id} is not that of interface {interface}, which is {}",
                    interface.index
                )));
            }
            Some(interface) => interface.clone(),
            None => {
                let name = find_interface_name(scope_id).ok_or_else(|| {
                    io::Error::other(format!("no interface has the scope ID {scope_id}"))
                })?;
                Self::find(&name)?
            }
        };
        Ok(Some(Self {
            subnets: Vec::new(),
            ..interface
        }))
    }

    /// Returns `address` for a socket that [`Self::bind_socket`] has restricted. A scope ID is an
    /// interface index, which changes when the interface is replaced.
    pub fn remove_scope_id(address: SocketAddr) -> SocketAddr {
        SocketAddr::new(address.ip(), address.port())
    }

    /// Returns the device that has replaced this one, as after a USB modem is reconnected: the one
    /// with the selected address, or else the one with the name. Fails if the device is gone and
    /// has no replacement.
    pub fn find_replacement(&self) -> io::Result<Option<Self>> {
        let address_owner = (self.selected_ip).and_then(|ip| Self::find(&ip.to_string()).ok());
        let (name, index) = match (address_owner, if_nametoindex(self.name.as_str())) {
            (Some(owner), _) => (owner.name, owner.index),
            (None, Ok(index)) => (self.name.clone(), index),
            // A device that was only renamed keeps its sockets.
            (None, Err(_)) if find_interface_name(self.index).is_some() => return Ok(None),
            (None, Err(_)) => {
                return Err(io::Error::other(format!("interface {self} was removed")));
            }
        };
        // The subnets are kept, because the new device may have no address yet.
        Ok((index != self.index).then(|| Self {
            name,
            index,
            ..self.clone()
        }))
    }

    /// Restricts `socket` to this interface.
    pub fn bind_socket(&self, socket: &Socket) -> io::Result<()> {
        socket.bind_device(Some(self.name.as_bytes()))
    }

    fn is_used_for(&self, ip: IpAddr) -> bool {
        let matches = self
            .subnets
            .iter()
            .filter(|(subnet, _)| subnet.contains(&ip));
        matches.map(|&(_, is_own)| is_own).max() != Some(false)
    }
}

impl fmt::Display for Interface {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.selected_ip {
            Some(ip) => write!(formatter, "{} ({ip})", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

/// Returns the name of the interface with `index`, if there is one.
pub(crate) fn find_interface_name(index: u32) -> Option<String> {
    // nix returns an empty name in place of an error.
    let name = if_indextoname(index).ok().filter(|name| !name.is_empty())?;
    Some(name.to_string_lossy().into())
}

/// An address label such as `eth0:1` names the device before the colon.
fn get_device_name(entry: &InterfaceAddress) -> &str {
    entry.interface_name.split(':').next().unwrap_or_default()
}

fn get_subnet(entry: &InterfaceAddress) -> Option<IpNet> {
    IpNet::with_netmask(
        get_ip_address(entry.address?)?,
        get_ip_address(entry.netmask?)?,
    )
    .ok()
}

fn get_ip_address(address: SockaddrStorage) -> Option<IpAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|address| address.ip().into());
    ipv4_address.or_else(|| address.as_sockaddr_in6().map(|address| address.ip().into()))
}
