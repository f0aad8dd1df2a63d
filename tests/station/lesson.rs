//! A presenter that records repairs what a listener's files lack.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use lectern_export::{Catalog, Seminar};
use lectern_record::{is_skip_frame, read_contents, read_stored_logs};
use lectern_station::{MissingBytes, ProblemKind, StationStatus};
use lectern_trace::scenario::{Link, Profile};
use lectern_types::MediaKind;
use serde_json::{Value, json};

use crate::media::{RtpSource, encode_clip};
use crate::network::{TIMEOUT, TestNetwork, TestStation, run_to_success};
use crate::recording::{DISK_FAULT_SHIM, list_recordings, read_metric, start_with_shim};
use crate::support::{Signal, create_command, wait_until};

const LISTENER_OPTIONS: &str = "--record recordings";
const PAGE_COUNT: usize = 3;

/// Station 0 presents a deck with sound and a camera, and records to `own`.
pub struct Lecture {
    pub network: TestNetwork,
    presenter: TestStation,
    _camera: RtpSource,
}

impl Lecture {
    /// The presenter is not on air yet.
    pub fn prepare(profile: Profile) -> Self {
        let mut network = TestNetwork::start(profile, 1);
        let clip = encode_clip(&network, "testsrc2=s=320x240:r=30:d=1", "-g 30 -bf 0");
        fs::create_dir(network.get_path("deck")).unwrap();
        run_to_success(&mut network.create_command(&format!(
            "ffmpeg -f lavfi -i testsrc2=s=640x360:r=1:d={PAGE_COUNT} deck/%d.png"
        )));
        let input = network.allocate_address();
        let options = format!(
            "--audio-input generated --video-input rtp://{input} --screen-input deck --record own"
        );
        Self {
            presenter: network.start_station(0, &options),
            _camera: RtpSource::start(input, 1, clip.into_iter().cycle()),
            network,
        }
    }

    fn start_presenting(&self) {
        self.presenter.acquire_floor();
        (self.presenter).send_command("POST", "/api/presenter", json!({}));
        sleep(Duration::from_secs(2));
    }

    /// Takes 6 s. Page 2 is shown only within that time.
    fn turn_pages(&self) {
        for page in 2..=PAGE_COUNT {
            sleep(Duration::from_secs(2));
            (self.presenter).send_command("PUT", "/api/deck/page", json!({"page": page}));
        }
        sleep(Duration::from_secs(2));
    }

    /// Waits for the repair, ends the lecture, and compares the files and the video of `listener` with the presenter's.
    fn assert_repaired(&mut self, mut listener: TestStation) {
        wait_until("the running turn's file is whole", TIMEOUT * 2, || {
            let lesson = get_status(&listener).recording?.lesson;
            let is_repaired =
                lesson.repaired_bytes > 0 && lesson.missing_bytes == MissingBytes::default();
            (is_repaired && self.find_seminar("recordings")?.outages.is_empty()).then_some(())
        });
        assert!(get_status(&listener).is_lesson_repaired);
        assert!(read_metric(&listener, "lesson_repaired_bytes_total") > 0.0);
        (self.presenter).send_command("DELETE", "/api/floor", json!({}));
        wait_until("the files are finished and whole", TIMEOUT, || {
            let seminar = self.find_seminar("recordings")?;
            let is_finished = !seminar.is_growing() && !seminar.is_cut_off();
            (is_finished && seminar.describe_missing_parts().is_none()).then_some(())
        });
        for station in [&mut listener, &mut self.presenter] {
            assert!(station.process.terminate(TIMEOUT).unwrap().success());
        }

        let [own, received] = ["own", "recordings"].map(|name| self.network.get_path(name));
        for (kind, frames_per_second) in [(MediaKind::Audio, 100), (MediaKind::Video, 30)] {
            let [sent, stored] = [&own, &received].map(|path| read_frames(path, kind));
            assert!(
                sent.len() > 8 * frames_per_second && sent == stored,
                "{kind:?}: {} of {} frames",
                stored.len(),
                sent.len()
            );
        }
        let pages = BTreeSet::from_iter(read_frames(&own, MediaKind::Screen));
        assert!(pages.len() >= PAGE_COUNT);
        assert!(pages == BTreeSet::from_iter(read_frames(&received, MediaKind::Screen)));

        let mut command = create_command("export");
        let output = command
            .arg(received)
            .arg("--output")
            .arg(self.network.get_path("a.mp4"))
            .output()
            .unwrap();
        assert!(
            output.status.success() && output.stderr.is_empty(),
            "{output:?}"
        );
        let command_line = "ffprobe -v error -show_entries chapter_tags=title -of csv=p=0 a.mp4";
        let titles = run_to_success(&mut self.network.create_command(command_line));
        let titles = titles.lines().filter(|title| title.starts_with("Slide"));
        assert_eq!(Vec::from_iter(titles), ["Slide 1", "Slide 2", "Slide 3"]);
    }

    fn find_seminar(&self, directory_name: &str) -> Option<Seminar> {
        let listing = Catalog::new(self.network.get_path(directory_name)).list_seminars();
        let mut seminars = listing.ok()?.seminars;
        assert!(seminars.len() <= 1, "{seminars:#?}");
        seminars.pop()
    }
}

fn get_status(station: &TestStation) -> StationStatus {
    station.client.get_json("/api/status").unwrap()
}

/// Returns the frames of `kind` in the only seminar of `directory`, without the skip frames of a static screen.
fn read_frames(directory: &Path, kind: MediaKind) -> Vec<Vec<u8>> {
    let seminar = Catalog::new(directory)
        .list_seminars()
        .unwrap()
        .seminars
        .remove(0);
    let frames = seminar.files.iter().flat_map(|file| {
        let file = File::open(&file.path).unwrap();
        let frames = read_contents(&file).unwrap().frames[kind as usize].clone();
        frames
            .into_iter()
            .map(move |frame| frame.read_data(&file).unwrap())
    });
    frames.filter(|data| !is_skip_frame(data)).collect()
}

#[test]
fn cut_downlink_is_repaired() {
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let listener = lecture.network.start_station(1, LISTENER_OPTIONS);
    lecture.start_presenting();
    (lecture.network.bus).cut(1, Link::Down, Duration::from_secs(10));
    lecture.turn_pages();
    wait_until("the status names the gap", TIMEOUT, || {
        let lesson = get_status(&listener).recording?.lesson;
        (lesson.missing_bytes.camera > 100_000 && lesson.repair_progress < 1.0).then_some(())
    });
    lecture.assert_repaired(listener);
}

/// Kills a listener that records to `recordings`, and starts it again after the page turns.
pub fn assert_restart_is_repaired(lecture: &mut Lecture) {
    let mut listener = lecture.network.start_station(1, LISTENER_OPTIONS);
    lecture.start_presenting();
    wait_until("a file exists", TIMEOUT, || {
        list_recordings(&lecture.network).pop()
    });
    listener.process.send_signal(Signal::SIGKILL);
    listener.process.wait_for_exit(TIMEOUT);
    lecture.turn_pages();
    let listener = lecture.network.start_station(1, LISTENER_OPTIONS);
    lecture.assert_repaired(listener);
}

#[test]
fn time_between_a_kill_and_a_restart_is_repaired() {
    assert_restart_is_repaired(&mut Lecture::prepare(Profile::Lossy));
}

#[test]
fn late_start_is_repaired_with_the_turn_of_a_guest_who_has_left_and_records_nothing() {
    let mut lecture = Lecture::prepare(Profile::Clear);
    // Nobody could repair what the presenter lost of this guest.
    let guest = lecture.network.start_station(2, "--audio-input generated");
    lecture.start_presenting();
    guest.acquire_floor();
    sleep(Duration::from_secs(2));
    assert!(get_status(&guest).is_lesson_repaired);
    guest.send_command("DELETE", "/api/floor", json!({}));
    lecture.turn_pages();
    let listener = lecture.network.start_station(1, LISTENER_OPTIONS);
    wait_until("the guest's turn has a file", TIMEOUT, || {
        (lecture.find_seminar("recordings"))
            .filter(|seminar| seminar.list_speakers() == ["station-0", "station-2"])
    });
    lecture.assert_repaired(listener);
}

#[test]
fn disk_that_is_emptied_during_the_lecture_is_filled_again() {
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let listener = lecture.network.start_station(1, LISTENER_OPTIONS);
    lecture.start_presenting();
    lecture.turn_pages();
    let [path, old_path] = ["recordings", "removed"].map(|name| lecture.network.get_path(name));
    fs::rename(path, &old_path).unwrap();
    let problem = listener.wait_for_problem(ProblemKind::Recording);
    assert!(problem.contains("deleted"), "{problem}");
    lecture.assert_repaired(listener);
}

#[test]
fn what_a_full_disk_refused_is_repaired_once_it_has_space() {
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let listener = start_with_shim(&mut lecture.network, DISK_FAULT_SHIM);
    lecture.start_presenting();
    fs::write(lecture.network.get_path("errno"), libc::ENOSPC.to_string()).unwrap();
    lecture.turn_pages();
    let problem = listener.find_problem(ProblemKind::Recording).unwrap();
    assert!(
        problem.contains("No space left") && problem.contains("frames dropped"),
        "{problem}"
    );
    fs::remove_file(lecture.network.get_path("errno")).unwrap();
    lecture.assert_repaired(listener);
}

#[test]
fn bytes_whose_synchronization_failed_are_not_held_until_they_are_repaired() {
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let listener = start_with_shim(&mut lecture.network, DISK_FAULT_SHIM);
    lecture.start_presenting();
    let fault_path = lecture.network.get_path("sync-error");
    fs::write(&fault_path, "").unwrap();
    assert!(
        listener
            .wait_for_problem(ProblemKind::Recording)
            .contains("Input/output error")
    );
    let read_ranges = || {
        let logs = read_stored_logs(&lecture.network.get_path("recordings")).unwrap();
        Vec::from_iter(logs.into_iter().map(|log| log.ranges))
    };
    let ranges = read_ranges();
    lecture.turn_pages();
    assert_eq!(read_ranges(), ranges);
    fs::remove_file(fault_path).unwrap();
    lecture.assert_repaired(listener);
}

#[test]
fn slow_disk_is_repaired() {
    let mut lecture = Lecture::prepare(Profile::Lossy);
    let listener = start_with_shim(&mut lecture.network, include_str!("slow_card_shim.c"));
    lecture.start_presenting();
    (lecture.network.bus).cut(1, Link::Down, Duration::from_secs(6));
    lecture.turn_pages();
    lecture.assert_repaired(listener);
}

#[test]
fn late_start_without_repair_is_listed_as_an_outage() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let speaker = network.start_station(0, "--audio-input generated");
    speaker.acquire_floor();
    sleep(Duration::from_secs(6));
    let listener = network.start_station(1, LISTENER_OPTIONS);
    let seminar = wait_until("the seminar is listed", TIMEOUT, || {
        let listing: Value = listener.client.get_json("/api/recordings").ok()?;
        listing["seminars"].get(0).cloned()
    });
    let lost_ms = seminar["lost_ms"].as_u64().unwrap();
    assert!((5000..9000).contains(&lost_ms), "{seminar}");
    assert!(
        seminar["missing_sound_ms"].as_u64() >= Some(lost_ms - 1),
        "{seminar}"
    );
    assert_eq!(seminar["outage_count"], 1);
    let status = get_status(&listener);
    assert!(
        !status.is_lesson_repaired && status.recording.unwrap().lesson.missing_bytes.base > 30_000
    );
    let listing = run_to_success(
        create_command("export")
            .arg(network.get_path("recordings"))
            .arg("--list"),
    );
    assert!(
        listing.contains(" s lost in outages)  (lacks "),
        "{listing}"
    );
    let tasks = fs::read_dir(format!("/proc/{}/task", speaker.process.id())).unwrap();
    for name in tasks.flat_map(|task| fs::read_to_string(task?.path().join("comm"))) {
        assert!(
            !["lesson\n", "recorder\n"].contains(&&*name),
            "a station without --record has {name}"
        );
    }
}
