//! Opens the downlink and uplink sockets, and reopens them when their interface is replaced.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;

use super::setup::require_option;
use super::{Driver, HEALTH_CHECK_INTERVAL};
use crate::StationOptions;
use crate::net::{DatagramReceiver, DatagramSender, Interface};

impl Driver {
    /// Restores the link if its interface was removed and created again, which ends a socket's
    /// device binding and group membership. `silence` is the time since the last datagram.
    pub(super) fn restore_link(&mut self, silence: Duration) -> Result<()> {
        let options = &self.options;
        let downlink_ip = require_option(&options.downlink, "downlink")?.ip();
        if self.interface.is_none() && downlink_ip.is_multicast() && silence > HEALTH_CHECK_INTERVAL
        {
            self.downlink.rejoin_group(downlink_ip);
        }
        let Some(interface) = self
            .interface
            .as_ref()
            .and_then(Interface::find_replacement)
        else {
            return Ok(());
        };
        let uplink = options
            .uplink
            .filter(|address| interface.is_used_for(address.ip()))
            .map(|address| open_uplink(address, options.uplink_source, Some(&interface)))
            .transpose()?;
        if interface.is_used_for(downlink_ip) {
            let mut downlink = open_downlink(options, Some(&interface))?;
            downlink.previous_drop_count = self.downlink.get_drop_count();
            self.downlink = downlink;
            self.socket_drop_count = 0;
            self.has_new_downlink = true;
        }
        self.uplink = uplink.or(self.uplink.take());
        tracing::info!(
            "reopened the sockets on interface {}",
            interface.description
        );
        self.interface = Some(interface);
        Ok(())
    }
}

pub(super) fn open_downlink(
    options: &StationOptions,
    interface: Option<&Interface>,
) -> Result<DatagramReceiver> {
    let address = *require_option(&options.downlink, "downlink")?;
    let buffer_bytes = options
        .receive_buffer_bytes
        .unwrap_or(DEFAULT_RECEIVE_BUFFER_BYTES);
    DatagramReceiver::bind(address, interface, buffer_bytes)
        .with_context(|| format!("cannot receive on --downlink {address}"))
}

pub(super) fn open_uplink(
    address: SocketAddr,
    source_address: Option<SocketAddr>,
    interface: Option<&Interface>,
) -> Result<DatagramSender> {
    ensure!(
        source_address.is_none_or(|source| source.is_ipv4() == address.is_ipv4()),
        "--uplink and --uplink-source have different IP versions"
    );
    let source = source_address.map(|source| format!(" from --uplink-source {source}"));
    DatagramSender::open(address, source_address, interface).with_context(|| {
        format!(
            "cannot open --uplink {address}{}",
            source.unwrap_or_default()
        )
    })
}
