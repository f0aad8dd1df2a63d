//! `lectern bus` and `lectern relay` as an operator runs them.

mod support;

use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, UdpSocket};
use std::process::{Child, Stdio};
use std::time::Duration;

use lectern_trace::scenario::{ChannelSettings, Profile, RainOutages};
use lectern_trace::{BusRecord, DeliveryOutcome, ImpairmentKind, LogSource};
use support::{PortAllocator, create_command, wait_until};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(30);

/// A command that runs in its own directory, with its input and output captured.
struct Session {
    process: Child,
    directory: TempDir,
}

impl Session {
    fn start(subcommand: &str, arguments: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let output = File::create(directory.path().join("output.txt")).unwrap();
        let mut command = create_command(subcommand);
        command
            .args(arguments.split(' '))
            .current_dir(&directory)
            .stdin(Stdio::piped());
        let process = command
            .stderr(output.try_clone().unwrap())
            .stdout(output)
            .spawn()
            .unwrap();
        Self { process, directory }
    }

    /// Returns the rest of the first line of output that starts with `prefix`.
    fn wait_for_line(&self, prefix: &str) -> String {
        wait_until(prefix, TIMEOUT, || {
            let text = fs::read_to_string(self.directory.path().join("output.txt")).unwrap();
            text.split_inclusive('\n')
                .find_map(|line| Some(line.strip_prefix(prefix)?.strip_suffix('\n')?.to_owned()))
        })
    }

    fn get_uplink_address(&self) -> SocketAddr {
        self.wait_for_line("Uplink: ").parse().unwrap()
    }

    fn execute_command(&mut self, line: &str, expected_prefix: &str) {
        writeln!(self.process.stdin.as_mut().unwrap(), "{line}").unwrap();
        self.wait_for_line(expected_prefix);
    }

    fn assert_clean_exit(&mut self) {
        // SAFETY: `kill` has no memory preconditions, and the child has not been reaped.
        unsafe { libc::kill(self.process.id() as i32, libc::SIGTERM) };
        assert!(wait_until("exit", TIMEOUT, || self.process.try_wait().unwrap()).success());
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

struct StationSockets {
    address: SocketAddr,
    downlink: UdpSocket,
    uplink: UdpSocket,
}

impl StationSockets {
    fn bind() -> Self {
        let address = PortAllocator::default().allocate_ports(1).unwrap();
        let downlink = UdpSocket::bind(address).unwrap();
        downlink.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self {
            address,
            downlink,
            uplink: UdpSocket::bind((address.ip(), address.port() + 1000)).unwrap(),
        }
    }

    fn receive_datagram(&self) -> Vec<u8> {
        let mut buffer = [0; 100];
        let length = self.downlink.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }
}

#[test]
fn bus_repeats_datagrams_executes_commands_and_completes_its_log() {
    let (first, second) = (StationSockets::bind(), StationSockets::bind());
    let arguments = format!(
        "--uplink 127.0.0.1:0 --downlink {} --downlink {} --profile clear --channel collision=capture --trace-file bus.trace",
        first.address, second.address
    );
    let mut bus = Session::start("bus", &arguments);
    bus.execute_command("cut 2 1", "error: index 2");
    bus.execute_command("loss 0 1 101", "error: PERCENT");
    bus.execute_command("cut 0 600 up\r", "cut applied to stations 0");
    first
        .uplink
        .send_to(b"cut", bus.get_uplink_address())
        .unwrap();
    second
        .uplink
        .send_to(b"opaque", bus.get_uplink_address())
        .unwrap();
    assert_eq!(
        [first.receive_datagram(), second.receive_datagram()],
        [b"opaque"; 2]
    );
    bus.execute_command("stats", "1 broadcast, 0 collided");
    bus.assert_clean_exit();

    let log = LogSource::File(bus.directory.path().join("bus.trace"));
    let packets = log
        .read_records()
        .unwrap()
        .filter_map(|record| match record.unwrap() {
            BusRecord::Packet(packet) => Some((packet.sender, packet.outcome)),
            _ => None,
        });
    assert_eq!(
        Vec::from_iter(packets),
        [
            (Some(0), DeliveryOutcome::UplinkCut),
            (Some(1), DeliveryOutcome::Broadcast)
        ]
    );
}

#[test]
fn bus_applies_the_outages_of_a_monsoon_storm() {
    let station = StationSockets::bind();
    let settings = ChannelSettings {
        is_back_to_back: true,
        ..Profile::Monsoon.into()
    };
    let find_first_outage = |seed| RainOutages::new(&settings, seed, 1).next().unwrap();
    let seed = (1..)
        .find(|&seed| find_first_outage(seed).start.is_zero())
        .unwrap();
    let arguments = format!(
        "--uplink 127.0.0.1:0 --downlink {} --profile monsoon --channel is_back_to_back=true --seed {seed} --trace-file bus.trace",
        station.address
    );
    let mut bus = Session::start("bus", &arguments);
    let log = LogSource::File(bus.directory.path().join("bus.trace"));
    bus.get_uplink_address();
    let expected_length = find_first_outage(seed).duration.as_micros() as i64;
    for kind in [ImpairmentKind::DownlinkFade, ImpairmentKind::UplinkFade] {
        wait_until("the outage", TIMEOUT, || {
            log.read_records().unwrap().flatten().find(|record| {
                matches!(record, BusRecord::Impairment(fade) if (fade.kind, fade.end - fade.start) == (kind, expected_length))
            })
        });
    }
    bus.assert_clean_exit();
}

#[test]
fn relays_exchange_datagrams_through_the_hub() {
    let mut hub = Session::start(
        "bus",
        "--listen 127.0.0.1:0 --station-count 2 --profile clear --channel delay_ms=3000",
    );
    let hub_address = hub.wait_for_line("Hub: ");
    let stations = [StationSockets::bind(), StationSockets::bind()];
    let relays = [0, 1].map(|index| {
        let downlink = stations[index].address;
        Session::start("relay", &format!("--hub {hub_address} --first-station {index} --uplink 127.0.0.1:0 --downlink {downlink}"))
    });
    let uplinks = relays.each_ref().map(Session::get_uplink_address);
    stations[1].uplink.send_to(b"opaque", uplinks[1]).unwrap();
    for (station, mut relay) in stations.iter().zip(relays) {
        assert_eq!(station.receive_datagram(), b"opaque");
        relay.assert_clean_exit();
    }
    hub.assert_clean_exit();
}

#[test]
fn bad_input_exits_with_status_2_and_names_the_cause() {
    let (station, directory) = (StationSockets::bind(), tempfile::tempdir().unwrap());
    let existing_file = directory.path().join("existing");
    fs::write(&existing_file, "original").unwrap();
    for (subcommand, arguments, expected) in [
        ("bus", "--channel delay=1", "--channel delay=1"),
        (
            "bus",
            "--channel loss_percent=101",
            "--channel loss_percent=101",
        ),
        ("bus", "--channel delay_ms", "KEY=VALUE"),
        ("bus", "--channel power_uptime_s=60", "lectern run"),
        (
            "bus",
            "--downlink 127.0.0.1:65535 --station-count 2",
            "exceeds 65535",
        ),
        ("bus", "--interface 127.0.0.1", "multicast"),
        (
            "bus",
            "--uplink 127.0.0.1:0 --trace-file existing",
            "cannot create existing",
        ),
        (
            "bus",
            &format!("--uplink {}", station.address),
            "cannot bind",
        ),
        (
            "bus",
            "--listen 127.0.0.1:0 --station-count 1 --channel delay_ms=10",
            "delay_ms",
        ),
        (
            "relay",
            &format!("--hub {} --timeout-s 1", station.address),
            "did not respond",
        ),
    ] {
        let output = create_command(subcommand)
            .args(arguments.split(' '))
            .current_dir(&directory)
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{arguments}: {message}");
        assert!(message.contains(expected), "{arguments}: {message}");
    }
    assert_eq!(fs::read(existing_file).unwrap(), b"original");
}
