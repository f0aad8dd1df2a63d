//! No number of viewers, stalled or not, stops a station.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::{Value, json};
use tungstenite::{HandshakeError, WebSocket};

use crate::media::{assert_consecutive_audio, compute_audio_step, read_time};
use crate::network::{TIMEOUT, TOKEN, TestNetwork, TestStation, run_to_success};
use crate::support::wait_until;

const DESCRIPTOR_LIMIT: u64 = 1024;

/// Returns the WebSocket, or the status code of the refusal.
fn open_socket(console: SocketAddr, path: &str) -> Result<WebSocket<TcpStream>, u16> {
    let stream = TcpStream::connect(console).unwrap();
    stream
        .set_read_timeout(Some(Duration::from_secs(5)))
        .unwrap();
    match tungstenite::client(format!("ws://{console}/api/{path}"), stream) {
        Ok((socket, _)) => Ok(socket),
        Err(HandshakeError::Failure(tungstenite::Error::Http(response))) => {
            Err(response.status().as_u16())
        }
        Err(error) => panic!("{path} was neither accepted nor refused: {error}"),
    }
}

fn count_descriptors(station: &TestStation) -> usize {
    fs::read_dir(format!("/proc/{}/fd", station.process.id()))
        .unwrap()
        .count()
}

fn wait_for_grant(station: &TestStation) -> String {
    wait_until("the floor is granted", TIMEOUT, || read_grant(station))
}

fn read_grant(station: &TestStation) -> Option<String> {
    let status: Value = station.client.get_json("/api/floor").unwrap();
    status["grant"].as_str().map(Into::into)
}

#[test]
fn viewers_past_the_descriptor_limit_are_refused_and_slides_and_recording_continue() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let (station_command, console) = network.create_station_command(0, "--record recordings");
    // `pre_exec` would fork this process, which stalls the buses of the concurrent tests.
    let mut command = network.create_command(&format!("prlimit --nofile={DESCRIPTOR_LIMIT}"));
    command
        .arg(station_command.get_program())
        .args(station_command.get_args());
    let presenter = TestStation::start(command, console, &network.get_path("0.log"));
    let _receiver = network.start_receiver(1);

    lectern_harness::raise_open_file_limit().unwrap();
    let stream_paths = MediaKind::ALL.map(|kind| format!("streams/3-01/{}", kind.as_str()));
    let paths = stream_paths.iter().map(String::as_str).chain(["events"]);
    let sockets: Vec<_> = paths
        .cycle()
        .take(1200)
        .map(|path| open_socket(console, path))
        .collect();
    assert!(sockets[..300].iter().all(Result::is_ok));
    assert!(
        sockets[1100..]
            .iter()
            .all(|socket| matches!(socket, Err(503)))
    );
    let idle_connections: Vec<_> = (0..300)
        .map(|_| TcpStream::connect(console).unwrap())
        .collect();
    assert_eq!(open_socket(console, "events").err(), Some(503));
    assert!(count_descriptors(&presenter) < DESCRIPTOR_LIMIT as usize - 200);
    drop(idle_connections);
    let viewers = wait_until("the API answers", TIMEOUT, || {
        presenter.client.get_text("/api/viewers").ok()
    });
    assert!(viewers.contains(r#""is_full":true"#), "{viewers}");

    fs::create_dir(network.get_path("slides")).unwrap();
    let render =
        "ffmpeg -v error -f lavfi -i testsrc=size=640x360:rate=1 -frames:v 20 slides/%02d.png";
    run_to_success(&mut network.create_command(render));
    presenter.send_command(
        "PUT",
        "/api/screen",
        json!({"screen": "./slides", "slide_s": 1}),
    );
    presenter.send_command("POST", "/api/floor", json!({"media": ["screen"]}));
    let grant = wait_until("the floor is granted", TIMEOUT, || {
        presenter.find_grant("station-0")
    });
    let probe = network.start_probe(grant.slot, MediaKind::Screen);
    probe.wait_for_frames(read_time(), 10);
    wait_until("the turn is recorded", TIMEOUT, || {
        crate::recording::list_recordings(&network).pop()
    });
    assert_eq!(presenter.get_state().problems, []);
}

#[test]
fn stalled_viewers_are_disconnected_and_a_reading_viewer_misses_nothing() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let (command, console) =
        network.create_station_command(0, "--audio-input generated --video-input generated");
    let station = TestStation::start(command, console, &network.get_path("0.log"));
    station.send_command("POST", "/api/floor", json!({}));
    let grant = wait_for_grant(&station);
    let mut reader = open_socket(console, &format!("streams/{grant}/audio")).unwrap();
    let descriptor_count = count_descriptors(&station);
    let _stalled: Vec<_> = (0..30)
        .map(|_| open_socket(console, &format!("streams/{grant}/video")).unwrap())
        .collect();

    let (start_time, mut arrivals) = (Instant::now(), Vec::new());
    while count_descriptors(&station) > descriptor_count {
        assert!(
            start_time.elapsed() < Duration::from_secs(15),
            "stalled viewers are still connected"
        );
        let message = reader.read().unwrap().into_data();
        let timestamp = u32::from_be_bytes(message[16..20].try_into().unwrap());
        arrivals.push((read_time(), timestamp));
    }
    for pair in arrivals.windows(2) {
        assert_consecutive_audio(
            pair[0].0..pair[1].0,
            compute_audio_step(pair[0].1, pair[1].1),
        );
    }
}

#[test]
fn station_that_plays_to_a_browser_uses_real_time_priority_where_the_host_allows_it() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (command, console) = network.create_station_command(0, "");
    let station = TestStation::start(command, console, &network.get_path("0.log"));
    let query = format!("chrt --all-tasks --pid {}", station.process.id());
    let is_real_time = || {
        let output = network.create_command(&query).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("SCHED_FIFO")
    };
    assert!(!is_real_time());
    let _viewer = open_socket(console, "audio").unwrap();
    let probe = network.create_command("chrt --fifo 1 true").output();
    let is_allowed = probe.unwrap().status.success();
    wait_until("the policy is set", TIMEOUT, || {
        (is_real_time() == is_allowed).then_some(())
    });
}

#[test]
fn second_client_that_requests_the_floor_and_closes_leaves_the_first_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (command, console) = network.create_station_command(0, "--audio-input generated");
    let station = TestStation::start(command, console, &network.get_path("0.log"));
    let mut first_client = open_socket(console, "events?client_id=first").unwrap();
    for client_id in ["first", "second"] {
        let path = format!("/api/floor?client_id={client_id}");
        assert!(
            station
                .client
                .send_request("POST", &path, None)
                .unwrap()
                .is_success()
        );
    }
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(8) {
        first_client.read().unwrap();
    }
    assert!(read_grant(&station).is_some());
}

#[test]
fn students_get_audio_early_while_the_rtp_output_keeps_its_pace() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    fs::write(network.get_path("token"), TOKEN).unwrap();
    let (classroom, rtp_output) = (network.allocate_address(), network.rtp_output);
    let options = format!(
        "--audio-input generated --rtp-output {rtp_output} --classroom {classroom} --classroom-token-file token"
    );
    let station = network.start_station(0, &options);
    let probe = network.start_probe(station.acquire_floor().slot, MediaKind::Audio);
    let start_time = read_time();
    let mut student = open_socket(classroom, &format!("audio?token={TOKEN}")).unwrap();
    let received: Vec<_> = (0..100)
        .map(|_| (student.read().unwrap().into_data().slice(32..), read_time()))
        .collect();

    let sent = probe.wait_for_frames(start_time, 130);
    let mut leads: Vec<_> = received
        .iter()
        .map(|(data, time)| {
            sent.iter()
                .find(|frame| frame.data == data)
                .unwrap()
                .first_arrival_time
                - *time
        })
        .collect();
    leads.sort_unstable();
    assert!((50..=90).contains(&leads[50].as_millis()), "{leads:?}");
}
