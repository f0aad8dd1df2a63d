//! A node between the hub and a group of relays, which divides the hub's outgoing traffic.

use std::io;
use std::net::SocketAddr;

use lectern_trace::{StationIndex, read_observer_clock};

use super::server::Server;
use super::upstream::{RelayConfig, Upstream, query_hub};
use crate::periodic::{PeriodicThread, STEP_INTERVAL};

/// A running repeater, which its relays cannot tell from the hub. Dropping it stops it.
pub struct Repeater {
    address: SocketAddr,
    _thread: PeriodicThread,
}

impl Repeater {
    /// Joins the hub for `station_count` stations, and accepts their relays on `listen`.
    pub fn start(
        listen: SocketAddr,
        config: RelayConfig,
        station_count: usize,
    ) -> io::Result<Self> {
        let stations = config.first_station as StationIndex
            ..(config.first_station + station_count) as StationIndex;
        let mut server = Server::bind(listen, query_hub(&config)?, stations.clone())?;
        let mut upstream = Upstream::join_hub(&config, stations)?;
        let (address, mut is_connected) = (server.get_address()?, true);
        let run_step = move || {
            if is_connected && let Err(error) = forward_messages(&mut server, &mut upstream) {
                tracing::error!("{error}");
                is_connected = false;
            }
        };
        Ok(Self {
            address,
            _thread: PeriodicThread::spawn("bus-repeater", STEP_INTERVAL, run_step)?,
        })
    }

    /// Returns the address on which the repeater listens.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

fn forward_messages(server: &mut Server, upstream: &mut Upstream) -> io::Result<()> {
    let now = read_observer_clock();
    upstream.receive_datagrams()?;
    for message in server.receive_messages(now) {
        upstream.connection.sender.write_message(&message);
    }
    upstream.send_datagrams();
    while let Some(message) = upstream.connection.receiver.read_message() {
        server.publish_message(message);
    }
    server.hub_clock = upstream.get_hub_clock();
    server.send_messages(now);
    Ok(())
}
