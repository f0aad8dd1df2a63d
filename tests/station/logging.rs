//! A standard output and a log that fail or block.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, Write};
use std::net::UdpSocket;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;

use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::support::{ChildProcess, Signal, create_command, spawn_process, wait_until};

/// Covers a release of the floor and the flush timeouts of both streams.
const EXIT_LIMIT: Duration = Duration::from_secs(4);
/// More than the log's queue holds.
const OVERFLOW_LINE_COUNT: usize = 2000;

/// Returns a full device, a closed pipe and a full pipe, and the reader that keeps the last open.
fn open_unwritable_streams() -> ([OwnedFd; 3], PipeReader) {
    let (reader, mut full_pipe) = io::pipe().unwrap();
    // SAFETY: The descriptor is open, and the request takes no argument.
    let capacity = unsafe { libc::fcntl(full_pipe.as_raw_fd(), libc::F_GETPIPE_SZ) };
    full_pipe.write_all(&vec![0; capacity as usize]).unwrap();
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let closed_pipe = io::pipe().unwrap().1;
    (
        [full_device.into(), closed_pipe.into(), full_pipe.into()],
        reader,
    )
}

fn spawn_with_output(command: &mut Command, stream: OwnedFd) -> ChildProcess {
    spawn_process(command.stdout(stream.try_clone().unwrap()).stderr(stream))
}

#[track_caller]
fn assert_prompt_exit(process: &mut ChildProcess) {
    let status = process.terminate(EXIT_LIMIT);
    assert_eq!(status.map(|status| status.code()), Some(Some(0)));
}

#[test]
fn station_holds_the_floor_and_exits_cleanly_with_an_unwritable_log() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (streams, _reader) = open_unwritable_streams();
    let mut stations = Vec::new();
    for (index, stream) in streams.into_iter().enumerate() {
        let (mut command, console) = network.create_station_command(index, "");
        let process = spawn_with_output(&mut command, stream);
        stations.push(TestStation::connect(process, console, "".as_ref()));
    }
    for station in &stations {
        wait_until("the silence is logged", TIMEOUT, || {
            station.find_problem(ProblemKind::NothingArriving)
        });
    }
    for station in &mut stations {
        let grant = station.acquire_floor();
        // Each reload logs a line.
        for _ in 0..OVERFLOW_LINE_COUNT {
            station.process.send_signal(Signal::SIGHUP);
            sleep(Duration::from_millis(1));
        }
        assert_eq!(station.find_grant(&station.get_state().name), Some(grant));
    }
    for station in &mut stations {
        assert_prompt_exit(&mut station.process);
    }
}

#[test]
fn bus_repeats_packets_and_exits_cleanly_with_an_unwritable_output() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (streams, _reader) = open_unwritable_streams();
    for stream in streams {
        let uplink = network.bind_uplink_sockets()[0].local_addr().unwrap();
        let downlink = network.allocate_address();
        let receiver = UdpSocket::bind(downlink).unwrap();
        receiver.set_nonblocking(true).unwrap();
        let sender = UdpSocket::bind((downlink.ip(), downlink.port() + 1000)).unwrap();
        let arguments = format!("--profile clear --uplink {uplink} --downlink {downlink}");
        let mut bus = spawn_with_output(create_command("bus").args(arguments.split(' ')), stream);
        wait_until("the bus repeats a packet", TIMEOUT, || {
            sender.send_to(b"packet", uplink).unwrap();
            receiver.recv(&mut [0; 16]).ok()
        });
        assert_prompt_exit(&mut bus);
    }
}

#[test]
fn error_message_follows_the_logged_lines() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let log_path = network.get_path("relay.log");
    let arguments = format!("--hub {} --timeout-s 0", network.allocate_address());
    let status = create_command("relay")
        .args(arguments.split(' '))
        .stderr(File::create(&log_path).unwrap())
        .status();
    assert_eq!(status.unwrap().code(), Some(2));
    let log = fs::read_to_string(log_path).unwrap();
    let lines: Vec<_> = log.lines().collect();
    assert!(lines[0].contains("waiting for hub"), "{log}");
    assert!(lines[1].starts_with("error: "), "{log}");
}

#[test]
fn failed_set_up_exits_with_status_2_with_an_unwritable_log() {
    let (streams, _reader) = open_unwritable_streams();
    for stream in streams {
        let mut station = spawn_with_output(&mut create_command("station"), stream);
        assert_eq!(station.wait_for_exit(EXIT_LIMIT).unwrap().code(), Some(2));
    }
}

/// Linux does not end a thread that waits for a frozen file system. Freezing one needs root.
#[test]
#[should_panic(expected = "the process outlives SIGTERM")]
fn known_issue_log_on_a_frozen_file_system_delays_the_exit() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut command = network.create_command("unshare --mount");
    command.arg(format!(
        "{}/tests/fixtures/freeze-disk",
        env!("CARGO_MANIFEST_DIR")
    ));
    let mut freezer = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut freezer_input = freezer.stdin.take().unwrap();
    let mut lines = BufReader::new(freezer.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "mounted");
    let log_path = format!("/proc/{}/cwd/disk/log", freezer.id());
    let (command, console) = network.create_station_command(0, "");
    let mut station = TestStation::start(command, console, log_path.as_ref());
    station.acquire_floor();
    writeln!(freezer_input).unwrap();
    assert_eq!(lines.next().unwrap().unwrap(), "frozen");
    // The release is logged.
    let status = station.process.terminate(EXIT_LIMIT);
    drop(freezer_input);
    assert!(freezer.wait().unwrap().success());
    assert!(status.is_some(), "the process outlives SIGTERM");
}
