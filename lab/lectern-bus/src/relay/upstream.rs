//! The connection from a relay or a repeater towards the hub.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::{Duration, Instant};

use lectern_trace::StationIndex;
use lectern_trace::scenario::ChannelSettings;

use super::clock::HubClock;
use super::connection::Connection;
use super::message::Datagram;
use crate::periodic::STEP_INTERVAL;
use crate::socket::TimestampedSocket;

/// The most steps for which a closing connection waits for acknowledgements.
const CLOSE_STEP_COUNT: usize = 100;

/// Where a relay joins the bus.
#[derive(Clone, Copy, Debug)]
pub struct RelayConfig {
    /// The address on which the hub or a repeater listens.
    pub hub: SocketAddr,
    /// The index, among the stations of all hosts, of this host's first station.
    pub first_station: usize,
    /// How long to wait for the hub's first response.
    pub timeout: Duration,
}

/// Returns the channel and the seed of the hub.
pub fn query_hub(config: &RelayConfig) -> io::Result<(ChannelSettings, u64)> {
    let mut socket = bind_socket(config.hub)?;
    wait_for_hub(config, || {
        Datagram::Query.send_to(&socket.socket, config.hub);
        let mut replies = socket.receive_datagrams().into_iter();
        Ok(
            replies.find_map(|reply| match Datagram::parse(&reply.data)? {
                Datagram::Parameters(channel, seed) => Some((channel, seed)),
                _ => None,
            }),
        )
    })
}

fn bind_socket(hub: SocketAddr) -> io::Result<TimestampedSocket> {
    let any_address: IpAddr = if hub.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = TimestampedSocket::bind((any_address, 0).into())?;
    socket.socket.connect(hub)?;
    socket.socket.set_nonblocking(true)?;
    Ok(socket)
}

fn wait_for_hub<T>(
    config: &RelayConfig,
    mut poll_result: impl FnMut() -> io::Result<Option<T>>,
) -> io::Result<T> {
    let (RelayConfig { hub, timeout, .. }, start_time) = (config, Instant::now());
    while start_time.elapsed() < *timeout {
        if let Some(result) = poll_result()? {
            return Ok(result);
        }
        std::thread::sleep(STEP_INTERVAL);
    }
    Err(io::Error::new(
        io::ErrorKind::TimedOut,
        format!("hub {hub} did not respond within {timeout:?}"),
    ))
}

pub(super) struct Upstream {
    socket: TimestampedSocket,
    pub connection: Connection,
}

impl Upstream {
    /// Returns once the hub has accepted `stations` and its clock offset is known.
    pub fn join_hub(config: &RelayConfig, stations: Range<StationIndex>) -> io::Result<Self> {
        let mut upstream = Self {
            socket: bind_socket(config.hub)?,
            connection: Connection::new(config.hub, 0),
        };
        wait_for_hub(config, || {
            upstream.receive_datagrams()?;
            match upstream.connection.last_arrival_time {
                0 => Datagram::Join(stations.clone()).send_to(&upstream.socket.socket, config.hub),
                _ => upstream.send_datagrams(),
            }
            Ok(upstream.connection.clock.get_best_sample())
        })?;
        Ok(upstream)
    }

    pub fn get_hub_clock(&self) -> HubClock {
        self.connection
            .clock
            .get_best_sample()
            .map(|sample| sample.clock)
            .unwrap_or_default()
    }

    /// An error means that the hub has refused or ended the connection.
    pub fn receive_datagrams(&mut self) -> io::Result<()> {
        for received in self.socket.receive_datagrams() {
            match Datagram::parse(&received.data) {
                Some(Datagram::Refusal(reason)) => {
                    let message = format!(
                        "hub {} refused this relay: {reason}",
                        self.connection.address
                    );
                    return Err(io::Error::new(io::ErrorKind::ConnectionRefused, message));
                }
                Some(datagram) => self
                    .connection
                    .handle_datagram(received.arrival_time, datagram),
                None => {}
            }
        }
        Ok(())
    }

    pub fn send_datagrams(&mut self) {
        self.connection.send_datagrams(&self.socket.socket);
    }

    /// Waits briefly until the hub has acknowledged every message.
    pub fn flush_messages(&mut self) {
        for _ in 0..CLOSE_STEP_COUNT {
            if self.receive_datagrams().is_err() || self.connection.sender.is_idle() {
                break;
            }
            self.send_datagrams();
            std::thread::sleep(STEP_INTERVAL);
        }
    }
}
