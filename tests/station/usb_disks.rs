//! A station's directories on the file systems that a USB disk comes with, mounted through FUSE.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs, thread};

use lectern_generator::write_pdf;
use lectern_station::ProblemKind;
use lectern_trace::scenario::Profile;
use serde_json::json;

use crate::lesson::{Lecture, assert_restart_is_repaired};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::support::{ChildProcess, Signal, create_command, spawn_process, wait_until};

const NAMESPACE_VARIABLE: &str = "LECTERN_TEST_USB_NAMESPACE";
const OPTIONS: &str =
    "--state-directory usb/state --files-directory usb/files --record usb/recordings";
/// The name that is sent, in a query, and the name under which the file is stored.
const NAMES: [(&str, &str); 5] = [
    ("Week%203%3A%20Fourier.pdf", "Week 3_ Fourier.pdf"),
    ("Week%203%3F%20Fourier.pdf", "Week 3_ Fourier (2).pdf"),
    ("%C3%9Cbung.txt", "Übung.txt"),
    ("Notes.txt", "Notes.txt"),
    ("notes.txt", "notes (2).txt"),
];

#[derive(Clone, Copy, PartialEq)]
enum FileSystem {
    Exfat,
    Ntfs,
}

/// Runs the calling test in a mount namespace, and returns `true`, unless it is in that namespace.
fn rerun_as_root_in_namespace() -> bool {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        return false;
    }
    assert!(
        fs::metadata("/proc/self").unwrap().uid() == 0,
        "the drivers of exFAT and NTFS need root; pass `--skip usb_disks::` to leave these tests out"
    );
    let mut command = Command::new("unshare");
    command.arg("--mount").arg(env::current_exe().unwrap());
    command.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
    command.env("PATH", format!("{}:/usr/sbin", env::var("PATH").unwrap()));
    assert!(run_to_success(command.env(NAMESPACE_VARIABLE, "1")).contains(" 1 passed"));
    true
}

/// The disk `disk.img`, mounted at `usb` until this is dropped.
struct MountedDisk {
    driver: ChildProcess,
    unmount_command: Command,
}

impl MountedDisk {
    fn format_and_mount(network: &TestNetwork, file_system: FileSystem) -> Self {
        fs::create_dir(network.get_path("usb")).unwrap();
        let image = fs::File::create(network.get_path("disk.img")).unwrap();
        image.set_len(200 << 20).unwrap();
        run_to_success(&mut network.create_command(match file_system {
            FileSystem::Exfat => "mkfs.exfat disk.img",
            FileSystem::Ntfs => "mkntfs --quick --force disk.img",
        }));
        Self::mount(network, file_system)
    }

    fn mount(network: &TestNetwork, file_system: FileSystem) -> Self {
        let run_command = |line: &str| run_to_success(&mut network.create_command(line));
        let device = (file_system == FileSystem::Exfat)
            .then(|| run_command("losetup --find --show disk.img"));
        let mut command = network.create_command(&match &device {
            Some(device) => format!("mount.exfat-fuse -d {device} usb"),
            None => "ntfs-3g -o no_detach,windows_names disk.img usb".into(),
        });
        let disk = Self {
            driver: spawn_process(command.stdout(Stdio::null()).stderr(Stdio::null())),
            unmount_command: network.create_command("umount --lazy usb"),
        };
        let read_device = |name| network.get_path(name).metadata().unwrap().dev();
        wait_until("the disk is mounted", TIMEOUT, || {
            (read_device("usb") != read_device("disk.img")).then_some(())
        });
        // A device that is in use is detached when its driver exits.
        device.map(|device| run_command(&format!("losetup --detach {device}")));
        disk
    }
}

impl Drop for MountedDisk {
    fn drop(&mut self) {
        _ = self.unmount_command.status();
        self.driver.wait_for_exit(TIMEOUT);
    }
}

fn send_file(station: &TestStation, name: &str, content: &[u8], repeat_s: u32) {
    let path = format!("/api/files?name={name}&repeat_s={repeat_s}");
    let response = station.client.post_bytes(&path, content).unwrap();
    assert!(response.is_success(), "{response:?}");
}

#[track_caller]
fn wait_for_file_count(station: &TestStation, count: usize) -> Vec<String> {
    wait_until(&format!("{count} files are listed"), TIMEOUT, || {
        let files = station.get_state().files.received;
        (files.len() == count).then(|| files.into_iter().map(|file| file.name).collect())
    })
}

fn stop_station(mut station: TestStation) {
    for kind in [
        ProblemKind::Files,
        ProblemKind::Recording,
        ProblemKind::StateDirectory,
    ] {
        assert_eq!(station.find_problem(kind), None);
    }
    assert!(station.process.terminate(TIMEOUT).unwrap().success());
}

fn check_files(file_system: FileSystem) {
    if rerun_as_root_in_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let disk = MountedDisk::format_and_mount(&network, file_system);
    let station = network.start_station(0, OPTIONS);
    for (index, (sent_name, stored_name)) in NAMES.into_iter().enumerate() {
        // ntfs-3g tells names apart by their case.
        let stored_name = match (file_system, sent_name) {
            (FileSystem::Ntfs, "notes.txt") => sent_name,
            _ => stored_name,
        };
        send_file(&station, sent_name, &[index as u8; 20_000], 2);
        let names = wait_for_file_count(&station, index + 1);
        assert!(names.contains(&stored_name.into()), "{names:?}");
        let path = network.get_path("usb/files").join(stored_name);
        assert!(fs::read(path).unwrap() == [index as u8; 20_000]);
    }
    // The edit has the same size, and can have the same coarse time as the station's last write.
    send_file(&station, "edited", &[9; 20_000], 2);
    wait_for_file_count(&station, NAMES.len() + 1);
    let file = fs::File::options()
        .write(true)
        .open(network.get_path("usb/files/edited"));
    file.unwrap().write_all_at(b"private", 0).unwrap();
    assert!(
        station
            .client
            .get_text("/api/files/received/edited")
            .is_err()
    );
    send_file(&station, NAMES[0].0, &[0; 20_000], 600);
    stop_station(station);

    // A new mount changes the inode numbers.
    drop(disk);
    let _disk = MountedDisk::mount(&network, file_system);
    let station = network.start_station(0, OPTIONS);
    wait_until("the resumed file has come back", TIMEOUT, || {
        (station.get_state().link.echo_count > 1500).then_some(())
    });
    wait_for_file_count(&station, NAMES.len());
    assert_eq!(station.get_state().files.incoming, []);
    let response = station
        .client
        .get_text("/api/files/received/Week%203_%20Fourier.pdf");
    assert!(response.unwrap().as_bytes() == [0; 20_000]);
    stop_station(station);
}

fn check_deck_recording_and_export(file_system: FileSystem) {
    if rerun_as_root_in_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let _disk = MountedDisk::format_and_mount(&network, file_system);
    let options = format!("{OPTIONS} --audio-input generated");
    let (command, console) = network.create_station_command(0, &options);
    let mut station = TestStation::start(command, console, &network.get_path("0.log"));
    let url = format!("http://{console}/api/deck?name=Week%203%3A%20Fourier.pdf");
    let deck = write_pdf(&[("/MediaBox[0 0 960 540]", "", ""); 2], &[]);
    (ureq::put(url).config().proxy(None).build().send(&deck)).unwrap();
    station.acquire_floor();
    station.send_command("PUT", "/api/deck/page", json!({"page": 2}));
    wait_until("the recording is written", TIMEOUT, || {
        (station.get_state().link.echo_count > 1500).then_some(())
    });
    station.process.send_signal(Signal::SIGKILL);
    station.process.wait_for_exit(TIMEOUT).unwrap();

    let station = network.start_station(0, OPTIONS);
    let deck = station.get_state().deck.unwrap();
    assert_eq!((&*deck.name, deck.page), ("Week 3: Fourier.pdf", 2));
    stop_station(station);
    let export_seminar = |directory: &Path| {
        let mut command = create_command("export");
        command.args(["recordings", "--output", "seminar.mp4"]);
        command.current_dir(directory).output().unwrap()
    };
    let output = export_seminar(&network.get_path("usb"));
    assert!(output.status.success(), "{output:?}");
    assert!(
        network
            .get_path("usb/seminar.mp4")
            .metadata()
            .unwrap()
            .len()
            > 1000
    );
    assert!(!export_seminar(&network.get_path("usb")).status.success());
}

fn check_repair(file_system: FileSystem) {
    if rerun_as_root_in_namespace() {
        return;
    }
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let _disk = MountedDisk::format_and_mount(&lecture.network, file_system);
    std::os::unix::fs::symlink("usb", lecture.network.get_path("recordings")).unwrap();
    assert_restart_is_repaired(&mut lecture);
}

#[test]
fn recording_is_repaired_on_exfat() {
    check_repair(FileSystem::Exfat);
}

#[test]
fn recording_is_repaired_on_ntfs() {
    check_repair(FileSystem::Ntfs);
}

#[test]
fn files_are_sent_and_stored_on_exfat() {
    check_files(FileSystem::Exfat);
}

#[test]
fn files_are_sent_and_stored_on_ntfs() {
    check_files(FileSystem::Ntfs);
}

#[test]
fn deck_recording_and_export_work_on_exfat() {
    check_deck_recording_and_export(FileSystem::Exfat);
}

#[test]
fn deck_recording_and_export_work_on_ntfs() {
    check_deck_recording_and_export(FileSystem::Ntfs);
}
