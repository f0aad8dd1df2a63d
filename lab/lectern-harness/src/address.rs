//! Loopback addresses and ports that concurrent runs do not share.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result, bail};
use rand::{Rng, TryRngCore};

/// Linux assigns ports from here upwards to sockets that request none, so a port in that range
/// could be taken before a late station binds it.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// Above every port that browsers refuse to open.
const FIRST_PRIVATE_PORT: u16 = 10_100;

/// Returns a random address in 127.0.0.0/8, outside 127.0.0.0/16.
pub fn draw_loopback_address() -> IpAddr {
    let bits = rand::rngs::OsRng
        .unwrap_err()
        .random_range(0x7f01_0000..0x7fff_0000);
    Ipv4Addr::from_bits(bits).into()
}

/// Hands out ascending ports of one IP address that are free for both UDP and TCP.
pub struct PortAllocator {
    ip: IpAddr,
    /// Where ports are tested. A child process that is being spawned inherits the test socket for
    /// a moment, so a private `ip`, where only wildcard sockets can conflict, is not used for it.
    probe_ip: IpAddr,
    ports: std::ops::Range<u16>,
}

impl Default for PortAllocator {
    /// Returns an allocator on a random loopback address.
    fn default() -> Self {
        Self {
            ip: draw_loopback_address(),
            probe_ip: draw_loopback_address(),
            ports: FIRST_PRIVATE_PORT..FIRST_EPHEMERAL_PORT,
        }
    }
}

impl PortAllocator {
    /// Returns an allocator that starts at `first_address`.
    pub fn new(first_address: SocketAddr) -> Self {
        Self {
            ip: first_address.ip(),
            probe_ip: first_address.ip(),
            ports: first_address.port()..u16::MAX,
        }
    }

    /// Returns the first of `port_count` consecutive free ports. It is even if there are several.
    pub fn allocate_ports(&mut self, port_count: u16) -> Result<SocketAddr> {
        let Self { ip, probe_ip, .. } = *self;
        UdpSocket::bind((ip, 0)).with_context(|| format!("cannot bind to {ip}"))?;
        let mut free_count = 0;
        for port in &mut self.ports {
            let is_aligned = free_count > 0 || port_count == 1 || port % 2 == 0;
            let is_free = UdpSocket::bind((probe_ip, port)).is_ok()
                && TcpListener::bind((probe_ip, port)).is_ok();
            free_count = if is_aligned && is_free {
                free_count + 1
            } else {
                0
            };
            if free_count == port_count {
                return Ok((ip, port + 1 - port_count).into());
            }
        }
        bail!(
            "{ip} has no {port_count} consecutive free ports below {}",
            self.ports.end
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_range_skips_a_bound_port_and_starts_even() {
        let mut allocator = PortAllocator::default();
        let _socket = UdpSocket::bind((allocator.probe_ip, FIRST_PRIVATE_PORT + 2)).unwrap();
        assert_eq!(
            allocator.allocate_ports(4).unwrap().port(),
            FIRST_PRIVATE_PORT + 4
        );
        assert_eq!(
            allocator.allocate_ports(1).unwrap().port(),
            FIRST_PRIVATE_PORT + 8
        );
    }
}
