//! Which saved deck a start restores.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::json;

use super::{DeckStation, create_blank_deck, remove_uploaded_files, wait_for_saved_page};
use crate::network::{TIMEOUT, TestNetwork, run_to_success};
use crate::support::{create_command, wait_until};

/// Leaves an uploaded deck at page 2 in the state directory, and returns the deck's directory.
fn save_deck(network: &mut TestNetwork) -> PathBuf {
    let station = DeckStation::start(network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(3)).0, 200);
    station.turn_page(2);
    station.kill_at_page(network, 2);
    let entries = network.get_path("state").read_dir().unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    paths.find(|path| path.join("files").exists()).unwrap()
}

#[test]
fn deck_is_restored_from_a_state_directory_that_has_moved() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    save_deck(&mut network);
    fs::rename(network.get_path("state"), network.get_path("moved")).unwrap();
    let (command, console) = network.create_station_command(0, "--state-directory moved");
    let station = DeckStation::from_command(&network, 0, command, console);
    assert_eq!(station.get_deck().page, 2);
}

/// Returns a station whose state directory was replaced at page 2 of an upload, as by a mount.
fn mount_disk_after_upload(network: &mut TestNetwork, is_upload_readable: bool) -> DeckStation {
    let station = DeckStation::start(network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(3)).0, 200);
    station.turn_page(2);
    wait_for_saved_page(network, 2);
    if !is_upload_readable {
        remove_uploaded_files(network);
    }
    fs::rename(network.get_path("state"), network.get_path("hidden")).unwrap();
    station
}

#[test]
fn deck_that_was_uploaded_before_a_mount_is_restored_after_a_page_turn() {
    for is_upload_readable in [true, false] {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        let station = mount_disk_after_upload(&mut network, is_upload_readable);
        station.turn_page(3);
        station.kill_at_page(&network, 3);
        assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 3);
    }
}

#[test]
fn deck_that_was_not_turned_since_a_mount_is_restored() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    mount_disk_after_upload(&mut network, true).kill_at_page(&network, 2);
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 2);
}

#[test]
fn deck_is_restored_after_a_move_of_the_key_file_but_not_in_another_network() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    save_deck(&mut network);
    fs::rename(
        network.get_path("network.key"),
        network.get_path("moved.key"),
    )
    .unwrap();
    run_to_success(create_command("keygen").arg(network.get_path("other.key")));
    for (name, expected_page) in [("other", None), ("moved", Some(2))] {
        let station = DeckStation::start(&mut network, 0, &format!("--key-file {name}.key"));
        let page = station.get_state().deck.map(|deck| deck.page);
        assert_eq!(page, expected_page, "{name}");
    }
}

#[test]
fn age_of_a_deck_follows_the_wall_clock_only_after_a_reboot() {
    for is_rebooted in [false, true] {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        let directory = save_deck(&mut network);
        if is_rebooted {
            let path = directory.join("position.json");
            let mut position: serde_json::Value =
                serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            position["boot_time"] = json!([0, 0]);
            fs::write(path, position.to_string()).unwrap();
        }
        // This is how the directory looks after the wall clock has stepped forward.
        let write_time = SystemTime::now() - Duration::from_secs(25 * 3600);
        let handle = fs::File::open(&directory).unwrap();
        handle.set_modified(write_time).unwrap();
        let station = DeckStation::start(&mut network, 0, "");
        assert_eq!(station.get_state().deck.is_none(), is_rebooted);
        assert_eq!(directory.exists(), !is_rebooted);
    }
}

#[test]
fn deck_that_failed_to_restore_is_kept_until_a_user_opens_another() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let directory = save_deck(&mut network);
    let (path, hidden_path) = (directory.join("files"), directory.join("hidden"));
    fs::rename(&path, &hidden_path).unwrap();
    let station = DeckStation::start(&mut network, 0, "");
    let problem = station.wait_for_problem(ProblemKind::ScreenInput);
    assert!(problem.contains("cannot restore the deck"), "{problem}");
    assert!(directory.join("position.json").exists());
    fs::rename(hidden_path, path).unwrap();
    assert_eq!(station.upload_deck(&create_blank_deck(1)).0, 200);
    wait_until("the replaced deck is removed", TIMEOUT, || {
        (!directory.exists()).then_some(())
    });
}
