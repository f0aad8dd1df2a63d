//! The downlink and uplink sockets, which are opened again when their interface is replaced.

use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow, ensure};
use lectern_net::{Interface, ReceiveAddress, ReceiveOptions, is_routed_to_loopback};
use lectern_proto::{CheckpointStore, Station};
use lectern_types::limits::{DEFAULT_RECEIVE_BUFFER_BYTES, SLOT_COUNT};
use lectern_types::{LocalTime, Slot};
use lectern_wire::Header;
use lectern_wire::bundle::split_datagram;

use crate::StationOptions;
use crate::clock::Clock;
use crate::config::require_option;
use crate::net::{DatagramReceiver, DatagramSender, IpHeader, SendOptions};

pub(crate) struct Link {
    downlink_address: ReceiveAddress,
    pub downlink: DatagramReceiver,
    pub uplink: Option<DatagramSender>,
    /// Downlink datagrams that were dropped because their arrival time is unknown.
    pub discarded_datagram_count: u64,
    pub last_arrival_time: LocalTime,
    pub last_send_time: Option<LocalTime>,
}

impl Link {
    pub fn open(options: &StationOptions, now: LocalTime) -> Result<Self> {
        let interface = (options
            .interface
            .as_deref()
            .map(Interface::find)
            .transpose())
        .map_err(|error| anyhow!("--interface {error}"))
        .map_err(|error| options.locate_error(&["interface"], error))?;
        let downlink_address = require_option(&options.downlink, "downlink")?;
        let downlink = open_downlink(downlink_address, options, interface.clone())
            .map_err(|error| options.locate_error(&["downlink"], error))?;
        let uplink = options
            .uplink
            .map(|address| open_uplink(address, downlink_address.destination, options, interface))
            .transpose()
            .map_err(|error| options.locate_error(&["uplink", "uplink_source"], error))?;
        Ok(Self {
            downlink_address: downlink_address.clone(),
            downlink,
            uplink,
            discarded_datagram_count: 0,
            last_arrival_time: now,
            last_send_time: None,
        })
    }

    pub fn describe_downlink(&self) -> String {
        let address = &self.downlink_address;
        let mut description = match self.downlink.get_interface() {
            Some(interface) => format!("{address} on interface {interface}"),
            None if address.destination.ip().is_multicast() => {
                format!("{address} on the default route's interface (set --interface)")
            }
            None => address.to_string(),
        };
        if address.is_source_missing() {
            description += &format!(" (a router forwards this group only to SOURCE@{address})");
        }
        description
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
            if arrival.follows_overflow {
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

    /// Follows the changes of the interface and the routes, and sets `has_new_socket` if that
    /// replaces the downlink's socket.
    pub fn restore_sockets(&mut self, has_new_socket: &mut bool) -> Result<()> {
        let uplink_result = (self.uplink.as_mut()).map_or(Ok(()), DatagramSender::restore_socket);
        *has_new_socket |= (self.downlink.restore_socket())
            .with_context(|| format!("cannot receive on --downlink {}", self.downlink_address))?;
        uplink_result.context("cannot open --uplink")
    }
}

/// Returns whether a slot of `uplink` has the address that the socket of `downlink` receives.
/// The kernel could then deliver this station's packets itself, and they would count as echoes.
fn is_sent_to_downlink(uplink: SocketAddr, downlink: SocketAddr) -> bool {
    let [uplink_ip, downlink_ip] = [uplink, downlink].map(|address| address.ip().to_canonical());
    let is_local = !uplink_ip.is_multicast()
        && (downlink_ip.is_unspecified() && is_routed_to_loopback(uplink_ip)
            || uplink_ip.is_unspecified() && downlink_ip.is_loopback());
    usize::from(downlink.port().wrapping_sub(uplink.port())) < SLOT_COUNT
        && (uplink_ip == downlink_ip || is_local)
}

fn open_downlink(
    address: &ReceiveAddress,
    options: &StationOptions,
    interface: Option<Interface>,
) -> Result<DatagramReceiver> {
    let buffer_bytes = options
        .receive_buffer_bytes
        .unwrap_or(DEFAULT_RECEIVE_BUFFER_BYTES);
    let hint = match interface {
        None if address.destination.ip().is_multicast() => " (check --interface)",
        _ => "",
    };
    DatagramReceiver::open(ReceiveOptions {
        interface,
        // Replay protection discards duplicates, and the modem may not be where the route leads.
        keeps_previous_routes: true,
        excludes_loopback: (options.uplink)
            .is_some_and(|uplink| is_sent_to_downlink(uplink, address.destination)),
        ..ReceiveOptions::new(address.clone(), buffer_bytes as usize)
    })
    .with_context(|| format!("cannot receive on --downlink {address}{hint}"))
}

fn open_uplink(
    address: SocketAddr,
    downlink: SocketAddr,
    options: &StationOptions,
    interface: Option<Interface>,
) -> Result<DatagramSender> {
    let source_address = options.uplink_source;
    ensure!(
        source_address.is_none_or(|source| source.is_ipv4() == address.is_ipv4()),
        "--uplink and --uplink-source have different IP versions"
    );
    let is_downlink_address = is_sent_to_downlink(address, downlink);
    ensure!(
        !is_downlink_address || address.ip().is_multicast(),
        "the {SLOT_COUNT} ports from --uplink {address} include this station's own --downlink \
         {downlink}; --uplink must be the modem's address"
    );
    let source = source_address.map(|source| format!(" from --uplink-source {source}"));
    DatagramSender::open(SendOptions {
        source_address,
        interface,
        // Otherwise the loop stays on, for a modem that is a program on this host.
        has_multicast_loop: !is_downlink_address,
        ..SendOptions::new(address, IpHeader::for_uplink(options))
    })
    .with_context(|| {
        format!(
            "cannot open --uplink {address}{}",
            source.unwrap_or_default()
        )
    })
}
