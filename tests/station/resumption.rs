//! A restarted station's grant, and the service's watchdog.

use std::os::unix::net::UnixDatagram;
use std::thread::sleep;
use std::time::Duration;

use lectern_trace::scenario::Profile;
use serde_json::json;

use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::support::{Signal, wait_until};

/// Returns whether a shared memory segment exists that the process `process_id` created.
fn has_segment(process_id: u32) -> bool {
    let table = std::fs::read_to_string("/proc/sysvipc/shm").unwrap();
    let mut creator_ids = table
        .lines()
        .filter_map(|row| row.split_whitespace().nth(4));
    creator_ids.any(|id| id == process_id.to_string())
}

fn end_process(mut station: TestStation, signal: Signal) {
    station.process.send_signal(signal);
    wait_until("the station exits", TIMEOUT, || {
        station.process.poll_exit_status()
    });
}

#[test]
fn killed_station_resumes_only_on_request_and_a_release_frees_its_memory() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (lecturer, listener) = (network.start_station(0, ""), network.start_station(1, ""));
    let process_id = lecturer.process.id();
    assert!(!has_segment(process_id));
    let grant = lecturer.acquire_floor();
    sleep(Duration::from_secs(1));
    end_process(lecturer, Signal::SIGKILL);

    let lecturer = network.start_station(0, "");
    let get_silence_ms = || listener.get_state().slots[grant.slot.index()].silence_ms;
    sleep(Duration::from_millis(1500));
    assert!(has_segment(process_id) && get_silence_ms() > Some(1000));
    lecturer.send_command("POST", "/api/floor", json!({}));
    wait_until("the lecturer is heard", Duration::from_secs(2), || {
        get_silence_ms().filter(|&silence_ms| silence_ms < 100)
    });
    assert_eq!(listener.find_grant("station-0"), Some(grant));

    end_process(lecturer, Signal::SIGTERM);
    assert!(!has_segment(process_id));
}

#[test]
fn station_reports_its_start_and_pings_the_watchdog() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let socket_path = network.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    // The service allows 3 s between two pings.
    socket
        .set_read_timeout(Some(Duration::from_secs(3)))
        .unwrap();
    let (mut command, console) = network.create_station_command(0, "");
    command
        .env("NOTIFY_SOCKET", socket_path)
        .env("WATCHDOG_USEC", "3000000");
    let _station = TestStation::start(command, console, &network.get_path("station.log"));
    for expected in ["READY=1\n", "WATCHDOG=1\n", "WATCHDOG=1\n"] {
        let mut message = [0; 64];
        let length = socket.recv(&mut message).unwrap();
        assert_eq!(&message[..length], expected.as_bytes());
    }
}
