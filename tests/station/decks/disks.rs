//! Stalled and failed directories, and those that release 0.3.0 wrote.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};

use lectern_station::ProblemKind::{Files, KeyFile, Recording, ScreenInput, StateDirectory};
use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::json;

use super::{DeckStation, create_blank_deck, remove_uploaded_files, wait_for_saved_page};
use crate::media::read_time;
use crate::network::{TIMEOUT, TestNetwork, run_to_success};
use crate::support::{Signal, wait_until};

const OPTIONS: &str = "--audio-input generated --screen-input disk/talk.pdf --record disk/recordings \
    --state-directory disk/state --files-directory disk/files";

/// Starts station 0 with all of its directories on a disk that stalls while the file `stalled` exists.
fn start_on_disk(network: &mut TestNetwork, options: &str) -> DeckStation {
    fs::create_dir(network.get_path("disk")).unwrap();
    fs::write(network.get_path("disk/talk.pdf"), create_blank_deck(2)).unwrap();
    fs::copy(
        network.get_path("network.key"),
        network.get_path("disk/key"),
    )
    .unwrap();
    let (mut command, console) = network.create_station_command(0, &format!("{OPTIONS} {options}"));
    let shim = network.build_shim(include_str!("../stalled_directory_shim.c"));
    command.env("LD_PRELOAD", shim);
    DeckStation::from_command(network, 0, command, console)
}

#[track_caller]
fn wait_for_recovery(station: &DeckStation) {
    wait_until("the disk's problems end", TIMEOUT, || {
        let mut kinds = [Files, ScreenInput, StateDirectory].into_iter();
        (kinds.all(|kind| station.find_problem(kind).is_none())).then_some(())
    });
}

/// The stall lasts until every command has been answered, so one disk call under the driver's lock fails this.
#[test]
fn stalled_directories_are_reported_and_stop_neither_sound_nor_commands() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let mut lecturer = start_on_disk(&mut network, "--key-file disk/key");
    let viewer_options = format!("--rtp-output {}", network.rtp_output);
    let viewer = DeckStation::start(&mut network, 1, &viewer_options);
    let grant = lecturer.acquire_floor();
    let probe = network.start_probe(grant.slot, MediaKind::Audio);
    assert_eq!(lecturer.upload_deck(&create_blank_deck(1500)).0, 200);
    probe.wait_for_frames(read_time(), 10);

    fs::write(network.get_path("stalled"), "").unwrap();
    lecturer.station.process.send_signal(Signal::SIGHUP);
    std::thread::scope(|scope| {
        let selection = scope.spawn(|| {
            let request = ureq::put(format!("http://{}/api/screen", lecturer.console)).config();
            (request.proxy(None).timeout_global(Some(TIMEOUT)).build())
                .send(r#"{"screen": "disk/talk.pdf"}"#)
        });
        let deck_upload = scope.spawn(|| lecturer.upload_deck(&create_blank_deck(1)).0);
        let file_upload = scope.spawn(|| lecturer.client.post_bytes("/api/files?name=a", b"text"));
        for kind in [Files, KeyFile, Recording, ScreenInput, StateDirectory] {
            assert!(lecturer.wait_for_problem(kind).contains("too slow"));
        }
        assert_eq!(deck_upload.join().unwrap(), 409);
        assert_eq!(file_upload.join().unwrap().unwrap().status, 409);

        // This page is too far from the first to have been prepared.
        lecturer.turn_page(1400);
        viewer.wait_for_page(1400);
        lecturer.send_command("DELETE", "/api/deck", json!({}));
        assert_eq!(lecturer.get_state().deck, None);
        lecturer.send_command("PUT", "/api/screen", json!({"screen": "off"}));
        probe.wait_for_frames(read_time(), 50);
        assert_eq!(viewer.find_grant("station-0"), Some(grant));

        fs::remove_file(network.get_path("stalled")).unwrap();
        let result = selection.join().unwrap();
        assert!(
            matches!(result, Err(ureq::Error::StatusCode(400))),
            "a later request supersedes it"
        );
    });
    wait_for_recovery(&lecturer);
    assert_eq!(lecturer.get_state().deck, None);
}

#[test]
fn unprepared_image_does_not_wait_for_a_stalled_disk() {
    turn_image_deck_in_a_stall(0);
}

#[test]
#[should_panic(expected = "an image waited for its stalled disk")]
fn known_issue_image_of_a_deck_over_256_mib_waits_for_a_stalled_disk() {
    turn_image_deck_in_a_stall(lectern_deck::MAX_DECK_BYTES - 100_000);
}

/// The last image is followed by `padding_bytes` zeros, which take no space.
fn turn_image_deck_in_a_stall(padding_bytes: u64) {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let lecturer = start_on_disk(&mut network, "");
    fs::create_dir(network.get_path("disk/images")).unwrap();
    run_to_success(
        &mut network.create_command(
            "ffmpeg -f lavfi -i testsrc2=s=64x48 -frames:v 1500 disk/images/%04d.png",
        ),
    );
    let path = network.get_path("disk/images/1500.png");
    let file = fs::File::options().write(true).open(path).unwrap();
    (file.set_len(file.metadata().unwrap().len() + padding_bytes)).unwrap();
    lecturer.acquire_floor();
    lecturer.send_command("PUT", "/api/screen", json!({"screen": "disk/images"}));
    fs::write(network.get_path("stalled"), "").unwrap();
    // This page is too far from the first to have been prepared.
    lecturer.turn_page(1400);
    wait_until("the stall is reported", TIMEOUT, || {
        let mut problems = lecturer.get_state().problems.into_iter();
        problems.find(|problem| problem.message.contains("too slow"))
    });
    if padding_bytes == 0 {
        lecturer.wait_for_page(1400);
    }
    let is_shown = (lecturer.get_state().shown_decks.into_iter().flatten())
        .any(|deck| deck.page == Some(1400));
    fs::remove_file(network.get_path("stalled")).unwrap();
    lecturer.wait_for_page(1400);
    assert!(is_shown, "an image waited for its stalled disk");
}

fn upload_images(network: &TestNetwork, lecturer: &DeckStation, count: usize) {
    let command_line = "ffmpeg -f lavfi -i testsrc2=s=64x48 -frames:v 1 image.png";
    run_to_success(&mut network.create_command(command_line));
    let (image, mut body) = (fs::read(network.get_path("image.png")).unwrap(), Vec::new());
    for number in 1..=count {
        let header = format!(
            "--B\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{number:04}.png\"\r\n\r\n"
        );
        body.extend([header.as_bytes(), &image, b"\r\n"].concat());
    }
    body.extend(b"--B--\r\n");
    let request = ureq::put(format!("http://{}/api/deck", lecturer.console))
        .header("Content-Type", "multipart/form-data; boundary=B");
    request.config().proxy(None).build().send(&body).unwrap();
    wait_for_saved_page(network, 1);
}

/// Makes the state directory a link to `name`, atomically like a mount.
pub(super) fn select_state_disk(network: &TestNetwork, name: &str) {
    symlink(name, network.get_path("link")).unwrap();
    fs::rename(network.get_path("link"), network.get_path("state")).unwrap();
}

#[test]
fn uploaded_image_that_a_mount_hides_is_shown() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    for name in ["mount-point", "disk"] {
        fs::create_dir(network.get_path(name)).unwrap();
    }
    select_state_disk(&network, "mount-point");
    let lecturer = DeckStation::start(&mut network, 0, "");
    upload_images(&network, &lecturer, 1500);
    // This file delays the copy until the page has been read.
    fs::write(network.get_path("file"), "").unwrap();
    select_state_disk(&network, "file");
    // This page is too far from the first to have been prepared.
    lecturer.turn_page(1400);
    lecturer.acquire_floor();
    lecturer.wait_for_page(1400);
    select_state_disk(&network, "disk");
    wait_for_saved_page(&network, 1400);
    assert_eq!(lecturer.get_deck().problems, [""; 0]);
}

#[test]
fn uploaded_images_that_were_lost_with_their_disk_are_a_problem_until_another_upload() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let lecturer = DeckStation::start(&mut network, 0, "");
    upload_images(&network, &lecturer, 2);
    remove_uploaded_files(&network);
    fs::rename(network.get_path("state"), network.get_path("failed")).unwrap();
    wait_until("the loss is reported", TIMEOUT, || {
        let mut problems = lecturer.get_state().problems.into_iter();
        problems.find(|problem| problem.message.contains("must be uploaded again"))
    });
    assert_eq!(lecturer.upload_deck(&create_blank_deck(1)).0, 200);
    wait_until("the problem ends", TIMEOUT, || {
        lecturer
            .find_problem(StateDirectory)
            .is_none()
            .then_some(())
    });
}

#[test]
fn station_starts_and_speaks_with_stalled_directories_and_uses_them_later() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("stalled"), "").unwrap();
    let start_time = Instant::now();
    let lecturer = start_on_disk(&mut network, "");
    assert!(start_time.elapsed() < Duration::from_secs(15));
    lecturer.acquire_floor();
    for kind in [Files, ScreenInput, StateDirectory] {
        lecturer.wait_for_problem(kind);
    }
    fs::remove_file(network.get_path("stalled")).unwrap();
    lecturer.wait_for_page(1);
    wait_for_recovery(&lecturer);
}

#[test]
fn position_is_saved_without_another_turn_once_the_state_directory_recovers() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::write(network.get_path("talk.pdf"), create_blank_deck(3)).unwrap();
    let lecturer = DeckStation::start(&mut network, 0, "--screen-input talk.pdf");
    _ = fs::remove_dir_all(network.get_path("state"));
    fs::write(network.get_path("state"), "not a directory").unwrap();
    lecturer.turn_page(2);
    assert!(
        lecturer
            .wait_for_problem(StateDirectory)
            .contains("--state-directory")
    );
    fs::remove_file(network.get_path("state")).unwrap();
    wait_for_recovery(&lecturer);
    lecturer.kill_at_page(&network, 2);
}

#[test]
fn state_and_files_directories_of_release_0_3_0_open() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let fixture = |name| format!("{}/tests/fixtures/0.3.0/{name}", env!("CARGO_MANIFEST_DIR"));
    run_to_success(
        network
            .create_command("cp -r -t .")
            .args(["state", "files"].map(fixture)),
    );
    // The position has the absolute paths of the directory in which the fixture was written.
    let mut entries = network.get_path("state").read_dir().unwrap();
    let path = entries
        .next()
        .unwrap()
        .unwrap()
        .path()
        .join("position.json");
    let directory = network.get_path("").canonicalize().unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        text.replace("/tmp/lectern", directory.to_str().unwrap()),
    )
    .unwrap();

    for page in [2, 3] {
        let station = DeckStation::start(&mut network, 0, "--files-directory files");
        let deck = station.get_deck();
        assert_eq!(
            (&*deck.name, deck.page, deck.page_count),
            ("talk.pdf", page, 3)
        );
        wait_until("the file is listed", TIMEOUT, || {
            station.get_state().files.received.pop()
        });
        let text = station.client.get_text("/api/files/received/notes.txt");
        assert_eq!(text.unwrap(), "Read chapter 3.");
        station.turn_page(3);
        station.kill_at_page(&network, 3);
    }
}
