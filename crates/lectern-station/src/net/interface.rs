//! Resolves the `--interface` option.

use std::net::IpAddr;

use anyhow::{Context, Result};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::SockaddrStorage;

/// A network interface of this host.
#[derive(Clone, Debug)]
pub struct Interface {
    pub(crate) name: String,
    pub(crate) index: u32,
    /// The name, and the address if the user selected the interface by it.
    pub(crate) description: String,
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
        // An address label such as eth0:1 names the device before the colon.
        let name = entry.interface_name.split(':').next().unwrap_or_default();
        Ok(Self {
            name: name.to_owned(),
            index: if_nametoindex(name)?,
            description: expected_ip.map_or(name.to_owned(), |ip| format!("{name} ({ip})")),
        })
    }
}

fn get_ip_address(address: SockaddrStorage) -> Option<IpAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|address| address.ip().into());
    ipv4_address.or_else(|| address.as_sockaddr_in6().map(|address| address.ip().into()))
}
