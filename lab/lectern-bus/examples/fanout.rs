//! Measures the bus with four full slots and receivers that only read their sockets.
//!
//! Usage: `cargo run --release -p lectern-bus --example fanout -- STATION_COUNT TICK_MICROS`.
//! A tick of 0 sends plain datagrams.

use std::error::Error;
use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use lectern_bus::{Bus, BusConfig, Delivery, StationAddress};

const DURATION: Duration = Duration::from_secs(5);
/// One packet of this size per [`PACKET_INTERVAL`] fills 99.6% of a slot.
const PACKET_BYTES: usize = 968;
const PACKET_INTERVAL: Duration = Duration::from_micros(1600);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<u64> = std::env::args()
        .skip(1)
        .map(|text| text.parse())
        .collect::<Result<_, _>>()?;
    let [station_count, tick_micros] = arguments[..] else {
        return Err("expected STATION_COUNT and TICK_MICROS".into());
    };
    let tick = Duration::from_micros(tick_micros);
    let bus = Bus::start(BusConfig {
        channel: Default::default(),
        seed: 1,
        uplink: "127.0.0.1:0".parse()?,
        stations: (0..station_count)
            .map(|_| start_receiver())
            .collect::<Result<_, _>>()?,
        delivery: if tick.is_zero() {
            Delivery::Datagrams
        } else {
            Delivery::Bundles { tick }
        },
        log_file: None,
    })?;
    let (sender, uplink, start_time) = (
        UdpSocket::bind("127.0.0.1:0")?,
        bus.get_uplink_address(),
        Instant::now(),
    );
    let mut send_time = Duration::ZERO;
    while send_time < DURATION {
        thread::sleep(send_time.saturating_sub(start_time.elapsed()));
        for port in (uplink.port()..).take(4) {
            sender.send_to(&[0; PACKET_BYTES], (uplink.ip(), port))?;
        }
        send_time += PACKET_INTERVAL;
    }
    println!("{}", bus.stop()?);
    Ok(())
}

fn start_receiver() -> std::io::Result<StationAddress> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let (downlink, mut buffer) = (socket.local_addr()?, vec![0; 1 << 16]);
    thread::spawn(move || while socket.recv(&mut buffer).is_ok() {});
    Ok(StationAddress {
        downlink,
        uplink_source: downlink,
    })
}
