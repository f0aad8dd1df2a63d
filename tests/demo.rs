//! `lectern demo`, used through its printed instructions.

mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use support::{
    ChildProcess, HttpClient, PortAllocator, Signal, count_processes, create_command,
    reserve_cores, spawn_process, wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(40);

struct Demo {
    process: ChildProcess,
    address: SocketAddr,
    instructions: Vec<String>,
    directory: tempfile::TempDir,
}

impl Demo {
    /// Starts the demo in an empty directory that also receives its temporary files.
    fn start() -> Self {
        let directory = tempfile::TempDir::with_prefix("demo test ").unwrap();
        let address = PortAllocator::default().allocate_ports(1).unwrap();
        let mut command = create_command("demo");
        command
            .arg(format!("--address={address}"))
            .current_dir(&directory)
            .env("TMPDIR", directory.path());
        let mut process = spawn_process(command.stdout(Stdio::piped()));
        let lines = BufReader::new(process.stdout.as_mut().unwrap())
            .lines()
            .map(Result::unwrap);
        let instructions = lines.take_while(|line| !line.contains("Ctrl-C")).collect();
        Self {
            process,
            address,
            instructions,
            directory,
        }
    }

    fn find_line(&self, text: &str) -> &str {
        self.instructions
            .iter()
            .find(|line| line.contains(text))
            .unwrap()
    }

    fn create_client(&self, label: &str) -> HttpClient {
        HttpClient::new(
            self.find_line(label)
                .split_once("http://")
                .unwrap()
                .1
                .parse()
                .unwrap(),
        )
    }

    #[track_caller]
    fn wait_for_status(&self, pointer: &str, expected: Value) {
        wait_for_value(&self.create_client("Watch"), "/api/demo", pointer, expected);
    }

    fn post_fault(&self, path: &str) -> u16 {
        self.create_client("Watch")
            .send_request("POST", &format!("/api/stations/{path}"), None)
            .unwrap()
            .status
    }

    fn assert_clean_exit(mut self) {
        self.process.send_signal(Signal::SIGINT);
        assert!(self.process.wait_for_exit(TIMEOUT).unwrap().success());
        assert_eq!(count_processes(&format!("{}:", self.address.ip())), 0);
        assert_eq!(self.directory.path().read_dir().unwrap().count(), 0);
    }
}

#[track_caller]
fn wait_for_value(client: &HttpClient, path: &str, pointer: &str, expected: Value) {
    wait_until(&format!("{path}#{pointer} is {expected}"), TIMEOUT, || {
        (*client.get_json::<Value>(path).ok()?.pointer(pointer)? == expected).then_some(())
    });
}

#[test]
fn guest_joins_and_the_seminar_recovers_from_a_crash() {
    let _cores = reserve_cores(6);
    let demo = Demo::start();
    let state: Value = demo.create_client("Liège").get_json("/api/state").unwrap();
    assert_eq!(state["presenter"], "Namur");

    let join_command = format!("exec {}", demo.find_line("--key-file"));
    let guest = spawn_process(
        Command::new("sh")
            .args(["-c", &join_command])
            .stdout(Stdio::null()),
    );
    let guest_client = demo.create_client("Join");
    wait_for_value(
        &guest_client,
        "/api/state",
        "/questions/0/asker",
        json!("Arlon"),
    );
    for (pointer, expected) in [
        ("/poll/phase", json!("open")),
        ("/poll/options/2", json!("Never")),
    ] {
        wait_for_value(&guest_client, "/api/state", pointer, expected);
    }
    drop(guest);
    for (pointer, expected) in [
        ("/deck/name", json!("Demo slides.pdf")),
        ("/poll_records/0/tally/counts", json!([1, 1, 0])),
    ] {
        wait_for_value(
            &demo.create_client("Namur"),
            "/api/state",
            pointer,
            expected,
        );
    }

    assert_eq!(demo.post_fault("0/crash"), 202);
    demo.wait_for_status("/stations/0/floor", Value::Null);
    demo.wait_for_status("/stations/0/floor", json!("on_air"));
    demo.wait_for_status("/stations/3/presenter", json!("Namur"));
    assert_eq!(demo.post_fault("3/cut"), 202);
    demo.wait_for_status("/stations/3/presenter", Value::Null);
    demo.assert_clean_exit();
}

#[test]
fn page_refuses_other_origins_forged_hosts_and_unknown_faults() {
    let _cores = reserve_cores(6);
    let demo = Demo::start();
    assert!(
        demo.create_client("Watch")
            .get_text("/")
            .unwrap()
            .contains("<title>Lectern demo")
    );
    for headers in [
        format!("Host: {}\r\nOrigin: http://example.test", demo.address),
        "Host: example.test".into(),
    ] {
        let mut stream = TcpStream::connect(demo.address).unwrap();
        write!(
            stream,
            "POST /api/stations/0/crash HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n"
        )
        .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 403"), "{response}");
    }
    assert_eq!(
        (demo.post_fault("4/cut"), demo.post_fault("0/flood")),
        (404, 400)
    );
    demo.assert_clean_exit();
}
