//! The address at which a socket receives.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

/// The default of `net.ipv4.igmp_max_msf`, the kernel's limit on the sources of one membership.
pub const MAX_SOURCE_COUNT: usize = 10;

/// `IP:PORT`, or `SOURCE[,SOURCE...]@GROUP:PORT` for source-specific multicast (RFC 4607).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiveAddress {
    /// A local address or a multicast group.
    pub destination: SocketAddr,
    /// The senders to accept. Empty accepts any.
    sources: Vec<IpAddr>,
}

/// A reason for which text is not a [`ReceiveAddress`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// The text after `@` is not a socket address.
    #[error("expected IP:PORT or SOURCE@GROUP:PORT with no options, such as 127.0.0.1:5004")]
    Syntax,
    /// No sender can address port 0.
    #[error("the port must be from 1 to 65535")]
    ZeroPort,
    /// Sources precede a unicast address.
    #[error("a source before @ needs a multicast group after it, and {0} is not one")]
    UnicastDestination(IpAddr),
    /// A source cannot be the sender of the group's packets.
    #[error("the source {0:?} is not a unicast address with the IP version of the group")]
    InvalidSource(String),
    /// There are more than [`MAX_SOURCE_COUNT`] sources.
    #[error("the group has {0} sources, above the limit of {MAX_SOURCE_COUNT}")]
    TooManySources(usize),
}

impl ReceiveAddress {
    pub(crate) fn get_sources(&self) -> &[IpAddr] {
        &self.sources
    }

    /// Returns whether the group is in 232.0.0.0/8 or `ff3x::/32` and has no source. Routers do
    /// not forward such a group, although a sender on the same link is received.
    pub fn is_source_missing(&self) -> bool {
        let is_source_specific = match self.destination.ip() {
            IpAddr::V4(ip) => ip.octets()[0] == 232,
            IpAddr::V6(ip) => ip.to_bits() >> 96 & 0xfff0_ffff == 0xff30_0000,
        };
        is_source_specific && self.sources.is_empty()
    }
}

impl From<SocketAddr> for ReceiveAddress {
    fn from(destination: SocketAddr) -> Self {
        Self {
            destination,
            sources: Vec::new(),
        }
    }
}

impl FromStr for ReceiveAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let (source_list, destination) = text.rsplit_once('@').unwrap_or(("", text));
        let destination: SocketAddr = destination.parse().map_err(|_| AddressError::Syntax)?;
        if destination.port() == 0 {
            return Err(AddressError::ZeroPort);
        }
        if source_list.is_empty() {
            return Ok(destination.into());
        }
        if !destination.ip().is_multicast() {
            return Err(AddressError::UnicastDestination(destination.ip()));
        }
        let sources = (source_list.split(',')).map(|text| parse_source(text, destination.ip()));
        let mut sources = sources.collect::<Result<Vec<_>, _>>()?;
        sources.sort_unstable();
        sources.dedup();
        if sources.len() > MAX_SOURCE_COUNT {
            return Err(AddressError::TooManySources(sources.len()));
        }
        Ok(Self {
            destination,
            sources,
        })
    }
}

fn parse_source(text: &str, group: IpAddr) -> Result<IpAddr, AddressError> {
    let bracketed_text = text
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'));
    let source = bracketed_text.unwrap_or(text).parse::<IpAddr>().ok();
    source
        .filter(|ip| ip.is_ipv4() == group.is_ipv4() && !ip.is_multicast() && !ip.is_unspecified())
        .ok_or_else(|| AddressError::InvalidSource(text.into()))
}

impl fmt::Display for ReceiveAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.sources.is_empty() {
            let sources = Vec::from_iter(self.sources.iter().map(IpAddr::to_string));
            write!(formatter, "{}@", sources.join(","))?;
        }
        self.destination.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn valid_addresses_are_displayed_in_a_form_that_parses() {
        for (text, expected, is_source_missing) in [
            ("127.0.0.1:1", "127.0.0.1:1", false),
            ("@239.1.1.1:1", "239.1.1.1:1", false),
            ("232.1.1.1:1", "232.1.1.1:1", true),
            ("[ff3e::1]:1", "[ff3e::1]:1", true),
            ("[ff3e:40::1]:1", "[ff3e:40::1]:1", false),
            (
                "192.0.2.2,192.0.2.1,192.0.2.2@232.1.1.1:1",
                "192.0.2.1,192.0.2.2@232.1.1.1:1",
                false,
            ),
            ("[fe80::1]@[ff32::1%5]:1", "fe80::1@[ff32::1%5]:1", false),
        ] {
            let address: ReceiveAddress = text.parse().unwrap();
            assert_eq!(address.to_string(), expected);
            assert_eq!(address.is_source_missing(), is_source_missing, "{text}");
            assert_eq!(expected.parse(), Ok(address));
        }
    }

    #[test]
    fn each_invalid_address_has_its_own_error() {
        let sources = Vec::from_iter((1..=11).map(|index| format!("192.0.2.{index}")));
        let build_source_error = |text: &str| AddressError::InvalidSource(text.into());
        for (text, expected) in [
            ("modem", AddressError::Syntax),
            ("232.1.1.1:1?sources=192.0.2.1", AddressError::Syntax),
            ("232.1.1.1:0", AddressError::ZeroPort),
            (
                "192.0.2.1@127.0.0.1:1",
                AddressError::UnicastDestination([127, 0, 0, 1].into()),
            ),
            ("::1@232.1.1.1:1", build_source_error("::1")),
            ("232.1.1.2@232.1.1.1:1", build_source_error("232.1.1.2")),
            ("0.0.0.0@232.1.1.1:1", build_source_error("0.0.0.0")),
            ("192.0.2.1,@232.1.1.1:1", build_source_error("")),
            (
                &format!("{}@232.1.1.1:1", sources.join(",")),
                AddressError::TooManySources(11),
            ),
        ] {
            assert_eq!(text.parse::<ReceiveAddress>(), Err(expected), "{text}");
        }
    }
}
