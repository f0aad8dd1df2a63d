//! Which saved deck a start restores.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::json;

use super::disks::select_state_disk;
use super::{DeckStation, create_blank_deck, remove_uploaded_files, wait_for_saved_page};
use crate::mounts::{
    create_disk, mount_disk, mount_overlay, rerun_in_mount_namespace, unmount_directories,
};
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
fn deck_is_restored_after_a_shutdown_just_after_a_mount() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let mut station = mount_disk_after_upload(&mut network, true).station;
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 2);
}

/// The process does not run between the mount and its end, and its successor cannot look under the mount.
#[test]
#[should_panic(expected = "the hidden deck is not restored")]
fn known_issue_crash_at_the_mount_of_the_state_disk_leaves_the_deck_hidden() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    save_deck(&mut network);
    fs::rename(network.get_path("state"), network.get_path("hidden")).unwrap();
    let deck = DeckStation::start(&mut network, 0, "").get_state().deck;
    assert!(deck.is_some(), "the hidden deck is not restored");
}

#[track_caller]
fn wait_for_page_count(station: &DeckStation, page_count: usize) {
    wait_until("the expected deck is open", TIMEOUT, || {
        (station.get_state().deck).filter(|deck| deck.page_count == page_count)
    });
}

#[test]
fn deck_is_restored_from_a_disk_that_is_mounted_after_the_start_unless_a_newer_one_is_open() {
    for (hidden_deck_order, expected_page_count) in [(None, 3), (Some(0), 3), (Some(1), 2)] {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        let [state, hidden, disk] = ["state", "hidden", "disk"].map(|name| network.get_path(name));
        for order in 0..2 {
            if hidden_deck_order == Some(order) {
                let station = DeckStation::start(&mut network, 0, "");
                assert_eq!(station.upload_deck(&create_blank_deck(2)).0, 200);
                station.kill_at_page(&network, 1);
                fs::rename(&state, &hidden).unwrap();
            }
            if order == 0 {
                save_deck(&mut network);
                fs::rename(&state, &disk).unwrap();
            }
        }
        fs::create_dir_all(&hidden).unwrap();
        select_state_disk(&network, "hidden");
        let station = DeckStation::start(&mut network, 0, "");
        select_state_disk(&network, "disk");
        if expected_page_count == 2 {
            wait_for_saved_page(&network, 1);
        }
        wait_for_page_count(&station, expected_page_count);
    }
}

#[test]
fn repeated_floor_request_does_not_delete_the_deck_of_a_late_disk() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    save_deck(&mut network);
    fs::rename(network.get_path("state"), network.get_path("disk")).unwrap();
    fs::create_dir(network.get_path("mount-point")).unwrap();
    select_state_disk(&network, "mount-point");
    let station = DeckStation::start(&mut network, 0, "--screen-input generated");
    station.acquire_floor();
    select_state_disk(&network, "disk");
    // Nothing shows that the station has looked at the disk, which it does every second.
    std::thread::sleep(Duration::from_secs(3));
    station.kill_at_page(&network, 2);
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 2);
}

#[test]
fn resumed_share_does_not_delete_the_deck_of_a_late_disk() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    save_deck(&mut network);
    fs::rename(network.get_path("state"), network.get_path("disk")).unwrap();
    fs::create_dir(network.get_path("mount-point")).unwrap();
    select_state_disk(&network, "mount-point");
    let mut station = DeckStation::start(&mut network, 0, "");
    let _capture = station.open_capture("screen?capture_id=laptop&is_resumed=true");
    wait_until("the screen is captured", TIMEOUT, || {
        let text = station.client.get_text("/api/state").ok()?;
        text.contains(r#""captured_media":["screen"]"#)
            .then_some(())
    });
    select_state_disk(&network, "disk");
    // Nothing shows that the station has looked at the disk, which it does every second.
    std::thread::sleep(Duration::from_secs(3));
    let status = station.station.process.terminate(TIMEOUT);
    assert!(status.unwrap().success());
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 2);
}

#[test]
fn older_deck_that_went_on_air_before_the_mount_does_not_replace_that_of_the_disk() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(1)).0, 200);
    station.kill_at_page(&network, 1);
    fs::rename(network.get_path("state"), network.get_path("hidden")).unwrap();
    save_deck(&mut network);
    fs::rename(network.get_path("state"), network.get_path("disk")).unwrap();
    select_state_disk(&network, "hidden");
    let station = DeckStation::start(&mut network, 0, "");
    station.acquire_floor();
    station.wait_for_page(1);
    select_state_disk(&network, "disk");
    station.kill_at_page(&network, 1);
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 2);
}

/// Returns the number of uploads in the state directory `name`.
fn count_uploads(network: &TestNetwork, name: &str) -> usize {
    let entries = network.get_path(name).read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.join("position.json").exists() && path.join("files").exists())
        .count()
}

#[test]
fn late_mount_deletes_no_upload_that_the_user_has_not_replaced() {
    for is_hidden_deck_turned in [true, false] {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        let station = DeckStation::start(&mut network, 0, "");
        assert_eq!(station.upload_deck(&create_blank_deck(5)).0, 200);
        station.kill_at_page(&network, 1);
        fs::rename(network.get_path("state"), network.get_path("hidden")).unwrap();
        save_deck(&mut network);
        fs::rename(network.get_path("state"), network.get_path("disk")).unwrap();
        select_state_disk(&network, "hidden");
        let mut station = DeckStation::start(&mut network, 0, "");
        if is_hidden_deck_turned {
            station.acquire_floor();
            station.wait_for_page(1);
            select_state_disk(&network, "disk");
            station.turn_page(4);
            station.kill_at_page(&network, 4);
            station = DeckStation::start(&mut network, 0, "");
            assert_eq!(station.get_deck().page, 4);
        } else {
            select_state_disk(&network, "disk");
            wait_for_page_count(&station, 3);
        }
        assert!(
            station
                .station
                .process
                .terminate(TIMEOUT)
                .unwrap()
                .success()
        );
        let expected = 1 + usize::from(is_hidden_deck_turned);
        assert_eq!(count_uploads(&network, "disk"), expected);
        assert_eq!(count_uploads(&network, "hidden"), 1);
    }
}

#[test]
fn replaced_upload_whose_removal_a_crash_interrupted_is_removed() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let path = save_deck(&mut network);
    run_to_success(network.create_command("cp -a").arg(&path).arg("copy"));
    let station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(5)).0, 200);
    wait_until("the old deck is removed", TIMEOUT, || {
        (!path.exists()).then_some(())
    });
    station.kill_at_page(&network, 1);
    fs::rename(network.get_path("copy"), &path).unwrap();
    let station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.get_deck().page_count, 5);
    wait_until("the old deck is removed", TIMEOUT, || {
        (!path.exists()).then_some(())
    });
}

#[test]
fn deck_follows_a_late_disk_and_its_detachment() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    create_disk(&network);
    symlink("srv", network.get_path("state")).unwrap();
    let station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(3)).0, 200);
    wait_for_saved_page(&network, 1);
    mount_disk(&network);
    // The second write follows the removal of the hidden files.
    for page in [2, 1] {
        station.turn_page(page);
        wait_for_saved_page(&network, page);
    }
    unmount_directories(&network, "srv disk");
    station.turn_page(3);
    station.kill_at_page(&network, 3);
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 3);
}

#[test]
fn deck_outlasts_a_mount_over_its_own_backing_directory() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::create_dir(network.get_path("srv")).unwrap();
    symlink("srv", network.get_path("state")).unwrap();
    let mut station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.upload_deck(&create_blank_deck(3)).0, 200);
    wait_for_saved_page(&network, 1);
    mount_overlay(&network);
    station.turn_page(2);
    let status = station.station.process.terminate(TIMEOUT);
    assert!(status.unwrap().success());
    unmount_directories(&network, "srv");
    let station = DeckStation::start(&mut network, 0, "");
    assert_eq!(station.get_state().deck.map(|deck| deck.page), Some(2));
}

#[test]
fn older_copy_under_the_mount_point_replaces_no_page_on_the_disk() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    create_disk(&network);
    symlink("srv", network.get_path("state")).unwrap();
    save_deck(&mut network);
    run_to_success(&mut network.create_command("cp -a srv/. disk"));
    mount_disk(&network);
    let station = DeckStation::start(&mut network, 0, "");
    station.turn_page(3);
    station.kill_at_page(&network, 3);
    unmount_directories(&network, "srv");
    let mut station = DeckStation::start(&mut network, 0, "").station;
    mount_disk(&network);
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    assert_eq!(DeckStation::start(&mut network, 0, "").get_deck().page, 3);
    unmount_directories(&network, "srv disk");
}

#[test]
fn closed_deck_does_not_return_from_under_the_mount_point() {
    if rerun_in_mount_namespace() {
        return;
    }
    for is_copied in [false, true] {
        let mut network = TestNetwork::start(Profile::Clear, 1);
        create_disk(&network);
        symlink("srv", network.get_path("state")).unwrap();
        let mut station = DeckStation::start(&mut network, 0, "");
        assert_eq!(station.upload_deck(&create_blank_deck(1)).0, 200);
        wait_for_saved_page(&network, 1);
        mount_disk(&network);
        if is_copied {
            wait_for_saved_page(&network, 1);
        }
        station.send_command("DELETE", "/api/deck", json!({}));
        assert!(
            station
                .station
                .process
                .terminate(TIMEOUT)
                .unwrap()
                .success()
        );
        unmount_directories(&network, "srv disk");
        assert_eq!(
            DeckStation::start(&mut network, 0, "").get_state().deck,
            None
        );
    }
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
