//! Past seminars and their videos in the HTTP API.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use lectern_trace::scenario::{Link, Profile};
use serde_json::{Value, json};

use super::{OLD_RECORDINGS, copy_old_recordings};
use crate::network::{TIMEOUT, TestNetwork, TestStation};
use crate::support::{count_processes, wait_until};

/// An export gets only the processor time that other tests leave.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(600);
const SEMINAR_PATH: &str = "/api/recordings/2027-01-08T18-03-38Z";
const NEXT_SEMINAR_PATH: &str = "/api/recordings/2027-01-15T18-03-38Z";
/// Runs ffmpeg, except that the last step of an export notes its scheduling policy and never ends.
const STALLING_FFMPEG: &str = "#!/bin/sh\nPATH=${PATH#*:}\ncase \"$*\" in *concat*)\n\
    cut -d ' ' -f 41 /proc/$$/stat > ../policy; exec sleep 600;; esac\nexec ffmpeg \"$@\"\n";
/// Runs ffmpeg, except that the encoder of the first part is killed once for each file `kill-*`.
const KILLED_FFMPEG: &str = "#!/bin/sh\nPATH=${PATH#*:}\ncase \"$*\" in *' 0-0.mkv'*)\n\
    for name in ../../kill-*; do rm $name && kill -KILL $$; done;; esac\nexec ffmpeg \"$@\"\n";

/// Starts a station with two seminars of 0.2.0, whose programs are in `search_path`.
fn start_archive(network: &mut TestNetwork, search_path: &str) -> TestStation {
    let directory = network.get_path("recordings");
    fs::create_dir(&directory).unwrap();
    for date in ["2027-01-08", "2027-01-15"] {
        copy_old_recordings(&directory, date);
    }
    let options = format!("--record {}", directory.display());
    let (mut command, console) = network.create_station_command(0, &options);
    command.env("PATH", search_path);
    TestStation::start(command, console, &network.get_path("0.log"))
}

/// Like [`start_archive`], with the shell `script` in place of ffmpeg.
fn start_archive_with_ffmpeg(network: &mut TestNetwork, script: &str) -> TestStation {
    let script_path = network.get_path("ffmpeg");
    fs::write(&script_path, script).unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o755)).unwrap();
    let directory = network.get_path("").display().to_string();
    let search_path = format!("{directory}:{}", std::env::var("PATH").unwrap());
    start_archive(network, &search_path)
}

fn get_json(station: &TestStation, path: &str) -> Value {
    station.client.get_json(path).unwrap()
}

#[track_caller]
fn assert_refused(station: &TestStation, method: &str, path: &str, expected: (u16, &str)) {
    let response = station.client.send_request(method, path, None).unwrap();
    let is_expected = response.status == expected.0 && response.body.contains(expected.1);
    assert!(is_expected, "{method} {path}: {response:?}");
}

/// Exports the seminar at `path`, and returns its `video` when the export has ended.
fn export_seminar(station: &TestStation, path: &str) -> Value {
    station.send_command("POST", &format!("{path}/export"), json!({}));
    wait_until("the export ends", EXPORT_TIMEOUT, || {
        Some(get_json(station, path)["video"].take()).filter(|video| video["state"] != "exporting")
    })
}

fn list_video_directory(network: &TestNetwork, pattern: &str) -> Vec<String> {
    let entries = fs::read_dir(network.get_path("recordings/videos"));
    let names = (entries.into_iter().flatten())
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.contains(pattern)).collect()
}

#[test]
fn video_of_0_2_0_is_served_until_its_seminar_grows() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let station = start_archive(&mut network, &std::env::var("PATH").unwrap());
    let guest_path = network.get_path(&format!("recordings/2027-01-08{}", OLD_RECORDINGS[1]));
    fs::rename(&guest_path, network.get_path("guest")).unwrap();
    fs::write(network.get_path("recordings/film.mkv"), "other").unwrap();
    let listing = get_json(&station, "/api/recordings");
    let speakers = [0, 1].map(|index| listing["seminars"][index]["speakers"].clone());
    assert_eq!(
        speakers,
        [json!(["station0", "station2"]), json!(["station0"])]
    );
    assert!(
        listing["warnings"][0]
            .as_str()
            .unwrap()
            .contains("film.mkv")
    );
    let video_path = format!("{SEMINAR_PATH}/video");
    assert_refused(&station, "GET", &video_path, (409, "has no video"));
    assert_refused(
        &station,
        "GET",
        "/api/recordings/..%2Fx/video",
        (404, "no recorded seminar"),
    );

    let video = export_seminar(&station, SEMINAR_PATH);
    assert_eq!(video["chapters"][2]["title"], "Slide 3", "{video}");
    let first_url = video["url"].as_str().unwrap();
    let response = station.client.send_request("HEAD", first_url, None);
    assert_eq!(response.unwrap().status, 200);

    fs::rename(network.get_path("guest"), &guest_path).unwrap();
    assert_eq!(
        get_json(&station, SEMINAR_PATH)["video"],
        json!({"state": "outdated"})
    );
    assert_refused(&station, "GET", &video_path, (409, "has grown"));
    let video = export_seminar(&station, SEMINAR_PATH);
    assert_eq!(video["state"], "ready", "{video}");
    assert_refused(&station, "GET", first_url, (409, "has grown"));
    assert_eq!(list_video_directory(&network, ".mp4").len(), 1);

    // A video that is made again of equally long recordings has another URL too.
    for name in list_video_directory(&network, ".json") {
        fs::remove_file(network.get_path(&format!("recordings/videos/{name}"))).unwrap();
    }
    let (second_url, video) = (video["url"].clone(), export_seminar(&station, SEMINAR_PATH));
    assert_refused(
        &station,
        "GET",
        second_url.as_str().unwrap(),
        (409, "exported again"),
    );

    drop(station);
    let restarted_station = network.start_station(0, "--record recordings");
    assert_eq!(get_json(&restarted_station, SEMINAR_PATH)["video"], video);
}

#[test]
fn export_has_idle_priority_and_leaves_nothing_after_a_cancellation_or_a_crash_of_the_station() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let station = start_archive_with_ffmpeg(&mut network, STALLING_FFMPEG);
    let directory = network.get_path("").display().to_string();
    let [path, next_path] = [SEMINAR_PATH, NEXT_SEMINAR_PATH].map(|path| format!("{path}/export"));
    let policy_path = network.get_path("recordings/videos/policy");
    let wait_for_last_step = || {
        let policy = wait_until("the last step starts", EXPORT_TIMEOUT, || {
            fs::read_to_string(&policy_path)
                .ok()?
                .trim()
                .parse::<i32>()
                .ok()
        });
        assert_eq!(policy, libc::SCHED_IDLE);
        fs::remove_file(&policy_path).unwrap();
    };

    station.send_command("POST", &path, json!({}));
    wait_for_last_step();
    wait_until("the progress is reported", EXPORT_TIMEOUT, || {
        let progress = get_json(&station, SEMINAR_PATH)["video"]["progress"].as_f64();
        progress.filter(|progress| *progress >= 0.9)
    });
    assert_refused(&station, "POST", &next_path, (409, "another seminar"));
    station.send_command("DELETE", &path, json!({}));
    assert_eq!(
        get_json(&station, SEMINAR_PATH)["video"]["state"],
        "missing"
    );

    // The next worker waits until the cancelled one has ended.
    station.send_command("POST", &next_path, json!({}));
    wait_for_last_step();
    drop(station);
    wait_until("the worker ends", EXPORT_TIMEOUT, || {
        (count_processes(&format!("{directory}recordings/videos")) == 0).then_some(())
    });
    assert_eq!(list_video_directory(&network, ""), [".lock"]);
}

#[test]
fn missing_ffmpeg_and_a_missing_recording_directory_are_named() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let station = start_archive(&mut network, "");
    let video = export_seminar(&station, SEMINAR_PATH);
    assert!(
        video["error"]
            .as_str()
            .unwrap()
            .contains("apt install ffmpeg"),
        "{video}"
    );
    fs::remove_dir_all(network.get_path("recordings")).unwrap();
    assert_refused(&station, "GET", "/api/recordings", (409, "No such file"));
    let listener = network.start_station(1, "");
    assert_refused(&listener, "GET", "/api/recordings", (409, "--record"));
}

#[test]
fn seminar_has_no_video_while_it_is_recorded_and_then_marks_its_outage() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let sender = network.start_station(0, "--audio-input generated");
    let receiver = network.start_station(1, "--record recordings");
    sender.acquire_floor();
    let wait_for_seminar = |description, is_expected: &dyn Fn(&Value) -> bool| {
        wait_until(description, TIMEOUT, || {
            Some(get_json(&receiver, "/api/recordings")["seminars"][0].clone()).filter(is_expected)
        })
    };
    let seminar = wait_for_seminar("it is recorded", &|seminar| seminar["recording"] == true);
    let path = format!("/api/recordings/{}", seminar["id"].as_str().unwrap());
    assert_refused(
        &receiver,
        "POST",
        &format!("{path}/export"),
        (409, "still being recorded"),
    );

    let get_duration_ms = |seminar: &Value| seminar["duration_ms"].as_u64().unwrap();
    network.bus.cut(1, Link::Down, Duration::from_millis(2500));
    wait_for_seminar("the recording continues", &|later| {
        get_duration_ms(later) > get_duration_ms(&seminar) + 5000
    });
    sender.send_command("DELETE", "/api/floor", json!({}));
    wait_for_seminar("it has ended", &|seminar| seminar["recording"] == false);
    let seminar = get_json(&receiver, &path);
    let outage = &seminar["outages"][0];
    let marked_ms =
        outage["video_end_ms"].as_u64().unwrap() - outage["video_start_ms"].as_u64().unwrap();
    // The last copies of the audio repair about 650 ms of the cut.
    assert!(
        (1750..=2000).contains(&marked_ms) && seminar["lost_ms"].as_u64() >= Some(marked_ms),
        "{seminar}"
    );
}

#[test]
fn killed_ffmpeg_is_started_again_once_and_never_leaves_a_hole() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let station = start_archive_with_ffmpeg(&mut network, KILLED_FFMPEG);
    for index in 0..3 {
        fs::write(network.get_path(&format!("recordings/kill-{index}")), "").unwrap();
    }
    let video = export_seminar(&station, SEMINAR_PATH);
    assert!(
        video["error"]
            .as_str()
            .is_some_and(|error| error.contains("was killed")),
        "{video}"
    );
    let video = export_seminar(&station, SEMINAR_PATH);
    assert_eq!(
        [&video["state"], &video["warnings"]],
        [&json!("ready"), &json!([])]
    );
    assert!(!network.get_path("recordings/kill-2").exists());
}

#[test]
fn outdated_video_outlasts_a_failed_export() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let station = start_archive_with_ffmpeg(&mut network, "#!/bin/sh\nexit 1\n");
    fs::create_dir(network.get_path("recordings/videos")).unwrap();
    let id = SEMINAR_PATH.rsplit('/').next().unwrap();
    let path = network.get_path(&format!("recordings/videos/{id}_1.mp4"));
    fs::write(&path, "video").unwrap();
    assert_eq!(
        get_json(&station, SEMINAR_PATH)["video"]["state"],
        "outdated"
    );
    assert_eq!(export_seminar(&station, SEMINAR_PATH)["state"], "failed");
    assert!(path.exists());
}
