//! What an operator does: keys, configuration, diagnosis and shutdown.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::json;

use crate::media::read_time;
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{Signal, create_command, wait_until};

#[track_caller]
pub fn assert_refusal(network: &TestNetwork, subcommand: &str, arguments: &str, expected: &str) {
    let mut command = create_command(subcommand);
    let output = command
        .current_dir(network.get_path(""))
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(
        message.contains(expected),
        "{expected:?} is missing from {message:?}"
    );
}

pub fn run_status(network: &TestNetwork, index: usize) -> String {
    run_to_success(
        create_command("status")
            .arg("--config")
            .arg(network.get_path(&format!("station-{index}.toml"))),
    )
}

#[test]
fn keygen_writes_a_private_file_and_never_overwrites() {
    let network = TestNetwork::start(Profile::Clear, 1);
    let path = network.get_path("network.key");
    let key = fs::read(&path).unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert_refusal(&network, "keygen", "network.key", "already exists");
    assert_eq!(fs::read(&path).unwrap(), key);
}

#[test]
fn failed_set_up_names_its_cause() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    network.create_station_command(0, "");
    fs::write(
        network.get_path("bad.toml"),
        "name = 'a'\r\nuplnk = '127.0.0.1:1'\r\n",
    )
    .unwrap();
    assert_refusal(
        &network,
        "station",
        "--config bad.toml",
        "bad.toml: line 2, key \"uplnk\"",
    );
    assert_refusal(
        &network,
        "station",
        "--name a --key-file network.key",
        "--downlink is required",
    );
    assert_refusal(
        &network,
        "status",
        "--config station-0.toml",
        "no station answers",
    );
    let bound_address = network.bus.get_uplink_address();
    for (options, expected) in [
        ("--key-file missing.key", "cannot read key file missing.key"),
        ("--key-file bad.toml", "64 hexadecimal digits"),
        ("--interface missing0", "\"missing0\" does not exist"),
        ("--screen-input missing-slides", "missing-slides"),
        ("--audio-input microphone", "alsa:default"),
        (&format!("--downlink {bound_address}"), "in use"),
        (
            &format!("--video-input rtp://{bound_address}"),
            "--video-input",
        ),
    ] {
        assert_refusal(
            &network,
            "station",
            &format!("--config station-0.toml {options}"),
            expected,
        );
    }
}

#[test]
fn sigterm_releases_the_floor() {
    let mut network = TestNetwork::start(Profile::Lossy, 1);
    let mut sender = network.start_station(0, "--audio-input generated");
    let receiver = network.start_station(1, "");
    sender.acquire_floor();
    wait_until("the source list arrives", TIMEOUT, || {
        run_status(&network, 1).find("held by station-0 [audio]")
    });

    sender.process.send_signal(Signal::SIGTERM);
    wait_until(
        "the slot is released long before its lease expires",
        Duration::from_secs(2),
        || receiver.find_grant("station-0").is_none().then_some(()),
    );
    assert!(sender.process.wait_for_exit(TIMEOUT).unwrap().success());
}

fn reload_keys(network: &TestNetwork, station: &mut TestStation, key_file_text: &str) {
    let count_reloads = |station: &TestStation| station.read_log().matches("network.key").count();
    let reload_count = count_reloads(station);
    fs::write(network.get_path("network.key"), key_file_text).unwrap();
    station.process.send_signal(Signal::SIGHUP);
    wait_until("the key file is read", TIMEOUT, || {
        (count_reloads(station) > reload_count).then_some(())
    });
}

#[test]
fn key_changes_one_station_at_a_time_without_losing_a_packet() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let old_key = fs::read_to_string(network.get_path("network.key")).unwrap();
    let new_key = "ab".repeat(32) + "\n";
    let mut stations = [
        network.start_station(0, "--audio-input generated"),
        network.start_receiver(1),
    ];
    let outdated_station = network.start_station(2, "");
    let grant = stations[0].acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);

    reload_keys(&network, &mut stations[0], "truncated");
    assert!(
        stations[0]
            .wait_for_problem(ProblemKind::KeyFile)
            .contains("previous keys stay in use")
    );
    for text in [
        format!("{old_key}{new_key}"),
        format!("{new_key}{old_key}"),
        new_key,
    ] {
        for station in &mut stations {
            reload_keys(&network, station, &text);
            probe.wait_for_frames(read_time(), 70);
        }
    }
    for station in &stations {
        assert_eq!(station.find_grant("station-0"), Some(grant));
        assert_eq!(station.get_state().link.rejected, Default::default());
        assert_eq!(station.find_problem(ProblemKind::KeyFile), None);
    }
    stations[0].wait_for_log("key_file: resolved");
    let message = outdated_station.wait_for_problem(ProblemKind::WrongKey);
    assert!(run_status(&network, 2).contains(&message));
}

#[test]
fn silence_a_missing_echo_and_unreadable_packets_are_diagnosed() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let downlink = network.addresses[0].downlink;
    let uplink_sockets = network.bind_uplink_sockets();
    let station = network.start_station(
        0,
        &format!("--uplink {}", uplink_sockets[0].local_addr().unwrap()),
    );
    station.send_command("POST", "/api/floor", json!({}));
    assert!(
        station
            .wait_for_problem(ProblemKind::NothingArriving)
            .contains(&downlink.to_string())
    );
    assert!(
        station
            .wait_for_problem(ProblemKind::NoEcho)
            .contains("--uplink")
    );

    let mut packet = [0; lectern_wire::MAX_PACKET_BYTES];
    let length = uplink_sockets
        .iter()
        .find_map(|socket| socket.recv(&mut packet).ok())
        .unwrap();
    const FORMAT_VERSION_OFFSET: usize = 12;
    packet[FORMAT_VERSION_OFFSET] |= 0x80;
    let socket = UdpSocket::bind((downlink.ip(), 0)).unwrap();
    for _ in 0..2 {
        socket.send_to(&packet[..length], downlink).unwrap();
    }
    assert!(
        station
            .wait_for_problem(ProblemKind::NewerFormatVersion)
            .contains("version 35 and this station reads only version 3; upgrade this station")
    );
    assert_eq!(station.find_problem(ProblemKind::NothingArriving), None);
    socket.send_to(b"another protocol", downlink).unwrap();
    station.wait_for_problem(ProblemKind::ForeignTraffic);
}

#[test]
fn trace_file_problem_names_a_full_disk() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (mut command, console) = network.create_station_command(0, "--trace-file /dev/full");
    command.env("LC_ALL", "C");
    let station = TestStation::start(command, console, &network.get_path("0.log"));
    let message = station.wait_for_problem(ProblemKind::TraceFile);
    assert!(message.contains("No space left on device"), "{message}");
}
