//! Files between real stations: the API, the command line and disk faults.

mod restarts;

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use lectern_console::api::FloorPhase;
use lectern_station::{IncomingState, OutgoingFile, OutgoingState, ProblemKind};
use lectern_trace::scenario::{Link, Profile};
use serde_json::json;

use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{create_command, wait_until};

const NAME: &str = "Übung <1> & \"2\".html";
const ENCODED_NAME: &str = "%C3%9Cbung%20%3C1%3E%20%26%20%222%22.html";

fn start_station(
    network: &mut TestNetwork,
    index: usize,
    options: &str,
) -> (TestStation, SocketAddr) {
    let options = format!("--state-directory state {options}");
    let (command, console) = network.create_station_command(index, &options);
    let log_path = network.get_path(&format!("station-{index}.log"));
    (TestStation::start(command, console, &log_path), console)
}

fn wait_for_file(station: &TestStation, name: &str) {
    wait_until(&format!("{name} is received"), TIMEOUT, || {
        let mut files = station.get_state().files.received.into_iter();
        files.find(|file| file.name == name)
    });
}

#[test]
fn file_is_stored_listed_and_served_as_an_attachment() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, _) = start_station(&mut network, 0, "");
    let (receiver, console) = start_station(&mut network, 1, "--files-directory files");
    let (limited, _) = start_station(
        &mut network,
        2,
        "--files-directory small --files-quota-mib 1",
    );
    fs::create_dir_all(network.get_path("files")).unwrap();
    fs::write(network.get_path("files/private.txt"), "not received").unwrap();
    let content = "<script>alert(1)</script>".repeat(50_000);
    fs::write(network.get_path(NAME), &content).unwrap();
    let mut command = create_command("send");
    command
        .arg(network.get_path(NAME))
        .args(["--repeat-s=0", "--config"]);
    command.arg(network.get_path("station-0.toml"));
    std::thread::scope(|scope| {
        scope.spawn(|| run_to_success(&mut command));
        wait_until("the slot is shown as a file's", TIMEOUT, || {
            receiver
                .get_state()
                .slots
                .into_iter()
                .find(|slot| slot.sending_file)
        });
        assert_eq!(sender.get_state().own.floor, FloorPhase::Idle);
    });
    let state = sender.get_state();
    assert_eq!(state.files.outgoing[0].state, OutgoingState::Finished);
    assert!(state.own.grant.is_none() && !state.files.storing && state.files.received.is_empty());
    // No copy of the file remains.
    let mut command = network
        .create_command("find state -type f ! -name transfers* ! -name mounts* ! -name alias-*");
    assert_eq!(run_to_success(&mut command), "");

    wait_for_file(&receiver, NAME);
    assert!(fs::read_to_string(network.get_path("files").join(NAME)).unwrap() == content);
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let download = |name| {
        agent
            .get(format!("http://{console}/api/files/received/{name}"))
            .call()
    };
    let mut response = download(ENCODED_NAME).unwrap();
    let read_header = |name| response.headers()[name].to_str().unwrap();
    assert!(read_header("content-disposition").starts_with("attachment"));
    assert_eq!(read_header("content-type"), "application/octet-stream");
    assert!(response.body_mut().read_to_string().unwrap() == content);
    for name in ["private.txt", "..%2Fnetwork.key", ".lectern"] {
        assert!(
            matches!(download(name), Err(ureq::Error::StatusCode(404))),
            "{name}"
        );
    }

    assert!(
        limited
            .wait_for_problem(ProblemKind::Files)
            .contains("quota")
    );
    assert_eq!(
        limited.get_state().files.incoming[0].state,
        IncomingState::Refused
    );
}

#[test]
fn bad_request_is_refused_and_a_transfer_can_be_cancelled() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, _) = start_station(&mut network, 0, "");
    let post_file = |query: &str| {
        sender
            .client
            .post_bytes(&format!("/api/files{query}"), b"text")
            .unwrap()
    };
    for (query, expected) in [
        ("", "name"),
        ("?name=", "is empty"),
        ("?name=..%2Fa", "slash"),
        ("?name=.profile", "starts with a dot"),
        ("?name=a%0Ab", "control character"),
        (&format!("?name={}", "a".repeat(201)), "200 bytes"),
        ("?name=a&repeat_s=-1", "repeat_s"),
        ("?name=a&repeat=600", "unknown field"),
        ("?name=a&repeat_s=NaN", "repeat_s"),
    ] {
        let response = post_file(query);
        assert!(
            response.status == 400 && response.body.contains(expected),
            "{response:?}"
        );
    }
    let files = [(); 16].map(|()| post_file("?name=a").parse_json::<OutgoingFile>().unwrap());
    assert_eq!(post_file("?name=a").status, 409);
    for file in files {
        sender.send_command(
            "DELETE",
            &format!("/api/files/outgoing/{}", file.id),
            json!({}),
        );
    }
    assert_eq!(sender.get_state().files.outgoing, []);
    let response = sender
        .client
        .send_request("DELETE", "/api/files/outgoing/0", None);
    assert_eq!(response.unwrap().status, 404);
}

#[test]
fn printed_cancel_command_stops_the_transfer() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, _) = start_station(&mut network, 0, "");
    let path = network.get_path("the hall's station.toml");
    fs::copy(network.get_path("station-0.toml"), &path).unwrap();
    let mut command = create_command("send");
    let output = run_to_success(
        command
            .arg(&path)
            .args(["--no-wait", "--config"])
            .arg(&path),
    );
    assert_eq!(sender.get_state().files.outgoing.len(), 1);
    let (_, arguments) = output.split_once("To stop it: lectern ").unwrap();
    let script = format!("\"$0\" {arguments}");
    run_to_success(Command::new("sh").args(["-c", &script, env!("CARGO_BIN_EXE_lectern")]));
    assert_eq!(sender.get_state().files.outgoing, []);
}

#[test]
fn full_disk_is_a_problem_and_the_file_completes_once_there_is_room() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, _) = start_station(&mut network, 0, "");
    // The disk is also full when the station starts.
    fs::write(network.get_path("errno"), libc::ENOSPC.to_string()).unwrap();
    let (mut command, console) = network.create_station_command(1, "--files-directory files");
    command.env(
        "LD_PRELOAD",
        network.build_shim(include_str!("disk_fault_shim.c")),
    );
    let receiver = TestStation::start(command, console, &network.get_path("1.log"));
    assert!(
        receiver
            .wait_for_problem(ProblemKind::Files)
            .contains("No space left")
    );
    fs::remove_file(network.get_path("errno")).unwrap();
    wait_until_healthy(&receiver);
    let limit_file_size = |limit| {
        let command_line = format!("prlimit --pid {} --fsize={limit}:", receiver.process.id());
        run_to_success(&mut network.create_command(&command_line));
    };
    limit_file_size("100000");
    let response = sender
        .client
        .post_bytes("/api/files?name=a.bin&repeat_s=90", &[7; 300_000]);
    assert!(response.unwrap().is_success());
    let problem = receiver.wait_for_problem(ProblemKind::Files);
    assert!(
        problem.contains("cannot store the file \"a.bin\""),
        "{problem}"
    );
    assert!(!network.get_path("files/a.bin").exists());
    limit_file_size("unlimited");
    wait_for_file(&receiver, "a.bin");
    assert!(fs::read(network.get_path("files/a.bin")).unwrap() == [7; 300_000]);
    wait_until_healthy(&receiver);
}

fn wait_until_healthy(station: &TestStation) {
    wait_until("the problem is cleared", TIMEOUT, || {
        station
            .find_problem(ProblemKind::Files)
            .is_none()
            .then_some(())
    });
}

#[test]
fn transfer_fails_if_short_uplink_cuts_take_most_of_it() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (sender, _) = start_station(&mut network, 0, "");
    fs::write(network.get_path("notes.bin"), vec![7; 4_000_000]).unwrap();
    let mut command = create_command("send");
    command.arg(network.get_path("notes.bin"));
    command.args(["--repeat-s=2", "--config"]);
    command.arg(network.get_path("station-0.toml"));
    let output = std::thread::scope(|scope| {
        let send_thread = scope.spawn(|| command.output().unwrap());
        wait_until("the file is on air", TIMEOUT, || {
            let mut files = sender.get_state().files.outgoing.into_iter();
            files.find(|file| file.state == OutgoingState::Sending)
        });
        while !send_thread.is_finished() {
            network.bus.cut(0, Link::Up, Duration::from_millis(800));
            std::thread::sleep(Duration::from_millis(1300));
        }
        send_thread.join().unwrap()
    });
    let file = &sender.get_state().files.outgoing[0];
    assert_eq!(file.state, OutgoingState::Failed);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("send it again"),
        "{message}"
    );
}

#[test]
fn symbols_are_synchronized_several_times_in_a_transfer_of_4_s() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let _sender = start_station(&mut network, 0, "");
    let (mut command, console) = network.create_station_command(1, "--files-directory files");
    let shim = network.build_shim(include_str!("symbol_sync_shim.c"));
    command.env("LD_PRELOAD", shim);
    let receiver = TestStation::start(command, console, &network.get_path("station-1.log"));
    fs::write(network.get_path("a.bin"), vec![1; 2_000_000]).unwrap();
    let mut command = create_command("send");
    command.args(["--no-wait", "--config=station-0.toml", "a.bin"]);
    run_to_success(command.current_dir(network.get_path("")));
    wait_for_file(&receiver, "a.bin");
    let sync_count = fs::read(network.get_path("syncs")).map_or(0, |log| log.len());
    assert!(sync_count >= 3, "{sync_count} calls of fdatasync");
}

#[test]
fn status_counts_more_files_than_the_state_lists() {
    use std::os::unix::fs::MetadataExt;

    let mut network = TestNetwork::start(Profile::Clear, 1);
    let marker_directory = network.get_path("files/.lectern/received");
    fs::create_dir_all(&marker_directory).unwrap();
    for index in 0..512 {
        let file = fs::File::create(network.get_path(&format!("files/{index}"))).unwrap();
        let stats = file.metadata().unwrap();
        let version = [
            stats.ino(),
            0,
            stats.ctime() as u64,
            stats.ctime_nsec() as u64,
        ];
        let marker = [vec![0; 32], version.map(u64::to_be_bytes).concat()].concat();
        fs::write(marker_directory.join(index.to_string()), marker).unwrap();
    }
    let (station, console) = start_station(&mut network, 0, "--files-directory files");
    wait_until("the files are listed", TIMEOUT, || {
        station.get_state().files.received.pop()
    });
    let output = create_command("status")
        .arg(format!("--console={console}"))
        .output();
    let text = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(text.contains(" 512 received"), "{text}");
}

#[test]
fn status_succeeds_if_its_output_has_no_reader() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (_station, console) = start_station(&mut network, 0, "");
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = create_command("status");
    run_to_success(command.arg(format!("--console={console}")).stdout(writer));
}

#[test]
fn file_that_changes_during_its_upload_is_not_sent() {
    // This exceeds the buffers of a connection, so the upload lasts until the server reads it.
    const SIZE_BYTES: u64 = 64 << 20;
    for new_size_bytes in [SIZE_BYTES + 1, 0] {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(SIZE_BYTES).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = create_command("send");
        command.arg(format!("--console={}", listener.local_addr().unwrap()));
        command
            .arg(file.path())
            .stderr(std::process::Stdio::piped());
        let child = command.spawn().unwrap();
        let (mut stream, _) = listener.accept().unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.peek(&mut [0]).unwrap();
        file.as_file().set_len(new_size_bytes).unwrap();
        let byte_count = std::io::copy(
            &mut std::io::Read::take(&mut stream, SIZE_BYTES),
            &mut std::io::sink(),
        );
        drop(stream);
        let message = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(byte_count.unwrap() < SIZE_BYTES, "the upload was completed");
        assert!(message.contains("changed while it was read"), "{message}");
    }
}
