//! What a classroom keeps and deletes while no page is open, and its limit on downloads.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::support::{HttpClient, wait_until};

const STUDENT_TOKEN: &str = "token-of-the-students";

fn start_classroom(network: &mut TestNetwork, address: SocketAddr) -> TestStation {
    fs::write(network.get_path("token"), STUDENT_TOKEN).unwrap();
    let options = format!(
        "--state-directory state --files-directory files --audio-input generated --classroom {address} --classroom-token-file token"
    );
    network.start_station(0, &options)
}

fn send_as_student(address: SocketAddr, method: &str, path: &str, body: Value) -> (u16, Value) {
    let path = format!("{path}?token={STUDENT_TOKEN}");
    let response = HttpClient::new(address)
        .send_request(method, &path, Some(&body))
        .unwrap();
    (response.status, response.parse_json().unwrap())
}

fn find_records_path(network: &TestNetwork) -> std::path::PathBuf {
    let entries = fs::read_dir(network.get_path("state")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path().join("classroom"));
    paths.find(|path| path.exists()).unwrap()
}

#[track_caller]
fn wait_until_deleted(network: &TestNetwork, text: &str) {
    wait_until(&format!("the disk lacks {text}"), TIMEOUT, || {
        let content = fs::read(find_records_path(network)).unwrap();
        (!String::from_utf8_lossy(&content).contains(text)).then_some(())
    });
}

#[test]
fn end_of_the_seminar_closes_questions_on_the_disk_and_a_shutdown_drops_no_withdrawal() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let address = network.allocate_address();
    let mut station = start_classroom(&mut network, address);
    station.acquire_floor();
    station.send_command("POST", "/api/presenter", json!({}));
    wait_until("the station presents", TIMEOUT, || {
        station.get_state().presenter
    });
    let [_, sent_id] = ["Waits", "Sent"].map(|text| {
        send_as_student(address, "POST", "/api/questions", json!({"text": text})).1["id"].take()
    });
    station.send_command(
        "POST",
        &format!("/api/classroom/questions/{sent_id}"),
        json!({}),
    );
    station.send_command("PUT", "/api/seminar/end", json!({}));
    wait_until_deleted(&network, r#""waiting""#);

    station.process.send_signal(Signal::SIGTERM);
    wait_until("the station stops", TIMEOUT, || {
        station.get_state().is_stopping.then_some(())
    });
    let (status, _) = send_as_student(
        address,
        "DELETE",
        &format!("/api/questions/{sent_id}"),
        json!({}),
    );
    assert_eq!(status, 503);
}

#[test]
fn withdrawal_is_not_confirmed_as_stored_before_the_station_has_stored_it() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let address = network.allocate_address();
    let station = start_classroom(&mut network, address);
    let (_, question) = send_as_student(address, "POST", "/api/questions", json!({"text": "Why?"}));
    let id = &question["id"];
    station.send_command("POST", &format!("/api/classroom/questions/{id}"), json!({}));
    // The classroom's own file stays writable, and the one that would send the question does not.
    let blocking_path = find_records_path(&network).with_file_name("seminar.new");
    wait_until("no write is running", TIMEOUT, || {
        fs::create_dir(&blocking_path).ok()
    });
    assert_eq!(
        send_as_student(
            address,
            "DELETE",
            &format!("/api/questions/{id}"),
            json!({})
        ),
        (200, json!({"is_stored": false}))
    );
}

#[test]
fn backup_that_is_restored_after_a_restart_replaces_no_newer_question() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let address = network.allocate_address();
    let mut station = start_classroom(&mut network, address);
    let [backup, _] = ["Older", "Newer"].map(|text| {
        send_as_student(address, "POST", "/api/questions", json!({"text": text}));
        fs::read(find_records_path(&network)).unwrap()
    });
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    let station = start_classroom(&mut network, address);
    wait_until("the questions are restored", TIMEOUT, || {
        let text = station.client.get_text("/api/classroom").unwrap();
        text.contains("Newer").then_some(())
    });
    let path = find_records_path(&network);
    fs::write(network.get_path("backup"), backup).unwrap();
    fs::rename(network.get_path("backup"), &path).unwrap();
    wait_until("the disk has the newer question again", TIMEOUT, || {
        (String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("Newer")).then_some(())
    });
}

#[test]
fn start_a_day_after_the_last_write_deletes_the_students_data() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let address = network.allocate_address();
    let station = start_classroom(&mut network, address);
    send_as_student(
        address,
        "POST",
        "/api/questions",
        json!({"name": "Ada Lovelace"}),
    );
    drop(station);
    // The file is given another boot ID and the Unix time 0, as docs/stored-state.md specifies them.
    let mut content = fs::read(find_records_path(&network)).unwrap();
    content[4..24].fill(0);
    let (body, checksum) = content.split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(body).to_be_bytes();
    fs::write(find_records_path(&network), content).unwrap();
    let station = start_classroom(&mut network, address);
    wait_until_deleted(&network, "Ada Lovelace");
    assert_eq!(station.find_problem(ProblemKind::DamagedState), None);
}

#[test]
fn student_cannot_fill_all_connections_of_a_browser_with_downloads() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let address = network.allocate_address();
    let sender = network.start_station(1, "--state-directory state");
    let station = start_classroom(&mut network, address);
    let path = "/api/files?name=notes.bin&repeat_s=0";
    assert!(
        sender
            .client
            .post_bytes(path, &vec![0; 1 << 20])
            .unwrap()
            .is_success()
    );
    wait_until("the file arrives", TIMEOUT, || {
        station.get_state().files.received.first().map(drop)
    });
    let start_download = |cookie: u32| {
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.connect(&address.into()).unwrap();
        let (mut stream, mut status_line) = (TcpStream::from(socket), [0; 12]);
        let request = format!(
            "GET /api/files/received/notes.bin?token={STUDENT_TOKEN} HTTP/1.1\r\nHost: hall\r\nCookie: lectern_student={cookie}\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_exact(&mut status_line).unwrap();
        (
            String::from_utf8_lossy(&status_line[9..]).into_owned(),
            stream,
        )
    };
    let downloads = [1, 1, 1, 1, 1, 2].map(start_download);
    assert_eq!(
        downloads.map(|(status, _)| status),
        ["200", "200", "200", "200", "429", "200"]
    );
}
