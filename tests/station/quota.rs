//! `--record-quota-mib`, pins and `--record-content`.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_record::{measure_logs, read_stored_logs};
use lectern_station::{MissingBytes, ProblemKind};
use lectern_trace::scenario::{Link, Profile};
use lectern_types::{Layer, MediaKind};
use serde_json::{Value, json};

use crate::media::{RtpSource, encode_clip};
use crate::mounts::rerun_in_mount_namespace;
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::recording::{list_recordings, read_metric, read_recordings};
use crate::support::wait_until;

fn list_seminars(station: &TestStation) -> Vec<Value> {
    let listing: Value = station.client.get_json("/api/recordings").unwrap();
    listing["seminars"].as_array().unwrap().clone()
}

fn backdate_files(path: &Path) {
    if path.is_dir() {
        (path.read_dir().unwrap()).for_each(|entry| backdate_files(&entry.unwrap().path()));
    } else {
        let file = File::options().write(true).open(path).unwrap();
        (file.set_modified(SystemTime::now() - Duration::from_secs(7200))).unwrap();
    }
}

/// Returns the options of a speaker with sound and a camera of about 1 Mbit/s.
fn start_camera(network: &mut TestNetwork) -> (String, RtpSource) {
    let clip = encode_clip(
        network,
        "testsrc2=s=640x360:r=30:d=1",
        "-g 30 -bf 0 -b:v 1M",
    );
    let input = network.allocate_address();
    let options = format!("--audio-input generated --video-input rtp://{input}");
    (
        options,
        RtpSource::start(input, 1, clip.into_iter().cycle()),
    )
}

#[test]
fn quota_deletes_an_old_seminar_with_its_logs_and_keeps_a_pinned_one() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.4.0/recordings");
    run_to_success(network.create_command("cp -r -t .").arg(fixture));
    let (options, _camera) = start_camera(&mut network);
    let speaker = network.start_station(0, &options);
    let recorder = network.start_station(1, "--record recordings --record-quota-mib 1");
    let pinned_id = list_seminars(&recorder)[0]["id"].clone();
    let pin_path = format!("/api/recordings/{}/pin", pinned_id.as_str().unwrap());
    recorder.send_command("PUT", &pin_path, json!({}));
    let first_grant = speaker.acquire_floor();
    speaker.send_command("POST", "/api/presenter", json!({}));
    assert!(
        recorder
            .wait_for_problem(ProblemKind::Recording)
            .contains("exceed --record-quota-mib")
    );
    speaker.send_command("PUT", "/api/seminar/end", json!({}));
    wait_until("the seminar has ended", TIMEOUT, || {
        recorder.get_state().seminar_ended.then_some(())
    });
    speaker.send_command("DELETE", "/api/floor", json!({}));
    let directory = network.get_path("recordings");
    wait_until("both seminars are two hours old", TIMEOUT, || {
        let written_bytes = read_metric(&recorder, "recording_written_bytes_total");
        std::thread::sleep(Duration::from_secs(3));
        (written_bytes == read_metric(&recorder, "recording_written_bytes_total"))
            .then(|| backdate_files(&directory))
    });

    speaker.send_command("POST", "/api/floor", json!({"media": ["audio"]}));
    recorder.wait_for_log("to stay within the quota");
    let log_path = directory.join(format!(".lesson/{first_grant}-0"));
    wait_until("the logs are deleted", TIMEOUT, || {
        (!log_path.exists()).then_some(())
    });
    wait_until("the problem ends", TIMEOUT, || {
        recorder
            .find_problem(ProblemKind::Recording)
            .is_none()
            .then_some(())
    });
    let seminars = list_seminars(&recorder);
    assert_eq!(seminars.len(), 2, "{seminars:?}");
    assert!(
        seminars
            .iter()
            .any(|seminar| seminar["id"] == pinned_id && seminar["pinned"] == true)
    );
    assert_eq!(measure_logs(&directory).unwrap().len(), 1);
    assert!(
        !recorder.read_log().contains("were deleted"),
        "{}",
        recorder.read_log()
    );
}

#[test]
fn quota_pauses_the_recording_at_the_reserve_of_its_disk() {
    if rerun_in_mount_namespace() {
        return;
    }
    let mut network = TestNetwork::start(Profile::Clear, 1);
    fs::create_dir(network.get_path("recordings")).unwrap();
    run_to_success(&mut network.create_command("mount -n -t tmpfs -o size=140m none recordings"));
    fs::write(network.get_path("recordings/other"), vec![0; 20 << 20]).unwrap();
    let speaker = network.start_station(0, "--audio-input generated");
    let recorder = network.start_station(1, "--record recordings --record-quota-mib 1000");
    speaker.acquire_floor();
    wait_until("frames are dropped", TIMEOUT, || {
        let problem = recorder.find_problem(ProblemKind::Recording);
        problem
            .filter(|problem| problem.contains("is paused") && problem.contains("frames dropped"))
    });
    fs::remove_file(network.get_path("recordings/other")).unwrap();
    wait_until("recording resumes", TIMEOUT, || {
        let summary = lectern_record::read_summary(&list_recordings(&network).pop()?).ok()?;
        (summary.missing_base_ms > 0).then_some(())
    });
    drop(recorder);
    run_to_success(&mut network.create_command("umount -nl recordings"));
}

#[test]
fn station_that_keeps_only_slides_stores_no_camera_and_gets_its_sound_repaired() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (options, _camera) = start_camera(&mut network);
    let speaker = network.start_station(0, &format!("{options} --record own"));
    let mut recorder = network.start_station(1, "--record recordings --record-content slides");
    speaker.acquire_floor();
    wait_until("a file exists", TIMEOUT, || list_recordings(&network).pop());
    network.bus.cut(1, Link::Down, Duration::from_secs(4));
    wait_until("the sound is repaired", TIMEOUT, || {
        let is_repaired = read_metric(&recorder, "lesson_repaired_bytes_total") > 10_000.0;
        (is_repaired && recorder.get_state().lesson.missing_bytes == MissingBytes::default())
            .then_some(())
    });
    assert!(recorder.process.terminate(TIMEOUT).unwrap().success());
    let logs = read_stored_logs(&network.get_path("recordings")).unwrap();
    assert_eq!(
        Vec::from_iter(logs.iter().map(|log| (log.log.layer, log.ranges.len()))),
        [(Layer::Base, 1)]
    );
    let frames = &read_recordings(&network, "recordings")[0].frames;
    let sound = &frames[MediaKind::Audio as usize];
    assert!(
        sound.len() > 500
            && sound
                .windows(2)
                .all(|pair| pair[1].time_ms - pair[0].time_ms < 15)
    );
}
