//! A restarted station's grant, and the service's watchdog.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::ExitStatusExt;
use std::thread::sleep;
use std::time::Duration;

use lectern_export::Catalog;
use lectern_trace::scenario::Profile;
use nix::sys::signal::kill;
use nix::unistd::Pid;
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

/// Returns a station, and the socket to which it sends what is meant for systemd.
fn start_with_watchdog(network: &mut TestNetwork) -> (TestStation, UnixDatagram) {
    let socket_path = network.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    // The service allows 3 s between two pings.
    socket
        .set_read_timeout(Some(Duration::from_secs(3)))
        .unwrap();
    let (mut command, console) = network.create_station_command(0, "--audio-input generated");
    command
        .env("NOTIFY_SOCKET", socket_path)
        .env("WATCHDOG_USEC", "3000000");
    let station = TestStation::start(command, console, &network.get_path("station.log"));
    (station, socket)
}

/// Returns the only child process of `station`.
fn find_supervisor(station: &TestStation) -> Pid {
    wait_until("the supervisor runs", TIMEOUT, || {
        let tasks = fs::read_dir(format!("/proc/{}/task", station.process.id())).unwrap();
        let mut lists = tasks
            .flatten()
            .flat_map(|task| fs::read_to_string(task.path().join("children")));
        lists.find_map(|list| list.trim().parse().ok().map(Pid::from_raw))
    })
}

#[test]
fn watchdog_timeout_is_short_only_while_a_client_would_resume_the_grant() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (station, socket) = start_with_watchdog(&mut network);
    let mut messages = std::iter::repeat_with(|| {
        let mut message = [0; 64];
        let length = socket.recv(&mut message).unwrap();
        String::from_utf8_lossy(&message[..length]).into_owned()
    });
    let (ping, long_timeout) = ("WATCHDOG=1\n", "WATCHDOG_USEC=10000000\n");
    for expected in ["READY=1\n", long_timeout, ping, ping] {
        assert_eq!(messages.next().unwrap(), expected);
    }
    // Without its supervisor, the station leaves the short timeout to the service.
    kill(find_supervisor(&station), Signal::SIGKILL).unwrap();

    station.send_command("POST", "/api/floor", json!({}));
    wait_until("the floor is granted", TIMEOUT, || {
        assert_eq!(messages.next().unwrap(), ping);
        station.find_grant("station-0")
    });
    assert!(messages.by_ref().take(4).all(|message| message == ping));
    for (method, expected) in [
        ("PATCH", "WATCHDOG_USEC=3000000\n"),
        ("DELETE", long_timeout),
    ] {
        let response = (station.client).send_request(method, "/api/floor?client_id=tab", None);
        assert!(response.unwrap().is_success());
        let change = messages.by_ref().take(8).find(|message| message != ping);
        assert_eq!(change.as_deref(), Some(expected));
    }
}

#[test]
fn recording_stays_one_seminar_at_a_resumed_presenter_and_at_its_listener() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let start_lecturer = |network: &mut TestNetwork| {
        let options = "--audio-input generated --record lecturer --state-directory state";
        let lecturer = network.start_station(0, options);
        let grant = lecturer.acquire_floor();
        lecturer.send_command("POST", "/api/presenter", json!({}));
        (lecturer, grant)
    };
    let listener = network.start_station(1, "--record listener");
    let (lecturer, grant) = start_lecturer(&mut network);
    // The new process inherits the count of ended seminars, which must not look like another end.
    for (method, path, body, wait_s) in [
        ("PUT", "/api/description", json!({"text": "Algebra"}), 4),
        ("PUT", "/api/seminar/end", json!({}), 2),
        ("DELETE", "/api/seminar/end", json!({}), 0),
        ("PUT", "/api/description", json!({"text": "Optics"}), 4),
    ] {
        lecturer.send_command(method, path, body);
        sleep(Duration::from_secs(wait_s));
    }
    end_process(lecturer, Signal::SIGKILL);
    sleep(Duration::from_secs(2));
    let (lecturer, resumed_grant) = start_lecturer(&mut network);
    assert_eq!(resumed_grant, grant);
    sleep(Duration::from_secs(4));
    end_process(lecturer, Signal::SIGTERM);
    end_process(listener, Signal::SIGTERM);

    for directory in ["lecturer", "listener"] {
        let seminars = Catalog::new(network.get_path(directory))
            .list_seminars()
            .unwrap()
            .seminars;
        let titles = Vec::from_iter(seminars.iter().map(|seminar| &seminar.title));
        assert_eq!(titles, ["Algebra", "Optics"], "{seminars:#?}");
        let seminar = &seminars[1];
        assert_eq!(
            (seminar.files.len(), seminar.outages.len()),
            (2, 1),
            "{seminar:#?}"
        );
        let outage_ms = &seminar.outages[0].range_ms;
        assert!(
            outage_ms.start > 2000 && seminar.duration_ms > outage_ms.end + 3000,
            "{seminar:#?}"
        );
    }
}

#[test]
fn watchdog_spares_a_stalled_machine_and_ends_a_hung_speaker() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (mut station, socket) = start_with_watchdog(&mut network);
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (message_sender, messages) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut message = [0; 64];
        while let Ok(length) = socket.recv(&mut message) {
            _ = message_sender.send(String::from_utf8_lossy(&message[..length]).into_owned());
        }
    });
    // Returns the service's timeout, once the supervisor has been told of the client.
    let mut timeout = Duration::from_secs(3);
    let mut join_request = |station: &TestStation| {
        let response = (station.client).send_request("PATCH", "/api/floor?client_id=tab", None);
        assert!(response.unwrap().is_success());
        let old_messages = Vec::from_iter(messages.try_iter());
        let new_messages = (0..4).map(|_| messages.recv_timeout(TIMEOUT).unwrap());
        for text in old_messages.into_iter().chain(new_messages) {
            if let Some(micros) = text.trim().strip_prefix("WATCHDOG_USEC=") {
                timeout = Duration::from_micros(micros.parse().unwrap());
            }
        }
        timeout
    };
    let grant = station.acquire_floor();
    let timeout = join_request(&station);
    let stall_duration = Duration::from_millis(3200);
    let supervisor = find_supervisor(&station);
    kill(supervisor, Signal::SIGSTOP).unwrap();
    station.process.send_signal(Signal::SIGSTOP);
    sleep(stall_duration);
    kill(supervisor, Signal::SIGCONT).unwrap();
    station.process.send_signal(Signal::SIGCONT);
    wait_until("the grant is named again", TIMEOUT, || {
        (station.find_grant("station-0") == Some(grant)).then_some(())
    });
    assert!(
        timeout > stall_duration,
        "the service ends a station whose grant would have held"
    );

    join_request(&station);
    station.process.send_signal(Signal::SIGSTOP);
    let status = station.process.wait_for_exit(timeout).unwrap();
    assert_eq!(status.signal(), Some(libc::SIGKILL));
}
