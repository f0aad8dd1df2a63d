//! The configuration of the emulator.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use lectern_trace::scenario::ChannelSettings;

/// Bundles per second and core that leave most of the host to the stations.
const BUNDLE_RATE_PER_CORE: f64 = 6000.0;
const MIN_TICK: Duration = Duration::from_millis(1);
/// The longest tick that keeps the 99th percentile of lateness under 5 ms.
const MAX_TICK: Duration = Duration::from_millis(3);

/// The parameters of a [`Bus`](super::Bus).
#[derive(Clone, Debug)]
pub struct BusConfig {
    /// The capacity, delay and weather.
    pub channel: ChannelSettings,
    /// Determines losses and fades.
    pub seed: u64,
    /// Slot `s` is received on this port plus `s`. Port 0 selects four free consecutive ports.
    pub uplink: SocketAddr,
    /// The stations, by index.
    pub stations: Vec<StationAddress>,
    /// How packets are sent to the stations.
    pub delivery: Delivery,
    /// Where to write the bus log. An existing file is an error.
    pub log_file: Option<PathBuf>,
}

/// The socket addresses of one station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StationAddress {
    /// Where the station receives: a unicast address or a multicast group.
    pub downlink: SocketAddr,
    /// The source address of the station's uplink packets.
    pub uplink_source: SocketAddr,
}

/// How packets are sent to the stations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// One datagram per packet, at its delivery time.
    Datagrams,
    /// One bundle per station and tick, with the packets that became due.
    Bundles {
        /// The shortest time between two bundles to one station.
        tick: Duration,
    },
    /// Like `Datagrams`, to downlinks that are IPv4 multicast groups.
    Multicast {
        /// The address of the local interface that leads to each station, by index. Stations that
        /// share a group and port need separate interfaces to have separate losses.
        interfaces: Vec<Ipv4Addr>,
    },
}

impl Delivery {
    /// Returns bundles with the shortest tick that this host can afford for `station_count` stations.
    pub fn for_station_count(station_count: usize) -> Self {
        let bundle_rate = BUNDLE_RATE_PER_CORE * get_core_count() as f64;
        let tick = Duration::from_secs_f64(station_count as f64 / bundle_rate);
        Self::Bundles {
            tick: tick.clamp(MIN_TICK, MAX_TICK),
        }
    }
}

pub(super) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
