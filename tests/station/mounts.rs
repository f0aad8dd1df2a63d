//! A station whose recordings and files are on a disk that is mounted late.

use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;

use crate::network::{TIMEOUT, TestNetwork, run_to_success};
use crate::support::{reserve_cores, wait_until};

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

#[test]
fn missing_disk_is_reported_and_gets_what_was_stored_under_its_mount_point() {
    if env::var_os(NAMESPACE_VARIABLE).is_none() {
        let _cores = reserve_cores(1);
        let mut command = Command::new("unshare");
        command
            .args(["--map-root-user", "--mount"])
            .arg(env::current_exe().unwrap());
        command.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
        return assert!(run_to_success(command.env(NAMESPACE_VARIABLE, "1")).contains(" 1 passed"));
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
    assert_eq!(count_recordings(&recordings), 0);
}
