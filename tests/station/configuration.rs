//! The configuration file, as users write it.

use std::fs::{self, File};
use std::io::Write;

use lectern_trace::scenario::Profile;

use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::operation::assert_refusal;
use crate::support::Signal;

/// Starts station 0 with `entries` added to its file, and with `home` as its home directory.
fn start_station(network: &mut TestNetwork, entries: &str, options: &str) -> TestStation {
    let (mut command, console) = network.create_station_command(0, options);
    let path = network.get_path("station-0.toml");
    let mut file = File::options().append(true).open(path).unwrap();
    writeln!(file, "{entries}").unwrap();
    command.env("HOME", network.get_path("home"));
    TestStation::start(command, console, &network.get_path("0.log"))
}

#[test]
fn tilde_is_the_home_directory() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::create_dir(network.get_path("home")).unwrap();
    start_station(
        &mut network,
        "record = '~/recordings'",
        "--trace-file=~/trace",
    );
    assert!(network.get_path("home/recordings").is_dir());
    assert!(network.get_path("home/trace").is_file());
    assert!(!network.get_path("~").exists());
}

#[test]
fn log_level_is_a_key_that_the_command_line_overrides() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    for (options, is_info_logged) in [("", false), ("--log-level info", true)] {
        let mut station = start_station(&mut network, "log_level = 'warn'", options);
        station.process.send_signal(Signal::SIGHUP);
        station.wait_for_log("nothing_arriving");
        assert!(station.process.terminate(TIMEOUT).unwrap().success());
        assert_eq!(station.read_log().contains("reloaded"), is_info_logged);
    }
}

#[test]
fn key_in_both_spellings_keeps_the_value_of_earlier_releases_and_names_the_ignored_line() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let entries = "playout_delay_ms = 700\nplayout-delay-ms = 800";
    let station = start_station(&mut network, entries, "");
    assert_eq!(station.get_state().own.playout_delay_ms, 700);
    station.wait_for_log("ignoring line 8 of the configuration file, because line 7");
}

#[test]
fn playout_delay_over_1000_ms_is_refused_and_a_stored_one_is_reduced() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    assert_refusal(&network, "station", "--playout-delay-ms 1001", "50..=1000");
    let station = start_station(&mut network, "playout_delay_ms = 5000", "");
    station.wait_for_log("playout_delay_ms is 5000");
    let body = serde_json::json!({"playout_delay_ms": 1001});
    let response = (station.client).send_request("PUT", "/api/playout-delay", Some(&body));
    assert!(!response.unwrap().is_success());
    assert_eq!(station.get_state().own.playout_delay_ms, 1000);
}

#[test]
fn value_that_the_host_cannot_use_is_named_by_line_and_key() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (downlink, console) = (network.allocate_address(), network.allocate_address());
    let bound_address = network.bus.get_uplink_address();
    let valid_entries = [
        "name = 'a'".to_owned(),
        "key_file = 'network.key'".to_owned(),
        format!("downlink = '{downlink}'"),
        format!("uplink = '{bound_address}'"),
        format!("console = '{console}'"),
    ];
    fs::write(network.get_path("short.token"), "short").unwrap();
    for (key, value) in [
        ("key_file", "missing.key"),
        ("downlink", &bound_address.to_string()),
        ("uplink_source", &bound_address.to_string()),
        ("audio_input", &format!("rtp://{bound_address}")),
        ("screen_input", "missing-slides"),
        ("record", "network.key"),
        ("trace_file", "missing/trace"),
        ("console_token_file", "missing.token"),
        ("console_token_file", "short.token"),
        ("console_frame_ancestor", "no origin"),
        ("interface", "missing0"),
    ] {
        let mut lines = vec![format!("{key} = '{value}'")];
        lines.extend(
            valid_entries
                .iter()
                .filter(|entry| !entry.starts_with(key))
                .cloned(),
        );
        fs::write(network.get_path("a.toml"), lines.join("\n")).unwrap();
        let expected = format!("line 1, key {key:?}: ");
        assert_refusal(&network, "station", "--config a.toml", &expected);
    }
    let arguments = "--config a.toml --interface missing1";
    assert_refusal(
        &network,
        "station",
        arguments,
        "error: --interface \"missing1\"",
    );
}

#[test]
fn packaged_service_outlives_a_killed_child_and_has_no_device_allow_list() {
    let lines = Vec::from_iter(include_str!("../../packaging/lectern.service").lines());
    assert!(lines.contains(&"OOMPolicy=continue"));
    for key in ["DeviceAllow=", "PrivateDevices=", "ProtectClock="] {
        assert!(!lines.iter().any(|line| line.starts_with(key)), "{key}");
    }
}

#[test]
fn repair_requires_a_recording_and_is_a_boolean_in_the_file() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (mut command, _) = network.create_station_command(0, "--repair");
    let output = command.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("--repair requires --record"));
    start_station(&mut network, "repair = false", "");
}
