//! The downlink and uplink sockets, which are opened again when their interface is replaced.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lectern_proto::{CheckpointStore, Station};
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;
use lectern_types::{LocalTime, Slot};
use lectern_wire::Header;
use lectern_wire::bundle::split_datagram;

use crate::StationOptions;
use crate::clock::Clock;
use crate::config::require_option;
use crate::net::{DatagramReceiver, DatagramSender, Interface, IpHeader};

/// A multicast group is joined again after this long without a datagram.
const REJOIN_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Link {
    options: StationOptions,
    interface: Option<Interface>,
    pub downlink: DatagramReceiver,
    pub uplink: Option<DatagramSender>,
    /// Whether `downlink` was replaced since this was last cleared.
    pub has_new_downlink: bool,
    /// Downlink datagrams that were dropped because their arrival time is unknown.
    pub discarded_datagram_count: u64,
    /// The drop count that came with the newest downlink datagram.
    socket_drop_count: u32,
    pub last_arrival_time: LocalTime,
    pub last_send_time: Option<LocalTime>,
}

impl Link {
    pub fn open(options: &StationOptions, now: LocalTime) -> Result<Self> {
        let interface = options
            .interface
            .as_deref()
            .map(Interface::find)
            .transpose()
            .map_err(|error| options.locate_error(&["interface"], error))?;
        let downlink = open_downlink(options, interface.as_ref())
            .map_err(|error| options.locate_error(&["downlink"], error))?;
        let uplink = options
            .uplink
            .map(|address| open_uplink(address, options, interface.as_ref()))
            .transpose()
            .map_err(|error| options.locate_error(&["uplink", "uplink_source"], error))?;
        Ok(Self {
            options: options.clone(),
            interface,
            downlink,
            uplink,
            has_new_downlink: false,
            discarded_datagram_count: 0,
            socket_drop_count: 0,
            last_arrival_time: now,
            last_send_time: None,
        })
    }

    pub fn describe_downlink(&self) -> Result<String> {
        let address = require_option(&self.options.downlink, "downlink")?;
        Ok(match &self.interface {
            Some(interface) => format!("{address} on interface {}", interface.description),
            None if address.ip().is_multicast() => {
                format!("{address} on the default route's interface (set --interface)")
            }
            None => address.to_string(),
        })
    }

    /// Passes the queued packets to `station`, and the slot and arrival time of each media packet to
    /// `record_media_arrival`. Returns the time at which the last datagram was handled.
    pub fn receive_packets(
        &mut self,
        clock: Clock,
        station: &mut Station,
        mut record_media_arrival: impl FnMut(Slot, LocalTime),
    ) -> Option<LocalTime> {
        let mut last_read_time = None;
        let previous_discard_count = self.discarded_datagram_count;
        self.downlink.read_arrivals(|arrival, datagram| {
            let now = *last_read_time.insert(clock.to_local_time(arrival.read_time));
            let arrival_time = clock.to_local_time(arrival.time);
            self.last_arrival_time = arrival_time;
            // A guess would corrupt the mapping of the sender's clock, or revive stale media.
            if arrival.is_time_unknown() {
                self.discarded_datagram_count += 1;
                return station.record_local_drop();
            }
            if arrival.socket_drop_count != self.socket_drop_count {
                self.socket_drop_count = arrival.socket_drop_count;
                station.record_local_drop();
            }
            for packet in split_datagram(datagram) {
                if let Ok(header) = Header::parse(packet)
                    && !header.kind.is_control()
                {
                    record_media_arrival(header.grant.slot, arrival_time);
                }
                station.handle_datagram(now, arrival_time, packet);
            }
        });
        if let count @ 1.. = self.discarded_datagram_count - previous_discard_count {
            tracing::warn!(
                "dropped {count} queued datagram(s) of unknown age: the wall clock stepped"
            );
        }
        last_read_time
    }

    /// Sends the due packets of `station`, and returns whether there were any.
    pub fn send_packets(
        &mut self,
        clock: Clock,
        station: &mut Station,
        checkpoint_store: &mut impl CheckpointStore,
    ) -> bool {
        let Some(uplink) = &mut self.uplink else {
            return false;
        };
        // The lease is checked against a fresh clock reading for every packet.
        let mut now = clock.read_time();
        let previous_send_time = self.last_send_time;
        while let Some(transmit) = station.poll_transmit(now) {
            station.update_checkpoint(now, checkpoint_store);
            uplink.send_datagram(u8::from(transmit.slot).into(), &transmit.datagram);
            now = clock.read_time();
            self.last_send_time = Some(now);
        }
        self.last_send_time != previous_send_time
    }

    /// Restores the link if its interface was removed and created again, which ends a socket's
    /// device binding and group membership. `silence` is the time since the last datagram.
    pub fn restore_sockets(&mut self, silence: Duration) -> Result<()> {
        let options = &self.options;
        let downlink_ip = require_option(&options.downlink, "downlink")?.ip();
        if self.interface.is_none() && downlink_ip.is_multicast() && silence > REJOIN_TIMEOUT {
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
            .map(|address| open_uplink(address, options, Some(&interface)))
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

fn open_downlink(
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

fn open_uplink(
    address: SocketAddr,
    options: &StationOptions,
    interface: Option<&Interface>,
) -> Result<DatagramSender> {
    let source_address = options.uplink_source;
    ensure!(
        source_address.is_none_or(|source| source.is_ipv4() == address.is_ipv4()),
        "--uplink and --uplink-source have different IP versions"
    );
    let source = source_address.map(|source| format!(" from --uplink-source {source}"));
    DatagramSender::open(
        address,
        source_address,
        interface,
        IpHeader::for_uplink(options),
    )
    .with_context(|| {
        format!(
            "cannot open --uplink {address}{}",
            source.unwrap_or_default()
        )
    })
}
