//! The addresses at which students reach the classroom.

use std::net::{IpAddr, SocketAddr};

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

/// The parts of the students' link.
#[derive(Clone)]
pub(crate) struct Links {
    pub address: SocketAddr,
    pub host_name: Option<String>,
    pub token: String,
}

impl Links {
    /// Lists the configured host name, or else the bound address, or else the host's current IPv4 addresses.
    pub fn list_hosts(&self) -> Vec<String> {
        match (&self.host_name, self.address.ip()) {
            (Some(name), _) => vec![name.clone()],
            (None, ip) if ip.is_unspecified() => list_interface_addresses(),
            (None, ip) => vec![ip.to_string()],
        }
    }

    /// Lists the origin of each host.
    pub fn list_origins(&self) -> Vec<String> {
        let port = self.address.port();
        let format_origin = |host: String| match host.parse::<IpAddr>() {
            Ok(ip) => format!("https://{}", SocketAddr::new(ip, port)),
            Err(_) => format!("https://{host}:{port}"),
        };
        self.list_hosts().into_iter().map(format_origin).collect()
    }

    /// Lists the link of each host, with the token.
    pub fn list_urls(&self) -> Vec<String> {
        let origins = self.list_origins().into_iter();
        origins
            .map(|origin| format!("{origin}/?token={}", self.token))
            .collect()
    }
}

/// Returns `localhost` only if the host has no other address.
fn list_interface_addresses() -> Vec<String> {
    let addresses: Vec<_> = getifaddrs()
        .into_iter()
        .flatten()
        .filter(|interface| interface.flags.contains(InterfaceFlags::IFF_RUNNING))
        .filter_map(|interface| Some(interface.address?.as_sockaddr_in()?.ip()))
        .filter(|ip| !ip.is_loopback())
        .map(|ip| ip.to_string())
        .collect();
    if addresses.is_empty() {
        vec!["localhost".into()]
    } else {
        addresses
    }
}
