//! `lectern export`, and the files of releases 0.2.0 and 0.3.0.

mod archive;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::thread::sleep;
use std::time::Duration;

use lectern_trace::scenario::Profile;
use lectern_types::MediaKind;
use serde_json::{Value, json};

use crate::network::{TIMEOUT, TOKEN, TestNetwork, TestStation, run_to_success};
use crate::support::{create_command, wait_until};

/// The name, without its date, of each recording of 0.2.0: slides and a voice, and a red camera.
const OLD_RECORDINGS: [&str; 2] = ["T18-03-38Z_station0.mkv", "T18-03-40Z_station2.mkv"];

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures/0.2.0")
        .join(name)
}

fn copy_old_recordings(directory: &Path, date: &str) {
    for name in OLD_RECORDINGS {
        let source = get_fixture_path(&format!("recordings/2027-01-08{name}"));
        fs::copy(source, directory.join(format!("{date}{name}"))).unwrap();
    }
}

fn create_export_command(directory: &Path, arguments: &str) -> Command {
    let mut command = create_command("export");
    command.current_dir(directory).args(arguments.split(' '));
    command
}

fn probe_video(path: &Path) -> Value {
    let mut command = Command::new("ffprobe");
    command.args("-v error -of json -show_format -show_streams -show_chapters".split(' '));
    serde_json::from_str(&run_to_success(command.arg(path))).unwrap()
}

fn is_pixel_red(path: &Path, time_s: f64, x: u32, y: u32) -> bool {
    let mut command = Command::new("ffmpeg");
    command.args(["-ss", &time_s.to_string(), "-i"]).arg(path);
    let options = format!("-frames:v 1 -vf crop=2:2:{x}:{y} -pix_fmt rgb24 -f rawvideo -");
    let pixel = command.args(options.split(' ')).output().unwrap().stdout;
    pixel[0] > 200 && pixel[1] < 80
}

#[track_caller]
fn assert_error(output: std::io::Result<Output>, expected: &str) {
    let output = output.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && message.contains(expected),
        "{output:?}"
    );
}

#[test]
fn key_file_configuration_and_recordings_of_0_2_0_still_open() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    for name in ["network.key", "station.toml"] {
        fs::copy(get_fixture_path(name), network.get_path(name)).unwrap();
    }
    fs::write(network.get_path("console.token"), TOKEN).unwrap();
    let (addresses, console) = (network.addresses[0], network.allocate_address());
    let options = format!(
        "--config station.toml --downlink {} --uplink {} --uplink-source {} --console {console} \
         --video-input rtp://{} --rtp-output {}",
        addresses.downlink,
        network.bus.get_uplink_address(),
        addresses.uplink_source,
        network.allocate_address(),
        network.rtp_output,
    );
    let mut command = create_command("station");
    command
        .current_dir(network.get_path(""))
        .args(options.split(' '));
    let sender = TestStation::start(command, console, &network.get_path("0.log"));
    let receiver = network.start_station(1, "");
    let grant = sender.acquire_floor();
    assert_eq!(
        wait_until("the sender is received", TIMEOUT, || receiver
            .find_grant("Liège")),
        grant
    );
    drop((sender, receiver));

    let path = network.get_path("old.mp4");
    run_to_success(
        create_command("export")
            .arg(get_fixture_path("recordings"))
            .arg("--output")
            .arg(&path),
    );
    let info = probe_video(&path);
    assert_eq!(info["format"]["tags"]["artist"], "station0, station2");
    assert_eq!(
        [0, 1].map(|index| &info["streams"][index]["codec_name"]),
        ["h264", "aac"]
    );
    assert_eq!(info["chapters"].as_array().unwrap().len(), 3, "{info}");
    let has_camera = [0.5, 3.0].map(|time_s| is_pixel_red(&path, time_s, 1728, 480));
    assert_eq!(has_camera, [false, true]);
}

#[test]
fn recording_of_0_3_0_keeps_its_title_slides_and_pointer() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_export_command(directory.path(), "--output old.mp4");
    let output = command
        .arg(get_fixture_path("../0.3.0/recordings"))
        .output()
        .unwrap();
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{output:?}"
    );
    let path = directory.path().join("old.mp4");
    let info = probe_video(&path);
    assert_eq!(info["format"]["tags"]["title"], "Optics");
    assert_eq!(info["chapters"].as_array().unwrap().len(), 3, "{info}");
    assert!(is_pixel_red(&path, 3.0, 768, 324));
}

#[test]
fn recordings_of_format_2_keep_their_seminars_speakers_slides_and_outage() {
    let (directory, path) = (
        tempfile::tempdir().unwrap(),
        get_fixture_path("../format-2/recordings"),
    );
    assert_eq!(
        run_to_success(create_export_command(directory.path(), "--list").arg(&path)),
        "2027-01-10T17-28-41Z  11 s  \"Optics\"  Leuven, Namur  (3 s lost in outages)\n\
         2027-01-10T17-28-57Z  3 s  \"Waves\"  Namur\n"
    );
    let mut command = create_export_command(
        directory.path(),
        "--output a.mp4 --seminar 2027-01-10T17-28-41",
    );
    let output = command.arg(&path).output().unwrap();
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{output:?}"
    );
    let path = directory.path().join("a.mp4");
    assert_eq!(probe_video(&path)["chapters"].as_array().unwrap().len(), 3);
    assert!(
        is_pixel_red(&path, 4.0, 1728, 260),
        "the AV1 camera is missing"
    );
}

#[test]
fn seminar_of_running_stations_is_exported_while_it_is_recorded() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let sender = network.start_station(0, "--audio-input generated --screen-input generated");
    let receiver = network.start_station(1, "--record recordings");
    sender.send_command(
        "PUT",
        "/api/screen",
        json!({"size": "640x360", "screen": "static"}),
    );
    sender.send_command(
        "PUT",
        "/api/description",
        json!({"text": "Optics\nDetails"}),
    );
    sender.acquire_floor();
    sender.send_command("POST", "/api/presenter", json!({}));
    wait_until("the pointer is received", TIMEOUT, || {
        _ = sender
            .client
            .send_request("PUT", "/api/pointer", Some(&json!({"x": 0.5, "y": 0.25})));
        receiver.get_state().pointer
    });
    sleep(Duration::from_secs(3));

    run_to_success(&mut create_export_command(
        &network.get_path(""),
        "recordings --output live.mp4",
    ));
    let path = network.get_path("live.mp4");
    let format = &probe_video(&path)["format"];
    assert_eq!(format["tags"]["title"], "Optics");
    let duration_s: f64 = format["duration"].as_str().unwrap().parse().unwrap();
    assert!(is_pixel_red(&path, duration_s - 0.5, 768, 324));
}

#[test]
fn seminars_are_listed_and_selected_and_bad_arguments_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let create_export = |arguments| create_export_command(directory.path(), arguments);
    assert_error(
        create_export(". --output a.mp4").output(),
        "has no recordings",
    );
    assert_error(
        create_export("missing --output a.mp4").output(),
        "cannot read \"missing\"",
    );
    for date in ["2027-01-08", "2027-01-15"] {
        copy_old_recordings(directory.path(), date);
    }
    fs::write(directory.path().join("b.mp4"), "precious").unwrap();
    let listing = run_to_success(&mut create_export(". --list"));
    assert_eq!(
        listing,
        "2027-01-08T18-03-38Z  5 s  station0, station2\n2027-01-15T18-03-38Z  5 s  station0, station2\n"
    );
    for (arguments, expected) in [
        (
            ". --output a.mp4 --seminar 2027-01",
            "matches 2 of these seminars",
        ),
        (". --output a.mkv", "ends in .mp4"),
        (". --output b.mp4", "--overwrite replaces it"),
        (". --output missing/a.mp4", "missing/a.mp4"),
    ] {
        assert_error(create_export(arguments).output(), expected);
    }
    assert_error(
        create_export(". --output a.mp4").env("PATH", "").output(),
        "apt install ffmpeg",
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 5);
    assert_eq!(
        fs::read(directory.path().join("b.mp4")).unwrap(),
        b"precious"
    );

    for (arguments, date) in [
        (". --output b.mp4 --overwrite", "2027-01-15"),
        (
            ". --output b.mp4 --overwrite --seminar 2027-01-08",
            "2027-01-08",
        ),
    ] {
        run_to_success(&mut create_export(arguments));
        let info = probe_video(&directory.path().join("b.mp4"));
        assert!(
            info["format"]["tags"]["creation_time"]
                .as_str()
                .unwrap()
                .starts_with(date)
        );
    }
}

#[test]
fn export_under_nohup_outlasts_a_hangup() {
    let _cores = crate::support::reserve_cores(2);
    let directory = tempfile::tempdir().unwrap();
    copy_old_recordings(directory.path(), "2027-01-08");
    // The export gets SIGHUP whenever it starts ffmpeg.
    let script = "#!/bin/sh\nkill -HUP $PPID && touch \"$0.signalled\"\nPATH=${PATH#*:}\nexec ffmpeg \"$@\"\n";
    fs::write(directory.path().join("script"), script).unwrap();
    // A file that this process has written could be open in another test's child, and so not be executable.
    let mut command = Command::new("install");
    run_to_success(command.args(["script", "ffmpeg"]).current_dir(&directory));
    let search_path = format!(
        "{}:{}",
        directory.path().display(),
        std::env::var("PATH").unwrap()
    );
    let mut command = Command::new("nohup");
    command
        .arg(crate::support::LECTERN_PATH)
        .args("export . --output a.mp4".split(' '));
    run_to_success(command.current_dir(&directory).env("PATH", search_path));
    for name in ["ffmpeg.signalled", "a.mp4"] {
        assert!(directory.path().join(name).exists(), "{name}");
    }
}

#[test]
fn recording_and_files_directory_of_0_4_0_open_whole() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let fixtures =
        ["recordings", "files"].map(|name| get_fixture_path(&format!("../0.4.0/{name}")));
    run_to_success(network.create_command("cp -r -t .").args(fixtures));
    let output = create_export_command(&network.get_path(""), "recordings --output old.mp4")
        .output()
        .unwrap();
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{output:?}"
    );
    let info = probe_video(&network.get_path("old.mp4"));
    assert_eq!(info["format"]["tags"]["title"], "Optics");
    assert_eq!(info["chapters"].as_array().unwrap().len(), 2, "{info}");

    let station = network.start_station(0, "--files-directory files");
    let incoming = wait_until("both files are listed", TIMEOUT, || {
        let mut files = station.get_state().files;
        files.received.pop().and(files.incoming.pop())
    });
    // The fixture has ten of the file's 745 symbols.
    assert_eq!(
        (&*incoming.name, incoming.received_bytes),
        ("sevens.bin", 1_000_000 * 10 / 745)
    );
    let text = station.client.get_text("/api/files/received/notes.txt");
    assert_eq!(text.unwrap(), "Read chapter 4.");
}

#[test]
fn video_is_synchronized_before_it_is_named_and_its_directory_afterwards() {
    let network = TestNetwork::start(Profile::Clear, 2);
    let directory = network.get_path("").canonicalize().unwrap();
    let mut command = create_export_command(&directory, "--output a.mp4");
    let shim = network.build_shim(include_str!("sync_log_shim.c"));
    command.env("LD_PRELOAD", shim);
    run_to_success(command.arg(get_fixture_path("../0.4.0/recordings")));
    let log = fs::read_to_string(directory.join("syncs")).unwrap();
    let expected_end = format!(".mp4 missing\n{} exists\n", directory.display());
    assert!(log.ends_with(&expected_end), "{log}");
}

#[test]
fn reader_finds_every_frame_that_ffprobe_finds_in_the_recordings_of_each_release() {
    for release in ["0.2.0", "0.3.0", "0.4.0", "format-2"] {
        for entry in fs::read_dir(get_fixture_path(&format!("../{release}/recordings"))).unwrap() {
            let path = entry.unwrap().path();
            let contents = lectern_record::read_contents(fs::File::open(&path).unwrap()).unwrap();
            let mut command = Command::new("ffprobe");
            command.args("-v error -show_entries packet=size -of csv".split(' '));
            let packet_count = run_to_success(command.arg(&path)).matches("packet").count();
            let frame_count = contents.frames.iter().map(Vec::len).sum();
            assert_eq!(
                (
                    frame_count,
                    contents.damaged_byte_count,
                    contents.missing_end_ms
                ),
                (packet_count, 0, None),
                "{path:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the changed frame is not reported")]
fn known_issue_changed_byte_in_a_recording_of_0_4_0_is_not_reported() {
    let path = get_fixture_path("../0.4.0/recordings/2027-01-10T01-27-19Z_station0.mkv");
    let read_contents = |path| lectern_record::read_contents(fs::File::open(path).unwrap());
    let frame = read_contents(&path).unwrap().frames[MediaKind::Audio as usize][50];
    let packet = frame.read_data(&fs::File::open(&path).unwrap()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(packet.len()).position(|data| data == packet);
    bytes[offset.unwrap() + packet.len() / 2] ^= 1;
    let directory = tempfile::tempdir().unwrap();
    let changed_path = directory.path().join("changed.mkv");
    fs::write(&changed_path, bytes).unwrap();
    let damaged_byte_count = read_contents(&changed_path).unwrap().damaged_byte_count;
    assert!(damaged_byte_count > 0, "the changed frame is not reported");
}

#[test]
fn read_error_after_the_indexing_is_a_warning() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let mut speaker = network.start_station(0, "--audio-input generated --record recordings");
    speaker.acquire_floor();
    speaker.wait_for_log("started a recording");
    assert!(speaker.process.terminate(TIMEOUT).unwrap().success());
    let mut command = create_export_command(&network.get_path(""), "recordings --output a.mp4");
    let shim = network.build_shim(include_str!("read_error_shim.c"));
    let output = command.env("LD_PRELOAD", shim).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && message.contains("lacks parts"),
        "{output:?}"
    );
}
