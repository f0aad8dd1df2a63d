//! Requests that are repeated and abandoned, at a speaker's station under a memory cap.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use lectern_generator::write_pdf;
use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::{Value, json};

use crate::network::{TIMEOUT, TOKEN, TestNetwork, TestStation, run_to_success};
use crate::recording::read_recordings;
use crate::support::{HttpClient, wait_until};

const MEMORY_CAP_BYTES: u64 = 1 << 30;
const MAX_RESIDENT_KIB: usize = 512 << 10;
/// What the requests may add to the station's threads, and to its descriptors beside their sockets.
const MAX_ADDED_COUNT: usize = 128;
/// More than the 512 threads that a server may use for blocking work.
const FLOOD_COUNT: usize = 560;
/// Below the 30 s after which the station ends a request that has stalled.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
const DOWNLOAD: &str = "GET /api/files/received/notes.bin";
const MUTE_SCREEN_SOUND: &str = r#"{"mute_screen_sound": true}"#;
const UPGRADE_HEADERS: &str = "Connection: upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

/// `target` is the method and the path. The header announces `missing_bytes` more than `body`.
fn format_request(target: &str, headers: &str, body: &[u8], missing_bytes: usize) -> Vec<u8> {
    let length = body.len() + missing_bytes;
    let header = format!(
        "{target} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n\
         Content-Length: {length}\r\n{headers}\r\n"
    );
    [header.as_bytes(), body].concat()
}

/// Sends `request` on a new connection, which the station may close before it has read all.
fn start_request(address: SocketAddr, request: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(RESPONSE_TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(RESPONSE_TIMEOUT)).unwrap();
    _ = stream.write_all(request);
    stream
}

fn start_requests(address: SocketAddr, request: &[u8], count: usize) -> Vec<TcpStream> {
    Vec::from_iter((0..count).map(|_| start_request(address, request)))
}

/// Returns the status code of a request on a new connection, and the `error` of a refusal.
#[track_caller]
fn fetch_result(address: SocketAddr, target: &str, headers: &str, body: &[u8]) -> (u16, String) {
    let request = format_request(target, &format!("Connection: close\r\n{headers}"), body, 0);
    let mut response = Vec::new();
    let result = start_request(address, &request).read_to_end(&mut response);
    let response = String::from_utf8_lossy(&response);
    let Some((header, body)) = response.split_once("\r\n\r\n") else {
        panic!("{target} has no response: {result:?}");
    };
    let error = serde_json::from_str::<Value>(body).unwrap()["error"].take();
    let status = header[9..12].parse().unwrap();
    (status, error.as_str().unwrap_or_default().into())
}

/// A station with a classroom and a received file, whose directories are under `disk`.
struct MonitoredStation {
    station: TestStation,
    console: SocketAddr,
    classroom: SocketAddr,
    /// The threads and the descriptors before the first of the requests.
    initial_counts: [usize; 2],
}

impl MonitoredStation {
    fn start(network: &mut TestNetwork, configure: impl FnOnce(&mut Command)) -> Self {
        lectern_harness::raise_open_file_limit().unwrap();
        fs::write(network.get_path("token"), TOKEN).unwrap();
        fs::create_dir_all(network.get_path("disk/files/.lectern/received")).unwrap();
        fs::write(
            network.get_path("disk/files/.lectern/received/notes.bin"),
            "",
        )
        .unwrap();
        fs::write(network.get_path("disk/files/notes.bin"), vec![0; 16 << 20]).unwrap();
        let classroom = network.allocate_address();
        let options = format!(
            "--audio-input generated --video-input generated --playout-delay-ms 1000 \
             --state-directory disk/state --files-directory disk/files --record disk/recordings \
             --classroom {classroom} --classroom-token-file token"
        );
        let (mut command, console) = network.create_station_command(0, &options);
        configure(&mut command);
        let station = TestStation::start(command, console, &network.get_path("0.log"));
        let id = station.process.id();
        let command_line = format!("prlimit --pid {id} --data={MEMORY_CAP_BYTES}");
        run_to_success(&mut network.create_command(&command_line));
        wait_until("the file is listed", TIMEOUT, || {
            station.get_state().files.received.pop()
        });
        station.send_command("POST", "/api/floor", json!({"media": ["audio"]}));
        let mut monitored = Self {
            station,
            console,
            classroom,
            initial_counts: [0; 2],
        };
        monitored.initial_counts = monitored.count_resources();
        monitored
    }

    fn count_resources(&self) -> [usize; 2] {
        ["task", "fd"].map(|name| {
            let path = format!("/proc/{}/{name}", self.station.process.id());
            fs::read_dir(path).unwrap().count()
        })
    }

    /// Asserts that a mute is answered, and that threads and memory are within their bounds.
    #[track_caller]
    fn assert_responsive(&self, label: &str) {
        let body = MUTE_SCREEN_SOUND.as_bytes();
        let result = fetch_result(self.console, "PATCH /api/floor", "", body);
        assert_eq!(result, (200, String::new()), "{label}");
        let added_count = self.count_resources()[0].saturating_sub(self.initial_counts[0]);
        assert!(
            added_count <= MAX_ADDED_COUNT,
            "{label}: {added_count} threads"
        );
        let status = fs::read_to_string(format!("/proc/{}/status", self.station.process.id()));
        let status = status.unwrap();
        let mut words = status
            .split_whitespace()
            .skip_while(|&word| word != "VmHWM:");
        let resident_kib: usize = words.nth(1).unwrap().parse().unwrap();
        assert!(
            resident_kib <= MAX_RESIDENT_KIB,
            "{label}: {resident_kib} KiB"
        );
    }

    /// Closes `connections`, and asserts that the station is responsive before and afterwards.
    #[track_caller]
    fn abandon_requests(&self, label: &str, connections: Vec<TcpStream>) {
        self.assert_responsive(label);
        drop(connections);
        wait_until(&format!("{label} has no descriptors"), TIMEOUT, || {
            (self.count_resources()[1] <= self.initial_counts[1] + MAX_ADDED_COUNT).then_some(())
        });
        self.assert_responsive(label);
    }

    /// Waits until a complete request gets 503, with an error that contains `expected`.
    #[track_caller]
    fn wait_for_refusal(&self, target: &str, body: &[u8], expected: &str) {
        let error = wait_until(&format!("{target} is refused"), RESPONSE_TIMEOUT, || {
            let (status, error) = fetch_result(self.console, target, "", body);
            (status == 503).then_some(error)
        });
        assert!(error.contains(expected), "{target}: {error}");
    }
}

/// Abandons a complete `GET` and an incomplete command of each method at every path.
fn abandon_each_route(speaker: &MonitoredStation, grant: &str) {
    for (address, patterns) in [
        (speaker.console, lectern_console::list_operator_paths()),
        (speaker.classroom, lectern_console::list_student_paths()),
    ] {
        for pattern in patterns {
            let segments = pattern.split('/').map(|segment| match segment {
                "{grant}" => grant,
                "{kind}" => "video",
                "{name}" => "notes.bin",
                _ if segment.starts_with('{') => "1",
                _ => segment,
            });
            let path = Vec::from_iter(segments).join("/");
            let mut requests = vec![format_request(&format!("GET {path}"), "", b"", 0)];
            for method in ["POST", "PUT", "PATCH", "DELETE"] {
                requests.push(format_request(&format!("{method} {path}"), "", b"{", 1));
            }
            requests.push(format_request(
                &format!("GET {path}"),
                UPGRADE_HEADERS,
                b"",
                0,
            ));
            let connections =
                (requests.iter()).flat_map(|request| start_requests(address, request, 25));
            speaker.abandon_requests(&path, connections.collect());
        }
    }
}

#[test]
fn repeated_and_abandoned_requests_are_bounded_and_cost_the_speaker_no_audio() {
    let mut network = TestNetwork::start(Profile::Clear, 6);
    let mut listener = network.start_station(1, "--record recordings --playout-delay-ms 1000");
    let speaker = MonitoredStation::start(&mut network, |_| ());
    let (console, classroom) = (speaker.console, speaker.classroom);
    let deck = write_pdf(&[("/MediaBox[0 0 960 540]", "", "0 0 99 99 re f"); 3], &[]);
    assert_eq!(fetch_result(console, "PUT /api/deck", "", &deck).0, 200);
    wait_until("the speaker is heard", TIMEOUT, || {
        (listener.get_state().audio_loss.played_frame_count > 0).then_some(())
    });
    let own: Value = speaker.station.client.get_json("/api/floor").unwrap();
    abandon_each_route(&speaker, own["grant"].as_str().unwrap());

    let lease_target = format!("PATCH /api/floor?client_id={}", "a".repeat(30_000));
    for (address, target, headers, body, count) in [
        (console, "GET /api/deck/pages/2", "", &b""[..], FLOOD_COUNT),
        (
            console,
            "GET /api/deck/pages/2?width=320",
            "",
            b"",
            FLOOD_COUNT,
        ),
        (console, "GET /api/recordings", "", b"", FLOOD_COUNT),
        (console, DOWNLOAD, "", b"", FLOOD_COUNT),
        (classroom, DOWNLOAD, "", b"", FLOOD_COUNT),
        (classroom, "POST /api/questions", "", b"{}", FLOOD_COUNT),
        (
            classroom,
            "GET /api/events",
            UPGRADE_HEADERS,
            b"",
            FLOOD_COUNT,
        ),
        (
            console,
            "GET /api/capture/video",
            UPGRADE_HEADERS,
            b"",
            FLOOD_COUNT,
        ),
        (console, &lease_target, "", b"{}", FLOOD_COUNT),
        (console, "PUT /api/deck", "", &deck, 50),
        (console, "POST /api/deck/send", "", b"{}", 50),
        (
            console,
            "PUT /api/screen",
            "",
            br#"{"size": "640x360"}"#,
            50,
        ),
    ] {
        let connections = start_requests(address, &format_request(target, headers, body, 0), count);
        speaker.abandon_requests(&target[..target.len().min(40)], connections);
    }
    for action in ["add", "remove"].repeat(40) {
        (speaker.station).send_command("PATCH", "/api/floor", json!({action: ["video"]}));
    }
    speaker.assert_responsive("camera switches");

    let form_header = "Content-Type: multipart/form-data; boundary=absent\r\n";
    let (status, error) = wait_until("the form is read", TIMEOUT, || {
        let result = fetch_result(console, "PUT /api/deck", form_header, &vec![0; 2 << 20]);
        Some(result).filter(|(status, _)| *status != 503)
    });
    assert!(status == 400 && error.contains("no file within"), "{error}");

    let large_body = vec![b' '; 500_000];
    let request = format_request("PUT /api/description", "", &large_body, 1);
    let mut connections = start_requests(console, &request, FLOOD_COUNT);
    speaker.wait_for_refusal("PUT /api/description", &large_body[..9000], "32 bodies");
    let request = format_request("PUT /api/deck", "", b"%PDF", 1);
    connections.extend(start_requests(console, &request, FLOOD_COUNT));
    speaker.wait_for_refusal("POST /api/files?name=", b"", "20 files or decks");
    let played_count = listener.get_state().audio_loss.played_frame_count;
    let body = json!({"remove": ["audio"]});
    let response = HttpClient::new(console).send_request("PATCH", "/api/floor", Some(&body));
    assert!(response.unwrap().is_success());
    speaker.abandon_requests("incomplete bodies", connections);
    wait_until("the mute is heard", TIMEOUT, || {
        let slots = listener.get_state().slots.into_iter();
        (slots.filter_map(|slot| slot.sources)).find(|sources| !sources.contains(MediaKind::Audio))
    });

    assert!(listener.process.terminate(TIMEOUT).unwrap().success());
    // A recording also has the frames that a busy host has played late.
    let mut recorded_count = 0;
    for contents in read_recordings(&network, "recordings") {
        let frames = &contents.frames[MediaKind::Audio as usize];
        let times_ms = Vec::from_iter(frames.iter().map(|frame| frame.time_ms));
        let gaps = times_ms.windows(2).filter(|pair| pair[1] > pair[0] + 15);
        assert_eq!(Vec::from_iter(gaps), [[0; 2]; 0]);
        recorded_count += frames.len() as u64;
    }
    assert!(
        recorded_count >= played_count,
        "{recorded_count} of {played_count}"
    );
}

#[test]
fn requests_that_are_abandoned_while_their_disk_stalls_leave_the_console_responsive() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let shim = network.build_shim(include_str!("stalled_directory_shim.c"));
    let speaker = MonitoredStation::start(&mut network, |command| {
        command.env("LD_PRELOAD", shim);
    });
    let mut download = start_request(speaker.console, &format_request(DOWNLOAD, "", b"", 0));
    download.read_exact(&mut [0; 4096]).unwrap();
    fs::write(network.get_path("stalled"), "").unwrap();
    speaker.abandon_requests("a running download", vec![download]);
    for target in [
        DOWNLOAD,
        "PUT /api/deck",
        "POST /api/files?name=a",
        "GET /api/recordings",
    ] {
        for _ in 0..2 * MAX_ADDED_COUNT {
            let connections =
                start_requests(speaker.console, &format_request(target, "", b"", 0), 2);
            speaker.abandon_requests(target, connections);
        }
    }
}
