//! A sender that restarts during its transfers.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use lectern_station::{OutgoingFile, OutgoingState};
use lectern_trace::scenario::Profile;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::wait_for_file;
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{Signal, create_command, spawn_process, wait_until};

const OPTIONS: &str = "--state-directory state";

fn stop_station(mut station: TestStation, signal: Signal) {
    station.process.send_signal(signal);
    station.process.wait_for_exit(TIMEOUT).unwrap();
}

fn send_file(station: &TestStation, name: &str) -> OutgoingFile {
    let path = format!("/api/files?name={name}&repeat_s=600");
    let response = station.client.post_bytes(&path, &[7; 3000]).unwrap();
    response.parse_json().unwrap()
}

#[track_caller]
fn wait_for_transfer(
    station: &TestStation,
    is_expected: impl Fn(&OutgoingFile) -> bool,
) -> OutgoingFile {
    wait_until("the transfer has the expected state", TIMEOUT, || {
        let mut files = station.get_state().files.outgoing.into_iter();
        files.find(&is_expected)
    })
}

fn list_copies(network: &TestNetwork) -> Vec<PathBuf> {
    let paths = run_to_success(&mut network.create_command("find state -path */outgoing/*"));
    paths.lines().map(|path| network.get_path(path)).collect()
}

#[test]
fn first_pass_continues_after_a_shutdown_and_the_send_command_follows_it() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let (command, console) = network.create_station_command(0, OPTIONS);
    let sender = TestStation::start(command, console, &network.get_path("0.log"));
    let receiver = network.start_station(1, "--files-directory files");
    let mut content = vec![0; 3_000_000];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut content);
    fs::write(network.get_path("a.bin"), &content).unwrap();
    let mut command = create_command("send");
    command.args(["--repeat-s=2", "--config=station-0.toml", "a.bin"]);
    command.current_dir(network.get_path(""));
    let mut send_process = spawn_process(command.stdout(Stdio::null()).stderr(Stdio::null()));
    let old_file = wait_for_transfer(&sender, |file| file.sent_bytes > 1_500_000);
    stop_station(sender, Signal::SIGTERM);

    // The rest of the transfer is too short to complete the file with symbols that were sent before.
    let (mut command, _) = network.create_station_command(0, OPTIONS);
    command.arg(format!("--console={console}"));
    let sender = TestStation::start(command, console, &network.get_path("0.log"));
    let file = wait_for_transfer(&sender, |file| file.state == OutgoingState::Sending);
    assert!(
        file.id == old_file.id && file.sent_bytes >= old_file.sent_bytes,
        "{file:?}"
    );
    wait_for_file(&receiver, "a.bin");
    assert!(fs::read(network.get_path("files/a.bin")).unwrap() == content);
    assert!(send_process.wait_for_exit(TIMEOUT).unwrap().success());
    assert_eq!(list_copies(&network), [] as [PathBuf; 0]);
}

#[test]
fn repeat_continues_after_a_crash_and_a_cancelled_file_does_not() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let sender = network.start_station(0, OPTIONS);
    let [file, cancelled_file] = ["a.bin", "b.bin"].map(|name| send_file(&sender, name));
    let path = format!("/api/files/outgoing/{}", cancelled_file.id);
    sender.send_command("DELETE", &path, json!({}));
    stop_station(sender, Signal::SIGKILL);
    let interrupted_upload = list_copies(&network)[0].with_file_name("0123");
    fs::write(interrupted_upload, "part").unwrap();

    let sender = network.start_station(0, OPTIONS);
    let receiver = network.start_station(1, "--files-directory files");
    wait_for_file(&receiver, "a.bin");
    let ids = sender
        .get_state()
        .files
        .outgoing
        .into_iter()
        .map(|file| file.id);
    assert_eq!(Vec::from_iter(ids), [file.id]);
    assert_eq!(list_copies(&network).len(), 1);
}

#[test]
fn transfer_whose_copy_is_damaged_is_listed_as_failed_until_it_is_sent_again() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut sender = network.start_station(0, OPTIONS);
    send_file(&sender, "a.bin");
    for signal in [Signal::SIGKILL, Signal::SIGTERM] {
        stop_station(sender, signal);
        (list_copies(&network).iter()).for_each(|path| fs::write(path, [8; 3000]).unwrap());
        sender = network.start_station(0, OPTIONS);
        let file = wait_for_transfer(&sender, |file| file.state == OutgoingState::Failed);
        assert!(file.error.unwrap().contains("restarted"));
        assert_eq!(sender.get_state().link.sent_packet_count, 0);
    }
    let file = send_file(&sender, "a.bin");
    let ids = sender
        .get_state()
        .files
        .outgoing
        .into_iter()
        .map(|file| file.id);
    assert_eq!(Vec::from_iter(ids), [file.id]);
}

#[test]
fn unfinished_transfer_of_0_4_0_is_listed_as_failed() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let sender = network.start_station(0, OPTIONS);
    send_file(&sender, "b.bin");
    stop_station(sender, Signal::SIGTERM);
    let path = list_copies(&network)[0]
        .parent()
        .unwrap()
        .with_file_name("transfers");
    fs::write(path, include_bytes!("../../fixtures/0.4.0/transfers")).unwrap();
    let sender = network.start_station(0, OPTIONS);
    let file = wait_for_transfer(&sender, |file| file.state == OutgoingState::Failed);
    assert_eq!((&*file.name, file.size_bytes), ("a.bin", 3000));
}
