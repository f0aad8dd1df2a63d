//! A bus and station processes on a private loopback address.

use std::fs::{self, File};
use std::net::{SocketAddr, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use lectern_bus::{Bus, BusConfig, Delivery, StationAddress};
use lectern_console::api::StateResponse;
use lectern_harness::{Priority, Scheduling};
use lectern_rtp::{OUTPUT_PORT_COUNT, get_port_offset};
use lectern_station::ProblemKind;
use lectern_trace::scenario::ChannelSettings;
use lectern_types::{GrantId, MediaKind, Slot};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::media::RtpProbe;
use crate::support::stalls::start_stall_monitor;
use crate::support::{
    ChildProcess, CoreReservation, HttpClient, PortAllocator, create_command, reserve_cores,
    spawn_process, wait_until,
};

/// Time limit for a step whose duration is not under test.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// The promised time until a station outputs every source.
pub const JOIN_LIMIT: Duration = Duration::from_secs(3);
/// Sent with every API request, and required by the consoles that are not on loopback.
pub const TOKEN: &str = "token-of-the-station-tests";
const MAX_STATION_COUNT: usize = 6;

pub struct TestNetwork {
    pub bus: Bus,
    pub addresses: Vec<StationAddress>,
    /// The address for the one station of a test that has an RTP output.
    pub rtp_output: SocketAddr,
    ports: PortAllocator,
    directory: TempDir,
    _cores: CoreReservation,
}

impl TestNetwork {
    pub fn start(channel: impl Into<ChannelSettings>, core_count: usize) -> Self {
        let cores = reserve_cores(core_count);
        start_stall_monitor();
        let mut ports = PortAllocator::default();
        let mut allocate_address = || ports.allocate_ports(1).unwrap();
        let addresses: Vec<_> = (0..MAX_STATION_COUNT)
            .map(|_| StationAddress {
                downlink: allocate_address(),
                uplink_source: allocate_address(),
            })
            .collect();
        let config = BusConfig {
            channel: channel.into(),
            seed: 1,
            uplink: ports.allocate_ports(4).unwrap(),
            stations: addresses.clone(),
            delivery: Delivery::Datagrams,
            log_file: None,
        };
        let directory = TempDir::new().unwrap();
        run_to_success(create_command("keygen").arg(directory.path().join("network.key")));
        Self {
            rtp_output: allocate_output_ports(config.uplink),
            bus: Scheduling::default()
                .run_function(Priority::Instrument, || Bus::start(config))
                .unwrap(),
            addresses,
            ports,
            directory,
            _cores: cores,
        }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn allocate_address(&mut self) -> SocketAddr {
        self.ports.allocate_ports(2).unwrap()
    }

    /// Returns the four non-blocking sockets of an uplink that the bus does not repeat.
    pub fn bind_uplink_sockets(&mut self) -> [UdpSocket; 4] {
        let address = self.ports.allocate_ports(4).unwrap();
        [0, 1, 2, 3].map(|offset| {
            let socket = UdpSocket::bind((address.ip(), address.port() + offset)).unwrap();
            socket.set_nonblocking(true).unwrap();
            socket
        })
    }

    /// Returns a command that runs in the test's directory.
    pub fn create_command(&self, command_line: &str) -> Command {
        let mut command = parse_command(command_line);
        command.current_dir(&self.directory);
        command
    }

    /// Returns the command for station `index`, whose addresses are in `station-INDEX.toml`.
    pub fn create_station_command(&mut self, index: usize, options: &str) -> (Command, SocketAddr) {
        let has_pictures = options.contains("--video-input") || options.contains("--screen-input");
        if has_pictures && !options.contains("--codec") {
            lectern_test_runner::widen_affinity(crate::support::AV1_CORE_COUNT);
        }
        let StationAddress {
            downlink,
            uplink_source,
        } = self.addresses[index];
        let (uplink, console) = (self.bus.get_uplink_address(), self.allocate_address());
        let config = format!(
            "name = 'station-{index}'\nkey_file = 'network.key'\ndownlink = '{downlink}'\n\
             uplink = '{uplink}'\nuplink_source = '{uplink_source}'\nconsole = '{console}'\n"
        );
        let config_path = self.get_path(&format!("station-{index}.toml"));
        fs::write(&config_path, config).unwrap();
        let mut command = create_command("station");
        command
            .current_dir(&self.directory)
            .arg("--config")
            .arg(config_path)
            .args(options.split_whitespace());
        (command, console)
    }

    pub fn start_station(&mut self, index: usize, options: &str) -> TestStation {
        let (command, console) = self.create_station_command(index, options);
        TestStation::start(
            command,
            console,
            &self.get_path(&format!("station-{index}.log")),
        )
    }

    /// Compiles the C `source` and returns the path of the library, for `LD_PRELOAD`.
    pub fn build_shim(&self, source: &str) -> PathBuf {
        fs::write(self.get_path("shim.c"), source).unwrap();
        run_to_success(&mut self.create_command("cc -shared -fPIC -o shim.so shim.c"));
        self.get_path("shim.so")
    }

    pub fn start_receiver(&mut self, index: usize) -> TestStation {
        self.start_station(index, &format!("--rtp-output {}", self.rtp_output))
    }

    pub fn start_probe(&self, slot: Slot, kind: MediaKind) -> RtpProbe {
        let port = self.rtp_output.port() + get_port_offset(slot, kind);
        RtpProbe::start((self.rtp_output.ip(), port).into(), kind)
    }
}

/// Players bind the wildcard address, so a private IP address does not make their ports private.
pub fn allocate_output_ports(address: SocketAddr) -> SocketAddr {
    // An abstract socket locks a range among all processes, until this one exits.
    let lock_range = |&first_port: &u16| {
        let name = unix::SocketAddr::from_abstract_name(format!("lectern-test-ports-{first_port}"));
        UnixDatagram::bind_addr(&name.unwrap())
            .map(std::mem::forget)
            .is_ok()
    };
    let first_port = (22_000..32_700).step_by(32).find(lock_range).unwrap();
    PortAllocator::new((address.ip(), first_port).into())
        .allocate_ports(OUTPUT_PORT_COUNT)
        .unwrap()
}

/// Splits `command_line` at white space.
pub fn parse_command(command_line: &str) -> Command {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).stdin(Stdio::null());
    command
}

/// Runs `command` and returns its standard output.
#[track_caller]
pub fn run_to_success(command: &mut Command) -> String {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

fn add_token(path: &str) -> String {
    format!("{path}?token={TOKEN}")
}

pub struct TestStation {
    pub process: ChildProcess,
    pub client: HttpClient,
    log_path: PathBuf,
}

impl TestStation {
    pub fn start(mut command: Command, console: SocketAddr, log_path: &Path) -> Self {
        command
            .stdout(Stdio::null())
            .stderr(File::create(log_path).unwrap());
        Self::connect(spawn_process(&mut command), console, log_path)
    }

    /// Waits until `process` answers at `console`.
    pub fn connect(process: ChildProcess, console: SocketAddr, log_path: &Path) -> Self {
        let mut station = Self {
            process,
            client: HttpClient::new(console),
            log_path: log_path.to_owned(),
        };
        wait_until("the console answers", TIMEOUT, || {
            assert_eq!(station.process.poll_exit_status(), None);
            station.client.get_text(&add_token("/api/state")).ok()
        });
        station
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    /// Waits until the log contains `text`.
    #[track_caller]
    pub fn wait_for_log(&self, text: &str) {
        wait_until(&format!("{text:?} is logged"), TIMEOUT, || {
            self.read_log().find(text)
        });
    }

    pub fn get_state(&self) -> StateResponse {
        self.client.get_json(&add_token("/api/state")).unwrap()
    }

    pub fn send_command(&self, method: &str, path: &str, body: Value) {
        let response = self
            .client
            .send_request(method, &add_token(path), Some(&body))
            .unwrap();
        assert!(response.is_success(), "{method} {path}: {response:?}");
    }

    /// Returns the grant that this station attributes to the holder `name`.
    pub fn find_grant(&self, name: &str) -> Option<GrantId> {
        let slot = self
            .get_state()
            .slots
            .into_iter()
            .find(|slot| slot.holder.as_deref() == Some(name))?;
        Some(slot.grant?.0)
    }

    /// Requests the floor for every configured input and waits for the grant.
    pub fn acquire_floor(&self) -> GrantId {
        self.send_command("POST", "/api/floor", json!({}));
        let name = self.get_state().name;
        wait_until("the floor is granted", TIMEOUT, || self.find_grant(&name))
    }

    pub fn find_problem(&self, kind: ProblemKind) -> Option<String> {
        let problem = self
            .get_state()
            .problems
            .into_iter()
            .find(|problem| problem.kind == kind);
        problem.map(|problem| problem.message)
    }

    /// Waits until the API, the metrics and the log name a problem, and returns its message.
    #[track_caller]
    pub fn wait_for_problem(&self, kind: ProblemKind) -> String {
        let message = wait_until(&format!("{kind} is reported"), TIMEOUT, || {
            self.find_problem(kind)
        });
        let metrics = self.client.get_text(&add_token("/metrics")).unwrap();
        assert!(
            metrics.contains(&format!("lectern_problem{{kind=\"{kind}\"}} 1\n")),
            "{metrics}"
        );
        self.wait_for_log(&message);
        message
    }
}

impl Drop for TestStation {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}:\n{}", self.log_path.display(), self.read_log());
        }
    }
}
