//! A bus with stations that are plain sockets.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use lectern_bus::{Bus, BusConfig, Delivery, RelayConfig, StationAddress};
use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{BusRecord, Impairment, LogSource, PacketRecord};
use lectern_wire::bundle::split_datagram;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);
const PACKET_BYTES: usize = 1452;

pub fn get_any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_done() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub struct Host {
    pub bus: Bus,
    sockets: Vec<UdpSocket>,
    directory: TempDir,
}

/// The records of a bus log, by type.
#[derive(Default)]
pub struct Log {
    /// Sorted by their labels.
    pub packets: Vec<PacketRecord>,
    pub impairments: Vec<Impairment>,
    pub loss_rates: Vec<(u32, f64)>,
    pub delivery_count: u64,
}

impl Host {
    /// Starts a bus or a relay with two stations.
    pub fn start(
        channel: ChannelSettings,
        delivery: Delivery,
        relay: Option<RelayConfig>,
    ) -> std::io::Result<Self> {
        let sockets = vec![
            UdpSocket::bind(get_any_port())?,
            UdpSocket::bind(get_any_port())?,
        ];
        let directory = tempfile::tempdir()?;
        let addresses = sockets.iter().map(|socket| socket.local_addr().unwrap());
        let config = BusConfig {
            channel,
            seed: 1,
            uplink: get_any_port(),
            stations: addresses
                .map(|downlink| StationAddress {
                    downlink,
                    uplink_source: downlink,
                })
                .collect(),
            delivery,
            log_file: Some(directory.path().join("bus.trace")),
        };
        let bus = match relay {
            Some(relay) => Bus::start_relay(config, relay)?,
            None => Bus::start(config)?,
        };
        Ok(Self {
            bus,
            sockets,
            directory,
        })
    }

    /// Sends one packet of the largest size per label, filled with that label.
    pub fn send_packets(
        &self,
        socket_index: usize,
        slot: u16,
        labels: impl IntoIterator<Item = u8>,
    ) {
        let uplink = self.bus.get_uplink_address();
        for label in labels {
            self.sockets[socket_index]
                .send_to(&[label; PACKET_BYTES], (uplink.ip(), uplink.port() + slot))
                .unwrap();
        }
    }

    /// Returns the labels of the packets received, up to and including `last_label`.
    pub fn receive_until(&self, socket_index: usize, last_label: u8) -> Vec<u8> {
        let (socket, mut buffer, mut labels) =
            (&self.sockets[socket_index], vec![0; 1 << 16], Vec::new());
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        while !labels.contains(&last_label) {
            let length = socket.recv(&mut buffer).unwrap();
            for packet in split_datagram(&mut buffer[..length]) {
                assert_eq!(*packet, [packet[0]; PACKET_BYTES]);
                labels.push(packet[0]);
            }
        }
        labels
    }

    pub fn stop_and_read_log(self) -> Log {
        self.bus.stop().unwrap();
        let mut log = Log::default();
        for record in LogSource::File(self.directory.path().join("bus.trace"))
            .read_records()
            .unwrap()
        {
            match record.unwrap() {
                BusRecord::Packet(packet) => log.packets.push(packet),
                BusRecord::Impairment(impairment) => log.impairments.push(impairment),
                BusRecord::LossRate {
                    station, percent, ..
                } => log.loss_rates.push((station, percent)),
                BusRecord::Health(health) => {
                    log.delivery_count += health
                        .lateness_counts
                        .iter()
                        .map(|(_, count)| count)
                        .sum::<u64>()
                }
            }
        }
        log.packets.sort_by_key(|packet| packet.bytes[0]);
        log
    }
}
