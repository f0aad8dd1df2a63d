//! A station whose recordings, files and state are on a disk that is mounted late.

use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::json;

use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::wait_until;

const NAMESPACE_VARIABLE: &str = "LECTERN_TEST_MOUNT_NAMESPACE";
const OPTIONS: &str = "--record srv/recordings --files-directory srv/files --state-directory state";

fn count_recordings(directory: &Path) -> usize {
    let paths = fs::read_dir(directory)
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| lectern_record::read_summary(path).is_ok())
        .count()
}

/// Runs the calling test in a mount namespace, and returns `true`, unless it is in that namespace.
///
/// Only the child process reserves cores, because it would wait for those of its parent.
pub fn rerun_in_mount_namespace() -> bool {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount"])
        .arg(env::current_exe().unwrap());
    command.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
    assert!(run_to_success(command.env(NAMESPACE_VARIABLE, "1")).contains(" 1 passed"));
    true
}

#[test]
fn disk_of_fstab_is_reported_although_it_was_never_mounted() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    configure_missing_disk(&network);
    let station = network.start_station(1, OPTIONS);
    let kinds = [ProblemKind::Recording, ProblemKind::Files];
    for kind in kinds {
        let problem = station.wait_for_problem(kind);
        assert!(problem.contains("no disk is mounted"), "{problem}");
    }
    run_to_success(&mut network.create_command("mount -n -t tmpfs none srv"));
    wait_until("the problems have ended", TIMEOUT, || {
        (kinds
            .iter()
            .all(|&kind| station.find_problem(kind).is_none()))
        .then_some(())
    });
    drop(station);
    run_to_success(&mut network.create_command("umount -nl srv /etc/fstab"));
}

/// The station sees the same as on a computer that has no second disk.
#[test]
#[should_panic(expected = "the missing disk is not reported")]
fn known_issue_disk_that_is_neither_in_fstab_nor_known_is_not_reported() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::create_dir(network.get_path("srv")).unwrap();
    let station = network.start_station(1, &format!("{OPTIONS} --audio-input generated"));
    station.acquire_floor();
    station.wait_for_log("started a recording");
    let problem = station.find_problem(ProblemKind::Recording);
    assert!(
        problem.is_some_and(|problem| problem.contains("no disk is mounted")),
        "the missing disk is not reported"
    );
}

/// The mount hides the note of the hidden recording too.
#[test]
#[should_panic(expected = "the hidden recording is not reported")]
fn known_issue_recording_is_hidden_unreported_with_the_state_directory() {
    if env::var_os(NAMESPACE_VARIABLE).is_none() {
        // The second process passes only if it has the expected panic.
        let is_failure_shown = std::panic::catch_unwind(rerun_in_mount_namespace).is_ok();
        assert!(!is_failure_shown, "the hidden recording is not reported");
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    configure_missing_disk(&network);
    let options = "--record srv/recordings --state-directory srv/state --audio-input generated";
    let mut station = network.start_station(1, options);
    station.acquire_floor();
    station.wait_for_log("started a recording");
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    run_to_success(&mut network.create_command("mount -n -t tmpfs none srv"));
    let station = network.start_station(1, options);
    // The first check of the disk stores its mount point.
    wait_until("the mount point is stored", TIMEOUT, || {
        let mut command = network.create_command("find srv -name mounts");
        (!command.output().unwrap().stdout.is_empty()).then_some(())
    });
    let problem = station.find_problem(ProblemKind::Recording);
    drop(station);
    run_to_success(&mut network.create_command("umount -nl srv /etc/fstab"));
    assert!(problem.is_some(), "the hidden recording is not reported");
}

/// Lists `srv` in `/etc/fstab`, and leaves it unmounted.
fn configure_missing_disk(network: &TestNetwork) {
    let mount_point = network.get_path("").canonicalize().unwrap().join("srv");
    let entry = format!("LABEL=seminars {} ext4 nofail 0 2\n", mount_point.display());
    fs::write(network.get_path("fstab"), entry).unwrap();
    for command_line in ["mkdir srv", "mount -n --bind fstab /etc/fstab"] {
        run_to_success(&mut network.create_command(command_line));
    }
}

#[test]
fn exit_just_after_a_mount_moves_the_hidden_files_that_fit_the_quota_and_the_disk() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    configure_missing_disk(&network);
    let markers = network.get_path("srv/files/.lectern/received");
    fs::create_dir_all(&markers).unwrap();
    for (name, size_kib) in [("a", 8100), ("b", 6000), ("c", 1), ("d", 2250)] {
        fs::write(markers.join(name), "").unwrap();
        let path = network.get_path("srv/files").join(name);
        fs::write(path, vec![0; size_kib << 10]).unwrap();
    }
    let options = format!("{OPTIONS} --audio-input generated --files-quota-mib 8");
    let mut station = network.start_station(1, &options);
    station.acquire_floor();
    station.wait_for_problem(ProblemKind::Recording);
    station.wait_for_log("started a recording");
    station.send_command("DELETE", "/api/floor", json!({}));
    // The file "a" fits the quota but not the disk, and "d" exceeds the quota beside "b".
    run_to_success(&mut network.create_command("mount -n -t tmpfs -o size=8400k none srv"));
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    let (restart_command, console) = network.create_station_command(1, &options);
    let list_files = || run_to_success(&mut network.create_command("ls srv/files"));
    let recordings = network.get_path("srv/recordings");
    assert_eq!(list_files(), "b\nc\n");
    assert_ne!(count_recordings(&recordings), 0);
    let station = TestStation::start(restart_command, console, &network.get_path("restart.log"));
    let problem = station.wait_for_problem(ProblemKind::Files);
    assert!(problem.contains("are hidden under the disk"), "{problem}");
    assert_eq!(station.find_problem(ProblemKind::Recording), None);
    drop(station);
    run_to_success(&mut network.create_command("umount -nl srv /etc/fstab"));
    assert_eq!(
        (&*list_files(), count_recordings(&recordings)),
        ("a\nd\n", 0)
    );
}

#[test]
fn exit_waits_for_a_hidden_recording_which_may_use_the_reserve_of_its_disk() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    configure_missing_disk(&network);
    fs::create_dir(network.get_path("srv/recordings")).unwrap();
    let file = fs::File::create(network.get_path("srv/recordings/a.mkv")).unwrap();
    file.set_len(990 << 10).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let mut station = network.start_station(1, "--record srv/recordings --state-directory state");
    station.wait_for_problem(ProblemKind::Recording);
    run_to_success(&mut network.create_command("mount -n -t tmpfs -o size=1m none srv"));
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    assert!(network.get_path("srv/recordings/a.mkv").exists());
    run_to_success(&mut network.create_command("umount -nl srv /etc/fstab"));
}

#[test]
fn missing_disk_is_reported_and_gets_what_was_stored_under_its_mount_point() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    for command_line in [
        "mkdir disk srv",
        "mount -n -t tmpfs none disk",
        "mount -n --bind disk srv",
    ] {
        run_to_success(&mut network.create_command(command_line));
    }
    let mut station = network.start_station(1, OPTIONS);
    wait_until("the mount is stored", TIMEOUT, || {
        let mut entries = fs::read_dir(network.get_path("state")).ok()?;
        entries.find(|entry| entry.as_ref().unwrap().path().join("mounts").exists())
    })
    .unwrap();
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    run_to_success(&mut network.create_command("umount -n srv"));

    let station = network.start_station(1, OPTIONS);
    let sender = network.start_station(0, "--audio-input generated");
    sender.acquire_floor();
    let response = sender
        .client
        .post_bytes("/api/files?name=a.txt&repeat_s=2", b"notes");
    assert!(response.unwrap().is_success());
    for kind in [ProblemKind::Recording, ProblemKind::Files] {
        assert!(
            station
                .wait_for_problem(kind)
                .contains("no disk is mounted")
        );
    }
    let recordings = network.get_path("srv/recordings");
    wait_until("both are stored under the mount point", TIMEOUT, || {
        (count_recordings(&recordings) == 1).then(|| station.get_state().files.received.pop())?
    });

    run_to_success(&mut network.create_command("mount -n --bind disk srv"));
    wait_until(
        "both are on the disk, and the turn continues there",
        TIMEOUT,
        || {
            let text = station.client.get_text("/api/files/received/a.txt").ok()?;
            let has_problem = [ProblemKind::Recording, ProblemKind::Files]
                .iter()
                .any(|&kind| station.find_problem(kind).is_some());
            (text == "notes" && count_recordings(&recordings) == 2 && !has_problem).then_some(())
        },
    );
    drop(station);
    run_to_success(&mut network.create_command("umount -nl srv disk"));
    assert_eq!(recordings.read_dir().unwrap().count(), 0);
}

/// Makes `disk` a file system that [`mount_disk`] mounts at `srv`, and that keeps its files in between.
pub fn create_disk(network: &TestNetwork) {
    for command_line in ["mkdir disk srv", "mount -n -t tmpfs none disk"] {
        run_to_success(&mut network.create_command(command_line));
    }
}

pub fn mount_disk(network: &TestNetwork) {
    run_to_success(&mut network.create_command("mount -n --bind disk srv"));
}

pub fn unmount_directories(network: &TestNetwork, names: &str) {
    run_to_success(&mut network.create_command(&format!("umount -nl {names}")));
}

#[test]
fn state_under_the_mount_point_does_not_return_at_the_next_late_mount() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    create_disk(&network);
    let mut station = network.start_station(0, "--state-directory srv/state");
    station.send_command("PUT", "/api/description", json!({"text": "old"}));
    mount_disk(&network);
    station.send_command("PUT", "/api/description", json!({"text": "new"}));
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    unmount_directories(&network, "srv");

    let station = network.start_station(0, "--state-directory srv/state");
    assert_ne!(&*station.get_state().own.description, "old");
    mount_disk(&network);
    wait_until("the disk's description is restored", TIMEOUT, || {
        (&*station.get_state().own.description == "new").then_some(())
    });
    drop(station);
    unmount_directories(&network, "srv disk");
}

#[test]
fn removed_file_stays_removed_on_either_side_of_a_late_mount() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    create_disk(&network);
    let (sender, files) = (network.start_station(0, ""), network.get_path("srv/files"));
    let wait_for_file = |station: &TestStation, name: &str| {
        wait_until(&format!("{name} is listed"), TIMEOUT, || {
            let mut files = station.get_state().files.received.into_iter();
            files.find(|file| file.name == name)
        })
    };
    let receive_and_remove = |station: &TestStation, name: &str| {
        let path = format!("/api/files?name={name}&repeat_s=600");
        assert!(
            sender
                .client
                .post_bytes(&path, name.as_bytes())
                .unwrap()
                .is_success()
        );
        wait_for_file(station, name);
        fs::remove_file(files.join(name)).unwrap();
    };
    mount_disk(&network);
    let mut station = network.start_station(1, OPTIONS);
    receive_and_remove(&station, "a");
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    unmount_directories(&network, "srv");

    let mut station = network.start_station(1, OPTIONS);
    wait_for_file(&station, "a");
    receive_and_remove(&station, "b");
    mount_disk(&network);
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    let record_count = files.join(".lectern/transfers").read_dir().unwrap().count();
    assert_eq!((files.join("a").exists(), record_count), (false, 2));
    unmount_directories(&network, "srv disk");
    // A hidden record would keep its file from a replacement disk.
    assert_eq!(
        files.join(".lectern/transfers").read_dir().unwrap().count(),
        0
    );
}

/// The overlay shows the files of `srv` under another device, so they look like copies of the hidden ones.
#[test]
fn mount_over_its_own_backing_directory_loses_no_file() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    configure_missing_disk(&network);
    let paths = [
        "recordings/a.mkv",
        "files/a",
        "files/.lectern/received/a",
        "files/.lectern/transfers/0",
    ]
    .map(|name| network.get_path("srv").join(name));
    for path in &paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let file = fs::File::create(path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let options = "--record srv/recordings --files-directory srv/files --state-directory srv/state";
    let mut station = network.start_station(0, options);
    for kind in [ProblemKind::Recording, ProblemKind::Files] {
        station.wait_for_problem(kind);
    }
    station.send_command("PUT", "/api/description", json!({"text": "old"}));
    mount_overlay(&network);
    station.send_command("PUT", "/api/description", json!({"text": "new"}));
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
    unmount_directories(&network, "srv /etc/fstab");

    let station = network.start_station(0, "--state-directory srv/state");
    let missing_paths = Vec::from_iter(paths.iter().filter(|path| !path.exists()));
    assert!(missing_paths.is_empty(), "{missing_paths:?}");
    wait_until("the description is restored", TIMEOUT, || {
        (&*station.get_state().own.description == "new").then_some(())
    });
}

/// Mounts at `srv` an overlay that stores its files in the directory that it covers.
pub fn mount_overlay(network: &TestNetwork) {
    for command_line in [
        "mkdir lower work",
        "mount -n -t overlay -o lowerdir=lower,upperdir=srv,workdir=work,userxattr none srv",
    ] {
        run_to_success(&mut network.create_command(command_line));
    }
}
