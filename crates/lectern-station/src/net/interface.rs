//! Resolves the `--interface` option.

use std::io;
use std::net::IpAddr;

use anyhow::{Context, Result};
use ipnet::IpNet;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::if_nametoindex;
use nix::sys::socket::SockaddrStorage;
use socket2::Socket;

/// A network interface of this host.
#[derive(Clone, Debug)]
pub struct Interface {
    pub(crate) name: String,
    pub(crate) index: u32,
    /// The name, and the address if the user selected the interface by it.
    pub(crate) description: String,
    name_or_address: String,
    /// The directly connected subnets of this host, and whether each is on this interface.
    subnets: Vec<(IpNet, bool)>,
}

impl Interface {
    /// Finds the interface with the given name or IP address.
    pub fn find(name_or_address: &str) -> Result<Self> {
        let entries: Vec<_> = getifaddrs()
            .context("cannot list the network interfaces")?
            .collect();
        let expected_ip = name_or_address.parse::<IpAddr>().ok();
        let entry = entries.iter().find(|entry| match expected_ip {
            Some(_) => entry.address.and_then(get_ip_address) == expected_ip,
            None => entry.interface_name == name_or_address,
        });
        let entry = entry.with_context(|| {
            let mut names: Vec<_> = entries.iter().map(|entry| &*entry.interface_name).collect();
            names.sort_unstable();
            names.dedup();
            format!(
                "--interface {name_or_address:?} does not exist; this host has {}",
                names.join(", ")
            )
        })?;
        let name = get_device_name(entry);
        let subnets = entries
            .iter()
            .filter_map(|entry| Some((get_subnet(entry)?, get_device_name(entry) == name)));
        Ok(Self {
            name: name.to_owned(),
            index: if_nametoindex(name)?,
            name_or_address: name_or_address.to_owned(),
            subnets: subnets.collect(),
            description: expected_ip.map_or(name.to_owned(), |ip| format!("{name} ({ip})")),
        })
    }

    /// Returns the device that has replaced this one, as after a USB modem is reconnected.
    pub(crate) fn find_replacement(&self) -> Option<Self> {
        if if_nametoindex(self.name.as_str()) == Ok(self.index) {
            return None;
        }
        let replacement = Self::find(&self.name_or_address).ok()?;
        // The new device may have no address yet.
        (replacement.index != self.index).then(|| Self {
            subnets: self.subnets.clone(),
            ..replacement
        })
    }

    /// Returns whether `ip` uses this interface: unless it is directly connected only to another one.
    pub(crate) fn is_used_for(&self, ip: IpAddr) -> bool {
        let matches = self
            .subnets
            .iter()
            .filter(|(subnet, _)| subnet.contains(&ip));
        matches.map(|&(_, is_own)| is_own).max() != Some(false)
    }

    /// Restricts `socket` to this interface if `ip` uses it.
    pub(super) fn restrict_socket(&self, socket: &Socket, ip: IpAddr) -> io::Result<()> {
        if self.is_used_for(ip) {
            socket.bind_device(Some(self.name.as_bytes()))?;
        }
        Ok(())
    }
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
