//! A deck that is handed out, and its download by students.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use lectern_trace::scenario::Profile;
use serde_json::json;

use crate::network::{TIMEOUT, TOKEN, TestNetwork, run_to_success};
use crate::support::{create_command, wait_until};

const FILE_PATH: &str = "/api/files/received/Week%203%20%27%C3%BC%27.pdf";
/// What the downloads of a hall without viewers of the state share while it receives media.
const SHARED_BYTES_PER_S: f64 = 1_250_000.0;

fn send_request(
    address: SocketAddr,
    token: &str,
    headers: &[(&str, &str)],
) -> (ureq::http::response::Parts, Vec<u8>) {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false);
    let request =
        ureq::Agent::from(config.build()).get(format!("http://{address}{FILE_PATH}?token={token}"));
    let request = (headers.iter()).fold(request, |request, (name, value)| {
        request.header(*name, *value)
    });
    let (parts, mut body) = request.call().unwrap().into_parts();
    (parts, body.read_to_vec().unwrap())
}

#[test]
fn deck_is_handed_out_and_students_download_it_in_ranges_at_a_shared_rate() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let deck_path = network.get_path("Week 3 'ü'.PDF");
    run_to_success(
        create_command("generate-deck")
            .args(["ordinary", "--page-count=2", "--output"])
            .arg(&deck_path),
    );
    let content = fs::read(&deck_path).unwrap();
    fs::write(network.get_path("token"), TOKEN).unwrap();
    let address = network.allocate_address();
    let options =
        format!("--files-directory files --classroom {address} --classroom-token-file token");
    let hall = network.start_station(0, &options);
    let sender = network.start_station(1, "--state-directory state");
    let response = sender.client.send_request("POST", "/api/deck/send", None);
    assert_eq!(response.unwrap().status, 409, "no deck is open");
    sender.send_command("PUT", "/api/screen", json!({"screen": deck_path}));
    assert_eq!(send_request(address, TOKEN, &[]).0.status, 404);
    sender.send_command("POST", "/api/deck/send", json!({"repeat_s": 2}));
    wait_until("the deck is received", TIMEOUT, || {
        hall.get_state().files.received.pop()
    });

    assert_eq!(send_request(address, "other", &[]).0.status, 401);
    let (response, body) = send_request(address, TOKEN, &[]);
    let read_header = |name| response.headers[name].to_str().unwrap();
    assert!(body == content && read_header("content-security-policy").starts_with("sandbox"));
    assert_eq!(
        read_header("content-disposition"),
        "attachment; filename*=UTF-8''Week%203%20%27%C3%BC%27.pdf"
    );
    let (length, date) = (content.len(), read_header("last-modified"));
    for (range, date, expected_status, expected_range) in [
        ("bytes=5-9", date, 206, 5..10),
        ("bytes=5-", date, 206, 5..length),
        ("bytes=5-99999999999", date, 206, 5..length),
        ("bytes=-3", date, 206, length - 3..length),
        ("bytes=99999999999-", date, 416, 0..0),
        ("bytes=0-1,5-6", date, 200, 0..length),
        ("bytes=5-9", "Fri, 08 Jan 1999 00:00:00 GMT", 200, 0..length),
    ] {
        let (response, body) =
            send_request(address, TOKEN, &[("range", range), ("if-range", date)]);
        assert_eq!(response.status, expected_status, "{range}");
        assert!(body == content[expected_range], "{range}");
    }

    let url = format!("ws://{address}/api/audio?token={TOKEN}");
    let _live_stream = tungstenite::client(url, TcpStream::connect(address).unwrap()).unwrap();
    let download_count = (SHARED_BYTES_PER_S as usize).div_ceil(length);
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..download_count {
            scope.spawn(|| assert!(send_request(address, TOKEN, &[]).1 == content));
        }
    });
    let duration = start_time.elapsed();
    assert!(
        duration > Duration::from_millis(900),
        "{download_count} downloads took {duration:?}"
    );
}

#[test]
fn files_that_were_damaged_after_opening_are_not_handed_out() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let content = super::create_blank_deck(3);
    fs::write(network.get_path("talk.pdf"), &content).unwrap();
    let options = "--state-directory state --files-directory files --screen-input talk.pdf";
    let station = network.start_station(0, options);
    fs::write(network.get_path("talk.pdf"), &content[..99]).unwrap();
    station.send_command("POST", "/api/deck/send", json!({"repeat_s": 2}));
    wait_until("the deck is received", TIMEOUT, || {
        station.get_state().files.received.pop()
    });
    assert!(fs::read(network.get_path("files/talk.pdf")).unwrap() == content);

    fs::create_dir(network.get_path("images")).unwrap();
    run_to_success(
        &mut network
            .create_command("ffmpeg -v error -f lavfi -i testsrc2 -frames:v 2 images/%d.png"),
    );
    station.send_command("PUT", "/api/screen", json!({"screen": "./images"}));
    station.send_command("POST", "/api/deck/send", json!({"repeat_s": 2}));
    let image = fs::read(network.get_path("images/2.png")).unwrap();
    fs::write(network.get_path("images/2.png"), &image[..image.len() / 2]).unwrap();
    let response = station
        .client
        .send_request("POST", "/api/deck/send", None)
        .unwrap();
    assert!(
        response.status == 400 && format!("{response:?}").contains("2.png"),
        "{response:?}"
    );
}
